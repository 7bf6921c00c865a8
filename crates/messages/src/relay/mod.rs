//! Fetches the index's objects from the swarm, for the node's own wallet and, on a relay, for other nodes.
//!
//! Every object is named by its hash and checked before it is kept or passed on, so a peer can only withhold one.
//! A relay fetches for others only what lies under a root that a provider has signed lately, and within
//! [budgets](accounts). `docs/spec/swarm.md` has the rules.

mod accounts;
mod cache;
mod disputes;
mod fetcher;
mod situation;

use std::cell::RefCell;
use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use kestrel_index::{Name, Root};

use self::accounts::{Account, Accounts};
use self::cache::Cache;
use self::disputes::Disputes;
pub use self::disputes::Findings;
use self::fetcher::{Claimant, Demand, Demands, Fetcher, Open};
pub use self::situation::{Signed, Signer, Situation};
use crate::ProviderKey;
use crate::limits::{
    LEAF_CACHE_BYTES, LEAST_FETCH_BYTES, NEW_BLOCKS, OWN_CALL_TIME, RELAY_CACHE_BYTES,
    RELAYED_CALL_TIME, RELAYED_CALLS, REPLY_BYTES, UNSIGNED_CALL_TIME,
};
use crate::objects::{
    Checked, Gathered, Route, Wanted, is_new, is_old_block, most_bytes, table_height,
};
use crate::query::{Answer, Query, Request};

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Caller {
    /// The node's own wallet.
    Own,
    /// A peer, by the number of its origin.
    Peer(u64),
}

#[derive(Debug)]
pub enum Action {
    /// None refuses the call.
    Reply {
        call: u64,
        answer: Option<Answer>,
    },
    Ask(Request),
    /// The request with this number needs no answer.
    Withdraw(u64),
    /// They have changed, or the roster has.
    Found(Findings),
}

struct Call {
    /// None once it has had its reply. A caller that does not wait may ask again, so the fetching goes on.
    id: Option<u64>,
    caller: Caller,
    wanted: Wanted,
    came_at: Duration,
    /// As of its first poll.
    full_line_time: Option<Duration>,
}

/// While it [is busy](Relaying::is_busy), a driver calls [`Relaying::poll`] after each call and each answer, whenever
/// the ledger, its peers or a provider's annex change, and at the [deadline](Relaying::deadline).
#[derive(Default)]
pub struct Relaying {
    cache: Cache,
    calls: Vec<Call>,
    fetcher: Fetcher,
    accounts: Accounts,
    disputes: Disputes,
    replies: Vec<Action>,
    /// What the calls that the wallet has just withdrawn had asked for.
    unwanted: BTreeSet<Name>,
    deadline: Option<Duration>,
}

impl Relaying {
    /// A monitor judges every provider's roots all the time.
    pub fn new(seed: u64, is_monitor: bool) -> Self {
        let (fetcher, disputes) = (Fetcher::new(seed, is_monitor), Disputes::new(is_monitor));
        Self { fetcher, disputes, ..Self::default() }
    }

    /// Names the providers for whose roots the wallet waits now. While there are any, the node judges roots too.
    pub fn doubt(&mut self, providers: Vec<ProviderKey>) {
        if self.disputes.doubt(providers) {
            self.deadline = Some(Duration::ZERO);
        }
    }

    /// Takes a question. The driver numbers the calls, and each gets one reply.
    pub fn asked(&mut self, call: u64, caller: Caller, query: Query, now: Duration) {
        self.deadline = Some(Duration::ZERO);
        match query {
            Query::Objects(wanted) => {
                let id = Some(call);
                self.calls.push(Call { id, caller, wanted, came_at: now, full_line_time: None })
            }
            _ => self.replies.push(Action::Reply { call, answer: None }),
        }
    }

    /// Ends a call of the node's own wallet, with no reply.
    pub fn withdrawn(&mut self, call: u64) {
        let calls = self.calls.extract_if(.., |it| it.id == Some(call));
        self.unwanted.extend(calls.flat_map(|it| it.wanted.names));
        self.deadline = Some(Duration::ZERO);
    }

    /// The host of a request has had its time. Its answer still counts.
    pub fn late(&mut self, id: u64) {
        self.fetcher.on_late(id);
        self.deadline = Some(Duration::ZERO);
    }

