//! Puts what the machine knows into the terms of the wallet's search and of a relay's service to wallets.

use std::time::Duration;

use kestrel_protocol::{Annexed, Callee, Frontier, PeerId, ProviderId, ProviderReport, Standing};
use kestrel_wallet::searcher::{self, Provider, Recipient};
use kestrel_wallet::{ProviderKey, relay};

/// The machine's frontier at one instant, with the roster's keys in the order of its provider ids.
pub struct Outlook<'a> {
    pub now: Duration,
    pub roster: &'a [ProviderKey],
    pub frontier: &'a Frontier,
}

impl Outlook<'_> {
    /// It has no pin, of which the machine knows nothing.
    pub fn for_search(
        &self,
        reports: &[ProviderReport],
        attended_at: Duration,
        online_since: Duration,
        is_metered: bool,
    ) -> searcher::Situation {
        let provider = |((&key, report), annexed): ((_, &ProviderReport), &Annexed)| Provider {
            key,
            is_blamed: report.standing == Standing::Blamed,
            presence: report.presence,
            heard_at: report.heard_at,
            seems_dead: report.seems_dead,
            stuck_at: report.stuck_at,
            is_replaying: report.replaying,
            roots: annexed.roots.iter().map(|held| held.root).collect(),
            fee_rate: annexed.fee_rate,
            is_pruned: annexed.is_pruned,
            is_unproved: annexed.is_unproved,
            is_convicted: annexed.is_convicted,
        };
        let providers = self.roster.iter().zip(reports).zip(&self.frontier.annexes);
        searcher::Situation {
            now: self.now,
            full_line_time: self.frontier.full_line_time,
            attended_at,
            online_since,
            is_metered,
            target: self.frontier.target.height(),
            providers: providers.map(provider).collect(),
            pin: None,
            monitors_root: self.frontier.monitors_root,
            relayed_root: self.frontier.relayed_root,
            unanimous_root: self.frontier.unanimous_root,
        }
    }

    /// `floor` is the height at which a whole index begins.
    pub fn for_relaying(&self, is_relay: bool, floor: u32) -> relay::Situation {
        let source = |callee: &Callee| match *callee {
            Callee::Peer(PeerId(peer)) => Some(Recipient::Relay(peer)),
            Callee::Provider(id) => {
                self.roster.get(usize::from(id)).copied().map(Recipient::Provider)
            }
            Callee::Relay(_) => None,
        };
        let Frontier { target, annexes, sources, .. } = self.frontier;
        let signed = |held: &kestrel_protocol::HeldRoot| relay::Signed {
            root: held.root,
            is_on_chain: target.contains(held.root.block),
            via: held.via.map(|PeerId(peer)| Recipient::Relay(peer)),
        };
        let signer = |(&key, annexed): (_, &Annexed)| relay::Signer {
            key,
            is_pruned: annexed.is_pruned,
            roots: annexed.roots.iter().map(signed).collect(),
        };
        relay::Situation {
            now: self.now,
            full_line_time: self.frontier.full_line_time,
            target: target.height(),
            shown: self.frontier.fork_height,
            floor,
            is_relay,
            providers: self.roster.iter().zip(annexes).map(signer).collect(),
            sources: sources.iter().filter_map(source).collect(),
            is_first_upstream: self.frontier.is_first_upstream,
            expects_relay: self.frontier.expects_relay,
            turns: self.frontier.turns,
        }
    }
}

/// The same findings, for the machine.
pub fn findings(found: &relay::Findings, roster: &[ProviderKey]) -> kestrel_protocol::Findings {
    let set = |keys: &[ProviderKey]| {
        (0..).zip(roster).filter(|(_, key)| keys.contains(key)).map(|(id, _)| id).collect()
    };
    kestrel_protocol::Findings {
        doubted: set(&found.doubted),
        convicted: set(&found.convicted),
        faults: kestrel_protocol::IndexFaults {
            unproved: set(&found.unproved),
            lacking: set(&found.lacking),
        },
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
