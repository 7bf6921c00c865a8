//! Benchmarks of the node's own code paths, on traffic from a seed.

mod plain;
mod replay;
mod workload;

pub use replay::{Phases, ReplayReport, Round, replay};
pub use workload::{Shape, Workload};
