//! Telling from what the search has found that there is more. No lite node can prove that nothing
//! was left out, but the ledger and the shape of the wallet's own transactions often prove the opposite.

use bitcoin::OutPoint;
use kestrel_ledger::Payload;
use kestrel_search::{Coverage, Gap};

use crate::base::Ledger;
use crate::facts::{Known, is_plain_payment};
use crate::history::Reader;
use crate::intents::Offer;
use crate::keys::{Branch, KeyId};

const LACKS_ADDRESSES: &str = "One of the wallet's transactions looks like a sweep of deposit addresses that this \
    copy lacks. Run `kestrel deposits open` with their number, or with 1 if it has had none. \
    If that was an earlier release's `wallet migrate`, run `kestrel wallet rescan --more-keys COUNT`.";

impl Reader<'_> {
    pub fn find_gap(&self) -> Option<Gap> {
        if let Some(below) = self.search.lost_below() {
            return Some(Gap::Pruned { below });
        }
        let Coverage { seen_by_most, gap, missed_by, is_rescanning, .. } = self.coverage();
        // Replayed blocks keep a wallet in step with the ledger, so a large one need not be compared each time.
        let belies_ledger =
            || (gap.is_some() || missed_by > 0 || is_rescanning) && self.belies_ledger();
        // Strangers can pay a change address too, so that alone must not outweigh most providers.
        let lacks_parents = || {
            let mined = self.graph.mined_between(seen_by_most, u32::MAX);
            // That transaction's parents are older than the blocks that this review is of.
            let mut later = mined.iter().filter(|&&txid| Some(txid) != self.network.genesis_txid);
            later.any(|txid| self.lacks_parents(&self.graph.txs[txid]))
        };
        (belies_ledger() || lacks_parents()).then_some(Gap::Unfound)
    }

    /// Whether the ledger has an entry that no known transaction made, or lacks one that none spent.
    pub fn belies_ledger(&self) -> bool {
        let parent = |txid| self.graph.txs.get(txid).filter(|known| known.block.is_some());
        let mut gone = self.graph.coins.keys().filter(|coin| !self.entries.contains_key(coin));
        self.has_entries_at_tip()
            && (self.entries.keys().any(|entry| parent(&entry.txid).is_none())
                || gone.any(|coin| {
                    parent(&coin.txid)
                        .and_then(|it| it.created(coin.vout))
                        .is_some_and(|it| it.0 > 0)
                }))
    }

    /// Whether every offer that was open at the wallet's block has an item. Until the search has ended,
    /// only the entries on the keys of offers can tell.
    pub fn knows_every_offer(&self, ledger: &dyn Ledger) -> bool {
        let has_item = |lot: &OutPoint| {
            self.graph.txs.get(&lot.txid).is_some_and(|known| known.activity.is_some())
        };
        let is_for_offers = |key: KeyId| key.branch == Branch::Offer;
        if let Some(entries) = self.history_entries() {
            let lots = entries.iter().filter(|(_, entry)| {
                self.keys.owner(entry.owner.script()).is_some_and(is_for_offers)
            });
            return lots.map(|(lot, _)| lot).all(has_item);
        }
        let mut owners = self.keys.owners().filter(|(key, _)| is_for_offers(*key));
        self.coverage().has_every_transfer()
            || self.search.tip().is_some_and(|tip| tip.height <= ledger.block().height)
                && owners.all(|(_, to)| ledger.entries_of(&to).iter().all(|it| has_item(&it.0)))
    }

    /// Whether a run's proof has shown a token transaction, whose Merkle branch the search has yet to
    /// bring. The ledger need not tell of it, since the tokens may have come and gone again.
    pub fn awaits_branches(&self) -> bool {
        let mut open = self.graph.open.iter().map(|txid| &self.graph.txs[txid]);
        open.any(|known| known.made.is_none() && !known.was_mined && known.moved.is_some())
    }

    /// Whether a transaction looks like the wallet's own, and lacks inputs that such a one has.
    /// Outside a swap, the wallet shares no transaction with others.
    fn lacks_parents(&self, known: &Known) -> bool {
        known.made.is_none()
            && self.looks_own(known)
            && !self.is_all_own(known)
            && self.has_own_part(known, &self.sales_in(known))
            && !self.is_whole_swap(known)
    }

    /// Whether it is a swap whose known inputs account for the wallet's side. Each side's inputs
    /// lie together, output 0 pays the seller, and output 1 has the buyer's tokens.
    fn is_whole_swap(&self, known: &Known) -> bool {
        let Ok(Payload::Transfer { amounts, .. }) = Payload::from_transaction(&known.tx) else {
            return false;
        };
        let own: Vec<_> = known.spends().map(|from| self.own_key(&from).is_some()).collect();
        if !known.is_swap() || own.chunk_by(|a, b| a == b).count() != 2 {
            return false;
        }
        let txid = known.tx.compute_txid();
        let is_own = |vout| self.own_key(&OutPoint::new(txid, vout)).is_some();
        if is_own(0) {
            // The remainder is left out, since it is unknown until most providers have been searched.
            // Claims do for the inputs, since only the wallet's keys could have spent a void one here.
            let mut claims = self.amounts();
            let inputs = known.spends().filter(|from| self.own_key(from).is_some());
            let brought = inputs.map(|from| Some(u128::from(claims.likely_spent(txid, &from)?.0)));
            let given = amounts.iter().filter(|(vout, _)| *vout == 1 || is_own(*vout));
            return amounts.iter().any(|(vout, _)| *vout == 1)
                && brought.sum::<Option<u128>>()
                    >= Some(given.map(|(_, it)| u128::from(it.0)).sum());
        }
        // A seller with no token change gets the coin that carried its tokens back with the price.
        let reserve = Offer::stated_reserve(known.tx.input[0].sequence);
        let most_returned = if amounts.len() > 1 { 0 } else { 2 * self.network.dust - 1 + reserve };
        let least_price = known.tx.output[0].value.to_sat().saturating_sub(most_returned);
        self.legs(txid, |_| true).coin.is_some_and(|coin| -coin >= least_price.into())
    }

    /// The height from which the history may lack items or their amounts, and why.
    pub fn incomplete(&self) -> Option<(u32, String)> {
        let lacks_older = self.coverage().lacks_older;
        let coverage = Coverage { lacks_older, ..self.search.coverage_anew() };
        if coverage.lacks_older {
            return Some((self.network.first_coin_height, coverage.why_no_total()?));
        }
        if coverage.gap.is_some() {
            return Some((self.network.genesis_height, coverage.why_no_total()?));
        }
        if !coverage.is_rescanning && self.lacks_deposit_addresses() {
            return Some((self.network.genesis_height, LACKS_ADDRESSES.into()));
        }
        let listed = coverage.horizon.unwrap_or(u32::MAX).min(coverage.sure);
        let is_searching = coverage.is_rescanning || Some(listed) < coverage.tip;
        let searching = is_searching.then(|| (listed + 1, coverage.searching()));
        let causes = [self.ahead_of_node(), searching];
        causes.into_iter().flatten().min_by_key(|it| it.0)
    }

    pub fn lacks_deposit_addresses(&self) -> bool {
        self.graph.unexplained.iter().any(|&txid| self.sweeps_unknown_keys(txid))
    }

    /// Why some item has unknown amounts, if that is only because some providers have yet to vouch for its block.
    pub fn waits_for_providers(&self) -> Option<String> {
        let Coverage { seen, sure, gap, .. } = self.coverage();
        let mut later = self.graph.mined_between(sure, seen).into_iter();
        let waits = gap.is_none() && later.any(|txid| self.may_lack_inputs(&self.graph.txs[&txid]));
        waits.then(|| format!("Some providers have been searched only up to block {sure}, so some later amounts are unknown."))
    }

    /// Whether an input of this transaction may be the wallet's without its knowing. An input whose
    /// parent is unknown is a stranger's only if the wallet has seen everything before it.
    pub fn may_lack_inputs(&self, known: &Known) -> bool {
        let is_known = |from| {
            self.graph.output(&from).is_some()
                || self.signed_versions(known).any(|(old, _)| old.input_of(&from).is_some())
        };
        if known.made.is_some() || known.spends().all(is_known) {
            return false;
        }
        let coverage = self.coverage();
        // The blocks of a dead fork are never searched, so an unmined transaction's parents may be there.
        let is_sure = known.block.is_some_and(|it| it.height <= coverage.sure);
        let height = known.block.map_or(coverage.seen, |block| block.height);
        !coverage.has_seen(height)
            || (coverage.lacks_older || !is_sure) && self.looks_own(known)
            || (coverage.lacks_older || height > coverage.sure) && is_plain_payment(known)
    }
}
