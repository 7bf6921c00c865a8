//! The search of one root for some blocks, which serves all of its signers that stand at the same height.

use std::cell::Cell;
use std::collections::BTreeMap;
use std::ops::RangeInclusive;

use kestrel_index::{Link, Root};

use super::cover::{Cover, Step, is_recent};
use super::fetcher::Fetcher;
use super::reading::{Hindrance, Reader};
use super::turn::Turn;
use crate::ProviderKey;
use crate::limits::{OPEN_TABLES, SHORT_GAP_BLOCKS};
use crate::searched::{Searched, Side};

pub(super) struct Job {
    pub root: Root,
    pub side: Side,
    pub heights: RangeInclusive<u32>,
    /// No block of this side below this height holds anything for the wallet.
    pub lowest: u32,
    pub signers: Vec<ProviderKey>,
    pub word: Word,
}

/// As whose word a root is searched. If it is the [monitors'](super::monitored), its signers only open it.
#[derive(Clone, Copy)]
pub(super) enum Word {
    Signers,
    /// The monitors', in the place of providers that are heard.
    ForHeard,
    /// The monitors', in the place of providers that nothing waits for.
    ForLapsed,
    /// That of all monitors, in the place of providers that may only be slow.
    ForSlow,
}

/// How a wallet would rather search.
#[derive(Default)]
pub(super) struct Preferences {
    /// Links whose tables no signer has opened in time, each with whether this poll has come across it. Relays have
    /// the smaller ones below them.
    unopened: BTreeMap<Link, Cell<bool>>,
    /// Several providers have failed to open one table, as when a crowd has woken. Until this search ends it takes
    /// the blocks' own tables from relays, which are ten times the bytes, and asks providers for no more.
    pub are_providers_swamped: bool,
    /// The wallet has followed the chain since it came online. What it lacks then, as after a deep fork, the
    /// whole fleet lacks at once, and must not ask of providers.
    pub is_following: bool,
}

impl Preferences {
    fn is_unopened(&self, link: Link) -> bool {
        self.unopened.get(&link).inspect(|is_met| is_met.set(true)).is_some()
    }

    /// No link is forgotten within a poll, which would then find it unopened again and again.
    pub fn end_poll(&mut self) {
        self.unopened.retain(|_, is_met| is_met.take());
    }
}

/// How far a job has come.
#[derive(Default)]
pub(super) struct Outcome {
    /// The first height that is left.
    pub next: u32,
    /// What keeps it there, if the root has more.
    pub hindrance: Option<Hindrance>,
    /// The root has another block at this height than the ledger.
    pub parts_at: Option<u32>,
    /// Something has changed that gives the job other steps.
    pub is_outdated: bool,
}

impl Job {
    /// Whether the link is of the ledger's chain, if that can be told yet.
    pub fn is_on_chain(&self, link: Link, turn: &Turn) -> Option<bool> {
        // Every fork has the same blocks before the genesis.
        if self.side == Side::Older {
            return Some(true);
        }
        let is_too_high = !link.range.is_block() && link.range.last() > turn.goal();
        let verdict = turn.ledger.contains(link.last_block()).or(is_too_high.then_some(false));
        verdict.filter(|_| turn.is_ready)
    }

    /// Those for whom it vouches before the genesis. None stands for the monitors.
    fn vouchers(&self) -> Vec<Option<ProviderKey>> {
        match self.word {
            Word::Signers => self.signers.iter().copied().map(Some).collect(),
            Word::ForHeard | Word::ForLapsed | Word::ForSlow => vec![None],
        }
    }

    /// The first of its heights that is left to search.
    fn next(&self, turn: &Turn) -> u32 {
        let first = *self.heights.start();
        if self.side == Side::Later {
            return first;
        }
        let reached = |it| turn.progress().links.older_next.get(&it).copied().unwrap_or(0);
        self.vouchers().into_iter().map(reached).min().unwrap_or(0).max(first)
    }

    fn steps(&self, fetcher: &mut Fetcher, preferences: &Preferences, turn: &Turn) -> Vec<Step> {
        let (progress, first, none) = (turn.progress(), *self.heights.start(), Searched::default());
        let takes_blocks = preferences.is_following
            && self.side == Side::Later
            && first + SHORT_GAP_BLOCKS > progress.front();
        // A longer search needs providers whatever it does about the last two eras.
        let spares_providers = preferences.are_providers_swamped || turn.wallet.is_wide();
        let takes_blocks = takes_blocks || spares_providers && is_recent(first, self.root);
        let cover = Cover {
            root: self.root,
            side: self.side,
            heights: self.heights.clone(),
            next: self.next(turn),
            // Its entries say nothing of lower blocks.
            searched: if first >= self.lowest { &progress.links } else { &none },
            objects: &mut fetcher.objects,
            now: turn.now,
            is_on_chain: &|link| self.is_on_chain(link, turn),
            shuns: &|link| takes_blocks || preferences.is_unopened(link),
        };
        cover.steps()
    }

