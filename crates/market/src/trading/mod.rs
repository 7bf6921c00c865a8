//! All that a wallet does in the market by itself: its orders, its answers to takers, its listings
//! and its cancellations.
//!
//! The driver runs a [turn](Trading::turn) while it holds the wallet, saves the wallet, and then
//! [commits](Trading::commit). Only that releases the turn's outputs, so no signature leaves before
//! it is on disk. Every part is polled in every turn, and whatever a part finds not yet ready is
//! noted as a cause for the next turn. So no part sets a timer, and none can forget to.

mod canceller;
mod chooser;
mod clearances;
mod counter;
mod departure;
mod expiry;
mod filling;
mod gathering;
mod handover;
mod head_start;
mod hosts;
mod inquiries;
mod limit;
mod line;
mod order;
mod own;
mod provider_poll;
mod publisher;
mod races;
mod recheck;
mod remainders;
mod resumer;
mod roll_call;
mod shortlist;
mod swap;
mod swaps;
mod turn;
mod unspent;
mod waits;

use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use kestrel_poll::Boots;
use kestrel_protocol::{Callee, Now, Origin, PeerId, ProviderId, ProviderSet, Service, Target};
use kestrel_wallet::{Error, Ledger, RunId, Side, Wallet};
use rand::SeedableRng;
use rand_chacha::ChaCha20Rng;

use self::canceller::Canceller;
use self::clearances::Clearances;
use self::counter::Counter;
use self::departure::Departure;
use self::expiry::Expiry;
use self::handover::Handover;
use self::head_start::HeadStart;
pub use self::order::OrderError;
use self::order::Orders;
pub use self::own::find_own;
use self::publisher::Publisher;
use self::recheck::Recheck;
use self::roll_call::RollCall;
pub use self::swaps::OwnSwaps;
use self::turn::{Agenda, Turn};
pub(crate) use self::waits::{Heard, Needs};
use crate::api::{Order, Traded};
use crate::limits::AWAY_BLOCKS;
use crate::{Clearance, Gossip, Listing, Warrant};

/// What the node knows beside its wallet, its ledger and its book.
pub struct Situation {
    pub now: Now,
    /// The node's present run, which alone may carry out some keys.
    pub run: RunId,
    /// The height that the ledger is catching up to.
    pub target: u32,
    /// The providers' keys, in the order of the roster.
    pub roster: Vec<[u8; 32]>,
    /// The providers whose word on coins counts.
    pub current: ProviderSet,
    pub boots: Boots,
    /// The lasting peers that this node dialled. A relay with both IP versions is here once for each.
    pub dialled: Vec<(PeerId, Target)>,
    /// The elapsed time after which the wallet may no longer sign for its quotes, if there is one.
    pub locks_at: Option<Duration>,
}

impl Situation {
    fn providers(&self) -> Range<ProviderId> {
        0..self.roster.len() as ProviderId
    }
}

