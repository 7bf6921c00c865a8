//! The wallet and its journal. Memory never stays ahead of a write that failed.

use std::sync::Arc;

use kestrel_chain::{BlockId, TokenBlock};
use kestrel_ledger::Delta;
use kestrel_store::{Disk, FileInfo, Journal, LedgerView, replace_file};
use kestrel_wallet::limits::UNSAVED_BUNDLE_BYTES;
use kestrel_wallet::{Error, Network, Parcel, Signer, Wallet, backup};

use super::Shown;
use crate::Observer;

const NAME: &str = "wallet";

pub struct WalletFile {
    disk: Arc<dyn Disk>,
    network: Network,
    journal: Option<Journal>,
    wallet: Option<Wallet>,
    /// The writes known to be synced.
    saved: usize,
    /// A write after those has failed, and may still be in the file.
    failed: bool,
    /// The keys of a discarded wallet, so that a fault does not also lock it.
    signer: Option<Signer>,
    /// The blocks with news since the last save. The ledger will not apply them again, so the
    /// wallet that replaces a discarded one reads them from here.
    unsaved: Vec<(BlockId, TokenBlock, Delta)>,
}

fn storage(error: kestrel_store::Error) -> Error {
    Error::Storage(error.to_string())
}

impl WalletFile {
    pub fn new(disk: Arc<dyn Disk>, network: Network) -> Self {
        Self {
            disk,
            network,
            journal: None,
            wallet: None,
            saved: 0,
            failed: false,
            signer: None,
            unsaved: Vec::new(),
        }
    }

    /// False only if there is no wallet. It reads no file.
    pub fn may_exist(&self) -> bool {
        let is_ours = |file: &FileInfo| file.name.starts_with(NAME);
        self.disk.list().map_or(true, |files| files.iter().any(is_ours))
    }

    /// The wallet, read from the file if need be.
    pub fn wallet(&mut self) -> Result<&mut Wallet, Error> {
        if self.wallet.is_none() {
            let mut wallet = Wallet::open(self.network, &self.read()?)?;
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
    pub fn read(&mut self) -> Result<Vec<Vec<u8>>, Error> {
        self.journal = None;
        let opened = Journal::open(self.disk.clone(), NAME);
        let (mut journal, mut writes) =
            opened.map_err(|error| Error::BadFile(error.to_string()))?;
        if self.failed && self.saved < writes.len() {
            // This write was reported as failed, so it must not take effect now.
            writes.truncate(self.saved);
            journal.rewrite(&writes).map_err(storage)?;
        }
        (self.journal, self.saved, self.failed) = (Some(journal), writes.len(), false);
        Ok(writes)
    }

    pub fn save(&mut self) -> Result<&mut Wallet, Error> {
        if self.journal.is_none() {
            self.read()?;
        }
        let Self { journal: Some(journal), wallet: Some(wallet), saved, .. } = self else {
            return Err(Error::NoWallet);
        };
        if let Err(error) = wallet.save(|write| journal.append(write).map(|()| *saved += 1)) {
            self.failed = true;
            self.discard();
            return Err(storage(error));
        }
        self.unsaved.clear();
        self.wallet()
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
    pub fn install(&mut self, mut wallet: Wallet, mut earlier: Vec<Vec<u8>>) -> Result<(), Error> {
        match self.wallet() {
            Err(Error::NoWallet) => {}
            Ok(_) => return Err(Error::WalletExists),
            // A file that can't be read may still hold keys.
            Err(error) => return Err(error),
        }
        let journal = self.journal.as_mut().ok_or(Error::NoWallet)?;
        wallet.save(|write| {
            earlier.push(write.to_vec());
            Ok(())
        })?;
        journal.append_all(&earlier).inspect_err(|_| self.failed = true).map_err(storage)?;
        (self.wallet, self.saved) = (Some(wallet), earlier.len());
        Ok(())
    }

    /// Puts `wallet` in place of the present one, in one atomic step. The present one is first kept
    /// as a backup named for `time`, so that no keys are lost.
    pub fn replace(&mut self, mut wallet: Wallet, time: u64) -> Result<(), Error> {
        let failed = |cause: std::io::Error| Error::Storage(cause.to_string());
        let taken = self.disk.list().map_err(failed)?;
        let mut names = (time..).map(|time| format!("replaced-{time}.backup"));
        let name = names.find(|name| taken.iter().all(|file| file.name != *name));
        let old = backup::encode(&self.read()?);
        replace_file(&*self.disk, &name.expect("files are few"), old.as_bytes()).map_err(failed)?;

        let mut writes = Vec::new();
        wallet.save(|write| {
            writes.push(write.to_vec());
            Ok(())
        })?;
        let mut journal = self.journal.take().ok_or(Error::NoWallet)?;
        // If the write fails, the next use reads whichever of the two wallets the file holds.
        *self = Self::new(self.disk.clone(), self.network);
        journal.rewrite(&writes).map_err(storage)?;
        (self.journal, self.wallet, self.saved) = (Some(journal), Some(wallet), writes.len());
        Ok(())
    }
}

/// It writes nothing, so that no block waits for the disk. What a crash loses, filters find again.
impl Observer for WalletFile {
    fn applied(&mut self, view: &LedgerView, bundle: &TokenBlock, delta: &Delta) {
        self.observe(view.block(), bundle, delta);
    }

    fn rewound(&mut self, _: &LedgerView) {}
}
