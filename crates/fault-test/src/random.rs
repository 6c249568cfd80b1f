//! Random choices. They have no seed, since the timing of real processes cannot be replayed.

use std::time::Duration;

use rand::seq::{IndexedRandom, SliceRandom};

pub fn pick_item<T: Clone>(items: &[T]) -> T {
    items.choose(&mut rand::rng()).expect("items is not empty").clone()
}

pub fn pick_weighted<T: Copy>(items: &[(T, u32)]) -> T {
    items.choose_weighted(&mut rand::rng(), |item| item.1).expect("a weight is positive").0
}

pub fn draw_duration(max: Duration) -> Duration {
    max.mul_f64(rand::random())
}

/// Returns every item once in each cycle, in random order, so that a short run has all of them.
pub fn cycle_shuffled<T: Copy>(items: &[T]) -> impl FnMut() -> T {
    let mut remaining = Vec::new();
    move || {
        if remaining.is_empty() {
            remaining.extend(items);
            remaining.shuffle(&mut rand::rng());
        }
        remaining.pop().expect("items is not empty")
    }
}
