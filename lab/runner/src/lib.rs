//! Plays a scenario with real processes, on one machine or on many.
//!
//! [`play`] follows a timeline with a `company`: the base `chain`, and a `fleet` of providers and
//! nodes. Each `member` of the fleet is a [`child`] process on a shaped `line`. A `client` polls
//! each node, `traders` swap, and a `witness` replays every block with the reference validator.
//! All they see goes into the machine's `record`, and the `verdict` comes from the records alone.

mod arrival;
mod chain;
pub mod child;
mod client;
mod clock;
mod company;
mod control;
pub mod demo;
mod desk;
mod fleet;
mod folders;
mod historian;
mod holders;
mod http;
mod layout;
mod line;
mod machine_figures;
mod market;
mod member;
mod merge;
mod own_full_nodes;
mod phases;
pub mod play;
mod pressure;
mod process;
mod product;
mod readiness;
mod record;
mod role;
mod sightings;
pub mod solo;
mod stage;
mod traders;
mod tunnel;
mod usage;
mod verdict;
mod wallets;
mod witness;
mod world;

pub use layout::Machines;
pub use merge::{Merged, merge, observations};
pub use verdict::{OutsideFaults, OutsidePartition, parse_machines};
