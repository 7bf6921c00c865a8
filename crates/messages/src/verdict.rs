//! What providers say of a transaction that a wallet has sent them.

use bitcoin::{Amount, Denomination};
use serde::{Deserialize, Serialize};

/// What a refusal tells of the outputs that the transaction spends.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Cause {
    /// The mempool holds a conflicting transaction, and keeps that one.
    Conflict,
    /// The full node has every one of them, and objects to the fee or to the unconfirmed parents.
    Policy,
    /// The full node may lack one of them.
    Other,
    /// The mempool holds a conflicting transaction that the [submission](crate::Submission) did not
    /// name. No fee helps.
    Taken,
}

/// Full nodes make these checks only once they have found every input.
const POLICY_ERRORS: [&str; 6] = [
    "min relay fee not met",
    "mempool min fee not met",
    "mempool full",
    "too-long-mempool-chain",
    "too-large-cluster",
    "TRUC-violation",
];
const CONFLICT_ERRORS: [&str; 5] = [
    "txn-mempool-conflict",
    "insufficient fee",
    "replacement-failed",
    "replacement-adds-unconfirmed",
    "too many potential replacements",
];

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Refusal {
    pub cause: Cause,
    /// The full node's words. They are for people, and a wallet decides nothing by them.
    pub reason: String,
    /// For a replacement that pays too little, the base units that it must outbid: the fees of all that
    /// it would evict, or what its own size costs at its rival's rate.
    pub fee_to_beat: Option<u64>,
}

impl Refusal {
    /// Reads the error of `sendrawtransaction` for a transaction of this size.
    pub fn of(error: &str, vbytes: u64) -> Self {
        let at_rate = || amount_after("<= old feerate ", error)?.checked_mul(vbytes);
        let refusal = Self::from(error);
        Self { fee_to_beat: refusal.fee_to_beat.or_else(|| Some(at_rate()? / 1000)), ..refusal }
    }

    pub fn taken() -> Self {
        let reason = "another unmined transaction, perhaps from another copy of this wallet, \
                      spends one of its coins";
        Self { cause: Cause::Taken, reason: reason.into(), fee_to_beat: None }
    }
}

/// Full nodes give fees in whole coins, and rates in whole coins for 1,000 virtual bytes.
fn amount_after(words: &str, error: &str) -> Option<u64> {
    let coins = error.split_once(words)?.1.split(' ').next()?;
    Some(Amount::from_str_in(coins, Denomination::Bitcoin).ok()?.to_sat())
}

impl From<&str> for Refusal {
    /// Reads an error of `sendrawtransaction`.
    fn from(error: &str) -> Self {
        let names = |errors: &[&str]| errors.iter().any(|known| error.contains(known));
        let cause = if names(&POLICY_ERRORS) {
            Cause::Policy
        } else if names(&CONFLICT_ERRORS) {
            Cause::Conflict
        } else {
            Cause::Other
        };
        let fees = error.split_once("less fees than conflicting txs");
        let fee_to_beat = fees.and_then(|(_, fees)| amount_after("< ", fees));
        Self { cause, reason: error.into(), fee_to_beat }
    }
}

/// The word of most of the providers that have answered. It may be a lie.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Verdict {
    Accepted,
    Refused(Refusal),
    /// Every try with every provider has failed.
    Unanswered,
}

impl From<Option<&str>> for Verdict {
    /// One full node's verdict, from the error that it gave, if any.
    fn from(error: Option<&str>) -> Self {
        error.map_or(Self::Accepted, |error| Self::Refused(error.into()))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_refused_replacement_shows_a_conflict() {
        for error in [
            "replacement-adds-unconfirmed, replacement 5a adds unconfirmed input, idx 1",
            "too many potential replacements, rejecting replacement 5a",
            "replacement-failed",
            "replacement-failed, insufficient feerate: does not improve feerate diagram",
        ] {
            assert_eq!(Refusal::from(error).cause, Cause::Conflict, "{error}");
        }
    }

    #[test]
    fn a_replacement_that_pays_too_little_is_told_the_fee_to_beat() {
        for (detail, fee) in [
            (", less fees than conflicting txs; 0.000236 < 0.002707", Some(270_700)),
            ("; new feerate 0.00001 LTC/kB <= old feerate 0.00003000 LTC/kB", Some(600)),
            (", not enough additional fees to relay; 0.00 < 0.000002", None),
            (", less fees than conflicting txs; 0.1 < -1", None),
            ("; new feerate 0.1 BTC/kvB <= old feerate 90000000000 BTC/kvB", None),
        ] {
            let error = format!("insufficient fee, rejecting replacement 5a{detail}");
            assert_eq!(Refusal::of(&error, 200).fee_to_beat, fee, "{error}");
        }
    }
}
