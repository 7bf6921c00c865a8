//! The families of random scenarios. Each spends its seeds on one kind of trouble.

use std::str::FromStr;

use kestrel_protocol::PROOFS_BY_DEFAULT;
use kestrel_scenario::Timeline;
use rand_chacha::ChaCha8Rng;

use super::storm::Storm;
use super::{
    crowds, deposits, forgers, general, markets, providers, releases, runs, shares, wallets,
};
use crate::{Proofs, Stores};

/// Which faults a seed is spent on.
#[derive(Clone, Copy)]
pub struct Mix {
    pub name: &'static str,
    /// Adapts the seed's fleet and world.
    pub(super) shape: fn(&mut Timeline, &mut ChaCha8Rng) -> Tuning,
    /// Adds the steps.
    pub(super) plan: fn(&mut Storm),
}

/// What a family asks of the model.
pub(super) struct Tuning {
    pub stores: Stores,
    pub provider_places: Option<usize>,
    /// Whether jobs may take so long that no short limit on a wait would be fair.
    pub may_be_erratic: bool,
    pub proofs: Proofs,
    pub stocked: bool,
    /// A lite node's disk space for history, if it is not to be drawn.
    pub history_bytes: Option<u64>,
}

impl Tuning {
    pub const USUAL: Self = Self {
        stores: Stores::Own,
        provider_places: None,
        may_be_erratic: true,
        proofs: if PROOFS_BY_DEFAULT { Proofs::Tiny } else { Proofs::Off },
        stocked: true,
        history_bytes: None,
    };
    pub const STEADY: Self = Self { may_be_erratic: false, ..Self::USUAL };
}

impl Mix {
    pub const BROAD: Self = general::BROAD;
    pub const CONTESTED: Self = general::CONTESTED;
    pub const SWARM: Self = general::SWARM;

    pub const ALL: &[Self] = &[
        Self::BROAD,
        Self::CONTESTED,
        Self::SWARM,
        providers::BABBLE,
        providers::LONE_BABBLER,
        providers::LAGGARDS,
        providers::FROZEN,
        providers::LONG_LEAD,
        providers::SILENCED,
        providers::FAILING_RPC,
        crowds::CROWD,
        releases::RELEASES,
        wallets::COPIES,
        wallets::OLD_FOLDERS,
        general::HOMES,
        general::INTRODUCERS,
        deposits::DEPOSITS,
        markets::MARKET,
        runs::RUNS,
        runs::NAMES,
        forgers::FORGERS,
        forgers::DISPUTERS,
        shares::SHARES,
    ];

    /// The command that plays one seed.
    pub fn command(self, seed: u64) -> String {
        format!("kestrel lab faults --family {} --seed {seed}", self.name)
    }
}

impl FromStr for Mix {
    type Err = String;

    fn from_str(name: &str) -> Result<Self, String> {
        Self::ALL.iter().copied().find(|mix| mix.name == name).ok_or_else(|| {
            let names: Vec<_> = Self::ALL.iter().map(|mix| mix.name).collect();
            format!("there is no family `{name}`; there are {}", names.join(", "))
        })
    }
}
