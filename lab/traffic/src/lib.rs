//! Base-chain and token traffic from a seed.
