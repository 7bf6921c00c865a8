//! The wallet service: it gives a [`Wallet`] its file, the node's ledger and the providers.
//!
//! Until a node has a wallet, this costs it one atomic read for each block and a few parked tasks.

mod bare_keys;
mod cancellations;
mod deposits;
mod events;
mod http;
mod keys;
mod monitoring;
mod news;
mod relay;
mod requests;
mod routes;
mod search;
mod shops;
mod submit;
mod unlocking;

use std::sync::atomic::{AtomicBool, AtomicU64, Ordering};
use std::sync::{Arc, Mutex, MutexGuard};
use std::time::Duration;

use kestrel_chain::{BlockId, TokenBlock};
use kestrel_ledger::Delta;
use kestrel_market::limits::ORDER_SEARCH_WAIT;
use kestrel_network::Roster;
use kestrel_protocol::{ProviderId, ProviderReport, Service};
use kestrel_store::LedgerView;
use kestrel_wallet::query::{self, Answer};
use kestrel_wallet::searcher::{Recipient, Request};
use kestrel_wallet::{
    Error, Ledger, Network, Parcel, PreviewKey, ProviderKey, Releases, RunId, Wallet,
};
use kestrel_worker::Observer;
use kestrel_worker::wallet::{Outlook, Shown, WalletFile, callee};
use tokio::sync::{Notify, mpsc, oneshot, watch};
use tokio::time::timeout;

use crate::api::{Lane, Place};
use crate::blocking::SerialQueue;
use crate::limits::{BALANCE_PATIENCE, PULSE, UNREAD_BUNDLE_BYTES};
use crate::{Handle, Setup};
pub(crate) use bare_keys::add_preview_to_refusal;
pub(crate) use http::{Body, Keyed, Refusal, Reply, bad_request, from_json, read_body};
use unlocking::Unlocking;

/// The way to a node's wallet, for routes and other services. Clones are cheap.
#[derive(Clone)]
pub struct Purse(Arc<Shared>);

struct Shared {
    handle: Handle,
    network: Network,
    run: RunId,
    file: Mutex<WalletFile>,
    /// All that tasks do with the file.
    file_work: SerialQueue,
    exists: AtomicBool,
    unread: Mutex<Unread>,
    /// Takes the search's questions to the service that fetches objects from the swarm. The search
    /// has only a few open for each provider.
    swarm: mpsc::UnboundedSender<relay::Question>,
    /// What each provider has sent that was malformed or padded.
    waste: Mutex<std::collections::BTreeMap<ProviderKey, kestrel_messages::Waste>>,
    /// The number of the newest saved event. None while there is no wallet.
    progress: watch::Sender<Option<u64>>,
    /// If the wallet can sign, the elapsed time until which its owner has unlocked it. `Duration::MAX` is
    /// no end. A holder's unlocking does not count, since it is for one order and not for quotes.
    unlocked: watch::Sender<Option<Duration>>,
    /// What quotes ask by default. It follows the providers' estimates, which make no event.
    least_fee_rate: watch::Sender<u64>,
    /// Marked whenever the wallet has been given verdicts. An acceptance makes no event.
    verdicts: watch::Sender<()>,
    /// Whether a current provider has yet to answer for a transaction.
    is_sending: watch::Sender<bool>,
    parcels: mpsc::UnboundedSender<Parcel>,
    /// Tells the search that there may be work.
    search: Notify,
    /// The height that the search has come to.
    scanned: watch::Sender<u32>,
    /// Lets one event stream at a time wait for the wallet, so that no other call waits for hundreds.
    streaming: tokio::sync::Mutex<()>,
    /// When a client last asked about the wallet, in seconds of elapsed time.
    attended: AtomicU64,
    /// It changes only under the file's lock, together with the keys.
    unlocking: watch::Sender<Unlocking>,
    /// Lets one passphrase at a time be stretched, which bounds the memory that takes.
    stretching: Arc<tokio::sync::Mutex<()>>,
}

/// Applied blocks that came while the wallet was busy, or yet to be read from its file.
#[derive(Default)]
struct Unread {
    blocks: Vec<(BlockId, TokenBlock, Delta)>,
    bundle_bytes: usize,
}