/// What [`Trading`] asks of its driver.
#[derive(Clone, Debug, PartialEq)]
pub enum Effect {
    /// Make a call, and give its outcome to [`Trading::answered`].
    Ask { call: u64, to: Callee, service: Service, body: Vec<u8> },
    /// Answer a call that was [delivered](Trading::delivered), or refuse it.
    Reply { caller: u64, body: Option<Vec<u8>> },
    /// Give this to [`Gossip::publish`].
    Publish(Listing),
    /// Give the machine [`Command::WantHost`](kestrel_protocol::Command::WantHost).
    WantHost,
    /// Call [`Wallet::set_clock_lead`] before the next turn.
    CompareClocks,
    /// Have a current provider sign a new statement. If one does, give this call an empty answer.
    HearProvider(u64),
    /// Answer this call with the node's [`OwnSwaps`].
    ReadSwaps(u64),
    /// Take a clearance back with [`Trading::cleared`].
    Cleared { waiter: u64 },
    /// An [order](Trading::order) is over.
    Traded { order: u64, result: Result<Box<Traded>, OrderError> },
    /// The wait of a [drain](Trading::drain) or a [close](Trading::close) is over.
    Drained { waiter: u64 },
    /// For the log: an item was cancelled unasked, or could not be yet.
    Cancelled { id: u64, why: &'static str, result: Result<(), Error> },
}

pub struct Trading {
    agenda: Agenda,
    orders: Orders,
    clearances: Clearances,
    /// The rows of the book that a trader has looked at since the last turn.
    looked_at: Option<Range<usize>>,
    counter: Counter,
    publisher: Publisher,
    canceller: Canceller,
    expiry: Expiry,
    handover: Handover,
    recheck: Recheck,
    departure: Departure,
    head_start: HeadStart,
    /// Whether the node is catching up after an absence.
    is_returning: bool,
}

impl Trading {
    /// Keys are drawn from `seed`, so it must be secret and new at every start.
    pub fn new(seed: [u8; 32]) -> Self {
        let mut rng = ChaCha20Rng::from_seed(seed);
        let (counter, (orders, publisher, canceller)) =
            (Counter::new(&mut rng), Default::default());
        Self {
            agenda: Agenda::new(rng),
            orders,
            clearances: Clearances::default(),
            looked_at: None,
            counter,
            publisher,
            canceller,
            expiry: Expiry::default(),
            handover: Handover::default(),
            recheck: Recheck::default(),
            departure: Departure::default(),
            head_start: HeadStart::default(),
            is_returning: false,
        }
    }

    /// Starts an order to trade with the book, and returns its number. A repeat with the same `key`
    /// gives the fills that were made, even if a crash cut the order short, and never adds to them.
    /// A limit order is saved, and goes on by itself.
    pub fn order(&mut self, side: Side, order: Order, key: Option<String>) -> u64 {
        self.order_under(side, order, key, None)
    }

    /// The same for a caller whose authority has bounds, or can end.
    pub fn order_under(
        &mut self,
        side: Side,
        order: Order,
        key: Option<String>,
        warrant: Option<Arc<dyn Warrant>>,
    ) -> u64 {
        self.agenda.wake_now();
        self.head_start.note_order(side, &order);
        self.orders.add(side, order, key, warrant)
    }

    /// Starts the waits of any other order. `waiter` is the driver's own number for it.
    pub fn clear(&mut self, waiter: u64, clearance: Clearance) {
        self.agenda.wake_now();
        self.clearances.add(waiter, clearance);
    }

    pub fn cleared(&mut self, waiter: u64) -> Option<Clearance> {
        self.clearances.take(waiter)
    }

    /// Has the asks in `page` [vetted](Gossip::vet).
    pub fn vet(&mut self, page: Range<usize>) {
        self.agenda.wake_now();
        self.looked_at = Some(page);
    }

    /// Takes a taker's request that a host has passed on. `caller` gets exactly one reply.
    pub fn delivered(&mut self, caller: u64, origin: Origin, sealed: Vec<u8>) {
        self.agenda.wake_now();
        self.counter.add(caller, origin, sealed);
    }

    /// Starts a wait until no taker can complete a swap with a quote that has ended.
    /// `waiter` is the driver's own number for it.
    pub fn drain(&mut self, waiter: u64) {
        self.agenda.wake_now();
        self.counter.drain(waiter);
    }

    /// Takes the quotes off the book, and starts a wait until the swaps under way are over. Call it
    /// before the node stops, since a taker whose signed swap gets no reply must pay to cancel it.
    /// The node's own orders begin no further swap, and give their results within the wait. It also lasts
    /// until providers have the wallet's transactions, offers and endings.
    pub fn close(&mut self, waiter: u64) {
        self.agenda.wake_now();
        self.counter.close(waiter);
    }

