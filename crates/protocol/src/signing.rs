//! Joins a provider's signer to the rest of the machine.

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

    pub(crate) fn drop_silent_source(&mut self) {
        self.sign(Signer::silent_source).flatten().into_iter().for_each(|id| self.close(id));
    }

    /// Signs if there is news or a heartbeat is due, and gives a provider's reason.
    pub(crate) fn review_source(&mut self) -> Reason {
        self.drop_silent_source();
        self.sign(Signer::review).unwrap_or(Reason::NoFullNode)
    }
}
