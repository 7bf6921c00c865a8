//! A trader who sees its swaps through, and does only what its node tells it to.

use std::collections::BTreeSet;
use std::time::Duration;

use kestrel_scenario::{Delivery, Millis};
use kestrel_wallet::api::{Activity, Kind, State, Stuck};

/// How long it waits in all.
const PATIENCE: Duration = Duration::from_secs(120);

#[derive(Clone, Default)]
pub struct Tending {
    /// The swaps that it had taken, and that were unmined at its first look.
    swaps: Option<BTreeSet<u64>>,
    mended: BTreeSet<u64>,
}

pub enum Chore {
    Wait,
    /// Preview this remedy, and agree to it.
    Mend(Stuck),
    Over(Delivery),
}

impl Tending {
    /// `open` has the trader's open items, and `waited` is the time since its first look.
    pub fn next(&mut self, open: &[Activity], waited: Duration) -> Chore {
        let unmined = open.iter().filter(|item| {
            matches!(item.kind, Kind::Buy | Kind::Sell)
                && matches!(item.state, State::Pending | State::Reorged | State::Cancelling)
                && item.quote.is_none()
        });
        let swaps = self.swaps.get_or_insert_with(|| unmined.clone().map(|it| it.id).collect());
        let mut left = unmined.filter(|item| swaps.contains(&item.id)).peekable();
        match left.peek() {
            None if swaps.is_empty() => Chore::Over(Delivery::Interrupted),
            None => Chore::Over(Delivery::After(waited.as_millis() as Millis)),
            Some(_) if waited > PATIENCE => Chore::Over(Delivery::Never),
            Some(_) => {
                let mut stuck = left.filter_map(|item| item.stuck);
                stuck.find(|it| self.mended.insert(it.item)).map_or(Chore::Wait, Chore::Mend)
            }
        }
    }
}
