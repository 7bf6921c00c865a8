//! A relay's service to makers: it passes takers' calls on to the makers that lodge with it.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use kestrel_ledger::Tokens;
use kestrel_protocol::{Origin, PeerId, Shares};
use kestrel_wallet::Offer;

use crate::limits::{
    CALLS_AT_MAKER, LATEST_SWAPS, MAKER_TIMEOUT, MAX_NOTE_BYTES, SHORTLIST_IDS, WAITING_CALLS,
};
use crate::message::{Call, Slot, decode, encode};
use crate::{Draw, Id, prices};

/// What a [`Switchboard`] asks of its driver.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Switched {
    /// Call a maker's market service, and give the outcome to [`Switchboard::answered`].
    Ask {
        call: u64,
        maker: PeerId,
        body: Vec<u8>,
    },
    /// Answer a call, or refuse it.
    Reply {
        caller: u64,
        body: Option<Vec<u8>>,
    },
    /// The call is for this node's own wallet, so give it to [`Trading`](crate::Trading).
    Deliver {
        caller: u64,
        origin: Origin,
        sealed: Vec<u8>,
    },
    /// A provider replies with [`Gossip::shortlist`](crate::Gossip::shortlist), and any other node refuses.
    Shortlist {
        caller: u64,
        tokens: Tokens,
        draw: Draw,
    },
    /// Give an empty answer if [`Gossip::expect`](crate::Gossip::expect) takes it, and otherwise refuse.
    Expect {
        caller: u64,
        offer: Offer,
    },
    /// A provider replies with [`Gossip::providers_best`](crate::Gossip::providers_best), and any other node refuses.
    Best {
        caller: u64,
    },
    /// A provider replies with the ids of its [proofs](crate::Trade::prove) of the latest swaps below a
    /// height, or with the proofs of some ids. Any other node refuses.
    Swaps {
        caller: u64,
        below: u32,
    },
    Proofs {
        caller: u64,
        ids: Vec<Id>,
    },
    /// A provider replies with [`Gossip::listings`](crate::Gossip::listings), and any other node refuses.
    Listings {
        caller: u64,
        ids: Vec<Id>,
    },
    /// A provider replies with [`Prices::answer`](prices::Prices::answer), and any other node refuses.
    Candles {
        caller: u64,
        question: prices::Question,
    },
}

/// A peer has one slot, so the table is no larger than the node's connections.
struct Lodger {
    slot: Slot,
    /// Takers' calls that the maker has no room for yet.
    waiting: Shares<(u64, Vec<u8>)>,
    /// The callers whose calls are with the maker, and when each is given up.
    open: BTreeMap<u64, Duration>,
}

#[derive(Default)]
pub struct Switchboard {
    lodgers: BTreeMap<PeerId, Lodger>,
    outputs: VecDeque<Switched>,
}