/// The file is read while the node syncs, since a large one takes longer than that.
pub(crate) fn attach(setup: &mut Setup, releases: Releases) -> Result<Purse, crate::Error> {
    let handle = setup.handle();
    let facts = handle.network();
    let mut network =
        Network::new(facts.id(), &facts.coin_prefix, facts.mark, facts.genesis.block.height)
            .map_err(crate::Error::service)?;
    network.first_coin_height = facts.chain.first_taproot_height();
    network.derivation = kestrel_wallet::Derivation(crate::blocking::map_on_all_cores);
    network.genesis_txid = Some(facts.genesis.txid);
    let file = WalletFile::new(setup.disk(), network).with_releases(releases);
    let exists = file.may_exist();
    let (parcels, outgoing) = mpsc::unbounded_channel();
    let (swarm, questions) = mpsc::unbounded_channel();
    let (file_work, working) = SerialQueue::new();
    setup.spawn(working);
    let purse = Purse(Arc::new(Shared {
        attended: handle.clock().elapsed().as_secs().into(),
        handle,
        network,
        run: crate::platform::random().expect("the system gives random bytes"),
        file: Mutex::new(file),
        file_work,
        exists: exists.into(),
        unread: Mutex::default(),
        swarm,
        waste: Mutex::default(),
        progress: watch::Sender::new(None),
        least_fee_rate: watch::Sender::new(0),
        unlocked: watch::Sender::new(None),
        verdicts: watch::Sender::new(()),
        is_sending: watch::Sender::new(false),
        parcels,
        search: Notify::new(),
        scanned: watch::Sender::new(0),
        unlocking: watch::Sender::default(),
        stretching: Default::default(),
        streaming: Default::default(),
    }));
    setup.private_routes(
        routes::routes()
            .merge(keys::routes())
            .merge(cancellations::routes())
            .merge(deposits::routes())
            .merge(events::routes())
            .merge(monitoring::routes())
            .merge(shops::routes())
            .with_state(purse.clone()),
    );
    setup.routes.purse = Some(purse.clone());
    news::attach(setup, &purse);
    setup.observe(purse.clone());
    // A provider answers wallets from its full node.
    if purse.0.handle.config().provider_key.is_none() {
        let mailbox = setup.mailbox(Service::Wallet);
        setup.spawn_on_network_thread(relay::serve(purse.clone(), mailbox, questions));
    }
    setup.spawn(purse.clone().follow());
    setup.spawn(purse.clone().lock_when_due());
    setup.spawn_on_network_thread(search::run(purse.clone()));
    setup.spawn(submit::run(purse.clone(), outgoing));
    Ok(purse)
}

