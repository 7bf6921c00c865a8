//! Cross-checks the providers. Their word can make a node wait, and nothing more.

pub(crate) mod audit;
pub(crate) mod choice;
pub(crate) mod growth;
pub(crate) mod roll_call;
pub(crate) mod roster;
pub(crate) mod watch;
