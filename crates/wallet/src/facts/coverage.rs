//! What the search's [`Coverage`] means for the wallet's history.

use kestrel_ledger::Payload;
use kestrel_search::Subject;
pub(crate) use kestrel_search::{Coverage, Gap};

use crate::Wallet;
use crate::graph::{Known, is_recovery};
use crate::keys::Branch;

impl Wallet {
    pub(crate) fn coverage(&self) -> Coverage {
        let lacks_older = self.older().is_some_and(|(_, findings)| !findings.is_whole());
        Coverage { lacks_older, ..self.search.coverage() }
    }

    /// The height from which the history may lack items or their amounts, and why.
    pub(crate) fn incomplete(&self) -> Option<(u32, String)> {
        let coverage = self.coverage();
        if coverage.gap.is_some() {
            return Some((self.network.genesis_height, coverage.why_no_total()?));
        }
        if coverage.lacks_older {
            return Some((self.network.first_coin_height, coverage.why_no_total()?));
        }
        let listed = coverage.horizon.unwrap_or(u32::MAX).min(coverage.whole);
        let is_searching = coverage.is_rescanning || Some(listed) < coverage.tip;
        let searching = is_searching.then(|| (listed + 1, coverage.searching()));
        let causes = [self.ahead_of_node(), self.waits_for_most_providers(), searching];
        causes.into_iter().flatten().min_by_key(|it| it.0)
    }

    /// The same while the node shows a far lower block, which may be on the history's chain or on a fork.
    fn ahead_of_node(&self) -> Option<(u32, String)> {
        let (shown, tip) = (self.entries.block()?, self.search.tip()?);
        let is_ancestor = self.search.trail().contains(&shown)
            || self.followed.ancestor_of(tip, shown.height) == Some(shown);
        let (shown, tip) = (shown.height, tip.height);
        let shared = self.search.trail().iter().map(|it| it.height).find(|&it| it <= shown);
        let why = || {
            format!(
                "The node shows block {shown}, so it can't tell whether the chain still has the history's block {tip}."
            )
        };
        (shown < tip && !is_ancestor)
            .then(|| (shared.map_or(self.network.genesis_height, |it| it + 1), why()))
    }

    /// The same if some item has unknown amounts only because most providers are out of reach.
    pub(crate) fn waits_for_most_providers(&self) -> Option<(u32, String)> {
        let Coverage { seen, seen_by_most, gap, .. } = self.coverage();
        let mut later = self.graph.mined_between(seen_by_most, seen).into_iter();
        let waits = gap.is_none() && later.any(|txid| self.may_lack_inputs(&self.graph.txs[&txid]));
        waits.then(|| (seen_by_most + 1, format!("Most providers have been searched only up to block {seen_by_most}, so some later amounts are unknown.")))
    }

    /// Whether an input of this transaction may be the wallet's without its knowing. An input whose
    /// parent is unknown is a stranger's only if the wallet has seen everything before it.
    pub(crate) fn may_lack_inputs(&self, known: &Known) -> bool {
        let is_known = |from| {
            self.graph.output(&from).is_some()
                || self.signed_versions(known).any(|(old, _)| old.input_of(&from).is_some())
        };
        if known.made.is_some() || known.spends().all(is_known) {
            return false;
        }
        let coverage = self.coverage();
        // The blocks of a dead fork are never searched, so an unmined transaction's parents may be there.
        let is_corroborated = known.block.is_some_and(|it| it.height <= coverage.corroborated());
        let height = known.block.map_or(coverage.seen, |block| block.height);
        !coverage.has_seen(height)
            || (coverage.lacks_older || !is_corroborated) && self.looks_own(known)
            || (coverage.lacks_older || height > coverage.whole) && is_plain_payment(known)
    }

    /// Whether a transaction shows by itself that some copy of the wallet took part in it. Only the
    /// wallet gives itself change, and pays for its recoveries.
    pub(crate) fn looks_own(&self, known: &Known) -> bool {
        let mut paid = self.keys.paid_by(&known.tx);
        self.spends_own(known)
            || paid.any(|key| !matches!(key.branch, Branch::Coin | Branch::Token))
            || is_recovery(&known.tx)
    }
}

/// Other software with the wallet's words can make one in any shape, so its shape says nothing.
fn is_plain_payment(known: &Known) -> bool {
    !known.tx.is_coinbase() && Payload::from_transaction(&known.tx).is_err()
}
