//! Comparing the ledger's entries with the providers'.
//!
//! The ledger hash chains each block's changes, so it says nothing of the entries that a release
//! brought. A provider that ran before the release has entries of its own making.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::time::Duration;

use bytes::Bytes;
use kestrel_chain::BlockId;
use kestrel_ledger::LedgerHash;
use kestrel_protocol::{Callee, ProviderId, Service, Standing};
use kestrel_store::Survey;
use tokio::sync::{mpsc, watch};
use tokio::task::JoinSet;
use tokio::time::{Instant, sleep};

use super::Doubt;
use crate::limits::{DIGEST_PATIENCE, DIGEST_PAUSES, DISPUTED_DIGESTS, KEPT_DIGESTS};
use crate::view::Hold;
use crate::{Call, Handle, Report, blocking, finished};

type Digest = [u8; 32];
type Key = [u8; 32];

/// The ledger that a call asks about, if it asks for a digest. A call for a piece is longer.
pub fn subject(call: &Call) -> Option<LedgerHash> {
    call.body[..].try_into().ok().map(LedgerHash)
}

/// Answers for the provider's recent blocks. However many ask, each block costs one pass.
pub async fn serve(handle: Handle, mut calls: mpsc::Receiver<Call>) {
    let mut known = VecDeque::<(LedgerHash, Digest)>::new();
    while let Some(call) = calls.recv().await {
        let Some(hash) = subject(&call) else { continue };
        if known.iter().all(|(its, _)| *its != hash)
            && let Some(view) = handle.reader().and_then(|reader| reader.view_with(hash))
            && let Some(digest) = read(&handle, move || view.digest()).await
        {
            known.push_front((hash, digest));
            known.truncate(KEPT_DIGESTS);
        }
        if let Some((_, digest)) = known.iter().find(|(its, _)| *its == hash) {
            call.answer(Bytes::copy_from_slice(digest));
        }
    }
}

async fn read<T: Send + 'static>(
    handle: &Handle,
    pass: impl FnOnce() -> kestrel_store::Result<T> + Send + 'static,
) -> Option<T> {
    blocking(pass).await.inspect_err(|_| handle.repair()).ok()
}

fn keys(report: &Report) -> Vec<Key> {
    report.roster.providers.iter().map(|it| it.key.0.to_bytes()).collect()
}

/// The providers that the node hears, by their places in the roster.
fn heard(report: &Report) -> BTreeMap<usize, Key> {
    let keys = keys(report);
    let providers = report.providers.iter();
    providers
        .filter(|it| matches!(it.standing, Standing::Current | Standing::Late))
        .map(|it| usize::from(it.provider))
        .filter_map(|place| Some((place, *keys.get(place)?)))
        .collect()
}

/// The providers that the node has heard at any time.
#[derive(Default)]
struct Met(BTreeSet<Key>);

impl Met {
    /// Waits for `pause`, and gives the next one. A provider that is `heard` for the first time may settle
    /// the vote, so it ends the wait and the pauses start afresh. One that comes and goes does that once.
    async fn rest<F>(&mut self, pause: Duration, heard: impl Fn() -> F) -> Duration
    where
        F: Future<Output = Vec<Key>>,
    {
        let (end, known) = (Instant::now() + pause, self.0.len());
        while Instant::now() < end {
            sleep(*DIGEST_PAUSES.start()).await;
            self.0.extend(heard().await);
            if self.0.len() > known {
                return *DIGEST_PAUSES.start();
            }
        }
        (2 * pause).min(*DIGEST_PAUSES.end())
    }
}

/// For each provider that has answered, the block since which it has the node's entries, or `None` if it has others.
#[derive(Default)]
struct Votes(BTreeMap<Key, Option<BlockId>>);

/// The votes of the providers in the roster.
#[derive(Clone, Copy)]
struct Count {
    agree: usize,
    differ: usize,
    /// Those that have no vote, though they are heard or a call to them is still open.
    awaited: usize,
    roster: usize,
}

