//! The swarm: who a node is connected to, and the bytes that cross those connections.

pub(crate) mod address;
pub(crate) mod admission;
pub(crate) mod balance;
pub(crate) mod calls;
pub(crate) mod connections;
pub(crate) mod dialler;
pub(crate) mod directory;
pub(crate) mod disputes;
pub(crate) mod download;
pub(crate) mod effort;
pub(crate) mod false_proofs;
pub(crate) mod feeds;
pub(crate) mod fetching;
pub(crate) mod gossip;
pub(crate) mod greeting;
pub(crate) mod introducer;
pub(crate) mod peer;
pub(crate) mod peers;
pub(crate) mod pings;
pub(crate) mod reach;
pub(crate) mod routers;
pub(crate) mod serving;
pub(crate) mod uplink;
pub(crate) mod upload;
