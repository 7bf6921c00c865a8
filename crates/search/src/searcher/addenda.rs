//! Gets the digest of a provider whose statements lack the tip. The swarm asks for it, since a
//! visit from every wallet would bury a provider that is already late.

use std::collections::BTreeMap;

use kestrel_chain::BlockId;

use super::calls::{Calls, Purpose};
use crate::query::{Answer, Query};
use crate::{Annex, ProviderKey};

/// The newest question about each provider: its block, its request, and what has come of it.
#[derive(Default)]
pub(super) struct Addenda(BTreeMap<ProviderKey, (BlockId, u64, Reply)>);

#[derive(Clone, Copy)]
pub(super) enum Reply {
    Coming,
    /// The node's own relaying has checked the signature.
    Annex(Annex),
    /// The provider lacks the block, or is silent, or a relay says so falsely. Totals go on waiting.
    Nothing,
    /// There is no swarm to ask.
    Failed,
}

impl Addenda {
    /// Asks unless that has been done.
    pub fn ask(&mut self, provider: ProviderKey, block: BlockId, calls: &mut Calls<Purpose>) {
        if self.0.get(&provider).is_none_or(|it| it.0 != block) {
            let request = calls.ask_swarm(Query::Addendum { provider, block });
            self.0.insert(provider, (block, request, Reply::Coming));
        }
    }

    /// [Asks](Self::ask), and gives the reply so far. After [`Reply::Nothing`], the next call asks again.
    pub fn fetch(
        &mut self,
        provider: ProviderKey,
        block: BlockId,
        calls: &mut Calls<Purpose>,
    ) -> Reply {
        self.ask(provider, block, calls);
        let (.., reply) = self.0[&provider];
        if matches!(reply, Reply::Nothing) {
            self.0.remove(&provider);
        }
        reply
    }

    /// Takes the answer to one of its own requests, and ignores any other.
    pub fn answer(&mut self, request: u64, answer: Option<&Answer>) {
        for (block, _, reply) in self.0.values_mut().filter(|it| it.1 == request) {
            *reply = match answer {
                Some(Answer::Addendum(Some(it))) => {
                    Reply::Annex(Annex { block: *block, digest: it.digest })
                }
                Some(Answer::Addendum(None)) => Reply::Nothing,
                _ => Reply::Failed,
            };
        }
    }
}
