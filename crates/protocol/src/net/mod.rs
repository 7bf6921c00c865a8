//! Connections, and the bytes that cross them.

pub(crate) mod calls;
pub(crate) mod download;
pub(crate) mod gossip;
pub(crate) mod membership;
pub(crate) mod peer;
pub(crate) mod upload;
