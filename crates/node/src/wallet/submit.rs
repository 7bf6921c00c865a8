//! Sends each transaction to every provider, so that one honest one is enough.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::{Arc, Mutex};

use kestrel_chain::Txid;
use kestrel_protocol::{Callee, ProviderId};
use kestrel_wallet::Parcel;
use kestrel_wallet::query::{Answer, Query};
use tokio::sync::{Semaphore, mpsc};
use tokio::task::JoinSet;
use tokio::time::{Instant, timeout_at};

use super::Purse;
use crate::limits::{REFUSAL_PATIENCE, SUBMISSIONS_AT_ONCE, SUBMIT_PAUSES};

/// One provider's queue. A silent provider holds up nobody else, and gathers no repeats.
struct Lane {
    turns: Semaphore,
    queued: Mutex<BTreeSet<Txid>>,
}

pub(super) async fn run(purse: Purse, mut parcels: mpsc::UnboundedReceiver<Parcel>) {
    let mut lanes = BTreeMap::<ProviderId, Arc<Lane>>::new();
    while let Some(parcel) = parcels.recv().await {
        let query = Arc::new(parcel.query());
        let mut answers = JoinSet::new();
        for (provider, _) in purse.providers() {
            let new = || {
                Lane { turns: Semaphore::new(SUBMISSIONS_AT_ONCE), queued: Mutex::default() }.into()
            };
            let lane = lanes.entry(provider).or_insert_with(new).clone();
            if lane.queued().insert(parcel.txid) {
                let (purse, query) = (purse.clone(), query.clone());
                answers.spawn(async move {
                    let answer = deliver(&purse, provider, &lane, &query).await;
                    lane.queued().remove(&parcel.txid);
                    (provider, answer)
                });
            }
        }
        tokio::spawn(tally(purse.clone(), parcel.txid, answers));
    }
}

impl Lane {
    fn queued(&self) -> std::sync::MutexGuard<'_, BTreeSet<Txid>> {
        self.queued.lock().expect("nothing panics under this lock")
    }
}

/// After the last try, the next block brings the parcel round again.
async fn deliver(
    purse: &Purse,
    provider: ProviderId,
    lane: &Lane,
    query: &Query,
) -> Option<Answer> {
    for pause in SUBMIT_PAUSES {
        if !pause.is_zero() {
            tokio::time::sleep(pause).await;
        }
        let _turn = lane.turns.acquire().await;
        if let Some(answer) = purse.ask(Callee::Provider(provider), query).await {
            return Some(answer);
        }
    }
    None
}

/// A provider that lacks the newest blocks refuses all that spends from them.
async fn is_current(purse: &Purse, provider: ProviderId) -> bool {
    let report = purse.look(|_, reports| Some(reports.get(usize::from(provider))?.is_current));
    report.await.flatten() == Some(true)
}

/// Tells the wallet whenever the balance of the answers so far tips. A lie is quicker than the truth,
/// so a refusal that the providers yet to answer could overturn waits a moment for them.
async fn tally(purse: Purse, txid: Txid, mut answers: JoinSet<(ProviderId, Option<Answer>)>) {
    let (mut accepted, mut rejections, mut told) = (0, Vec::new(), None);
    let mut patience = Some(Instant::now() + REFUSAL_PATIENCE);
    while !answers.is_empty() {
        let answer = match patience {
            Some(until) => timeout_at(until, answers.join_next()).await,
            None => Ok(answers.join_next().await),
        };
        match answer {
            Ok(Some(Ok((_, Some(Answer::Accepted))))) => accepted += 1,
            Ok(Some(Ok((provider, Some(Answer::Rejected(reason))))))
                if is_current(&purse, provider).await =>
            {
                rejections.push(reason)
            }
            Ok(_) => {}
            Err(_) => patience = None,
        }
        let refused = rejections.len() > accepted;
        let is_clear = match refused {
            true => patience.is_none() || rejections.len() > accepted + answers.len(),
            false => accepted > 0,
        };
        if is_clear && told.replace(refused) != Some(refused) {
            let reason = commonest(&rejections).filter(|_| refused).cloned();
            let note = purse.with(move |wallet, _| {
                wallet.submitted(txid, reason.as_deref());
                Ok(())
            });
            let _ = note.await;
        }
    }
}

/// The wallet draws conclusions from a reason, so one quick liar must not choose it.
fn commonest(reasons: &[String]) -> Option<&String> {
    reasons.iter().max_by_key(|reason| reasons.iter().filter(|it| it == reason).count())
}

#[cfg(test)]
mod tests {
    #[test]
    fn neither_the_first_nor_the_last_provider_chooses_the_reason() {
        let reasons = ["lie", "true", "true", "another lie"].map(String::from);
        assert_eq!(super::commonest(&reasons), Some(&reasons[1]));
    }
}
