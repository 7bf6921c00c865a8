//! How services, the API and an embedding program reach a running node.

use std::collections::BTreeMap;
use std::convert::Infallible;
use std::pin::pin;
use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::{Arc, Mutex, OnceLock, PoisonError};
use std::time::Duration;

use arc_swap::ArcSwapOption;
use bytes::Bytes;
use kestrel_chain::{BlockId, Extent};
use kestrel_network::{IndexPin, Network, Roster};
use kestrel_protocol::{
    Annex, CallCounts, Callee, CatchUp, ClockRefusal, Command, Done, Event, Frontier, Observations,
    PeerId, ProviderReport, ProviderSet, Reach, Reason, Service, Stats, Target, Terms,
};
use kestrel_worker::{Observer, Reader, Worker};
use tokio::sync::{broadcast, mpsc, oneshot, watch};

use crate::api::{Storage, Traffic, Update};
use crate::driver::Errand;
use crate::limits::{COMMAND_QUEUE, EVENT_QUEUE};
use crate::metrics::Metrics;
use crate::services::release::Standing;
use crate::services::roster::Listing;
use crate::traffic::TrafficMeter;
use crate::view::Board;
use crate::{Clock, Config, Error, View};

/// A cheap, clonable way to a node. After the node stops, it confirms nothing and its calls fail.
#[derive(Clone)]
pub struct Handle(pub(crate) Arc<Shared>);

pub(crate) struct Shared {
    pub config: Config,
    pub clock: Arc<dyn Clock>,
    /// Random, and new at each start.
    pub run: String,
    /// Set once the ledger is open, which is after the services attach and before they run.
    pub board: OnceLock<Board>,
    pub proxy: OnceLock<std::net::SocketAddr>,
    pub reader: ArcSwapOption<Reader>,
    /// The newest that the node has heard of. The machine changes to it a little later.
    pub listing: watch::Sender<Listing>,
    pub machines_roster: watch::Sender<Arc<Roster>>,
    pub peers: watch::Sender<BTreeMap<PeerId, Peer>>,
    pub relaying: AtomicBool,
    pub provider_changes: watch::Sender<()>,
    pub expected_providers: watch::Sender<ProviderSet>,
    pub reach: watch::Sender<Reach>,
    pub catch_up: watch::Sender<Option<CatchUp>>,
    pub run_to_prove: watch::Sender<Option<Extent>>,
    pub events: broadcast::Sender<Event>,
    pub storage: watch::Sender<Storage>,
    /// The pinned release snapshot, while the store holds it whole.
    pub release: watch::Sender<Option<kestrel_store::Release>>,
    pub release_standing: watch::Sender<Standing>,
    pub update: ArcSwapOption<Update>,
    /// Set once the market winds down, which can be 15 s before `stopping`.
    pub is_closing: AtomicBool,
    pub stopping: watch::Sender<bool>,
    /// The first fault for which it was stopped.
    fault: Mutex<Option<Error>>,
    pub metrics: Metrics,
    pub traffic: Arc<TrafficMeter>,
    requests: mpsc::Sender<Request>,
}

pub(crate) enum Request {
    Command(Command),
    Ask(Question),
    Report(oneshot::Sender<Report>),
    Errand(Errand),
    Reload,
    ChangeRoster,
}

/// A service's call to another node.
pub(crate) struct Question {
    pub to: Callee,
    /// The number of the roster in which `to` has its place, if it is a provider.
    pub roster: u32,
    pub service: Service,
    pub body: Bytes,
    pub terms: Terms,
    pub reply: oneshot::Sender<Option<Bytes>>,
    pub watch: Option<Watch>,
}

/// How a caller follows a call that it may give up.
pub(crate) struct Watch {
    pub late: oneshot::Sender<()>,
    /// It closes when the caller no longer waits.
    pub waiting: oneshot::Receiver<Infallible>,
}

/// A lasting connection to another node.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Peer {
    /// Where it accepts connections, if this node dialled it.
    pub dialled: Option<Target>,
    /// Where it says that it accepts them over the other IP version.
    pub also_at: Option<std::net::SocketAddr>,
    pub relays: bool,
    /// If it dialled this node, that is only its claim.
    pub reach: Reach,
}

/// The machine's own account of itself.
#[derive(Clone, Debug)]
pub struct Report {
    /// The roster that `providers` refers to.
    pub roster: Arc<Roster>,
    pub providers: Vec<ProviderReport>,
    pub stats: Stats,
    pub calls: CallCounts,
    pub frontier: Frontier,
    /// `None` unless this is a monitor.
    pub observations: Option<Observations>,
}

