//! What a caller tells the protocol about the answer that it expects.

use std::time::Duration;

/// When a call begins, if the node's downlink is full. Calls of one urgency begin in the order asked.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Urgency {
    /// At once. It is for small answers, such as those to orders, previews and lookups.
    Prompt,
    /// With the newest blocks, because a figure of the present waits for it.
    Newest,
    /// In the room that those leave.
    Bulk,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Terms {
    /// A guess at the answer's length. The call takes that much room until the callee gives the true one.
    pub bytes: usize,
    pub urgency: Urgency,
    /// How long the callee may send nothing, or trickle, before the caller is told that the call is late.
    /// A dial counts. A wait for room does not, and nor does time in which the node's own line is full.
    pub patience: Duration,
}

impl Terms {
    /// A small answer, which the caller could get from nobody else. Such a call is never reported late.
    pub const SMALL: Self = Self { bytes: 0, urgency: Urgency::Prompt, patience: Duration::MAX };
}
