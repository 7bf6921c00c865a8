//! What wallets ask of providers and relays, and how each answer is made and checked, with no I/O.

mod ancestors;
mod archive;
mod bounded;
mod ending;
pub mod fees;
mod indexed;
pub mod limits;
mod objects;
pub mod outspend;
pub mod proofs;
pub mod query;
pub mod ration;
pub mod relay;
mod submission;
mod submitter;
pub mod tags;
mod verdict;
mod waste;

pub use ancestors::{Ancestors, fit_one_answer, highest_tips};
pub use archive::Archive;
pub use ending::Ending;
pub use indexed::Indexed;
pub use objects::{Route, Wanted};
pub use submission::{Mempool, RelayedTags, Replaces, Submission, guarded_outputs};
pub use submitter::{Call, Pace, Submitter};
pub use tags::Tagged;
pub use verdict::{Cause, Refusal, Verdict};
pub use waste::Waste;

/// Tells providers apart across restarts and rosters.
pub type ProviderKey = [u8; 32];

/// The least that full nodes relay in a taproot output, on the chain whose segwit addresses begin so.
pub fn dust(coin_prefix: &str) -> u64 {
    match coin_prefix {
        "ltc" | "tltc" | "rltc" => 3_300,
        _ => 330,
    }
}
