//! Making a wallet, opening its file and saving to that.

use std::borrow::Cow;
use std::collections::BTreeMap;

use bitcoin::bip32::Xpub;
use kestrel_search::{OlderFindings, Search, trail_of};

use crate::base::{COMPACTED_CHANGES, Error, Ledger, Network, QUOTE_CHANGE_BYTES, Result};
use crate::facts::{Entries, Finality, Followed, Graph, Provenance, Verdicts};
use crate::history::Memo;
use crate::intents::{Activities, Batches, Endings, Labels, LimitOrders, Postings, Requests};
use crate::keys::{
    Custody, Customers, DerivedKeys, Keychain, PublicKeys, Signer, Vault, read_descriptors,
};
use crate::plans::Waiting;
use crate::storage::compaction::compact;
use crate::storage::{Birth, Record, decode_write, resealed};
use crate::wallet::{Copies, Desk, Origin, Outbox, Wallet};

impl Wallet {
    /// Whether a compaction would take a good part off a file of this size. So all compactions together
    /// cost no more than a few times what was written.
    pub fn wants_compaction(&self, file_bytes: u64) -> bool {
        self.postings.changes >= COMPACTED_CHANGES.max(file_bytes / 3 / QUOTE_CHANGE_BYTES)
    }

    /// A wallet that is unlocked, and yet to be saved. `vault` holds the seed of `signer`.
    pub fn create(network: Network, vault: Vault, signer: Signer, origin: Origin) -> Self {
        let birth = Birth { network: network.id, vault, public: signer.public() };
        let mut wallet = Self::born(network, Some(birth.vault.clone()), birth.public);
        wallet.unsaved.push(Record::Born(birth.into()));
        wallet.unlock(signer).expect("the keys are the signer's");
        wallet.begun_at(origin)
    }

    /// A watch-only wallet that is yet to be saved, from any text that holds its five descriptors.
    pub fn watch(network: Network, descriptors: &str) -> Result<Self> {
        let PublicKeys { branches: public, accounts, master, deposits } =
            read_descriptors(descriptors, network.coin_type).map_err(Error::BadDescriptors)?;
        let mut wallet = Self::born(network, None, public);
        wallet.unsaved.push(Record::Watched { network: network.id, public: public.into() });
        master.into_iter().for_each(|master| wallet.record(Record::Fingerprint(master)));
        accounts.into_iter().for_each(|keys| wallet.record(Record::Accounts(keys.into())));
        let mut wallet = wallet.begun_at(Origin::Restored);
        if deposits > 0 {
            let mut desk = Desk(&mut wallet);
            desk.open(desk.lacking(deposits)?.derive(|indexes, key| indexes.map(key).collect()))?;
        }
        Ok(wallet)
    }

    fn begun_at(mut self, origin: Origin) -> Self {
        self.record(Record::Ringed);
        self.search = match origin {
            Origin::New { height } => Search::after(height),
            Origin::Restored => {
                // Words don't say which release has used them.
                self.record(Record::ReachedFar);
                self.record(Record::Copied);
                Search::restoring(self.network.genesis_height)
            }
        };
        self.derive();
        self
    }

    /// Notes the chain that a new wallet's height is of, so that its first sync can tell a fork.
    pub fn made_on(&mut self, ledger: &dyn Ledger) {
        self.record(Record::MadeOn(trail_of(ledger)));
    }

    /// Rebuilds a wallet from all that [`Wallet::save`] has written. It is locked, if it can be.
    pub fn open(network: Network, writes: &[Vec<u8>]) -> Result<Self> {
        Self::reopen(network, writes, None)
    }

