//! The other end of a connection, and the token that it has sent.

use std::collections::BTreeMap;
use std::pin::{Pin, pin};
use std::sync::Arc;

use futures_util::FutureExt;
use futures_util::future::OptionFuture;
use tokio::sync::watch;

use super::authority::Authority;

/// Each request carries it as an extension.
#[derive(Clone, Default)]
pub(super) struct Caller(watch::Sender<Option<Arc<Authority>>>);

impl Caller {
    /// Notes the latest token that it has sent, and gives the one before.
    pub fn hold(&self, authority: Option<Arc<Authority>>) -> Option<Arc<Authority>> {
        self.0.send_replace(authority)
    }

    pub fn is_stranger(&self) -> bool {
        self.0.borrow().is_none()
    }

    fn scoped_token(&self) -> Option<*const Authority> {
        self.0.borrow().as_ref().filter(|it| !it.is_owner).map(Arc::as_ptr)
    }

    /// Serves a connection until its token ends. An event stream is then given its last chunk, if it
    /// takes that at once.
    pub async fn attend<C: Future>(&self, connection: C, wind_up: fn(Pin<&mut C>)) {
        let mut connection = pin!(connection);
        tokio::select! {
            biased;
            () = self.token_ended() => {}
            _ = &mut connection => return,
        }
        wind_up(connection.as_mut());
        connection.now_or_never();
    }

    async fn token_ended(&self) {
        let mut held = self.0.subscribe();
        loop {
            let authority = held.borrow_and_update().clone();
            tokio::select! {
                biased;
                _ = held.changed() => {}
                Some(()) = OptionFuture::from(authority.map(Authority::ended)) => return,
            }
        }
    }
}

/// How scoped tokens share a table of connections.
pub(super) struct Shares {
    pub total: usize,
    /// How many the token with the most has, and the place of its first.
    pub largest: usize,
    pub first_of_largest: usize,
}

impl Shares {
    pub fn of<'a>(callers: impl Iterator<Item = &'a Caller>) -> Option<Self> {
        let mut shares = BTreeMap::new();
        for (place, caller) in callers.enumerate() {
            if let Some(token) = caller.scoped_token() {
                shares.entry(token).or_insert((0, place)).0 += 1;
            }
        }
        let total = shares.values().map(|(count, _)| count).sum();
        let (largest, first_of_largest) = shares.into_values().max()?;
        Some(Self { total, largest, first_of_largest })
    }
}