    /// Takes the answer to a request, or None if the call has failed. Every request needs one, unless it is withdrawn.
    pub fn answer(&mut self, id: u64, answer: Option<Answer>, now: Duration) {
        let Some(open) = self.fetcher.end(id, answer.is_some(), now) else { return };
        let Open { to, ref wanted, .. } = open;
        self.deadline = Some(Duration::ZERO);
        let given = match answer {
            Some(Answer::Objects(given)) => given,
            _ => Vec::new(),
        };
        let (mut unread, mut bytes, mut is_forged) = (given.iter().peekable(), 0, false);
        // An honest reply follows the same walk, so this takes nothing that was not asked for.
        wanted.gather(|name| {
            let (_, given) = unread.next_if(|(other, _)| other == name)?;
            let checked = Checked::new(name, given.clone());
            is_forged |= checked.is_none();
            bytes += checked.as_ref().map_or(0, |it| it.bytes.len());
            checked.inspect(|it| self.cache.keep(*name, it.clone()))
        });
        if is_forged || unread.next().is_some() {
            let sent: usize = given.iter().map(|(_, object)| object.len()).sum();
            self.fetcher.on_forgery(to, sent - bytes, now);
        } else if bytes >= REPLY_BYTES {
            self.fetcher.ask_again(id);
        }
        if bytes > 0 {
            self.fetcher.on_given(to, now);
            let copies = self.fetcher.withdraw(|other| {
                other.wanted.names.iter().any(|it| wanted.names.contains(it))
                    && other.wanted.gather(|name| self.cache.get(name)).missing.is_empty()
            });
            self.withdraw(copies, now);
        }
        self.charge(&open, bytes, now);
    }

    fn charge(&mut self, request: &Open, bytes: usize, now: Duration) {
        let cost = bytes.max(request.wanted.names.len() * LEAST_FETCH_BYTES);
        request.payers.iter().for_each(|it| self.accounts.charge(*it, cost, now));
    }

    fn withdraw(&mut self, requests: Vec<(u64, Open)>, now: Duration) {
        for (id, request) in requests {
            self.charge(&request, 0, now);
            self.replies.push(Action::Withdraw(id));
        }
    }

    /// A request that was made for a peer goes on, since only its answer says what that peer has to pay.
    fn withdraw_unwanted(&mut self, demands: &Demands, now: Duration) {
        let mut unwanted = std::mem::take(&mut self.unwanted);
        demands.keys().for_each(|(name, ..)| _ = unwanted.remove(name));
        let requests = self.fetcher.withdraw(|request| {
            request.payers.is_empty() && request.wanted.names.iter().all(|it| unwanted.contains(it))
        });
        self.withdraw(requests, now);
    }

    /// If it is not, a poll gives nothing.
    pub fn is_busy(&self) -> bool {
        self.deadline.is_some() || self.disputes.is_busy()
    }

    pub fn deadline(&self) -> Option<Duration> {
        self.deadline
    }

    pub fn poll(&mut self, situation: &Situation) -> Vec<Action> {
        let (mut demands, mut deadlines) = (Demands::new(), Vec::new());
        self.accounts.forget_paid(situation.now);
        let mut calls = std::mem::take(&mut self.calls);
        calls.sort_by_key(|call| call.caller == Caller::Own);
        // What the node is working with itself must stay, or it would fetch the same objects for ever.
        let mut own_from = None;
        for mut call in calls {
            if call.caller == Caller::Own {
                own_from.get_or_insert(self.cache.next_use());
            }
            if let Some(until) = self.serve(&mut call, situation, &mut demands) {
                deadlines.push(until);
                self.calls.push(call);
            }
        }
        let own_from = own_from.unwrap_or(self.cache.next_use());
        self.shed_calls();
        let cache = RefCell::new(&mut self.cache);
        let review = self
            .disputes
            .review(situation, &|name: &Name| Some(cache.borrow_mut().get(name)?.bytes));
        for (root, name) in review.needs {
            demands.entry((name, root, Claimant::Own)).or_default().may_dial = true;
        }
        self.withdraw_unwanted(&demands, situation.now);
        let mut actions = std::mem::take(&mut self.replies);
        actions.extend(review.findings.map(Action::Found));
        actions.extend(self.fetcher.poll(&demands, situation).into_iter().map(Action::Ask));
        self.deadline =
            deadlines.into_iter().chain(self.fetcher.deadline()).chain(review.deadline).min();
        let room = if situation.is_relay || self.disputes.is_monitor() {
            RELAY_CACHE_BYTES
        } else {
            LEAF_CACHE_BYTES
        };
        self.cache.shrink_to(room, own_from);
        actions
    }

    /// Every poll goes through all the calls that wait, so they must be few. The origin with the most gives way.
    fn shed_calls(&mut self) {
        let mut counts = BTreeMap::<Caller, usize>::new();
        let peers = self.calls.iter().filter(|call| call.caller != Caller::Own);
        peers.for_each(|call| *counts.entry(call.caller).or_default() += 1);
        for _ in RELAYED_CALLS..counts.values().sum() {
            let Some((caller, count)) = counts.iter_mut().max_by_key(|(_, count)| **count) else {
                return;
            };
            *count -= 1;
            let newest = self.calls.iter().rposition(|call| call.caller == *caller);
            let shed = newest.and_then(|place| self.calls.remove(place).id);
            self.replies.extend(shed.map(|call| Action::Reply { call, answer: None }));
        }
    }

