//! Gives the other providers the endings of the offers in the book.
//!
//! One provider's word is enough for a buyer, so an offer has ended only once every provider has its
//! ending. A seller may leave before that. The others take an ending by the rules that hold for a
//! seller's, so nothing here is trusted.

use std::collections::BTreeSet;
use std::num::NonZeroU16;
use std::sync::Arc;

use bitcoin::OutPoint;
use kestrel_chain::BlockId;
use kestrel_messages::limits::MAX_QUERY_ENDINGS;
use kestrel_messages::query::{self, Answer, Query};
use kestrel_node::{Handle, Setup};
use kestrel_protocol::{Callee, ProviderId, Service};
use tokio::sync::watch;
use tokio::task::JoinSet;
use tokio::time::{sleep, timeout};

use crate::endings::Endings;
use crate::limits::{OFFER_CHECK, SHARING_GAP, SHARING_TIMEOUT};

/// An ending's time and its offer's output, so that the soonest sorts first.
type End = (u64, OutPoint);

pub fn attach(setup: &mut Setup, endings: Endings) {
    let (handle, market) = (setup.handle(), setup.market());
    setup.spawn(async move {
        let (listed, mut couriers) = (watch::Sender::default(), JoinSet::new());
        loop {
            let mut offered = market.offers().await;
            offered.extend(market.expected().await);
            listed.send_replace(Arc::new(endings.ends_of(offered).await));
            for place in couriers.len()..handle.roster().providers.len() {
                let (handle, endings) = (handle.clone(), endings.clone());
                couriers.spawn(supply(handle, endings, place as ProviderId, listed.subscribe()));
            }
            sleep(OFFER_CHECK).await;
        }
    });
}

/// Serves whichever provider has this place in the roster, with one call at a time.
async fn supply(
    handle: Handle,
    endings: Endings,
    place: ProviderId,
    mut listed: watch::Receiver<Arc<BTreeSet<End>>>,
) {
    let own = handle.config().provider_key.as_ref().map(Into::into);
    let mut account = Account::default();
    while listed.changed().await.is_ok() {
        loop {
            let (roster, view) = (handle.roster(), handle.view());
            let other = roster.providers.get(usize::from(place)).filter(|it| Some(it.key) != own);
            let Some(other) = other else { break };
            let run = (other.key.0.to_bytes(), view.attendance.boots.of(place));
            let standing = (view.block(), view.attendance.current.contains(place));
            let ends = listed.borrow().clone();
            let owed = account.owed(&ends, run, standing);
            if owed.is_empty() {
                break;
            }
            let (owed, raw): (Vec<_>, _) = endings.encode(owed).await.into_iter().unzip();
            let body = query::encode(&Query::Keep(raw)).into();
            let call = handle.ask(Callee::Provider(place), Service::Wallet, body);
            let answer = timeout(SHARING_TIMEOUT, call).await.ok().flatten();
            let Some(Answer::Kept(kept)) = answer.and_then(|it| query::decode(&it)) else { break };
            account.settle(owed, &kept);
            sleep(SHARING_GAP).await;
        }
    }
}

/// A provider's key, and which of its starts this is.
type Run = ([u8; 32], Option<NonZeroU16>);
/// This provider's block, and whether the other one is current.
type Standing = (BlockId, bool);

/// What one other provider has answered.
#[derive(Default)]
struct Account {
    /// The run that has `kept` these. The next one may have lost its files.
    run: Option<Run>,
    kept: BTreeSet<End>,
    /// Its full node may have lacked the outputs, so it gets `refused` again once this changes.
    standing: Option<Standing>,
    refused: BTreeSet<End>,
}

impl Account {
    /// The endings for the next call.
    fn owed(&mut self, listed: &BTreeSet<End>, run: Run, standing: Standing) -> Vec<End> {
        if self.run != Some(run) {
            *self = Self { run: Some(run), ..Self::default() };
        }
        if self.standing.replace(standing) != Some(standing) {
            self.refused.clear();
            self.kept = &self.kept & listed;
        }
        let owed = listed.difference(&self.kept).filter(|end| !self.refused.contains(end));
        owed.take(MAX_QUERY_ENDINGS).copied().collect()
    }

    fn settle(&mut self, given: Vec<End>, kept: &[bool]) {
        for (nth, end) in given.into_iter().enumerate() {
            match kept.get(nth) {
                Some(true) => self.kept.insert(end),
                _ => self.refused.insert(end),
            };
        }
    }
}

#[cfg(test)]
mod tests {
    use bitcoin::hashes::Hash;

    use super::*;

    #[test]
    fn an_ending_goes_once_to_each_run_and_a_refused_one_once_for_each_block() {
        let run = |boot| ([1; 32], NonZeroU16::new(boot));
        let at = |height| (BlockId { height, hash: Hash::all_zeros() }, true);
        let ends = Vec::from_iter((0..40).map(|time| (time, OutPoint::null())));
        let (listed, mut account) = (BTreeSet::from_iter(ends.clone()), Account::default());
        for _unanswered in 0..2 {
            assert_eq!(account.owed(&listed, run(1), at(1)), ends[..32]);
        }
        account.settle(ends[..32].into(), &[true; 31]);
        assert_eq!(account.owed(&listed, run(1), at(1)), ends[32..]);
        account.settle(ends[32..].into(), &[true; 8]);
        assert_eq!(account.owed(&listed, run(1), at(1)), []);
        assert_eq!(account.owed(&listed, run(1), at(2)), [ends[31]]);
        assert_eq!(account.owed(&listed, run(2), at(2)), ends[..32]);
    }
}
