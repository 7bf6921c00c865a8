//! One open connection, as the driver's turns see it.

use std::io;
use std::task::{Context, Poll, Waker};

use kestrel_protocol::Message;
use tokio::time::Instant;

use crate::limits::{BYTES_PER_TURN, FRAMES_PER_TURN};
use crate::net::link::{Inbox, Outbox};
use crate::net::places::Place;

pub type Stream = tokio_rustls::TlsStream<crate::Stream>;

pub struct Socket {
    stream: Stream,
    inbox: Inbox,
    pub outbox: Outbox,
    /// Rings when either direction can go on.
    bell: Waker,
    /// A caller holds its place until the socket is gone.
    _place: Option<Place>,
}

impl Socket {
    pub fn new(stream: Stream, inbox: Inbox, bell: Waker, place: Option<Place>) -> Self {
        // Frames may have come with the end of the handshake.
        bell.wake_by_ref();
        Self { stream, inbox, outbox: Outbox::default(), bell, _place: place }
    }

    pub fn is_open(&self) -> bool {
        !self.outbox.is_closed()
    }

    /// Gives `hear` one turn's share of messages, each with the length of its frame.
    ///
    /// Reading goes on after a close: unread bytes would reset the connection, and could lose the last reply.
    pub fn receive(&mut self, mut hear: impl FnMut(Message, usize)) -> io::Result<()> {
        let (cx, mut frames, mut bytes) = (&mut Context::from_waker(&self.bell), 0, 0);
        while frames < FRAMES_PER_TURN && bytes < BYTES_PER_TURN {
            let Poll::Ready((message, len)) = self.inbox.poll_frame(&mut self.stream, cx)? else {
                return Ok(());
            };
            (frames, bytes) = (frames + 1, bytes + len);
            if self.is_open() {
                hear(message, len);
            }
        }
        self.bell.wake_by_ref();
        Ok(())
    }

    /// Writes what the socket will take. It calls `flushed` for each frame that wanted confirmation.
    pub fn send(&mut self, mut flushed: impl FnMut()) -> io::Result<()> {
        let (cx, is_open) = (&mut Context::from_waker(&self.bell), self.is_open());
        let sent = self
            .outbox
            .poll_send(&mut self.stream, cx, || is_open.then(&mut flushed).unwrap_or(()));
        if let Poll::Ready(result) = sent { result } else { Ok(()) }
    }

    pub fn has_stalled(&mut self, now: Instant) -> bool {
        self.inbox.has_stalled(now) || self.outbox.has_stalled(now)
    }
}
