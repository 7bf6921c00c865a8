//! The index's files: one for each piece, named by its heights and its last block.
//!
//! A file gets its name only once it is synced, and every read of it is checked. So a crash or damage
//! can lose a piece, and can't change one.

use std::io::{self, BufWriter, Write};
use std::sync::Arc;

use itertools::Itertools;
use kestrel_index::{MergeError, Piece, PieceId, Range, SIZES};
use kestrel_store::{Appender, Disk};

const PREFIX: &str = "index-";
const SUFFIX: &str = ".piece";
const DRAFT_SUFFIX: &str = ".draft";
/// Of the index that releases up to 0.6.0 kept.
const FORMER_SUFFIXES: [&str; 2] = [".segment", ".trie"];
const WRITE_BYTES: usize = 1 << 20;

pub struct Files(pub Arc<dyn Disk>);

impl Files {
    /// The saved pieces. It fails only if the folder can't be listed, since wallets wait for the index.
    /// The folder's owner also removes damaged and unfinished files, and the index of an earlier release.
    pub fn load(&self, is_owner: bool) -> io::Result<Vec<Piece>> {
        let names = Vec::from_iter(self.0.list()?.into_iter().map(|file| file.name));
        let litter = names.iter().filter(|name| is_owner && (is_former(name) || is_draft(name)));
        litter.for_each(|name| _ = self.0.remove(name));
        let open = |id| match self.open(id) {
            Ok(piece) => Some(piece),
            Err(error) => {
                tracing::warn!(file = name(id), %error, "cannot open a file of the index, so it is made again");
                // Any other file may be sound, so it stays until a new one takes its name.
                if is_owner && error.kind() == io::ErrorKind::InvalidData {
                    self.remove(id);
                }
                None
            }
        };
        Ok(names.iter().filter_map(|name| parse(name)).filter_map(open).collect())
    }

    /// Whether the folder has the index of an earlier release.
    pub fn has_former_index(&self) -> io::Result<bool> {
        Ok(self.0.list()?.iter().any(|file| is_former(&file.name)))
    }

    /// Gives the same piece, as it is mapped from its new file.
    pub fn save(&self, piece: &Piece) -> Result<Piece, MergeError> {
        self.write(piece.id(), &|| false, |out| Ok(out.write_all(piece.bytes())?))
    }

    /// Merges `children` straight into a file. It gives up soon after `is_stopping`.
    pub fn merge(
        &self,
        children: &[Piece],
        is_stopping: &dyn Fn() -> bool,
    ) -> Result<Piece, MergeError> {
        let id = Piece::merged_id(children);
        self.write(id, is_stopping, |out| Piece::merge(children, out).map(drop))
    }

    /// A file that stays behind is removed after a later start.
    pub fn remove(&self, id: PieceId) {
        let _ = self.0.remove(&name(id));
    }

    fn write(
        &self,
        id: PieceId,
        is_stopping: &dyn Fn() -> bool,
        fill: impl FnOnce(&mut BufWriter<Draft>) -> Result<(), MergeError>,
    ) -> Result<Piece, MergeError> {
        // A command may build the same piece beside the provider.
        let draft = format!("{}.{}{DRAFT_SUFFIX}", name(id), std::process::id());
        let publish = || {
            let file = self.0.create(&draft)?;
            let mut out = BufWriter::with_capacity(WRITE_BYTES, Draft { file, is_stopping });
            fill(&mut out)?;
            out.into_inner().map_err(io::IntoInnerError::into_error)?.file.sync()?;
            self.0.rename(&draft, &name(id))?;
            self.0.sync_names()?;
            Ok(self.open(id)?)
        };
        // The disk may be full, and the ledger needs the room more.
        publish().inspect_err(|_| _ = self.0.remove(&draft))
    }

    fn open(&self, id: PieceId) -> io::Result<Piece> {
        let bytes = kestrel_store::map_with_retries(&*self.0, &name(id))?;
        // The largest pieces are never merged, and are too many to stay in memory.
        if id.range.level() == SIZES.len() - 1 {
            kestrel_store::expect_random_reads(&bytes);
        }
        Piece::open(id, bytes).map_err(|cause| io::Error::new(io::ErrorKind::InvalidData, cause))
    }
}

struct Draft<'a> {
    file: Box<dyn Appender>,
    is_stopping: &'a dyn Fn() -> bool,
}

impl Write for Draft<'_> {
    fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        match (self.is_stopping)() {
            true => Err(io::Error::other("the provider is stopping")),
            false => self.file.append(bytes).map(|()| bytes.len()),
        }
    }

    fn flush(&mut self) -> io::Result<()> {
        Ok(())
    }
}

fn is_former(name: &str) -> bool {
    name.starts_with(PREFIX) && FORMER_SUFFIXES.iter().any(|suffix| name.ends_with(suffix))
}

fn is_draft(name: &str) -> bool {
    name.starts_with("index") && name.ends_with(DRAFT_SUFFIX)
}

fn name(PieceId { range, last }: PieceId) -> String {
    format!("{PREFIX}{}-{}-{last}{SUFFIX}", range.first(), range.last())
}

fn parse(file: &str) -> Option<PieceId> {
    let [first, _, last] =
        file.strip_prefix(PREFIX)?.strip_suffix(SUFFIX)?.split('-').collect_array()?;
    let (first, last) = (first.parse().ok()?, last.parse().ok()?);
    let ranges = (0..SIZES.len()).filter_map(|level| Range::around(first, level));
    ranges.map(|range| PieceId { range, last }).find(|&id| name(id) == file)
}
