//! What the providers offer to each side of the network, and since when.

use std::collections::BTreeMap;

use super::condition::{Condition, Power};
use crate::{HostEvent, Lie, Millis};

/// The longest that nodes hold a proven lie against a provider.
const BLAME_MS: Millis = 3_600_000;

/// Each time is when the statement last became true; `None` if it is false now.
#[derive(Clone, Copy, Debug, Default)]
pub(super) struct Outlook {
    /// One provider has been honest and reachable all along.
    pub honest_since: Option<Millis>,
    /// One reachable provider has told the true tip all along, whatever else it lied about.
    pub informed_since: Option<Millis>,
    /// No provider can be heard.
    pub deserted_since: Option<Millis>,
    /// Every provider that can be heard signs a wrong ledger hash.
    pub unsettled_since: Option<Millis>,
    /// The last moment at which as many of them backed invalid blocks as were honest and unblamed.
    pub invalid_backed_until: Option<Millis>,
}

pub(super) struct Roster {
    /// Each provider, with the time of its last change.
    providers: Vec<(Condition, Millis)>,
    /// When each last stopped telling a lie that proves it a liar.
    repaired: BTreeMap<usize, Millis>,
    sides: BTreeMap<u8, Outlook>,
}

impl Roster {
    pub fn new(count: usize) -> Self {
        let providers = vec![(Condition::new(Power::On), 0); count];
        let mut roster = Roster { providers, repaired: BTreeMap::new(), sides: BTreeMap::new() };
        roster.review(0, 0);
        roster
    }

    pub fn apply(&mut self, provider: u32, event: &HostEvent, at: Millis) {
        let Some((condition, changed)) = self.providers.get_mut(provider as usize) else { return };
        let before = condition.clone();
        condition.apply(event);
        if *condition != before {
            *changed = at;
            if before.lies().iter().any(is_provable) {
                self.repaired.insert(provider as usize, at);
            }
            let side = condition.side;
            self.review(before.side, at);
            self.review(side, at);
        }
    }

    pub fn outlook(&self, side: u8) -> Outlook {
        let never_visited = Outlook { deserted_since: Some(0), ..Outlook::default() };
        self.sides.get(&side).copied().unwrap_or(never_visited)
    }

    pub fn most_dissent_falsely(&self) -> bool {
        let dissenters = self
            .providers
            .iter()
            .filter(|(provider, _)| provider.lies().contains(&Lie::FalseDissent));
        dissenters.count() * 2 > self.providers.len()
    }

    fn review(&mut self, side: u8, at: Millis) {
        let heard = || {
            self.providers.iter().filter(move |(provider, _)| {
                provider.side == side
                    && provider.power == Power::On
                    && !provider.tells_everyone(Lie::Silent)
            })
        };
        let earliest = |test: fn(&Condition) -> bool| {
            heard().filter(|(provider, _)| test(provider)).map(|&(_, changed)| changed).min()
        };
        let still = |since: Option<Millis>, holds: bool| holds.then(|| since.unwrap_or(at));

        let before = self.outlook(side);
        let deserted = heard().next().is_none();
        let unsettled = !deserted && heard().all(|(p, _)| p.tells_everyone(Lie::WrongLedgerHash));
        let backers = heard().filter(|(p, _)| p.lies().contains(&Lie::InvalidBlocks)).count();
        let has_say = |&(index, (provider, _)): &(usize, &(Condition, Millis))| {
            let may_be_blamed =
                self.repaired.get(&index).is_some_and(|since| at < since + BLAME_MS);
            provider.side == side && provider.is_sound() && !may_be_blamed
        };
        let backed =
            backers > 0 && backers >= self.providers.iter().enumerate().filter(has_say).count();
        let outlook = Outlook {
            honest_since: earliest(Condition::is_sound),
            informed_since: earliest(tells_the_tip),
            deserted_since: still(before.deserted_since, deserted),
            unsettled_since: still(before.unsettled_since, unsettled),
            invalid_backed_until: if backed {
                Some(Millis::MAX)
            } else {
                before.invalid_backed_until.map(|until| until.min(at))
            },
        };
        self.sides.insert(side, outlook);
    }
}

fn is_provable(lie: &Lie) -> bool {
    use Lie::*;
    matches!(lie, Omit | Invent | Reorder | Truncate | Corrupt | WrongLedgerHash | LowWorkHeaders)
}

fn tells_the_tip(provider: &Condition) -> bool {
    use Lie::*;
    let about_contents = |lie: &Lie| {
        matches!(lie, Omit | Invent | Reorder | Truncate | Corrupt | WrongLedgerHash | DropSwaps)
    };
    !provider.disk_full && provider.lies().iter().all(about_contents)
}
