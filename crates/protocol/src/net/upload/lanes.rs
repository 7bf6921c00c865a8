//! Which of the upload queues sends next.

/// The queues that share the uplink. The first three hold slices and outlines.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Lane {
    Relays,
    Leaves,
    Visitors,
    Replies,
    History,
}

pub(super) const LANES: [Lane; 5] =
    [Lane::Relays, Lane::Leaves, Lane::Visitors, Lane::Replies, Lane::History];
/// So many of the lanes go first, in their order. The others take turns.
pub(super) const PRIORITY_LANES: usize = 2;

/// Shares the uplink by bytes. With a message for each turn, every short reply would wait for a whole
/// part of history, and a full line would carry under a hundred replies a second.
#[derive(Default)]
pub(super) struct Turns {
    /// How many bytes each lane is ahead. An idle lane saves nothing up.
    leads: [usize; LANES.len()],
}

impl Turns {
    /// The lanes, beginning with the one whose turn it is.
    pub fn order(&self) -> [Lane; LANES.len()] {
        let mut lanes = LANES;
        lanes.sort_by_key(|lane| self.leads[*lane as usize]);
        lanes
    }

    pub fn on_sent(&mut self, lane: Lane, bytes: usize) {
        let level = self.leads[lane as usize];
        self.leads = self.leads.map(|lead| lead.saturating_sub(level));
        self.leads[lane as usize] = bytes;
    }
}
