//! A trader's client, which makes the moves of `trade` steps. It outlives its node's processes.
//!
//! As in a real run, each order has an idempotency key. It is made until the wallet has saved its
//! outcome, through any crash, and then once more, to see that it trades only once.

use std::time::Duration;

use kestrel_market::api::{Book, RowKind};
use kestrel_market::{Clearance, find_own};
use kestrel_scenario::{Cheat, Delivery, Move, Placed, Receipt, Seen};
use kestrel_traders::{
    Chore, Intent, Lot, Mover, READING, agree, all_receipts, cancel_receipts, is_filled,
    item_receipt, reprice, terms,
};
use kestrel_wallet::api::{Activity, Kind, Outcome, Placement, Remedy, State, Stuck};
use kestrel_wallet::{Action, Error, Order, Quoting, Side};

use super::{Client, Desk, Ended};
use crate::computer::{Context, Note};
use crate::engine::{NEVER, Nanos};
use crate::process::trace;
use crate::world::{MS, SECOND};

/// The pause after a save has failed, and between looks at a book that is still arriving.
const RETRY: Nanos = 2 * SECOND;
const POLL: Nanos = 50 * MS;
const TENDING_POLL: Nanos = 250 * MS;
/// The rows of each side among which a trader picks.
const PAGE: usize = 1_000;
/// A trader that spends twice does so this often, which leaves others time to build on its swaps.
const DOUBLE_SPEND_GAP: Nanos = 4 * SECOND;

/// An order's first swap, on its way to the miners.
pub struct Sent {
    pub step: usize,
    /// When the step was taken, unless a fault cut its call short, and when the node took the order.
    pub called: Option<(Nanos, Nanos)>,
    pub item: Activity,
}

#[derive(Default)]
pub struct Bot {
    node: u32,
    calls: Vec<Call>,
    pub cheat: Option<Cheat>,
    next_double_spend: Nanos,
    /// Whether the node has started since the wallet's contents were last recorded, and those.
    has_restarted: bool,
    holdings: Option<Vec<Receipt>>,
}

struct Call {
    step: usize,
    how: Move,
    mover: Mover,
    intent: Intent,
    /// The item that a cancellation has chosen.
    target: Option<u64>,
    began: Option<Nanos>,
    made: Nanos,
    stage: Stage,
    /// The items of the first reply, while the order is being repeated.
    first: Option<Vec<Activity>>,
    /// The clearance whose waits are over.
    cleared: Option<Box<Clearance>>,
}

enum Stage {
    Due(Nanos),
    /// With the number of the order.
    Trading(u64),
    /// With the number of the clearance.
    Clearing(u64),
    /// None if it was refused, or there was nothing to do.
    Answered(Option<Vec<Activity>>),
    Tended(Delivery),
}

impl Bot {
    pub fn add(&mut self, node: u32, step: usize, how: Move, lot: Lot, context: &Context) {
        let (mut mover, now) = (Mover::new(context.world.seed, step), context.now);
        let (intent, stage) = (mover.intent(how, lot), Stage::Due(now));
        self.node = node;
        self.calls.push(Call {
            step,
            how,
            mover,
            intent,
            target: None,
            began: Some(now),
            made: now,
            stage,
            first: None,
            cleared: None,
        });
    }

    pub fn on_start(&mut self, node: u32) {
        (self.node, self.has_restarted) = (node, true);
        for call in &mut self.calls {
            (call.stage, call.began, call.cleared) = (Stage::Due(0), None, None);
        }
    }

    pub fn is_busy(&self) -> bool {
        !self.calls.is_empty()
    }

    /// When it next has something to do.
    pub fn due(&self) -> Nanos {
        let due = self.calls.iter().filter_map(|call| match call.stage {
            Stage::Due(at) => Some(at),
            _ => None,
        });
        let cheats = (self.cheat == Some(Cheat::DoubleSpend)).then_some(self.next_double_spend);
        due.chain(cheats).min().unwrap_or(NEVER)
    }
}

impl Client for Bot {
    fn act(&mut self, mut desk: Desk, context: &Context) {
        if self.has_restarted {
            let items = desk.wallet.history(None, usize::MAX, false).items;
            self.holdings = Some(all_receipts(&desk.wallet.info(), &items));
            desk.wallet.resume_all(desk.now.unix.as_secs());
        }
        for call in &mut self.calls {
            if matches!(call.stage, Stage::Due(at) if at <= context.now) {
                call.stage = call.make(&mut desk, context);
            }
        }
        if self.cheat == Some(Cheat::DoubleSpend) && self.next_double_spend <= context.now {
            for item in desk.wallet.history(None, usize::MAX, true).items {
                if matches!(item.kind, Kind::Buy | Kind::Sell) && item.state == State::Pending {
                    let _ = place_as_previewed(&mut desk, Action::Cancel(item.id).into());
                }
            }
        }
    }

