//! Which transport a dial tries first, by what earlier connections on this network have shown.

use std::collections::VecDeque;
use std::net::SocketAddr;

use kestrel_protocol::Transport;
use tokio::time::Instant;

use super::Undelivered;
use crate::limits::TCP_ONLY_ADDRESSES;

/// One callee may have trouble with UDP. Two suggest that the trouble is in this node's own network.
pub(super) const OWN_FAULT_FROM: usize = 2;

#[derive(Default)]
pub struct Fallbacks {
    /// Where TCP has lately beaten QUIC's handshake, oldest first. QUIC needs a round trip less, so it
    /// wins an even race as soon as it works again, and these need not expire.
    won_by_tcp: VecDeque<SocketAddr>,
    /// How many dials TCP has won since QUIC last did.
    in_a_row: usize,
    /// A provider or a monitor has answered a datagram.
    has_datagrams: bool,
    pub undelivered: Undelivered,
}

impl Fallbacks {
    /// The transport that gets a head start, if one does.
    pub fn favourite(&self, now: Instant, address: SocketAddr) -> Option<Transport> {
        if self.undelivered.prefers_tcp(now, address) {
            return Some(Transport::Tcp);
        }
        let is_blocked = self.in_a_row >= OWN_FAULT_FROM || self.won_by_tcp.contains(&address);
        (!is_blocked).then_some(Transport::Quic)
    }

    /// Whether TCP gets through on this network, and UDP has not.
    pub fn has_only_tcp(&self) -> bool {
        !self.has_datagrams && self.in_a_row >= OWN_FAULT_FROM
    }

    pub fn note_winner(&mut self, address: SocketAddr, winner: Transport) {
        self.won_by_tcp.retain(|&known| known != address);
        if winner == Transport::Quic {
            self.in_a_row = 0;
            return;
        }
        self.in_a_row += 1;
        if self.won_by_tcp.len() == TCP_ONLY_ADDRESSES {
            self.won_by_tcp.pop_front();
        }
        self.won_by_tcp.push_back(address);
    }

    pub fn note_datagram(&mut self) {
        self.has_datagrams = true;
    }

    /// TCP alone has reached a provider. If no datagram to any of them has been answered, it has beaten those.
    pub fn note_tcp_visit(&mut self) {
        if !self.has_datagrams {
            self.in_a_row = self.in_a_row.max(OWN_FAULT_FROM);
        }
    }
}

#[cfg(test)]
mod tests {
    use Transport::{Quic, Tcp};

    use super::*;
    use crate::limits::TCP_FIRST_FOR;

    fn hosts() -> [SocketAddr; 3] {
        [1, 2, 3].map(|host| SocketAddr::from(([127, 0, 0, host], 1)))
    }

    #[test]
    fn quic_loses_its_head_start_where_tcp_has_won_until_it_wins_again() {
        let ([first, second, _], now) = (hosts(), Instant::now());
        let mut fallbacks = Fallbacks::default();
        for (address, winner, favourites) in [
            (first, Tcp, [None, Some(Quic), Some(Quic)]),
            (second, Tcp, [None; 3]),
            (second, Quic, [None, Some(Quic), Some(Quic)]),
            (first, Quic, [Some(Quic); 3]),
        ] {
            fallbacks.note_winner(address, winner);
            assert_eq!(hosts().map(|host| fallbacks.favourite(now, host)), favourites);
        }
        (0..1_000).for_each(|port| fallbacks.note_winner((first.ip(), port).into(), Tcp));
        assert_eq!(fallbacks.won_by_tcp.len(), TCP_ONLY_ADDRESSES);
    }

    #[test]
    fn quic_has_no_head_start_where_tcp_reaches_a_provider_and_no_datagram_does() {
        let ([relay, ..], now) = (hosts(), Instant::now());
        let mut fallbacks = Fallbacks::default();
        fallbacks.note_tcp_visit();
        assert_eq!(fallbacks.favourite(now, relay), None);
        fallbacks.note_winner(relay, Quic);
        fallbacks.note_datagram();
        fallbacks.note_tcp_visit();
        assert_eq!(fallbacks.favourite(now, relay), Some(Quic));
    }

    #[test]
    fn tcp_goes_first_for_a_while_where_quic_did_not_deliver_and_everywhere_after_two_hosts() {
        let ([first, second, _], now) = (hosts(), Instant::now());
        let mut fallbacks = Fallbacks::default();
        for (failed, favourites) in
            [(first, [Tcp, Quic, Quic]), (first, [Tcp, Quic, Quic]), (second, [Tcp; 3])]
        {
            fallbacks.undelivered.blame(now, failed);
            assert_eq!(hosts().map(|host| fallbacks.favourite(now, host)), favourites.map(Some));
        }
        assert_eq!(fallbacks.favourite(now + *TCP_FIRST_FOR.start(), first), Some(Quic));
    }
}
