//! Dishonest providers and peers.
