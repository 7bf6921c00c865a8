//! What every test shares: keys, a clock and named blocks. `a1` to `a20` are one branch, and
//! `fork("b", "a2", 3)` adds `b3` to `b5` on top of `a2`.

use std::collections::BTreeMap;
use std::net::SocketAddr;
use std::ops::Index;
use std::sync::Arc;
use std::time::Duration;

use bitcoin::block::Version;
use bitcoin::hashes::Hash;
use ed25519_dalek::SigningKey;
use kestrel_chain::{BlockHash, BlockId, Chain, Checkpoint, Header, Params, TxMerkleNode};
use kestrel_ledger::LedgerHash;
use kestrel_protocol::*;

const EPOCH_S: u64 = 1_800_000_000;
pub const REVOKED_PIN: [u8; 32] = [8; 32];
pub const NETWORK: NetworkId = [7; 32];
/// The elapsed time at which a machine starts.
pub const START: Duration = Duration::from_secs(1);

fn plain(tip: &Chain) -> Resume {
    Resume::plain(tip.clone(), true_ledger(tip.id()), tip.height() + 1)
}

pub fn key(provider: ProviderId) -> SigningKey {
    SigningKey::from_bytes(&[provider + 1; 32])
}

pub fn monitor_key(monitor: MonitorId) -> SigningKey {
    key(100 + monitor)
}

pub fn true_ledger(block: BlockId) -> LedgerHash {
    LedgerHash(block.hash.to_byte_array())
}

pub fn at(elapsed: Duration) -> Now {
    Now { elapsed, unix: Duration::from_secs(EPOCH_S) + elapsed }
}

/// A host's answer to a `Hello` that had no nonce, or that it declines to sign.
pub fn welcome(admission: Admission, referrals: Vec<SocketAddr>) -> Message {
    Message::Welcome(Box::new(Welcome { referrals, ..bare_welcome(admission) }))
}

pub fn bare_welcome(admission: Admission) -> Welcome {
    Welcome {
        held_ms: 0,
        also_at: None,
        runs: None,
        roster_number: 0,
        admission,
        fresh: None,
        referrals: Vec::new(),
        seen: seen(),
    }
}

/// Where hosts see the node under test.
pub fn seen() -> SocketAddr {
    ([14, 0, 0, 1], 40_000).into()
}

/// What a relay says of itself if anyone can dial it at this port.
pub fn dialable(port: u16) -> Hello {
    let profile = Profile { relays: true, reach: Reach::Direct, port: Some(port) };
    Hello { profile, ..Hello::default() }
}

fn header(params: &Params, parent: BlockHash, after_s: u32, name: &str) -> Header {
    let mut header = Header {
        version: Version::from_consensus(4),
        prev_blockhash: parent,
        merkle_root: TxMerkleNode::hash(name.as_bytes()),
        time: EPOCH_S as u32 + after_s,
        bits: params.limit(),
        nonce: 0,
    };
    assert!(params.mine(&mut header));
    header
}

pub struct Blocks {
    params: Params,
    /// The setting of the machines that are built from now on.
    pub takes_proofs: bool,
    pub has_udp: bool,
    pub monitors: u8,
    pub seed: u8,
    pub poll_window: Duration,
    pub release: Option<kestrel_protocol::SignedRelease>,
    named: BTreeMap<String, Chain>,
}

impl Index<&str> for Blocks {
    type Output = Chain;
    fn index(&self, name: &str) -> &Chain {
        &self.named[name]
    }
}

impl Blocks {
    pub fn new() -> Self {
        let params = Params::simulated(63, 10_000);
        let first = header(&params, BlockHash::all_zeros(), 0, "a0");
        let genesis = Chain::from_checkpoint(Checkpoint::genesis(first));
        let mut blocks = Self {
            params,
            takes_proofs: true,
            has_udp: false,
            monitors: 0,
            seed: 1,
            poll_window: Duration::ZERO,
            release: None,
            named: BTreeMap::from([("a0".into(), genesis)]),
        };
        blocks.fork("a", "a0", 20);
        blocks
    }

