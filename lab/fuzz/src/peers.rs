//! What honest peers say, so that a fuzzed node is deep in real exchanges when the lies come.

use std::net::SocketAddr;
use std::sync::Arc;

use bytes::Bytes;
use kestrel_chain::BlockId;
use kestrel_protocol::*;

use crate::fixture::{FIXTURE, Known};

/// The honest network's state.
pub struct Honest {
    pub tip: &'static Known,
    pub now: Now,
}

impl Honest {
    pub fn statement(&self, provider: ProviderId, nonce: Option<Nonce>) -> Statement {
        let (block, ledger, time_ms) =
            (self.tip.chain.id(), Some(self.tip.hash), self.now.unix.as_millis() as u64);
        let root = kestrel_index::Root { first: 1, block, hash: [2; 32] };
        let annex = Some(Annex::new(Some(2_000), Some(root), false));
        let claim = Claim { nonce, annex, ..Claim::new(provider, (block, ledger), time_ms, 1) };
        Statement { claim, signature: Default::default() }
    }

    /// What a peer says of a new block.
    pub fn news(&self, who: Target) -> Vec<Message> {
        let block = self.tip.chain.id();
        let mut news = vec![Message::Tip { tip: block, headers: vec![*self.tip.chain.header()] }];
        if let Target::Provider(id) = who {
            news.push(Message::Statements(vec![Arc::new(self.statement(id, None))]));
        }
        if who != Target::Source {
            news.push(Message::Holds { from: 2, to: block });
            news.push(Message::Have { block, slices: SliceSet::first(self.tip.bundle.slices()) });
        }
        news
    }

    pub fn replies(&self, who: Target, request: Message) -> Vec<Message> {
        let bundle = |block: BlockId| FIXTURE.find(block).map(|known| &known.bundle);
        match request {
            Message::Hello(hello) => {
                let fresh = if let Target::Provider(id) = who {
                    Some(self.statement(id, hello.nonce))
                } else {
                    None
                };
                let admission = if hello.join { Admission::Admitted } else { Admission::Visitor };
                let referrals = vec![SocketAddr::from(([10, 0, 1, 1], 1))];
                let welcome = Message::Welcome(Box::new(Welcome {
                    runs: None,
                    held_ms: 0,
                    also_at: None,
                    roster_number: 0,
                    admission,
                    fresh,
                    referrals,
                    seen: SocketAddr::from(([10, 0, 2, 1], 2_000)),
                }));
                [vec![welcome], if hello.join { self.news(who) } else { Vec::new() }].concat()
            }
            Message::Ping { .. } if who == Target::Source => {
                [self.news(who), vec![Message::Pong { arrived_us: 0 }]].concat()
            }
            Message::GetHeaders { want, locator } => {
                let chain = &FIXTURE.find(want).unwrap_or(self.tip).chain;
                let parent = locator
                    .into_iter()
                    .find(|&block| chain.contains(block))
                    .unwrap_or(FIXTURE.genesis.block);
                let above = (parent.height + 1..).map_while(|height| chain.ancestor(height));
                vec![Message::Headers {
                    parent,
                    headers: above.map(|block| *block.header()).collect(),
                }]
            }
            Message::GetBundle { block, .. } => vec![match bundle(block) {
                Some(bundle) => Message::Bundle { block, part: 0, parts: 1, bytes: bundle.wire() },
                None => Message::NotHeld { block },
            }],
            Message::GetSlices { block, slices, outline, form } => {
                let Some(bundle) = bundle(block) else { return vec![Message::NoSlices { block }] };
                let cut = |index: u8| match form {
                    Form::Plain => bundle.slice(index.into()),
                    Form::Thin => bundle.thin_slice(index.into(), &kestrel_chain::Pool::new(0)),
                };
                let slices = slices.iter().filter_map(|index| {
                    Some(Message::Slice { block, index, form, bytes: cut(index)? })
                });
                outline
                    .then(|| Message::Outline { block, bytes: bundle.outline() })
                    .into_iter()
                    .chain(slices)
                    .collect()
            }
            _ => Vec::new(),
        }
    }

    /// A message of every kind, a greeting first.
    pub fn samples(&self) -> Vec<Message> {
        let (block, body) = (self.tip.chain.id(), Bytes::from_static(b"body"));
        let profile = Profile { relays: true, reach: Reach::Punched, port: Some(2) };
        let hello = Hello {
            version: VERSION,
            nonce: Some([1; 16]),
            join: true,
            profile,
            ..Hello::default()
        };
        let contact = Contact { key: NodeKey([5; 32]), address: ([10, 0, 1, 4], 2_000).into() };
        let mut samples = vec![
            Message::Hello(Box::new(hello)),
            Message::Subscribe(Feed::Everything),
            Message::GetHeaders { want: block, locator: vec![FIXTURE.genesis.block] },
            Message::GetBundle { block, waited_ms: 0 },
            Message::GetSlices {
                block,
                slices: SliceSet::first(1),
                outline: true,
                form: Form::Thin,
            },
            Message::Cancel { block, slice: Some(0) },
            Message::NoSlices { block },
            Message::NotHeld { block },
            Message::Push { block, slices: SliceSet::first(1), outline: true, form: Form::Plain },
            Message::GetAdvance {
                after: FIXTURE.genesis.block,
                slices: SliceSet::first(1),
                outline: true,
            },
            Message::Advance { headers: vec![*self.tip.chain.header()], pushed: 1 },
            Message::Load(90),
            Message::Rate(60),
            Message::Roster(2),
            Message::Overloaded,
            Message::Echo([7; 8]),
            Message::Move(SocketAddr::from(([10, 0, 1, 3], 1))),
            Message::Profile(Profile { reach: Reach::Direct, ..profile }),
            Message::GetIntroduction,
            Message::Introduction(Some(contact)),
            Message::Expect(contact),
            Message::Expecting(true),
            Message::Ping { padding: body.clone() },
            Message::Pong { arrived_us: 40_000 },
            Message::GetPastHashes(Heights { from: 0, to: block.height }),
            Message::PastHashes { asked: Heights { from: 0, to: block.height }, signed: None },
            Message::HasFalseProof { version: kestrel_chain::Run::VERSION },
            Message::FalseProof(body.clone()),
            Message::GetFalseProof,
            Message::GetPeers,
            Message::Peers(vec![SocketAddr::from(([10, 0, 1, 2], 1))]),
            Message::Ask { call: 0, service: Service::Wallet, body: body.clone(), window: Some(1) },
            Message::AnswerPart { call: 0, length: 9_000, offset: 0, bytes: body.clone() },
            Message::More { call: 0, up_to: 9_000 },
            Message::Withdraw { call: 0 },
            Message::Answer { call: 0, body: Some(body.clone()) },
            Message::Tell { service: Service::Market, body },
        ];
        samples.extend(
            samples
                .clone()
                .into_iter()
                .flat_map(|request| self.replies(Target::Provider(0), request)),
        );
        samples
    }
}
