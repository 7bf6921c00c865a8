//! Asks providers about the offers that a trader is looking at.

use std::ops::Range;

use bitcoin::{OutPoint, TxOut};
use futures_util::future::join_all;
use kestrel_messages::outspend::{Outspend, OutspendQuery, Purpose};
use kestrel_messages::query::{self, Answer, Query};
use kestrel_protocol::{Callee, ProviderId, Service};
use tokio::time::timeout;

use super::Market;
use crate::limits::{VETTING_TIMEOUT, VETTING_WAIT};

impl Market {
    /// Waits only a moment. What takes longer changes the book when it is done.
    pub(super) async fn vet(&self, page: Range<usize>) {
        let lots = self.read(|gossip, ledger, now| match ledger.is_synced() {
            true => gossip.take_unvetted(page, ledger.block().height, now),
            false => Vec::new(),
        });
        let lots = lots.await;
        if !lots.is_empty() {
            let _ = timeout(VETTING_WAIT, tokio::spawn(self.clone().consult(lots))).await;
        }
    }

    async fn consult(self, mut lots: Vec<(OutPoint, TxOut)>) {
        let providers = self.0.handle.roster().providers.len();
        let draw = crate::platform::random().map_or(0, usize::from_le_bytes);
        let Some(first) = draw.checked_rem(providers) else { return };
        for asked in [first..first + 1, 0..providers] {
            if lots.is_empty() {
                break;
            }
            let answers = join_all(asked.map(|id| self.outspends(id as ProviderId, &lots))).await;
            let answers: Vec<_> = answers.into_iter().flatten().collect();
            let undecided = self.read(move |gossip, ledger, _| {
                gossip.vet(lots, &answers, providers, ledger.block().height)
            });
            lots = undecided.await;
        }
        // Calls that wait for a change read the book again.
        self.0.standing.send_modify(|_| {});
    }

    async fn outspends(
        &self,
        provider: ProviderId,
        lots: &[(OutPoint, TxOut)],
    ) -> Option<Vec<Outspend>> {
        let query = OutspendQuery { outputs: lots.to_vec(), purpose: Purpose::Book };
        let body = query::encode(&Query::Outspends(query)).into();
        let call = self.0.handle.ask(Callee::Provider(provider), Service::Wallet, body);
        match query::decode(&timeout(VETTING_TIMEOUT, call).await.ok()??)? {
            Answer::Outspends(answer) => Some(answer.outputs),
            _ => None,
        }
    }
}
