//! What the wallet takes and gives over HTTP. Amounts are strings of digits, in the smallest unit.
//!
//! Replies give a default to each field that the last release lacks, so that the lab can play that build too.

mod cancellations;
mod deposits;
mod events;
mod history;
mod holdings;
mod keys;
mod ladder;
mod news;
mod orders;
mod outside;
mod quote;
mod shops;

use std::fmt;

use serde::{Deserialize, Deserializer, Serialize, Serializer};
use utoipa::ToSchema;

pub use self::cancellations::*;
pub use self::deposits::*;
pub use self::events::*;
pub use self::history::*;
pub use self::holdings::*;
pub use self::keys::*;
pub use self::ladder::*;
pub use self::news::*;
pub use self::orders::*;
pub use self::outside::*;
pub use self::quote::*;
pub use self::shops::*;
use crate::base::excerpt;

/// A whole number of the smallest unit, as a string. It is negative for what leaves the wallet.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, ToSchema)]
#[schema(value_type = String, example = "150000")]
pub struct Units(pub i128);

impl From<u64> for Units {
    fn from(units: u64) -> Self {
        Self(units.into())
    }
}

impl Serialize for Units {
    fn serialize<S: Serializer>(&self, to: S) -> Result<S::Ok, S::Error> {
        to.collect_str(&self.0)
    }
}

impl<'de> Deserialize<'de> for Units {
    fn deserialize<D: Deserializer<'de>>(from: D) -> Result<Self, D::Error> {
        let text = String::deserialize(from)?;
        let cause = |_| format!("{:?} is not a whole number of the smallest unit", excerpt(&text));
        text.trim().parse().map(Self).map_err(cause).map_err(serde::de::Error::custom)
    }
}

/// A list of texts, or all of them pasted as one.
#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
#[serde(untagged, expecting = "expected a text or a list of texts")]
pub enum Texts {
    List(Vec<String>),
    One(String),
}

impl Texts {
    pub fn joined(self) -> String {
        match self {
            Self::List(texts) => texts.join(",\n"),
            Self::One(text) => text,
        }
    }
}

/// A base-chain block.
#[derive(ToSchema)]
pub struct Block {
    pub hash: String,
    pub height: u32,
}

/// The body of a call that takes no field, so that one such as `dry_run` is refused and not ignored.
#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Nothing {}

macro_rules! display_in_lower_case {
    ($($type:ty),*) => {$(
        impl fmt::Display for $type {
            fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
                f.pad(&format!("{self:?}").to_lowercase())
            }
        }
    )*};
}
display_in_lower_case!(Kind, Purpose, State, Holding, OutputState, DepositState);
