//! One connection: frames in, and a queue of frames out. A frame is a 4-byte big-endian length and a message.

use std::cell::{Cell, RefCell};
use std::io;

use kestrel_protocol::Message;
use kestrel_protocol::limits::MAX_MESSAGE_BYTES;
use tokio::io::{AsyncRead, AsyncReadExt, AsyncWrite, AsyncWriteExt};
use tokio::sync::{Notify, Semaphore};
use tokio::time::timeout;

use crate::limits::{LINGER, OUTBOX_BYTES, SMALL_FRAME_BYTES, STALL_TIMEOUT};

const LENGTH_BYTES: usize = 4;

/// What a connection tells its owner.
pub enum News {
    Received {
        message: Message,
        bytes: usize,
    },
    /// The socket has taken a message that was queued with `confirm`.
    Flushed,
}

/// Frames that wait for the socket. All that gather during one turn of the driver leave in one write.
#[derive(Default)]
pub struct Outbox {
    queued: RefCell<Batch>,
    closing: Cell<bool>,
    filled: Notify,
    closed: Notify,
}

#[derive(Default)]
struct Batch {
    bytes: Vec<u8>,
    /// How many of the frames want confirmation.
    confirms: usize,
}

impl Outbox {
    /// Returns the frame's length, or `None` if the peer has stopped reading and should be dropped.
    pub fn push(&self, message: &Message, confirm: bool) -> Option<usize> {
        let Batch { bytes, confirms } = &mut *self.queued.borrow_mut();
        let start = bytes.len();
        if start > OUTBOX_BYTES {
            return None;
        }
        let length = message.wire_len();
        bytes.reserve(LENGTH_BYTES + length);
        bytes.extend_from_slice(&u32::try_from(length).ok()?.to_be_bytes());
        message.encode(bytes);
        *confirms += usize::from(confirm);
        self.filled.notify_one();
        Some(bytes.len() - start)
    }

    pub fn close(&self) {
        self.closing.set(true);
        self.filled.notify_one();
        self.closed.notify_one();
    }

    /// Resolves once [`Outbox::close`] has been called.
    pub async fn closed(&self) {
        while !self.closing.get() {
            self.closed.notified().await;
        }
    }
}

/// Carries frames both ways until either side closes. Large frames take their memory from `budget`, if given.
pub async fn run(
    stream: impl AsyncRead + AsyncWrite,
    outbox: &Outbox,
    budget: Option<&Semaphore>,
    tell: impl Fn(News),
) -> io::Result<()> {
    let (reader, writer) = tokio::io::split(stream);
    let linger = async {
        outbox.closed().await;
        tokio::time::sleep(LINGER).await;
    };
    tokio::select! {
        biased;
        Err(error) = write(writer, outbox, &tell) => Err(error),
        // Reading goes on after a close: unread bytes would reset the connection, and could lose the last reply.
        Err(error) = read(reader, budget, &tell) => Err(error),
        () = linger => Ok(()),
    }
}

async fn read(
    mut reader: impl AsyncRead + Unpin,
    budget: Option<&Semaphore>,
    tell: &impl Fn(News),
) -> io::Result<()> {
    loop {
        let length = reader.read_u32().await?;
        let size = length as usize;
        if size > MAX_MESSAGE_BYTES {
            return Err(io::Error::new(
                io::ErrorKind::InvalidData,
                format!("a frame of {size} bytes is too long"),
            ));
        }
        let body = async {
            let _room = match budget {
                Some(budget) if size > SMALL_FRAME_BYTES => budget.acquire_many(length).await.ok(),
                _ => None,
            };
            // Beyond a small frame, memory is spent only on bytes that have come.
            let mut body = Vec::with_capacity(size.min(SMALL_FRAME_BYTES));
            while body.len() < size {
                let missing = size - body.len();
                if (&mut reader).take(missing as u64).read_buf(&mut body).await? == 0 {
                    return Err(io::Error::from(io::ErrorKind::UnexpectedEof));
                }
            }
            Message::decode(&body)
                .map_err(|error| io::Error::new(io::ErrorKind::InvalidData, error))
        };
        let message = timeout(STALL_TIMEOUT, body).await??;
        tell(News::Received { message, bytes: LENGTH_BYTES + size });
        // Frames that TLS has already buffered need no system call, so nothing else would make a flood yield.
        tokio::task::coop::consume_budget().await;
    }
}

async fn write(
    mut writer: impl AsyncWrite + Unpin,
    outbox: &Outbox,
    tell: &impl Fn(News),
) -> io::Result<()> {
    loop {
        // Taking the buffer leaves an idle connection with none.
        let Batch { bytes, confirms } = outbox.queued.take();
        if !bytes.is_empty() {
            let mut rest = &bytes[..];
            while !rest.is_empty() {
                match timeout(STALL_TIMEOUT, writer.write(rest)).await?? {
                    0 => return Err(io::ErrorKind::WriteZero.into()),
                    taken => rest = &rest[taken..],
                }
            }
            timeout(STALL_TIMEOUT, writer.flush()).await??;
            (0..confirms).for_each(|_| tell(News::Flushed));
        } else if outbox.closing.get() {
            return writer.shutdown().await;
        } else {
            outbox.filled.notified().await;
        }
    }
}

#[cfg(test)]
mod tests {
    use kestrel_protocol::Service;
    use tokio::io::duplex;

    use super::*;

    fn note(bytes: usize) -> Message {
        Message::Tell { service: Service::Market, body: vec![7; bytes].into() }
    }

    #[tokio::test]
    async fn queued_frames_arrive_in_order_even_after_a_close() {
        let (near, far) = duplex(1_000);
        let sent = [note(0), note(SMALL_FRAME_BYTES * 3), Message::GetPeers];
        let (sender, receiver) = (Outbox::default(), Outbox::default());
        for (index, message) in sent.iter().enumerate() {
            sender.push(message, index > 0).unwrap();
        }
        sender.close();

        let (flushed, received) = (Cell::new(0), RefCell::new(Vec::new()));
        let budget = Semaphore::new(MAX_MESSAGE_BYTES);
        let keep = |news| {
            if let News::Received { message, .. } = news {
                received.borrow_mut().push(message);
            }
        };
        let _ = tokio::join!(
            run(near, &sender, None, |_| flushed.set(flushed.get() + 1)),
            run(far, &receiver, Some(&budget), keep)
        );
        assert_eq!(received.into_inner(), sent);
        assert_eq!(flushed.get(), 2);
        assert_eq!(budget.available_permits(), MAX_MESSAGE_BYTES);
    }

    #[tokio::test(start_paused = true)]
    async fn bad_frames_end_the_connection() {
        let cases: [(&[u8], _); 3] = [
            (&[0xff; 4], io::ErrorKind::InvalidData),
            (&[0, 0, 0, 1, 0x7f], io::ErrorKind::InvalidData),
            (&[0, 0, 0, 9, 1], io::ErrorKind::TimedOut),
        ];
        for (bytes, kind) in cases {
            let (near, mut far) = duplex(64);
            far.write_all(bytes).await.unwrap();
            let error = run(near, &Outbox::default(), None, |_| panic!("nothing is whole"))
                .await
                .unwrap_err();
            assert_eq!(error.kind(), kind, "{bytes:?}");
        }
    }

    #[test]
    fn a_peer_that_does_not_read_cannot_grow_the_queue() {
        let outbox = Outbox::default();
        let taken: usize =
            std::iter::from_fn(|| outbox.push(&note(1 << 20), false)).take(100).sum();
        assert!(taken < OUTBOX_BYTES + (2 << 20));
    }
}
