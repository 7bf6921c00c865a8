//! Judges providers' roots: opens each, and bisects those that differ until a block convicts one.
//!
//! A monitor does this for every root, and reports the providers that fail. Any other node does it only while its
//! wallet waits. The steps are objects like any other, so the swarm passes the same evidence to all who ask.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use kestrel_index::{Comparison, Name, Root, Source, compare};

use super::accounts::{Account, Accounts};
use super::{Signer, Situation};
use crate::ProviderKey;
use crate::limits::{
    BISECTION_TIME, CASE_TIME, CHARGE_TIME, CONVICTION_BLOCKS, LEAST_FETCH_BYTES, OPEN_CASES,
    PROOF_TIME,
};

#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Findings {
    /// The wallet waits for these.
    pub doubted: Vec<ProviderKey>,
    /// A block has shown that one of their roots is false.
    pub convicted: Vec<ProviderKey>,
    /// These are convicted, or have owed a root's opening for [`PROOF_TIME`].
    pub unproved: Vec<ProviderKey>,
    /// The roots of these have for as long lacked blocks that another provider's has. That is only for the maintainer
    /// to see, since an honest provider's do while it builds its index.
    pub lacking: Vec<ProviderKey>,
}

/// Debts are timed by a clock that stands while the node's own line is full, or a flood would count against everyone.
/// It can step back a little.
fn hosts_time(situation: &Situation) -> Duration {
    situation.now.saturating_sub(situation.full_line_time)
}

/// A root that has yet to be opened, or to be compared with the other providers'.
struct Case {
    root: Root,
    began_at: Duration,
    /// Whether its peaks have come.
    is_open: bool,
    /// By the rival's key. Times are never added up across them, since liars can begin as many as they like.
    bisections: BTreeMap<ProviderKey, Bisection>,
}

/// It keeps to one root of the rival's, so that no new root of either side begins it anew.
struct Bisection {
    rival: Root,
    /// What the case's root owes in this round, and since when.
    owed: Vec<Name>,
    since: Duration,
    /// The time for which it has owed anything in earlier rounds.
    earlier: Duration,
}

impl Bisection {
    fn owe(&mut self, names: Vec<Name>, now: Duration) {
        if names != self.owed {
            if !self.owed.is_empty() {
                self.earlier += now.saturating_sub(self.since);
            }
            (self.owed, self.since) = (names, now);
        }
    }

    fn due(&self) -> Option<Duration> {
        let left = PROOF_TIME.min(BISECTION_TIME.saturating_sub(self.earlier));
        (!self.owed.is_empty()).then_some(self.since + left)
    }
}

impl Case {
    /// When the first of its debts is overdue.
    fn due(&self) -> Option<Duration> {
        let peaks = (!self.is_open).then_some(self.began_at + PROOF_TIME);
        self.bisections.values().filter_map(Bisection::due).chain(peaks).min()
    }
}

#[derive(Default)]
struct Docket {
    cases: Vec<Case>,
    /// Since when its roots have fallen short of this height, which another provider's has reached.
    lacks: Option<(Duration, u32)>,
}

#[derive(Default)]
pub(super) struct Disputes {
    is_monitor: bool,
    doubted: Vec<ProviderKey>,
    dockets: BTreeMap<ProviderKey, Docket>,
    /// Each provider's newest root. One that signs them faster than its account allows has some passed over.
    newest: BTreeMap<ProviderKey, Root>,
    accounts: Accounts,
    /// Each conviction's last height.
    convictions: BTreeMap<ProviderKey, u32>,
    /// How each pair of roots stood at the last review. It is compared again only once something has come for it.
    outcomes: BTreeMap<[Root; 2], Comparison>,
    /// What the driver was last told, and under which roster.
    told: (Findings, Vec<ProviderKey>),
}

#[derive(Default)]
pub(super) struct Review {
    /// What to fetch, each with the root that owes it.
    pub needs: BTreeSet<(Root, Name)>,
    pub findings: Option<Findings>,
    pub deadline: Option<Duration>,
}

impl Disputes {
    pub fn new(is_monitor: bool) -> Self {
        Self { is_monitor, ..Self::default() }
    }

    /// Returns whether that is news.
    pub fn doubt(&mut self, providers: Vec<ProviderKey>) -> bool {
        std::mem::replace(&mut self.doubted, providers) != self.doubted
    }

    pub fn is_monitor(&self) -> bool {
        self.is_monitor
    }

