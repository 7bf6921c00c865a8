//! Keeps the book's standing offers on disk. Their sellers may be away, and all who carry the book may
//! restart together.

use std::collections::{BTreeMap, BTreeSet};

use bitcoin::OutPoint;
use kestrel_market::Offer;
use kestrel_node::{Handle, Market, Setup, blocking};
use serde::{Deserialize, Serialize};
use tokio::sync::{mpsc, oneshot};
use tokio::time::timeout;

use crate::BaseNode;
use crate::limits::OFFER_CHECK;
use crate::offers::sort;
use crate::register::Register;

/// Each offer with the last height at which it is listed, by its output.
type Offers = BTreeMap<OutPoint, (Offer, u32)>;

#[derive(Default, PartialEq)]
struct Saved {
    offers: Offers,
    /// The highest block that the provider has followed while it had offers.
    height: u32,
}

#[derive(Serialize, Deserialize)]
enum Record {
    Listed(Box<Offer>, u32),
    /// Its seller may have been told that it has ended, so no later fork must list it.
    Gone(OutPoint),
    Height(u32),
}

pub fn attach(setup: &mut Setup, base: BaseNode) {
    let (handle, market) = (setup.handle(), setup.market());
    let (register, records) = Register::open(setup.disk(), "offers", handle.unix_time());
    let (mut saved, requests) = (Saved::default(), market.keep_offers());
    saved.read(&records);
    setup.spawn(run(handle, market, base, register, saved, requests));
}

async fn run(
    handle: Handle,
    market: Market,
    base: BaseNode,
    mut register: Register,
    mut saved: Saved,
    mut requests: mpsc::UnboundedReceiver<oneshot::Sender<()>>,
) {
    // These have yet to be listed in this run. Some have openings that are not mined.
    let (mut unlisted, mut tried_at) = (saved.offers.clone(), None);
    let mut waiting = Vec::<oneshot::Sender<()>>::new();
    loop {
        if !register.is_whole() {
            let records;
            (records, register) = blocking(move || (register.take_in_copies(), register)).await;
            if !records.is_empty() {
                let before = saved.offers.clone();
                saved.read(&records);
                let found = saved.offers.iter().filter(|(lot, _)| !before.contains_key(lot));
                unlisted.extend(found.map(|(lot, listed)| (*lot, listed.clone())));
                tried_at = None;
            }
        }
        let view = handle.view();
        if view.is_synced() && tried_at.replace(view.block()) != tried_at && !unlisted.is_empty() {
            market.relist(unlisted.values().cloned().collect()).await;
            // After a power cut a full node lacks its last blocks for a time, and so their openings.
            if view.block().height >= saved.height {
                unlisted.retain(|lot, _| !matches!(view.ledger.entry(lot), Ok(Some(_))));
                let (base, lots) = (base.clone(), Vec::from_iter(unlisted.keys().copied()));
                let (_, gone) = blocking(move || sort(&base, &lots)).await;
                forget(&mut unlisted, &gone);
            }
        }
        // A book that is not synced may lack offers that still stand.
        let others = if view.is_synced() { &unlisted } else { &saved.offers };
        let offers = others.values().cloned().chain(market.standing_offers().await);
        let offers = Offers::from_iter(offers.map(|listed| (listed.0.outpoint, listed)));
        let is_followed = view.is_synced() && !offers.is_empty();
        let height = saved.height.max(if is_followed { view.block().height } else { 0 });
        let (all, mut is_saved) = (Saved { offers, height }, true);
        if all != saved {
            (register, saved, is_saved) = blocking(move || {
                let is_saved = save(&mut register, &saved, &all).is_some();
                (register, if is_saved { all } else { saved }, is_saved)
            })
            .await;
        }
        waiting.drain(..).filter(|_| is_saved).for_each(|request| _ = request.send(()));
        let next = async {
            tokio::select! {
                _ = requests.recv_many(&mut waiting, usize::MAX) => {}
                _ = handle.wait_for(|view| view.is_synced()), if !view.is_synced() => {}
            }
        };
        let _ = timeout(OFFER_CHECK, next).await;
    }
}

/// Drops the offers whose every version is `gone`. A raised fee makes a version, and any may be mined.
fn forget(offers: &mut Offers, gone: &BTreeSet<OutPoint>) {
    let terms = |offer: &Offer| (offer.prevout().script_pubkey, offer.tokens, offer.price);
    let standing = offers.iter().filter(|(lot, _)| !gone.contains(lot));
    let standing = BTreeSet::from_iter(standing.map(|(_, (offer, _))| terms(offer)));
    offers.retain(|_, (offer, _)| standing.contains(&terms(offer)));
}

impl Saved {
    fn read(&mut self, records: &[Vec<u8>]) {
        for record in records.iter().filter_map(|raw| postcard::from_bytes(raw).ok()) {
            match record {
                Record::Listed(offer, until) => {
                    _ = self.offers.insert(offer.outpoint, (*offer, until))
                }
                Record::Gone(lot) => _ = self.offers.remove(&lot),
                Record::Height(height) => self.height = self.height.max(height),
            }
        }
    }
}

fn save(register: &mut Register, saved: &Saved, all: &Saved) -> Option<()> {
    let encode = |record: Record| postcard::to_stdvec(&record).expect("plain data encodes");
    let listed = |(offer, until): &(Offer, u32)| Record::Listed(offer.clone().into(), *until);
    let gone = saved.offers.keys().filter(|lot| !all.offers.contains_key(lot));
    let new = all.offers.values().filter(|&it| saved.offers.get(&it.0.outpoint) != Some(it));
    let changes = gone.copied().map(Record::Gone).chain(new.map(listed));
    let height = (all.height != saved.height).then_some(Record::Height(all.height));
    register.append(&Vec::from_iter(height.into_iter().chain(changes).map(encode)))?;
    let kept = Vec::from_iter([None].into_iter().chain(all.offers.values().map(Some)));
    let record = |kept: Option<_>| encode(kept.map_or(Record::Height(all.height), listed));
    register.compact(kept.into_iter().map(record));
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
