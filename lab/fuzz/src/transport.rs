//! What lies under the messages: TLS, frames, and the Noise channel of live swaps.

use std::future::poll_fn;
use std::io;
use std::net::{IpAddr, Ipv4Addr, SocketAddr};
use std::sync::{Arc, LazyLock};

use ed25519_dalek::Signer as _;
use kestrel_market::channel;
use kestrel_market::message::{Refusal, Reply, Request, decode, encode};
use kestrel_node::parsers::{Inbox, tls};
use kestrel_protocol::Message;
use kestrel_protocol::limits::MAX_MESSAGE_BYTES;
use rustls::sign::{CertifiedKey, Signer, SigningKey};
use rustls::{SignatureAlgorithm, SignatureScheme};
use tokio::io::{AsyncReadExt, AsyncWriteExt, BufReader, duplex, join, sink};

use crate::files::key;
use crate::fixture::{FIXTURE, block_on};
use crate::{Target, machine, market};

const PIPE_BYTES: usize = 1 << 17;
const ADDRESS: SocketAddr = SocketAddr::new(IpAddr::V4(Ipv4Addr::LOCALHOST), 1);

/// A stream that gives these bytes and ends, and takes whatever is written.
fn saying(bytes: &[u8]) -> kestrel_node::Stream {
    Box::new(join(io::Cursor::new(bytes.to_vec()), sink()))
}

async fn call(stream: kestrel_node::Stream, pinned: bool) -> io::Result<()> {
    let pin = pinned.then(|| key().verifying_key().to_bytes());
    tls::connect(stream, ADDRESS, &tls::Keys { pin, own: None }).await.map(drop)
}

async fn answer(stream: kestrel_node::Stream) -> io::Result<()> {
    tls::Identity::new(key()).accept(stream, ADDRESS).await.map(drop)
}

/// All that a true caller and a true provider send each other.
fn handshake() -> Vec<Vec<u8>> {
    let ((caller, near), (far, callee)) = (duplex(PIPE_BYTES), duplex(PIPE_BYTES));
    let ((from_near, to_near), (from_far, to_far)) =
        (tokio::io::split(near), tokio::io::split(far));
    let overhear = async |mut from: tokio::io::ReadHalf<_>, mut to: tokio::io::WriteHalf<_>| {
        let mut heard = Vec::new();
        while let new @ 1.. = from.read_buf(&mut heard).await.unwrap() {
            to.write_all(&heard[heard.len() - new..]).await.unwrap();
        }
        heard
    };
    let (.., up, down) = block_on(async {
        tokio::join!(
            async { call(Box::new(caller), true).await.unwrap() },
            async { answer(Box::new(callee)).await.unwrap() },
            overhear(from_near, to_far),
            overhear(from_far, to_near)
        )
    });
    vec![up, down]
}

/// The bytes as a caller's side of a handshake, and as a callee's. No recording may complete one.
pub const TLS: Target = Target {
    name: "tls",
    run: |data| {
        block_on(async {
            assert!(answer(saying(data)).await.is_err());
            assert!(call(saying(data), false).await.is_err());
        })
    },
    seeds: handshake,
};

/// Signs with the pinned key, and then adds these bytes to the signature or puts them in its place.
#[derive(Clone, Debug)]
struct Forger {
    holds_key: bool,
    extra: Vec<u8>,
}

impl SigningKey for Forger {
    fn choose_scheme(&self, _: &[SignatureScheme]) -> Option<Box<dyn Signer>> {
        Some(Box::new(self.clone()))
    }

    fn algorithm(&self) -> SignatureAlgorithm {
        SignatureAlgorithm::ED25519
    }
}

impl Signer for Forger {
    fn sign(&self, message: &[u8]) -> Result<Vec<u8>, rustls::Error> {
        let true_part = self.holds_key.then(|| key().sign(message).to_vec());
        Ok([true_part.unwrap_or_default(), self.extra.clone()].concat())
    }

    fn scheme(&self) -> SignatureScheme {
        SignatureScheme::ED25519
    }
}

/// The pinned key as RFC 8410 writes it.
fn true_identity() -> Vec<u8> {
    let prefix = b"\x30\x2a\x30\x05\x06\x03\x2b\x65\x70\x03\x21\x00";
    [&prefix[..], key().verifying_key().as_bytes()].concat()
}