    /// Replies to the call if it can, and notes what it lacks. Returns until when to keep it.
    fn serve(
        &mut self,
        call: &mut Call,
        situation: &Situation,
        demands: &mut Demands,
    ) -> Option<Duration> {
        let full_before = *call.full_line_time.get_or_insert(situation.full_line_time);
        let Call { caller, ref wanted, came_at, .. } = *call;
        let (root, now) = (wanted.root, situation.now);
        let upload = match caller {
            Caller::Own => None,
            Caller::Peer(origin) => Some(Account::Upload(origin)),
        };
        let Gathered { found, mut missing } = match upload {
            Some(account) if !self.accounts.has_credit(account, now) => Gathered::default(),
            _ => wanted.gather(|name| self.cache.get(name)),
        };
        if !situation.is_common(root) {
            // Its signers may have made each object as large as can be, and only what a reply holds is paid for.
            let mut bytes: usize = found.iter().map(|(_, object)| object.len()).sum();
            missing.retain(|name| {
                let fits = bytes < REPLY_BYTES;
                bytes += most_bytes(name);
                fits
            });
        }
        let is_signed = situation.signers(root).next().is_some();
        let until = came_at
            + match caller {
                Caller::Own => OWN_CALL_TIME + situation.full_line_time.saturating_sub(full_before),
                Caller::Peer(_) if is_signed => RELAYED_CALL_TIME,
                Caller::Peer(_) => UNSIGNED_CALL_TIME,
            };
        let claimant = match (caller, wanted.route) {
            (Caller::Own, _) => Claimant::Own,
            (_, Route::Header) => Claimant::FollowsHeader,
            // A caller that does not wait can be in no circle.
            (_, Route::Held | Route::Later | Route::Signer) => Claimant::OtherPeers,
        };
        let mut waits = false;
        for name in missing.into_iter().filter(|_| now < until && wanted.route != Route::Held) {
            let (name, payers) = match caller {
                Caller::Own => (name, Vec::new()),
                // The caller may have had the statement first.
                Caller::Peer(_) if !is_signed => {
                    waits = true;
                    continue;
                }
                Caller::Peer(origin) => {
                    let Some(name) = self.next_on_path(root, name) else { continue };
                    let Some(payers) = self.payers(&name, root, origin, situation) else {
                        continue;
                    };
                    (name, payers)
                }
            };
            if !self.fetcher.has_failed((name, root, claimant), now) {
                let tables_from = self.tables_to_prefetch(&name, wanted);
                let new = Demand { payers, ..Demand::default() };
                let demand = demands.entry((name, root, claimant)).or_insert(new);
                demand.may_dial |= match caller {
                    Caller::Own => wanted.route == Route::Signer,
                    Caller::Peer(_) => !is_old_block(&name, situation.target),
                };
                demand.tables_from = demand.tables_from.into_iter().chain(tables_from).min();
                waits = true;
            }
        }
        if let Some(id) = call.id.take_if(|_| !waits || call.wanted.route == Route::Later) {
            let bytes = found.iter().map(|(name, it)| size_of_val(name) + it.len()).sum();
            upload.into_iter().for_each(|account| self.accounts.charge(account, bytes, now));
            let answer = (!found.is_empty()).then_some(Answer::Objects(found));
            self.replies.push(Action::Reply { call: id, answer });
        }
        waits.then_some(until)
    }

    /// The first object that the node lacks on the way from the root down to this name. None if the root
    /// does not lead there, so callers can't make up work.
    fn next_on_path(&mut self, root: Root, name: Name) -> Option<Name> {
        let mut at = Name::Peaks(root);
        while let Some(object) = self.cache.get(&at) {
            at = object.link_towards(&at, &name)?;
        }
        Some(at)
    }

    /// Who pays if the relay fetches this object for a peer. None if they can't.
    fn payers(
        &self,
        name: &Name,
        root: Root,
        origin: u64,
        situation: &Situation,
    ) -> Option<Vec<Account>> {
        let has_credit = |account: &Account| self.accounts.has_credit(*account, situation.now);
        let (of_signer, of_callers): (fn(_) -> _, _) = match name {
            Name::Block(_) => (Account::Blocks, Account::OldBlocks),
            _ => (Account::Signer, Account::Callers),
        };
        match is_new(name, situation.target) {
            true => Some(vec![situation.signers(root).map(of_signer).find(has_credit)?]),
            false => Some(vec![Account::Caller(origin), of_callers])
                .filter(|payers| payers.iter().all(has_credit)),
        }
    }

    /// The newest tables come with the peaks, which saves a round trip at each hop. More than a few come
    /// sooner from several relays.
    fn tables_to_prefetch(&self, name: &Name, wanted: &Wanted) -> Option<u32> {
        let tip = wanted.root.block.height;
        let from = wanted.tables_from.filter(|_| matches!(name, Name::Peaks(_)))?;
        (from <= tip && tip - from < NEW_BLOCKS).then_some(())?;
        let held = self.cache.names().filter_map(table_height);
        let held = Vec::from_iter(held.filter(|height| *height >= from));
        (from..=tip).find(|height| !held.contains(height))
    }
}
