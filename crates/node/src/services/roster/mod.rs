//! Spreads signed rosters and signed addresses, so that providers can move and be replaced without a release.
//! The maintainer's notice of the newest release travels with them.
//!
//! A `Service::Roster` call is the BLAKE3 hash of the caller's notices. The answer is the callee's notices, or
//! empty if they are the same. A note holds notices that its sender has just learnt, or that the receiver lacks.

pub mod book;
mod listing;
mod publish;

use std::collections::{BTreeMap, BTreeSet, HashSet};
use std::io;
use std::path::Path;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use futures_util::future::join_all;
use kestrel_network::{Announcement, Network, PublicKey, Roster, program_version};
use kestrel_protocol::{Callee, Event, PeerId, ProviderId, Reason, Service};
use kestrel_store::{Disk, Folder, map_with_retries, replace_file};
use tokio::sync::broadcast::{self, error::RecvError};
use tokio::sync::{Mutex, Notify};
use tokio::task::JoinHandle;
use tokio::time::{sleep, timeout};

use crate::api::{NoticePoll, Update};
use crate::limits::{
    COMPARE_INTERVAL, NOTICE_PATIENCE, ROSTER_HANDOVER, ROSTER_SAVE_RETRY, STRANDED_AFTER,
};
use crate::platform::random;
use crate::services::release::with_noted_signatures;
use crate::{Error, Handle, Mail, Mailbox, Setup, Transport, blocking};
use book::{Book, Forged, Notices};
pub use listing::Listing;

const FILE: &str = "roster.notices";
/// Names an empty file for the serial of a release's notice that could not be saved. A name needs no room.
const UNSAVED_PREFIX: &str = "unsaved-notice-";

/// The newest roster that a data folder knows of, with each provider's newest addresses.
pub fn stored_roster(disk: &dyn Disk, network: Arc<Network>) -> Result<Roster, Error> {
    Ok(load(disk, network)?.roster())
}

/// The notices that a data folder holds. The folder need not exist.
pub fn stored_book(folder: &Path, network: Arc<Network>) -> Result<Book, Error> {
    book_of(std::fs::read(folder.join(FILE)), network)
}

/// The highest serial of any notice of a release that the node of a data folder could not save.
pub fn unsaved_serial(folder: &Path) -> io::Result<Option<u64>> {
    let entries = match std::fs::read_dir(folder) {
        Err(error) if error.kind() == io::ErrorKind::NotFound => return Ok(None),
        entries => entries?,
    };
    let names = entries.map(|entry| Ok(entry?.file_name())).collect::<io::Result<Vec<_>>>()?;
    Ok(names
        .iter()
        .filter_map(|name| name.to_str()?.strip_prefix(UNSAVED_PREFIX)?.parse().ok())
        .max())
}

fn save(disk: &dyn Disk, notices: &[u8], serial: Option<u64>) -> std::io::Result<()> {
    let saved = replace_file(disk, FILE, notices);
    if let Some(name) = serial.map(|serial| format!("{UNSAVED_PREFIX}{serial}")) {
        let _ = match saved {
            Ok(()) => disk.remove(&name),
            Err(_) if disk.map(&name).is_ok() => Ok(()),
            Err(_) => disk.create(&name).and_then(|_| disk.sync_names()),
        };
    }
    saved
}

/// The notices of a key that has been replaced withdraw nothing, whatever their serials.
fn forget_unsaved(disk: &dyn Disk) {
    let files = disk.list().into_iter().flatten();
    files.filter(|it| it.name.starts_with(UNSAVED_PREFIX)).for_each(|it| _ = disk.remove(&it.name));
}

/// Gives a new folder inside a data folder the notices that the outer one has. They are checked when loaded.
pub fn inherit(folder: &Path) {
    if let Some(Ok(notices)) = folder.parent().map(|outer| std::fs::read(outer.join(FILE)))
        && let Err(error) = Folder::open(folder).and_then(|it| replace_file(&it, FILE, &notices))
    {
        tracing::warn!(%error, "cannot pass the newest roster on");
    }
}

fn load(disk: &dyn Disk, network: Arc<Network>) -> Result<Book, Error> {
    book_of(map_with_retries(disk, FILE), network)
}