    pub fn is_busy(&self) -> bool {
        self.is_monitor || !self.doubted.is_empty() || !self.convictions.is_empty()
    }

    pub fn review(&mut self, situation: &Situation, source: &impl Source) -> Review {
        let (now, mut review) = (hosts_time(situation), Review::default());
        self.convictions.retain(|_, last| situation.target <= *last);
        let (credits, mut deadlines) = (self.take_newest(situation), Vec::new());
        loop {
            self.follow(situation);
            review.needs.clear();
            let Err(signers) = self.compare_all(situation, source, &mut review.needs) else {
                break;
            };
            let last = situation.target.saturating_add(CONVICTION_BLOCKS);
            self.convictions.extend(signers.into_iter().map(|key| (key, last)));
        }
        let mut lacking = Vec::new();
        let mut unproved = Vec::from_iter(self.convictions.keys().copied());
        for (key, docket) in &mut self.dockets {
            docket.cases.retain(|case| {
                // An honest provider drops a replaced root's tables, so no new debt may arise on an old one.
                let is_overdue = case.due().is_some_and(|due| due <= now);
                let ends_at = case.began_at + if is_overdue { CHARGE_TIME } else { CASE_TIME };
                let goes_on = (!case.is_open || !case.bisections.is_empty()) && now < ends_at;
                deadlines.extend(goes_on.then_some(ends_at));
                goes_on
            });
            let due = docket.cases.iter().filter_map(Case::due);
            let lacks = docket.lacks.map(|(since, _)| since + PROOF_TIME);
            for (due, overdue) in [(due.min(), &mut unproved), (lacks, &mut lacking)] {
                match due {
                    Some(due) if due <= now => overdue.push(*key),
                    due => deadlines.extend(due),
                }
            }
        }
        unproved.sort_unstable();
        let (doubted, convicted) =
            (self.doubted.clone(), self.convictions.keys().copied().collect());
        let roster = situation.providers.iter().map(|it| it.key).collect();
        let told = (Findings { doubted, convicted, unproved, lacking }, roster);
        let is_news =
            self.told.0 != told.0 || self.told.1 != told.1 && told.0 != Findings::default();
        review.findings = is_news.then(|| told.0.clone());
        let deadlines = deadlines.into_iter().map(|due| due + (situation.now - now));
        (self.told, review.deadline) = (told, deadlines.chain(credits).min());
        review
    }

    /// Notes the providers' newest roots, and gives the times at which those that must wait may be taken.
    fn take_newest(&mut self, situation: &Situation) -> Vec<Duration> {
        let (mut earlier, mut deadlines) = (std::mem::take(&mut self.newest), Vec::new());
        self.accounts.forget_paid(situation.now);
        for provider in
            situation.providers.iter().filter(|_| self.is_monitor || !self.doubted.is_empty())
        {
            let Some(mut root) = provider.roots.first().map(|it| it.root) else { continue };
            let account = Account::Judged(provider.key);
            match earlier.remove(&provider.key) {
                Some(before) if before == root => {}
                Some(before) if !self.accounts.has_credit(account, situation.now) => {
                    deadlines.push(self.accounts.credit_at(account));
                    root = before;
                }
                _ => {
                    let bytes = root.peaks_bytes().max(LEAST_FETCH_BYTES);
                    self.accounts.charge(account, bytes, situation.now);
                }
            }
            self.newest.insert(provider.key, root);
        }
        deadlines
    }

    /// Gives each judged provider's newest root a case, which ends at once if nothing is left to compare,
    /// and notes which are short of blocks.
    fn follow(&mut self, situation: &Situation) {
        let is_judged = |key: &ProviderKey| {
            (self.is_monitor || self.doubted.contains(key)) && !self.convictions.contains_key(key)
        };
        let judged = Vec::from_iter(situation.providers.iter().filter(|it| is_judged(&it.key)));
        self.dockets.retain(|key, _| judged.iter().any(|it| it.key == *key));
        let reach = |provider: &Signer| {
            let newest = provider.roots.first().filter(|it| it.is_on_chain)?.root;
            // A root that began lower would have peaks with which no other can be compared.
            (provider.is_pruned || newest.first == situation.floor).then_some(newest.block.height)
        };
        let furthest = situation.providers.iter().filter_map(reach).max();
        for provider in judged {
            let docket = self.dockets.entry(provider.key).or_default();
            docket.lacks.take_if(|(_, height)| reach(provider) >= furthest.min(Some(*height)));
            if docket.lacks.is_none() && reach(provider) < furthest {
                docket.lacks = furthest.map(|height| (hosts_time(situation), height));
            }
            if let Some(&root) = self.newest.get(&provider.key)
                && docket.cases.len() < OPEN_CASES
                && docket.cases.iter().all(|case| case.root != root)
            {
                let (began_at, bisections) = (hosts_time(situation), BTreeMap::new());
                docket.cases.push(Case { root, began_at, is_open: false, bisections });
            }
        }
    }

