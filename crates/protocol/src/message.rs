//! What nodes say to each other. `docs/spec/wire.md` gives the bytes and the rules.

use std::net::SocketAddr;
use std::sync::Arc;

use bytes::Bytes;
use kestrel_chain::{BlockId, Header, Span};
use serde::{Deserialize, Deserializer, Serialize};

use crate::limits::MAX_MESSAGE_BYTES;
use crate::{
    Heights, HeldRuns, MonitorMessage, NetworkId, NodeKey, Nonce, ProviderId, RunId, SignedPast,
    SignedRelease, SliceSet, Statement,
};

/// Peers with another version are refused, and a node that meets only newer ones says "upgrade".
/// New messages, services and final fields need no new version, because older nodes skip them.
pub const VERSION: u16 = 9;
/// The number of [`Message::Hello`] on the wire.
const HELLO: u8 = 0;

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Message {
    /// The dialler's first message.
    Hello(Box<Hello>),
    /// The reply to a `Hello` of another version. Its bytes are the same in every version.
    WrongVersion {
        speaks: u16,
    },
    Welcome(Box<Welcome>),

    /// The sender's best header, with the newest few headers that lead to it, oldest first.
    Tip {
        tip: BlockId,
        headers: Vec<Header>,
    },
    /// Asks for the headers towards `want`, after the first block of `locator` that is on its branch.
    GetHeaders {
        want: BlockId,
        locator: Vec<BlockId>,
    },
    /// Children of `parent`, oldest first. Empty if the sender can't help.
    Headers {
        parent: BlockId,
        #[serde(with = "crate::linked_headers")]
        headers: Vec<Header>,
    },

    /// Sets which statements the sender wants pushed to it.
    Subscribe(Feed),
    Statements(#[serde(with = "crate::statement::runs")] Vec<Arc<Statement>>),

    /// The sender can serve the bundles from height `from` up to `to`, on the branch of `to`.
    Holds {
        from: u32,
        to: BlockId,
    },
    /// `waited_ms` is how long the sender says that it has been catching up.
    GetBundle {
        block: BlockId,
        waited_ms: u32,
    },
    /// One part of a bundle. Parts come in order, and join to its wire form.
    Bundle {
        block: BlockId,
        part: u8,
        parts: u8,
        bytes: Bytes,
    },
    /// The sender won't serve this block's bundle.
    NotHeld {
        block: BlockId,
    },

    /// All the slices of a recent block that the sender has checked.
    Have {
        block: BlockId,
        slices: SliceSet,
    },
    GetSlices {
        block: BlockId,
        slices: SliceSet,
        outline: bool,
        form: Form,
    },
    Outline {
        block: BlockId,
        bytes: Bytes,
    },
    Slice {
        block: BlockId,
        index: u8,
        form: Form,
        bytes: Bytes,
    },

    /// Withdraws a request for one slice, or for the bundle and any push. The reply may still come.
    Cancel {
        block: BlockId,
        slice: Option<u8>,
    },

    /// Between relays: the share of the sender's places that is taken, in percent.
    Load(u8),
    /// A relay asks a leaf to take this less busy one in its place.
    Move(SocketAddr),
    /// Asks for the outline and these slices of a block just announced, each as soon as it is held.
    Push {
        block: BlockId,
        slices: SliceSet,
        outline: bool,
        form: Form,
    },
    GetPeers,
    Peers(Vec<SocketAddr>),

    Ask {
        call: u64,
        service: Service,
        body: Bytes,
        /// How many bytes of the answer may be sent before a `More`. `None` asks for it in one message.
        #[serde(deserialize_with = "added_field")]
        window: Option<u32>,
    },
    /// `None` if the sender does not offer the service, is too busy, or has given up an answer in parts.
    Answer {
        call: u64,
        body: Option<Bytes>,
    },
    Tell {
        service: Service,
        body: Bytes,
    },

    /// The sender won't serve the slices or the outline that were asked of this block.
    NoSlices {
        block: BlockId,
    },

    /// Replaces what a member said of itself in its `Hello`.
    Profile(Profile),
    /// Asks to be introduced to a relay that is behind a router.
    GetIntroduction,
    /// The reply: a relay that has just opened its router for the receiver, if there is one.
    Introduction(Option<Contact>),
    /// Asks a relay to open its router for this caller.
    Expect(Contact),
    /// The reply to the oldest open `Expect`: whether the sender has done so.
    Expecting(bool),

    /// A member asks its host when this arrived. The padding has no meaning.
    Ping {
        padding: Bytes,
    },
    /// The reply, in microseconds since the connection began.
    Pong {
        arrived_us: u64,
    },
    /// Asks a provider to sign its ledger hashes at these heights.
    GetPastHashes(Heights),
    /// The reply, for those of the heights that the provider has replayed. `None` if there are none.
    PastHashes {
        asked: Heights,
        signed: Option<Box<SignedPast>>,
    },
    /// The sender has evidence that a proof in a run of this version was false.
    HasFalseProof {
        version: u8,
    },
    GetFalseProof,
    /// The reply: a [`kestrel_chain::FalseProof`].
    FalseProof(Bytes),

    /// The runs that the sender can serve. It replaces the last.
    HoldsRuns(Arc<HeldRuns>),
    /// `waited_ms` is as in `GetBundle`.
    GetRun {
        run: RunId,
        parts: SliceSet,
        waited_ms: u32,
    },
    /// One chunk of a part of a run. Chunks come in order, and join to the part.
    RunPart {
        run: RunId,
        index: u8,
        chunk: u8,
        chunks: u8,
        bytes: Bytes,
    },
    /// The sender won't serve the parts that were asked of this run.
    NoRun {
        run: RunId,
    },
    /// Withdraws a request for these parts. They may still come.
    CancelRun {
        run: RunId,
        parts: SliceSet,
    },
    /// From a relay to its leaves: the kilobytes a second that it can send to each.
    Rate(u16),

    /// Asks a provider for dialable relays that have this span's run, in a form that the sender takes.
    GetHolders {
        span: Span,
        takes_proofs: bool,
    },
    Holders(Vec<SocketAddr>),
    /// Comes before `PastHashes` that do not reach back to the lowest height asked for.
    Release(Box<SignedRelease>),

    /// Asks for this provider's statements whose dissents have turned out to be false.
    GetFalseDissents(ProviderId),
    /// The reply, if the sender has any.
    FalseDissents(#[serde(with = "crate::statement::runs")] Vec<Arc<Statement>>),
    Monitor(MonitorMessage),
    /// The sender has changed to the roster of this number, whose places its statements name from here on.
    Roster(u32),
    /// A visitor that wants blocks is short of processor time, so a provider may leave it to wait.
    Overloaded,
    /// The host returns it to the dialler, which thus sees at which instants the host is in reach. It has a nonce, so
    /// that it can't come back before it has left.
    Echo([u8; 8]),
    /// Asks a relay, once, for the headers after this block, and for these pieces of each of their blocks.
    GetAdvance {
        after: BlockId,
        slices: SliceSet,
        outline: bool,
    },
    /// The reply. The pieces of the first `pushed` blocks follow it.
    Advance {
        #[serde(with = "crate::linked_headers")]
        headers: Vec<Header>,
        pushed: u8,
    },

    /// The bytes from `offset` of an answer of this length. Parts come in order, in place of an `Answer`.
    AnswerPart {
        call: u64,
        length: u32,
        offset: u32,
        bytes: Bytes,
    },
    /// The answer may be sent up to this length.
    More {
        call: u64,
        up_to: u32,
    },
    /// The sender wants no more of this call's answer.
    Withdraw {
        call: u64,
    },

    /// A message of a later release, which is skipped. New messages go just above this one.
    #[serde(other)]
    Unknown,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Hello {
    /// Comes first in every version.
    pub version: u16,
    pub network: NetworkId,
    pub roster_number: u32,
    /// Asks a provider for a statement that holds this nonce.
    pub nonce: Option<Nonce>,
    /// Whether the sender asks to stay as a peer, or only visits.
    pub join: bool,
    pub profile: Profile,
    /// The sender has been turned away and has only this many relays, so it may be admitted over the
    /// usual cap.
    pub needy: Option<u8>,
    /// Who the sender says it is, with no proof. With `join`, a relay takes it as an invitation.
    pub provider: Option<ProviderId>,
}

/// What a dialler says of itself. The host gives it a place to match.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Profile {
    /// Whether it serves blocks to its peers.
    pub relays: bool,
    /// How others reach it, over the IP version of this connection.
    pub reach: Reach,
    /// The TCP port at which it is dialable. If it is not yet, its `Hello` asks a provider to try this.
    pub port: Option<u16>,
}

/// How other nodes can reach a node, from the worst way to the best. Serde gives the stable code,
/// and `Display` the sentence.
#[derive(
    Clone,
    Copy,
    Debug,
    Default,
    PartialEq,
    Eq,
    PartialOrd,
    Ord,
    Serialize,
    Deserialize,
    thiserror::Error,
)]
#[serde(rename_all = "snake_case")]
pub enum Reach {
    #[default]
    #[error("not yet known whether other nodes can reach this one")]
    Unknown,
    #[error("other nodes cannot reach this one: nobody can dial it, and it has only TCP")]
    TcpOnly,
    #[error("other nodes cannot reach this one: its router picks ports at random")]
    RandomPorts,
    #[error("other nodes can reach this one by hole punching")]
    Punched,
    #[error("other nodes can dial this one, at a port that its router has mapped")]
    Mapped,
    #[error("other nodes can dial this one")]
    Direct,
}

