//! Reads the record of the votes in its first form, which release 0.6.0 wrote. A no there covers all that is
//! built on its block.

use kestrel_chain::BlockId;
use serde::Deserialize;

use super::bar::ConflictRecord;
use super::objections::Objections;
use super::record::VoteRecord;
use super::side::Side;
use crate::{Dissent, Ground, ProviderId};

#[derive(Deserialize)]
pub struct FirstVoteRecord {
    verified: Vec<BlockId>,
    majority_work: u128,
    noes: Vec<(ProviderId, Noes)>,
    conflicts: Vec<ConflictRecord>,
}

#[derive(Deserialize)]
struct Noes {
    time_ms: u64,
    list: Vec<No>,
    lost_by: Option<u64>,
}

#[derive(Deserialize)]
struct No {
    block: BlockId,
    /// `None` if the provider has only lacked the block.
    ground: Option<Ground>,
    is_spent: bool,
    /// `None` if its side has no block of its own.
    rival: Option<Side>,
    boot: Option<u32>,
}

impl From<Noes> for Objections {
    fn from(Noes { time_ms, list, lost_by }: Noes) -> Self {
        let mut objections = Self { time_ms, lost_by, ..Self::default() };
        let spent = list.iter().filter(|no| no.is_spent && no.ground.is_some());
        objections.outvoted.extend(spent.map(|no| no.block));
        for No { block, ground, rival, boot, .. } in list.into_iter().filter(|no| !no.is_spent) {
            match ground {
                Some(ground) => _ = objections.notes.add_dissent(Dissent::new(block, ground)),
                None => objections.notes.add_lack(block),
            }
            objections.notes.keep_side(block, rival.unwrap_or_default());
            objections.boots.extend(boot.filter(|boot| !objections.boots.contains(boot)));
            // The record does not say which of the blocks above it the provider has lacked.
            objections.lost_by = objections.lost_by.or(Some(u64::MAX));
        }
        objections
    }
}

impl From<FirstVoteRecord> for VoteRecord {
    fn from(FirstVoteRecord { verified, majority_work, noes, conflicts }: FirstVoteRecord) -> Self {
        let objections = noes.into_iter().map(|(provider, noes)| (provider, noes.into())).collect();
        Self { verified, majority_work, tips: Vec::new(), objections, conflicts }
    }
}
