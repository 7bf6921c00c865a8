//! What passes between two hosts.

use kestrel_protocol::{Message, PeerId, Transport};

use super::UdpEnd;
use crate::engine::{HostId, Nanos};
use crate::line::HANDSHAKE_BYTES;
use crate::world::SECOND;

/// QUIC pads its first datagrams.
const QUIC_HANDSHAKE_BYTES: u64 = 1_200;

/// One end of a connection. `run` tells a host's processes apart.
#[derive(Clone, Copy, Debug)]
pub struct End {
    pub(super) host: HostId,
    pub(super) run: u32,
    pub(super) peer: PeerId,
    pub(super) transport: Transport,
}

impl End {
    /// How long its keep-alives take to find that the other end has gone without a word.
    pub(super) fn dead_after(&self) -> Nanos {
        match self.transport {
            Transport::Tcp => 30 * SECOND,
            Transport::Quic => 20 * SECOND,
        }
    }
}

#[derive(Debug)]
pub enum Packet {
    /// Stands for the whole exchange up to the client's TLS hello.
    Open {
        from: End,
        /// Whether the caller tries QUIC alone, and so gets no reset where no process runs.
        is_punched: bool,
        /// Whether it tries QUIC and then TCP.
        is_raced: bool,
        /// How long the callee has ignored its SYNs.
        ignored_for: Nanos,
    },
    Opened {
        to: End,
        from: End,
    },
    Data {
        to: End,
        message: Message,
        bytes: u32,
    },
    Reset {
        to: End,
        /// If not, it stands for the receiver's own time-out.
        is_heard: bool,
    },
    /// A datagram for a responder.
    Question {
        from: UdpEnd,
        bytes: Vec<u8>,
    },
    Reply {
        to: UdpEnd,
        from: HostId,
        bytes: Vec<u8>,
    },
}

impl Packet {
    /// Its bytes in the TLS stream, or in the datagram.
    pub fn bytes(&self) -> u64 {
        match self {
            Packet::Open { from, .. } | Packet::Opened { from, .. } => match from.transport {
                Transport::Tcp => HANDSHAKE_BYTES,
                Transport::Quic => QUIC_HANDSHAKE_BYTES,
            },
            Packet::Data { bytes, .. } => (*bytes).into(),
            Packet::Reset { .. } => 0,
            Packet::Question { bytes, .. } | Packet::Reply { bytes, .. } => bytes.len() as u64,
        }
    }

    /// The receiver's name for the connection, if it has one.
    pub(super) fn peer(&self) -> Option<PeerId> {
        match self {
            Packet::Open { .. } | Packet::Question { .. } | Packet::Reply { .. } => None,
            Packet::Opened { to, .. } | Packet::Data { to, .. } | Packet::Reset { to, .. } => {
                Some(to.peer)
            }
        }
    }
}