impl Switchboard {
    /// Takes a call to the market service. `caller` is the driver's own number for it, and gets
    /// exactly one reply. `member` is the peer if its connection is a lasting one.
    pub fn called(&mut self, caller: u64, member: Option<PeerId>, origin: Origin, body: &[u8]) {
        let call = decode(body).filter(|_| body.len() <= MAX_NOTE_BYTES);
        match (call, member) {
            (Some(Call::Lodge(secret)), Some(peer)) => {
                let (slot, (waiting, open)) = (Slot::of(&secret), Default::default());
                self.lodgers.entry(peer).or_insert(Lodger { slot, waiting, open }).slot = slot;
                self.outputs.push_back(Switched::Reply { caller, body: Some(Vec::new()) });
            }
            (Some(Call::Forward(slot, sealed)), _) => {
                let lodger = self.lodgers.values_mut().find(|lodger| lodger.slot == slot);
                let refused = match lodger {
                    Some(lodger) => enqueue(&mut lodger.waiting, origin, caller, sealed),
                    None => vec![caller],
                };
                self.refuse(refused);
            }
            (Some(Call::Deliver(sealed)), Some(_)) => {
                self.outputs.push_back(Switched::Deliver { caller, origin, sealed });
            }
            (Some(Call::Shortlist(tokens, draw)), _) => {
                self.outputs.push_back(Switched::Shortlist { caller, tokens, draw })
            }
            (Some(Call::Expect(offer)), _) => {
                self.outputs.push_back(Switched::Expect { caller, offer })
            }
            (Some(Call::Best), _) => self.outputs.push_back(Switched::Best { caller }),
            (Some(Call::Swaps(below)), _) => {
                self.outputs.push_back(Switched::Swaps { caller, below })
            }
            (Some(Call::Proofs(ids)), _) if ids.len() <= LATEST_SWAPS => {
                self.outputs.push_back(Switched::Proofs { caller, ids })
            }
            (Some(Call::Listings(ids)), _) if ids.len() <= SHORTLIST_IDS => {
                self.outputs.push_back(Switched::Listings { caller, ids })
            }
            (Some(Call::Candles(question)), _) => {
                self.outputs.push_back(Switched::Candles { caller, question })
            }
            _ => self.refuse([caller]),
        }
    }

    pub fn answered(&mut self, call: u64, body: Option<Vec<u8>>) {
        if self.lodgers.values_mut().any(|lodger| lodger.open.remove(&call).is_some()) {
            let body = body.filter(|body| body.len() <= MAX_NOTE_BYTES);
            self.outputs.push_back(Switched::Reply { caller: call, body });
        }
    }

    /// Forgets the makers whose connections have ended.
    pub fn retain(&mut self, is_connected: impl Fn(PeerId) -> bool) {
        let gone = self.lodgers.extract_if(.., |peer, _| !is_connected(*peer));
        let callers = gone.flat_map(|(_, Lodger { waiting, open, .. })| {
            waiting.values().map(|(caller, _)| *caller).chain(open.into_keys()).collect::<Vec<_>>()
        });
        let callers: Vec<_> = callers.collect();
        self.refuse(callers);
    }

    /// Does what is due, and says when to call again. Also call it after any other call.
    pub fn advance(&mut self, now: Duration) -> Option<Duration> {
        for (&maker, Lodger { waiting, open, .. }) in &mut self.lodgers {
            let late = open.extract_if(.., |_, due| *due <= now);
            self.outputs.extend(late.map(|(caller, _)| Switched::Reply { caller, body: None }));
            while open.len() < CALLS_AT_MAKER
                && let Some((call, sealed)) = waiting.pop(|_| true)
            {
                open.insert(call, now + MAKER_TIMEOUT);
                let body = encode(&Call::Deliver(sealed));
                self.outputs.push_back(Switched::Ask { call, maker, body });
            }
        }
        self.lodgers.values().flat_map(|lodger| lodger.open.values().copied()).min()
    }

    pub fn poll(&mut self) -> Option<Switched> {
        self.outputs.pop_front()
    }

    fn refuse(&mut self, callers: impl IntoIterator<Item = u64>) {
        let refusal = |caller| Switched::Reply { caller, body: None };
        self.outputs.extend(callers.into_iter().map(refusal));
    }
}

/// Adds a call to a queue that origins share fairly, and returns the callers that must be refused.
pub(crate) fn enqueue(
    queue: &mut Shares<(u64, Vec<u8>)>,
    origin: Origin,
    caller: u64,
    sealed: Vec<u8>,
) -> Vec<u64> {
    // An ordinary request weighs 1, so a few large ones can't take more memory than many of those.
    let (weight, mut refused) = (1 + sealed.len() / 4_096, Vec::new());
    while queue.weight() + weight > WAITING_CALLS {
        match queue.displace(origin, weight) {
            Some((displaced, _)) => refused.push(displaced),
            None => return [refused, vec![caller]].concat(),
        }
    }
    queue.push(origin, weight, (caller, sealed));
    refused
}
