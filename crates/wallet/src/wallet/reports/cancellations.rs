//! The cancellations of offers, as a full node takes them.

use bitcoin::Txid;
use bitcoin::consensus::encode::serialize_hex;

use crate::api::{Cancellation, Cancellations};
use crate::base::{Ledger, is_complete};
use crate::facts::Lineage;
use crate::history::Reader;
use crate::wallet::Wallet;

impl Cancellations {
    /// Give them out only once the wallet is saved.
    pub fn of(wallet: &Wallet, ledger: &dyn Ledger) -> Self {
        let (reader, mut still_open) = (wallet.reader(), Vec::new());
        let mut cancellations = Vec::<Cancellation>::new();
        for &id in &wallet.activities.unsettled {
            let threats =
                reader.activities.get(id).into_iter().flat_map(|it| it.threats(reader.graph));
            for lot in threats.filter_map(|threat| threat.lot) {
                // What replaces the opening ends the offer too, unless the opening has been mined.
                let opening = reader.view().get(lot.txid).into_iter();
                let mut ends = Vec::from_iter(opening.flat_map(|open| &open.replacements).copied());
                ends.retain(|&txid| {
                    let is_for_item = reader.graph.txs[&txid].activity;
                    let is_cancellation = is_for_item.is_some_and(|id| {
                        reader.activities.is(id, |it| it.is_cancel_asked(reader.graph))
                    });
                    is_cancellation && may_print(&reader, txid)
                });
                let own = reader.sent_cancellation(&lot).map(|(txid, _)| txid);
                if own.is_none_or(|txid| {
                    reader.is_refused_cancellation(txid) || wallet.purse().is_crowded_out(txid)
                }) {
                    still_open.push(id);
                }
                for txid in ends.into_iter().chain(own) {
                    if cancellations.iter().all(|it| it.txid != txid) {
                        cancellations.push(describe(&reader, id, txid));
                    }
                }
            }
        }
        still_open.dedup();
        // Those that were signed first get the room on a full chain.
        cancellations.sort_by_key(|it| reader.graph.txs[&it.txid].order);
        Self { cancellations, still_open, complete: reader.knows_every_offer(ledger) }
    }
}

/// A transaction that the wallet no longer sends may be of an order that its owner has placed anew.
fn may_print(reader: &Reader, txid: Txid) -> bool {
    is_complete(&reader.graph.txs[&txid].tx) && !reader.view().is_withdrawn(txid)
}

fn describe(reader: &Reader, item: u64, txid: Txid) -> Cancellation {
    let known = &reader.graph.txs[&txid];
    let lineage = Lineage::of(reader.graph, known.spends(), &[]);
    let parents = lineage.transactions();
    let parents = parents.filter(|(it, tx)| is_complete(tx) && !reader.view().is_withdrawn(*it));
    Cancellation {
        item,
        txid,
        fee: known.made.as_ref().map_or(0, |made| made.fee).into(),
        transaction: serialize_hex(&known.tx),
        parents: parents.map(|(_, tx)| serialize_hex(tx)).collect(),
    }
}
