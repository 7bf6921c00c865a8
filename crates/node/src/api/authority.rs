//! What stands behind a token: whether it is still in force, and its share of the node.
//!
//! A request's headers only say who calls. Its work may come much later, so the [`Call`] goes with
//! that work, and is asked again where the wallet is used.

use std::future::poll_fn;
use std::pin::pin;
use std::sync::Arc;
use std::task::Poll;

use axum::http::StatusCode;
use kestrel_market::{DailyFees, Foreseen, Warrant};
use kestrel_wallet::{Error, Wallet};
use tokio::sync::{OwnedSemaphorePermit, Semaphore, watch};

use super::ApiError;
use super::access::Trade;
use crate::limits::{
    OWNER_WALLET_TASKS, TOKEN_LOOKUPS, TOKEN_ORDERS, TOKEN_REHEARSALS, TOKEN_WALLET_TASKS,
};

const ENDED: &str = "this token has been revoked or replaced";

/// Work that a caller's hanging up does not take back. Each token has a few places for each kind.
#[derive(Clone, Copy)]
pub(crate) enum Lane {
    Wallet,
    /// They take turns, so that each one's fees are in the history before the next is weighed.
    MarketOrders,
    Rehearsals,
    Orders,
    /// Backing off is often urgent, and so waits behind no other order.
    Cancellations,
    Lookups,
}

pub(super) struct Authority {
    pub is_owner: bool,
    has_ended: watch::Sender<bool>,
    /// By [`Lane`].
    places: [Arc<Semaphore>; 6],
}

impl Authority {
    pub fn of_owner() -> Arc<Self> {
        let any = Semaphore::MAX_PERMITS;
        Self::new(true, [OWNER_WALLET_TASKS, any, any, any, any, any])
    }

    pub fn scoped() -> Arc<Self> {
        let places =
            [TOKEN_WALLET_TASKS, 1, TOKEN_REHEARSALS, TOKEN_ORDERS, TOKEN_ORDERS, TOKEN_LOOKUPS];
        Self::new(false, places)
    }

    fn new(is_owner: bool, places: [usize; 6]) -> Arc<Self> {
        let places = places.map(|count| Semaphore::new(count).into());
        Self { is_owner, has_ended: watch::Sender::new(false), places }.into()
    }

    pub fn end(&self) {
        self.has_ended.send_replace(true);
    }

    pub fn has_ended(&self) -> bool {
        *self.has_ended.borrow()
    }

    /// Waiters are woken one after another, but once one has seen the end, any other does at its next poll.
    pub async fn ended(self: Arc<Self>) {
        let mut news = self.has_ended.subscribe();
        let mut news = pin!(news.changed());
        poll_fn(
            |cx| if self.has_ended() { Poll::Ready(()) } else { news.as_mut().poll(cx).map(drop) },
        )
        .await
    }

    pub fn refusal() -> ApiError {
        ApiError::new(StatusCode::UNAUTHORIZED, "bad_token", ENDED)
    }
}

tokio::task_local! {
    static CALL: Call;
}

/// A request that came with a token.
#[derive(Clone)]
pub(super) struct Call {
    pub authority: Arc<Authority>,
    /// What a trade token asks for.
    pub trade: Option<Arc<Trade>>,
}

impl Call {
    /// Makes this the present call for all that `work` does in its own task.
    pub async fn serve<T>(self, work: impl Future<Output = T>) -> T {
        CALL.scope(self, work).await
    }
}

pub(crate) fn is_in_request() -> bool {
    CALL.try_with(|_| ()).is_ok()
}

/// One of the present call's places in a lane. The work keeps it until it is done, whereas a caller
/// that hangs up while it waits for one leaves nothing behind.
#[derive(Default)]
pub(crate) struct Place(Option<(Call, OwnedSemaphorePermit)>);

impl Place {
    /// The node's own work needs none, and never ends for want of authority.
    pub async fn take(lane: Lane) -> Self {
        let Ok(call) = CALL.try_with(Call::clone) else { return Self::default() };
        let permit = call.authority.places[lane as usize].clone().acquire_owned().await;
        Self(Some((call, permit.expect("no lane is ever closed"))))
    }

    pub fn is_in_force(&self) -> bool {
        self.0.as_ref().is_none_or(|(call, _)| !call.authority.has_ended())
    }

    fn trade(&self) -> Option<&Trade> {
        self.0.as_ref()?.0.trade.as_deref()
    }
}

/// Whether the present call's token still holds. The node's own work always does.
pub(super) fn is_in_force() -> bool {
    CALL.try_with(|call| !call.authority.has_ended()).unwrap_or(true)
}

impl Warrant for Place {
    fn require_in_force(&self) -> Result<(), Error> {
        self.is_in_force().then_some(()).ok_or_else(|| Error::NotAllowed(ENDED.into()))
    }

    fn needs_preview(&self) -> bool {
        self.trade().is_some_and(Trade::needs_preview)
    }

    fn admit(&self, wallet: &Wallet, time: u64, order: Foreseen) -> Result<(), Error> {
        self.require_in_force()?;
        self.trade().map_or(Ok(()), |trade| trade.admit(wallet, time, order))
    }

    fn daily_fees(&self) -> Option<DailyFees> {
        self.trade().map(Trade::daily_fees)
    }
}
