//! What one poll of the searcher works with.

use std::cell::OnceCell;
use std::time::Duration;

use kestrel_chain::Header;
use kestrel_index::Fingerprint;

use crate::proofs::Proofs;
use crate::{Ledger, Provider, ProviderKey, Search, Situation, Subject, Witnesses};

pub(super) struct Turn<'a> {
    pub wallet: &'a mut dyn Subject,
    pub ledger: &'a dyn Ledger,
    pub situation: &'a Situation,
    pub now: Duration,
    /// Whether the wallet stands at a block that the node confirms. Only then does it take in anything.
    pub is_ready: bool,
    /// Whether to ask anything. Each search costs others something, so idle wallets wait.
    pub is_wanted: bool,
    watched: OnceCell<Watched>,
}

struct Watched {
    scripts: Vec<Fingerprint>,
    spends: Vec<(u32, Fingerprint)>,
}

impl<'a> Turn<'a> {
    pub fn new(
        wallet: &'a mut dyn Subject,
        ledger: &'a dyn Ledger,
        situation: &'a Situation,
    ) -> Self {
        let (now, is_ready) = (situation.now, ledger.is_synced() && wallet.is_at(ledger));
        Self { wallet, ledger, situation, now, is_ready, is_wanted: true, watched: OnceCell::new() }
    }

    pub fn progress(&self) -> &Search {
        self.wallet.progress()
    }

    pub fn tip(&self) -> u32 {
        self.ledger.block().height
    }

    /// The height that the search is heading for.
    pub fn goal(&self) -> u32 {
        self.situation.target.max(self.tip())
    }

    pub fn cursor(&self, provider: &ProviderKey) -> u32 {
        self.progress().cursor_once_placed(provider, self.ledger.genesis_height())
    }

    /// The highest block that a provider lets be whole.
    pub fn allowed_by(&self, provider: &ProviderKey, witnesses: &Witnesses) -> u32 {
        witnesses.get(provider).map_or(u32::MAX, |&say| self.progress().allowed_by(provider, say))
    }

    pub fn providers(&self) -> impl Iterator<Item = &'a Provider> + Clone + use<'a> {
        self.situation.providers.iter()
    }

    /// All that the wallet looks for in blocks up to height `last`, and these `spends` too, in order.
    pub fn watched(
        &self,
        last: u32,
        spends: impl Iterator<Item = Fingerprint>,
    ) -> Vec<Fingerprint> {
        let watched = self.watched.get_or_init(|| Watched {
            scripts: self.wallet.watched_scripts(),
            spends: self.wallet.watched_spends(self.is_ready),
        });
        let own = watched.spends.iter().filter(|(from, _)| *from <= last).map(|(_, spend)| *spend);
        let mut spends = Vec::from_iter(own.chain(spends));
        spends.sort_unstable();
        spends.dedup();
        [&watched.scripts[..], &spends].concat()
    }

    pub fn take_in(&mut self, block: (u32, &Header), proofs: Proofs) -> Option<()> {
        self.watch_anew();
        self.wallet.found_under(self.ledger, block, proofs)
    }

    /// Call it after anything that may change what the wallet watches.
    pub fn watch_anew(&mut self) {
        self.watched.take();
    }
}
