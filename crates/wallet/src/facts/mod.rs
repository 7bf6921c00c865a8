//! What the chain, the ledger and the providers have shown, whatever the owner has ordered.

mod amounts;
mod coverage;
mod entries;
mod finality;
mod followed;
mod graph;
mod horizon;
mod legs;
mod lineage;
mod moves;
mod paid;
mod pending;
mod provenance;
mod shapes;
mod tags;
mod totals;
mod verdicts;

pub(crate) use self::amounts::*;
pub(crate) use self::coverage::*;
pub(crate) use self::entries::*;
pub(crate) use self::finality::*;
pub(crate) use self::followed::*;
pub(crate) use self::graph::*;
pub(crate) use self::legs::*;
pub(crate) use self::lineage::*;
pub(crate) use self::moves::*;
pub(crate) use self::pending::*;
pub use self::provenance::*;
pub(crate) use self::shapes::*;
pub(crate) use self::tags::*;
pub(crate) use self::totals::*;
pub(crate) use self::verdicts::*;
use crate::base::{
    FALLBACK_FEE_KVB, FEE_RATE_KVB, MAX_ESTIMATE_KVB, Network, ProviderKey, Result, per_kvb,
};
use crate::keys::Keychain;
use kestrel_search::{OlderFindings, Search};
use std::collections::BTreeMap;

/// Reads transactions and outputs. It knows nothing of items.
#[derive(Clone, Copy)]
pub(crate) struct Facts<'a> {
    pub network: &'a Network,
    pub keys: &'a Keychain,
    pub graph: &'a Graph,
    pub entries: &'a Entries,
    pub provenance: &'a Provenance,
    pub followed: &'a Followed,
    pub finality: &'a Finality,
    pub search: &'a Search,
    pub older: &'a OlderFindings,
    pub verdicts: &'a Verdicts,
    pub fee_rates: &'a BTreeMap<ProviderKey, u64>,
}

impl Facts<'_> {
    /// The rate that a trader named for a virtual byte or else the estimate, for 1,000 virtual bytes.
    pub fn fee_rate(&self, named: Option<f64>) -> Result<u64> {
        named.map_or(Ok(self.fee_estimate()), per_kvb)
    }

    /// The least rate at which a maker completes a swap, unless it names one. Other makers hear the
    /// same providers' estimates, and so ask about the same.
    pub fn usual_least_fee_rate(&self) -> u64 {
        (self.fee_estimate() / 2).max(*FEE_RATE_KVB.start())
    }

    /// The median estimate, within bounds that limit what liars can cost.
    pub fn fee_estimate(&self) -> u64 {
        self.median_fee_rate().min(MAX_ESTIMATE_KVB)
    }

    /// What most providers ask, if that is more than the wallet pays unless its owner names it.
    pub fn rate_beyond_cap(&self) -> Option<u64> {
        Some(self.median_fee_rate()).filter(|rate| *rate > MAX_ESTIMATE_KVB)
    }

    fn median_fee_rate(&self) -> u64 {
        let mut rates: Vec<u64> = self.fee_rates.values().copied().collect();
        rates.sort_unstable();
        let median = rates.get(rates.len() / 2).copied().unwrap_or(FALLBACK_FEE_KVB);
        median.clamp(*FEE_RATE_KVB.start(), *FEE_RATE_KVB.end())
    }
}
