//! The cross-check's tests once more, for a node that has UDP, and the tests of datagrams themselves.

// The other binary's modules use the rest of the bench.
#![allow(dead_code)]

mod age;
mod bench;
mod bursts;
mod changing_splits;
mod disputes;
mod dissent;
mod downtime;
mod false_dissents;
mod hearings;
mod jams;
mod late_words;
mod monitors;
mod noes;
mod notes;
mod outages;
mod pauses;
mod polls;
mod proven;
mod provider;
mod questions;
mod recovery;
mod responder;
mod rivals;
mod rounds;
mod splits;
mod stale_minority;
mod turns;
mod udp;
mod unproven;
mod votes;
mod world;

const HAS_UDP: bool = true;
