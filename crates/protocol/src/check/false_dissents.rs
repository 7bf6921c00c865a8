//! One provider's recent dissents, and which of them have turned out to be false.
//!
//! A dissent from each new block never meets a lead of 3, so it would always have the brake. The
//! evidence here is the provider's own statements, which any peer may therefore supply.

use std::cmp::Reverse;
use std::sync::Arc;
use std::time::Duration;

use kestrel_chain::Chain;

use super::side::lead_from;
use super::side::narrow;
use crate::limits::{CLEAN_RECORD_BLOCKS, FALSE_LACKS, FALSE_REJECTIONS, KEPT_DISSENTS, MAX_LAG};
use crate::{Dissent, Ground, Statement};

#[derive(Clone, Copy, PartialEq, Eq)]
enum Fate {
    Open,
    /// Its block's branch leads by 3. That ends if the provider's own side catches up.
    Outweighed,
    /// The provider has since built on the block, which no reorganisation can undo.
    Retracted,
}

struct Entry {
    dissent: Dissent,
    statement: Arc<Statement>,
    fate: Fate,
}

/// Highest block first.
#[derive(Default)]
pub(crate) struct FalseDissents(Vec<Entry>);

impl FalseDissents {
    /// Whether a further dissent on this ground has no brake. The grounds are counted apart,
    /// since an honest provider's full node may often be late, and its rejections must still count.
    pub fn discount(&self, ground: Ground) -> bool {
        let enough = match ground {
            Ground::Lacking => FALSE_LACKS,
            Ground::Rejected => FALSE_REJECTIONS,
        };
        self.false_ones().filter(|entry| entry.dissent.ground == ground).count() >= enough
    }

    /// Whether it has built on enough blocks that it had rejected. A miner can outweigh true rejections,
    /// but nobody can make an honest provider retract one.
    pub fn has_retracted_rejections(&self) -> bool {
        let rejections = self.0.iter().filter(|entry| entry.dissent.ground == Ground::Rejected);
        rejections.filter(|entry| entry.fate == Fate::Retracted).count() >= FALSE_REJECTIONS
    }

    pub fn evidence(&self) -> Vec<Arc<Statement>> {
        self.false_ones().map(|entry| entry.statement.clone()).collect()
    }

    fn false_ones(&self) -> impl Iterator<Item = &Entry> {
        self.0.iter().filter(|entry| entry.fate != Fate::Open)
    }

    pub fn has(&self, dissent: Dissent) -> bool {
        self.0.iter().any(|entry| entry.dissent == dissent)
    }

    /// Takes a checked statement of any age. The next review judges its dissents.
    pub(super) fn note(&mut self, statement: &Arc<Statement>, heaviest: &Chain) {
        for &dissent in &statement.claim.dissents {
            // Blocks without work would cost a liar nothing, and push the evidence out.
            if self.has(dissent) || !heaviest.contains(dissent.block()) {
                continue;
            }
            self.0.push(Entry { dissent, statement: statement.clone(), fate: Fate::Open });
            self.0.sort_by_key(|entry| Reverse(entry.dissent.height));
            let mut places = 0..KEPT_DISSENTS;
            self.0.retain(|it| it.dissent.ground != dissent.ground || places.next().is_some());
        }
    }

    /// `latest` is the provider's last known word, and `tip` its last known block. Its clock has yet to
    /// pass `clock`, so a dissent of a later time is postdated, and no newer than that word.
    pub(super) fn review(
        &mut self,
        latest: &Arc<Statement>,
        clock: Duration,
        tip: Option<&Chain>,
        heaviest: &Chain,
    ) {
        self.note(latest, heaviest);
        self.0.retain_mut(|Entry { dissent, statement, fate }| {
            let block = dissent.block();
            let time_ms = statement.claim.time_ms;
            let is_older = time_ms < latest.claim.time_ms || Duration::from_millis(time_ms) > clock;
            let has_signed = tip.is_some_and(|tip| tip.contains(block));
            if has_signed && is_older && tip.map(Chain::id) == Some(latest.claim.block) {
                *fate = Fate::Retracted;
            } else if *fate != Fate::Retracted {
                if !heaviest.contains(block) {
                    return false;
                }
                let work = tip.filter(|_| !has_signed).map_or(0, |tip| narrow(tip.work()));
                let is_outweighed = lead_from(block, heaviest, work, MAX_LAG + 1) > MAX_LAG;
                *fate = if is_outweighed { Fate::Outweighed } else { Fate::Open };
            }
            heaviest.height() < block.height.saturating_add(CLEAN_RECORD_BLOCKS)
        });
    }
}
