//! Runs the protocol's jobs against the store.
