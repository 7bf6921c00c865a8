//! Release snapshots: the whole ledger and every header at one block, as one pinned table.

mod ancestry;
mod consistency;
mod download;
mod quarantine;
mod refutation;
mod undo;

use std::fmt;
use std::io;
use std::path::Path;
use std::str::FromStr;
use std::sync::Arc;

use bytes::Bytes;
use kestrel_chain::{BlockId, Checkpoint};
use kestrel_ledger::{LedgerHash, Tokens};
use same_file::is_same_file;
use serde::{Deserialize, Serialize};

pub use ancestry::Ancestry;
pub use download::{Download, Piece};
pub use quarantine::Quarantine;
pub use refutation::{REFUTED_PREFIX, Refutation};
pub use undo::{Stage, Undo, UndoStep, sweep_steps};

use crate::disk::{Disk, Folder, discard, publish};
use crate::error::{During, Error, Result};
use crate::files::{DAMAGED_SUFFIX, RELEASE_PREFIX, RELEASE_SUFFIX, SCRATCH_SUFFIX};
use crate::layer::{Layer, combine};
use crate::limits::PIECE_BYTES;
use crate::table::{Draft, SumKind, Table};
use crate::view::LedgerView;

/// The hash that stands for every byte of a release snapshot. Its text is hexadecimal.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Pin(#[serde(with = "hex")] pub [u8; 32]);

impl Pin {
    /// Stands for the origin of a table that releases up to 7457b59 wrote, since they recorded none.
    pub const UNKNOWN: Pin = Pin([0; 32]);

    /// What the snapshot is called in a store's folder.
    pub fn file_name(&self) -> String {
        format!("{RELEASE_PREFIX}{self}{RELEASE_SUFFIX}")
    }

    fn damaged_name(&self) -> String {
        format!("{}{DAMAGED_SUFFIX}", self.file_name())
    }

    /// The pin that follows `prefix` in a file's name, and the rest of the name.
    pub fn in_name<'a>(name: &'a str, prefix: &str) -> Option<(Pin, &'a str)> {
        let (pin, rest) = name.strip_prefix(prefix)?.split_at_checked(2 * size_of::<Pin>())?;
        Some((pin.parse().ok()?, rest))
    }

    /// Copies the snapshot that came with the release into a store's folder. The shipped file is the
    /// user's, who may write the next release over it. This does nothing if it was done before, even
    /// if the file proved damaged.
    pub fn install(&self, shipped: &Path, folder: &Folder) -> io::Result<()> {
        let name = self.file_name();
        let target = folder.path().join(&name);
        let is_installed = match target.try_exists()? {
            // Earlier releases made a hard link.
            true => {
                !is_same_file(shipped, &target)?
                    || shipped.canonicalize()? == target.canonicalize()?
            }
            false => folder.path().join(self.damaged_name()).try_exists()?,
        };
        if is_installed {
            return Ok(());
        }
        // A damaged file is taken for its good pieces, but another release has none.
        let bytes = crate::map_file(shipped)?;
        let opened =
            Release::from_bytes(&shipped.display().to_string(), bytes.clone(), Some(*self))
                .map(drop);
        if let Err(error @ Error::WrongPin { .. }) = opened {
            return Err(io::Error::other(error));
        }
        let draft = format!("{name}{SCRATCH_SUFFIX}");
        let copy = || {
            let mut file = folder.create(&draft)?;
            file.append(&bytes)?;
            // The target may be a hard link to the shipped file, and Windows replaces no mapped file.
            drop(bytes);
            publish(folder, file, &draft, &name)
        };
        copy().inspect_err(|_| discard(folder, &draft))
    }

    /// Installs the shipped file in place of a lost or damaged copy, if every byte of it is right.
    pub fn reinstall(&self, shipped: &Path, folder: &Folder) -> Result<()> {
        let name = shipped.display().to_string();
        Release::from_bytes(&name, crate::map_file(shipped).during("read", &name)?, Some(*self))?
            .verify(drop)?;
        discard(folder, &self.damaged_name());
        self.install(shipped, folder).during("install", &name)
    }
}

impl fmt::Display for Pin {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.pad(&hex::encode(self.0))
    }
}

impl FromStr for Pin {
    type Err = hex::FromHexError;

    fn from_str(text: &str) -> std::result::Result<Self, Self::Err> {
        hex::FromHex::from_hex(text.trim()).map(Pin)
    }
}

