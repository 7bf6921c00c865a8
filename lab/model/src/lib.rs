//! Plays a scenario in a deterministic simulation.
