//! The market from the command line, on nodes that talk over real sockets.
#![cfg(feature = "lab")]

mod absence;
mod access;
#[allow(dead_code)]
#[path = "../../crates/provider/tests/together/bench.rs"]
mod bench;
mod bounds;
mod crossing;
mod easing;
mod floor;
mod guards;
mod kinds;
mod ladder;
mod limits;
mod making;
mod migrating;
mod news;
mod pairing;
mod previews;
mod prices;
#[path = "../programs/mod.rs"]
mod programs;
mod providers;
mod python;
mod revoking;
mod seeds;
mod shops;
mod slips;
mod trading;
