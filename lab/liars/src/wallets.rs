//! False answers to wallets.

use bytes::Bytes;
use ed25519_dalek::SigningKey;
use kestrel_protocol::NetworkId;
use kestrel_scenario::Lie;
use kestrel_wallet::Digest;
use kestrel_wallet::limits::MAX_QUERY_BLOCKS;
use kestrel_wallet::query::{self, Answer, Query};

use crate::plot::Plot;

/// The lie that answers a wallet's query, which the honest provider then never sees.
pub fn answer(
    plot: &Plot,
    (network, key): (&NetworkId, Option<&SigningKey>),
    body: &[u8],
) -> Option<Bytes> {
    let answer = match query::decode(body)? {
        Query::Submit(_) if plot.tells(Lie::DropSwaps) => Answer::Accepted,
        Query::Unspent(_) if plot.tells(Lie::DropSwaps) => Answer::Unspent(false),
        // An empty filter is well formed, and hides every deposit.
        Query::Hashes(blocks) if plot.tells(Lie::Truncate) => {
            let hashes = vec![kestrel_wallet::filter::hash(&[0]); blocks.len()];
            Answer::Hashes { hashes, fee_rate: Some(u64::MAX) }
        }
        // A relay lacks the provider's key, so its digest is a forgery.
        Query::Digest { block, .. } if plot.tells(Lie::Truncate) => {
            let hashes = vec![kestrel_wallet::filter::hash(&[0]); MAX_QUERY_BLOCKS];
            let key = key.cloned().unwrap_or(SigningKey::from_bytes(&[0; 32]));
            Answer::Digest(Some(Digest::sign(network, &key, block, hashes, Some(u64::MAX))))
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
            (*proofs, *next) = (Vec::new(), None)
        }
        Answer::Listing { listing, fee_rate } if plot.tells(Lie::Truncate) => {
            (listing.hits, *fee_rate) = (Vec::new(), Some(u64::MAX))
        }
        _ => return None,
    }
    Some(query::encode(&answer).into())
}