    /// After a [close](Trading::close), the items that no provider is known to have whole.
    pub fn undelivered(&self) -> Vec<u64> {
        self.departure.undelivered.iter().copied().collect()
    }

    pub fn answered(&mut self, call: u64, body: Option<Vec<u8>>) {
        self.agenda.answered(call, body);
    }

    /// The elapsed time at which a turn is due. One is also due when the wallet, its verdicts, the
    /// node's view or [`Gossip::left_out`] change, and as the methods below say.
    pub fn deadline(&self) -> Option<Duration> {
        self.agenda.deadline()
    }

    /// Whether a turn is due when the book changes.
    pub fn awaits_book(&self) -> bool {
        self.agenda.awaits_book
    }

    /// Whether a turn is due when the wallet's search gets further.
    pub fn awaits_search(&self) -> bool {
        self.agenda.awaits_search
    }

    /// Whether it serves live quotes. A turn is then due whenever a peer comes or goes.
    pub fn has_quotes(&self) -> bool {
        self.publisher.has_quotes()
    }

    pub fn turn(
        &mut self,
        wallet: &mut Wallet,
        ledger: &dyn Ledger,
        gossip: &mut Gossip,
        situation: &Situation,
    ) {
        gossip.follow(ledger, situation.now.elapsed);
        // The best rows come beside the catch-up. If that takes long, they come again beside the
        // wallet's search.
        let is_behind = ledger.block().height + AWAY_BLOCKS < situation.target;
        if std::mem::replace(&mut self.is_returning, is_behind) != is_behind {
            gossip.prefetch(situation.now.elapsed);
        }
        self.agenda.note_pause(situation.now.elapsed);
        let answers: BTreeMap<_, _> = self.agenda.begin_turn();
        let (agenda, is_closing) = (&mut self.agenda, self.counter.is_closing());
        let turn = &mut Turn { wallet, ledger, gossip, situation, agenda, answers, is_closing };
        turn.wallet.time_quotes(situation.now.elapsed, situation.now.unix);
        if is_closing && (self.publisher.withdraw(turn) || self.orders.is_at_work()) {
            self.counter.note_sending(turn);
        }
        self.counter.poll(turn);
        self.looked_at.take().into_iter().for_each(|page| turn.vet(page));
        turn.poll_inquiries();
        let mut older_swaps = std::mem::take(&mut turn.agenda.older_swaps);
        older_swaps.poll(turn);
        turn.agenda.older_swaps = older_swaps;
        self.head_start.poll(turn);
        self.clearances.poll(turn);
        self.orders.poll(turn);
        // The last order's pings stay open only while they are polled.
        RollCall::inherit(turn).bequeath(turn);
        self.canceller.poll(turn);
        self.expiry.poll(turn);
        if !is_closing {
            self.publisher.poll(turn, &self.counter);
        }
        self.handover.poll(turn);
        self.recheck.poll(turn);
        if is_closing && self.departure.is_ready(turn, &self.handover) {
            self.counter.finish_closing(turn);
        }
    }

    /// Releases the outputs of a turn, given whether the wallet was saved after it. An error, also
    /// one that kept the turn from running, ends every order and refuses every taker.
    pub fn commit(&mut self, saved: Result<(), Error>) -> Vec<Effect> {
        let mut effects = std::mem::take(&mut self.agenda.effects);
        if saved.is_err() {
            self.agenda.begin_turn();
            self.publisher.reset();
            self.handover.reset();
            let harmless = effects.into_iter().filter_map(|effect| match effect {
                Effect::Reply { caller, .. } => Some(Effect::Reply { caller, body: None }),
                // A sheet commits its maker to nothing.
                Effect::Publish(Listing::Sheet(_)) | Effect::Drained { .. } => Some(effect),
                _ => None,
            });
            effects = harmless.chain(self.counter.abandon()).collect();
        }
        effects.extend(self.clearances.commit(&saved));
        effects.extend(self.orders.commit(saved));
        effects
    }
}
