//! How far each item has come, as the news tells it.
//!
//! It follows from saved records alone. So the place of a reader in the events shows what that reader has
//! been told, whatever the search could tell at the moment of reading.

use serde::{Deserialize, Serialize};

use crate::api::State;

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub(crate) enum Phase {
    #[default]
    Open,
    /// It is open, and has been stuck or has had its end undone.
    Troubled,
    /// It is mined, and its kind has never been known.
    Unnamed,
    Mined,
    Failed,
    Cancelled,
}

/// What an event's state does not say.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) enum Remark {
    /// The item is mined, and its kind can't be told yet.
    Unnamed,
    /// It has just become stuck.
    Stuck,
    /// It reads as open, but nothing has undone its end.
    StillEnded,
}

/// An event's part in the course of its item.
#[derive(Clone, Copy, Debug, Default)]
pub(crate) struct Turn {
    pub before: Phase,
    pub is_stuck: bool,
}

#[derive(Clone, Copy, Debug, Default)]
pub(crate) struct Course {
    pub phase: Phase,
    /// Its kind has been known. A fork that has its block searched again can't change that kind.
    pub is_named: bool,
    /// It goes with the next event.
    pub remark: Option<Remark>,
}

impl Course {
    pub fn phase_after(&self, state: State, remark: Option<Remark>) -> Phase {
        match (state, remark) {
            (State::Confirmed | State::Final, Some(Remark::Unnamed)) => Phase::Unnamed,
            (State::Confirmed | State::Final, _) => Phase::Mined,
            (State::Conflicted, _) => Phase::Failed,
            (State::Cancelled, _) => Phase::Cancelled,
            (_, Some(Remark::StillEnded)) => self.phase,
            (_, None) if self.phase == Phase::Open => Phase::Open,
            _ => Phase::Troubled,
        }
    }

    pub fn advance(&mut self, state: State) -> Turn {
        let (before, remark) = (self.phase, self.remark.take());
        self.phase = self.phase_after(state, remark);
        self.is_named |= self.phase == Phase::Mined;
        Turn { before, is_stuck: remark == Some(Remark::Stuck) }
    }
}
