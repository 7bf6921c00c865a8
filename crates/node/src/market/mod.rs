//! The market service: it gives the parts of `kestrel_market` their peers, the ledger and the wallet.
//!
//! On a node that does not trade, and on a carrier while the book is empty, its tasks stay parked.

mod exchange;
mod orders;
mod prices;
mod proven_swaps;
mod quotes;
mod routes;
mod trades;
mod trading;
mod under_way;
mod unsigned;
mod vetting;

use std::collections::BTreeSet;
use std::ops::Range;
use std::sync::{Arc, Mutex, MutexGuard, OnceLock, PoisonError};
use std::time::Duration;

use bitcoin::{OutPoint, TxOut};
use kestrel_market::limits::BOOK_SLOTS;
use kestrel_market::message::{Note, decode, encode};
use kestrel_market::{
    Book, Coverage, Gossip, Listing, Name, Output, Role, WholeBlock, api, find_own,
};
use kestrel_messages::outspend::{OutspendQuery, Outspends};
use kestrel_protocol::{Now, PeerId, Service};
use kestrel_wallet::{Error, Ledger, Offer, Side, Wallet};
use tokio::sync::{Notify, mpsc, oneshot, watch};
use tokio::time::{sleep, timeout};

use crate::fair::Turns;
use crate::limits::{INLINE_NOTE_BYTES, MARKET_NOTES, PARALLEL_OFFER_CHECKS};
use crate::wallet::Purse;
use crate::{Handle, Setup};

/// The way to a node's book. Clones are cheap.
#[derive(Clone)]
pub struct Market(Arc<Shared>);

struct Shared {
    handle: Handle,
    purse: Purse,
    /// Whoever needs the wallet too takes this first, so that no balance call waits for the book.
    gossip: Arc<tokio::sync::Mutex<Gossip>>,
    standing: watch::Sender<Standing>,
    /// The listings of this node that its peers have no room for.
    left_out: watch::Sender<BTreeSet<OutPoint>>,
    /// The book has work that no peer's note brought.
    stir: Notify,
    trading: mpsc::UnboundedSender<trading::Input>,
    trades: Mutex<trades::Cache>,
    swaps: proven_swaps::ProvenSwaps,
    chartist: prices::Chartist,
    under_way: under_way::UnderWay,
    /// What a stopping node has not handed over.
    closed: tokio::sync::OnceCell<Vec<u64>>,
    /// Only a provider has one.
    full_node: OnceLock<(Box<OutputLookup>, Turns)>,
    /// Only a provider has one. The calls that it takes at once bound how many can wait.
    keeper: OnceLock<mpsc::UnboundedSender<oneshot::Sender<()>>>,
}

type OutputLookup = dyn Fn(&OutspendQuery) -> Option<Outspends> + Send + Sync;

/// What can be known of the book without its lock.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
struct Standing {
    version: u64,
    listings: usize,
    /// Of the asks and of the bids.
    coverage: [Coverage; 2],
}

pub(crate) fn attach(setup: &mut Setup, purse: Purse) -> Result<Market, crate::Error> {
    let handle = setup.handle();
    let mut gossip = Gossip::new(Book::new(*purse.network(), BOOK_SLOTS), Role::Leaf);
    handle.config().provider_key.clone().into_iter().for_each(|key| gossip.sign_with(key));
    let ((trading, inputs), seed) = (mpsc::unbounded_channel(), crate::platform::random()?);
    let market = Market(Arc::new(Shared {
        gossip: Arc::new(gossip.into()),
        standing: watch::Sender::default(),
        left_out: watch::Sender::default(),
        handle,
        purse,
        stir: Notify::new(),
        trading,
        trades: Mutex::default(),
        swaps: Default::default(),
        chartist: prices::Chartist::new(setup.disk()),
        under_way: Default::default(),
        closed: Default::default(),
        full_node: OnceLock::new(),
        keeper: OnceLock::new(),
    }));
    let (notes, inbox) = crate::fair::channel(MARKET_NOTES);
    let mailbox = setup.mailbox(Service::Market);
    setup.private_routes(
        routes::routes()
            .merge(orders::routes().merge(unsigned::routes()))
            .merge(quotes::routes().merge(prices::routes()))
            .layer(axum::middleware::from_fn(crate::wallet::add_preview_to_refusal))
            .with_state(market.clone()),
    );
    let (sorting, spreading) =
        (exchange::run(market.clone(), mailbox, notes), market.clone().spread(inbox));
    // A provider's calls are too much work for the thread of its connections.
    if market.0.handle.config().provider_key.is_some() {
        setup.spawn(sorting);
        setup.spawn(spreading);
    } else {
        setup.spawn_on_network_thread(sorting);
        setup.spawn_on_network_thread(spreading);
    }
    setup.spawn(market.clone().keep_reading_prices());
    setup.spawn(market.clone().keep_prices_saved());
    setup.spawn(trading::run(market.clone(), seed, inputs));
    Ok(market)
}

