//! Finds out for one order which makers are there, so that it waits for all the absent ones at once.
//!
//! Nothing of this outlasts the order. The silence may be the taker's own outage, which must not hide
//! the best makers from its next order.

use std::collections::BTreeMap;
use std::task::Poll;
use std::time::Duration;

use super::Turn;
use super::line::MakerCall;
use crate::message::Request;
use crate::{Fill, Source, Stall};

/// There is one ping for each sheet, since any sheet can name another maker's key.
#[derive(Default)]
pub(super) struct RollCall(BTreeMap<bitcoin::OutPoint, Ping>);

enum Ping {
    Open { call: Box<MakerCall>, stall: Stall, began: Duration },
    Ended { is_answered: bool },
}

impl Ping {
    fn begin(turn: &mut Turn, stall: Stall) -> Self {
        Self::Open {
            call: MakerCall::begin(turn, &stall, &Request::Ping).into(),
            stall,
            began: turn.now(),
        }
    }

    fn poll(&mut self, turn: &mut Turn) -> Poll<bool> {
        loop {
            *self = match self {
                Self::Ended { is_answered } => return Poll::Ready(*is_answered),
                Self::Open { call, stall, began } => match std::task::ready!(call.poll(turn)) {
                    // A node that was paused has let its own time-out pass.
                    None if turn.was_paused_after(*began) => Self::begin(turn, stall.clone()),
                    reply => Self::Ended { is_answered: reply.is_some() },
                },
            }
        }
    }
}

impl RollCall {
    /// Pings the maker of a live row, and says whether that is the first time.
    pub fn call(&mut self, turn: &mut Turn, fill: &Fill) -> bool {
        let Source::Live(stall) = &fill.source else { return false };
        let is_new = !self.0.contains_key(&fill.row.outpoint);
        self.0.entry(fill.row.outpoint).or_insert_with(|| Ping::begin(turn, stall.clone()));
        is_new
    }

    /// Call this in every turn, or the open pings are given up.
    pub fn poll(&mut self, turn: &mut Turn) {
        self.0.values_mut().for_each(|ping| _ = ping.poll(turn));
    }

    /// Whether the maker of a row was pinged and has not answered.
    pub fn is_absent(&mut self, turn: &mut Turn, fill: &Fill) -> Poll<bool> {
        let Some(ping) = self.0.get_mut(&fill.row.outpoint) else { return Poll::Ready(false) };
        ping.poll(turn).map(|is_answered| !is_answered)
    }
}