    /// The same, with the keys of an `earlier` copy that could not be saved. Converting a file
    /// can take seconds to derive them.
    pub fn reopen(
        network: Network,
        writes: &[Vec<u8>],
        earlier: Option<&DerivedKeys>,
    ) -> Result<Self> {
        let (first, rest) = writes.split_first().ok_or(Error::NoWallet)?;
        let mut records = decode_write(first)?.into_iter();
        let (made_for, vault, public) = match records.next() {
            Some(Record::Born(birth)) => (birth.network, Some(birth.vault), birth.public),
            Some(Record::Watched { network, public }) => (network, None, *public),
            _ => return Err(Error::BadFile("it has no keys".into())),
        };
        if made_for != network.id {
            return Err(Error::BadFile("it belongs to another network".into()));
        }
        let mut wallet = Self::born(network, vault, public);
        wallet.keys.is_ring_unsearched =
            !records.as_slice().iter().any(|record| matches!(record, Record::Ringed));
        for records in
            [Ok(records.collect())].into_iter().chain(rest.iter().map(|write| decode_write(write)))
        {
            let known = wallet.graph.txs.len();
            for record in records? {
                wallet
                    .apply(record)
                    .ok_or_else(|| Error::BadFile("its records disagree".into()))?;
            }
            // A write has the wallet's position last.
            wallet.graph.date(known, wallet.search.tip().map_or(0, |tip| tip.height));
        }
        wallet.recount_all();
        wallet.graph.bury();
        wallet.convert(earlier);
        wallet.activities.unsettle_all();
        wallet.restate();
        if let Ok(vault) = wallet.vault()
            && !vault.is_encrypted()
        {
            wallet.unlock(Signer::new(&vault.open("")?, network.coin_type))?;
        }
        wallet.resend();
        Ok(wallet)
    }

    /// Opens a backup. The wallet may have been used since, so it signs nothing until it has caught up.
    pub fn restore(network: Network, writes: &[Vec<u8>]) -> Result<Self> {
        let mut wallet = Self::open(network, writes)?;
        wallet.rescan(u32::MAX);
        wallet.record(Record::Copied);
        // No block tells whether a quote has since been withdrawn, or how much of it is left.
        wallet.withdraw_all();
        // The listing is another node's, which may still be running.
        wallet.set_listed_stake(None);
        Ok(wallet)
    }

    fn born(network: Network, vault: Option<Vault>, public: [Xpub; 5]) -> Self {
        Self {
            network,
            custody: Custody::new(vault),
            keys: Keychain::new(public, network.ring_keys, network.far_keys, network.derivation),
            handouts: Default::default(),
            customers: Customers::default(),
            graph: Graph::default(),
            activities: Activities::default(),
            batches: Batches::default(),
            labels: Labels::default(),
            postings: Postings::default(),
            limit_orders: LimitOrders::default(),
            endings: Endings::default(),
            search: Search::default(),
            older: OlderFindings::default(),
            memo: Memo::default(),
            reviewed: None,
            is_ringed: false,
            requests: Requests::default(),
            waiting: Waiting::default(),
            copies: Copies::default(),
            entries: Entries::default(),
            provenance: Provenance::default(),
            followed: Followed::default(),
            finality: Finality::default(),
            fee_rates: BTreeMap::new(),
            verdicts: Verdicts::default(),
            run: Default::default(),
            outbox: Outbox::default(),
            unsaved: Vec::new(),
        }
    }

    /// Puts the seed under another passphrase. `writes` must be all that the wallet has saved, and `rewrite`
    /// must replace them in one atomic step. `vault` holds the seed of `signer`.
    pub fn reseal(
        &mut self,
        writes: &[impl AsRef<[u8]>],
        (vault, signer): (Vault, Signer),
        rewrite: impl FnOnce(&[Vec<u8>]) -> Result<()>,
    ) -> Result<()> {
        assert!(self.unsaved.is_empty(), "a wallet is saved before it is resealed");
        if !self.keys.belongs_to(&signer) {
            return Err(Error::BadFile("its seed does not match its public keys".into()));
        }
        rewrite(&resealed(writes, vault.clone())?)?;
        self.custody.reseal(vault, signer);
        Ok(())
    }

    /// Fewer writes that open as the same wallet, events and cursors included. `writes` must be all that
    /// it has saved. It wants no other compaction for a while, whether or not these come to be stored.
    pub fn compact<'a>(&mut self, writes: &'a [impl AsRef<[u8]>]) -> Result<Vec<Cow<'a, [u8]>>> {
        assert!(self.unsaved.is_empty(), "a wallet is saved before it is compacted");
        self.postings.changes = 0;
        compact(writes, self.activities.events.dropped())
    }
}