impl Market {
    /// How many listings the node holds.
    pub fn listings(&self) -> usize {
        self.0.standing.borrow().listings
    }

    /// The outputs of the standing offers in the book.
    pub async fn offers(&self) -> BTreeSet<OutPoint> {
        self.0.gossip.lock().await.book().offers()
    }

    /// The same, each with the output that it was signed for.
    pub async fn offered_outputs(&self) -> BTreeSet<(OutPoint, TxOut)> {
        self.0.gossip.lock().await.book().offered_outputs()
    }

    /// The same for some lots, whose offers a block may just have ended.
    pub async fn outputs_of_offers(&self, lots: Vec<OutPoint>) -> Vec<Option<TxOut>> {
        let gossip = self.0.gossip.lock().await;
        lots.iter().map(|lot| gossip.offered_output(lot)).collect()
    }

    /// The offers that this provider lists or expects, each with the last height of its listing.
    pub async fn standing_offers(&self) -> Vec<(Offer, u32)> {
        self.0.gossip.lock().await.standing_offers()
    }

    /// Gives the requests to save those offers. Answer each once all that the book had by then is on disk.
    pub fn keep_offers(&self) -> mpsc::UnboundedReceiver<oneshot::Sender<()>> {
        let (keeper, requests) = mpsc::unbounded_channel();
        self.0.keeper.get_or_init(|| keeper);
        requests
    }

    /// False if this node keeps offers, and could not save them.
    async fn save_offers(&self) -> bool {
        let Some(keeper) = self.0.keeper.get() else { return true };
        let (request, saved) = oneshot::channel();
        keeper.send(request).is_ok() && saved.await.is_ok()
    }

    /// Lists such offers again after a restart, as far as the ledger bears them out.
    pub async fn relist(&self, offers: Vec<(Offer, u32)>) {
        self.edit(|gossip, ledger, now| {
            let listings = offers.into_iter().map(|(offer, until)| Listing::Offer { offer, until });
            listings.for_each(|listing| gossip.adopt(listing, ledger, now));
        })
        .await;
    }

    /// Lets this provider's shortlists say which offers are unspent. `lookup` may block.
    pub fn check_offers_with(&self, lookup: Box<OutputLookup>) {
        self.0.full_node.get_or_init(|| (lookup, Turns::new(PARALLEL_OFFER_CHECKS)));
    }

    /// Leaves these offers out of this provider's shortlists for the next blocks.
    pub async fn pass_over(&self, offers: Vec<OutPoint>) {
        self.edit(|gossip, _, _| _ = gossip.book_mut().note_taken(offers)).await;
    }

    /// The offers that it leaves out for an unmined purchase, in the order of their outputs.
    pub async fn bought(&self) -> Vec<OutPoint> {
        self.0.gossip.lock().await.book().purchases().map(|(offer, _)| offer).collect()
    }

    pub async fn reopen(&self, offers: Vec<OutPoint>) {
        self.edit(|gossip, _, _| gossip.book_mut().reopen(offers)).await;
    }

    /// The outputs of the offers that this provider will list once they are mined.
    pub async fn expected(&self) -> Vec<OutPoint> {
        self.0.gossip.lock().await.expected()
    }

    pub async fn forget_expected(&self, lots: &BTreeSet<OutPoint>) {
        self.0.gossip.lock().await.forget_expected(lots);
    }

