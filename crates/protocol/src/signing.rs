//! Joins a provider's signer to the rest of the machine.

use std::time::Duration;

use crate::net::downlink::Downlink;
use crate::signer::{Context, Signer};
use crate::{Machine, Reason};

impl Machine {
    /// Gives the signer an input, and sends what it has signed for everyone. `None` on a lite node.
    pub(crate) fn sign<T>(
        &mut self,
        input: impl FnOnce(&mut Signer, &mut Context) -> T,
    ) -> Option<T> {
        let signer = self.signer.as_mut()?;
        let mut context = Context {
            out: &mut self.out,
            network: self.rules.network,
            tree: &self.tree,
            target: &self.target,
            replay: &mut self.replay,
            check: &mut self.check,
            downlink: &self.downlink,
            census: &self.census,
            source: signer.source.and_then(|id| Some(&self.peers.get(&id)?.headers)),
            alarm: &mut self.alarms.review,
        };
        let result = input(signer, &mut context);
        if let Some(statement) = signer.poll_statement() {
            self.check.on_own_statement(self.out.now, statement.clone());
            self.gossip.on_own_statement(&mut self.out, &self.peers, statement);
        }
        Some(result)
    }

    /// A caller or an asker has sent so many bytes.
    pub(crate) fn count_inflow(&mut self, bytes: u64) {
        self.note_downlink(|downlink, now| downlink.count(now, bytes));
    }

    pub(crate) fn note_downlink(&mut self, note: impl FnOnce(&mut Downlink, Duration)) {
        let (now, was_busy) = (self.out.now, self.downlink.is_busy(self.out.now));
        note(&mut self.downlink, now);
        if self.signer.is_some() && !was_busy && self.downlink.is_busy(now) {
            self.alarms.review.ring();
        }
    }

    pub(crate) fn drop_silent_source(&mut self) {
        self.sign(Signer::silent_source).flatten().into_iter().for_each(|id| self.close(id));
    }

    /// Signs if there is news or a heartbeat is due, and gives a provider's reason.
    pub(crate) fn review_source(&mut self) -> Reason {
        self.drop_silent_source();
        self.sign(Signer::review).unwrap_or(Reason::NoFullNode)
    }
}
