//! Base coin and tokens for anyone who asks.

use bitcoin::absolute::LockTime;
use bitcoin::transaction::Version;
use bitcoin::{OutPoint, ScriptBuf, Transaction};
use serde::{Deserialize, Serialize};

use crate::coins::Coin;
use crate::limits::CARRIER_SATS;
use crate::owners::Owners;
use crate::plan;

/// Well above the lowest fee rate that mempools take.
const FEE_SATS_PER_OUTPUT: u64 = 500;

/// One output of a faucet transaction.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Payment {
    /// Who gets it.
    pub script: ScriptBuf,
    /// Base coin. Less than 546 is rounded up, so that the output is not dust.
    #[serde(default)]
    pub sats: u64,
    /// Token units.
    #[serde(default)]
    pub tokens: u64,
}

/// Why a faucet can't pay.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum FaucetError {
    #[error("the faucet holds only {sats} satoshis and {tokens} token units")]
    Empty { sats: u64, tokens: u64 },
    #[error("the script of payment {0} can't hold tokens")]
    NotAnOwner(usize),
}

/// One coin, spent again and again: each payment must be mined after the one before.
#[derive(Clone, Debug)]
pub struct Faucet {
    pub(crate) coin: Coin,
    pub(crate) owners: Owners,
    pub(crate) mark: u8,
}

impl Faucet {
    /// The output that its next payment spends.
    pub fn outpoint(&self) -> OutPoint {
        self.coin.outpoint
    }

    /// A transaction whose first outputs are the payments, in order.
    pub fn pay(&mut self, payments: &[Payment]) -> Result<Transaction, FaucetError> {
        let unfit = |payment: &Payment| {
            payment.tokens > 0
                && kestrel_ledger::Owner::from_script(payment.script.as_bytes()).is_none()
        };
        if let Some(index) = payments.iter().position(unfit) {
            return Err(FaucetError::NotAnOwner(index));
        }
        let sats_of = |payment: &Payment| payment.sats.max(CARRIER_SATS);
        let fee = FEE_SATS_PER_OUTPUT * (payments.len() as u64 + 2);
        let Coin { owner, sats, tokens, outpoint } = self.coin;
        let empty = FaucetError::Empty { sats, tokens };
        let sats = payments.iter().map(sats_of).chain([fee]).try_fold(sats, u64::checked_sub);
        let tokens =
            payments.iter().map(|payment| payment.tokens).try_fold(tokens, u64::checked_sub);
        let (Some(sats @ CARRIER_SATS..), Some(tokens @ 1..)) = (sats, tokens) else {
            return Err(empty);
        };

        let outputs =
            payments.iter().map(|payment| plan::pay(payment.script.clone(), sats_of(payment)));
        let mut transaction = Transaction {
            version: Version::TWO,
            lock_time: LockTime::ZERO,
            input: vec![plan::spend(outpoint, &self.owners, owner)],
            output: outputs.chain([plan::pay(self.owners.script(owner), sats)]).collect(),
        };
        let amounts = plan::amounts(payments.iter().map(|payment| payment.tokens).chain([tokens]));
        let txid = plan::stamp(&mut transaction, &plan::transfer(amounts), self.mark);
        let outpoint = OutPoint::new(txid, payments.len() as u32);
        self.coin = Coin { outpoint, owner, sats, tokens };
        Ok(transaction)
    }
}
