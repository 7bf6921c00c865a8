//! Hides from a trader the offers that can't be taken, where no proof of that fits the book.
//!
//! The node asks only while a trader looks. One provider that stands by an offer is enough to show it,
//! as it is to take it. So the node asks one provider first, and all of them only about what that one
//! speaks against. Orders don't go by the outcome.

mod outputs;
mod taken;

use std::ops::Range;
use std::time::Duration;

use kestrel_protocol::{ProviderId, Service};
use kestrel_wallet::Ledger;

use self::outputs::{Lot, Outputs};
use self::taken::Taken;
use crate::{Gossip, Row};

#[derive(Default)]
pub(crate) struct Vetting {
    outputs: Outputs,
    taken: Taken,
}

impl Vetting {
    pub fn hides(&self, row: &Row<'_>) -> bool {
        self.taken.hides(row) || self.outputs.hides(row)
    }
}

/// One question to some providers. A driver makes its [calls](Inquiry::calls), and gives the answers
/// that come within [`VETTING_TIMEOUT`](crate::limits::VETTING_TIMEOUT) to [`Gossip::conclude`].
pub struct Inquiry {
    topic: Topic,
    /// The one provider to ask. None means all.
    only: Option<ProviderId>,
    providers: usize,
}

enum Topic {
    Outputs(Vec<Lot>),
    /// It matters up to this many rows from the best.
    Taken {
        salt: u64,
        depth: usize,
    },
}

impl Inquiry {
    pub fn calls(&self) -> impl Iterator<Item = (ProviderId, Service, Vec<u8>)> + use<> {
        let (service, body) = match &self.topic {
            Topic::Outputs(lots) => (Service::Wallet, outputs::question(lots)),
            Topic::Taken { salt, .. } => (Service::Market, taken::question(*salt)),
        };
        let asked = self.only.map_or(0..self.providers as ProviderId, |only| only..only + 1);
        asked.map(move |provider| (provider, service, body.clone()))
    }
}

impl Gossip {
    /// What is due to be asked for a trader who looks at `page`. `seed` must be random.
    pub fn vet(
        &mut self,
        page: Range<usize>,
        (providers, seed): (usize, u64),
        ledger: &dyn Ledger,
        now: Duration,
    ) -> Vec<Inquiry> {
        if providers == 0 || !ledger.is_synced() {
            return Vec::new();
        }
        let (height, depth) = (ledger.block().height, page.end);
        let taken =
            self.is_due_to_ask_taken(height, now).then_some(Topic::Taken { salt: seed, depth });
        let lots = Some(self.take_unvetted(page, height, now)).filter(|lots| !lots.is_empty());
        let only = Some((seed % providers as u64) as ProviderId);
        let topics = taken.into_iter().chain(lots.map(Topic::Outputs));
        topics.map(|topic| Inquiry { topic, only, providers }).collect()
    }

    /// Takes the answers to an inquiry, and gives the one that follows from them.
    pub fn conclude(
        &mut self,
        Inquiry { topic, only, providers }: Inquiry,
        answers: &[Vec<u8>],
        height: u32,
        now: Duration,
    ) -> Option<Inquiry> {
        let topic = match topic {
            Topic::Outputs(lots) => {
                let undecided = self.weigh_outputs(lots, answers, providers, height);
                (!undecided.is_empty()).then_some(Topic::Outputs(undecided))
            }
            Topic::Taken { salt, depth } => {
                self.weigh_taken((salt, depth), answers, providers, height, now).then_some(topic)
            }
        };
        only.and(topic).map(|topic| Inquiry { topic, only: None, providers })
    }
}
