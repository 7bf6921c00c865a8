//! A simulated base chain behind a full node's RPC.
