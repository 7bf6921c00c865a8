//! The wallet and its journal. Memory never stays ahead of a write that failed.

use std::panic::{AssertUnwindSafe, catch_unwind};
use std::sync::Arc;

use bytes::Bytes;
use kestrel_chain::{BlockId, TokenBlock};
use kestrel_ledger::Delta;
use kestrel_store::{Disk, FileInfo, Journal, LedgerView, replace_file};
use kestrel_wallet::limits::UNSAVED_BUNDLE_BYTES;
use kestrel_wallet::{
    DerivedKeys, Error, Network, Parcel, QuoteSession, Releases, Signer, Vault, Wallet, backup,
    compaction, is_same_birth,
};

use super::{Shown, leftovers};
use crate::Observer;

pub(super) const NAME: &str = "wallet";
/// Starts the name of the backup of a wallet that another has replaced.
pub(super) const REPLACED: &str = "replaced-";
const FAULT: &str = "a fault in the program has stopped the wallet until the next start; \
    `kestrel wallet backup` still works, and please report the node's log";

type Writes = Vec<Vec<u8>>;

pub struct WalletFile {
    disk: Arc<dyn Disk>,
    network: Network,
    releases: Option<Releases>,
    journal: Option<Journal>,
    /// The size of the journal's records.
    saved_bytes: u64,
    wallet: Option<Wallet>,
    /// The keys of a discarded wallet, so that a fault does not also lock it.
    signer: Option<Signer>,
    /// The quotes' session at the last save, so that a fault does not also pause them.
    quote_session: QuoteSession,
    /// The public keys that the file last opened with, until a save succeeds.
    derived: Option<DerivedKeys>,
    /// The blocks with news since the last save. The ledger will not apply them again, so the
    /// wallet that replaces a discarded one reads them from here.
    unsaved: Vec<(BlockId, TokenBlock, Delta)>,
    /// [Guarded](WalletFile::guarded) work has panicked.
    has_fault: bool,
}

impl WalletFile {
    pub fn new(disk: Arc<dyn Disk>, network: Network) -> Self {
        Self {
            disk,
            network,
            releases: None,
            journal: None,
            saved_bytes: 0,
            wallet: None,
            signer: None,
            quote_session: QuoteSession::default(),
            derived: None,
            unsaved: Vec::new(),
            has_fault: false,
        }
    }

    /// For a node whose ledger can start from a release.
    pub fn with_releases(self, releases: Releases) -> Self {
        Self { releases: Some(releases), ..self }
    }

    /// False only if there is no wallet. It reads no file.
    pub fn may_exist(&self) -> bool {
        let is_ours = |file: &FileInfo| file.name.starts_with(NAME);
        self.disk.list().map_or(true, |files| files.iter().any(is_ours))
    }

    /// Turns a panic into the end of the wallet for this run. The same chain would repeat it at each start, so
    /// it must not stop the node, through which the owner gets the seed and a backup.
    pub fn guarded<T>(&mut self, work: impl FnOnce(&mut Self) -> T) -> Result<T, Error> {
        catch_unwind(AssertUnwindSafe(|| work(self))).map_err(|_| {
            tracing::error!("{FAULT}");
            (self.wallet, self.signer, self.has_fault) = (None, None, true);
            // It may have been in the middle of a write.
            self.journal = None;
            Error::BadFile(FAULT.into())
        })
    }

    pub fn has_fault(&self) -> bool {
        self.has_fault
    }

    /// The wallet, read from the file if need be.
    pub fn wallet(&mut self) -> Result<&mut Wallet, Error> {
        if self.wallet.is_none() {
            let mut wallet = self.last_saved()?;
            wallet.continue_quote_session(self.quote_session.clone());
            if let Some(signer) = self.signer.take() {
                wallet.unlock(signer)?;
            }
            for (block, bundle, delta) in &self.unsaved {
                wallet.observe(*block, bundle, delta);
            }
            self.wallet = Some(wallet);
        }
        self.loaded().ok_or(Error::NoWallet)
    }

