//! Puts what the machine knows into the terms of the wallet's search and of a relay's service to wallets.

use std::time::Duration;

use kestrel_protocol::{Callee, Frontier, PeerId, ProviderId, ProviderReport, Standing};
use kestrel_wallet::commitment::Commitment;
use kestrel_wallet::searcher::{self, Provider, Recipient};
use kestrel_wallet::{Annex, ProviderKey, relay};

/// The machine's frontier at one instant, with the roster's keys in the order of its provider ids.
pub struct Outlook<'a> {
    pub now: Duration,
    pub roster: &'a [ProviderKey],
    pub frontier: &'a Frontier,
}

impl Outlook<'_> {
    fn annex(&self, provider: usize) -> Option<(Annex, kestrel_protocol::Annex)> {
        let (block, annex) = (*self.frontier.annexes.get(provider)?)?;
        Some((Annex { block, digest: annex.digest }, annex))
    }

    pub fn for_search(
        &self,
        reports: &[ProviderReport],
        attended_at: Duration,
        online_since: Duration,
        is_metered: bool,
    ) -> searcher::Situation {
        let provider =
            |(id, (&key, report)): (usize, (&ProviderKey, &ProviderReport))| {
                let (annex, signed) = self.annex(id).unzip();
                Provider {
                    key,
                    is_blamed: report.standing == Standing::Blamed,
                    presence: report.presence,
                    heard_at: report.heard_at,
                    seems_dead: report.seems_dead,
                    annex,
                    fee_rate: signed.and_then(|it| it.fee_rate),
                    commitment: signed
                        .and_then(|it| it.index)
                        .map(|(first, last, hash)| Commitment { first, last, hash }),
                    stuck_at: report.stuck_at,
                    signs_annex: report.signs_annex || annex.is_some(),
                    is_replaying: report.replaying,
                }
            };
        let (target, fork_height) = (self.frontier.target.id(), self.frontier.fork_height);
        searcher::Situation {
            now: self.now,
            attended_at,
            online_since,
            is_metered,
            target: target.height,
            providers: self.roster.iter().zip(reports).enumerate().map(provider).collect(),
            next: Some((target, fork_height)),
        }
    }

    pub fn for_relaying(&self) -> relay::Situation {
        let annex = |(id, key): (usize, &ProviderKey)| Some((*key, self.annex(id)?.0));
        let source = |callee: &Callee| match *callee {
            Callee::Peer(PeerId(peer)) => Some(Recipient::Relay(peer)),
            Callee::Provider(id) => {
                self.roster.get(usize::from(id)).copied().map(Recipient::Provider)
            }
            Callee::Relay(_) => None,
        };
        let target = &self.frontier.target;
        let waypoints = relay::waypoints(target.height());
        relay::Situation {
            now: self.now,
            target: target.height(),
            shown: self.frontier.fork_height,
            tips: [target.id(), self.frontier.shown],
            waypoints: waypoints.filter_map(|height| Some(target.ancestor(height)?.id())).collect(),
            network: self.frontier.network,
            roster: self.roster.to_vec(),
            annexes: self.roster.iter().enumerate().filter_map(annex).collect(),
            sources: self.frontier.sources.iter().filter_map(source).collect(),
        }
    }
}

/// Whom the machine calls for a request. None for the node's own service, and for a provider that
/// has left the roster.
pub fn callee(to: Recipient, roster: &[ProviderKey]) -> Option<Callee> {
    match to {
        Recipient::Swarm => None,
        Recipient::Relay(peer) => Some(Callee::Peer(PeerId(peer))),
        Recipient::Provider(key) => {
            Some(Callee::Provider(roster.iter().position(|it| *it == key)? as ProviderId))
        }
    }
}
