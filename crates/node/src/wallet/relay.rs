//! Wallets pass filters to each other, which spares the providers most of those bytes. A filter is
//! asked for by the hash that a provider gave, so a relay can only withhold it.

use std::collections::VecDeque;
use std::sync::{Mutex, MutexGuard};

use kestrel_wallet::filter::{self, FilterHash};
use kestrel_wallet::limits::MAX_QUERY_BLOCKS;
use kestrel_wallet::query::{self, Answer, Query};

use super::{Purse, digests};
use crate::limits::RELAYED_FILTER_BYTES;
use crate::{Mail, Mailbox};

/// The filters that this node fetched last, oldest first.
#[derive(Default)]
pub(super) struct Shelf(Mutex<VecDeque<(FilterHash, Vec<u8>)>>);

impl Shelf {
    fn filters(&self) -> MutexGuard<'_, VecDeque<(FilterHash, Vec<u8>)>> {
        self.0.lock().expect("nothing panics under this lock")
    }

    /// The filters with these hashes, up to the first that it lacks.
    fn first_of(&self, hashes: &[FilterHash]) -> Vec<Vec<u8>> {
        let (filters, mut room) = (self.filters(), RELAYED_FILTER_BYTES);
        let held = hashes.iter().take(MAX_QUERY_BLOCKS).map_while(|hash| {
            let (_, filter) = filters.iter().find(|(its, _)| its == hash)?;
            room = room.checked_sub(filter.len())?;
            Some(filter.clone())
        });
        held.collect()
    }

    pub fn keep(&self, filter: &[u8]) {
        let (hash, mut filters) = (filter::hash(filter), self.filters());
        filters.push_back((hash, filter.to_vec()));
        let mut bytes: usize = filters.iter().map(|(hash, filter)| hash.len() + filter.len()).sum();
        while bytes > RELAYED_FILTER_BYTES {
            bytes -= filters.pop_front().map_or(bytes, |(hash, filter)| hash.len() + filter.len());
        }
    }
}

pub(super) async fn serve(purse: Purse, mut mailbox: Mailbox) {
    while let Some(mail) = mailbox.recv().await {
        let Mail::Call(call) = mail else { continue };
        match query::decode(&call.body) {
            Some(Query::Relayed(hashes)) => {
                call.answer(query::encode(&Answer::Filters(purse.0.shelf.first_of(&hashes))).into())
            }
            Some(Query::Digest { provider, block, hops }) => {
                digests::serve(purse.clone(), call, provider, block, hops)
            }
            _ => {}
        }
    }
}
