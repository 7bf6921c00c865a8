//! Compares the providers' ledger hashes with this node's own replay.

use std::collections::VecDeque;
use std::sync::Arc;

use kestrel_chain::{BlockId, Chain};
use kestrel_ledger::LedgerHash;

use crate::limits::{AUDITED_BLOCKS, WAITING_CLAIMS};
use crate::statement::Epoch;
use crate::{Claim, Evidence, ProviderId, Statement};

struct Replayed {
    block: BlockId,
    ledger: LedgerHash,
    agreed_by: Option<ProviderId>,
    /// Statements with another hash, one for each provider, kept until someone agrees.
    differing: Vec<Arc<Statement>>,
}

/// Whether a provider's ledger hash at one block is the replay's.
pub(super) struct Comparison {
    pub provider: ProviderId,
    pub block: BlockId,
    pub epoch: Epoch,
    pub agrees: bool,
}

pub(crate) struct Audit {
    /// The newest applied blocks, at consecutive heights.
    replayed: VecDeque<Replayed>,
    /// Statements about blocks that are not applied yet, oldest first.
    waiting: Vec<Arc<Statement>>,
    /// Proven lies, for the caller to drain.
    pub lies: Vec<(ProviderId, Evidence)>,
    /// The same for every comparison that it has made.
    pub(super) comparisons: Vec<Comparison>,
}

impl Audit {
    pub fn new(block: BlockId, ledger: LedgerHash) -> Self {
        let (replayed, waiting, lies, comparisons) = Default::default();
        let mut audit = Self { replayed, waiting, lies, comparisons };
        audit.on_applied(block, ledger);
        audit
    }

    /// Keeps only the node's own hashes.
    pub fn forget_providers(&mut self) {
        (self.waiting, self.lies, self.comparisons) = Default::default();
        self.replayed.iter_mut().for_each(|it| (it.agreed_by, it.differing) = Default::default());
    }

    /// The ledger's tip and its hash.
    pub fn tip(&self) -> (BlockId, LedgerHash) {
        let tip = self.replayed.back().expect("the tip is always kept");
        (tip.block, tip.ledger)
    }

    /// The lowest height that this node has a record of.
    pub fn lowest(&self) -> u32 {
        self.replayed[0].block.height
    }

    /// Returns whether a statement was waiting for this block.
    pub fn on_applied(&mut self, block: BlockId, ledger: LedgerHash) -> bool {
        if self.replayed.len() == AUDITED_BLOCKS {
            self.replayed.pop_front();
        }
        self.replayed.push_back(Replayed { block, ledger, agreed_by: None, differing: Vec::new() });
        let due: Vec<_> = self.waiting.extract_if(.., |s| s.claim.block == block).collect();
        due.iter().for_each(|statement| self.compare(statement));
        !due.is_empty()
    }

    /// Earlier records stay if the replay still gives the same hash.
    pub fn on_rewound(&mut self, block: BlockId, ledger: LedgerHash) {
        self.comparisons.clear();
        match self.replayed.iter().position(|r| r.block == block && r.ledger == ledger) {
            Some(place) => self.replayed.truncate(place + 1),
            None => {
                self.replayed.clear();
                self.on_applied(block, ledger);
            }
        }
    }

    pub fn compare(&mut self, statement: &Arc<Statement>) {
        let claim = &statement.claim;
        let Some(ledger) = claim.ledger else { return };
        let same_provider = |other: &Arc<Statement>| other.claim.provider == claim.provider;
        let Some(replayed) = self.replayed.iter_mut().rev().find(|r| r.block == claim.block) else {
            self.waiting.retain(|other| !same_provider(other) || other.claim.block != claim.block);
            if self.waiting.iter().filter(|other| same_provider(other)).count() == WAITING_CLAIMS
                && let Some(oldest) = self.waiting.iter().position(same_provider)
            {
                self.waiting.remove(oldest);
            }
            return self.waiting.push(statement.clone());
        };
        let agrees = ledger == replayed.ledger;
        let Claim { provider, block, .. } = *claim;
        self.comparisons.push(Comparison { provider, block, epoch: claim.epoch(), agrees });
        if agrees {
            replayed.agreed_by.get_or_insert(claim.provider);
            // It has been repaired, and may be the only provider that has.
            replayed.differing.retain(|other| !same_provider(other));
        } else if !replayed.differing.iter().any(same_provider) {
            replayed.differing.push(statement.clone());
        }
        let Some(agreed_by) = replayed.agreed_by else { return };
        self.lies.extend(std::mem::take(&mut replayed.differing).into_iter().map(|statement| {
            let statement = Box::new(Statement::clone(&statement));
            let provider = statement.claim.provider;
            (provider, Evidence::WrongLedger { statement, replayed: replayed.ledger, agreed_by })
        }));
    }

    /// The height up to which a provider has confirmed the replay of this branch. A hash that is
    /// right at one block vouches for the blocks under it.
    pub fn agreed_height(&self, branch: &Chain) -> Option<u32> {
        let agreed = self.replayed.iter().rposition(|r| r.agreed_by.is_some())?;
        let mut vouched = self.replayed.range(..=agreed).rev().map(|replayed| replayed.block);
        vouched.find(|block| branch.contains(*block)).map(|block| block.height)
    }

    /// The statements that differ from the replay, above the last block that anyone agreed with.
    pub fn unsettled(&self) -> impl Iterator<Item = &Statement> {
        let open = self.replayed.iter().rev().take_while(|replayed| replayed.agreed_by.is_none());
        open.flat_map(|replayed| &replayed.differing).map(Arc::as_ref)
    }
}
