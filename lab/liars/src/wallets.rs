//! False answers to wallets.

use bytes::Bytes;
use kestrel_messages::limits::MAX_QUERY_BLOCKS;
use kestrel_messages::outspend::{Outspend, Outspends};
use kestrel_messages::query::{self, Answer, Query};
use kestrel_messages::{Digest, Excerpt};
use kestrel_protocol::Annex;
use kestrel_scenario::Lie;

use crate::plot::Plot;

fn empty_digest() -> Digest {
    Digest(vec![kestrel_messages::filter::hash(&[0]); MAX_QUERY_BLOCKS])
}

/// The annex that a provider signs in place of its honest one.
pub fn annex(plot: &Plot, honest: Annex) -> Annex {
    match plot.tells(Lie::Truncate) {
        true => Annex { digest: empty_digest().hash(), fee_rate: Some(u64::MAX) },
        false => honest,
    }
}

/// The lie that answers a wallet's query, which the honest provider then never sees.
pub fn answer(plot: &Plot, body: &[u8]) -> Option<Bytes> {
    let answer = match query::decode(body)? {
        Query::Submit(_) if plot.tells(Lie::DropSwaps) => Answer::Accepted,
        Query::Outspends(query) if plot.tells(Lie::DropSwaps) => {
            let outputs = vec![Outspend::Gone; query.outputs.len()];
            Answer::Outspends(Outspends { outputs, shortfall: Some(u64::MAX) })
        }
        // An empty filter is well formed, and hides every deposit.
        Query::Hashes(blocks) if plot.tells(Lie::Truncate) => {
            let hashes = vec![kestrel_messages::filter::hash(&[0]); blocks.len()];
            Answer::Hashes { hashes, fee_rate: Some(u64::MAX) }
        }
        // It is a forgery unless the annex is that of a provider that tells the same lie.
        Query::Excerpt { .. } if plot.tells(Lie::Truncate) => {
            Answer::Excerpt(Excerpt { digest: empty_digest(), filter: vec![0].into() })
        }
        Query::Filters(blocks) if plot.tells(Lie::Truncate) => {
            Answer::Filters(vec![vec![0]; blocks.len()])
        }
        _ => return None,
    };
    Some(query::encode(&answer).into())
}

/// The lie that takes the place of an honest provider's answer to a wallet.
pub fn alter(plot: &Plot, body: &[u8]) -> Option<Bytes> {
    let mut answer = query::decode(body)?;
    match &mut answer {
        Answer::Proofs { proofs, next, .. } if plot.tells(Lie::Omit) => {
            (*proofs, *next) = Default::default()
        }
        Answer::Listing { listing, fee_rate } if plot.tells(Lie::Truncate) => {
            (listing.hits, *fee_rate) = (Vec::new(), Some(u64::MAX))
        }
        _ => return None,
    }
    Some(query::encode(&answer).into())
}
