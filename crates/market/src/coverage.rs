//! How much of one side of the book a node knows, by what several others have told it.

use std::cmp::Ordering;

use kestrel_wallet::{Side, Terms};

use crate::row::better;

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub enum Coverage {
    /// It may lack any row.
    #[default]
    Unknown,
    /// It has every row that is better for a taker than this rate, which is as a maker sees it.
    UpTo(Terms),
    Whole,
}

impl Coverage {
    /// As far as `quorum` of some answers reach. Each has the rate of the best row that it left out.
    pub(crate) fn of(cuts: Vec<Option<Terms>>, quorum: usize) -> Self {
        let mut all = Vec::from_iter(cuts.into_iter().map(Self::to));
        all.sort_by(|a, b| b.reach(a));
        all.get(quorum - 1).copied().unwrap_or_default()
    }

    pub(crate) fn to(cut: Option<Terms>) -> Self {
        cut.map_or(Self::Whole, Self::UpTo)
    }

    /// Whether a peer's cut is a rate that can be compared with those of `side`.
    pub(crate) fn is_sound_cut(cut: Option<Terms>, side: Side) -> bool {
        cut.is_none_or(|cut| cut.side == side && cut.check().is_ok())
    }

    /// The cut of an answer that stops at `cut`, from a node with this coverage. None if it knows nothing.
    pub(crate) fn limit(self, cut: Option<Terms>) -> Option<Option<Terms>> {
        match std::cmp::min_by(self, Self::to(cut), Self::reach) {
            Self::Unknown => None,
            Self::UpTo(cut) => Some(Some(cut)),
            Self::Whole => Some(None),
        }
    }

    pub(crate) fn or_further(self, other: Self) -> Self {
        std::cmp::max_by(self, other, Self::reach)
    }

    /// Greater if this one reaches further.
    pub(crate) fn reach(&self, other: &Self) -> Ordering {
        let rank = |it: &Self| (*it == Self::Whole, *it != Self::Unknown);
        match (self, other) {
            (Self::UpTo(own), Self::UpTo(its)) => better(*own, *its),
            _ => rank(self).cmp(&rank(other)),
        }
    }
}
