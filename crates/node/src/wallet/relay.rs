//! Wallets pass filters to each other, which spares the providers most of those bytes. A filter is
//! asked for by the hash that a provider gave, so a relay can only withhold it.

use std::collections::VecDeque;
use std::sync::{Mutex, MutexGuard};

use kestrel_protocol::{Callee, Target};
use kestrel_wallet::filter::{self, FilterHash};
use kestrel_wallet::limits::MAX_QUERY_BLOCKS;
use kestrel_wallet::query::{self, Answer, Query};

use super::Purse;
use crate::limits::{FILTER_RELAY_PATIENCE, FILTER_RELAYS_ASKED, RELAYED_FILTER_BYTES};
use crate::{Mail, Mailbox};

/// The filters that this node fetched last, oldest first.
#[derive(Default)]
pub(super) struct Shelf(Mutex<VecDeque<(FilterHash, Vec<u8>)>>);

impl Shelf {
    fn filters(&self) -> MutexGuard<'_, VecDeque<(FilterHash, Vec<u8>)>> {
        self.0.lock().expect("nothing panics under this lock")
    }

    pub fn keep(&self, hash: FilterHash, filter: &[u8]) {
        let mut filters = self.filters();
        filters.push_back((hash, filter.to_vec()));
        let mut bytes: usize = filters.iter().map(|(hash, filter)| hash.len() + filter.len()).sum();
        while bytes > RELAYED_FILTER_BYTES {
            bytes -= filters.pop_front().map_or(bytes, |(hash, filter)| hash.len() + filter.len());
        }
    }
}

pub(super) async fn serve(purse: Purse, mut mailbox: Mailbox) {
    while let Some(mail) = mailbox.recv().await {
        if let Mail::Call(call) = mail
            && let Some(Query::Relayed(mut hashes)) = query::decode(&call.body)
        {
            hashes.truncate(MAX_QUERY_BLOCKS);
            let (filters, mut room) = (purse.0.shelf.filters(), RELAYED_FILTER_BYTES);
            let held = hashes.iter().map_while(|hash| {
                let (_, filter) = filters.iter().find(|(its, _)| its == hash)?;
                room = room.checked_sub(filter.len())?;
                Some(filter.clone())
            });
            call.answer(query::encode(&Answer::Filters(held.collect())).into());
        }
    }
}

/// The first few of the filters with these hashes, if a relay has the very first.
pub(super) async fn fetch(purse: &Purse, hashes: &[FilterHash]) -> Option<Vec<Vec<u8>>> {
    let peers = purse.0.handle.peers().borrow().clone();
    let mut relays: Vec<_> =
        peers.iter().filter(|(_, peer)| matches!(peer.dialled, Some(Target::Relay(_)))).collect();
    let spread = usize::from(hashes.first()?[0]).checked_rem(relays.len())?;
    relays.rotate_left(spread);
    let query = Query::Relayed(hashes.to_vec());
    for (&peer, _) in relays.into_iter().take(FILTER_RELAYS_ASKED) {
        let answer =
            tokio::time::timeout(FILTER_RELAY_PATIENCE, purse.ask(Callee::Peer(peer), &query));
        if let Ok(Some(Answer::Filters(filters))) = answer.await
            && are(&filters, hashes)
        {
            return Some(filters);
        }
    }
    None
}

/// Whether there are some filters, and each has the hash that it should.
pub(super) fn are(filters: &[Vec<u8>], hashes: &[FilterHash]) -> bool {
    (1..=hashes.len()).contains(&filters.len())
        && filters.iter().zip(hashes).all(|(filter, hash)| filter::hash(filter) == *hash)
}