    /// Finds the listed offers that a whole block spends as plain coin, and spreads the proofs.
    pub async fn read_block(&self, block: WholeBlock) {
        self.edit(move |gossip, ledger, now| {
            let proofs = gossip.book().spends_in(&block);
            proofs.into_iter().for_each(|proof| gossip.publish(proof, ledger, now));
        })
        .await;
    }

    /// Takes a raw transaction that this provider's full node has accepted.
    pub async fn note_taken(&self, transaction: &[u8]) {
        let mut gossip = self.0.gossip.lock().await;
        let now = self.0.handle.clock().elapsed();
        gossip.note_accepted(transaction, now);
        if gossip.may_sign_note(now) {
            self.0.stir.notify_one();
        }
    }

    /// Lists these as this node's own.
    pub async fn publish(&self, listings: Vec<Listing>) {
        self.edit(|gossip, ledger, now| {
            listings.into_iter().for_each(|listing| gossip.publish(listing, ledger, now));
        })
        .await;
    }

    /// Runs `work` on the book, at the block that the node shows. It is off the services' thread,
    /// since checking signatures would hold up balance calls.
    async fn read<T: Send + 'static>(
        &self,
        work: impl FnOnce(&mut Gossip, &dyn Ledger, Duration) -> T + Send + 'static,
    ) -> T {
        let (shared, mut gossip) = (self.0.clone(), self.0.gossip.clone().lock_owned().await);
        crate::blocking(move || shared.read(&mut gossip, work)).await
    }

    /// The same for work that changes it.
    async fn edit(&self, work: impl FnOnce(&mut Gossip, &dyn Ledger, Duration) + Send + 'static) {
        self.read(work).await;
        self.0.stir.notify_one();
    }

    /// Notes a trader's interest in the book, and waits a moment for the best `rows` of each side.
    async fn look(&self, rows: usize) {
        let mut standing = self.0.standing.subscribe();
        loop {
            let shared = self.0.clone();
            let look = self.read(move |gossip, ledger, now| {
                let patience = gossip.look(ledger, now).saturating_sub(now);
                shared.carry_out(gossip);
                if gossip.knows_best(rows, now) { Duration::ZERO } else { patience }
            });
            let patience = look.await;
            self.0.stir.notify_one();
            if patience.is_zero() || timeout(patience, standing.changed()).await.is_err() {
                return;
            }
        }
    }

    /// Finds the wallet's own listings and reads `page` in one step, so that none comes in between. A
    /// node with no usable wallet has no listings of its own.
    async fn page(&self, page: Range<usize>) -> api::Book {
        let (rows, market) = (page.clone(), self.clone());
        let read = self.with_wallet(move |wallet, ledger, gossip| {
            let now = market.now().elapsed;
            gossip.follow(ledger, now);
            find_own(wallet, ledger, gossip.book_mut());
            api::Book::read(gossip, ledger, rows, now)
        });
        match read.await {
            Ok(book) => book,
            Err(_) => {
                self.read(|gossip, ledger, now| api::Book::read(gossip, ledger, page, now)).await
            }
        }
    }

    /// Runs `work` on the wallet and the book, and returns once the wallet is saved.
    async fn with_wallet<T: Send + 'static>(
        &self,
        work: impl FnOnce(&mut Wallet, &dyn Ledger, &mut Gossip) -> T + Send + 'static,
    ) -> Result<T, Error> {
        let (shared, mut gossip) = (self.0.clone(), self.0.gossip.clone().lock_owned().await);
        let work = self.0.purse.with(move |wallet, ledger| {
            let was_idle = gossip.is_idle();
            shared.inform(&mut gossip);
            let result = work(wallet, ledger, &mut gossip);
            shared.carry_out(&mut gossip);
            // The work may have given the book something to ask for.
            if !gossip.is_idle() && (was_idle || !gossip.is_loaded()) {
                shared.stir.notify_one();
            }
            Ok(result)
        });
        work.await
    }

    async fn spread(self, mut inbox: crate::fair::Receiver<(PeerId, bytes::Bytes)>) {
        let handle = &self.0.handle;
        let (mut peers, mut view) = (handle.peers(), None);
        let mut pause = None;
        loop {
            let mut notes = Vec::new();
            // While the book is idle there is no view, and it follows neither peers nor blocks.
            tokio::select! {
                Some(note) = inbox.recv() => {
                    notes.push(note);
                    notes.extend(std::iter::from_fn(|| inbox.try_recv()).take(MARKET_NOTES));
                }
                () = self.0.stir.notified() => {}
                _ = peers.changed(), if view.is_some() => {}
                Some(_) = async { Some(handle.changed(view.as_ref()?).await) } => {}
                () = sleep(pause.unwrap_or_default()), if pause.is_some() => {}
            }
            let seen = handle.view();
            let peers = peers.borrow_and_update().clone();
            let roles = (peers.iter())
                .map(|(id, peer)| (*id, Role::of_peer(peer.dialled, peer.relays, peer.reach)))
                .collect();
            let shared = self.0.clone();
            let bytes: usize = notes.iter().map(|(_, body)| body.len()).sum();
            let turn = move |gossip: &mut Gossip, ledger: &dyn Ledger, now| {
                gossip.set_role(shared.role());
                gossip.set_peers(&roles);
                gossip.set_names(
                    peers.iter().filter_map(|(id, it)| Some((*id, Name::of(it.dialled?)?))),
                );
                for (peer, body) in notes {
                    if let Some(note) = decode::<Note>(&body) {
                        gossip.receive(peer, note, ledger, now);
                    }
                }
                let deadline = gossip.advance(ledger, now);
                shared.carry_out(gossip);
                (gossip.is_idle(), deadline.map(|at| at.saturating_sub(now)))
            };
            // Most turns are a few ids or one listing, which take less time than waking another thread.
            let light = self.0.gossip.try_lock().ok().filter(|gossip| {
                bytes <= INLINE_NOTE_BYTES && gossip.block() == Some(seen.block())
            });
            let is_idle;
            (is_idle, pause) = match light {
                Some(mut gossip) => self.0.read(&mut gossip, turn),
                None => self.read(turn).await,
            };
            view = (!is_idle).then_some(seen);
        }
    }

    fn now(&self) -> Now {
        Now { elapsed: self.0.handle.clock().elapsed(), unix: self.0.handle.unix_time() }
    }
}