/// A file that can't be read may hold a newer roster, or the end of a release, so it never counts as empty.
fn book_of(file: std::io::Result<impl AsRef<[u8]>>, network: Arc<Network>) -> Result<Book, Error> {
    let kept = match file {
        Ok(bytes) => Notices::decode(bytes.as_ref()),
        Err(error) if error.kind() == std::io::ErrorKind::NotFound => None,
        Err(cause) => {
            return Err(Error::service(format!(
                "cannot read {FILE} in the data folder: {cause}; if that lasts, get the newest network file and delete {FILE}"
            )));
        }
    };
    Ok(Book::new(network, kept.unwrap_or_default()))
}

/// Only a later release is shown, so no notice leads anyone to an older one.
fn show_update(handle: &Handle, book: &Book) {
    let Some(Announcement { version, text, .. }) = book.announcement() else {
        return handle.0.update.store(None);
    };
    let network = with_noted_signatures(handle.network().clone(), &handle.config().folder);
    let installed = network.release_version(program_version());
    let update = (*version > installed).then(|| {
        tracing::warn!(%version, %installed, "the maintainer has announced a later release");
        let (version, installed) = (version.to_string(), installed.to_string());
        Arc::new(Update { version, installed, text: text.clone() })
    });
    handle.0.update.store(update);
}

pub fn attach(setup: &mut Setup, transport: Arc<dyn Transport>) -> Result<(), Error> {
    let (handle, disk) = (setup.handle(), setup.disk());
    let book = load(&*disk, handle.config().network.clone())?;
    let first = book.listing();
    handle.0.listing.send_replace(first.clone());
    handle.0.machines_roster.send_replace(first.roster.clone());
    show_update(&handle, &book);
    let keeper = Arc::new(Keeper {
        handle,
        disk,
        transport,
        state: Mutex::new(State::of(book)),
        offered: Notify::new(),
        upgraded: Mutex::default(),
    });

    let mailbox = setup.mailbox(Service::Roster);
    setup.spawn(keeper.clone().take_mail(mailbox));
    setup.spawn(keeper.clone().finish_learning());
    setup.spawn(keeper.clone().follow_release());
    setup.spawn(keeper.clone().compare_with_peers());
    setup.spawn(keeper.clone().ask_when_stranded());
    setup.spawn(keeper.clone().ask_when_told(keeper.handle.events()));
    setup.spawn(keeper.clone().follow_roster(first));
    setup.private_routes(publish::routes(keeper));
    Ok(())
}

struct Keeper {
    handle: Handle,
    disk: Arc<dyn Disk>,
    transport: Arc<dyn Transport>,
    /// Held while the file is written, so that an older book never replaces a newer.
    state: Mutex<State>,
    /// Rung when the book has been offered notices.
    offered: Notify,
    /// The providers that have said that they speak only a later version of the wire.
    upgraded: Mutex<HashSet<PublicKey>>,
}

struct State {
    book: Book,
    encoded: Bytes,
    hash: blake3::Hash,
    saved: bool,
}

impl State {
    fn of(book: Book) -> Self {
        let encoded = Bytes::from(book.notices().encode());
        Self { book, hash: blake3::hash(&encoded), encoded, saved: true }
    }
}

impl Keeper {
    /// Takes what is new, passes it on and saves it.
    async fn learn(&self, offered: Notices) -> Result<std::io::Result<()>, Forged> {
        let mut state = self.state.lock().await;
        let release_key = state.book.release_key();
        let news = state.book.merge(offered, self.handle.clock().elapsed())?;
        if state.book.release_key() != release_key {
            let disk = self.disk.clone();
            blocking(move || forget_unsaved(&*disk)).await;
        }
        self.offered.notify_one();
        if news != Notices::default() {
            state.encoded = state.book.notices().encode().into();
            (state.hash, state.saved) = (blake3::hash(&state.encoded), false);
            self.spread(state.book.listing(), &news);
        }
        if news.announcement.is_some() || news.delegation.is_some() {
            show_update(&self.handle, &state.book);
        }
        if state.saved {
            return Ok(Ok(()));
        }
        let (disk, encoded) = (self.disk.clone(), state.encoded.clone());
        let serial = state.book.announcement().map(|it| it.serial);
        let saved = blocking(move || save(&*disk, &encoded, serial)).await;
        state.saved = saved.is_ok();
        Ok(saved.inspect_err(|error| tracing::warn!(%error, "cannot save the roster")))
    }

