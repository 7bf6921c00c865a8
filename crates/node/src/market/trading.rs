//! Drives [`Trading`]: it runs the turns, saves the wallet, and makes the calls.

use std::collections::BTreeMap;
use std::sync::{Arc, Mutex};
use std::time::Duration;

use bytes::Bytes;
use kestrel_market::api::{Order, Traded};
use kestrel_market::limits::{HANDOVER_TIME, HEARING_TIMEOUT, SWAP_TIME};
use kestrel_market::message::encode;
use kestrel_market::{Clearance, Effect, OrderError, Situation, Trading};
use kestrel_os::Awake;
use kestrel_protocol::{PeerId, Target};
use kestrel_wallet::Side;
use tokio::sync::{mpsc, oneshot};
use tokio::time::{Instant, sleep, timeout, timeout_at};

use super::under_way::Slot;
use super::{Market, lock};
use crate::api::{ApiError, Lane, Place};
use crate::{Call, blocking};

type Outcome = Result<Box<Traded>, OrderError>;
/// The way back to an order's client, and the order's place among those at work.
type Reply = (oneshot::Sender<Outcome>, Slot);
/// It is told which items a stopping node has not handed over.
type Waiter = oneshot::Sender<Vec<u64>>;

/// The orders' slots, the API's connections and the peers' open calls bound how many of these can wait.
pub(super) enum Input {
    Order { side: Side, order: Box<Order>, key: Option<String>, reply: Reply, place: Place },
    Clear(Box<Clearance>, oneshot::Sender<Clearance>),
    Drain(Waiter),
    Close(Waiter),
    Delivered(Call, Vec<u8>),
    Answered(u64, Option<Bytes>),
}

impl Market {
    /// None if the node is stopping.
    pub(super) async fn order(
        &self,
        side: Side,
        order: Order,
        key: Option<String>,
        (slot, place): (Slot, Place),
    ) -> Option<Outcome> {
        let (reply, outcome) = oneshot::channel();
        self.0.purse.attend();
        let order = Box::new(order);
        self.0.trading.send(Input::Order { side, order, key, reply: (reply, slot), place }).ok()?;
        outcome.await.ok()
    }

    /// Waits for all that any other order needs before it is previewed or signed.
    pub(super) async fn clear(&self, clearance: Clearance) -> Result<Clearance, ApiError> {
        let lane = if clearance.is_cancellation() { Lane::Cancellations } else { Lane::Orders };
        let clearance = clearance.under(Some(Arc::new(Place::take(lane).await)));
        let (reply, cleared) = oneshot::channel();
        self.0.purse.attend();
        let _ = self.0.trading.send(Input::Clear(clearance.into(), reply));
        cleared.await.map_err(|_| ApiError::stopping())
    }

    /// Tells the wallet how far this computer's clock is from the nearest provider's. Liars can then
    /// stop no order whose clock is right.
    async fn compare_clocks(&self) {
        let handle = &self.0.handle;
        let providers = handle.report().await.map(|report| report.providers).unwrap_or_default();
        let own = handle.unix_time().as_secs() as i64;
        let clocks = providers.iter().filter(|it| it.is_current).filter_map(|it| it.clock);
        let leads = clocks.map(|clock| own.saturating_sub_unsigned(clock.as_secs()));
        let lead = leads.min_by_key(|lead| lead.unsigned_abs()).unwrap_or(0);
        // The order itself reports a wallet that can't be used.
        let _ = self.with_wallet(move |wallet, _, _| wallet.set_clock_lead(lead)).await;
    }

    /// Waits until no taker can complete a swap with a quote that has ended.
    pub(super) async fn drain(&self) {
        let (reply, over) = oneshot::channel();
        // A node that is stopping completes no more swaps either.
        let _ = self.0.trading.send(Input::Drain(reply));
        let _ = over.await;
    }

    /// Readies the node to stop. It waits for the swaps that takers have begun with its quotes, and for
    /// providers to take its transactions, offers and endings. It gives the items of which none has.
    pub async fn close(&self) -> Vec<u64> {
        self.0.handle.begin_closing();
        let closing = async || {
            let (reply, over) = oneshot::channel();
            let deadline = Instant::now() + HANDOVER_TIME;
            let _ = self.0.trading.send(Input::Close(reply));
            // A disk that hangs must not keep the node from stopping.
            let undelivered = timeout(SWAP_TIME, over).await.ok().and_then(Result::ok);
            let _ = timeout_at(deadline, self.0.purse.finish_sending()).await;
            undelivered.unwrap_or_default()
        };
        self.0.closed.get_or_init(closing).await.clone()
    }

