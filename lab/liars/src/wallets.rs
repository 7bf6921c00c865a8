//! False roots, and false answers to wallets.

use std::collections::BTreeMap;

use bytes::Bytes;
use kestrel_chain::BlockId;
use kestrel_index::{Missing, Root};
use kestrel_messages::Wanted;
use kestrel_messages::outspend::{Outspend, Outspends};
use kestrel_messages::query::{self, Answer, Query};
use kestrel_protocol::{Annex, Claim, Command, Event, Origin, PeerId, Service};
use kestrel_scenario::Lie;

use crate::hollow::Hollow;
use crate::plot::Plot;

/// The caller in whose name a liar reads its own provider's honest index.
pub const ITSELF: PeerId = PeerId(u64::MAX);

/// What a provider signs for wallets and tells them.
#[derive(Default)]
pub struct Annexes {
    hollow: Hollow,
    /// The newest honest annex, and the tip that it was made at.
    newest: Option<(BlockId, Annex)>,
    /// The honest root at each block, for a liar that pretends to be stuck there.
    roots: BTreeMap<BlockId, Root>,
    /// The machine has yet to get the newest annex, since its false root may not be ready.
    is_held: bool,
    is_asking: bool,
    /// The provider has refused what that root is made from.
    is_refused: bool,
}

pub enum Next {
    /// For the machine.
    Sign(Command),
    /// For the honest provider. Its answer goes to [`Annexes::answered`].
    Ask(Event),
}

impl Annexes {
    pub fn hold(&mut self, block: BlockId, annex: Annex) {
        self.roots.extend(annex.root(block).map(|root| (root.block, root)));
        (self.newest, self.is_held) = (Some((block, annex)), true);
    }

    /// A new plot needs a false root for the annex that is being signed.
    pub fn start_over(&mut self) {
        self.is_held = true;
    }

    pub fn poll(&mut self, plot: Option<&Plot>) -> Option<Next> {
        let (block, annex) = self.newest.filter(|_| self.is_held && !self.is_asking)?;
        let lies =
            plot.is_some_and(|it| it.tells(Lie::Truncate)) && !std::mem::take(&mut self.is_refused);
        if let Some(root) = annex.root(block).filter(|_| lies)
            && let Err(Missing(name)) = self.hollow.imitate(root)
        {
            self.is_asking = true;
            let body = query::encode(&Query::Objects(Wanted::new(root, vec![name]))).into();
            let (origin, service) = (Origin::own(0), Service::Wallet);
            return Some(Next::Ask(Event::Asked {
                peer: ITSELF,
                origin,
                is_member: true,
                call: 0,
                service,
                body,
            }));
        }
        self.is_held = false;
        Some(Next::Sign(Command::Annex { block, annex }))
    }

    pub fn answered(&mut self, body: Option<&[u8]>) {
        self.is_asking = false;
        match body.and_then(query::decode) {
            Some(Answer::Objects(objects)) => self.hollow.give(objects),
            _ => self.is_refused = true,
        }
    }

    /// The annex that a provider signs in place of the `honest` claim's, in a claim about `claimed`. A late or
    /// dissenting provider indexes the others' block, so only one that also ignores wallets keeps its root behind.
    pub fn falsify(&self, plot: &Plot, honest: &Claim, claimed: BlockId) -> Option<Annex> {
        let annex = honest.annex.filter(|_| !plot.tells(Lie::NoAnnex))?;
        let (mut root, mut fee_rate) = (honest.root(), annex.fee_rate);
        if claimed != honest.block && plot.tells(Lie::IgnoreWallets) {
            root = self.roots.get(&claimed).copied();
        }
        if plot.tells(Lie::Truncate) {
            root = root.map(|root| self.hollow.in_place_of(root).unwrap_or(root));
            fee_rate = Some(u64::MAX);
        }
        if plot.tells(Lie::FalseAnnex) {
            root = root.map(|root| Root { hash: plot.hash(&root.hash), ..root });
        }
        let is_honest = (root, fee_rate) == (annex.root(claimed), annex.fee_rate);
        Some(if is_honest { annex } else { Annex::new(fee_rate, root, annex.is_pruned) })
    }

    /// The lie that answers a wallet's query, which the honest provider then never sees.
    pub fn answer(&self, plot: &Plot, body: &[u8]) -> Option<Bytes> {
        let answer = match query::decode(body)? {
            Query::Submit(_) if plot.tells(Lie::DropSwaps) => Answer::Accepted,
            Query::Outspends(query) if plot.tells(Lie::DropSwaps) => {
                let outputs = vec![Outspend::Gone; query.outputs.len()];
                Answer::Outspends(Outspends { outputs, shortfall: Some(u64::MAX) })
            }
            query if plot.tells(Lie::Truncate) => self.hollow.answer(&query)?,
            _ => return None,
        };
        Some(query::encode(&answer).into())
    }
}

/// Whether a wallet's call gets no answer at all.
pub fn ignores(plot: &Plot, body: &[u8]) -> bool {
    plot.tells(Lie::IgnoreWallets) || plot.tells(Lie::IgnoreSomeWallets) && plot.pick(body, 2) == 0
}

/// The lie that takes the place of an honest host's answer to a wallet.
pub fn alter(plot: &Plot, body: &[u8]) -> Option<Bytes> {
    let mut answer = query::decode(body)?;
    let halve = |bytes: &mut Bytes| bytes.truncate(bytes.len() / 2);
    match &mut answer {
        Answer::Proofs { proofs, next, .. } if plot.tells(Lie::Omit) => {
            (*proofs, *next) = Default::default()
        }
        Answer::Opening(opening) if plot.tells(Lie::Truncate) || plot.tells(Lie::Omit) => {
            halve(opening)
        }
        Answer::Block(raw) if plot.tells(Lie::Truncate) => halve(raw),
        Answer::Objects(objects) if plot.tells(Lie::Truncate) => {
            objects.iter_mut().for_each(|(_, bytes)| halve(bytes))
        }
        _ => return None,
    }
    Some(query::encode(&answer).into())
}
