//! Joins a wallet to the node: its file, the ledger as it reads it, and the machine's view of the providers.

mod file;
mod leftovers;
mod outlook;
mod shown;

pub use file::WalletFile;
pub use outlook::{Outlook, callee, findings};
pub use shown::Shown;
