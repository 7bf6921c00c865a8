//! What the providers offer to each side of the network, and since when.

use std::collections::{BTreeMap, BTreeSet};

use super::condition::{Condition, Power};
use super::conflict::ONSET_MS;
use super::freshness::{NEWS_MS, SILENCE_MS};
use crate::{HostEvent, Lie, Millis};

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
    /// The last moment at which more of them backed invalid blocks than were honest.
    pub invalid_backed_until: Option<Millis>,
    /// One of them backs invalid blocks, or its last word for them still stands.
    pub has_backer: bool,
}

pub(super) struct Roster {
    /// Each provider, with the time of its last change.
    providers: Vec<(Condition, Millis)>,
    /// For each that has just started, when nodes must have heard it.
    voiceless_until: BTreeMap<usize, Millis>,
    /// For each that has stopped backing invalid blocks to a side, how long its last word stands there.
    backing_until: BTreeMap<(usize, u8), Millis>,
    /// Those that have ever backed invalid blocks. A certificate rests on last words, however old.
    backers: BTreeSet<usize>,
    sides: BTreeMap<u8, Outlook>,
}

impl Roster {
    pub fn new(count: usize) -> Self {
        let providers = vec![(Condition::new(Power::On), 0); count];
        let (voiceless_until, backing_until, backers, sides) = Default::default();
        let mut roster = Roster { providers, voiceless_until, backing_until, backers, sides };
        // The providers have all been honest and in reach since before time zero.
        roster.sides.insert(0, Outlook::default());
        roster.review(0, 0);
        roster
    }

    pub fn apply(&mut self, provider: u32, event: &HostEvent, at: Millis) {
        let Some((condition, changed)) = self.providers.get_mut(provider as usize) else { return };
        let before = condition.clone();
        condition.apply(event);
        if *condition != before {
            *changed = at;
            let (index, side) = (provider as usize, condition.side);
            self.backers.extend(backs_invalid_blocks(condition).then_some(index));
            if before.power != Power::On && condition.power == Power::On {
                self.voiceless_until.insert(index, at + NEWS_MS);
            }
            if backs_invalid_blocks(&before) {
                let retracts = condition.is_sound() && side == before.side;
                let stands = if retracts { NEWS_MS } else { SILENCE_MS };
                self.backing_until.insert((index, before.side), at + stands);
            }
            // What it sent across a partition arrives when that heals.
            if let Some(&until) = self.backing_until.get(&(index, before.side)) {
                let there = self.backing_until.entry((index, side)).or_default();
                *there = until.max(*there);
            }
            if side != before.side && before.power == Power::On {
                self.bring_backers_word(before.side, side, at);
            }
            self.review(before.side, at);
            self.review(side, at);
            if side != before.side && before.power != Power::Off {
                // It may bring others' true statements about the blocks that there are so far.
                self.sides.entry(side).and_modify(|outlook| {
                    outlook.unsettled_since = outlook.unsettled_since.map(|_| at);
                });
            }
        }
    }

    /// A host that changes sides passes on the last word of the backers that it has left.
    fn bring_backers_word(&mut self, from: u8, to: u8, at: Millis) {
        for (index, (provider, _)) in self.providers.iter().enumerate() {
            let backs = provider.side == from && backs_invalid_blocks(provider);
            // Where the provider is itself, its own later word has replaced that.
            let lingers =
                self.backing_until.get(&(index, from)).copied().filter(|_| provider.side != to);
            if let Some(stands) = backs.then_some(Millis::MAX).or(lingers).filter(|end| *end > at) {
                // That word is only of the blocks that there are so far.
                let until = self.backing_until.entry((index, to)).or_default();
                *until = (at + ONSET_MS).min(stands).max(*until);
            }
        }
    }

    /// Gives back the voices, and ends the backing, whose time is up.
    pub fn advance(&mut self, now: Millis) {
        let restored = self.voiceless_until.extract_if(.., |_, until| *until <= now);
        let expired = self.backing_until.extract_if(.., |_, until| *until <= now);
        let mut lapsed: Vec<_> = (restored.map(|(index, at)| (at, self.providers[index].0.side)))
            .chain(expired.map(|((_, side), at)| (at, side)))
            .collect();
        // Latest first: all have been removed, so the first review is the one that ends an excuse.
        lapsed.sort_unstable();
        lapsed.into_iter().rev().for_each(|(at, side)| self.review(side, at));
    }

