//! False answers to wallets.

use bytes::Bytes;
use kestrel_scenario::Lie;
use kestrel_wallet::query::{self, Answer, Query};

use crate::plot::Plot;

/// The lie that answers a wallet's query, which the honest provider then never sees.
pub fn answer(plot: &Plot, body: &[u8]) -> Option<Bytes> {
    let answer = match query::decode(body)? {
        Query::Submit(_) if plot.tells(Lie::DropSwaps) => Answer::Accepted,
        Query::Unspent(_) if plot.tells(Lie::DropSwaps) => Answer::Unspent(false),
        Query::Proofs { .. } if plot.tells(Lie::Omit) => {
            Answer::Proofs { proofs: Vec::new(), next: None }
        }
        // An empty filter is well formed, and hides every deposit.
        Query::Hashes(blocks) if plot.tells(Lie::Truncate) => {
            let hashes = vec![kestrel_wallet::filter::hash(&[0]); blocks.len()];
            Answer::Hashes { hashes, fee_rate: Some(u64::MAX) }
        }
        Query::Filters(blocks) if plot.tells(Lie::Truncate) => {
            Answer::Filters(vec![vec![0]; blocks.len()])
        }
        _ => return None,
    };
    Some(query::encode(&answer).into())
}