impl Shared {
    fn read<T>(
        &self,
        gossip: &mut Gossip,
        work: impl FnOnce(&mut Gossip, &dyn Ledger, Duration) -> T,
    ) -> T {
        self.purse.with_ledger(|ledger| {
            let now = self.handle.clock().elapsed();
            self.inform(gossip);
            gossip.follow(ledger, now);
            work(gossip, ledger, now)
        })
    }

    /// Call it after the ledger is taken. A wake is counted before the node reads as synced again.
    fn inform(&self, gossip: &mut Gossip) {
        gossip.set_wakes(self.handle.0.metrics.wakes.get());
        gossip.book_mut().set_roster(self.roster());
    }

    fn role(&self) -> Role {
        match self.handle.config().provider_key {
            Some(_) => Role::Carrier,
            None => Role::of_lite_node(self.handle.is_relaying(), *self.handle.0.reach.borrow()),
        }
    }

    fn roster(&self) -> Vec<[u8; 32]> {
        self.handle.roster().providers.iter().map(|it| it.key.0.to_bytes()).collect()
    }

    fn carry_out(&self, gossip: &mut Gossip) {
        while let Some(output) = gossip.poll() {
            match output {
                Output::Tell(peer, note) => {
                    self.handle.tell(peer, Service::Market, encode(&note).into())
                }
                Output::Expel(peer) => {
                    tracing::debug!(?peer, "dropped a peer that sent a forged listing");
                    self.handle.expel(peer);
                }
            }
        }
        let book = gossip.book();
        let standing = Standing {
            version: book.version(),
            listings: book.listings(),
            coverage: [Side::Sell, Side::Buy].map(|side| gossip.coverage(side)),
        };
        self.standing.send_if_modified(|last| std::mem::replace(last, standing) != standing);
        let left_out = gossip.left_out();
        self.left_out.send_if_modified(|last| std::mem::replace(last, left_out) != *last);
    }
}

/// All that these locks guard can be fetched or worked out again, so a panic need not end its use.
fn lock<T>(mutex: &Mutex<T>) -> MutexGuard<'_, T> {
    mutex.lock().unwrap_or_else(PoisonError::into_inner)
}
