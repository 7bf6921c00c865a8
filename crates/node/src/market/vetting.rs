//! Carries the book's [inquiries](Inquiry) to the providers.

use std::ops::Range;

use futures_util::future::join_all;
use kestrel_market::Inquiry;
use kestrel_market::limits::{VETTING_TIMEOUT, VETTING_WAIT};
use kestrel_protocol::Callee;
use tokio::time::timeout;

use super::Market;

impl Market {
    /// Waits only a moment. What takes longer changes the book when it is done.
    pub(super) async fn vet(&self, page: Range<usize>) {
        let providers = self.0.handle.roster().providers.len();
        let seed = crate::platform::random().map_or(0, u64::from_le_bytes);
        let due =
            self.read(move |gossip, ledger, now| gossip.vet(page, (providers, seed), ledger, now));
        if let Some(first) = due.await {
            let _ = timeout(VETTING_WAIT, tokio::spawn(self.clone().consult(first))).await;
        }
    }

    async fn consult(self, first: Inquiry) {
        let (handle, mut next) = (&self.0.handle, Some(first));
        while let Some(inquiry) = next {
            let calls = inquiry.calls().map(|(provider, service, body)| {
                timeout(
                    VETTING_TIMEOUT,
                    handle.ask(Callee::Provider(provider), service, body.into()),
                )
            });
            let answers = join_all(calls).await.into_iter().flatten().flatten();
            let answers = Vec::from_iter(answers.map(Vec::from));
            let concluded = self.read(move |gossip, ledger, _| {
                gossip.conclude(inquiry, &answers, ledger.block().height)
            });
            next = concluded.await;
        }
        // Calls that wait for a change read the book again.
        self.0.standing.send_modify(|_| {});
    }
}
