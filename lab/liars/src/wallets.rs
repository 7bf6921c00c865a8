//! False answers to wallets.

use bytes::Bytes;
use kestrel_messages::commitment::Node;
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
pub fn annex(plot: &Plot, honest: Annex) -> Option<Annex> {
    let mut annex = Some(honest).filter(|_| !plot.tells(Lie::NoAnnex))?;
    if plot.tells(Lie::Truncate) {
        (annex.digest, annex.fee_rate) = (empty_digest().hash(), Some(u64::MAX));
    }
    if plot.tells(Lie::FalseAnnex) {
        annex.digest = kestrel_messages::filter::hash(&plot.hash(&honest.digest));
        annex.index = honest.index.map(|(first, last, _)| (first, last, annex.digest));
    }
    Some(annex)
}

/// Whether a wallet's call gets no answer at all.
pub fn ignores(plot: &Plot, body: &[u8]) -> bool {
    plot.tells(Lie::IgnoreWallets) || plot.tells(Lie::IgnoreSomeWallets) && plot.pick(body, 2) == 0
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
        Answer::Opening(opening) if plot.tells(Lie::Truncate) || plot.tells(Lie::Omit) => {
            let leaves = opening.nodes.iter_mut().filter(|node| matches!(node, Node::Leaf(_)));
            leaves.for_each(|leaf| *leaf = Node::Leaf(Vec::new()));
        }
        Answer::Block(raw) if plot.tells(Lie::Truncate) => raw.truncate(raw.len() / 2),
        Answer::Listing { listing, fee_rate } if plot.tells(Lie::Truncate) => {
            (listing.hits, *fee_rate) = (Vec::new(), Some(u64::MAX))
        }
        _ => return None,
    }
    Some(query::encode(&answer).into())
}