#[derive(Debug, PartialEq, Eq)]
enum Finding {
    /// More agree than differ, however those that are awaited will vote.
    Agreed,
    /// More agree than differ so far.
    Leading,
    /// Nobody has answered.
    Unheard,
    /// At least as many differ as agree.
    Disputed,
}

impl Count {
    fn finding(self) -> Finding {
        match (self.agree, self.differ) {
            (0, 0) => Finding::Unheard,
            (agree, differ) if agree > differ + self.awaited => Finding::Agreed,
            (agree, differ) if agree > differ => Finding::Leading,
            _ => Finding::Disputed,
        }
    }

    /// Whether there is no need to ask again. Nodes rely on a provider, so it heeds every other one.
    fn is_final(self, is_provider: bool) -> bool {
        if is_provider { self.agree == self.roster } else { 2 * self.agree > self.roster }
    }
}

impl Votes {
    fn count(&self, roster: &[Key], is_awaited: impl Fn(usize) -> bool) -> Count {
        let count = |vote| {
            roster.iter().filter(|key| self.0.get(*key).map(Option::is_some) == Some(vote)).count()
        };
        let silent = (0..roster.len()).filter(|&place| !self.0.contains_key(&roster[place]));
        let awaited = silent.filter(|&place| is_awaited(place)).count();
        Count { agree: count(true), differ: count(false), awaited, roster: roster.len() }
    }

    fn cast(&mut self, key: Key, block: BlockId, agrees: bool) {
        let vote = self.0.entry(key).or_default();
        *vote = agrees.then(|| vote.unwrap_or(block));
    }

    /// The lowest block at which every vote for the node's entries holds.
    fn block(&self) -> BlockId {
        *self.0.values().flatten().max_by_key(|block| block.height).expect("somebody agrees")
    }

    /// Asks once, and ends the hold as soon as no further answer could change that. It gives nothing if
    /// the node's own ledger is damaged.
    async fn gather(&mut self, handle: &Handle, doubt: &Doubt, met: &mut Met) -> Option<Count> {
        let ledger = super::machine_is_synced(handle, |it| doubt.covers(&it.ledger)).await.ledger;
        let (report, hash) = (handle.report().await?, ledger.ledger_hash());
        let (roster, heard) = (keys(&report), heard(&report));
        met.0.extend(heard.values());
        let own_key = handle.config().provider_key.as_ref().map(|it| it.verifying_key().to_bytes());
        let block = ledger.block();
        self.0.retain(|_, vote| vote.is_none_or(|at| ledger.contains(at).unwrap_or(false)));
        // A provider is synced before it has heard the others.
        let is_asked = |place: &usize| match own_key {
            Some(key) => roster[*place] != key,
            None => heard.contains_key(place),
        };
        let mut open: BTreeSet<_> = (0..roster.len()).filter(is_asked).collect();
        let ask = |&place: &usize| {
            let (handle, to) = (handle.clone(), Callee::Provider(place as ProviderId));
            let body = Bytes::copy_from_slice(&hash.0);
            async move { (place, handle.ask(to, Service::Snapshot, body).await) }
        };
        let mut answers: JoinSet<_> = open.iter().map(ask).collect();
        // A merge makes new indexes, but the ledger may yet fall back on the release's own file.
        let release = handle.0.release.borrow().clone();
        let spare = release.filter(|it| doubt.has_origin(it.pin()) && !ledger.stands_on(it));
        let check = move || {
            let Survey { digest, is_consistent } = ledger.survey()?;
            let spare = spare.map(|it| it.is_consistent(Some(ledger.supply())));
            Ok((digest, is_consistent && spare.unwrap_or(Ok(true))?))
        };
        let (own, is_consistent) = read(handle, check).await?;
        if !is_consistent {
            // The ledger's own word against itself outweighs any number of providers.
            tracing::error!("this ledger or its release snapshot contradicts itself");
            return Some(Count { agree: 0, differ: 1, awaited: 0, roster: roster.len() });
        }
        own_key.into_iter().for_each(|key| self.cast(key, block, true));
        loop {
            let count =
                self.count(&roster, |place| open.contains(&place) || heard.contains_key(&place));
            if count.finding() == Finding::Agreed {
                handle.board().hold(doubt.settled_at(self.block()).hold());
            }
            if open.is_empty() || count.is_final(own_key.is_some()) {
                return Some(count);
            }
            let (place, answer) = finished(answers.join_next().await?).await;
            open.remove(&place);
            if let Some(theirs) = answer {
                self.cast(roster[place], block, theirs == own[..]);
            }
        }
    }
}