    /// A copy of the wallet as the file has it, which needs no write to succeed.
    pub fn last_saved(&mut self) -> Result<Wallet, Error> {
        if self.has_fault {
            return Err(Error::BadFile(FAULT.into()));
        }
        let writes = self.read()?;
        self.saved_bytes = bytes_in(&writes);
        let was_put_back = self.journal.as_ref().is_some_and(Journal::was_put_back);
        let copied_at = self.journal.as_ref().and_then(Journal::copied_at);
        let mut wallet = match was_put_back {
            true => Wallet::restore(self.network, &writes)?,
            false => Wallet::reopen(self.network, &writes, self.derived.as_ref())?,
        };
        self.derived = Some(wallet.derived_keys());
        self.releases.iter().for_each(|releases| wallet.note_releases(releases));
        if was_put_back || copied_at.is_some() {
            wallet.mark_as_copy();
            wallet.renumber_events(copied_at.unwrap_or(0));
        }
        Ok(wallet)
    }

    /// The seed, even if the rest of the wallet can't be read.
    pub fn vault(&mut self) -> Result<Vault, Error> {
        self.wallet().and_then(|wallet| wallet.vault().cloned()).or_else(|error| {
            // A first write whose outcome is unknown may be on the disk, and is no wallet's yet.
            let first = Journal::first_record(&*self.disk, NAME);
            backup::vault_in(&first.filter(|_| error != Error::NoWallet).ok_or(error)?)
        })
    }

    /// The files that were set aside since they did not fit the wallet that a start found.
    pub fn orphans(&self) -> Vec<String> {
        Journal::orphans(&*self.disk, NAME).unwrap_or_default()
    }

    pub fn loaded(&mut self) -> Option<&mut Wallet> {
        self.wallet.as_mut()
    }

    /// Shows the wallet an applied block, if it is loaded.
    pub fn observe(&mut self, block: BlockId, bundle: &TokenBlock, delta: &Delta) {
        if self.loaded().is_some_and(|wallet| wallet.observe(block, bundle, delta)) {
            let kept: usize = self.unsaved.iter().map(|(_, bundle, _)| bundle.plain_len()).sum();
            if kept < UNSAVED_BUNDLE_BYTES {
                self.unsaved.push((block, bundle.clone(), delta.clone()));
            }
        }
    }

    /// Every saved write.
    pub fn read(&mut self) -> Result<Writes, Error> {
        let writes = match &mut self.journal {
            Some(journal) => journal.read(),
            None => self.open_journal().map(|(journal, writes)| {
                // Files that are put into an empty folder later must still be found.
                self.journal = Some(journal).filter(|_| !writes.is_empty());
                writes
            }),
        };
        writes.map_err(|error| self.refusal(error))
    }

    /// The same with no copy, for a wallet that is loaded.
    pub fn map(&mut self) -> Result<Vec<Bytes>, Error> {
        let writes = self.journal.as_mut().ok_or(Error::NoWallet)?.map();
        writes.map_err(|error| self.refusal(error))
    }

    fn open_journal(&self) -> kestrel_store::Result<(Journal, Writes)> {
        let continues = |later: &[Bytes], earlier: &[Bytes]| compaction::continues(later, earlier);
        Journal::open_choosing(
            self.disk.clone(),
            NAME,
            continues,
            |it| self.was_replaced(it),
            is_same_birth,
        )
    }

    /// Whether the owner has replaced a wallet that had all these writes. Its files may still lie
    /// beside those of its successor, in a copy of the folder that is brought up to date now and then.
    fn was_replaced(&self, writes: &[Bytes]) -> std::io::Result<bool> {
        for file in self.disk.list()?.iter().filter(|file| file.name.starts_with(REPLACED)) {
            let kept = backup::decode(&String::from_utf8_lossy(&self.disk.map(&file.name)?));
            let has_all = |kept: Writes| {
                kept.get(..writes.len()).is_some_and(|it| it == writes)
                    || compaction::continues(&kept, writes)
            };
            if kept.is_ok_and(has_all) {
                return Ok(true);
            }
        }
        Ok(false)
    }

