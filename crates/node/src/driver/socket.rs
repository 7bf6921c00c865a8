//! One open connection, as the driver's turns see it.

use std::io;
use std::task::{Context, Poll, Waker};

use kestrel_protocol::{Message, Origin};
use tokio::time::Instant;

use crate::limits::{BYTES_PER_TURN, FRAMES_PER_TURN};
use crate::net::Channel;
use crate::net::link::{Inbox, Outbox};

pub struct Socket {
    pub stream: Box<dyn Channel>,
    inbox: Inbox,
    pub outbox: Outbox,
    /// Rings when either direction can go on.
    bell: Waker,
    /// `None` if this node dialled.
    pub caller: Option<Origin>,
}

impl Socket {
    pub fn new(stream: Box<dyn Channel>, bell: Waker, caller: Option<Origin>) -> Self {
        // Frames may have come with the end of the handshake.
        bell.wake_by_ref();
        Self { stream, inbox: Inbox::default(), outbox: Outbox::default(), bell, caller }
    }

    /// The bytes that it holds of frames on their way in and out.
    pub fn buffered(&self) -> usize {
        self.inbox.buffered() + self.outbox.buffered() + self.stream.held()
    }

    pub fn is_mid_frame(&self) -> bool {
        self.inbox.buffered() > 0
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

#[cfg(test)]
mod tests {
    use kestrel_protocol::Service;

    use super::*;
    use crate::driver::bells::Bells;
    use crate::net::tls;
    use crate::net::tls::tests::{ADDRESS, identity};

    /// Two ends of a connection, with the keys 0 and 1.
    async fn pair(bells: &Bells<u8>) -> [Socket; 2] {
        let (near, far) = tokio::io::duplex(1 << 22);
        let (keys, callee) = (tls::Keys::default(), identity(1));
        let (near, far) = tokio::join!(
            tls::connect(Box::new(near), ADDRESS, &keys),
            callee.accept(Box::new(far), ADDRESS)
        );
        [(0, near), (1, far)]
            .map(|(key, end)| Socket::new(end.unwrap().channel, bells.add(key), None))
    }

    #[tokio::test]
    async fn a_flood_is_heard_one_share_at_a_time_until_it_is_over() {
        let large =
            Message::Tell { service: Service::Market, body: vec![7; BYTES_PER_TURN / 2].into() };
        for (message, share) in [(Message::GetPeers, FRAMES_PER_TURN), (large, 2)] {
            let bells = Bells::new();
            let [mut flooder, mut socket] = pair(&bells).await;
            (0..2 * share + 1).for_each(|_| _ = flooder.outbox.push(&message, false));
            let turns = tokio::task::coop::unconstrained(async {
                flooder.send(|| ()).unwrap();
                let mut turns = Vec::new();
                while let Some(key) = bells.next() {
                    if key == 1 {
                        let mut heard = 0;
                        socket.receive(|_, _| heard += 1).unwrap();
                        turns.push(heard);
                    }
                }
                turns
            });
            assert_eq!(turns.await, [share, share, 1]);
        }
    }

    #[tokio::test]
    async fn a_closed_socket_sends_what_was_queued_and_tells_of_nothing() {
        let [mut closed, mut peer] = pair(&Bells::new()).await;
        for socket in [&mut closed, &mut peer] {
            socket.outbox.push(&Message::GetPeers, true).unwrap();
        }
        closed.outbox.close();
        peer.send(|| ()).unwrap();
        closed.receive(|_, _| panic!("it heard a message")).unwrap();
        closed.send(|| panic!("it confirmed a message")).unwrap();

        let mut heard = Vec::new();
        let end = peer.receive(|message, _| heard.push(message)).unwrap_err();
        assert_eq!((heard, end.kind()), (vec![Message::GetPeers], io::ErrorKind::UnexpectedEof));
    }
}
