//! What a checker found.
use serde::{Deserialize, Serialize};

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Promise {
    Balance,
}

/// A few kilobytes of JSON, whatever the number of nodes.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Summary {}

impl Summary {
    pub fn merge(&mut self, _other: Summary) {}
}
