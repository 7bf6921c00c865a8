//! Comparing the ledger's entries with the providers', once for each release.
//!
//! The ledger hash chains each block's changes, so it says nothing of the entries that a release
//! brought. A provider that ran before the release has entries of its own making.

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;

use bytes::Bytes;
use futures_util::StreamExt;
use futures_util::stream::FuturesUnordered;
use kestrel_ledger::LedgerHash;
use kestrel_protocol::{Callee, Reason, Service, Standing};
use kestrel_store::{Disk, LedgerView, Pin};
use tokio::sync::{mpsc, watch};
use tokio::time::{Instant, sleep, timeout_at};

use super::verdict::Note;
use crate::limits::{DIGEST_PATIENCE, DIGEST_PAUSES, DISPUTED_DIGESTS, KEPT_DIGESTS};
use crate::{Call, Handle, blocking};

type Digest = [u8; 32];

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
            && let Some(digest) = digest(&handle, view).await
        {
            known.push_front((hash, digest));
            known.truncate(KEPT_DIGESTS);
        }
        if let Some((_, digest)) = known.iter().find(|(its, _)| *its == hash) {
            call.answer(Bytes::copy_from_slice(digest));
        }
    }
}

async fn digest(handle: &Handle, view: LedgerView) -> Option<Digest> {
    blocking(move || view.digest()).await.inspect_err(|_| handle.repair()).ok()
}

/// Whether each provider that has answered has the node's entries, by its key.
#[derive(Default)]
struct Votes(BTreeMap<[u8; 32], bool>);

#[derive(Debug, PartialEq, Eq)]
enum Finding {
    /// Most of the roster agree.
    Vouched,
    /// More agree than differ.
    Unopposed,
    /// Nobody has answered.
    Unheard,
    /// At least as many differ as agree.
    Disputed,
}

impl Votes {
    fn finding(&self, roster: &[[u8; 32]]) -> Finding {
        let count = |vote| roster.iter().filter(|key| self.0.get(*key) == Some(&vote)).count();
        match (count(true), count(false)) {
            (agree, _) if 2 * agree > roster.len() => Finding::Vouched,
            (0, 0) => Finding::Unheard,
            (agree, differ) if agree > differ => Finding::Unopposed,
            _ => Finding::Disputed,
        }
    }

    /// Asks the providers that are up to date. It gives nothing if the node's own ledger is damaged.
    async fn gather(&mut self, handle: &Handle) -> Option<Finding> {
        let ledger =
            super::machine_is_synced(handle, |it| it.ledger.rests_on_release()).await.ledger;
        let (report, hash) = (handle.report().await?, ledger.ledger_hash());
        let roster: Vec<_> = report.roster.providers.iter().map(|it| it.key.0.to_bytes()).collect();
        let current = report.providers.iter().filter(|it| it.standing == Standing::Current);
        let ask = |provider| {
            let (handle, key) = (handle.clone(), roster[usize::from(provider)]);
            let (to, body) = (Callee::Provider(provider), Bytes::copy_from_slice(&hash.0));
            tokio::spawn(async move { (key, handle.ask(to, Service::Snapshot, body).await) })
        };
        let mut answers: FuturesUnordered<_> = current.map(|it| ask(it.provider)).collect();
        let own = digest(handle, ledger).await?;
        let deadline = Instant::now() + DIGEST_PATIENCE;
        while self.finding(&roster) != Finding::Vouched
            && let Ok(Some(answer)) = timeout_at(deadline, answers.next()).await
        {
            if let Ok((key, Some(theirs))) = answer {
                self.0.insert(key, theirs == own[..]);
            }
        }
        Some(self.finding(&roster))
    }
}

/// Holds the node's figures back unless more providers vouch for its entries than dispute them.
/// `is_disputed` says when only a replay can end that. It returns once most of the roster have vouched.
pub async fn compare(
    handle: &Handle,
    disk: Arc<dyn Disk>,
    pin: Pin,
    is_disputed: &watch::Sender<bool>,
) {
    let (mut votes, mut pause) = (Votes::default(), *DIGEST_PAUSES.start());
    let mut disputes = 0;
    loop {
        match votes.gather(handle).await {
            None | Some(Finding::Unheard) => {}
            Some(Finding::Disputed) => {
                tracing::error!(%pin, "providers have other entries than this node, so the release snapshot may be false");
                handle.board().hold(Some(Reason::LedgerMismatch));
                disputes += 1;
                is_disputed.send_replace(disputes >= DISPUTED_DIGESTS);
            }
            Some(finding) => {
                handle.board().hold(None);
                is_disputed.send_replace(false);
                if finding == Finding::Vouched {
                    break;
                }
            }
        }
        sleep(pause).await;
        pause = (2 * pause).min(*DIGEST_PAUSES.end());
    }
    // The votes were on the node's ledger, and hold for the release only if that matches it.
    blocking(move || Note::Matched.exists(&*disk, pin).then(|| Note::Vouched.save(&*disk, pin)))
        .await;
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn one_liar_stops_no_node_that_hears_two_others_and_starts_no_replay() {
        let roster: Vec<_> = (0..14).map(|number| [number; 32]).collect();
        for (agree, differ, finding) in [
            (0, 0, Finding::Unheard),
            (1, 0, Finding::Unopposed),
            (2, 1, Finding::Unopposed),
            (8, 6, Finding::Vouched),
            (0, 1, Finding::Disputed),
            (6, 6, Finding::Disputed),
            (7, 7, Finding::Disputed),
        ] {
            let votes = std::iter::repeat_n(true, agree).chain(std::iter::repeat_n(false, differ));
            let votes = Votes(roster.iter().copied().zip(votes).collect());
            assert_eq!(votes.finding(&roster), finding, "{agree} to {differ}");
        }
    }
}