    pub(crate) async fn wind_down(self) {
        let items = self.close().await;
        if !items.is_empty() {
            tracing::warn!(
                ?items,
                "no provider has confirmed these items; start the node again to hand them over"
            );
        }
        if timeout(HANDOVER_TIME, self.save_offers()).await != Ok(true) {
            tracing::warn!("could not save the book's newest offers");
        }
        self.0.handle.stop();
    }
}

struct Driver {
    market: Market,
    /// The lock only carries it to the wallet's thread and back.
    trading: Arc<Mutex<Trading>>,
    orders: BTreeMap<u64, Reply>,
    callers: BTreeMap<u64, Call>,
    waiters: BTreeMap<u64, Waiter>,
    clearing: BTreeMap<u64, oneshot::Sender<Clearance>>,
    last_caller: u64,
}

pub(super) async fn run(
    market: Market,
    seed: [u8; 32],
    mut inputs: mpsc::UnboundedReceiver<Input>,
) {
    let (handle, purse) = (&market.0.handle, &market.0.purse);
    let (mut progress, mut unlocked) = (purse.progress(), purse.unlocked());
    let (mut peers, mut standing, mut view) =
        (handle.peers(), market.0.standing.subscribe(), handle.view());
    let (trading, (orders, callers, waiters, clearing)) =
        (Arc::new(Trading::new(seed).into()), Default::default());
    let mut driver = Driver {
        market: market.clone(),
        trading,
        orders,
        callers,
        waiters,
        clearing,
        last_caller: 0,
    };
    let (mut left_out, mut least_fee_rate) =
        (market.0.left_out.subscribe(), purse.least_fee_rate());
    let (mut awake, mut verdicts, mut scanned) = (None, purse.verdicts(), purse.scanned());
    progress.mark_changed();
    loop {
        let (deadline, awaits_book, awaits_search, has_quotes) = {
            let trading = lock(&driver.trading);
            (
                trading.deadline(),
                trading.awaits_book(),
                trading.awaits_search(),
                trading.has_quotes(),
            )
        };
        awake = has_quotes.then(|| awake.unwrap_or_else(stay_awake));
        let pause = deadline.map(|due| due.saturating_sub(handle.clock().elapsed()));
        tokio::select! {
            Some(input) = inputs.recv() => {
                let more = std::iter::from_fn(|| inputs.try_recv().ok());
                [input].into_iter().chain(more).for_each(|input| driver.take(input));
                if lock(&driver.trading).deadline() == deadline {
                    continue;
                }
            }
            _ = handle.changed_or_restarted(&view), if purse.exists() => {}
            _ = progress.changed() => {}
            _ = verdicts.changed() => {}
            _ = unlocked.changed() => {}
            _ = left_out.changed() => {}
            _ = least_fee_rate.changed() => {}
            _ = peers.changed(), if has_quotes => {}
            _ = standing.changed(), if awaits_book => {}
            _ = scanned.changed(), if awaits_search => {}
            () = sleep(pause.unwrap_or_default()), if pause.is_some() => {}
        }
        view = handle.view();
        progress.mark_unchanged();
        unlocked.mark_unchanged();
        standing.mark_unchanged();
        scanned.mark_unchanged();
        let dialled = (peers.borrow_and_update().iter())
            .flat_map(|(&id, peer)| {
                let targets = peer.dialled.into_iter().chain(peer.also_at.map(Target::Relay));
                targets.map(move |target| (id, target))
            })
            .collect();
        driver.turn(dialled).await;
    }
}

/// A laptop may go to sleep as soon as its screen is off, and its quotes would then go unserved.
fn stay_awake() -> Option<Awake> {
    let request = Awake::request("Kestrel is serving live quotes");
    request
        .inspect_err(
            |error| tracing::warn!(%error, "cannot keep the computer awake for live quotes"),
        )
        .ok()
}

