//! Relays, honest or not, in memory.