impl Handle {
    pub(crate) fn new(
        config: Config,
        clock: Arc<dyn Clock>,
        traffic: Arc<TrafficMeter>,
    ) -> (Self, mpsc::Receiver<Request>) {
        let run = crate::platform::random::<16>().expect("the system gives random bytes");
        let (requests, inbox) = mpsc::channel(COMMAND_QUEUE);
        let shared = Shared {
            listing: watch::Sender::new(Listing::new(
                config.network.roster.clone(),
                config.network.delegation(),
            )),
            machines_roster: watch::Sender::new(Arc::new(config.network.roster.clone())),
            config,
            clock,
            run: hex::encode(run),
            board: OnceLock::new(),
            proxy: OnceLock::new(),
            fault: Mutex::default(),
            reader: ArcSwapOption::empty(),
            peers: watch::Sender::default(),
            relaying: AtomicBool::new(false),
            provider_changes: watch::Sender::default(),
            expected_providers: watch::Sender::default(),
            reach: watch::Sender::default(),
            catch_up: watch::Sender::default(),
            run_to_prove: watch::Sender::default(),
            events: broadcast::Sender::new(EVENT_QUEUE),
            storage: watch::Sender::default(),
            release: watch::Sender::default(),
            release_standing: watch::Sender::new(Standing::Unpinned),
            update: ArcSwapOption::empty(),
            is_closing: AtomicBool::new(false),
            stopping: watch::Sender::new(false),
            metrics: Metrics::default(),
            traffic,
            requests,
        };
        (Self(Arc::new(shared)), inbox)
    }

    pub(crate) fn board(&self) -> &Board {
        self.0
            .board
            .get()
            .expect("there is no view while services attach; take it in a task or a route")
    }

    pub(crate) fn release_standing(&self) -> Standing {
        self.0.release_standing.borrow().clone()
    }

    /// The root of the wallets' index that comes with the release in use.
    pub fn index_pin(&self) -> Option<IndexPin> {
        match *self.0.release_standing.borrow() {
            Standing::Signed(_, pin) => pin,
            _ => None,
        }
    }

    /// A later release that the maintainer has announced.
    pub fn update(&self) -> Option<Update> {
        self.0.update.load().as_deref().cloned()
    }

    pub fn config(&self) -> &Config {
        &self.0.config
    }

    /// What the ledger resumed from, and its newest snapshot.
    pub fn storage(&self) -> Storage {
        *self.0.storage.borrow()
    }

    /// What the node has received and sent since midnight.
    pub fn traffic(&self) -> Traffic {
        self.0.traffic.today()
    }

    pub fn network(&self) -> &Network {
        &self.0.config.network
    }

    pub fn clock(&self) -> &dyn Clock {
        &*self.0.clock
    }

    /// The node as it stands at this instant. It takes no lock that the ledger holds.
    pub fn view(&self) -> View {
        self.board().read(self.clock())
    }

    /// The first view, this instant's included, that `accept` takes.
    pub async fn wait_for(&self, accept: impl FnMut(&View) -> bool) -> View {
        self.board().wait(self.clock(), accept).await
    }

    /// The first view whose reason and block `accept` takes. Other changes do not wake the task.
    pub(crate) async fn wait_for_shown(&self, accept: impl Fn(Reason, BlockId) -> bool) -> View {
        self.board().wait_shown(self.clock(), |view| accept(view.reason, view.block())).await
    }

    /// The first view with another block or reason than `seen`. A node that has stopped has no
    /// further view, so wait for [`Handle::stopping`] beside it.
    pub async fn changed(&self, seen: &View) -> View {
        self.wait_for_shown(|reason, block| (reason, block) != (seen.reason, seen.block())).await
    }

    /// The same, or with another certified block.
    pub(crate) async fn changed_or_certified(&self, seen: &View) -> View {
        let marks = |view: &View| (view.reason, view.block(), view.certified);
        self.board().wait_shown(self.clock(), |view| marks(view) != marks(seen)).await
    }

    /// The first view with another block or reason than `seen`, or in which a provider has restarted.
    pub(crate) async fn changed_or_restarted(&self, seen: &View) -> View {
        let marks = |view: &View| (view.reason, view.block(), view.attendance.boots);
        self.board().wait_shown(self.clock(), |view| marks(view) != marks(seen)).await
    }

    /// Reads logged bundles and recent views. `None` while the ledger is being reopened.
    pub fn reader(&self) -> Option<Arc<Reader>> {
        self.0.reader.load_full()
    }

    /// The roster in force, whose places [`Callee::Provider`] names.
    pub fn roster(&self) -> Arc<Roster> {
        let (in_force, newest) = (self.0.machines_roster.borrow().clone(), self.newest_roster());
        if newest.has_places_of(&in_force) { newest } else { in_force }
    }

