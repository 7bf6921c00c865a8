//! The cancellations of offers, as a full node takes them.

use bitcoin::consensus::encode::serialize_hex;

use crate::api::{Cancellation, Cancellations};
use crate::base::is_complete;
use crate::facts::Lineage;
use crate::wallet::Wallet;

impl Cancellations {
    /// Give them out only once the wallet is saved.
    pub fn of(wallet: &Wallet) -> Self {
        let (reader, mut cancellations, mut still_open) = (wallet.reader(), Vec::new(), Vec::new());
        for &id in &wallet.activities.unsettled {
            let threats =
                reader.activities.get(id).into_iter().flat_map(|it| it.threats(reader.graph));
            for lot in threats.filter_map(|threat| threat.lot) {
                let Some((txid, known)) = reader.sent_cancellation(&lot) else {
                    still_open.push(id);
                    continue;
                };
                let lineage = Lineage::of(reader.graph, known.spends(), &[]);
                let parents = lineage.transactions().map(|(_, tx)| tx).filter(|tx| is_complete(tx));
                cancellations.push(Cancellation {
                    item: id,
                    txid,
                    fee: known.made.as_ref().map_or(0, |made| made.fee).into(),
                    transaction: serialize_hex(&known.tx),
                    parents: parents.map(serialize_hex).collect(),
                });
            }
        }
        still_open.dedup();
        Self { cancellations, still_open }
    }
}
