//! Makes up a well-formed, well-signed message of any kind.
//!
//! Two generators choose. `style` picks what sort of value each field gets, such as "a block that
//! nobody has mined", and `noise` picks the value. Equal styles so repeat one trick with new values.

use std::net::SocketAddr;
use std::sync::Arc;

use bitcoin::hashes::Hash;
use bytes::Bytes;
use ed25519_dalek::SigningKey;
use kestrel_chain::{BlockHash, BlockId, Header, Run, Span};
use kestrel_index::Root;
use kestrel_ledger::LedgerHash;
use kestrel_protocol::limits::MAX_DISSENTS;
use kestrel_protocol::{
    Admission, Annex, Claim, Contact, Dissent, Feed, Form, Ground, Heights, HeldRuns, Hello,
    Message, MonitorMessage, NetworkId, NodeKey, Nonce, PastHashes, Profile, ProviderId, Reach,
    RunId, Service, SignedPast, SignedRelease, SignedRoot, SliceSet, SpanSet, Statement, VERSION,
    Welcome,
};
use rand::Rng;
use rand::rngs::SmallRng;
use rand::seq::IndexedRandom;

use super::kind::Kind;
use super::memory::{Memory, subject};

/// Who the babbler is, and how far its signed clock has got.
pub struct Identity {
    pub network: NetworkId,
    pub signer: Option<(ProviderId, SigningKey)>,
    /// The latest time that it has signed in earnest. Peers ignore a statement that is no later.
    pub signed_ms: u64,
}

pub struct Composer<'a> {
    pub style: SmallRng,
    pub noise: &'a mut SmallRng,
    pub identity: &'a mut Identity,
    pub memory: &'a Memory,
    /// The message that set this one off.
    pub prompt: Option<&'a Message>,
    pub unix_ms: u64,
}