    /// The newest roster, with each provider's newest addresses. Its places mean nothing until it is in force.
    pub fn newest_roster(&self) -> Arc<Roster> {
        self.newest_listing().roster
    }

    pub(crate) fn newest_listing(&self) -> Listing {
        self.0.listing.borrow().clone()
    }

    /// The lasting peers, as they come and go.
    pub fn peers(&self) -> watch::Receiver<BTreeMap<PeerId, Peer>> {
        self.0.peers.subscribe()
    }

    /// Whether it serves others, as a provider does and a lite node that they can reach.
    pub fn is_relaying(&self) -> bool {
        self.0.relaying.load(Ordering::Relaxed)
    }

    /// Changes whenever the [report](Handle::report) has a new annex, or a provider is stuck, has lapsed or is back.
    pub fn provider_changes(&self) -> crate::ProviderChanges {
        crate::ProviderChanges::new(self.0.provider_changes.subscribe())
    }

    /// The names of the providers that are unheard or stuck, and that the node still waits for.
    pub fn expected_providers(&self) -> Vec<String> {
        let (roster, expected) = (self.roster(), *self.0.expected_providers.borrow());
        expected.iter().filter_map(|id| Some(roster.get(id)?.name.clone())).collect()
    }

    /// How other nodes can reach it.
    pub fn reach(&self) -> Reach {
        *self.0.reach.borrow()
    }

    /// How far the ledger has come, while it lacks more than a few new blocks.
    pub fn catch_up(&self) -> Option<CatchUp> {
        *self.0.catch_up.borrow()
    }

    /// Such events as `Blamed`, `RolledBack` and `Doubt`, from now on. A slow listener is told what it missed.
    pub fn events(&self) -> broadcast::Receiver<Event> {
        self.0.events.subscribe()
    }

    /// `None` if the node is stopping.
    pub async fn report(&self) -> Option<Report> {
        let (reply, report) = oneshot::channel();
        self.0.requests.send(Request::Report(reply)).await.ok()?;
        report.await.ok()
    }

    /// Returns once a current provider has signed since this call, or the node is not synced. Call it before
    /// signing a swap, since heartbeats take up to 19 s to show that every provider is lost. A
    /// provider follows its own full node, and does not wait.
    pub async fn hear_provider(&self) {
        if self.config().provider_key.is_some() {
            return;
        }
        let (began, mut events) = (self.clock().elapsed(), self.events());
        let hearing = async {
            // A hearing that was already under way may end on an older statement.
            while self.0.requests.send(Request::Command(Command::HearProvider)).await.is_ok() {
                loop {
                    match events.recv().await {
                        Ok(Event::HearingEnded { signed_at }) if signed_at >= Some(began) => return,
                        Ok(Event::HearingEnded { .. }) | Err(_) => break,
                        Ok(_) => {}
                    }
                }
            }
        };
        tokio::select! {
            biased;
            _ = self.wait_for(|view| !view.is_synced()) => {}
            () = hearing => {}
        }
    }

    /// Has the node go by the providers' time, and returns how far the system clock is ahead of that.
    /// `None` if the node is stopping.
    pub async fn accept_clock(&self) -> Option<Result<Duration, ClockRefusal>> {
        let mut events = self.events();
        let outcome = async {
            loop {
                self.0.requests.send(Request::Command(Command::AcceptClock)).await.ok()?;
                // A listener that has lagged may have missed the answer, and asks again.
                while let Ok(event) = events.recv().await {
                    if let Event::ClockAccepted(outcome) = event {
                        return Some(outcome);
                    }
                }
            }
        };
        tokio::select! {
            outcome = outcome => outcome,
            () = self.stopping() => None,
        }
    }

    /// Calls a service of another node for a small answer. `None` if that is unreachable, refuses or takes too
    /// long. The question is delivered even if nobody waits for the answer any more.
    pub async fn ask(&self, to: Callee, service: Service, body: Bytes) -> Option<Bytes> {
        self.put(to, service, body, Terms::SMALL, None).await
    }

    /// The same for an answer that may be large, or that others could give too. `on_late` runs if the callee
    /// uses up its patience, and the call goes on. Dropping the future withdraws the call.
    pub async fn call(
        &self,
        to: Callee,
        service: Service,
        body: Bytes,
        terms: Terms,
        on_late: impl FnOnce(),
    ) -> Option<Bytes> {
        let ((late, is_late), (_waiting, waiting)) = (oneshot::channel(), oneshot::channel());
        let mut answer = pin!(self.put(to, service, body, terms, Some(Watch { late, waiting })));
        tokio::select! {
            biased;
            answer = &mut answer => return answer,
            Ok(()) = is_late => on_late(),
        }
        answer.await
    }