    /// A peer's network file may name another release key, as after a change of keys. Its notice of a release then
    /// fails here, and must not take its roster with it.
    async fn learn_from_peer(&self, mut offered: Notices) -> Result<(), Forged> {
        let announcement = offered.announcement.take();
        let _ = self.learn(offered).await?;
        self.learn(Notices { announcement, ..Notices::default() }).await.map(drop)
    }

    /// Signatures that come later raise the number of the node's own release.
    async fn follow_release(self: Arc<Self>) {
        let mut standing = self.handle.0.release_standing.subscribe();
        while standing.changed().await.is_ok() {
            show_update(&self.handle, &self.state.lock().await.book);
        }
    }

    fn spread(&self, listing: Listing, news: &Notices) {
        if news.roster.is_some() || !news.moves.is_empty() {
            let moves = news.moves.len();
            tracing::info!(
                roster = listing.roster.number,
                moves,
                "took newer word of the providers"
            );
            self.handle.0.listing.send_replace(listing);
        }
        let news = Bytes::from(news.encode());
        for &peer in self.handle.peers().borrow().keys() {
            self.handle.tell(peer, Service::Roster, news.clone());
        }
    }

    /// Announces a provider's addresses, if the network has other ones for it.
    async fn announce(&self) {
        let config = self.handle.config();
        let Some(key) = &config.provider_key else { return };
        let own = self.state.lock().await.book.own_move(
            key,
            &config.addresses,
            self.handle.unix_time().as_secs(),
        );
        let _ =
            self.learn(Notices { moves: own.into_iter().collect(), ..Notices::default() }).await;
    }

    /// Takes the moves that came too early, and repeats a save that has failed.
    async fn finish_learning(self: Arc<Self>) {
        loop {
            let state = self.state.lock().await;
            let turn = state.book.next_turn();
            let turn = turn.map(|at| at.saturating_sub(self.handle.clock().elapsed()));
            let retry = (!state.saved).then_some(ROSTER_SAVE_RETRY);
            let wait = turn.into_iter().chain(retry).min().unwrap_or(Duration::MAX);
            drop(state);
            if timeout(wait, self.offered.notified()).await.is_err() {
                let _ = self.learn(Notices::default()).await;
            }
        }
    }

    async fn take_mail(self: Arc<Self>, mut mailbox: Mailbox) {
        // Not expelled: a network file with another maintainer makes an honest peer look the same.
        let mut ignored = BTreeSet::<PeerId>::new();
        while let Some(mail) = mailbox.recv().await {
            match mail {
                Mail::Call(call) => {
                    let state = self.state.lock().await;
                    let same = state.hash == call.body[..];
                    call.answer(if same { Bytes::new() } else { state.encoded.clone() });
                }
                Mail::Note { peer, .. } if ignored.contains(&peer) => {}
                Mail::Note { peer, body, .. } => {
                    if let Some(offered) = Notices::decode(&body)
                        && let Ok(()) | Err(Forged::Announcement) =
                            self.learn_from_peer(offered).await
                    {
                        continue;
                    }
                    let peers = self.handle.peers();
                    ignored.retain(|peer| peers.borrow().contains_key(peer));
                    ignored.insert(peer);
                }
            }
        }
    }

    /// Leaves both sides with the newer of each notice. Says whether the other gave a sound answer.
    async fn compare(self: Arc<Self>, other: Callee) -> bool {
        let own = Bytes::copy_from_slice(self.state.lock().await.hash.as_bytes());
        let Some(answer) = self.handle.ask(other, Service::Roster, own).await else { return false };
        let Some(offered) = Notices::decode(&answer) else { return answer.is_empty() };
        let is_sound = self.learn_from_peer(offered).await.is_ok();
        self.announce().await;
        let encoded = self.state.lock().await.encoded.clone();
        if let (Callee::Peer(peer), true) = (other, encoded != answer) {
            self.handle.tell(peer, Service::Roster, encoded);
        }
        is_sound
    }

    /// A node can be synced by visits, which bring no notices.
    async fn compare_with_providers(self: &Arc<Self>) -> NoticePoll {
        let roster = self.handle.roster();
        let ids = 0..roster.providers.len() as ProviderId;
        let calls = ids.map(|id| tokio::spawn(self.clone().compare(Callee::Provider(id))));
        let answers = join_all(calls.map(|call| timeout(NOTICE_PATIENCE, call))).await;
        let mut upgraded = self.upgraded.lock().await;
        let mut poll = NoticePoll::default();
        for (provider, answer) in roster.providers.iter().zip(answers) {
            match answer {
                Ok(Ok(true)) => {
                    upgraded.remove(&provider.key);
                    poll.providers += 1;
                }
                _ if upgraded.contains(&provider.key) => poll.upgraded += 1,
                _ => poll.silent += 1,
            }
        }
        poll
    }

