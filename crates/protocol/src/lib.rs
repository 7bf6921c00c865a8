//! Messages, sync, cross-check and swarm, with no I/O.
//!
//! A [`Machine`] takes [`Input`]s and the time, and gives [`Output`]s. It holds ids, headers and
//! opaque bytes; whatever reads those bytes or a disk is a [`Job`]. The node and the simulator
//! drive the same machine.

mod annex;
mod check;
mod config;
mod datagram;
mod history;
mod io;
mod job;
pub mod limits;
mod linked_headers;
mod machine;
mod message;
mod monitor;
mod net;
mod outbox;
mod past;
mod release;
mod run;
mod share;
mod signer;
mod signing;
mod slice_set;
mod statement;
mod status;
mod sync;
mod timing;

/// The rule of the vote, apart from the machine, so that a search can drive it.
pub mod vote {
    pub use crate::check::notes::Notes;
    pub use crate::check::side::{Side, narrow};
    pub use crate::check::verdict::*;
}

pub use annex::Annex;
pub use check::{ClockOffset, ClockRefusal, ConflictRecord, FirstVoteRecord, VoteRecord};
pub use config::*;
pub use datagram::*;
pub use history::HistoryPolicy;
pub use io::*;
pub use job::*;
pub use kestrel_poll::{Attendance, Presence, ProviderId, ProviderSet, Terms, Urgency};
pub use linked_headers::LinkedHeaders;
pub use machine::Machine;
pub use message::*;
pub use monitor::{
    Findings, IndexFaults, MonitorId, MonitorMessage, Observation, Observations, Outage,
    OutageReport, SignedReport, SignedRoot, Symptom,
};
pub use net::address::is_public;
pub use net::annexes::{Annexed, Frontier, HeldRoot};
pub use net::call_counts::CallCounts;
pub use past::*;
pub use release::SignedRelease;
pub use run::*;
pub use share::{Origin, Shares};
pub use slice_set::SliceSet;
pub use statement::*;
pub use status::*;
pub use sync::progress::CatchUp;
pub use timing::Allowance;
