//! The index's whole objects that the search has or wants. Relays serve them, and learn nothing of the wallet.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use bytes::Bytes;
use kestrel_chain::BlockId;
use kestrel_index::{MAX_OBJECT_BYTES, Name, Root};
use kestrel_messages::Wanted;

use super::allowances::{Allowances, Reserve};
use super::turn::Turn;
use super::{Wait, doubled};
use crate::limits::{MAX_WANTED_NAMES, REPLY_BYTES, SEARCH_BACKOFF, SHORT_GAP_BLOCKS};

#[derive(Default)]
pub(super) struct Objects {
    held: BTreeMap<Name, Bytes>,
    missing: BTreeMap<Name, Missing>,
    /// What the current round has used or lacked, each with the roots under which it has.
    needed: BTreeMap<Name, Vec<Root>>,
}

struct Missing {
    since: Duration,
    /// The hosts' time at its first call.
    asked_at: Option<Duration>,
    failures: u32,
    /// None while a call is open.
    due: Option<Duration>,
}

/// The most that the reply to a call for these takes.
pub(super) fn most_bytes(names: &[Name]) -> usize {
    let has_sketch = names.iter().any(|name| matches!(name, Name::Sketch(_)));
    REPLY_BYTES + if has_sketch { MAX_OBJECT_BYTES } else { 0 }
}

impl Objects {
    pub fn begin_round(&mut self) {
        self.needed.clear();
    }

    /// An object that lies under `root`. If it is missing, it will be asked for.
    pub fn get(&mut self, name: Name, root: Root, now: Duration) -> Result<Bytes, Wait> {
        self.needed.entry(name).or_default().push(root);
        self.held.get(&name).cloned().ok_or_else(|| {
            let new = Missing { since: now, asked_at: None, failures: 0, due: Some(now) };
            let Missing { since, failures, .. } = *self.missing.entry(name).or_insert(new);
            Wait { since, height: *name.heights().start(), has_failed: failures > 0 }
        })
    }

    pub fn has(&self, name: &Name) -> bool {
        self.held.contains_key(name)
    }

    /// Takes the reply to a call for `names`, and gives the bytes that were false.
    pub fn take(&mut self, names: &[Name], reply: Vec<(Name, Bytes)>, now: Duration) -> usize {
        let mut false_bytes = 0;
        for (name, object) in reply {
            if self.held.get(&name) == Some(&object) || name.links(&object).is_some() {
                self.held.insert(name, object);
            } else {
                false_bytes += object.len();
            }
        }
        // A reply holds only so much, so one that has any of them is no failure.
        let has_failed = !names.iter().any(|name| self.has(name));
        for name in names {
            let Some(missing) = self.missing.get_mut(name) else { continue };
            let pause = doubled(missing.failures).min(SEARCH_BACKOFF.end);
            missing.due = Some(if has_failed { now + pause } else { now });
            missing.failures += u32::from(has_failed);
        }
        false_bytes
    }

    /// Forgets all that the last round did not need, apart from the peaks of roots that are still `signed`.
    /// Unless the search `is_wanted`, nothing more is asked for.
    pub fn sweep(&mut self, signed: &BTreeSet<Root>, is_wanted: bool) {
        let is_signed = |name: &Name| matches!(name, Name::Peaks(root) if signed.contains(root));
        self.held.retain(|name, _| self.needed.contains_key(name) || is_signed(name));
        self.missing.retain(|name, missing| {
            !self.held.contains_key(name)
                && (is_wanted && self.needed.contains_key(name) || missing.due.is_none())
        });
    }

    /// The calls that are due and that somebody can pay for.
    pub fn requests(&mut self, allowances: &mut Allowances, turn: &Turn) -> Vec<(Wanted, Reserve)> {
        let (mut by_root, mut can_pay) = (BTreeMap::<_, Vec<_>>::new(), BTreeMap::new());
        let is_due = |it: &Missing| it.due.is_some_and(|due| due <= turn.now);
        for (name, missing) in self.missing.iter().filter(|(_, it)| is_due(it)) {
            // A whole block is the chain's own. It brings the wallet's transactions, convicts or closes a gap.
            let is_free = matches!(name, Name::Block(_));
            // The way to one root's signer may be barred, so each gets its turn.
            let roots = &self.needed[name];
            let turns = roots.iter().cycle().skip(missing.failures as usize % roots.len());
            let root = turns.take(roots.len()).find(|&&root| {
                is_free
                    || *can_pay
                        .entry(root)
                        .or_insert_with(|| allowances.payers(root, turn).is_some())
            });
            if let Some(&root) = root {
                by_root.entry((root, is_free)).or_default().push(*name);
            }
        }
        let mut requests = Vec::new();
        for ((root, is_free), mut names) in by_root {
            names.sort_by_key(|name| *name.heights().start());
            // A call has only one reply's worth under way, so the rest of a short gap would wait for the slowest of that.
            let is_short_gap = is_free && names.len() <= SHORT_GAP_BLOCKS as usize;
            for names in names.chunks(if is_short_gap { 1 } else { MAX_WANTED_NAMES }) {
                let payers = if is_free { Some(Vec::new()) } else { allowances.payers(root, turn) };
                let Some(payers) = payers else { break };
                for name in names {
                    self.missing.entry(*name).and_modify(|missing| {
                        missing.due = None;
                        missing.asked_at.get_or_insert(turn.situation.hosts_time());
                    });
                }
                let wanted = Wanted::new(root, names.to_vec());
                requests.push((wanted, allowances.reserve(payers, most_bytes(names))));
            }
        }
        requests
    }

    /// Those of the missing blocks that the last round did not need.
    pub fn unneeded_blocks(&self, pick: impl Fn(&BlockId) -> bool) -> Vec<Name> {
        let blocks = self.missing.keys().filter(|it| matches!(it, Name::Block(id) if pick(id)));
        blocks.filter(|name| !self.needed.contains_key(name)).copied().collect()
    }

    /// Their call is withdrawn.
    pub fn forget(&mut self, names: &[Name]) {
        self.missing.retain(|name, _| !names.contains(name));
    }

    /// When the next pause after a failure ends.
    pub fn next_due(&self, now: Duration) -> Option<Duration> {
        self.missing.values().filter_map(|missing| missing.due).filter(|&due| due > now).min()
    }

    /// What has been asked for under `root` since the hosts' `time`, and is still missing. The oldest blocks' come first.
    pub fn missing_since(&self, root: Root, time: Duration) -> Vec<Name> {
        let is_under =
            |name: &Name| self.needed.get(name).is_some_and(|roots| roots.contains(&root));
        let old = self
            .missing
            .iter()
            .filter(|(name, it)| it.asked_at.is_some_and(|at| at <= time) && is_under(name));
        let mut names = Vec::from_iter(old.map(|(name, _)| *name));
        names.sort_by_key(|name| *name.heights().start());
        names.truncate(MAX_WANTED_NAMES);
        names
    }

    pub fn forget_failures(&mut self) {
        self.missing.retain(|_, missing| missing.due.is_none());
        self.missing.values_mut().for_each(|missing| missing.failures = 0);
    }

    /// Whether anything is missing that has not failed yet.
    pub fn is_busy(&self) -> bool {
        self.missing.values().any(|missing| missing.failures == 0)
    }
}
