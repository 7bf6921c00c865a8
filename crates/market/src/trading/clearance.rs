//! What a limit order must hear before it lists its rest.

use std::task::{Poll, ready};

use kestrel_protocol::Service;
use kestrel_wallet::Error;

use super::Turn;
use super::provider_poll::ProviderPoll;
use super::unspent::Probe;
use crate::limits::VETTING_TIMEOUT;
use crate::message::{Call, decode, encode};

#[derive(Default)]
pub(super) struct Clearance {
    best_rows: Option<ProviderPoll<()>>,
    probe: Probe,
}

impl Clearance {
    /// A listing has no other side whose coins a provider could vouch for. So it needs an answer of its
    /// own, to show that the node is not cut off.
    pub fn poll(&mut self, turn: &mut Turn) -> Poll<Result<(), Error>> {
        if turn.is_closing {
            return Poll::Ready(Err(Error::Stopping));
        }
        ready!(self.hear_book(turn));
        self.probe.poll(turn).map(|has_answer| has_answer.then_some(()).ok_or(Error::Unsynced))
    }

    /// Asks the providers for the best rows if no peer has shown any. Shortlists won't do, since they
    /// leave out the lots that are larger than the order.
    fn hear_book(&mut self, turn: &mut Turn) -> Poll<()> {
        if self.best_rows.is_none() && turn.gossip.has_heard_book() {
            return Poll::Ready(());
        }
        let providers = self.best_rows.get_or_insert_with(|| {
            ProviderPoll::begin(turn, Service::Market, &encode(&Call::Best), VETTING_TIMEOUT)
        });
        providers.collect(turn, |turn, _, body| {
            decode(body).map(|note| turn.gossip.take_providers_best(note, turn.ledger, turn.now()))
        });
        if providers.is_over(turn) { Poll::Ready(()) } else { Poll::Pending }
    }
}
