//! Which blocks are whole. Every base-coin total rests on this one rule.

use std::collections::{BTreeMap, BTreeSet};

use crate::ProviderKey;

/// The providers without whose word no block is whole. Any of them may be the only honest one.
pub type Witnesses = BTreeMap<ProviderKey, Say>;

/// For which blocks the figures wait for a provider.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Say {
    /// The node hears it. If it has returned, it must make up the blocks that were whole without it.
    All,
    /// The same, but the monitors' root has been searched in its place up to this height.
    Above(u32),
    /// It may be back at any moment, and holds up only blocks that are not whole yet.
    New,
    /// The same, for a provider that has no blocks above this height.
    NewUpTo(u32),
}

impl Say {
    /// Whether the figures go back to a provider that has missed blocks.
    pub(crate) fn reaches_back(self) -> bool {
        matches!(self, Self::All | Self::Above(_))
    }
}

/// The highest block that a witness lets be whole, if it has `vouched` up to some height, and the blocks up to
/// `before` were whole. A block that the wallet has `read` itself needs nobody's word.
pub(crate) fn allowed(say: Say, vouched: u32, before: u32, read: &BTreeSet<u32>) -> u32 {
    let from = vouched.max(match say {
        Say::All => 0,
        Say::Above(verified) => verified,
        Say::New | Say::NewUpTo(_) => before,
    });
    let reach = read_on(from, read);
    match say {
        Say::NewUpTo(last) if reach >= last => u32::MAX,
        _ => reach,
    }
}

/// The last of the blocks that have been `read` in a row above `height`, or else that height.
pub(crate) fn read_on(height: u32, read: &BTreeSet<u32>) -> u32 {
    (height + 1..).take_while(|it| read.contains(it)).last().unwrap_or(height)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_witness_holds_back_the_blocks_on_which_it_has_a_say() {
        let read = BTreeSet::from([21, 22, 24]);
        for (say, vouched, expected) in [
            (Say::All, 10, 10),
            (Say::All, 20, 22),
            (Say::All, 23, 24),
            (Say::Above(15), 10, 15),
            (Say::Above(20), 10, 22),
            (Say::New, 10, 22),
            (Say::New, 30, 30),
            (Say::NewUpTo(25), 10, 22),
            (Say::NewUpTo(22), 10, u32::MAX),
            (Say::NewUpTo(25), 25, u32::MAX),
        ] {
            assert_eq!(allowed(say, vouched, 20, &read), expected, "{say:?} at {vouched}");
        }
    }
}
