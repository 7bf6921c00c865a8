//! The lite node as a library: it runs the protocol's machine over real sockets, threads and files.
//!
//! A [`Node`] has three threads, so that none of them waits for another's work:
//!
//! - *network* runs the machine, every connection, and checks too small to hand over (`driver`, `net`);
//! - *ledger* applies blocks in order (`driver::jobs`);
//! - *services* runs the HTTP API and whatever is attached through [`Setup`] (`api`, `services`).
//!
//! The services reach the rest only through a [`Handle`], and every answer comes from one immutable [`View`].

mod alarm;
pub mod api;
mod blocking;
mod calls;
mod changes;
mod clock;
mod config;
mod driver;
mod error;
pub mod fair;
#[cfg(test)]
mod fixtures;
pub mod folder;
mod handle;
mod hooks;
mod limits;
mod market;
mod metrics;
mod net;
mod node;
pub mod page;
mod platform;
mod services;
mod setup;
mod traffic;
mod tuning;
mod view;
mod wallet;

pub use alarm::Deadline;
pub use blocking::{blocking, finished};
pub use changes::ProviderChanges;
pub use clock::{Clock, SystemClock};
pub use config::{Config, DEFAULT_PORT, ProverCommand};
pub use driver::store_options;
pub use error::Error;
pub use handle::{Handle, Peer, Report};
pub use hooks::{
    Batch, Datagrams, Dialling, Direct, Duplex, Gateway, Hooks, Stream, Tcp, Transport,
};
pub use limits::LEASE;
pub use market::Market;
pub use net::proxy::Proxy;
pub use net::udp::Udp;
pub use net::visit::{ask_by_datagram, visit};
pub use node::Node;
pub use platform::{allow_many_files, interrupted};
pub use services::release::Trust;
pub use services::release::audit::Audit;
pub use services::release::with_noted_signatures;
pub use services::roster::{stored_book, stored_roster, unsaved_serial};
pub use setup::{Call, Mail, Mailbox, Setup, SourceLink};
pub use view::View;

/// The parts of a dial, for the lab's generator of callers. They are no part of the API.
#[doc(hidden)]
pub mod dialling {
    pub use crate::limits::QUIC_HEAD_START;
    pub use crate::net::link::{Inbox, Outbox};
    pub use crate::net::{Channel, close::of_dial, dial::race, quic::Quic, tls};
}

/// What reads a stranger's bytes or a file, for the fuzzer. It is no part of the API.
#[doc(hidden)]
pub mod parsers {
    pub use crate::driver::votes::{load as load_votes, seal as seal_votes};
    pub use crate::net::{link::Inbox, quic::Quic, tls};
    pub use crate::services::blame::load as load_blame;
    pub use crate::services::clock_offset::load as load_clock_offset;
    pub use crate::services::roster::book::{Book, Notices};
}