/// An open release snapshot. Clones are cheap.
#[derive(Clone)]
pub struct Release(Arc<Layer>);

impl Release {
    pub(crate) fn new(layer: Arc<Layer>) -> Release {
        Release(layer)
    }

    /// Writes the snapshot of `view` as the file `name`. The bytes depend on the block alone.
    /// Whether the block is deep enough to publish is the caller's to judge.
    pub fn build(view: &LedgerView, disk: &dyn Disk, name: &str) -> Result<Release> {
        Release::build_undoable(view, &[], disk, name)
    }

    /// The same, with an undo step to each of the `earlier` stages, which are at the first few of
    /// [`Stage::heights`]. The steps go into a file beside it, which [`Release::undo_file_name`] names.
    pub fn build_undoable(
        view: &LedgerView,
        earlier: &[Stage],
        disk: &dyn Disk,
        name: &str,
    ) -> Result<Release> {
        if let Some(proven) = view.proven() {
            return Err(Error::RestsOnProofs { height: proven.first });
        }
        let (newest, undo_name) = (Stage::from(view), Release::undo_file_name(name));
        let stages: Vec<_> = std::iter::once(&newest).chain(earlier).collect();
        let drafts = [name, &undo_name].map(|name| format!("{name}.draft"));
        // The files of the last release stay until both of the next one's are safe on the disk.
        let write = || {
            let steps = match earlier {
                [] => Vec::new(),
                _ => undo::write_steps(&stages, disk, &drafts[1])?,
            };
            let ((span, source), annex) = (combine(view.layers())?, undo::encode_steps(&steps));
            let draft = Draft { kind: SumKind::Secure, span, source, annex };
            draft.write(disk, &drafts[0])?.sync().during("save", name)?;
            disk.rename(&drafts[0], name).during("save", name)?;
            if !steps.is_empty() {
                disk.rename(&drafts[1], &undo_name).during("save", &undo_name)?;
            }
            disk.sync_names().during("save", name)
        };
        write().inspect_err(|_| drafts.iter().for_each(|draft| discard(disk, draft)))?;
        Release::open(disk, name, None)
    }

    /// Opens the file `name`, and compares it with `pin` if there is one. Pages are checked as
    /// they are read, or all at once by [`Release::verify`].
    pub fn open(disk: &dyn Disk, name: &str, pin: Option<Pin>) -> Result<Release> {
        Release::from_bytes(name, disk.map(name).during("read", name)?, pin)
    }

    pub fn from_bytes(name: &str, bytes: Bytes, pin: Option<Pin>) -> Result<Release> {
        let table = Table::open(name, bytes)?;
        let secure = table.pages().footer().is_some_and(|footer| footer.kind == SumKind::Secure);
        if !secure || table.span().from.is_some() {
            return Err(Error::damaged(name, "it is a node's own table, not a release snapshot"));
        }
        let release = Release(Layer::of_table(table));
        match pin {
            Some(pin) if pin != release.pin() => Err(Error::WrongPin { file: name.to_owned() }),
            _ => Ok(release),
        }
    }

    pub fn pin(&self) -> Pin {
        Pin(self.0.table().pages().hash().expect("a release is a file"))
    }

    pub fn block(&self) -> BlockId {
        self.checkpoint().id
    }

    pub fn checkpoint(&self) -> Checkpoint {
        self.0.span().to
    }

    pub fn ledger_hash(&self) -> LedgerHash {
        self.0.span().ledger
    }

    /// The ledger hash of the genesis that the snapshot descends from.
    pub fn network(&self) -> LedgerHash {
        self.0.span().network
    }

    /// The size of the file.
    pub fn bytes(&self) -> u64 {
        self.0.table().bytes()
    }

    /// Whether the snapshot agrees with itself, and with the supply if that is known. It reads every record.
    pub fn is_consistent(&self, supply: Option<Tokens>) -> Result<bool> {
        consistency::check(self.0.table(), supply)
    }

    /// Checks every byte against the pin, and reports how many are done as it goes.
    pub fn verify(&self, mut progress: impl FnMut(u64)) -> Result<()> {
        let pages = self.0.table().pages();
        for start in (0..pages.body_bytes()).step_by(PIECE_BYTES) {
            let end = pages.body_bytes().min(start + PIECE_BYTES);
            pages.read(start..end)?;
            progress(end as u64);
        }
        Ok(())
    }
}
