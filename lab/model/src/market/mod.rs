//! A host's market service. The book, the switchboard and the trading are the product's, and this
//! drives them as the product's node does.

mod bot;
mod shopper;

use std::collections::BTreeMap;
use std::time::Duration;

use bytes::Bytes;
use kestrel_market::api::Traded;
use kestrel_market::limits::{BOOK_SLOTS, HEARING_TIMEOUT};
use kestrel_market::message::{self, decode, encode};
use kestrel_market::{
    Book, Clearance, Effect, Gossip, Id, Listing, OrderError, Output, OwnSwaps, Role,
    ShortlistDraft, Situation, Switchboard, Switched, Trading,
};
use kestrel_messages::{Call, Submitter};
use kestrel_protocol::{
    Attendance, Callee, Command, Event, Now, PeerId, Reach, Service, Status, Target, Terms,
};
use kestrel_scenario::{Cheat, Timeline};
use kestrel_wallet::query::{self, Answer, Query};
use kestrel_wallet::{Ledger, Parcel, Wallet};
use kestrel_worker::wallet::{Shown, WalletFile};

pub use self::bot::{Bot, Sent};
pub use self::shopper::Shopper;
use crate::computer::Context;
use crate::engine::{HostId, Nanos};
use crate::world::{MS, World};

/// Lite nodes carry the book only while all their copies together have at most this many offers.
const CARRIED_OFFERS: u64 = 2_000_000;

/// The top bits of a call's number say which part made it.
const SWITCHED_CALL: u64 = 1 << 62;
const TRADING_CALL: u64 = 1 << 61;
const SUBMITTED_CALL: u64 = SWITCHED_CALL | TRADING_CALL;
const PART_BITS: u64 = 15 << 60;

/// What a turn takes, and one that signs and syncs the wallet's file.
const TURN_TIME: Nanos = MS;
const SAVE_TIME: Nanos = 10 * MS;
/// How long a trader that stalls sits on a signed swap.
const STALL_TIME: Duration = Duration::from_secs(25);

/// Which hosts have a market service.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Carriers {
    Nobody,
    /// A lite node has one only while it makes a purchase, and it has no peers in it.
    Providers,
    Everyone,
}

impl Carriers {
    pub fn of(timeline: &Timeline) -> Self {
        match u64::from(timeline.world.offers) * timeline.nodes.len() as u64 {
            0 if !timeline.has_market() => Self::Nobody,
            0..=CARRIED_OFFERS => Self::Everyone,
            _ => Self::Providers,
        }
    }
}

/// A wallet's question that a provider passes on to its full node, from its process number `run`.
pub struct FullNodeCall {
    pub run: u32,
    pub peer: PeerId,
    pub call: u64,
    pub query: Query,
}

#[derive(Debug)]
pub struct FullNodeAnswer {
    pub peer: PeerId,
    pub call: u64,
    pub answer: Option<Answer>,
    /// The transaction, if it is in the mempool.
    pub accepted: Option<Vec<u8>>,
}

/// What a client can reach while it holds the wallet.
pub struct Desk<'a> {
    pub wallet: &'a mut Wallet,
    pub ledger: &'a dyn Ledger,
    pub gossip: &'a mut Gossip,
    pub trading: &'a mut Trading,
    pub now: Now,
}

/// What has come to an end in a turn, with its number.
pub enum Ended {
    Order(u64, Result<Box<Traded>, OrderError>),
    Waits(u64, Box<Clearance>),
}

/// A program that uses a node's market.
pub trait Client {
    /// Makes the calls that are due. The wallet is saved afterwards.
    fn act(&mut self, desk: Desk, context: &Context);

    /// Takes whether that worked, and the results of the orders that have ended.
    fn conclude(&mut self, is_saved: bool, ended: Vec<Ended>, context: &mut Context);

    /// Whether it has a call to make at once.
    fn is_eager(&self) -> bool {
        false
    }

    fn cheat(&self) -> Option<Cheat> {
        None
    }
}

/// Commands for the machine, each with how long the service takes to give it.
pub type Commands = Vec<(Nanos, Command)>;