/// Either end's key and signature, which travel encrypted, out of reach of [`TLS`]. The input is a
/// byte of flags, the key's length, the key, and the signature.
pub const TLS_IDENTITY: Target = Target {
    name: "tls_identity",
    run: |data| {
        let [flags, length, rest @ ..] = data else { return };
        let (shown, extra) = rest.split_at(rest.len().min((*length).into()));
        let (holds_key, pinned) = (flags & 1 == 1, flags & 2 == 2);
        let forger = Arc::new(Forger { holds_key, extra: extra.to_vec() });
        let certified = CertifiedKey::new(vec![shown.to_vec().into()], forger);
        let (forged, (near, far)) =
            (tls::Identity::showing(certified, [0; 32]), duplex(PIPE_BYTES));
        let (near, far) = (Box::new(near), Box::new(far));
        let is_true = holds_key && extra.is_empty() && shown == true_identity();
        if flags & 4 == 0 {
            let (called, _) =
                block_on(async { tokio::join!(call(near, pinned), forged.accept(far, ADDRESS)) });
            assert_eq!(called.is_ok(), is_true, "{called:?}");
        } else {
            let keys = tls::Keys { pin: None, own: Some(forged) };
            let (_, answered) =
                block_on(async { tokio::join!(tls::connect(near, ADDRESS, &keys), answer(far)) });
            assert_eq!(answered.is_ok(), is_true, "{answered:?}");
        }
    },
    seeds: || {
        let identity = true_identity();
        let seed =
            |flags, extra: &[u8]| [&[flags, identity.len() as u8], &*identity, extra].concat();
        vec![seed(3, &[]), seed(2, &[5; 64]), seed(0, &[5; 64]), seed(5, &[]), seed(4, &[5; 64])]
    },
};

/// A byte for the size of each read, and then a connection's bytes.
pub const FRAMES: Target = Target {
    name: "frames",
    run: |data| {
        let [step, stream @ ..] = data else { return };
        let mut reads = BufReader::with_capacity(1 << (step % 16), stream);
        let (mut inbox, mut received) = (Inbox::default(), Vec::new());
        while let Ok((message, _)) = block_on(poll_fn(|cx| inbox.poll_frame(&mut reads, cx))) {
            received.push(message);
            assert_eq!(inbox.buffered(), 0);
        }
        assert_eq!(received, whole_messages(stream));
        assert!(inbox.buffered() <= stream.len().min(MAX_MESSAGE_BYTES + 4));
    },
    seeds: || {
        let frame = |body: Vec<u8>| [&(body.len() as u32).to_be_bytes()[..], &body].concat();
        let frames = machine::samples(FIXTURE.below_tip(0)).into_iter().flat_map(frame);
        let frames: Vec<u8> = frames.collect();
        [3, 15].map(|step| [&[step], &*frames].concat()).into()
    },
};

/// The messages up to the first frame that is cut short or malformed.
fn whole_messages(mut stream: &[u8]) -> Vec<Message> {
    let next = || {
        let (length, rest) = stream.split_first_chunk()?;
        let body;
        (body, stream) = rest.split_at_checked(u32::from_be_bytes(*length) as usize)?;
        Message::decode(body).ok()
    };
    std::iter::from_fn(next).collect()
}

static MAKER: LazyLock<channel::Key> = LazyLock::new(|| channel::Key::new([1; 32]));

/// The bytes as a sealed request, a sealed reply and a maker's key. If they are a request, it is
/// sealed, and must be read only as it was sent. The first byte says where a host meddles.
pub const NOISE: Target = Target {
    name: "noise",
    run: |data| {
        let [place, rest @ ..] = data else { return };
        let begin = |key: &[u8; 32]| channel::Exchange::begin(key, &market::request(), [2; 32]);
        assert!(MAKER.open(rest, [3; 32]).is_none());
        assert!(begin(&MAKER.public()).unwrap().0.end(rest).is_none());
        let _ = rest.first_chunk().map(begin);

        let Some(request) = decode::<Request>(rest) else { return };
        // Noise refuses a message of over 65,535 bytes.
        let Some((mut taker, sealed)) =
            channel::Exchange::begin(&MAKER.public(), &request, [2; 32])
        else {
            return;
        };
        let mut meddled = sealed.clone();
        meddled[usize::from(*place) % sealed.len()] ^= 0x80;
        assert!(MAKER.open(&meddled, [3; 32]).is_none());
        let (maker, read) = MAKER.open(&sealed, [3; 32]).unwrap();
        assert_eq!(read, request);
        let reply = Reply::Refused(Refusal::Gone);
        assert_eq!(taker.end(&maker.answer(&reply).unwrap()), Some(reply));
    },
    seeds: || {
        let (_, sealed) = channel::Exchange::begin(&[9; 32], &market::request(), [2; 32]).unwrap();
        [encode(&market::request()), sealed, vec![0; 48]].map(|it| [vec![31], it].concat()).into()
    },
};
