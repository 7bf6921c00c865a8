//! Sends the requests of the wallet's fetchers, and tells them what has become of each.

use kestrel_wallet::query::{Answer, Request};
use tokio::sync::mpsc;

use super::Purse;
use crate::calls::Calls;

pub(super) enum News {
    Late,
    /// None if the call has failed.
    Ended(Option<Answer>),
}

/// Dropping it withdraws those that are open.
pub(super) struct Requests {
    purse: Purse,
    calls: Calls<Answer>,
    late: (mpsc::UnboundedSender<u64>, mpsc::UnboundedReceiver<u64>),
}

impl Requests {
    pub fn new(purse: &Purse) -> Self {
        Self { purse: purse.clone(), calls: Calls::default(), late: mpsc::unbounded_channel() }
    }

    pub fn send(&mut self, request: Request) {
        let (purse, late, id) = (self.purse.clone(), self.late.0.clone(), request.id);
        self.calls.spawn(id, async move { purse.send(request, || _ = late.send(id)).await });
    }

    pub fn withdraw(&mut self, id: u64) {
        self.calls.withdraw(id);
    }

    /// Waits for news, and gives it by the requests' numbers. It loses none if it is cancelled.
    pub async fn news(&mut self) -> Vec<(u64, News)> {
        let mut late = Vec::new();
        // An answer that is already here spares a further call.
        tokio::select! {
            biased;
            ended = self.calls.ended() => {
                ended.into_iter().map(|(id, answer)| (id, News::Ended(answer))).collect()
            }
            _ = self.late.1.recv_many(&mut late, usize::MAX) => {
                late.into_iter().map(|id| (id, News::Late)).collect()
            }
        }
    }
}
