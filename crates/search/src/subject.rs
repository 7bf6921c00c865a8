//! All that a search needs of the wallet that it is for.

use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::Arc;

use bitcoin::{Script, Txid};
use kestrel_chain::{BlockId, Header};
use kestrel_index::Fingerprint;
use kestrel_messages::Indexed;

use crate::limits::WIDE_WALLET_KEYS;
use crate::proofs::Proofs;
use crate::{Ledger, Muster, OlderFindings, ProviderKey, Search};

/// The kind of key by which a wallet owns a script.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Claim {
    /// It is looked for in every block, so no honest provider passes a payment to it.
    Ring,
    Far,
}

/// A wallet, as its search sees it. The search asks what to look for, and hands over what it proves.
pub trait Subject {
    fn progress(&self) -> &Search;
    fn progress_mut(&mut self) -> &mut Search;

    /// Whether the wallet stands at the ledger's block. Only then does it take anything in.
    fn is_at(&self, ledger: &dyn Ledger) -> bool;
    /// Whether the wallet waits for something that a search could find.
    fn is_expecting(&self) -> bool;

    /// What a payment to each of its keys has, in order and each once.
    fn watched_scripts(&self) -> Vec<Fingerprint>;
    /// The same for a desk's deposit keys. They are too many to copy for each table, only ever grow, and are
    /// not looked for before the genesis.
    fn watched_deposits(&self) -> Arc<[Fingerprint]>;

    /// Whether it watches so many keys that a sketch would match too many of them.
    fn is_wide(&self) -> bool {
        self.watched_deposits().len() > WIDE_WALLET_KEYS
    }

    /// What the spends have that it looks for, each with the height from which it does. Until the wallet
    /// `is_placed` on the ledger's chain, the transactions that it has replayed only look unconfirmed.
    fn watched_spends(&self, is_placed: bool) -> Vec<(u32, Fingerprint)>;
    /// None for a stranger's script.
    fn claim(&self, script: &Script) -> Option<Claim>;

    /// Whether the wallet knows that this block holds this transaction.
    fn holds(&self, block: BlockId, txid: Txid) -> bool;
    /// The transactions at this height about which a proof would tell the wallet nothing new.
    fn fingerprints_at(&self, height: u32) -> BTreeMap<Txid, Vec<Fingerprint>>;

    /// The blocks before the genesis that may have paid the wallet, if any, and what is known of them.
    fn older(&self) -> Option<(Range<u32>, &OlderFindings)>;
    fn note_older(&mut self, findings: OlderFindings);
    /// Whether it has coin from those blocks whose spend it has not seen.
    fn holds_older_coin(&self) -> bool;

    /// Notes the providers that there are.
    fn enrol(&mut self, roster: Vec<ProviderKey>);
    /// Takes in transactions of a block, whose header is known to be the chain's at this height.
    /// None if a proof fails, or the wallet does not stand at the ledger's block.
    fn found_under(
        &mut self,
        ledger: &dyn Ledger,
        block: (u32, &Header),
        proofs: Proofs,
    ) -> Option<()>;
    /// Notes that the tables which `provider` has signed have been searched up to `height`.
    fn passed(&mut self, provider: ProviderKey, height: u32);
    fn rescan(&mut self, from_height: u32);
    /// [Advances](Search::advance) the search, and draws the wallet's conclusions.
    fn conclude_with(&mut self, muster: &Muster) -> Option<u32>;

    /// Takes in all that concerns the wallet in the chain's block at `height`, and in what that makes it watch.
    fn read_block(&mut self, ledger: &dyn Ledger, height: u32, block: &Indexed) -> Option<()> {
        let mut sought = Vec::new();
        loop {
            let mut watched = self.watched_scripts();
            watched.extend(self.watched_deposits().iter());
            watched.extend(self.watched_spends(true).into_iter().map(|(_, spend)| spend));
            watched.sort_unstable();
            if watched.iter().all(|it| sought.binary_search(it).is_ok()) {
                return Some(());
            }
            self.found_under(ledger, (height, block.header()), block.all_proofs(&watched))?;
            sought = watched;
        }
    }
}