impl Purse {
    /// Runs `work` on the wallet at the block that the node shows. It returns only once all that
    /// `work` changed is synced to disk, and only then are transactions sent.
    pub async fn with<T: Send + 'static>(
        &self,
        work: impl FnOnce(&mut Wallet, &dyn Ledger) -> Result<T, Error> + Send + 'static,
    ) -> Result<T, Error> {
        if !self.exists() {
            return Err(Error::NoWallet);
        }
        // A panic in a request ends only that request.
        let is_guarded = !crate::api::is_in_request();
        self.with_file(move |purse, file| {
            let Shared { parcels, progress, least_fee_rate, .. } = &*purse.0;
            let before = file.loaded().map(|wallet| wallet.revision());
            let run = |file: &mut WalletFile| {
                purse.with_ledger(|ledger| {
                    file.wallet()?;
                    purse.catch_up(file);
                    let work = |wallet: &mut Wallet| {
                        wallet.set_run(purse.run());
                        work(wallet, ledger)
                    };
                    file.run(ledger, work, |parcel| drop(parcels.send(parcel)))
                })
            };
            let result = if is_guarded { file.guarded(run).flatten() } else { run(file) };
            if let Some(wallet) = file.loaded() {
                let (event, rate) = (wallet.last_event(), wallet.usual_least_fee_rate());
                least_fee_rate.send_if_modified(|last| std::mem::replace(last, rate) != rate);
                let is_revised = before != Some(wallet.revision());
                progress.send_if_modified(|last| last.replace(event) != Some(event) || is_revised);
            }
            result
        })
        .await
    }

    /// The same on behalf of a client, whose interest keeps the search for base coin prompt.
    pub async fn serve<T: Send + 'static>(
        &self,
        work: impl FnOnce(&mut Wallet, &dyn Ledger) -> Result<T, Error> + Send + 'static,
    ) -> Result<T, Error> {
        let result = self.with(work).await;
        self.attend();
        result
    }

    pub(crate) fn attend(&self) {
        self.0.attended.store(self.0.handle.clock().elapsed().as_secs(), Ordering::Relaxed);
        self.0.search.notify_one();
    }

    /// The height that the search has come to, as it changes.
    pub(crate) fn scanned(&self) -> watch::Receiver<u32> {
        self.0.scanned.subscribe()
    }

    /// Waits a moment for the search to reach the newest block. Most calls come just after a block,
    /// when the search of it is about to end.
    pub(crate) async fn let_search_finish(&self, patience: Duration) {
        self.await_search(Wallet::nearly_searched, patience).await
    }

    /// Waits for the search after a long absence, so that the first order need not be repeated.
    pub(crate) async fn let_search_catch_up(&self) {
        self.await_search(Wallet::signs_from, ORDER_SEARCH_WAIT).await
    }

    /// Makes a preview's key one that no other preview has.
    pub(crate) fn issue_key(&self, key: &mut Option<PreviewKey>) {
        let nonce = crate::platform::random().expect("the system gives random bytes");
        *key = key.map(|key| key.issued(self.run(), nonce));
    }

    pub(crate) fn run(&self) -> RunId {
        self.0.run
    }

    async fn await_search(&self, goal: fn(&Wallet) -> Option<u32>, patience: Duration) {
        let scanned = self.0.scanned.clone();
        let goal = self.serve(move |wallet, ledger| {
            // A reorganisation may just have set the search back.
            scanned.send_replace(wallet.scanned());
            Ok(goal(wallet).filter(|_| ledger.is_synced()))
        });
        let Ok(Some(goal)) = goal.await else { return };
        let mut scanned = self.0.scanned.subscribe();
        let _ = timeout(patience, scanned.wait_for(|&height| height >= goal)).await.is_ok();
    }

    /// Reads the history. That needs no ledger and no write, and so works even if the one proves
    /// damaged or the other fails. `read` is told why, if it gets a wallet that can't follow the chain.
    pub(crate) async fn recall<T: Send + 'static>(
        &self,
        read: impl Fn(&Wallet, Option<&Error>) -> Result<T, Error> + Copy + Send + 'static,
    ) -> Result<T, Error> {
        self.let_search_finish(BALANCE_PATIENCE).await;
        self.consult(read).await
    }

    /// The same without waiting for the search.
    pub(crate) async fn consult<T: Send + 'static>(
        &self,
        read: impl Fn(&Wallet, Option<&Error>) -> Result<T, Error> + Clone + Send + 'static,
    ) -> Result<T, Error> {
        let (read_current, read_saved) = (read.clone(), read.clone());
        let result = match self.serve(move |wallet, _| read_current(wallet, None)).await {
            Err(Error::Unsynced) => {
                self.with_file(move |_, file| read_saved(file.saved()?, None)).await
            }
            result => result,
        };
        match result {
            Err(fault) if fault.is_storage() => {
                self.with_file(move |_, file| read(&file.last_saved()?, Some(&fault))).await
            }
            result => result,
        }
    }

    /// Runs `work` on the ledger that the node shows, and has any damage that it meets repaired.
    pub(crate) fn with_ledger<T>(&self, work: impl FnOnce(&Shown<'_>) -> T) -> T {
        let (handle, view) = (&self.0.handle, self.0.handle.view());
        let was_synced = view.is_synced();
        let is_synced = || was_synced && handle.view().is_synced();
        let ledger = Shown::new(view.ledger, self.0.network.genesis_height, &is_synced)
            .with_certified(view.certified);
        let result = work(&ledger);
        if ledger.is_damaged() {
            handle.repair();
        }
        result
    }

    pub fn exists(&self) -> bool {
        self.0.exists.load(Ordering::Acquire)
    }

    /// The number of the newest saved event, which is also marked when a quote changes. None while there is no wallet.
    pub fn progress(&self) -> watch::Receiver<Option<u64>> {
        self.0.progress.subscribe()
    }

    pub(crate) fn verdicts(&self) -> watch::Receiver<()> {
        self.0.verdicts.subscribe()
    }

    /// The least fee rate that quotes ask by default, as it changes.
    pub(crate) fn least_fee_rate(&self) -> watch::Receiver<u64> {
        self.0.least_fee_rate.subscribe()
    }

    /// Until when the wallet can sign for its quotes, as that changes.
    pub(crate) fn unlocked(&self) -> watch::Receiver<Option<Duration>> {
        self.0.unlocked.subscribe()
    }

    pub fn network(&self) -> &Network {
        &self.0.network
    }

    /// Unix seconds, for the history.
    pub fn time(&self) -> u64 {
        self.0.handle.unix_time().as_secs()
    }

    async fn with_file<T: Send + 'static>(
        &self,
        work: impl FnOnce(&Self, &mut WalletFile) -> T + Send + 'static,
    ) -> T {
        let (purse, place) = (self.clone(), Place::take(Lane::Wallet).await);
        let work = move || place.is_in_force().then(|| purse.use_file(|file| work(&purse, file)));
        match self.0.file_work.run(work).await {
            Some(result) => result,
            // The request ends with its token.
            None => std::future::pending().await,
        }
    }

    /// Waits until all work that has begun on the wallet is saved.
    pub(crate) async fn finish_present_work(&self) {
        drop(self.0.stretching.lock().await);
        self.0.file_work.run(|| ()).await
    }

    /// It blocks. No work sees keys whose time has run out, however late the timer is.
    fn use_file<T>(&self, work: impl FnOnce(&mut WalletFile) -> T) -> T {
        let mut file = self.file();
        self.lock_if_due(&mut file);
        let result = work(&mut file);
        self.lock_if_due(&mut file);
        let until = file.loaded().filter(|wallet| wallet.check_unlocked().is_ok()).map(|wallet| {
            let end = self.0.unlocking.borrow().owners_end();
            if wallet.is_encrypted() { end } else { Duration::MAX }
        });
        self.0.unlocked.send_if_modified(|last| std::mem::replace(last, until) != until);
        result
    }

    fn lock_if_due(&self, file: &mut WalletFile) {
        let now = crate::clock::now(self.0.handle.clock());
        if self.0.unlocking.send_if_modified(|unlocking| unlocking.expire(now)) {
            file.lock();
        }
    }

    /// Goes by the node's clock, which counts the time that a laptop sleeps.
    async fn lock_when_due(self) {
        let mut unlocking = self.0.unlocking.subscribe();
        while unlocking.wait_for(|it| it.due().is_some()).await.is_ok() {
            tokio::time::sleep(PULSE).await;
            let due = unlocking.borrow().due();
            if due.is_some_and(|due| due <= self.0.handle.clock().elapsed()) {
                self.with_file(|_, _| ()).await;
            }
        }
    }

    fn file(&self) -> MutexGuard<'_, WalletFile> {
        self.0.file.lock().unwrap_or_else(|poisoned| {
            // A panic may have left the wallet half changed. The file is whole.
            self.0.file.clear_poison();
            let mut file = poisoned.into_inner();
            file.discard();
            file
        })
    }

    fn unread(&self) -> MutexGuard<'_, Unread> {
        self.0.unread.lock().expect("nothing panics under this lock")
    }

    /// Empties the queue into the wallet, or drops it if the file could not be read.
    fn catch_up(&self, file: &mut WalletFile) {
        let Unread { blocks, .. } = std::mem::take(&mut *self.unread());
        let _ = file.guarded(|file| {
            blocks.iter().for_each(|(block, bundle, delta)| file.observe(*block, bundle, delta));
        });
    }

    /// A file that can't be read leaves the node running, and the wallet's routes say why.
    fn open(&self, file: &mut WalletFile) {
        match load(file) {
            Ok(()) => self.catch_up(file),
            Err(Error::NoWallet) => {
                self.0.exists.store(false, Ordering::Release);
                return *self.unread() = Unread::default();
            }
            Err(error) => tracing::error!(%error, "the wallet is unusable"),
        }
        self.0.progress.send_modify(|event| *event = event.or(Some(0)));
    }

    async fn created(&self) {
        let _ = self.progress().wait_for(Option::is_some).await;
    }

    fn attended_at(&self) -> Duration {
        Duration::from_secs(self.0.attended.load(Ordering::Relaxed))
    }

    async fn follow(self) {
        if self.exists() {
            self.with_file(Self::open).await;
        }
        self.created().await;
        let mut was_synced = true;
        loop {
            let view = self.0.handle.view();
            // What was sent before a sleep or an outage may have reached nobody.
            let back = !std::mem::replace(&mut was_synced, view.is_synced()) && view.is_synced();
            let step = self.with(move |wallet, _| Ok(back.then(|| wallet.resend())));
            if let Some(error) = step.await.err().filter(Error::is_storage) {
                tracing::warn!(%error, "the wallet could not follow the chain");
            }
            self.0.search.notify_one();
            self.0.handle.changed_or_certified(&view).await;
        }
    }

    fn providers(&self) -> Vec<(ProviderId, ProviderKey)> {
        (0..).zip(keys_of(&self.0.handle.roster())).collect()
    }

    /// Gives `read` what the machine knows now. None if the node is stopping.
    async fn look<T>(&self, read: impl FnOnce(Outlook, &[ProviderReport]) -> T) -> Option<T> {
        // The clock comes first, so that no provider seems to have been heard later than it was.
        let now = self.0.handle.clock().elapsed();
        let report = self.0.handle.report().await?;
        let outlook = Outlook { now, roster: &keys_of(&report.roster), frontier: &report.frontier };
        Some(read(outlook, &report.providers))
    }

    /// Dropping the future withdraws the request.
    async fn send(&self, request: Request, on_late: impl FnOnce()) -> Option<Answer> {
        let Request { to, query, terms, .. } = request;
        if to == Recipient::Swarm {
            let (reply, answer) = oneshot::channel();
            self.0.swarm.send(relay::Question::Ask(query, reply)).ok()?;
            return answer.await.ok();
        }
        let Shared { handle, waste, .. } = &*self.0;
        let waste = || waste.lock().expect("nothing panics under this lock");
        if let Recipient::Provider(key) = to
            && waste().get(&key).is_some_and(|it| handle.clock().elapsed() < it.rests_until())
        {
            return None;
        }
        let callee = callee(to, &keys_of(&handle.roster()))?;
        let body = query::encode(&query).into();
        let body = handle.call(callee, Service::Wallet, body, terms, on_late).await?;
        let Recipient::Provider(key) = to else { return query::decode(&body) };
        waste().entry(key).or_default().read(&query, &body, handle.clock().elapsed())
    }
}