    fn refusal(&self, error: kestrel_store::Error) -> Error {
        let cause = error.to_string();
        match error {
            _ if self.journal.as_ref().is_some_and(Journal::is_in_doubt) => Error::InDoubt(cause),
            kestrel_store::Error::Disk { .. } => Error::Storage(cause),
            _ => Error::BadFile(cause),
        }
    }

    /// If it fails, all that was unsaved is forgotten, so that nothing refused is sent later.
    pub fn save(&mut self) -> Result<&mut Wallet, Error> {
        let Self { journal: Some(journal), wallet: Some(wallet), saved_bytes, .. } = self else {
            return Err(Error::NoWallet);
        };
        let append =
            |write: &[u8]| journal.append(write).map(|()| *saved_bytes += bytes_in(&[write]));
        let saved = wallet.save(append).and_then(|()| journal.secure());
        if let Err(error) = saved {
            self.discard();
            return Err(self.refusal(error));
        }
        if wallet.wants_compaction(*saved_bytes) {
            // All is saved either way.
            match compact(wallet, journal) {
                Ok(bytes) => *saved_bytes = bytes,
                Err(error) => tracing::warn!(%error, "could not compact the wallet's files"),
            }
        }
        self.quote_session.clone_from(wallet.quote_session());
        self.unsaved.clear();
        self.derived = None;
        self.wallet()
    }

    /// Puts the seed under another passphrase. After a crash exactly one of the two opens it.
    /// `reseal_other` does the same for a replaced wallet's seed, if it can open that.
    pub fn reseal(
        &mut self,
        (vault, signer): (Vault, Signer),
        reseal_other: impl Fn(&Vault) -> Result<Option<Vault>, Error>,
    ) -> Result<(), Error> {
        let (seal, disk) = (self.saved()?.vault()?.clone(), self.disk.clone());
        leftovers::require_no_orphan_with(&*disk, &seal)?;
        leftovers::remove_unused_with(&*disk, &seal)?;
        let others = leftovers::Resealed::draft(&*disk, reseal_other)?;
        let (old, mut failure) = (self.map()?, None);
        let Self { journal: Some(journal), wallet: Some(wallet), .. } = self else {
            return Err(Error::NoWallet);
        };
        let rewrite = |writes: &[Vec<u8>]| {
            failure = journal.rewrite(writes).err();
            if failure.is_none() { Ok(()) } else { Err(Error::Storage(String::new())) }
        };
        let resealed = wallet.reseal(&old, (vault, signer), rewrite);
        failure.map_or(resealed, |error| Err(self.refusal(error)))?;
        // The rewrite sets aside a file that it has failed to read.
        if let Err(error) = others.publish().and(leftovers::remove_unused_with(&*disk, &seal)) {
            tracing::warn!(%error, "a file with the old passphrase is left in the data folder");
        }
        Ok(())
    }

    /// Saves how far the wallet has searched. If that fails, the next start searches some blocks again.
    pub fn keep_place(&mut self) {
        self.wallet.iter_mut().for_each(Wallet::keep_place);
        let _ = self.save();
    }

    /// Runs `work` on the wallet at the ledger's block. It returns only once all that `work` changed
    /// is synced to disk, and only then are transactions given to `send`.
    pub fn run<T>(
        &mut self,
        ledger: &Shown<'_>,
        work: impl FnOnce(&mut Wallet) -> Result<T, Error>,
        send: impl FnMut(Parcel),
    ) -> Result<T, Error> {
        let wallet = self.wallet()?;
        wallet.follow(ledger);
        let result = work(wallet);
        if ledger.is_damaged() {
            // What was worked out from a failed read must not last.
            self.discard();
            return Err(Error::Unsynced);
        }
        let wallet = self.save()?;
        std::iter::from_fn(|| wallet.poll_send()).for_each(send);
        result
    }

    /// The wallet as it is saved. This needs no ledger, so it answers while that one is damaged.
    pub fn saved(&mut self) -> Result<&Wallet, Error> {
        self.wallet()?;
        self.save().map(|wallet| &*wallet)
    }