    fn conclude(&mut self, is_saved: bool, ended: Vec<Ended>, context: &mut Context) {
        let (node, now) = (self.node, context.now);
        if self.next_double_spend <= now {
            self.next_double_spend = now + DOUBLE_SPEND_GAP;
        }
        if let Some(receipts) = self.holdings.take().filter(|_| is_saved) {
            self.has_restarted = false;
            context.note(Note::Seen(Seen::Holds { node, sent: 0, receipts }));
        }
        if !is_saved {
            return self
                .calls
                .iter_mut()
                .for_each(|it| (it.stage, it.began) = (Stage::Due(now + RETRY), None));
        }
        for ended in ended {
            let (order, result) = match ended {
                Ended::Order(order, result) => (order, result),
                Ended::Waits(waiter, clearance) => {
                    let is_its =
                        |it: &&mut Call| matches!(it.stage, Stage::Clearing(its) if its == waiter);
                    if let Some(call) = self.calls.iter_mut().find(is_its) {
                        (call.stage, call.cleared) = (Stage::Due(now), Some(clearance));
                    }
                    continue;
                }
            };
            trace("  ", &result, context);
            let mut calls = self.calls.iter_mut();
            if let Some(call) =
                calls.find(|it| matches!(it.stage, Stage::Trading(its) if its == order))
            {
                if let (Intent::Shop(order), Ok(preview)) = (&call.intent, &result) {
                    let read = now + READING.as_nanos() as Nanos;
                    call.intent =
                        Intent::Trade(Side::Buy, agree(order.clone(), (**preview).clone()));
                    (call.stage, call.began) = (Stage::Due(read), Some(read));
                    continue;
                }
                let items =
                    result.map(|it| it.fills.into_iter().filter_map(|fill| fill.item).collect());
                call.stage = Stage::Answered(items.ok());
            }
        }
        self.calls.retain_mut(|call| !call.conclude(node, context));
    }

    fn cheat(&self) -> Option<Cheat> {
        self.cheat
    }
}

impl Call {
    fn make(&mut self, desk: &mut Desk, context: &Context) -> Stage {
        let (key, time) = (format!("step-{}", self.step), desk.now.unix.as_secs());
        self.made = context.now;
        // No scenario copies a trader's disk. An unsynced node refuses the order as well.
        if !desk.wallet.takes_bare_keys() {
            let _ = desk.wallet.declare_only_copy(desk.ledger);
        }
        if let Some(clearance) = self.cleared.take() {
            return answered(clearance.place(desk.wallet, desk.ledger, time), context);
        }
        let (action, allows_crossing) = match self.intent.clone() {
            Intent::Pick(side, kind) => return self.pick(side, kind, desk, context),
            Intent::Trade(side, order) => {
                return Stage::Trading(desk.trading.order(side, order, Some(key)));
            }
            Intent::Shop(order) => {
                return Stage::Trading(desk.trading.order(Side::Buy, order, None));
            }
            Intent::Tend(_) => return self.tend(desk, context),
            Intent::Reprice => {
                let open = desk.wallet.history(None, usize::MAX, true).items;
                let Some((id, change)) = reprice(&open) else { return Stage::Answered(None) };
                (Action::Quote(Quoting::Change(id, change).into()), false)
            }
            Intent::List { tokens, price } => {
                (Action::Sell { tokens, price, seconds: None }, false)
            }
            Intent::Quote(quote) => {
                let allows_crossing = quote.allow_crossing;
                (Action::Quote(Quoting::Post(quote).into()), allows_crossing)
            }
            Intent::Cancel => {
                let open = || desk.wallet.history(None, usize::MAX, true).items;
                self.target = self.target.or_else(|| self.mover.to_cancel(open()));
                let Some(id) = self.target else { return Stage::Answered(None) };
                let placed =
                    place_as_previewed(desk, Order { key: Some(key), ..Action::Cancel(id).into() });
                return answered(placed.map(Placement::from), context);
            }
        };
        let order = Order { key: Some(key), ..action.into() };
        desk.trading
            .clear(self.step as u64, Clearance::new(order, allows_crossing, Default::default()));
        Stage::Clearing(self.step as u64)
    }