    /// Compares each case with a root of every provider's. If a root is false, it gives that one's signers.
    fn compare_all(
        &mut self,
        situation: &Situation,
        source: &impl Source,
        needs: &mut BTreeSet<(Root, Name)>,
    ) -> Result<(), Vec<ProviderKey>> {
        let is_open = |root: Root, needs: &mut BTreeSet<_>| {
            let is_held = source(&Name::Peaks(root)).is_some();
            needs.extend((!is_held).then_some((root, Name::Peaks(root))));
            is_held
        };
        let rivals = situation.providers.iter().filter(|_| !self.dockets.is_empty());
        let rivals = rivals.filter(|it| !self.convictions.contains_key(&it.key));
        let rivals = Vec::from_iter(rivals.map(|it| {
            // Other providers would be asked for a root that nobody has signed lately.
            let is_signed = |root: &Root| it.roots.iter().any(|signed| signed.root == *root);
            (
                it.key,
                self.newest
                    .get(&it.key)
                    .copied()
                    .filter(is_signed)
                    .filter(|&root| is_open(root, needs)),
            )
        }));
        let mut outcomes = BTreeMap::new();
        for (signer, docket) in &mut self.dockets {
            for case in &mut docket.cases {
                case.is_open |= is_open(case.root, needs);
                let mut earlier = std::mem::take(&mut case.bisections);
                for &(key, newest) in rivals.iter().filter(|_| case.is_open) {
                    let (owed, since, time) = (Vec::new(), hosts_time(situation), Duration::ZERO);
                    let new = newest.map(|rival| Bisection { rival, owed, since, earlier: time });
                    let Some(mut bisection) = earlier.remove(&key).or(new) else { continue };
                    let pair = [case.root.min(bisection.rival), case.root.max(bisection.rival)];
                    let outcome = outcomes.entry(pair).or_insert_with(|| {
                        let has_come = |name: &Name| source(name).is_some();
                        match self.outcomes.remove(&pair) {
                            Some(Comparison::Needs(names))
                                if names.iter().flatten().any(has_come) =>
                            {
                                None
                            }
                            earlier => earlier,
                        }
                        .unwrap_or_else(|| compare(pair[0], pair[1], source))
                    });
                    match outcome {
                        Comparison::Agreed => {}
                        Comparison::False(root) => {
                            let liar = if *root == case.root { *signer } else { key };
                            // This case's other bisections keep their times.
                            case.bisections.extend(earlier);
                            return Err(situation.signers(*root).chain([liar]).collect());
                        }
                        Comparison::Needs(names) => {
                            for (root, names) in pair.into_iter().zip(&*names) {
                                needs.extend(names.iter().map(|name| (root, *name)));
                            }
                            // Both sides name the block, and an honest one may have pruned it.
                            let own = names[usize::from(pair[1] == case.root)].iter().copied();
                            bisection.owe(
                                own.filter(|it| !matches!(it, Name::Block(_))).collect(),
                                hosts_time(situation),
                            );
                            case.bisections.insert(key, bisection);
                        }
                    }
                }
            }
        }
        self.outcomes = outcomes;
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use bitcoin::BlockHash;
    use bitcoin::hashes::Hash;
    use kestrel_chain::BlockId;

    use super::*;

    /// The line's full time is read at another instant than the time, so their difference can step back.
    #[test]
    fn a_round_in_which_the_clock_has_stepped_back_takes_no_time() {
        let block = BlockId { height: 9, hash: BlockHash::all_zeros() };
        let (rival, since) = (Root { first: 1, block, hash: [0; 32] }, Duration::from_secs(5));
        let mut bisection =
            Bisection { rival, owed: vec![Name::Peaks(rival)], since, earlier: Duration::ZERO };
        bisection.owe(Vec::new(), since - Duration::from_millis(1));
        assert_eq!((bisection.earlier, bisection.due()), (Duration::ZERO, None));
    }
}
