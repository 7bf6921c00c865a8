//! What the node makes sure of before it signs a trade or lists a price.

use bytes::Bytes;
use futures_util::future::join_all;
use kestrel_market::limits::VETTING_TIMEOUT;
use kestrel_market::message::{Call, decode, encode};
use kestrel_market::{BestRows, Clearance, Wait};
use kestrel_protocol::{Callee, Service};
use kestrel_wallet::{Error, Order, Relisting, Terms};
use tokio::time::{sleep, timeout};

use super::Market;
use crate::api::ApiError;
use crate::limits::{BOOK_PAGE, HEARING_TIMEOUT};

impl Market {
    /// Waits for all that one of the wallet's orders needs before it is previewed or signed.
    pub(super) async fn clear(&self, order: Order, allows_crossing: bool) -> Clearance {
        let mut clearance = Clearance::new(order, allows_crossing, self.0.purse.run());
        while let Some(wait) = clearance.next_wait() {
            match wait {
                Wait::Search => self.0.purse.let_search_catch_up().await,
                Wait::Clocks => self.compare_clocks().await,
                Wait::Book(terms) => {
                    let rows = self.best_rows(&[terms]).await;
                    clearance.on_rows(rows, self.0.handle.view().is_synced(), self.now().elapsed);
                }
                Wait::Pause(pause) => sleep(pause).await,
                Wait::Provider if self.hear_provider().await.is_ok() => clearance.on_provider(),
                Wait::Provider => {}
            }
        }
        clearance
    }

    /// Refuses unless a current provider signs a new statement. An order that trades with the book asks
    /// providers about each of its steps, which serves as well.
    pub(super) async fn hear_provider(&self) -> Result<(), ApiError> {
        let handle = &self.0.handle;
        let has_ended = timeout(HEARING_TIMEOUT, handle.hear_provider()).await.is_ok();
        let is_heard = has_ended && handle.view().is_synced();
        is_heard.then_some(()).ok_or_else(|| self.0.purse.refusal(Error::Unsynced))
    }

    /// Tells the wallet how far this computer's clock is from the nearest provider's. Liars can then
    /// stop no order whose clock is right.
    pub(super) async fn compare_clocks(&self) {
        let handle = &self.0.handle;
        let providers = handle.report().await.map(|report| report.providers).unwrap_or_default();
        let own = handle.unix_time().as_secs() as i64;
        let clocks = providers.iter().filter(|it| it.is_current).filter_map(|it| it.clock);
        let leads = clocks.map(|clock| own.saturating_sub_unsigned(clock.as_secs()));
        let lead = leads.min_by_key(|lead| lead.unsigned_abs()).unwrap_or(0);
        // The order itself reports a wallet that can't be used.
        let _ = self.with_wallet(move |wallet, _, _| wallet.set_clock_lead(lead)).await;
    }

    /// Waits for peers to show the best rows, and asks the providers if none does. So peers that withhold
    /// the book stop no listing.
    pub(super) async fn hear_book(&self) {
        self.look(1).await;
        let handle = &self.0.handle;
        if !handle.view().is_synced() || self.read(|gossip, _, _| gossip.has_heard_book()).await {
            return;
        }
        let answers = self.ask_providers(&Call::Best).await;
        self.edit(move |gossip, ledger, now| {
            let notes = answers.into_iter().filter_map(|body| decode(&body));
            notes.for_each(|note| gossip.take_providers_best(note, ledger, now));
        })
        .await;
    }

    /// The answers that come in time.
    pub(super) async fn ask_providers(&self, call: &Call) -> Vec<Bytes> {
        let handle = &self.0.handle;
        let calls = (0..).take(handle.roster().providers.len()).map(|provider| {
            let body = encode(call).into();
            timeout(VETTING_TIMEOUT, handle.ask(Callee::Provider(provider), Service::Market, body))
        });
        join_all(calls).await.into_iter().flatten().flatten().collect()
    }

    pub(super) async fn rows_at_hand(&self) -> BestRows {
        self.read(|gossip, _, now| BestRows::read(gossip, now)).await
    }

    /// The rows that the prices of `new` listings are compared with.
    pub(super) async fn best_rows(&self, new: &[Terms]) -> BestRows {
        self.hear_book().await;
        let (mut standing, mut deadline) = (self.0.standing.subscribe(), None);
        loop {
            // The order itself reports a wallet that can't be used.
            let _ = self.with_wallet(|wallet, _, gossip| gossip.book_mut().mark_own(wallet)).await;
            let rows = self.rows_at_hand().await;
            // A further block does not prolong the wait.
            let until = rows.settled_by(new).map(|until| *deadline.get_or_insert(until));
            match until.and_then(|until| until.checked_sub(self.now().elapsed)) {
                Some(pause) => _ = timeout(pause, standing.changed()).await,
                None => return rows,
            }
        }
    }

    /// The same for quotes. Providers are asked whether the asks that those would cross are taken.
    pub(super) async fn rows_against(&self, listed: &Relisting) -> BestRows {
        let rows = self.best_rows(&listed.added).await;
        if !rows.has_ask_under(listed) {
            return rows;
        }
        self.vet(0..BOOK_PAGE).await;
        self.rows_at_hand().await
    }
}