    fn tend(&mut self, desk: &mut Desk, context: &Context) -> Stage {
        let Intent::Tend(tending) = &mut self.intent else { unreachable!("it has chosen to tend") };
        let waited = Duration::from_nanos(context.now - *self.began.get_or_insert(context.now));
        match tending.next(&desk.wallet.history(None, usize::MAX, true).items, waited) {
            Chore::Over(delivery) => return Stage::Tended(delivery),
            Chore::Wait => {}
            Chore::Mend(Stuck { item, remedy, fee_rate, .. }) => {
                let action =
                    if remedy == Remedy::Bump { Action::Bump(item) } else { Action::Cancel(item) };
                let placed = place_as_previewed(desk, Order { fee_rate, ..action.into() });
                trace("  ", &placed, context);
            }
        }
        Stage::Due(context.now + TENDING_POLL)
    }

    fn pick(&mut self, side: Side, kind: RowKind, desk: &mut Desk, context: &Context) -> Stage {
        let now: Duration = desk.now.elapsed;
        if desk.gossip.look(desk.ledger, now) > now && !desk.gossip.knows_best(PAGE, now) {
            return Stage::Due(context.now + POLL);
        }
        find_own(desk.wallet, desk.ledger, desk.gossip.book_mut());
        desk.trading.vet(0..PAGE);
        let book = Book::read(desk.gossip, desk.ledger, 0..PAGE, now);
        let Some(order) = self.mover.pick(book, side, kind) else { return Stage::Answered(None) };
        // The wait that is measured begins with the order.
        (self.intent, self.began) = (Intent::Trade(side, order), Some(context.now));
        self.make(desk, context)
    }

    /// Records a reply that has come, and returns whether the move is over.
    fn conclude(&mut self, node: u32, context: &mut Context) -> bool {
        let mut note = |seen| context.note(Note::Seen(seen));
        if let Stage::Tended(delivery) = self.stage {
            note(Seen::Delivered { step: self.step, delivery });
            return true;
        }
        let Stage::Answered(reply) = &mut self.stage else { return false };
        let (terms, is_quote) = match &self.intent {
            Intent::List { tokens, price } => (terms(Side::Sell, *tokens, *price), false),
            Intent::Quote(quote) => (terms(quote.side, quote.tokens, quote.price), true),
            Intent::Trade(side, it) => {
                (terms(*side, it.tokens, it.limit.unwrap_or_default()), false)
            }
            Intent::Shop(_) => {
                note(Seen::Delivered { step: self.step, delivery: Delivery::Never });
                return true;
            }
            Intent::Reprice | Intent::Tend(_) => return true,
            Intent::Pick(..) | Intent::Cancel => {
                let receipts = reply.iter().flatten().flat_map(cancel_receipts).collect();
                note(Seen::Acknowledged { node, receipts });
                return true;
            }
        };
        let falls_short = matches!(&self.intent, Intent::Trade(_, order) if self.how == Move::Shop
            && !is_filled(order, reply.as_deref().unwrap_or_default()));
        if falls_short && self.first.is_none() {
            note(Seen::Delivered { step: self.step, delivery: Delivery::Never });
        }
        match (self.first.take(), reply.take()) {
            (None, None) => note(Seen::Swap { node, sent: 0, txid: None }),
            (None, Some(items)) => {
                note(Seen::Acknowledged {
                    node,
                    receipts: items.iter().map(item_receipt).collect(),
                });
                let is_sent =
                    |item: &&Activity| matches!(item.state, State::Pending | State::Confirmed);
                if let (Intent::Trade(..), Some(item)) =
                    (&self.intent, items.first().filter(is_sent).filter(|_| !falls_short))
                {
                    let (step, called) = (self.step, self.began.map(|began| (began, self.made)));
                    context.note(Note::Sent(Box::new(Sent { step, called, item: item.clone() })));
                }
                (self.first, self.stage) = (Some(items), Stage::Due(context.now + MS));
                return false;
            }
            (Some(first), repeated) => {
                let ids = |items: &[Activity]| items.iter().map(|item| item.id).collect();
                let (items, repeated) = (ids(&first), ids(&repeated.unwrap_or_default()));
                note(Seen::Ordered { node, order: Placed { terms, is_quote, items, repeated } });
            }
        }
        true
    }
}

fn answered(placed: Result<Placement, Error>, context: &Context) -> Stage {
    trace("  ", &placed, context);
    Stage::Answered(match &placed {
        Ok(Placement::Done(outcome)) if let Outcome::Placed(item) = &**outcome => {
            Some(vec![item.clone()])
        }
        _ => None,
    })
}

/// Agrees to whatever the order's preview says, such as which other items fall with it.
fn place_as_previewed(desk: &mut Desk, mut order: Order) -> Result<Outcome, Error> {
    let (time, key) = (desk.now.unix.as_secs(), order.key.take());
    order.dry_run = true;
    if let Outcome::Preview(preview) = desk.wallet.place(desk.ledger, time, &order)? {
        order.agreed = preview.agreed;
    }
    desk.wallet.place(desk.ledger, time, &Order { dry_run: false, key, ..order })
}
