//! Plays a scenario with real processes.