    async fn put(
        &self,
        to: Callee,
        service: Service,
        body: Bytes,
        terms: Terms,
        watch: Option<Watch>,
    ) -> Option<Bytes> {
        let (reply, answer) = oneshot::channel();
        let roster = self.0.machines_roster.borrow().number;
        let question = Question { to, roster, service, body, terms, reply, watch };
        self.0.requests.send(Request::Ask(question)).await.ok()?;
        answer.await.ok()?
    }

    /// Sends a note that is dropped if any queue on its way is full.
    pub fn tell(&self, peer: PeerId, service: Service, body: Bytes) {
        let _ = self.0.requests.try_send(Request::Command(Command::Tell { peer, service, body }));
    }

    /// Drops a peer that a service caught misbehaving.
    pub fn expel(&self, peer: PeerId) {
        let _ = self.0.requests.try_send(Request::Command(Command::Expel { peer }));
    }

    /// Tells a provider's machine that its full node rejected this block.
    pub async fn dissent(&self, block: BlockId) {
        let _ = self.0.requests.send(Request::Command(Command::Dissent { block })).await;
    }

    /// Has the node keep a peer through which takers can reach its quotes.
    pub(crate) async fn want_host(&self) {
        let _ = self.0.requests.send(Request::Command(Command::WantHost)).await;
    }

    /// Gives a provider's machine what it signs for wallets about this block.
    pub async fn annex(&self, block: BlockId, annex: Annex) {
        let _ = self.0.requests.send(Request::Command(Command::Annex { block, annex })).await;
    }

    /// Gives a monitor's machine the root that it reports.
    pub async fn indexed(&self, root: kestrel_index::Root) {
        let _ = self.0.requests.send(Request::Command(Command::Indexed(root))).await;
    }

    pub(crate) async fn report_findings(&self, findings: kestrel_protocol::Findings) {
        let _ = self.0.requests.send(Request::Command(Command::Findings(findings))).await;
    }

    /// The run that a provider's machine wants proven now.
    pub fn run_to_prove(&self) -> watch::Receiver<Option<Extent>> {
        self.0.run_to_prove.subscribe()
    }

    /// Gives the machine the front of that run, or `None` if it could not be proven.
    pub async fn proven(&self, extent: Extent, front: Option<Bytes>) {
        let _ = self.0.requests.send(Request::Command(Command::Proven { extent, front })).await;
    }

    /// Runs `errand` on the ledger's thread, between two jobs. If it moves the tip, it must return the
    /// `Done::Rewound` that says so.
    pub async fn errand(
        &self,
        errand: impl FnOnce(&mut Worker, &mut dyn Observer) -> Option<Done> + Send + 'static,
    ) {
        let _ = self.0.requests.send(Request::Errand(Box::new(errand))).await;
    }

    /// Call it when a read of a view finds damage. The node falls back to a sound snapshot and catches up.
    pub fn repair(&self) {
        let _ = self
            .0
            .requests
            .try_send(Request::Errand(Box::new(|worker, observer| worker.repair(observer))));
    }

    /// Reopens the ledger and starts the protocol afresh. The services run on.
    pub async fn reload(&self) {
        let _ = self.0.requests.send(Request::Reload).await;
    }

    /// Puts the newest roster in force.
    pub(crate) async fn change_roster(&self) {
        let _ = self.0.requests.send(Request::ChangeRoster).await;
    }

    /// Asks the node to stop. [`Node::wait`](crate::Node::wait) returns once it has.
    pub fn stop(&self) {
        self.0.stopping.send_replace(true);
    }

    /// Stops the node with an error, so that a service manager does not take that for a wanted end.
    pub(crate) fn fail(&self, fault: Error) {
        self.0.fault.lock().unwrap_or_else(PoisonError::into_inner).get_or_insert(fault);
        self.stop();
    }

    pub(crate) fn take_fault(&self) -> Option<Error> {
        self.0.fault.lock().unwrap_or_else(PoisonError::into_inner).take()
    }

    pub(crate) fn begin_closing(&self) {
        self.0.is_closing.store(true, Ordering::Relaxed);
    }

    /// Whether the node is stopping, or readies itself to.
    pub(crate) fn is_closing(&self) -> bool {
        self.0.is_closing.load(Ordering::Relaxed) || self.is_stopping()
    }

    pub fn is_stopping(&self) -> bool {
        *self.0.stopping.borrow()
    }

    /// Returns once the node has begun to stop, because of [`Handle::stop`] or a fault.
    pub async fn stopping(&self) {
        let _ = self.0.stopping.subscribe().wait_for(|stopping| *stopping).await;
    }

    /// Time since 1970 by the node's clock.
    pub fn unix_time(&self) -> Duration {
        self.0.clock.wall()
    }
}