    /// Compares with each peer that this node dials, and again now and then, because notes can be dropped.
    async fn compare_with_peers(self: Arc<Self>) {
        let mut peers = self.handle.peers();
        loop {
            self.announce().await;
            let mut done = BTreeSet::new();
            let round = async {
                loop {
                    let dialled: BTreeSet<_> = peers
                        .borrow_and_update()
                        .iter()
                        .filter(|(_, it)| it.dialled.is_some())
                        .map(|(id, _)| *id)
                        .collect();
                    for &peer in dialled.difference(&done) {
                        tokio::spawn(self.clone().compare(Callee::Peer(peer)));
                    }
                    done = dialled;
                    let _ = peers.changed().await;
                }
            };
            let _: Result<(), _> = timeout(COMPARE_INTERVAL, round).await;
        }
    }

    /// A node that is stuck may have an old roster, and no lasting peer to tell it so.
    async fn ask_when_stranded(self: Arc<Self>) {
        let mut turn = random().map_or(0, |[byte]| usize::from(byte));
        loop {
            let until_stuck_is =
                |stuck| self.handle.wait_for_shown(move |it, _| is_stuck(it) == stuck);
            until_stuck_is(true).await;
            let mut patience = STRANDED_AFTER;
            while timeout(patience, until_stuck_is(false)).await.is_err() {
                turn += 1;
                let provider = (turn % self.handle.roster().providers.len()) as ProviderId;
                self.clone().compare(Callee::Provider(provider)).await;
                patience = (patience * 3 / 2).min(COMPARE_INTERVAL);
            }
        }
    }

    /// Asks each provider that names a later roster. They are asked side by side, since a liar may hang.
    /// It also notes those that name a later wire, and so can't be asked.
    async fn ask_when_told(self: Arc<Self>, mut events: broadcast::Receiver<Event>) {
        let mut calls = BTreeMap::new();
        loop {
            match events.recv().await {
                Ok(Event::NewerRoster(id))
                    if calls.get(&id).is_none_or(JoinHandle::is_finished) =>
                {
                    calls.insert(id, tokio::spawn(self.clone().compare(Callee::Provider(id))));
                }
                Ok(Event::NewerWire(id)) => {
                    let key = self.handle.roster().providers.get(usize::from(id)).map(|it| it.key);
                    self.upgraded.lock().await.extend(key);
                }
                Err(RecvError::Closed) => return,
                _ => {}
            }
        }
    }

    /// A node can't wait long, since it does not hear providers whose places have changed.
    async fn follow_roster(self: Arc<Self>, mut running: Listing) {
        let mut newest = self.handle.0.listing.subscribe();
        while newest.wait_for(|listing| !listing.runs_as(&running)).await.is_ok() {
            sleep(ROSTER_HANDOVER).await;
            running = self.handle.newest_listing();
            tracing::info!(roster = running.roster.number, "changing to the new roster");
            self.handle.change_roster().await;
            self.announce().await;
        }
    }
}

fn is_stuck(reason: Reason) -> bool {
    !matches!(reason, Reason::Current | Reason::CatchingUp)
}

#[cfg(test)]
mod tests {
    use kestrel_store::MemoryDisk;

    use super::*;

    #[test]
    fn notices_that_cannot_be_read_are_tried_again_and_never_count_as_none() {
        let (disk, network) = (MemoryDisk::new(), Arc::new(crate::fixtures::network()));
        assert_eq!(stored_roster(&disk, network.clone()).unwrap(), network.roster);
        replace_file(&disk, FILE, &Notices::default().encode()).unwrap();
        disk.fail_calls(disk.calls()..disk.calls() + 1, 5);
        assert_eq!(stored_roster(&disk, network.clone()).unwrap(), network.roster);
        disk.make_unreadable(FILE).unwrap();
        let error = stored_roster(&disk, network).unwrap_err().to_string();
        assert!(error.starts_with("cannot read roster.notices"), "{error}");
    }
}
