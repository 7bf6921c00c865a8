//! Plays a scenario with real processes.

pub mod line;
