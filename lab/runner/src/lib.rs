//! Plays a scenario with real processes.

pub mod clock;
pub mod http;
pub mod layout;
pub mod line;
pub mod process;
pub mod record;
pub mod usage;
