//! Lies about where nodes and old history are, and about introductions between them.

use std::net::{Ipv4Addr, SocketAddr};

use kestrel_protocol::limits::MAX_HOLDERS;
use kestrel_protocol::{Message, NodeKey};
use kestrel_scenario::Lie;

use crate::plot::Plot;

/// Liars of one plot name the same false address. No node dials the address that it is said to have,
/// and an introduction keeps its true one, so a real node that believes a liar reaches no stranger.
pub fn rewrite(plot: &Plot, message: &mut Message) {
    match message {
        Message::Welcome(welcome) if plot.tells(Lie::FalseAddress) => {
            let [host, high, low, ..] = plot.hash(welcome.seen.ip().to_string().as_bytes());
            let port = u16::from_be_bytes([high, low]);
            welcome.seen = SocketAddr::from((Ipv4Addr::new(192, 0, 2, host), port));
        }
        Message::Introduction(Some(contact)) | Message::Expect(contact)
            if plot.tells(Lie::FalseIntroductions) =>
        {
            contact.key = NodeKey(plot.hash(&contact.key.0));
        }
        Message::Expecting(has_punched) if plot.tells(Lie::FalseIntroductions) => {
            *has_punched = true
        }
        // Port 0 takes no connections.
        Message::Holders(addresses) if plot.tells(Lie::Withhold) => {
            let nowhere = |host| SocketAddr::from((Ipv4Addr::new(127, 0, 0, host as u8), 0));
            *addresses = (1..=MAX_HOLDERS).map(nowhere).collect();
        }
        _ => {}
    }
}
