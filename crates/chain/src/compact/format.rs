//! The codes of the compact form.

/// The byte that starts a transaction.
pub(super) mod head {
    /// Each count has three bits. Zero says that a varint follows.
    pub const COUNT_MASK: u8 = 7;
    pub const OUTPUTS_SHIFT: u8 = 3;
    pub const NEW_VERSION: u8 = 1 << 6;
    pub const LOCK_TIME: u8 = 1 << 7;
}

/// The byte that starts an input.
pub(super) mod input {
    pub const TXID_MASK: u8 = 3;
    pub const TXID_LITERAL: u8 = 0;
    pub const TXID_OF_INPUT: u8 = 1;
    pub const TXID_OF_LEAF: u8 = 2;
    /// Two bits: a place in `SEQUENCES`, or past them for a literal.
    pub const SEQUENCE_SHIFT: u8 = 2;
    pub const SEQUENCES: [u32; 3] = [0xffff_fffd, 0xffff_fffe, 0xffff_ffff];
    pub const SCRIPT: u8 = 1 << 4;
    pub const VOUT_SHIFT: u8 = 5;
    /// In place of a vout, it says that a varint follows.
    pub const VOUT_LITERAL: u8 = 7;
}

/// The byte that starts an output.
pub(super) mod output {
    /// Three bits: a place in `TEMPLATES`, or one of the next three.
    pub const SCRIPT_MASK: u8 = 7;
    pub const SCRIPT_REPEAT: u8 = 5;
    pub const SCRIPT_DATA: u8 = 6;
    pub const SCRIPT_LITERAL: u8 = 7;
    pub const VALUE_MASK: u8 = 3 << 3;
    pub const VALUE_ZERO: u8 = 0;
    pub const VALUE_DUST: u8 = 1 << 3;
    pub const VALUE_VARINT: u8 = 2 << 3;
    pub const VALUE_LITERAL: u8 = 3 << 3;
    /// The data starts like the last data did.
    pub const DATA_SAME_START: u8 = 1 << 5;
    /// Two bits: how many zeros the data ends with, as small little-endian numbers do.
    pub const DATA_ZEROS_SHIFT: u8 = 6;
    pub const MAX_DATA_ZEROS: usize = 3;
}

/// A script that is all fixed but for one hash or key.
pub(super) struct Template {
    pub prefix: &'static [u8],
    pub hash_len: usize,
    pub suffix: &'static [u8],
}

impl Template {
    /// Only such a script can own tokens.
    #[inline]
    pub fn is_witness(&self) -> bool {
        self.suffix.is_empty()
    }
}

/// P2TR, P2WSH, P2WPKH, P2PKH and P2SH.
pub(super) const TEMPLATES: [Template; 5] = [
    Template { prefix: &[0x51, 32], hash_len: 32, suffix: &[] },
    Template { prefix: &[0x00, 32], hash_len: 32, suffix: &[] },
    Template { prefix: &[0x00, 20], hash_len: 20, suffix: &[] },
    Template { prefix: &[0x76, 0xa9, 20], hash_len: 20, suffix: &[0x88, 0xac] },
    Template { prefix: &[0xa9, 20], hash_len: 20, suffix: &[0x87] },
];

pub(super) const OP_RETURN: u8 = 0x6a;
/// The longest push whose opcode is its length.
pub(super) const MAX_DATA_BYTES: usize = 75;
/// Values below this are remembered as dust: what outputs that only carry something are worth.
pub(super) const DUST_LIMIT: u64 = 1 << 14;
/// From here on a varint is longer than a literal, so no output grows by more than its tag.
pub(super) const VARINT_LIMIT: u64 = 1 << 56;

/// What both sides remember from one transaction to the next.
pub(super) struct Recent {
    pub version: u32,
    pub lock_time: u32,
    pub dust: u64,
    pub data_start: [u8; 4],
}

impl Default for Recent {
    fn default() -> Self {
        Self { version: 2, lock_time: 0, dust: 0, data_start: [0; 4] }
    }
}
