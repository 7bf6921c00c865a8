//! Judges providers' roots: opens each, and bisects those that differ until a block convicts one.
//!
//! A monitor does this for every root, and reports the providers that fail. Any other node does it only while its
//! wallet waits. The steps are objects like any other, so the swarm passes the same evidence to all who ask.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use kestrel_index::{Comparison, Name, Root, Source, compare};

use super::{Signer, Situation};
use crate::ProviderKey;
use crate::limits::{CHARGE_TIME, CONVICTION_BLOCKS, OPEN_CASES, PROOF_TIME};

#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Findings {
    /// The wallet waits for these.
    pub doubted: Vec<ProviderKey>,
    /// A block has shown that one of their roots is false.
    pub convicted: Vec<ProviderKey>,
    /// These are convicted, or have owed a root's opening for [`PROOF_TIME`].
    pub unproved: Vec<ProviderKey>,
    /// The roots of these have for as long lacked blocks that another provider's has.
    pub lacking: Vec<ProviderKey>,
}

/// A root that has yet to be opened, or to be compared with the other providers'.
struct Case {
    root: Root,
    began_at: Duration,
    /// The time for which it has owed some object. Its opponent's delays don't count.
    owed_for: Duration,
    /// Whether it did at the last review.
    owes: bool,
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
    /// Each conviction's last height.
    convictions: BTreeMap<ProviderKey, u32>,
    /// The pairs of roots that have been compared to the end.
    agreed: BTreeSet<[Root; 2]>,
    reviewed_at: Duration,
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

    pub fn is_busy(&self) -> bool {
        self.is_monitor || !self.doubted.is_empty() || !self.convictions.is_empty()
    }

    /// Who signed a root that the situation may have dropped by now.
    fn signers(&self, root: Root) -> impl Iterator<Item = ProviderKey> {
        let has_case = move |docket: &Docket| docket.cases.iter().any(|case| case.root == root);
        self.dockets.iter().filter(move |(_, docket)| has_case(docket)).map(|(key, _)| *key)
    }

    pub fn review(&mut self, situation: &Situation, source: &impl Source) -> Review {
        let (now, mut review) = (situation.now, Review::default());
        let passed = now.saturating_sub(std::mem::replace(&mut self.reviewed_at, now));
        self.convictions.retain(|_, last| situation.target <= *last);
        let cases = self.dockets.values_mut().flat_map(|docket| &mut docket.cases);
        cases.filter(|case| case.owes).for_each(|case| case.owed_for += passed);
        let pending = loop {
            self.follow(situation);
            review.needs.clear();
            match self.compare_all(situation, source, &mut review.needs) {
                Ok(pending) => break pending,
                Err(false_root) => self.convict(false_root, situation),
            }
        };
        let (mut deadlines, mut lacking) = (Vec::new(), Vec::new());
        let mut unproved = Vec::from_iter(self.convictions.keys().copied());
        for (key, docket) in &mut self.dockets {
            docket.cases.retain_mut(|case| {
                // Both sides name the block, and an honest one may have pruned it.
                let is_owed = |name: &Name| !matches!(name, Name::Block(_));
                case.owes =
                    review.needs.iter().any(|(root, name)| *root == case.root && is_owed(name));
                // An opponent that stalls keeps it open only for as long as both could take.
                let time = if case.owes { CHARGE_TIME } else { 3 * PROOF_TIME };
                let is_open =
                    (case.owes || pending.contains(&case.root)) && now < case.began_at + time;
                deadlines.extend(is_open.then_some(case.began_at + time));
                is_open
            });
            let owing = docket.cases.iter().filter(|case| case.owes);
            let due = owing.map(|case| now + PROOF_TIME.saturating_sub(case.owed_for));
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
        (self.told, review.deadline) = (told, deadlines.into_iter().min());
        review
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
                docket.lacks = furthest.map(|height| (situation.now, height));
            }
            if let Some(root) = provider.roots.first().map(|it| it.root)
                && docket.cases.len() < OPEN_CASES
                && docket.cases.iter().all(|case| case.root != root)
            {
                let (began_at, owed_for) = (situation.now, Duration::ZERO);
                docket.cases.push(Case { root, began_at, owed_for, owes: false });
            }
        }
    }

    /// Compares each case with every provider's newest root. Gives the roots of the comparisons that have yet to
    /// end, or else a root that is false.
    fn compare_all(
        &mut self,
        situation: &Situation,
        source: &impl Source,
        owed: &mut BTreeSet<(Root, Name)>,
    ) -> Result<BTreeSet<Root>, Root> {
        let cases = self.dockets.values().flat_map(|docket| &docket.cases);
        let mut cases = BTreeSet::from_iter(cases.map(|case| case.root));
        let providers = situation.providers.iter().filter(|_| !cases.is_empty());
        let providers = providers.filter(|it| !self.convictions.contains_key(&it.key));
        let mut rivals =
            BTreeSet::from_iter(providers.filter_map(|it| Some(it.roots.first()?.root)));
        self.agreed.retain(|pair| pair.iter().all(|it| cases.contains(it) || rivals.contains(it)));
        let mut is_open = |root: &Root| {
            let is_held = source(&Name::Peaks(*root)).is_some();
            owed.extend((!is_held).then_some((*root, Name::Peaks(*root))));
            is_held
        };
        cases.retain(&mut is_open);
        rivals.retain(&mut is_open);
        let pairs = cases.iter().flat_map(|&a| rivals.iter().map(move |&b| [a.min(b), a.max(b)]));
        let mut pending = BTreeSet::new();
        for pair in &BTreeSet::from_iter(pairs) - &self.agreed {
            match compare(pair[0], pair[1], source) {
                Comparison::Agreed => _ = self.agreed.insert(pair),
                Comparison::False(root) => return Err(root),
                Comparison::Needs(needs) => {
                    pending.extend(pair);
                    for (root, names) in pair.into_iter().zip(needs) {
                        owed.extend(names.into_iter().map(|name| (root, name)));
                    }
                }
            }
        }
        Ok(pending)
    }

    fn convict(&mut self, false_root: Root, situation: &Situation) {
        let signers = Vec::from_iter(situation.signers(false_root).chain(self.signers(false_root)));
        let last = situation.target.saturating_add(CONVICTION_BLOCKS);
        self.convictions.extend(signers.into_iter().map(|key| (key, last)));
    }
}
