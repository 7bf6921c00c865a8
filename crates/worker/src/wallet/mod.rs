//! Joins a wallet to the store: its file, and the ledger as it reads it.

mod file;
mod shown;

pub use file::WalletFile;
pub use shown::Shown;
