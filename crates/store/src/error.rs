use std::io;

/// A local fault. None of these is a peer's doing.
#[derive(Debug, thiserror::Error)]
pub enum Error {
    /// Stored bytes fail their checksum. For the ledger, [`crate::Store::repair`] deals with it.
    #[error("{file} is damaged: {cause}")]
    Damaged { file: String, cause: &'static str },
    #[error(
        "the data folder holds two journals, {one} and {other}, and nothing shows which of them was put back; stop the node, and move the files of the one that you don't want to another folder"
    )]
    TwoJournals { one: String, other: String },
    #[error("{file} has format version {version}, which this release can't read: upgrade Kestrel")]
    Version { file: String, version: u32 },
    #[error("could not {action}: {source}")]
    Disk { action: String, source: io::Error },
    #[error(
        "the disk has refused writes for so long that unsaved blocks fill the memory set aside for them"
    )]
    OutOfSpace,
    #[error("block {height} does not follow the ledger's last block")]
    NotNext { height: u32 },
    #[error("{file} is not the pinned release snapshot")]
    WrongPin { file: String },
    #[error("{file} belongs to another network")]
    WrongNetwork { file: String },
    #[error(
        "this ledger rests on run proofs from block {height} on, and a release must not: build it from a provider's folder"
    )]
    RestsOnProofs { height: u32 },
}

pub type Result<T> = std::result::Result<T, Error>;

impl Error {
    pub(crate) fn damaged(file: &str, cause: &'static str) -> Error {
        Error::Damaged { file: file.to_owned(), cause }
    }
}

/// Names the step and the file in an I/O error.
pub(crate) trait During<T> {
    fn during(self, verb: &str, file: &str) -> Result<T>;
}

impl<T> During<T> for io::Result<T> {
    fn during(self, verb: &str, file: &str) -> Result<T> {
        self.map_err(|source| Error::Disk { action: format!("{verb} {file}"), source })
    }
}
