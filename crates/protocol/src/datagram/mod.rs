//! A nonce in one datagram, and a signed answer in another. `docs/spec/datagrams.md` gives the bytes and the rules.

mod responder;
mod shares;

use std::net::SocketAddr;

use kestrel_chain::BlockId;
use serde::{Deserialize, Serialize};

pub use self::responder::{Asker, Briefing, Questioned, Reply, Responder, Word, lacked_headers};
use crate::limits::{ANSWER_HEADERS, DATAGRAM_BYTES, MAX_REFERRALS, QUESTION_BYTES};
use crate::{
    LinkedHeaders, MonitorId, NetworkId, Nonce, ProviderId, SignedReport, Statement, VERSION,
};

/// First bytes. QUIC shares the port, and sets the bit `0x40` in every one of its own.
const QUESTION: u8 = 0x21;
const ANSWER: u8 = 0x22;
const COOKIE: u8 = 0x23;
const REGISTRATION: u8 = 0x24;

/// Begins the nonce of every answer. A provider signs no such nonce for a `Hello`, or a caller could have it
/// vouch for remarks of the caller's own.
const BOUND_NONCE: [u8; 3] = *b"udp";

/// Shows that its bearer receives at its IP address.
pub type Cookie = [u8; 8];

/// The first half of a question's nonce. Only a host that has seen the question can name it.
pub type Tag = [u8; 8];

/// A host that the roster lists.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub enum Listed {
    Provider(ProviderId),
    Monitor(MonitorId),
}

/// Names one of a node's short-lived UDP sockets, and is never used again.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct SocketId(pub u64);

#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Datagram {
    Question(Question),
    Answer(Box<Answer>),
    /// In place of an answer. It is unsigned, and smaller than the question.
    Cookie {
        tag: Tag,
        cookie: Cookie,
    },
    Registration(Registration),
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Question {
    pub network: NetworkId,
    pub nonce: Nonce,
    pub cookie: Option<Cookie>,
    /// A provider must ask its full node for the tip before it answers.
    pub waits: bool,
    pub known: KnownBlocks,
}

/// Blocks whose headers the asker has: its own best, and the last that it has seen this provider sign.
pub type KnownBlocks = [Option<BlockId>; 2];

/// A node asks a provider to call it at this TCP port, and to list it if it answers. There is no reply.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Registration {
    pub cookie: Cookie,
    pub port: u16,
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Answer {
    pub tag: Tag,
    /// A statement travels without its nonce, which [`Answer::nonce`] gives.
    pub signed: Signed,
    pub remarks: Remarks,
    /// The hash of the remarks' bytes, with any that a later release has added.
    remarks_hash: blake3::Hash,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Signed {
    Statement(Statement),
    Report(SignedReport),
}

/// What a host tells one asker, beside what it tells everyone.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Remarks {
    pub roster_number: u32,
    /// From the question's arrival to the time in the statement. It is negative for an older word.
    pub held_ms: i32,
    pub seen: SocketAddr,
    pub cookie: Cookie,
    /// Dialable relays to try.
    pub referrals: Vec<SocketAddr>,
    pub invites: Option<Invitees>,
    /// The provider knows few relays, so every node that listens should register.
    pub wants_relays: bool,
    /// A heavier header that its full node lacks. A visit gets it.
    pub unfollowed: Option<BlockId>,
    /// From one of the asker's [`KnownBlocks`] to the signed one, if they are few.
    pub headers: LinkedHeaders,
}

/// Whom a provider asks to visit it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Invitees {
    Relays,
    Anyone,
}

/// The hash of a question's whole datagram.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct QuestionHash(blake3::Hash);

impl QuestionHash {
    pub fn of(datagram: &[u8]) -> Self {
        Self(blake3::hash(datagram))
    }

    /// By signing this, a host signs the question and its remarks too.
    fn bind(self, remarks: blake3::Hash) -> Nonce {
        let hash = blake3::keyed_hash(self.0.as_bytes(), remarks.as_bytes());
        std::array::from_fn(|at| BOUND_NONCE.get(at).copied().unwrap_or(hash.as_bytes()[at]))
    }
}

pub(crate) fn is_bound(nonce: &Nonce) -> bool {
    nonce.starts_with(&BOUND_NONCE)
}

fn encode(kind: u8, fields: &impl Serialize) -> Vec<u8> {
    let mut bytes = Vec::with_capacity(2 * QUESTION_BYTES);
    bytes.push(kind);
    postcard::to_extend(fields, bytes).expect("a vector takes any datagram")
}

impl Question {
    pub fn tag(&self) -> Tag {
        std::array::from_fn(|at| self.nonce[at])
    }

    pub fn encode(&self) -> Vec<u8> {
        let mut bytes = encode(QUESTION, &(VERSION, self));
        bytes.resize(QUESTION_BYTES, 0);
        bytes
    }
}

impl Registration {
    pub fn encode(&self) -> Vec<u8> {
        encode(REGISTRATION, self)
    }
}

impl Answer {
    /// The datagram that answers a question. `sign` is given the nonce to sign.
    pub fn encode(
        (tag, question): (Tag, QuestionHash),
        remarks: &Remarks,
        sign: impl FnOnce(Nonce) -> Signed,
    ) -> Vec<u8> {
        let remarks = postcard::to_stdvec(remarks).expect("a vector takes any remarks");
        let mut signed = sign(question.bind(blake3::hash(&remarks)));
        if let Signed::Statement(statement) = &mut signed {
            statement.claim.nonce = None;
        }
        let mut bytes = encode(ANSWER, &(tag, signed));
        bytes.extend(remarks);
        bytes
    }

    /// The nonce that the host has signed, if this answers that question.
    pub fn nonce(&self, question: QuestionHash) -> Nonce {
        question.bind(self.remarks_hash)
    }
}

impl Datagram {
    /// Tells these from QUIC's.
    pub fn is_one(bytes: &[u8]) -> bool {
        matches!(bytes.first(), Some(QUESTION..=REGISTRATION))
    }

    pub fn encode_cookie(tag: Tag, cookie: Cookie) -> Vec<u8> {
        encode(COOKIE, &(tag, cookie))
    }

    /// `None` for bytes that are malformed, or of another version. Those get no reply, so their cause is of no use.
    pub fn decode(bytes: &[u8]) -> Option<Self> {
        let (&kind, fields) = bytes.split_first().filter(|_| bytes.len() <= DATAGRAM_BYTES)?;
        match kind {
            QUESTION if bytes.len() >= QUESTION_BYTES => {
                let (version, question): (u16, _) = postcard::from_bytes(fields).ok()?;
                (version == VERSION).then_some(Self::Question(question))
            }
            ANSWER => {
                let ((tag, signed), rest) = postcard::take_from_bytes(fields).ok()?;
                let remarks: Remarks = postcard::from_bytes(rest).ok()?;
                let is_within_limits = remarks.referrals.len() <= MAX_REFERRALS
                    && remarks.headers.count() <= ANSWER_HEADERS;
                let answer = Answer { tag, signed, remarks, remarks_hash: blake3::hash(rest) };
                is_within_limits.then(|| Self::Answer(Box::new(answer)))
            }
            COOKIE => {
                postcard::from_bytes(fields).ok().map(|(tag, cookie)| Self::Cookie { tag, cookie })
            }
            REGISTRATION => postcard::from_bytes(fields).ok().map(Self::Registration),
            _ => None,
        }
    }
}