pub struct Marketplace {
    gossip: Gossip,
    switchboard: Switchboard,
    trading: Trading,
    submitter: Submitter,
    /// The calls that wait for a provider's new statement, each with when it began.
    hearings: Vec<(u64, Duration)>,
    /// The height of the release, below which a node that started from it has no blocks.
    lacks_below: u32,
    providers: usize,
    reach: Reach,
    is_relay: bool,
    /// Each lasting peer, where it was dialled, and whether it relays.
    peers: BTreeMap<PeerId, (Option<Target>, Role)>,
    callers: BTreeMap<u64, (PeerId, u64)>,
    last_caller: u64,
    /// A provider's shortlists that wait for its full node, and the questions that it has yet to put.
    drafts: BTreeMap<(PeerId, u64), ShortlistDraft>,
    pub checks: Vec<(PeerId, u64, Query)>,
    notes: Vec<(PeerId, Bytes)>,
    listings: Vec<Listing>,
    /// When the book and the switchboard next have work.
    due: Duration,
    /// Whether the wallet, the view, the peers or the book have changed in a way that needs a turn.
    has_news: bool,
    was_synced: bool,
    wants_hearing: bool,
    /// A trader that stalls says nothing until then.
    silent_until: Duration,
}

impl Marketplace {
    pub fn new(id: HostId, seed: [u8; 32], world: &World) -> Self {
        let is_provider = world.is_provider(id);
        let role = if is_provider { Role::Carrier } else { Role::Leaf };
        let mut gossip = Gossip::new(Book::new(world.coin, BOOK_SLOTS), role);
        let roster = world.keys.iter().map(|key| key.verifying_key().to_bytes());
        gossip.book_mut().set_roster(roster.collect());
        if is_provider {
            gossip.sign_with(world.keys[id as usize].clone());
        }
        Self {
            gossip,
            switchboard: Switchboard::default(),
            trading: Trading::new(seed),
            submitter: Submitter::default(),
            hearings: Vec::new(),
            lacks_below: world.coin.genesis_height + 1,
            providers: world.keys.len(),
            reach: if is_provider { Reach::Direct } else { Reach::Unknown },
            is_relay: is_provider,
            peers: BTreeMap::new(),
            callers: BTreeMap::new(),
            last_caller: 0,
            drafts: BTreeMap::new(),
            checks: Vec::new(),
            notes: Vec::new(),
            listings: Vec::new(),
            due: Duration::MAX,
            has_news: true,
            was_synced: false,
            wants_hearing: false,
            silent_until: Duration::ZERO,
        }
    }

    /// Call it when the node's view or its wallet has changed, or its client has work.
    pub fn stir(&mut self) {
        (self.due, self.has_news) = (Duration::ZERO, true);
    }

    pub fn list(&mut self, listings: impl IntoIterator<Item = Listing>) {
        self.listings.extend(listings);
        self.due = Duration::ZERO;
    }

    /// Gives the reply to the call for which the full node was asked.
    pub fn on_full_node(&mut self, said: FullNodeAnswer, now: Duration) -> Command {
        let FullNodeAnswer { peer, call, answer, accepted } = said;
        if let Some(raw) = accepted {
            self.gossip.note_accepted(&raw, now);
            if self.gossip.may_sign_note(now) {
                self.due = Duration::ZERO;
            }
        }
        let body = match (self.drafts.remove(&(peer, call)), answer) {
            (Some(draft), Some(Answer::Outspends(found))) => {
                Some(encode(&draft.finish(Some(found))))
            }
            (_, answer) => answer.map(|answer| query::encode(&answer)),
        };
        Command::Answer { peer, call, body: body.map(Into::into) }
    }

