//! A provider that comes back calls the monitors, so that they need not wait for their next turn.
//! So does one that is swamped, since their calls may get no reply while some nodes' do.

use std::time::Duration;

use crate::Machine;
use crate::limits::COMEBACK_GAP;

#[derive(Default)]
pub(crate) struct Comeback {
    /// When the provider last signed for everyone. A gap shows that it or its full node was down.
    signed_at: Option<Duration>,
    /// When it last heard another provider. A gap shows that its line was down.
    heard_at: Option<Duration>,
    /// The end of the last spell of ignoring callers that a call has made up for.
    swamped_until: Duration,
}

fn ends_gap(last: &mut Option<Duration>, newest: Option<Duration>) -> bool {
    let is_after_gap = newest > last.map(|last| last + COMEBACK_GAP);
    *last = newest.max(*last);
    is_after_gap
}

impl Machine {
    /// Runs with the review.
    pub(crate) fn announce_comeback(&mut self) {
        let (Some(signer), roster) = (&self.signer, &self.check.roster) else { return };
        let own = &roster[signer.id];
        let (has_signed, until) =
            (Some(own.news_at) > self.comeback.signed_at, self.door.swamped_until());
        let was_swamped =
            has_signed && std::mem::replace(&mut self.comeback.swamped_until, until) < until;
        if own.latest.is_some()
            && ends_gap(&mut self.comeback.signed_at, Some(own.news_at))
                | ends_gap(&mut self.comeback.heard_at, roster.last_signed())
                | was_swamped
        {
            self.call_monitors();
        }
    }
}
