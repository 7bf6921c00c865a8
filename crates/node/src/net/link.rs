//! One connection: frames in, and a queue of frames out. A frame is a 4-byte big-endian length and a message.
//!
//! Neither half has a task or a timer. The owner polls them, and asks now and then whether one has stalled.

use std::io;
use std::pin::Pin;
use std::task::{Context, Poll, ready};

use kestrel_protocol::Message;
use kestrel_protocol::limits::MAX_MESSAGE_BYTES;
use tokio::io::{AsyncBufRead, AsyncWrite};
use tokio::time::Instant;

use crate::limits::{LINGER, OUTBOX_BYTES, SMALL_FRAME_BYTES, STALL_TIMEOUT};

const LENGTH_BYTES: usize = 4;

/// Cuts a stream into messages.
#[derive(Default)]
pub struct Inbox {
    unfinished: Unfinished,
}

/// A frame of which only a part has come.
#[derive(Default)]
struct Unfinished {
    bytes: Vec<u8>,
    noticed_at: Option<Instant>,
}

impl Inbox {
    /// The bytes that it holds of an unfinished frame.
    pub fn buffered(&self) -> usize {
        self.unfinished.bytes.len()
    }

    /// The next message, and the length of its frame. The end of the stream is an error.
    pub fn poll_frame(
        &mut self,
        stream: &mut (impl AsyncBufRead + Unpin),
        cx: &mut Context,
    ) -> Poll<io::Result<(Message, usize)>> {
        let mut stream = Pin::new(stream);
        loop {
            let bytes = &mut self.unfinished.bytes;
            let wanted = match frame_len(bytes)? {
                Some(len) if len == bytes.len() => {
                    return Poll::Ready(decode(&std::mem::take(&mut self.unfinished).bytes));
                }
                Some(len) => len,
                None => LENGTH_BYTES,
            };
            let chunk = ready!(stream.as_mut().poll_fill_buf(cx))?;
            if chunk.is_empty() {
                return Poll::Ready(Err(io::ErrorKind::UnexpectedEof.into()));
            }
            // Most frames lie in one TLS record, and are read where they are.
            if bytes.is_empty()
                && let Some(frame) = frame_len(chunk)?.and_then(|len| chunk.get(..len))
            {
                let (decoded, len) = (decode(frame), frame.len());
                stream.consume(len);
                return Poll::Ready(decoded);
            }
            // Beyond a small frame, memory is spent only on bytes that have come.
            bytes.reserve(wanted.min(SMALL_FRAME_BYTES).saturating_sub(bytes.len()));
            let taken = chunk.len().min(wanted - bytes.len());
            bytes.extend_from_slice(&chunk[..taken]);
            stream.as_mut().consume(taken);
        }
    }

    /// Whether one frame has been unfinished for too long. The time counts from the first call that saw it.
    pub fn has_stalled(&mut self, now: Instant) -> bool {
        let Unfinished { bytes, noticed_at, .. } = &mut self.unfinished;
        !bytes.is_empty() && now >= *noticed_at.get_or_insert(now) + STALL_TIMEOUT
    }
}

/// The length of the frame that `bytes` begin, if they are enough to tell.
fn frame_len(bytes: &[u8]) -> io::Result<Option<usize>> {
    match bytes.first_chunk().map(|length| u32::from_be_bytes(*length) as usize) {
        Some(size) if size > MAX_MESSAGE_BYTES => Err(io::Error::new(
            io::ErrorKind::InvalidData,
            format!("a frame of {size} bytes is too long"),
        )),
        size => Ok(size.map(|size| LENGTH_BYTES + size)),
    }
}

fn decode(frame: &[u8]) -> io::Result<(Message, usize)> {
    match Message::decode(&frame[LENGTH_BYTES..]) {
        Ok(message) => Ok((message, frame.len())),
        Err(error) => Err(io::Error::new(io::ErrorKind::InvalidData, error)),
    }
}

/// Frames that wait for the socket. All that gather during one turn of the driver leave in one write.
#[derive(Default)]
pub struct Outbox {
    queued: Batch,
    sending: Batch,
    closed_at: Option<Instant>,
    ended: bool,
}

