//! Sets of one block's pieces.

use crate::{Piece, SliceSet};

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub(super) struct Pieces {
    pub bundle: bool,
    pub outline: bool,
    pub slices: SliceSet,
}

impl Pieces {
    pub const NONE: Self = Self { bundle: false, outline: false, slices: SliceSet::EMPTY };
    pub const ALL: Self = Self { bundle: true, outline: true, slices: SliceSet::ALL };
    pub const BUNDLE: Self = Self { bundle: true, ..Self::NONE };
    pub const OUTLINE: Self = Self { outline: true, ..Self::NONE };
    /// The outline and every slice, which together stand for the bundle.
    pub const SLICED: Self = Self { bundle: false, ..Self::ALL };

    pub fn len(self) -> usize {
        usize::from(self.bundle) + usize::from(self.outline) + self.slices.len()
    }

    pub fn is_empty(self) -> bool {
        !self.bundle && !self.outline && self.slices.is_empty()
    }
}

impl From<SliceSet> for Pieces {
    fn from(slices: SliceSet) -> Self {
        Self { slices, ..Self::NONE }
    }
}

impl From<Piece> for Pieces {
    fn from(piece: Piece) -> Self {
        match piece {
            Piece::Bundle => Self::BUNDLE,
            Piece::Outline => Self::OUTLINE,
            Piece::Slice(index, _) => SliceSet::from_iter([index]).into(),
        }
    }
}

macro_rules! set_operator {
    ($trait:ident, $method:ident, $flag:expr) => {
        impl std::ops::$trait for Pieces {
            type Output = Self;
            fn $method(self, other: Self) -> Self {
                let bundle = $flag(self.bundle, other.bundle);
                let outline = $flag(self.outline, other.outline);
                Self { bundle, outline, slices: self.slices.$method(other.slices) }
            }
        }
    };
}

set_operator!(BitAnd, bitand, |a, b| a && b);
set_operator!(BitOr, bitor, |a, b| a || b);
set_operator!(Sub, sub, |a, b: bool| a && !b);
