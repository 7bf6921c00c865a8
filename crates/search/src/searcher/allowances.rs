//! What each provider has made the search fetch.
//!
//! Who pays for a call is settled when it is made, so no provider escapes by signing another root. An allowance
//! bars only further calls, so an answer that has been paid for is always used.

use std::collections::BTreeMap;
use std::time::Duration;

use kestrel_index::Root;
use kestrel_messages::Waste;

use super::turn::Turn;
use crate::ProviderKey;
use crate::limits::{LEAST_FETCH_BYTES, ROOT_ALLOWANCE, WIDE_WALLET_ALLOWANCES};

#[derive(Default)]
pub(super) struct Allowances(BTreeMap<ProviderKey, Account>);

#[derive(Default)]
struct Account {
    /// When all that it was charged will have been paid off.
    paid_at: Duration,
    /// The most that its open calls may still cost it.
    reserved: usize,
    waste: Waste,
}

/// What an open call has set aside of some providers' allowances. It must be released when the call ends.
#[derive(Clone, Default)]
pub(super) struct Reserve {
    pub payers: Vec<ProviderKey>,
    share: usize,
}

fn time_for(bytes: usize) -> Duration {
    Duration::from_secs(bytes as u64) / ROOT_ALLOWANCE.1
}

fn burst() -> Duration {
    time_for(ROOT_ALLOWANCE.0 as usize)
}

impl Allowances {
    /// Nothing is fetched at its cost until then.
    pub fn rests_until(&self, provider: &ProviderKey) -> Duration {
        self.0.get(provider).map_or(Duration::ZERO, |it| it.paid_at.saturating_sub(burst()))
    }

    pub fn has_credit(&self, provider: &ProviderKey, now: Duration) -> bool {
        self.0
            .get(provider)
            .is_none_or(|it| it.paid_at.max(now) + time_for(it.reserved) <= now + burst())
    }

    /// Who pays for a call under `root`. None if none of its signers can. A release vouches for its pin.
    pub fn payers(&self, root: Root, turn: &Turn) -> Option<Vec<ProviderKey>> {
        if turn.situation.pin == Some(root) {
            return Some(Vec::new());
        }
        let signers = turn.providers().filter(|it| it.roots.contains(&root)).map(|it| it.key);
        let payers = Vec::from_iter(signers.filter(|key| self.has_credit(key, turn.now)));
        (!payers.is_empty()).then_some(payers)
    }

    pub fn reserve(&mut self, payers: Vec<ProviderKey>, bytes: usize) -> Reserve {
        let share = bytes / payers.len().max(1);
        payers.iter().for_each(|key| self.0.entry(*key).or_default().reserved += share);
        Reserve { payers, share }
    }

    pub fn release(&mut self, reserve: &Reserve) {
        for key in &reserve.payers {
            self.0.entry(*key).and_modify(|it| it.reserved -= reserve.share);
        }
    }

    pub fn charge(&mut self, payers: &[ProviderKey], bytes: usize, turn: &Turn) {
        let allowances = if turn.wallet.is_wide() { WIDE_WALLET_ALLOWANCES } else { 1 };
        let share = bytes.max(LEAST_FETCH_BYTES) / payers.len().max(1) / allowances;
        for key in payers {
            let paid_at = &mut self.0.entry(*key).or_default().paid_at;
            *paid_at = turn.now.max(*paid_at) + time_for(share);
        }
    }

    /// Notes bytes that no honest provider would have sent.
    pub fn wasted(&mut self, sender: ProviderKey, bytes: usize, now: Duration) {
        self.0.entry(sender).or_default().waste.add(bytes, now);
    }

    /// Whether it has sent so many of those that it is not called.
    pub fn is_shunned(&self, provider: &ProviderKey, now: Duration) -> bool {
        self.0.get(provider).is_some_and(|it| now < it.waste.rests_until())
    }
}
