//! The seeded source of every choice.

use std::ops::RangeInclusive;
use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;

/// A handle to a portable random stream. Clones share the stream.
#[derive(Clone)]
pub struct Random(Arc<Mutex<ChaCha8Rng>>);

impl Random {
    pub fn new(seed: u64) -> Self {
        Self(Arc::new(Mutex::new(ChaCha8Rng::seed_from_u64(seed))))
    }

    /// Returns an independent stream, whose use does not shift this one.
    pub fn fork_stream(&self) -> Self {
        Self::new(self.draw_u64())
    }

    pub fn draw_u64(&self) -> u64 {
        self.0.lock().random()
    }

    pub fn draw_number(&self, range: RangeInclusive<u64>) -> u64 {
        self.0.lock().random_range(range)
    }

    /// Returns an index below `length`, which must be positive.
    pub fn draw_index(&self, length: usize) -> usize {
        self.0.lock().random_range(0..length)
    }

    /// Returns `true` with the given `probability`.
    pub fn draw_bool(&self, probability: f64) -> bool {
        probability > 0.0 && self.0.lock().random::<f64>() < probability
    }

    /// Returns a duration in `range` such that each doubling is about equally likely.
    pub fn draw_duration(&self, range: RangeInclusive<Duration>) -> Duration {
        let (minimum, maximum) = (range.start().as_nanos() as u64, range.end().as_nanos() as u64);
        let doubling_count = (maximum / minimum.max(1)).max(1).ilog2();
        let upper = maximum >> self.draw_number(0..=doubling_count.into());
        Duration::from_nanos(self.draw_number(minimum.max(upper / 2)..=upper))
    }

    /// Returns one of `items`, which must not be empty.
    pub fn pick_item<T: Clone>(&self, items: &[T]) -> T {
        items[self.draw_index(items.len())].clone()
    }

    /// Returns one of `items` in proportion to its weight, or `None` if all weights are zero.
    pub fn pick_weighted<T: Clone>(&self, items: &[(T, u64)]) -> Option<T> {
        let total_weight: u64 = items.iter().map(|(_, weight)| weight).sum();
        let mut remainder = self.draw_number(0..=total_weight.checked_sub(1)?);
        let picked = items.iter().find(|(_, weight)| {
            remainder.checked_sub(*weight).map(|difference| remainder = difference).is_none()
        });
        picked.map(|(item, _)| item.clone())
    }
}
