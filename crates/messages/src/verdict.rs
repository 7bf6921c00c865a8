//! What providers say of a transaction that a wallet has sent them.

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
const CONFLICT_ERRORS: [&str; 4] = [
    "txn-mempool-conflict",
    "insufficient fee",
    "replacement-adds-unconfirmed",
    "too many potential replacements",
];

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Refusal {
    pub cause: Cause,
    /// The full node's words. They are for people, and a wallet decides nothing by them.
    pub reason: String,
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
        Self { cause, reason: error.into() }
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
        ] {
            assert_eq!(Refusal::from(error).cause, Cause::Conflict, "{error}");
        }
    }
}
