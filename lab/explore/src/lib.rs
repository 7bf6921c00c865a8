//! Searches every state of one node among a few providers, and holds the product's
//! [verdict](kestrel_protocol::vote::Facts::verdict) to the claims of the cross-check. `docs/lab/explore.md` is its manual.

mod cases;
mod claims;
mod node;
mod poll;
mod search;
mod tree;
mod world;

pub use cases::{Case, FULL, Outcome, QUICK, run};
pub use claims::Claim;
pub use node::Fault;
