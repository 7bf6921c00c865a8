//! Chooses whom to ask for each piece of a release snapshot or an undo step. The protocol paces the calls, and
//! says which are late.

use std::collections::BTreeMap;
use std::time::Duration;

use bytes::Bytes;
use kestrel_protocol::{Callee, PeerId, ProviderId, Service, Target, Terms, Urgency};
use kestrel_store::{Download, Piece};
use tokio::sync::mpsc;
use tokio::task::JoinSet;
use tokio::time::{Instant, sleep, sleep_until};

use super::race::{Race, Way};
use super::{ledger_height, request};
use crate::limits::{
    SNAPSHOT_CALLS_PER_SOURCE, SNAPSHOT_PATIENCE, SNAPSHOT_REST, SNAPSHOT_RETRY, SNAPSHOT_STRIKES,
    SNAPSHOT_YIELDS_FOR,
};
use crate::{Handle, blocking};

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub enum Source {
    Relay(PeerId),
    Provider(ProviderId),
}

enum Word {
    Late,
    Answered(Option<Bytes>),
}

struct Open {
    /// Dropping it withdraws the call.
    _task: JoinSet<()>,
    is_late: bool,
}

/// What a source has done since it last gave a piece.
#[derive(Default)]
struct Record {
    late_calls: u32,
    /// How long it last rested for a refusal.
    rest: Duration,
    rests_until: Option<Instant>,
}

/// Who has been asked for what.
struct Calls {
    open: BTreeMap<(Source, Piece), Open>,
    records: BTreeMap<Source, Record>,
    words: mpsc::UnboundedSender<(Source, Piece, Word)>,
}

/// Completes the download, which can bring the ledger to the height of `goal`. While that is the shorter way, the
/// pieces go before the blocks of the replay. Each refusal in a row doubles a source's rest, up to `longest_rest`.
pub async fn fetch(
    handle: &Handle,
    mut download: Download,
    goal: u32,
    longest_rest: Duration,
) -> kestrel_store::Result<()> {
    let ((words, mut heard), mut peers) = (mpsc::unbounded_channel(), handle.peers());
    let mut calls = Calls { open: BTreeMap::new(), records: BTreeMap::new(), words };
    // False pieces must not keep the replay off the line.
    let mut true_less_false = 0i64;
    let mut race = Race::new(ledger_height(handle), goal);
    loop {
        let wanted;
        (wanted, download) =
            blocking(move || download.advance().map(|wanted| (wanted, download))).await?;
        if wanted.is_empty() {
            return Ok(());
        }
        let urgency = match race.judge(ledger_height(handle), download.missing_bytes()) {
            Way::Pieces if true_less_false >= 0 => Urgency::Newest,
            Way::Pieces | Way::Both => Urgency::Bulk,
            Way::Replay => {
                calls.open.clear();
                sleep(SNAPSHOT_YIELDS_FOR).await;
                continue;
            }
        };
        calls.ask(handle, &download, &wanted, urgency);
        let rested_at = calls.records.values().filter_map(|record| record.rests_until).min();
        let (source, piece, word) = tokio::select! {
            Some(word) = heard.recv() => word,
            _ = peers.changed() => continue,
            () = sleep_until(rested_at.unwrap_or(Instant::now() + SNAPSHOT_RETRY)) => continue,
        };
        let Some(open) = calls.open.get_mut(&(source, piece)) else { continue };
        let record = calls.records.entry(source).or_default();
        let Word::Answered(bytes) = word else {
            (open.is_late, record.late_calls) = (true, record.late_calls + 1);
            continue;
        };
        calls.open.remove(&(source, piece));
        let is_true = bytes.map(|bytes| download.accept(piece, bytes));
        true_less_false += is_true.map_or(0, |is_true| if is_true { 1 } else { -1 });
        match is_true {
            Some(true) => *record = Record { rests_until: record.rests_until, ..Record::default() },
            Some(false) => {
                if let Source::Relay(peer) = source {
                    handle.expel(peer);
                }
                record.rests_until = Some(Instant::now() + SNAPSHOT_RETRY);
                // Each would take its time of the line before it was found false too.
                calls.open.retain(|(other, _), _| *other != source);
            }
            // Calls that were open together count as one refusal.
            None if record.rests_until.is_some() => {}
            None => {
                record.rest = (2 * record.rest).max(SNAPSHOT_REST).min(longest_rest);
                record.rests_until = Some(Instant::now() + record.rest);
            }
        }
    }
}

impl Calls {
    /// Withdraws the calls for pieces that have come, and asks for each piece that nobody is working on. The first
    /// holds up all the others, so it is asked of one more source whenever all its calls are late.
    fn ask(&mut self, handle: &Handle, download: &Download, wanted: &[Piece], urgency: Urgency) {
        let (now, sources) = (Instant::now(), sources(handle));
        self.open.retain(|(_, piece), _| wanted.contains(piece));
        self.records.retain(|source, record| {
            record.rests_until.take_if(|until| *until <= now);
            sources.contains(source)
        });
        for &piece in wanted {
            let covers = |open: &Open| piece != wanted[0] || !open.is_late;
            if self.open.iter().any(|(&(_, other), open)| other == piece && covers(open)) {
                continue;
            }
            let Some(source) = self.choose(&sources, piece) else { continue };
            let (bytes, patience) = (download.expected_bytes(piece), SNAPSHOT_PATIENCE);
            let (terms, body) =
                (Terms { bytes, urgency, patience }, request(download.pin(), piece));
            let (handle, words, mut task) = (handle.clone(), self.words.clone(), JoinSet::new());
            task.spawn(async move {
                let say = |word| _ = words.send((source, piece, word));
                let call =
                    handle.call(source.into(), Service::Snapshot, body, terms, || say(Word::Late));
                say(Word::Answered(call.await));
            });
            self.open.insert((source, piece), Open { _task: task, is_late: false });
        }
    }

    fn choose(&self, sources: &[Source], piece: Piece) -> Option<Source> {
        let load = |source: &Source| self.open.keys().filter(|(other, _)| other == source).count();
        let free = sources.iter().copied().filter(|source| {
            self.records.get(source).is_none_or(|record| record.rests_until.is_none())
                && !self.open.contains_key(&(*source, piece))
                && load(source) < SNAPSHOT_CALLS_PER_SOURCE
        });
        // Providers' lines are the scarcest, so they get only what the relays have no room for, or are late with.
        free.min_by_key(|source| {
            let late_calls = self.records.get(source).map_or(0, |record| record.late_calls);
            let handicap = if matches!(source, Source::Provider(_)) { SNAPSHOT_STRIKES } else { 0 };
            (late_calls + handicap, load(source))
        })
    }
}

pub fn sources(handle: &Handle) -> Vec<Source> {
    let peers = handle.peers().borrow().clone();
    let relays = peers.into_iter().filter(|(_, peer)| {
        peer.relays && !matches!(peer.dialled, Some(Target::Provider(_) | Target::Source))
    });
    let mut providers: Vec<_> =
        (0..).take(handle.roster().providers.len()).map(Source::Provider).collect();
    // Nodes must not all start with the same provider.
    let first = getrandom::u32().unwrap_or(0) as usize % providers.len().max(1);
    providers.rotate_left(first);
    relays.map(|(peer, _)| Source::Relay(peer)).chain(providers).collect()
}

impl From<Source> for Callee {
    fn from(source: Source) -> Callee {
        match source {
            Source::Relay(peer) => Callee::Peer(peer),
            Source::Provider(provider) => Callee::Provider(provider),
        }
    }
}
