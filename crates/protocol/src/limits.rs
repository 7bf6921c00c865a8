//! Every limit and time-out of the protocol.

/// A roster holds at most this many providers.
pub const MAX_PROVIDERS: usize = 64;
/// The longest message. It fits a whole base block, witnesses included.
pub const MAX_MESSAGE_BYTES: usize = 4_200_000;
/// Branches that one statement can dissent from.
pub const MAX_DISSENTS: usize = 4;
/// Headers in one message.
pub const MAX_HEADERS: usize = 2_000;