#[derive(Default)]
struct Batch {
    bytes: Vec<u8>,
    /// How many of the frames want confirmation.
    confirms: usize,
    taken: usize,
    /// When the socket was first seen to take no more.
    noticed_at: Option<Instant>,
}

impl Outbox {
    /// Returns the frame's length, or `None` if the peer has stopped reading and should be dropped.
    pub fn push(&mut self, message: &Message, confirm: bool) -> Option<usize> {
        let Batch { bytes, confirms, .. } = &mut self.queued;
        let start = bytes.len();
        if start > OUTBOX_BYTES {
            return None;
        }
        let length = message.wire_len();
        bytes.reserve(LENGTH_BYTES + length);
        bytes.extend_from_slice(&u32::try_from(length).ok()?.to_be_bytes());
        message.encode(bytes);
        *confirms += usize::from(confirm);
        Some(bytes.len() - start)
    }

    /// The bytes that it holds for the socket.
    pub fn buffered(&self) -> usize {
        self.queued.bytes.len() + self.sending.bytes.len()
    }

    /// Ends the stream after what is queued.
    pub fn close(&mut self) {
        self.closed_at.get_or_insert_with(Instant::now);
    }

    pub fn is_closed(&self) -> bool {
        self.closed_at.is_some()
    }

    /// Whether no frame has been queued since the last batch set out.
    pub fn is_empty(&self) -> bool {
        self.queued.bytes.is_empty()
    }

    /// Ready once the stream has taken everything. It calls `flushed` for each frame that wanted confirmation.
    pub fn poll_send(
        &mut self,
        stream: &mut (impl AsyncWrite + Unpin),
        cx: &mut Context,
        mut flushed: impl FnMut(),
    ) -> Poll<io::Result<()>> {
        let mut stream = Pin::new(stream);
        loop {
            // Taking the buffers leaves an idle connection with none.
            if self.sending.bytes.is_empty() {
                if self.is_empty() {
                    break;
                }
                self.sending = std::mem::take(&mut self.queued);
            }
            let batch = &mut self.sending;
            while batch.taken < batch.bytes.len() {
                match ready!(stream.as_mut().poll_write(cx, &batch.bytes[batch.taken..]))? {
                    0 => return Poll::Ready(Err(io::ErrorKind::WriteZero.into())),
                    taken => (batch.taken, batch.noticed_at) = (batch.taken + taken, None),
                }
            }
            ready!(stream.as_mut().poll_flush(cx))?;
            (0..std::mem::take(batch).confirms).for_each(|_| flushed());
        }
        if self.is_closed() && !self.ended {
            ready!(stream.poll_shutdown(cx))?;
            self.ended = true;
        }
        Poll::Ready(Ok(()))
    }

    /// Whether the socket has taken nothing for too long, or the time to finish after a close is over.
    pub fn has_stalled(&mut self, now: Instant) -> bool {
        let Batch { bytes, noticed_at, .. } = &mut self.sending;
        !bytes.is_empty() && now >= *noticed_at.get_or_insert(now) + STALL_TIMEOUT
            || self.closed_at.is_some_and(|at| now >= at + LINGER)
    }
}

#[cfg(test)]
mod tests {
    use std::future::poll_fn;
    use std::task::Waker;

    use kestrel_protocol::Service;
    use tokio::io::{AsyncWriteExt, BufReader, duplex};

    use super::*;

    fn note(bytes: usize) -> Message {
        Message::Tell { service: Service::Market, body: vec![7; bytes].into() }
    }