    pub fn fork(&mut self, branch: &str, parent: &str, count: u32) {
        self.fork_at(branch, parent, count, Duration::ZERO);
    }

    /// The same with blocks that were mined no earlier than this elapsed time.
    pub fn fork_at(&mut self, branch: &str, parent: &str, count: u32, mined: Duration) {
        let mut tip = self[parent].clone();
        for height in tip.height() + 1..=tip.height() + count {
            let name = format!("{branch}{height}");
            tip = tip
                .extend(
                    &self.params,
                    &header(&self.params, tip.hash(), height.max(mined.as_secs() as u32), &name),
                )
                .unwrap();
            self.named.insert(name, tip.clone());
        }
    }

    pub fn insert(&mut self, name: &str, block: Chain) {
        self.named.insert(name.into(), block);
    }

    pub fn child(&self, parent: &Chain, header: &Header) -> Chain {
        parent.extend_trusted(&self.params, header).unwrap()
    }

    pub fn name(&self, block: BlockId) -> &str {
        self.named.iter().find(|(_, named)| named.id() == block).unwrap().0
    }

    /// The answer to `GetHeaders`.
    pub fn headers(&self, want: BlockId, locator: &[BlockId]) -> Message {
        let want = &self[self.name(want)];
        let Some(&parent) = locator.iter().find(|block| want.contains(**block)) else {
            return Message::Headers { parent: want.id(), headers: Vec::new() };
        };
        let blocks = want.iter().take_while(|block| block.id() != parent);
        let mut headers: Vec<Header> = blocks.map(|block| *block.header()).collect();
        headers.reverse();
        headers.truncate(limits::MAX_HEADERS);
        Message::Headers { parent, headers }
    }

    /// A machine at `a0` that has not run yet.
    pub fn machine(&self, role: Role, providers: u8) -> Machine {
        self.machine_at(role, providers, at(START), Records::default())
    }

    pub fn machine_at(&self, role: Role, providers: u8, start: Now, records: Records) -> Machine {
        self.build(role, providers, start, Arc::new(DirectVerifier), (plain(&self["a0"]), records))
    }

    pub fn machine_with(
        &self,
        role: Role,
        providers: u8,
        start: Duration,
        verifier: Arc<dyn Verifier>,
    ) -> Machine {
        self.resumed(role, providers, start, verifier, &self["a0"])
    }

    /// The same at a later block.
    pub fn resumed(
        &self,
        role: Role,
        providers: u8,
        start: Duration,
        verifier: Arc<dyn Verifier>,
        tip: &Chain,
    ) -> Machine {
        self.build(role, providers, at(start), verifier, (plain(tip), Records::default()))
    }

    pub fn rules(&self, providers: u8) -> Rules {
        Rules {
            monitors: (0..self.monitors).map(|id| monitor_key(id).verifying_key()).collect(),
            revoked: vec![REVOKED_PIN],
            network: NETWORK,
            params: self.params.clone(),
            roster: (0..providers).map(|provider| key(provider).verifying_key()).collect(),
            approved: providers.into(),
            roster_number: 0,
            poll_window: self.poll_window,
            private_addresses: false,
            release: self.release.clone(),
        }
    }

    pub fn build(
        &self,
        role: Role,
        providers: u8,
        start: Now,
        verifier: Arc<dyn Verifier>,
        (resume, records): (Resume, Records),
    ) -> Machine {
        let config = Config {
            rules: Arc::new(self.rules(providers)),
            role,
            upload_rate: Some(1 << 20),
            has_udp: self.has_udp,
            max_inbound: None,
            seed: [self.seed; 32],
            records,
            takes_proofs: self.takes_proofs,
            history: HistoryPolicy::default(),
            proves: true,
        };
        Machine::new(config, resume, verifier, start)
    }
}