    /// Whether the private keys are at hand.
    pub fn is_unlocked(&self) -> bool {
        self.signer.is_some() || self.wallet.as_ref().is_some_and(|it| it.check_unlocked().is_ok())
    }

    pub fn lock(&mut self) {
        self.signer = None;
        self.wallet.iter_mut().for_each(Wallet::lock);
    }

    /// Forgets what is unsaved, but for blocks. The next use reads the file again.
    pub fn discard(&mut self) {
        if let Some(wallet) = self.wallet.take() {
            self.signer = wallet.into_signer();
        }
    }

    /// Makes `wallet` this node's, in one atomic step with the `earlier` writes that it was opened from.
    pub fn install(&mut self, wallet: Wallet, earlier: Writes) -> Result<(), Error> {
        match self.wallet() {
            Err(Error::NoWallet) => {}
            Ok(_) => return Err(Error::WalletExists),
            // A file that can't be read may still hold keys.
            Err(error) => return Err(error),
        }
        if self.journal.is_none() {
            let (journal, found) = self.open_journal().map_err(|error| self.refusal(error))?;
            if !found.is_empty() {
                return Err(Error::WalletExists);
            }
            self.journal = Some(journal);
        }
        self.put(wallet, earlier, |journal, writes| journal.append_all(writes))
    }

    /// Puts `wallet` in place of the present one, in one atomic step. The present one is first kept
    /// as a backup named for `time`, so that no keys are lost.
    pub fn replace(&mut self, wallet: Wallet, earlier: Writes, time: u64) -> Result<(), Error> {
        let failed = |cause: std::io::Error| Error::Storage(cause.to_string());
        let taken = self.disk.list().map_err(failed)?;
        let mut names = (time..).map(|time| format!("{REPLACED}{time}.backup"));
        let name = names.find(|name| taken.iter().all(|file| file.name != *name));
        let (name, old) = (name.expect("files are few"), backup::encode(&self.read()?));
        let kept = replace_file(&*self.disk, &name, old.as_bytes()).map_err(failed);
        let replaced = kept.and_then(|()| self.put(wallet, earlier, |it, all| it.rewrite(all)));
        if matches!(replaced, Err(Error::Storage(_))) {
            // The present wallet stays for certain, so its backup only takes room.
            let _ = self.disk.remove(&name);
        }
        replaced
    }

    fn put(
        &mut self,
        mut wallet: Wallet,
        mut writes: Writes,
        write_all: impl FnOnce(&mut Journal, &[Vec<u8>]) -> kestrel_store::Result<()>,
    ) -> Result<(), Error> {
        self.releases.iter().for_each(|releases| wallet.note_releases(releases));
        wallet.save(|write| {
            writes.push(write.to_vec());
            Ok(())
        })?;
        let journal = self.journal.as_mut().ok_or(Error::NoWallet)?;
        write_all(journal, &writes).map_err(|error| self.refusal(error))?;
        (self.quote_session, self.saved_bytes) = (QuoteSession::default(), bytes_in(&writes));
        (self.wallet, self.signer, self.unsaved) = (Some(wallet), None, Vec::new());
        Ok(())
    }
}

fn bytes_in(writes: &[impl AsRef<[u8]>]) -> u64 {
    writes.iter().map(|write| write.as_ref().len() as u64).sum()
}

/// Gives the journal's new size.
fn compact(wallet: &mut Wallet, journal: &mut Journal) -> Result<u64, Box<dyn std::error::Error>> {
    let old = journal.map()?;
    let new = wallet.compact(&old)?;
    journal.compact(&new, &old)?;
    Ok(bytes_in(&new))
}

/// It writes nothing, so that no block waits for the disk. What a crash loses, the search finds again.
impl Observer for WalletFile {
    fn applied(&mut self, view: &LedgerView, bundle: &TokenBlock, delta: &Delta) {
        self.observe(view.block(), bundle, delta);
    }

    fn rewound(&mut self, _: &LedgerView) {}
}