impl Reach {
    /// Whether anyone can connect, with no introduction.
    pub fn is_dialable(self) -> bool {
        self >= Self::Mapped
    }
}

/// A node behind a router, as an introducer sees it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Contact {
    pub key: NodeKey,
    pub address: SocketAddr,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Welcome {
    pub roster_number: u32,
    pub admission: Admission,
    /// A provider's answer to the nonce. `None` from a relay, or from a provider that lacks its full node's tip.
    pub fresh: Option<Statement>,
    /// Dialable relays to try.
    pub referrals: Vec<SocketAddr>,
    /// The address from which the host sees the dialler come.
    pub seen: SocketAddr,
    /// The runs that a relay has, if the dialler is a provider.
    pub runs: Option<Arc<HeldRuns>>,
    /// How long the provider held the nonce before it signed `fresh`.
    pub held_ms: u32,
    /// Where a relay can be dialled over the other IP version.
    pub also_at: Option<SocketAddr>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Admission {
    /// The dialler may ask for things for a short while, and gets nothing pushed.
    Visitor,
    Admitted,
    /// Admitted by a provider that has too few relays to be heard, so the dialler should stay.
    Needed,
}

/// Which statements a peer gets pushed.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Feed {
    Nothing,
    /// Those that change a provider's tip, ledger hash, dissents or annex.
    Changes,
    /// Heartbeats too.
    Everything,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub enum Form {
    /// Checks with nothing but the header and the outline.
    Plain,
    /// Has short ids in place of what the sender found in its pool.
    Thin,
}

/// Who reads an opaque body. The protocol only carries, paces and bounds it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub enum Service {
    Wallet,
    Market,
    Snapshot,
    Roster,
    /// Whole base blocks, between providers.
    Blocks,
    /// A service of a later release. Its calls are refused, and its notes are dropped.
    #[serde(other)]
    Unknown,
}