    /// Searches the next tables at once, and passes those that are complete, in the chain's order.
    pub fn run(
        &self,
        fetcher: &mut Fetcher,
        preferences: &mut Preferences,
        turn: &mut Turn,
    ) -> Outcome {
        let mut outcome = Outcome { next: self.next(turn), ..Outcome::default() };
        preferences.are_providers_swamped |= fetcher.are_signers_swamped();
        let has_room = fetcher.has_room_for(&self.signers);
        let may_pass = turn.is_ready || self.side == Side::Older && turn.wallet.is_at(turn.ledger);
        let (mut is_head, mut is_next, mut room) =
            (may_pass && self.root.first <= outcome.next, true, OPEN_TABLES);
        for step in self.steps(fetcher, preferences, turn) {
            let (Step::Known(link) | Step::Search(link)) = step else {
                match step {
                    Step::Wait(wait) => _ = outcome.hindrance.get_or_insert(wait.into()),
                    Step::Parted(height) => outcome.parts_at = Some(height),
                    _ => outcome.is_outdated |= is_head,
                }
                (is_head, is_next) = (false, false);
                continue;
            };
            is_head &= self.is_on_chain(link, turn) == Some(true);
            let result = match step {
                Step::Search(_) if room == 0 => continue,
                Step::Search(_) => {
                    let reader = Reader::new(fetcher, self, link, is_next || has_room, turn);
                    let search = |reader| self.search(reader, link, (is_head, is_next), turn);
                    reader.map_err(Hindrance::from).and_then(search)
                }
                _ => Ok(()),
            };
            if is_head && result.is_ok() {
                // What the wallet has taken in may have undone a search of these blocks, or of earlier ones.
                let is_forgotten = matches!(step, Step::Known(_))
                    && !turn.progress().links.contains(self.side, link);
                if is_forgotten || !self.pass(link, outcome.next, turn) {
                    return Outcome { is_outdated: true, ..outcome };
                }
                outcome.next = link.range.last() + 1;
                continue;
            }
            (is_head, room) = (false, room - usize::from(matches!(step, Step::Search(_))));
            match result {
                Ok(()) => {}
                Err(Hindrance::False) => return Outcome { hindrance: result.err(), ..outcome },
                Err(hindrance) => {
                    if matches!(hindrance, Hindrance::Unopened(..)) {
                        outcome.is_outdated |=
                            preferences.unopened.insert(link, true.into()).is_none();
                    }
                    is_next = false;
                    outcome.hindrance.get_or_insert(hindrance);
                }
            }
        }
        outcome
    }

    pub fn is_done(&self, outcome: &Outcome) -> bool {
        outcome.next > *self.heights.end() && !outcome.is_outdated
    }

    fn search(
        &self,
        mut reader: Reader,
        link: Link,
        (is_head, is_next): (bool, bool),
        turn: &mut Turn,
    ) -> Result<(), Hindrance> {
        if !is_head {
            return reader.advance(is_next, turn);
        }
        if reader.finish(turn)? {
            turn.wallet.progress_mut().links.insert(self.side, link, &[]);
        }
        Ok(())
    }

    /// Moves the signers from before height `next` past a link. False if one of them has gone back.
    fn pass(&self, link: Link, next: u32, turn: &mut Turn) -> bool {
        let last = link.range.last();
        if self.side == Side::Older {
            if self.next(turn) < next {
                return false;
            }
            for voucher in self.vouchers() {
                let reached = turn.wallet.progress_mut().links.older_next.entry(voucher);
                let reached = reached.or_default();
                *reached = (last + 1).max(*reached);
            }
            return true;
        }
        match self.word {
            Word::Signers => {}
            Word::ForHeard => return turn.wallet.progress_mut().verified.extend(next, last),
            Word::ForLapsed => return turn.wallet.progress_mut().relayed.extend(next, last),
            Word::ForSlow => return turn.wallet.progress_mut().unanimous.extend(next, last),
        }
        if self.signers.iter().any(|key| turn.cursor(key) + 1 < next) {
            return false;
        }
        for key in &self.signers {
            if turn.cursor(key) < last {
                turn.wallet.passed(*key, last);
            }
        }
        true
    }
}