/// Holds the node's figures back unless more providers vouch for its entries than dispute them.
/// `is_disputed` says when only a replay can settle it. Once enough of the roster have vouched,
/// it gives the block from which their votes hold.
pub async fn compare(handle: &Handle, doubt: &Doubt, is_disputed: &watch::Sender<bool>) -> BlockId {
    let is_provider = handle.config().provider_key.is_some();
    let (mut votes, mut pause) = (Votes::default(), *DIGEST_PAUSES.start());
    let (mut disputes, mut leads_since) = (0, None::<Instant>);
    let mut met = Met::default();
    let heard_now = || async {
        handle.report().await.map(|it| heard(&it).into_values().collect()).unwrap_or_default()
    };
    loop {
        if let Some(count) = votes.gather(handle, doubt, &mut met).await {
            let finding = count.finding();
            match (&finding, leads_since) {
                (Finding::Disputed, _) => handle.board().hold(Hold::MISMATCH),
                // The pause may have grown long while nobody answered.
                (Finding::Leading, None) => {
                    (leads_since, pause) = (Some(Instant::now()), *DIGEST_PAUSES.start())
                }
                (Finding::Leading, Some(since)) if since.elapsed() >= DIGEST_PATIENCE => {
                    handle.board().hold(doubt.settled_at(votes.block()).hold())
                }
                _ => {}
            }
            let is_opposed = finding == Finding::Disputed || is_provider && count.differ > 0;
            if is_opposed {
                tracing::error!(
                    count.agree,
                    count.differ,
                    "providers have other entries than this node, so the release snapshot may be false"
                );
                disputes += 1;
            }
            is_disputed.send_replace(is_opposed && disputes >= DISPUTED_DIGESTS);
            if count.is_final(is_provider) {
                return votes.block();
            }
        }
        pause = met.rest(pause, heard_now).await;
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test(start_paused = true)]
    async fn a_provider_ends_a_long_pause_only_when_it_is_first_heard() {
        let (mut met, start) = (Met::default(), Instant::now());
        let (shortest, longest) = DIGEST_PAUSES.into_inner();
        let arrival = 10 * shortest;
        let heard =
            || async move { Vec::from_iter((start.elapsed() >= arrival).then_some([1; 32])) };
        assert_eq!((met.rest(longest, heard).await, start.elapsed()), (shortest, arrival));
        assert_eq!((met.rest(longest, heard).await, start.elapsed()), (longest, arrival + longest));
    }

    #[test]
    fn one_liar_stops_no_node_that_hears_two_others_and_starts_no_replay() {
        let roster: Vec<_> = (0..14).map(|number| [number; 32]).collect();
        for (agree, differ, heard, finding, is_final) in [
            (0, 0, 2, Finding::Unheard, false),
            (1, 0, 1, Finding::Agreed, false),
            (1, 0, 2, Finding::Leading, false),
            (2, 1, 3, Finding::Agreed, false),
            (7, 0, 14, Finding::Leading, false),
            (8, 6, 14, Finding::Agreed, true),
            (0, 1, 1, Finding::Disputed, false),
            (6, 6, 12, Finding::Disputed, false),
            (7, 7, 14, Finding::Disputed, false),
        ] {
            let block = Some(crate::fixtures::network().genesis.block);
            let votes = std::iter::repeat_n(block, agree).chain(std::iter::repeat_n(None, differ));
            let votes = Votes(roster.iter().copied().zip(votes).collect());
            let count = votes.count(&roster, |place| place < heard);
            assert_eq!(
                (count.finding(), count.is_final(false)),
                (finding, is_final),
                "{agree} to {differ}"
            );
        }
    }
}