    /// Takes an event that is for the market alone, and gives any other back.
    pub fn on_event(
        &mut self,
        event: Event,
        carriers: Carriers,
        attendance: Attendance,
        now: Duration,
    ) -> Option<Event> {
        let mut rest = None;
        match event {
            Event::Relaying(_)
            | Event::Reached(_)
            | Event::PeerUp { .. }
            | Event::PeerDown { .. } => {
                if carriers != Carriers::Everyone {
                    return Some(event);
                }
                self.follow_peers(&event);
                rest = Some(event);
            }
            Event::Told { peer, service: Service::Market, body, .. } => {
                self.notes.push((peer, body))
            }
            Event::Asked { peer, origin, call, service: Service::Market, body, .. } => {
                self.last_caller += 1;
                self.callers.insert(self.last_caller, (peer, call));
                let member = Some(peer).filter(|peer| self.peers.contains_key(peer));
                self.switchboard.called(self.last_caller, member, origin, &body);
            }
            Event::Answered { call, ref body } => {
                let (number, body) = (call & !PART_BITS, body.as_ref().map(|body| body.to_vec()));
                match call & PART_BITS {
                    SWITCHED_CALL => self.switchboard.answered(number, body),
                    TRADING_CALL => self.trading.answered(number, body),
                    SUBMITTED_CALL => {
                        self.submitter.answered(number, body.as_deref(), attendance, now)
                    }
                    _ => return Some(event),
                }
            }
            Event::HearingEnded { signed_at } if !self.hearings.is_empty() => {
                for (call, _) in self.hearings.extract_if(.., |it| signed_at >= Some(it.1)) {
                    self.trading.answered(call, Some(Vec::new()));
                }
                // A hearing that was already under way may end on an older statement.
                self.wants_hearing = !self.hearings.is_empty();
            }
            other => return Some(other),
        }
        self.due = Duration::ZERO;
        rest
    }

    fn follow_peers(&mut self, event: &Event) {
        match *event {
            Event::Relaying(is_relay) => self.is_relay = is_relay,
            Event::PeerUp { peer, dialled, relays, reach, .. } => {
                _ = self.peers.insert(peer, (dialled, Role::of_peer(dialled, relays, reach)))
            }
            Event::Reached(reach) => self.reach = reach,
            Event::PeerDown { peer } => {
                self.peers.remove(&peer);
                self.switchboard.retain(|its| its != peer);
            }
            _ => {}
        }
        self.has_news |= self.trading.has_quotes();
    }

    /// The elapsed time at which to [`poll`](Marketplace::poll).
    pub fn deadline(&self) -> Duration {
        self.due.min(self.turn_due()).min(self.submitter.deadline().unwrap_or(Duration::MAX))
    }

    fn turn_due(&self) -> Duration {
        let is_due = self.has_news || self.submitter.has_verdicts();
        if is_due { Duration::ZERO } else { self.trading.deadline().unwrap_or(Duration::MAX) }
    }

    /// Sends transactions that the wallet has released outside a turn.
    pub fn submit(&mut self, parcels: Vec<Parcel>, now: Duration) {
        self.send(parcels, now);
        self.stir();
    }

    fn send(&mut self, parcels: Vec<Parcel>, now: Duration) {
        for parcel in parcels {
            self.submitter.add(
                (parcel.txid, &parcel.query()),
                parcel.pace,
                self.providers,
                now.max(self.silent_until),
            );
        }
    }