fn load(file: &mut WalletFile) -> Result<(), Error> {
    file.guarded(|file| file.wallet().map(drop)).flatten()
}

fn keys_of(roster: &Roster) -> Vec<ProviderKey> {
    roster.providers.iter().map(|provider| provider.key.0.to_bytes()).collect()
}

/// It writes nothing and seldom waits, so that neither the disk nor a long call holds up the ledger.
/// What a crash loses, the search finds again.
impl Observer for Purse {
    fn applied(&mut self, view: &LedgerView, bundle: &TokenBlock, delta: &Delta) {
        if !self.exists() {
            return;
        }
        if let Ok(mut file) = self.0.file.try_lock()
            && file.loaded().is_some()
        {
            self.catch_up(&mut file);
            let _ = file.guarded(|file| file.observe(view.block(), bundle, delta));
            return;
        }
        let mut unread = self.unread();
        unread.blocks.push((view.block(), bundle.clone(), delta.clone()));
        unread.bundle_bytes += bundle.plain_len();
        if unread.bundle_bytes > UNREAD_BUNDLE_BYTES {
            drop(unread);
            let mut file = self.file();
            let _ = load(&mut file);
            self.catch_up(&mut file);
        }
    }

    fn rewound(&mut self, _: &LedgerView) {}

    fn save_place(&self) -> Box<dyn FnOnce() + Send> {
        let purse = self.exists().then(|| self.clone());
        Box::new(move || {
            let Some(purse) = purse else { return };
            let mut file = purse.file();
            if load(&mut file).is_ok() {
                purse.catch_up(&mut file);
                let _ = file.guarded(WalletFile::keep_place);
            }
        })
    }
}