impl Composer<'_> {
    /// Every field is spelt out, so that a new one does not compile until it gets a value here.
    pub fn message(&mut self, kind: Kind) -> Message {
        let (block, slices) = (self.block(), self.slices());
        let (form, outline) = (self.pick(&[Form::Plain, Form::Thin]), self.style.random());
        match kind {
            Kind::Hello => Message::Hello(Box::new(self.hello())),
            Kind::WrongVersion => {
                Message::WrongVersion { speaks: self.pick(&[0, VERSION, VERSION + 1]) }
            }
            Kind::Welcome => Message::Welcome(Box::new(self.welcome())),
            Kind::Tip => {
                let (tip, headers) = self.headers(block);
                Message::Tip { tip, headers }
            }
            Kind::GetHeaders => {
                Message::GetHeaders { want: block, locator: self.several(0, 3, Self::block) }
            }
            Kind::Headers => {
                let (last, headers) = self.headers(block);
                let hash = headers.first().map_or(last.hash, |first| first.prev_blockhash);
                let height = last.height.saturating_sub(headers.len() as u32);
                Message::Headers { parent: BlockId { height, hash }, headers }
            }
            Kind::Subscribe => {
                Message::Subscribe(self.pick(&[Feed::Nothing, Feed::Changes, Feed::Everything]))
            }
            Kind::Statements => Message::Statements(self.several(1, 3, Self::statement)),
            Kind::Holds => {
                Message::Holds { from: self.pick(&[0, 0, block.height, u32::MAX]), to: block }
            }
            Kind::GetBundle => {
                Message::GetBundle { block, waited_ms: self.pick(&[0, 5_000, u32::MAX]) }
            }
            Kind::Bundle => {
                let (part, parts) = self.pick(&[(0, 1), (0, 1), (0, 2), (1, 2), (0, 0), (0, 255)]);
                Message::Bundle { block, part, parts, bytes: self.piece() }
            }
            Kind::NotHeld => Message::NotHeld { block },
            Kind::Have => Message::Have { block, slices },
            Kind::GetSlices => Message::GetSlices { block, slices, outline, form },
            Kind::Outline => Message::Outline { block, bytes: self.piece() },
            Kind::Slice => Message::Slice { block, index: self.index(), form, bytes: self.piece() },
            Kind::Cancel => Message::Cancel { block, slice: self.maybe(Self::index) },
            Kind::Rate => Message::Rate(self.pick(&[0, 60, u16::MAX])),
            Kind::Overloaded => Message::Overloaded,
            Kind::Echo => Message::Echo([self.pick(&[0, 1, u8::MAX]); 8]),
            Kind::GetAdvance => Message::GetAdvance { after: block, slices, outline },
            Kind::Advance => {
                let headers = self.headers(block).1;
                Message::Advance { pushed: self.pick(&[0, headers.len() as u8, u8::MAX]), headers }
            }
            Kind::Roster => Message::Roster(self.pick(&[0, 1, u32::MAX])),
            Kind::Load => Message::Load(self.pick(&[0, 50, 100, u8::MAX])),
            Kind::Move => Message::Move(self.address()),
            Kind::Push => Message::Push { block, slices, outline, form },
            Kind::GetPeers => Message::GetPeers,
            Kind::Peers => Message::Peers(self.several(0, 9, Self::address)),
            Kind::Ask => {
                let window = self.pick(&[None, Some(0), Some(1), Some(u32::MAX)]);
                Message::Ask {
                    call: self.call(),
                    service: self.service(),
                    body: self.body(),
                    window,
                }
            }
            Kind::AnswerPart => {
                let (call, bytes) = (self.call(), self.body());
                let some = [0, 0, bytes.len() as u32, 1_000_000, u32::MAX];
                Message::AnswerPart {
                    call,
                    length: self.pick(&some),
                    offset: self.pick(&some),
                    bytes,
                }
            }
            Kind::More => Message::More { call: self.call(), up_to: self.pick(&[0, 2, u32::MAX]) },
            Kind::Withdraw => Message::Withdraw { call: self.call() },
            Kind::Answer => Message::Answer { call: self.call(), body: self.maybe(Self::body) },
            Kind::Tell => Message::Tell { service: self.service(), body: self.body() },
            Kind::NoSlices => Message::NoSlices { block },
            Kind::Profile => Message::Profile(self.profile()),
            Kind::GetIntroduction => Message::GetIntroduction,
            Kind::Introduction => Message::Introduction(self.maybe(Self::contact)),
            Kind::Expect => Message::Expect(self.contact()),
            Kind::Expecting => Message::Expecting(self.style.random()),
            Kind::Ping => Message::Ping { padding: self.body() },
            Kind::Pong => Message::Pong { arrived_us: self.pick(&[0, 1 << 30, u64::MAX]) },
            Kind::GetPastHashes => Message::GetPastHashes(self.heights()),
            Kind::PastHashes => {
                let asked = match self.prompt {
                    Some(Message::GetPastHashes(asked) | Message::PastHashes { asked, .. }) => {
                        *asked
                    }
                    _ => self.heights(),
                };
                Message::PastHashes { asked, signed: self.past_hashes(asked, block) }
            }
            Kind::HasFalseProof => {
                Message::HasFalseProof { version: self.pick(&[Run::VERSION, 0]) }
            }
            Kind::Unknown => Message::Unknown,
            Kind::GetFalseProof => Message::GetFalseProof,
            Kind::FalseProof => Message::FalseProof(self.piece()),
            Kind::HoldsRuns => Message::HoldsRuns(self.runs()),
            Kind::GetFalseDissents => Message::GetFalseDissents(self.pick(&[0, 1, u8::MAX])),
            Kind::FalseDissents => Message::FalseDissents(self.several(0, 4, Self::statement)),
            Kind::GetHolders => Message::GetHolders {
                span: Span::of(block.height),
                takes_proofs: self.style.random(),
            },
            Kind::Holders => Message::Holders(self.several(0, 17, Self::address)),
            Kind::Release => Message::Release(Box::new(SignedRelease {
                block,
                pin: [0; 32],
                ledger: LedgerHash([1; 32]),
                signatures: self.several(0, 17, |_| (NodeKey([2; 32]), [[3; 32]; 2])),
            })),
            Kind::Monitor => Message::Monitor(match self.style.random_range(0..5) {
                0 => MonitorMessage::GetReport { nonce: self.noise.random(), locator: vec![block] },
                1 => MonitorMessage::Returned(self.statement()),
                2 => MonitorMessage::GetVersion,
                3 => MonitorMessage::Roots(self.several(0, 4, |it| SignedRoot {
                    monitor: it.noise.random_range(0..4),
                    root: Root { first: it.noise.random(), block: it.block(), hash: [2; 32] },
                    signature: [[3; 32]; 2],
                })),
                _ => MonitorMessage::Version("<9>\n".repeat(99)),
            }),
            Kind::GetRun => Message::GetRun {
                run: self.run(block),
                parts: slices,
                waited_ms: self.pick(&[0, u32::MAX]),
            },
            Kind::RunPart => {
                let (chunk, chunks) =
                    self.pick(&[(0, 1), (0, 1), (0, 2), (1, 2), (0, 0), (0, 255)]);
                let (run, index) = (self.run(block), self.index());
                Message::RunPart { run, index, chunk, chunks, bytes: self.piece() }
            }
            Kind::NoRun => Message::NoRun { run: self.run(block) },
            Kind::CancelRun => Message::CancelRun { run: self.run(block), parts: slices },
        }
    }

    /// The run that the peer has just named, or else one that ends in this block.
    fn run(&mut self, last: BlockId) -> RunId {
        match self.prompt {
            Some(Message::GetRun { run, .. } | Message::RunPart { run, .. }) => *run,
            _ => RunId { last, proven: self.style.random() },
        }
    }

    fn runs(&mut self) -> Arc<HeldRuns> {
        let (proven, bare) = (self.spans(), self.spans());
        let now = Span::of(self.memory.tip().height);
        let interim = now.extents().skip(proven.ranges().len() % 8).collect();
        Arc::new(HeldRuns { proven, bare, interim })
    }

    fn spans(&mut self) -> SpanSet {
        let Span(now) = Span::of(self.memory.tip().height);
        let (back, step) = (self.pick(&[0, 2, 40]), self.pick(&[1, 1, 2]));
        (now.saturating_sub(back)..now + self.pick(&[0, 1, 300])).step_by(step).map(Span).collect()
    }

    fn heights(&mut self) -> Heights {
        let (from, to) = (self.block().height, self.block().height);
        Heights { from: self.pick(&[0, from]), to }
    }

    /// The true hashes if it has just heard them, up to some height, and random ones from there.
    fn past_hashes(&mut self, asked: Heights, block: BlockId) -> Option<Box<SignedPast>> {
        let other = self.heights();
        let heights = self.pick(&[asked, asked, asked, other]);
        let mut hashes = match self.prompt {
            Some(Message::PastHashes { signed: Some(honest), .. }) => honest.past.hashes.clone(),
            _ => Vec::new(),
        };
        hashes.truncate(self.noise.random_range(0..=hashes.len()));
        hashes.resize_with(heights.samples().len(), || LedgerHash(self.noise.random()));
        let (provider, key) = self.identity.signer.as_ref()?;
        let (from, to) = (heights.from, BlockId { height: heights.to, ..block });
        let past = PastHashes { provider: *provider, from, to, hashes };
        Some(Box::new(past.sign(&self.identity.network, key)))
    }

    fn pick<T: Copy>(&mut self, choices: &[T]) -> T {
        *choices.choose(&mut self.style).expect("there is a choice")
    }

    fn maybe<T>(&mut self, make: fn(&mut Self) -> T) -> Option<T> {
        self.style.random::<bool>().then(|| make(self))
    }

    fn several<T>(&mut self, least: usize, most: usize, make: fn(&mut Self) -> T) -> Vec<T> {
        (0..self.style.random_range(least..=most)).map(|_| make(self)).collect()
    }

    fn block(&mut self) -> BlockId {
        let (memory, tip) = (self.memory, self.memory.tip());
        let unmined = BlockHash::from_byte_array(self.noise.random());
        let near = tip.height.saturating_add_signed(self.pick(&[-3, 0, 1, 1, 3, 50]));
        let far = self.pick(&[0, u32::MAX]);
        let block = match self.style.random_range(0..16) {
            0..5 => None,
            5..7 => self.prompt.and_then(subject),
            7 => memory.tips.newest_first().nth(1).copied(),
            8 => memory.tips.any(self.noise),
            9 => memory.blocks.any(self.noise),
            10 => Some(BlockId { height: near, ..tip }),
            11 => Some(BlockId { height: far, hash: unmined }),
            _ => Some(BlockId { height: near, hash: unmined }),
        };
        block.unwrap_or(tip)
    }

    /// Headers with real work, and the block that they are said to end in.
    fn headers(&mut self, block: BlockId) -> (BlockId, Vec<Header>) {
        let any = self.memory.headers.any(self.noise);
        let run = if self.style.random() { self.memory.headers.newest() } else { any };
        let (last, mut headers) = run.unwrap_or((block, Vec::new()));
        match self.style.random_range(0..8) {
            0..2 => return (block, Vec::new()),
            2 => return (block, headers),
            3 => headers.reverse(),
            4 => drop(headers.drain(..headers.len() / 2)),
            5 => headers.iter_mut().for_each(|header| header.time ^= 1),
            _ => {}
        }
        (last, headers)
    }

    fn profile(&mut self) -> Profile {
        // A provider calls this port back, so it is the babbler's own or one that nobody can have.
        let port = self.pick(&[self.memory.port, 0]);
        Profile {
            relays: self.style.random(),
            reach: self.pick(&[Reach::Unknown, Reach::RandomPorts, Reach::Punched, Reach::Direct]),
            port: self.pick(&[None, Some(port), Some(port)]),
        }
    }

    fn hello(&mut self) -> Hello {
        Hello {
            version: self.pick(&[VERSION, VERSION, VERSION, VERSION + 1]),
            network: self.identity.network,
            roster_number: self.roster_number(),
            nonce: self.nonce(),
            join: self.style.random(),
            profile: self.profile(),
            needy: self.pick(&[None, None, Some(0), Some(u8::MAX)]),
            provider: self.pick(&[None, None, Some(0), Some(u8::MAX)]),
        }
    }

    fn welcome(&mut self) -> Welcome {
        let mut fresh = self.statement();
        let asked = match self.prompt {
            Some(Message::Hello(hello)) => hello.nonce,
            Some(Message::Welcome(honest)) => honest.fresh.as_ref().and_then(|it| it.claim.nonce),
            _ => None,
        };
        if self.style.random_bool(0.8) {
            fresh = self.sign(Claim { nonce: asked, ..fresh.claim.clone() }).unwrap_or(fresh);
        }
        Welcome {
            roster_number: self.roster_number(),
            admission: self.pick(&[Admission::Visitor, Admission::Admitted, Admission::Needed]),
            fresh: self.style.random_bool(0.8).then(|| Arc::unwrap_or_clone(fresh)),
            referrals: self.several(0, 5, Self::address),
            seen: self.address(),
            runs: self.maybe(Self::runs),
            held_ms: self.pick(&[0, 0, 3_000, u32::MAX]),
            also_at: None,
        }
    }

    /// Its own, or else a true one of anybody's, out of its time. A relay can sign none.
    fn statement(&mut self) -> Arc<Statement> {
        let (claim, is_own) = (self.claim(), self.style.random_bool(0.85));
        let heard = self
            .memory
            .statements
            .any(self.noise)
            .filter(|_| !is_own || self.identity.signer.is_none());
        let unsigned = Statement { claim: claim.clone(), signature: Default::default() };
        heard.or_else(|| self.sign(claim)).unwrap_or_else(|| Arc::new(unsigned))
    }

    fn sign(&self, claim: Claim) -> Option<Arc<Statement>> {
        let (provider, key) = self.identity.signer.as_ref()?;
        Some(Arc::new(Claim { provider: *provider, ..claim }.sign(&self.identity.network, key)))
    }

    fn claim(&mut self) -> Claim {
        let block = self.block();
        let (right, wrong) = (self.memory.ledger_at(block), Some(LedgerHash(self.noise.random())));
        let now = self.unix_ms.max(self.identity.signed_ms + 1);
        self.identity.signed_ms = now;
        let odd_times = [0, now.saturating_sub(30_000), now + 4_000, now + 3_600_000, u64::MAX];
        let odd_time = self.pick(&odd_times);
        let most_dissents = self.pick(&[0, 0, 1, MAX_DISSENTS]);
        Claim {
            provider: 0,
            block,
            ledger: self.pick(&[right, right, right, right.or(wrong), None, wrong]),
            time_ms: self.pick(&[now, now, now, odd_time]),
            boot: if odd_time == 0 { 0 } else { 1 },
            waives: self.style.random(),
            busy: self.style.random(),
            window_s: 0,
            rewinds: u32::from(odd_time == u64::MAX),
            dissents: self.several(most_dissents.min(1), most_dissents, |it| {
                Dissent::new(it.block(), it.pick(&[Ground::Lacking, Ground::Rejected]))
            }),
            nonce: self.maybe(Self::nonce).flatten(),
            annex: self.maybe(|it| {
                let block = it.block();
                let first = it.pick(&[0, block.height, u32::MAX]);
                let root = Root { first, block, hash: it.noise.random() };
                let fee_rate = it.noise.random::<bool>().then_some(u64::MAX);
                Annex::new(fee_rate, Some(root), it.style.random())
            }),
        }
    }

    fn nonce(&mut self) -> Option<Nonce> {
        let nonces = &self.memory.nonces;
        let choices = [None, nonces.newest(), nonces.any(self.noise), Some(self.noise.random())];
        self.pick(&choices)
    }

    fn roster_number(&mut self) -> u32 {
        let right = self.memory.roster_number;
        self.pick(&[right, right, right, right, right.saturating_add(1), u32::MAX])
    }

    fn slices(&mut self) -> SliceSet {
        let one = SliceSet::from_iter([self.index()]);
        self.pick(&[SliceSet::EMPTY, SliceSet::first(1), SliceSet::first(3), one, SliceSet::ALL])
    }

    fn index(&mut self) -> u8 {
        let any = self.noise.random();
        self.pick(&[0, 0, 1, any, u8::MAX])
    }

    fn piece(&mut self) -> Bytes {
        let pieces = &self.memory.pieces;
        let heard = [pieces.newest(), pieces.any(self.noise)];
        self.bytes(heard)
    }

    fn body(&mut self) -> Bytes {
        let bodies = &self.memory.bodies;
        let heard = [bodies.newest(), bodies.any(self.noise)];
        self.bytes(heard)
    }

    fn bytes(&mut self, [newest, any]: [Option<Bytes>; 2]) -> Bytes {
        let junk = Bytes::copy_from_slice(&self.noise.random::<[u8; 32]>());
        match self.style.random_range(0..6) {
            0..3 => newest.unwrap_or(junk),
            3 => any.unwrap_or(junk),
            4 => junk,
            _ => Bytes::new(),
        }
    }

    fn call(&mut self) -> u64 {
        let choices = [self.memory.calls.newest().unwrap_or(0), 0, self.noise.random()];
        self.pick(&choices)
    }

    fn service(&mut self) -> Service {
        use Service::*;
        self.pick(&[Wallet, Market, Snapshot, Roster, Blocks])
    }

    fn contact(&mut self) -> Contact {
        let unknown = NodeKey(self.noise.random());
        let heard = self.memory.keys.any(self.noise).unwrap_or(unknown);
        Contact { key: self.pick(&[heard, unknown]), address: self.address() }
    }

    /// Only a host of the run, or port 0, which takes no connections. So a real node that believes
    /// it dials no stranger.
    fn address(&mut self) -> SocketAddr {
        let nobody = SocketAddr::from(([127, 0, 0, 1], 0));
        let heard = self.memory.addresses.any(self.noise).unwrap_or(nobody);
        self.pick(&[heard, heard, nobody])
    }
}