impl Driver {
    fn take(&mut self, input: Input) {
        let mut trading = lock(&self.trading);
        match input {
            Input::Order { side, order, key, reply, place } => {
                let order = trading.order_under(side, *order, key, Some(Arc::new(place)));
                self.orders.insert(order, reply);
            }
            Input::Delivered(call, sealed) => {
                self.last_caller += 1;
                trading.delivered(self.last_caller, call.origin, sealed);
                self.callers.insert(self.last_caller, call);
            }
            Input::Clear(clearance, reply) => {
                self.last_caller += 1;
                trading.clear(self.last_caller, *clearance);
                self.clearing.insert(self.last_caller, reply);
            }
            Input::Drain(reply) => {
                self.last_caller += 1;
                trading.drain(self.last_caller);
                self.waiters.insert(self.last_caller, reply);
            }
            Input::Close(reply) => {
                self.last_caller += 1;
                trading.close(self.last_caller);
                self.waiters.insert(self.last_caller, reply);
            }
            Input::Answered(call, body) => trading.answered(call, body.map(Into::into)),
        }
    }

    fn answer(&self, call: u64, answer: impl Future<Output = Option<Bytes>> + Send + 'static) {
        let inputs = self.market.0.trading.clone();
        tokio::spawn(async move { _ = inputs.send(Input::Answered(call, answer.await)) });
    }

    async fn turn(&mut self, dialled: Vec<(PeerId, Target)>) {
        let (market, trading) = (self.market.clone(), self.trading.clone());
        let turn = self.market.with_wallet(move |wallet, ledger, gossip| {
            let (roster, view) = (market.0.roster(), market.0.handle.view());
            let (target, current) = (view.target.height, view.attendance.current);
            // It changes only under the wallet's lock, so no share is given by an outdated one.
            let locks_at = market.0.purse.unlocked().borrow().filter(|at| *at != Duration::MAX);
            let situation = Situation {
                now: market.now(),
                run: market.0.purse.run(),
                target,
                roster,
                current,
                boots: view.attendance.boots,
                dialled,
                locks_at,
            };
            lock(&trading).turn(wallet, ledger, gossip, &situation);
        });
        let saved = turn.await;
        let (effects, mut listings) = (lock(&self.trading).commit(saved), Vec::new());
        for effect in effects {
            match effect {
                Effect::Ask { call, to, service, body } => {
                    let handle = self.market.0.handle.clone();
                    self.answer(call, async move { handle.ask(to, service, body.into()).await });
                }
                Effect::HearProvider(call) => {
                    let handle = self.market.0.handle.clone();
                    self.answer(call, async move {
                        timeout(HEARING_TIMEOUT, handle.hear_provider()).await.ok()?;
                        handle.view().is_synced().then(Bytes::new)
                    });
                }
                Effect::ReadSwaps(call) => {
                    let market = self.market.clone();
                    self.answer(call, blocking(move || Some(encode(&market.own_swaps()).into())));
                }
                Effect::Cleared { waiter } => {
                    let cleared = lock(&self.trading).cleared(waiter);
                    if let Some((reply, cleared)) = self.clearing.remove(&waiter).zip(cleared) {
                        let _ = reply.send(cleared);
                    }
                }
                Effect::Reply { caller, body } => {
                    if let Some((call, body)) = self.callers.remove(&caller).zip(body) {
                        call.answer(body.into());
                    }
                }
                Effect::Drained { waiter } => {
                    let undelivered = lock(&self.trading).undelivered();
                    _ = self.waiters.remove(&waiter).map(|it| it.send(undelivered))
                }
                Effect::WantHost => self.market.0.handle.want_host().await,
                Effect::CompareClocks => self.market.compare_clocks().await,
                Effect::Publish(listing) => listings.push(listing),
                Effect::Traded { order, result } => {
                    self.orders.remove(&order).map(|(reply, slot)| {
                        // A client that has its reply must not be warned of this order.
                        drop(slot);
                        reply.send(result)
                    });
                }
                Effect::Cancelled { id, why, result: Ok(()) } => {
                    tracing::info!(id, "cancelling an item, because {why}");
                }
                Effect::Cancelled { id, why, result: Err(error) } => {
                    tracing::warn!(id, %error, "cannot yet cancel an item, though {why}");
                }
            }
        }
        if !listings.is_empty() {
            self.market.publish(listings).await;
        }
    }
}