    /// A relay that changes sides may pass on what the providers said on the side that it left.
    pub fn carry(&mut self, from: u8, to: u8, at: Millis) {
        let (left, mut there) = (self.outlook(from), self.outlook(to));
        let heard_until = left.deserted_since.unwrap_or(at);
        let true_hashes_until = left.unsettled_since.unwrap_or(heard_until);
        there.unsettled_since = there.unsettled_since.map(|since| since.max(true_hashes_until));
        there.deserted_since = there.deserted_since.map(|since| since.max(heard_until));
        self.sides.insert(to, there);
        self.bring_backers_word(from, to, at);
        self.review(to, at);
    }

    pub fn outlook(&self, side: u8) -> Outlook {
        let never_visited = Outlook { deserted_since: Some(0), ..Outlook::default() };
        self.sides.get(&side).copied().unwrap_or(never_visited)
    }

    pub fn most_have_backed_invalid_blocks(&self) -> bool {
        self.backers.len() * 2 > self.providers.len()
    }

    pub fn most_have_run_since(&self, since: Millis) -> bool {
        let ran = self.providers.iter().filter(|(provider, changed)| {
            provider.power == Power::On || changed + ONSET_MS >= since
        });
        ran.count() * 2 > self.providers.len()
    }

    pub fn most_dissent_falsely(&self) -> bool {
        let dissenters = self.providers.iter().filter(|(provider, _)| {
            provider.lies().iter().any(|lie| lie.may_include(Lie::FalseDissent))
        });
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
        let lasts = |until: Option<Millis>, holds: bool| {
            if holds { Some(Millis::MAX) } else { until.map(|until| until.min(at)) }
        };

        let before = self.outlook(side);
        let deserted = heard().next().is_none();
        let unsettled = !deserted && heard().all(|(p, _)| p.tells_everyone(Lie::WrongLedgerHash));
        let (mut backers, mut voices) = (0, 0);
        for (index, (provider, _)) in self.providers.iter().enumerate() {
            let here = provider.side == side;
            if (here && backs_invalid_blocks(provider))
                || self.backing_until.contains_key(&(index, side))
            {
                backers += 1;
            } else if here && provider.is_sound() && !self.voiceless_until.contains_key(&index) {
                voices += 1;
            }
        }
        let outlook = Outlook {
            honest_since: earliest(Condition::is_sound),
            informed_since: earliest(tells_the_tip),
            deserted_since: still(before.deserted_since, deserted),
            unsettled_since: still(before.unsettled_since, unsettled),
            invalid_backed_until: lasts(before.invalid_backed_until, backers > voices),
            has_backer: backers > 0,
        };
        self.sides.insert(side, outlook);
    }
}

fn backs_invalid_blocks(provider: &Condition) -> bool {
    provider.power == Power::On
        && !provider.tells_everyone(Lie::Silent)
        && provider.lies().iter().any(|lie| lie.may_include(Lie::InvalidBlocks))
}

pub(super) fn is_provable(lie: &Lie) -> bool {
    use Lie::*;
    matches!(
        lie,
        Omit | CoverUp
            | ForgeProof
            | FalseDispute
            | Invent
            | Reorder
            | FalseNames
            | Truncate
            | Corrupt
            | WrongLedgerHash
            | LowWorkHeaders
            | Babble
    )
}

fn tells_the_tip(provider: &Condition) -> bool {
    use Lie::*;
    let about_contents = |lie: &Lie| {
        matches!(
            lie,
            Omit | CoverUp
                | ForgeProof
                | FalseDispute
                | FalseNames
                | Invent
                | Reorder
                | Truncate
                | Corrupt
                | WrongLedgerHash
                | DropSwaps
                | IgnoreWallets
                | IgnoreSomeWallets
                | FalseAnnex
                | NoAnnex
        )
    };
    !provider.disk_full && provider.lies().iter().all(about_contents)
}