    fn idle() -> Context<'static> {
        Context::from_waker(Waker::noop())
    }

    fn frame(message: &Message) -> Vec<u8> {
        let mut outbox = Outbox::default();
        outbox.push(message, false).unwrap();
        outbox.queued.bytes
    }

    #[tokio::test]
    async fn queued_frames_arrive_in_order_even_after_a_close() {
        // Pipes that split the length, that split only large frames, and that split nothing.
        for pipe_bytes in [3, 1_000, 1 << 20] {
            let (mut near, far) = duplex(pipe_bytes);
            let sent = [note(0), note(SMALL_FRAME_BYTES * 3), Message::GetPeers];
            let mut outbox = Outbox::default();
            for (index, message) in sent.iter().enumerate() {
                outbox.push(message, index > 0).unwrap();
            }
            outbox.close();

            let (mut flushed, mut received) = (0, Vec::new());
            let (mut inbox, mut far) = (Inbox::default(), BufReader::new(far));
            let receive = async {
                loop {
                    match poll_fn(|cx| inbox.poll_frame(&mut far, cx)).await {
                        Ok((message, _)) => received.push(message),
                        Err(error) => return error.kind(),
                    }
                }
            };
            let send = poll_fn(|cx| outbox.poll_send(&mut near, cx, || flushed += 1));
            let (all_sent, end) = tokio::join!(send, receive);
            all_sent.unwrap();
            assert_eq!((&received[..], end), (&sent[..], io::ErrorKind::UnexpectedEof));
            assert_eq!(flushed, 2);
            assert_eq!((inbox.buffered(), outbox.buffered()), (0, 0));
        }
    }

    #[test]
    fn a_later_releases_additions_leave_the_next_frame_whole() {
        let stream =
            [&[0, 0, 0, 2, 0x7f, 5][..], &[0, 0, 0, 3, 1, 9, 5], &frame(&note(1))].concat();
        let (mut inbox, mut bytes) = (Inbox::default(), &stream[..]);
        for message in [Message::Unknown, Message::WrongVersion { speaks: 9 }, note(1)] {
            let polled = inbox.poll_frame(&mut bytes, &mut idle());
            assert_eq!(polled.map(|frame| frame.unwrap().0), Poll::Ready(message));
        }
    }

    #[test]
    fn bad_frames_end_the_connection() {
        // Too long, a message without its fields, an unfinished number, and empty.
        for mut bytes in [&[0xff; 4][..], &[0, 0, 0, 1, 3], &[0, 0, 0, 1, 0x80], &[0; 4]] {
            let polled = Inbox::default().poll_frame(&mut bytes, &mut idle());
            let kind = polled.map(|frame| frame.unwrap_err().kind());
            assert_eq!(kind, Poll::Ready(io::ErrorKind::InvalidData));
        }
    }

    #[tokio::test]
    async fn a_frame_that_trickles_in_stalls_and_an_idle_connection_does_not() {
        let (near, mut far) = duplex(64);
        let (mut inbox, mut near, start) = (Inbox::default(), BufReader::new(near), Instant::now());
        assert!(!inbox.has_stalled(start) && !inbox.has_stalled(start + STALL_TIMEOUT));
        for (bytes, after, stalled) in [(&[0, 0, 0, 9, 1][..], 0, false), (&[1], 1, true)] {
            far.write_all(bytes).await.unwrap();
            assert!(inbox.poll_frame(&mut near, &mut idle()).is_pending());
            assert_eq!(inbox.has_stalled(start + STALL_TIMEOUT * (2 + after)), stalled);
        }
    }

    #[test]
    fn a_large_frame_takes_memory_only_as_its_bytes_come() {
        let (bytes, mut inbox) = (frame(&note(MAX_MESSAGE_BYTES / 2)), Inbox::default());
        assert!(inbox.poll_frame(&mut &bytes[..100], &mut idle()).is_ready());
        assert_eq!(inbox.buffered(), 100);
        assert!(inbox.unfinished.bytes.capacity() <= 2 * SMALL_FRAME_BYTES);
    }

    #[tokio::test]
    async fn a_peer_that_takes_nothing_stalls_and_a_closed_one_lingers_briefly() {
        let ((mut near, _far), mut outbox) = (duplex(64), Outbox::default());
        outbox.push(&note(1_000), false).unwrap();
        assert!(outbox.poll_send(&mut near, &mut idle(), || ()).is_pending());
        let start = Instant::now();
        assert!(!outbox.has_stalled(start) && !outbox.has_stalled(start + STALL_TIMEOUT / 2));
        assert!(outbox.has_stalled(start + STALL_TIMEOUT));

        let mut outbox = Outbox::default();
        outbox.close();
        assert!(!outbox.has_stalled(start) && outbox.has_stalled(Instant::now() + LINGER));
    }

    #[test]
    fn a_peer_that_does_not_read_cannot_grow_the_queue() {
        let mut outbox = Outbox::default();
        let taken: usize =
            std::iter::from_fn(|| outbox.push(&note(1 << 20), false)).take(100).sum();
        assert!(taken < OUTBOX_BYTES + (2 << 20));
    }
}
