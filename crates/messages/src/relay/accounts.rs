//! Bounds the bytes that others can make a relay send and fetch.

use std::collections::BTreeMap;
use std::time::Duration;

use crate::ProviderKey;
use crate::limits::{
    CALLER_FETCHES, CALLER_UPLOAD, JUDGED_PEAKS, OLD_FETCHES, Rate, SIGNER_FETCHES,
};

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum Account {
    /// What the relay sends to one origin.
    Upload(u64),
    /// What it fetches of the newest blocks. Only a provider can make that much, by signing ever new roots.
    Signer(ProviderKey),
    /// The same for whole blocks, with which a stranger could otherwise spend an honest provider's budget.
    Blocks(ProviderKey),
    /// What it fetches of older blocks for one origin, and for all together.
    Caller(u64),
    Callers,
    /// Whole blocks count apart from that, since one provider can make every wallet want them.
    OldBlocks,
    /// The peaks of one provider's roots that the node judges.
    Judged(ProviderKey),
}

impl Account {
    fn rate(self) -> Rate {
        match self {
            Self::Upload(_) => CALLER_UPLOAD,
            Self::Signer(_) | Self::Blocks(_) => SIGNER_FETCHES,
            Self::Caller(_) => CALLER_FETCHES,
            Self::Callers | Self::OldBlocks => OLD_FETCHES,
            Self::Judged(_) => JUDGED_PEAKS,
        }
    }
}

/// When each account will have paid off all that it was charged. Sizes are known only afterwards, so an
/// account may overdraw by what is under way.
#[derive(Default)]
pub(super) struct Accounts(BTreeMap<Account, Duration>);

impl Accounts {
    pub fn has_credit(&self, account: Account, now: Duration) -> bool {
        self.credit_at(account) <= now
    }

    pub fn credit_at(&self, account: Account) -> Duration {
        let (rate, paid_at) = (account.rate(), self.0.get(&account).copied().unwrap_or_default());
        paid_at.saturating_sub(rate.time_for(rate.burst))
    }

    pub fn charge(&mut self, account: Account, bytes: usize, now: Duration) {
        let paid_at = self.0.entry(account).or_default();
        *paid_at = now.max(*paid_at) + account.rate().time_for(bytes);
    }

    pub fn forget_paid(&mut self, now: Duration) {
        self.0.retain(|_, paid_at| *paid_at > now);
    }
}
