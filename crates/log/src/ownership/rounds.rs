//! Numbered confirmations of ownership, each of which serves all requests that precede its start.

use snapdisk_runtime::Watch;

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct RoundNumber(u64);

#[derive(Default)]
pub(crate) struct ConfirmationRounds {
    demand: Watch<Demand>,
    last_confirmed: Watch<RoundNumber>,
}

#[derive(Default)]
struct Demand {
    last_started: RoundNumber,
    is_next_requested: bool,
}

impl ConfirmationRounds {
    /// Returns the next round. One that has started may have been answered before a takeover.
    pub fn request_round(&self) -> RoundNumber {
        let mut demand = self.demand.lock();
        let round = RoundNumber(demand.last_started.0 + 1);
        if !std::mem::replace(&mut demand.is_next_requested, true) {
            drop(demand);
            self.demand.update(|_| ());
        }
        round
    }

    pub fn has_request(&self) -> bool {
        self.demand.lock().is_next_requested
    }

    /// Returns a round above `previous` that has been requested, and has not started.
    pub async fn wait_for_request(&self, previous: RoundNumber) -> RoundNumber {
        let find_round = |demand: &mut Demand| {
            let round = RoundNumber(demand.last_started.0 + 1);
            (demand.is_next_requested && round > previous).then_some(round)
        };
        self.demand.wait_for(find_round).await
    }

    /// Must precede the first message of the returned round.
    pub fn start_round(&self) -> RoundNumber {
        let mut demand = self.demand.lock();
        demand.last_started.0 += 1;
        demand.is_next_requested = false;
        demand.last_started
    }

    /// Also confirms all earlier rounds.
    pub fn confirm_round(&self, round: RoundNumber) {
        self.last_confirmed.update(|last| *last = round.max(*last));
    }

    pub async fn wait_until_confirmed(&self, round: RoundNumber) {
        self.last_confirmed.wait_until(|&last| last >= round).await;
    }
}
