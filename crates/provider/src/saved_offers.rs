//! Keeps the book's standing offers on disk. Their sellers may be away, and all who carry the book may
//! restart together.

use std::collections::{BTreeMap, BTreeSet};

use bitcoin::OutPoint;
use kestrel_market::Offer;
use kestrel_node::{Handle, Market, Setup, blocking};
use tokio::time::sleep;

use crate::BaseNode;
use crate::limits::OFFER_CHECK;
use crate::offers::sort;
use crate::register::Register;

/// Each offer with the last height at which it is listed, by its output.
type Offers = BTreeMap<OutPoint, (Offer, u32)>;
/// An output's offer, or None once that has left the book.
type Record = (OutPoint, Option<(Offer, u32)>);

pub fn attach(setup: &mut Setup, base: BaseNode) {
    let (handle, market) = (setup.handle(), setup.market());
    match Register::open(setup.disk(), "offers", handle.unix_time()) {
        Ok((register, records)) => setup.spawn(run(handle, market, base, register, read(&records))),
        Err(error) => tracing::error!(%error, "cannot keep the book's offers"),
    }
}

async fn run(
    handle: Handle,
    market: Market,
    base: BaseNode,
    mut register: Register,
    mut saved: Offers,
) {
    // These have yet to be listed in this run. Some have openings that are not mined.
    let (mut unlisted, mut tried_at) = (saved.clone(), None);
    loop {
        let view = handle.wait_for(|view| view.is_synced()).await;
        if tried_at.replace(view.block()) != tried_at && !unlisted.is_empty() {
            market.relist(unlisted.values().cloned().collect()).await;
            unlisted.retain(|lot, _| !matches!(view.ledger.entry(lot), Ok(Some(_))));
            let (base, lots) = (base.clone(), Vec::from_iter(unlisted.keys().copied()));
            let (_, gone) = blocking(move || sort(&base, &lots)).await;
            forget(&mut unlisted, &gone);
        }
        let all = unlisted.values().cloned().chain(market.standing_offers().await);
        let all = Offers::from_iter(all.map(|listed| (listed.0.outpoint, listed)));
        if all != saved {
            (register, saved) = blocking(move || {
                let saved = if save(&mut register, &saved, &all).is_some() { all } else { saved };
                (register, saved)
            })
            .await;
        }
        sleep(OFFER_CHECK).await;
    }
}

/// Drops the offers whose every version is `gone`. A raised fee makes a version, and any may be mined.
fn forget(offers: &mut Offers, gone: &BTreeSet<OutPoint>) {
    let terms = |offer: &Offer| (offer.prevout().script_pubkey, offer.tokens, offer.price);
    let standing = offers.iter().filter(|(lot, _)| !gone.contains(lot));
    let standing = BTreeSet::from_iter(standing.map(|(_, (offer, _))| terms(offer)));
    offers.retain(|_, (offer, _)| standing.contains(&terms(offer)));
}

fn read(records: &[Vec<u8>]) -> Offers {
    let records = records.iter().filter_map(|raw| postcard::from_bytes::<Record>(raw).ok());
    let last = BTreeMap::from_iter(records);
    last.into_iter().filter_map(|(lot, listed)| Some((lot, listed?))).collect()
}

/// An offer that has gone gets a record too. Its seller may have been told that it has ended, so no
/// later fork must list it.
fn save(register: &mut Register, saved: &Offers, all: &Offers) -> Option<()> {
    let record = |lot: &OutPoint| {
        postcard::to_stdvec::<Record>(&(*lot, all.get(lot).cloned())).expect("plain data encodes")
    };
    let gone = saved.keys().filter(|lot| !all.contains_key(lot));
    let new = all.keys().filter(|lot| saved.get(lot) != all.get(lot));
    register.append(&Vec::from_iter(gone.chain(new).map(record)))?;
    register.compact(all.keys().map(record));
    Some(())
}

#[cfg(test)]
mod tests {
    use bitcoin::{ScriptBuf, TxOut};
    use kestrel_ledger::Tokens;
    use kestrel_wallet::Network;

    use super::*;

    #[test]
    fn a_replaced_version_is_kept_for_as_long_as_another_stands() {
        let network = Network::new([0; 32], "bc", 0x4b, 0).unwrap();
        let lot = |vout| OutPoint { vout, ..OutPoint::null() };
        let mut offers = Offers::from([(0, 1), (1, 1), (2, 2)].map(|(vout, owner)| {
            let output = TxOut { script_pubkey: ScriptBuf::from(vec![owner; 34]), ..TxOut::NULL };
            let offer =
                Offer::new(&network, (lot(vout), &output), Tokens(9), 900, &output.script_pubkey);
            (lot(vout), (offer, 0))
        }));
        forget(&mut offers, &[0, 2].map(lot).into());
        assert!(offers.keys().copied().eq([0, 1].map(lot)));
        forget(&mut offers, &[0, 1].map(lot).into());
        assert!(offers.is_empty());
    }
}
