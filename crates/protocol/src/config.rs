//! What a [`Machine`](crate::Machine) is told when it starts.

use std::sync::Arc;

use bytes::Bytes;
use ed25519_dalek::{Signature, SigningKey, VerifyingKey};
use kestrel_chain::{Chain, Header, HeaderError, Params};
use kestrel_ledger::{LedgerHash, Proven};

use crate::{Blame, ClockOffset, ConflictRecord, HistoryPolicy, ProviderId, Statement, VoteRecord};

/// Whether nodes take run proofs, and providers make them, unless told otherwise.
///
/// Proofs cut a catch-up to a third of its bytes. `journal/run-transfer.md` has the figures with and without
/// them, and `docs/promises.md` says what a balance then rests on.
pub const PROOFS_BY_DEFAULT: bool = true;

/// Identifies a network. Peers of other networks are refused, and statements are bound to it.
pub type NetworkId = [u8; 32];

/// What every node of one network has in common.
#[derive(Clone, Debug)]
pub struct Rules {
    pub network: NetworkId,
    pub params: Params,
    /// The providers' keys, at most [`MAX_PROVIDERS`](crate::limits::MAX_PROVIDERS).
    pub roster: Vec<VerifyingKey>,
    /// How many providers the root keys have approved. A certificate needs most of that many, so that a thief of
    /// the roster key gains none by dropping honest providers.
    pub approved: usize,
    /// The monitors' keys. A node that ignores monitors has none.
    pub monitors: Vec<VerifyingKey>,
    /// Counts the roster's changes. Provider ids mean nothing between peers that differ in it.
    pub roster_number: u32,
    /// A node opens a block's poll at a random instant within this time.
    pub poll_window: std::time::Duration,
    /// Whether referrals to loopback and private addresses may be dialled.
    pub private_addresses: bool,
    /// What a provider shows in a dispute over blocks from before its own ledger began.
    pub release: Option<crate::SignedRelease>,
    /// The pins of revoked releases, whose signatures prove nothing.
    pub revoked: Vec<[u8; 32]>,
}

impl Rules {
    /// Checks Ed25519's R and S strictly.
    pub(crate) fn is_signed_by(
        &self,
        provider: ProviderId,
        bytes: &[u8],
        &[r, s]: &[[u8; 32]; 2],
    ) -> bool {
        let key = self.roster.get(usize::from(provider));
        key.is_some_and(|key| key.verify_strict(bytes, &Signature::from_components(r, s)).is_ok())
    }
}

#[derive(Clone, Debug)]
pub enum Role {
    /// A lite node that accepts no connections.
    Leaf,
    /// A leaf whose line is paid for by the byte. It keeps fewer relays, and takes statements from one.
    Metered,
    /// A lite node that accepts connections on this port. It relays once it finds that others can
    /// reach it.
    Listener { port: u16 },
    /// Follows its own full node, and signs what it replays.
    Provider { id: ProviderId, key: Box<SigningKey> },
    /// A leaf that times the providers' outages, and accepts the nodes that ask about them. With a full
    /// node, it passes that node's headers on.
    Monitor { key: Box<SigningKey>, has_full_node: bool },
}

#[derive(Clone, Debug)]
pub struct Config {
    pub rules: Arc<Rules>,
    pub role: Role,
    /// Upload cap in bytes a second, framing included. With `None` the node measures its uplink,
    /// and history yields to other traffic on it.
    pub upload_rate: Option<u64>,
    /// Whether the driver carries datagrams. On a provider or a monitor, it then runs a
    /// [`Responder`](crate::Responder) too.
    pub has_udp: bool,
    /// Cap on admitted inbound peers. `None` derives it from the role and the upload rate.
    pub max_inbound: Option<usize>,
    /// Seeds nonces and peer choice. It must be secret and new at every start.
    pub seed: [u8; 32],
    pub records: Records,
    /// Whether proven runs are fetched, kept and served.
    pub takes_proofs: bool,
    /// Whether a provider's driver answers [`Event::Prove`](crate::Event::Prove).
    pub proves: bool,
    pub history: HistoryPolicy,
}

/// What earlier runs learnt from the providers, and held against them.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Records {
    /// As [`Event::Blamed`](crate::Event::Blamed) gave it.
    pub blame: Vec<Blame>,
    /// As [`Event::ConflictCounted`](crate::Event::ConflictCounted) gave them.
    pub conflicts: Vec<ConflictRecord>,
    /// As [`Event::ClockOffset`](crate::Event::ClockOffset) last gave it.
    pub clock: Option<ClockOffset>,
    /// As [`Event::Voted`](crate::Event::Voted) last gave it.
    pub votes: VoteRecord,
    /// As [`Event::KnownRelays`](crate::Event::KnownRelays) last gave them.
    pub relays: Vec<std::net::SocketAddr>,
}

/// Where the ledger on disk stands.
#[derive(Clone, Debug)]
pub struct Resume {
    /// The last applied block, with the ancestors that the store has at hand.
    pub tip: Chain,
    pub ledger: LedgerHash,
    /// Bundles from this height up to the tip are on disk. One above the tip if there are none.
    pub held_from: u32,
    /// The blocks that came by run proofs.
    pub proven: Option<Proven>,
    /// The block that may be shown before any provider is heard. It is below the tip if that has won no
    /// vote, or rests on proofs for which no [`Job::ConfirmProofs`](crate::Job::ConfirmProofs) was given.
    pub verified: Chain,
    /// What is kept of a false run proof, as in [`Finding::FalseProof`](crate::Finding::FalseProof).
    pub false_proof: Option<Bytes>,
}

impl Resume {
    /// A ledger that has never met a run proof.
    pub fn plain(tip: Chain, ledger: LedgerHash, held_from: u32) -> Self {
        Self { verified: tip.clone(), tip, ledger, held_from, proven: None, false_proof: None }
    }
}

/// The two costly checks, behind a seam so that a simulation can share their results among nodes.
pub trait Verifier: Send + Sync {
    fn extend(&self, rules: &Rules, parent: &Chain, header: &Header) -> Result<Chain, HeaderError> {
        parent.extend(&rules.params, header)
    }

    fn is_signed(&self, rules: &Rules, statement: &Statement) -> bool {
        statement.is_signed(rules)
    }
}

/// Does every check itself.
#[derive(Clone, Copy, Debug, Default)]
pub struct DirectVerifier;

impl Verifier for DirectVerifier {}

impl Config {
    /// The bytes a second that the downlink is taken to carry. A home's is faster than its uplink, and a server's
    /// line is alike both ways.
    pub(crate) fn download_rate(&self) -> u64 {
        match (&self.role, self.upload_rate) {
            (Role::Provider { .. } | Role::Monitor { .. }, Some(rate)) => rate,
            (_, rate) => rate.unwrap_or(0).max(crate::limits::LEAST_DOWNLOAD_RATE),
        }
    }
}