/// Reads a field that a release has added at the end of a message, with `#[serde(deserialize_with)]`.
/// An older sender's message ends before the field, which then has its default. So has a malformed
/// field, since an older receiver would have skipped those bytes.
pub fn added_field<'de, D: Deserializer<'de>, T: Deserialize<'de> + Default>(
    from: D,
) -> Result<T, D::Error> {
    Ok(T::deserialize(from).unwrap_or_default())
}

#[derive(Debug, PartialEq, Eq, thiserror::Error)]
pub enum DecodeError {
    #[error("a message of {0} bytes is over the limit of {MAX_MESSAGE_BYTES}")]
    TooLong(usize),
    #[error("malformed message: {0}")]
    Malformed(#[from] postcard::Error),
}

impl Message {
    /// Appends the message's bytes. The transport adds the length in front.
    pub fn encode(&self, buffer: &mut Vec<u8>) {
        postcard::to_io(self, buffer).expect("a vector takes any message");
    }

    /// Skips the bytes after the last field that this release knows.
    pub fn decode(bytes: &[u8]) -> Result<Self, DecodeError> {
        if bytes.len() > MAX_MESSAGE_BYTES {
            return Err(DecodeError::TooLong(bytes.len()));
        }
        let error = match postcard::from_bytes(bytes) {
            Ok(message) => return Ok(message),
            Err(error) => error.into(),
        };
        // Only the start of a `Hello` is the same in every version, and its sender must be told so.
        match postcard::from_bytes(bytes) {
            Ok((HELLO, version)) if version != VERSION => {
                Ok(Self::Hello(Box::new(Hello { version, ..Hello::default() })))
            }
            _ => Err(error),
        }
    }

    /// The length of its encoding. It does not touch bundle or slice bytes.
    pub fn wire_len(&self) -> usize {
        postcard::serialize_with_flavor(self, postcard::ser_flavors::Size::default())
            .expect("any message can be measured")
    }
}
