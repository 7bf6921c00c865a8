//! The token rules, through the public interface.

mod encoding;
mod properties;
mod recoveries;
mod transfers;
mod vectors;
mod world;
