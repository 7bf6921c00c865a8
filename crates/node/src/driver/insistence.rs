//! Keeps a provider's lasting QUIC connections going while its downlink loses most packets.
//!
//! QUIC waits twice as long after each probe that draws no reply, and gives up after a few. That suits a crowd. But
//! these connections are few, however large the fleet, and carry every block to it. So both ends ping at a steady
//! pace while anything is overdue. Any ping that gets through shows what was lost, and starts the time-outs afresh.

use std::time::Duration;

use tokio::time::Instant;

use crate::limits::{ACK_DELAY, KEEP_ALIVE};
use crate::net::Flow;

const PING_GAP: Duration = Duration::from_millis(40);

#[derive(Default)]
pub struct Insistence {
    /// How much had been acknowledged when the present wait began, and when that was.
    wait: Option<(u64, Instant)>,
    pinged_at: Option<Instant>,
}

impl Insistence {
    /// Whether to ping now.
    pub fn review(&mut self, now: Instant, flow: Flow) -> bool {
        self.wait.take_if(|(acknowledged, _)| flow.acknowledged > *acknowledged);
        if flow.acknowledged < flow.written {
            self.wait.get_or_insert((flow.acknowledged, now));
        }
        let is_due = now >= self.deadline(flow);
        self.pinged_at = is_due.then_some(now).or(self.pinged_at);
        is_due
    }

    /// When the next ping is due, unless a reply comes first.
    pub fn deadline(&self, flow: Flow) -> Instant {
        let keep_alive = flow.heard_at + KEEP_ALIVE;
        let since = self.wait.map_or(keep_alive, |(_, since)| since.min(keep_alive));
        let overdue_at = since + flow.round_trip + 2 * ACK_DELAY;
        self.pinged_at.map_or(overdue_at, |at| overdue_at.max(at + PING_GAP))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The pings in 12 s, given the bytes written and acknowledged by each millisecond, and when the peer was heard.
    fn pings(line: fn(u64) -> [u64; 3]) -> usize {
        let (start, mut insistence) = (Instant::now(), Insistence::default());
        let at = |ms| start + Duration::from_millis(ms);
        let is_pinged = |&ms: &u64| {
            let ([written, acknowledged, heard], round_trip) =
                (line(ms), Duration::from_millis(50));
            let heard_at = at(heard);
            let flow = Flow {
                written,
                acknowledged,
                received_by_socket: 0,
                heard_at,
                pinged_at: None,
                round_trip,
            };
            insistence.review(at(ms), flow)
        };
        (0..12_000).filter(is_pinged).count()
    }

    #[test]
    fn only_an_overdue_reply_draws_pings_and_those_keep_their_pace() {
        let within = |ms: u128| ms.div_ceil(PING_GAP.as_millis()) as usize;
        assert_eq!(pings(|ms| [ms + 600, ms, ms]), 0, "a flow that is acknowledged");
        assert_eq!(pings(|ms| [90, 90, ms / 10_050 * 10_050]), 0, "an answered keep-alive");
        assert_eq!(pings(|_| [90, 90, 0]), within(1_900), "a lost keep-alive");
        assert_eq!(pings(|ms| [90, 0, ms]), within(11_900), "lost bytes");
    }
}
