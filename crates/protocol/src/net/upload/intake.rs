//! Cuts long answers to suit each client's line.

use crate::limits::{CONFIRM_BYTES, LEAST_PART_BYTES, PIECES_PER_CONFIRMATION, PIECES_PER_SECOND};
use crate::outbox::{Outbox, Recent};

/// What a client has lately been sent. That follows its line, since it asks for more only as answers come.
#[derive(Default)]
pub(super) struct Intake(Recent);

impl Intake {
    pub fn on_sent(&mut self, out: &Outbox, bytes: usize) {
        self.0.add(out.now, bytes as u64);
    }

    /// A client sees a peer's progress only in whole pieces, so the first are short.
    pub fn piece_bytes(&self, out: &Outbox) -> usize {
        let suited = self.0.most(out.now) as usize / PIECES_PER_SECOND;
        suited.min(out.uplink.part_bytes(out.lateness)).max(LEAST_PART_BYTES)
    }

    /// Few pieces wait in the socket, so that a heartbeat or a cancellation passes the rest.
    pub fn confirm_bytes(&self, out: &Outbox) -> usize {
        let suited = (self.0.most(out.now) as usize / PIECES_PER_SECOND).max(LEAST_PART_BYTES);
        (suited * PIECES_PER_CONFIRMATION).min(CONFIRM_BYTES)
    }
}