    pub fn poll(
        &mut self,
        (ledger, status, now): (&Shown<'_>, Status, Now),
        client: Option<(&mut WalletFile, &mut dyn Client)>,
        context: &mut Context,
    ) -> Commands {
        let mut commands = Commands::new();
        self.spread(ledger, now.elapsed, &mut commands);
        self.switch(ledger, now.elapsed, context.world.is_provider(context.id), &mut commands);
        if self.turn_due() <= now.elapsed {
            let dialled = self.peers.iter().filter_map(|(&peer, about)| Some((peer, about.0?)));
            let roster =
                context.world.keys.iter().map(|it| it.verifying_key().to_bytes()).collect();
            let (target, current) = (status.target.height, status.attendance.current);
            let situation = Situation {
                run: Default::default(),
                now,
                target,
                roster,
                current,
                boots: status.attendance.boots,
                dialled: dialled.collect(),
                locks_at: None,
            };
            self.turn(ledger, &situation, client, context, &mut commands);
        }
        self.hearings
            .retain(|(_, began)| ledger.is_synced() && now.elapsed < *began + HEARING_TIMEOUT);
        if std::mem::take(&mut self.wants_hearing) && !self.hearings.is_empty() {
            commands.push((0, Command::HearProvider));
        }
        for Call { id, provider, body } in self.submitter.poll(now.elapsed, status.attendance) {
            let (call, to) = (id | SUBMITTED_CALL, Callee::Provider(provider));
            commands.push((
                SAVE_TIME,
                Command::Ask { call, to, service: Service::Wallet, body, terms: Terms::SMALL },
            ));
        }
        commands
    }

    fn spread(&mut self, ledger: &dyn Ledger, now: Duration, commands: &mut Commands) {
        let gossip = &mut self.gossip;
        let standing = |gossip: &Gossip| {
            let sides = [kestrel_wallet::Side::Sell, kestrel_wallet::Side::Buy];
            (gossip.book().version(), sides.map(|side| gossip.coverage(side)))
        };
        let before = standing(gossip);
        gossip.set_role(Role::of_lite_node(self.is_relay, self.reach));
        gossip.set_peers(&self.peers.iter().map(|(&peer, &(_, role))| (peer, role)).collect());
        let dialled = self.peers.iter().filter_map(|(&peer, about)| Some((peer, about.0?)));
        gossip.set_names(
            dialled.filter_map(|(peer, at)| Some((peer, kestrel_market::Name::of(at)?))),
        );
        self.listings.drain(..).for_each(|listing| gossip.publish(listing, ledger, now));
        for (peer, body) in self.notes.drain(..) {
            decode::<message::Note>(&body)
                .into_iter()
                .for_each(|it| gossip.receive(peer, it, ledger, now));
        }
        let next = gossip.advance(ledger, now).unwrap_or(Duration::MAX);
        self.due = next.max(now + Duration::from_millis(1));
        self.has_news |= self.trading.awaits_book() && standing(gossip) != before;
        commands.extend(std::iter::from_fn(|| gossip.poll()).map(|output| match output {
            Output::Tell(peer, note) => {
                (0, Command::Tell { peer, service: Service::Market, body: encode(&note).into() })
            }
            Output::Expel(peer) => (0, Command::Expel { peer }),
        }));
    }

    fn switch(
        &mut self,
        ledger: &dyn Ledger,
        now: Duration,
        is_provider: bool,
        commands: &mut Commands,
    ) {
        self.due = self.due.min(self.switchboard.advance(now).unwrap_or(Duration::MAX));
        while let Some(output) = self.switchboard.poll() {
            match output {
                Switched::Ask { call, maker, body } => {
                    let (call, to, body) = (call | SWITCHED_CALL, Callee::Peer(maker), body.into());
                    commands.push((
                        0,
                        Command::Ask {
                            call,
                            to,
                            service: Service::Market,
                            body,
                            terms: Terms::SMALL,
                        },
                    ));
                }
                Switched::Reply { caller, body } => commands.push((0, self.reply(caller, body))),
                Switched::Deliver { caller, origin, sealed } => {
                    self.trading.delivered(caller, origin, sealed);
                }
                Switched::Expect { caller, offer } => {
                    let is_held = self.gossip.expect(offer, ledger, now);
                    commands.push((0, self.reply(caller, is_held.then(Vec::new))));
                }
                // The blocks that simulated nodes lack have no swaps.
                Switched::Swaps { caller, .. } => {
                    let none = is_provider.then(|| encode(&Some(Vec::<Id>::new())));
                    commands.push((TURN_TIME, self.reply(caller, none)));
                }
                // No provider has named a proof.
                Switched::Proofs { caller, .. } => commands.push((0, self.reply(caller, None))),
                // No simulated trader looks at a chart.
                Switched::Candles { caller, .. } => commands.push((0, self.reply(caller, None))),
                Switched::Listings { caller, ids } => {
                    let listings = is_provider.then(|| encode(&self.gossip.listings(&ids)));
                    commands.push((TURN_TIME, self.reply(caller, listings)));
                }
                Switched::Best { caller } => {
                    let best = is_provider.then(|| self.gossip.providers_best(ledger, now));
                    commands.push((TURN_TIME, self.reply(caller, best.flatten())));
                }
                Switched::Shortlist { caller, tokens, draw } => {
                    let draft =
                        is_provider.then(|| self.gossip.shortlist((tokens, draw), ledger, now));
                    match draft.flatten() {
                        Some(draft) if let Some(query) = draft.query() => {
                            let (peer, call) =
                                self.callers.remove(&caller).expect("it has just called");
                            self.checks.push((peer, call, Query::Outspends(query)));
                            self.drafts.insert((peer, call), draft);
                        }
                        draft => {
                            let body = draft.map(|draft| encode(&draft.finish(None)));
                            commands.push((TURN_TIME, self.reply(caller, body)));
                        }
                    }
                }
            }
        }
    }

    fn reply(&mut self, caller: u64, body: Option<Vec<u8>>) -> Command {
        let (peer, call) = self.callers.remove(&caller).expect("a call gets one reply");
        Command::Answer { peer, call, body: body.map(Into::into) }
    }

    fn turn(
        &mut self,
        ledger: &Shown<'_>,
        situation: &Situation,
        client: Option<(&mut WalletFile, &mut dyn Client)>,
        context: &mut Context,
        commands: &mut Commands,
    ) {
        self.has_news = false;
        let verdicts = self.submitter.take_verdicts();
        let (now, mut parcels, mut has_written) = (situation.now, Vec::new(), false);
        let Some((file, client)) = client else {
            let effects = self.trading.commit(Err(kestrel_wallet::Error::NoWallet));
            return drop(self.carry_out(effects, (0, now.elapsed), commands));
        };
        let Self { gossip, trading, was_synced, .. } = self;
        let work = |wallet: &mut Wallet| {
            let before = wallet.revision();
            // What was sent before a sleep or an outage may have reached nobody.
            if !std::mem::replace(was_synced, ledger.is_synced()) && ledger.is_synced() {
                wallet.resend();
            }
            wallet.take_verdicts(verdicts);
            client.act(Desk { wallet, ledger, gossip, trading, now }, context);
            trading.turn(wallet, ledger, gossip, situation);
            has_written = wallet.revision() > before;
            Ok(())
        };
        let saved = file.run(ledger, work, |parcel| parcels.push(parcel));
        let (is_saved, mut effects) = (saved.is_ok(), self.trading.commit(saved));
        match client.cheat() {
            Some(Cheat::Stall) => self.stall(!parcels.is_empty(), now.elapsed, &mut effects),
            Some(Cheat::Abandon)
                if context.world.draw("abandon", context.id, context.now as u32)[0] < 128 =>
            {
                effects.retain(|it| !matches!(it, Effect::Ask { service: Service::Market, .. }));
            }
            _ => {}
        }
        self.send(parcels, now.elapsed);
        let delay = if has_written { SAVE_TIME } else { TURN_TIME };
        let ended = self.carry_out(effects, (delay, now.elapsed), commands);
        client.conclude(is_saved, ended, context);
        self.has_news |= client.is_eager();
        // The turn may have given the book something to publish or to ask for.
        self.spread(ledger, now.elapsed, commands);
        self.due = self.due.min(self.switchboard.advance(now.elapsed).unwrap_or(Duration::MAX));
    }

    fn stall(&mut self, has_signed: bool, now: Duration, effects: &mut [Effect]) {
        if has_signed && self.silent_until + STALL_TIME <= now.max(STALL_TIME) {
            self.silent_until = now + STALL_TIME;
        }
        for effect in effects.iter_mut().filter(|_| now < self.silent_until) {
            if let Effect::Reply { body, .. } = effect {
                *body = None;
            }
        }
    }

    fn carry_out(
        &mut self,
        effects: Vec<Effect>,
        (delay, now): (Nanos, Duration),
        commands: &mut Commands,
    ) -> Vec<Ended> {
        let mut ended = Vec::new();
        for effect in effects {
            match effect {
                Effect::Ask { call, to, service, body } => {
                    let (call, body) = (call | TRADING_CALL, body.into());
                    commands.push((
                        delay,
                        Command::Ask { call, to, service, body, terms: Terms::SMALL },
                    ));
                }
                Effect::Reply { caller, body } => commands.push((delay, self.reply(caller, body))),
                Effect::WantHost => commands.push((delay, Command::WantHost)),
                Effect::Publish(listing) => self.listings.push(listing),
                Effect::HearProvider(call) => {
                    self.hearings.push((call, now));
                    self.wants_hearing = true;
                }
                Effect::ReadSwaps(call) => {
                    let own = OwnSwaps { lacks: Some(0..self.lacks_below), ..OwnSwaps::default() };
                    self.trading.answered(call, Some(encode(&own)));
                }
                Effect::Cleared { waiter } => ended
                    .extend(self.trading.cleared(waiter).map(|it| Ended::Waits(waiter, it.into()))),
                Effect::Traded { order, result } => ended.push(Ended::Order(order, result)),
                Effect::Cancelled { .. } | Effect::CompareClocks | Effect::Drained { .. } => {}
            }
        }
        ended
    }
}
