//! The events of a wallet's stream.

use std::borrow::Cow;
use std::fmt;
use std::str::FromStr;

use kestrel_chain::BlockId;
use serde::{Deserialize, Serialize};
use utoipa::openapi::{RefOr, Schema};
use utoipa::{PartialSchema, ToSchema};

use super::{Activity, Block, Kind, State, Units};
use crate::base::{Error, Result};

/// A place in one history of events, written `NUMBER-HASH`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(into = "String", try_from = "String")]
pub struct Cursor {
    pub number: u64,
    /// Of all events up to that number.
    pub(crate) hash: u64,
}

impl fmt::Display for Cursor {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{}-{:016x}", self.number, self.hash)
    }
}

impl FromStr for Cursor {
    type Err = Error;

    fn from_str(text: &str) -> Result<Self> {
        let read = || {
            let (number, hash) = text.split_once('-').filter(|(_, hash)| hash.len() == 16)?;
            Some(Self { number: number.parse().ok()?, hash: u64::from_str_radix(hash, 16).ok()? })
        };
        let why = "a stream resumes after the `cursor` of an event or of the history, and not after a number alone";
        read().ok_or_else(|| Error::BadRequest(why.into()))
    }
}

impl From<Cursor> for String {
    fn from(cursor: Cursor) -> Self {
        cursor.to_string()
    }
}

impl TryFrom<String> for Cursor {
    type Error = Error;

    fn try_from(text: String) -> Result<Self> {
        text.parse()
    }
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Event {
    pub number: u64,
    pub cursor: Cursor,
    #[serde(flatten)]
    pub change: Change,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(tag = "type", rename_all = "snake_case")]
pub enum Change {
    /// An item of the history is new, has a new state, has got its kind and legs, or is a quote that has changed.
    Activity {
        id: u64,
        state: State,
        block: Option<BlockId>,
        #[serde(flatten)]
        item: Option<Box<Summary>>,
    },
    /// The chain no longer holds `from`. Events for the items that this touches follow.
    Reorganisation { from: BlockId, to: BlockId },
}

/// An item's amounts as they are when an event is sent, which may be after further changes.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct Summary {
    pub kind: Kind,
    pub tokens: Option<Units>,
    #[serde(default)]
    pub claimed_tokens: Option<Units>,
    pub coin: Option<Units>,
    pub fee: Option<Units>,
    pub quote: Option<u64>,
}

impl From<Activity> for Summary {
    fn from(Activity { kind, tokens, claimed_tokens, coin, fee, quote, .. }: Activity) -> Self {
        Self { kind, tokens, claimed_tokens, coin, fee, quote }
    }
}

/// An `activity` has `id`, `state`, `block`, and its item's kind and amounts as they are when the
/// event is sent. A `reorganisation` has `from` and `to`.
// The derived schema would be an `allOf` of a `oneOf`, which client generators drop.
#[derive(ToSchema)]
#[expect(dead_code, reason = "it only describes the JSON of an event")]
struct EventFields {
    /// Rises by one, also across restarts.
    number: u64,
    /// Resumes the stream after this event. It is also the event's `id` in the stream.
    cursor: String,
    r#type: EventType,
    id: Option<u64>,
    state: Option<State>,
    block: Option<Block>,
    kind: Option<Kind>,
    tokens: Option<Units>,
    claimed_tokens: Option<Units>,
    coin: Option<Units>,
    fee: Option<Units>,
    quote: Option<u64>,
    /// The block that the chain no longer holds.
    from: Option<Block>,
    to: Option<Block>,
}

#[derive(ToSchema)]
#[schema(rename_all = "snake_case")]
#[expect(dead_code, reason = "it only describes the JSON of an event")]
enum EventType {
    Activity,
    Reorganisation,
}

impl PartialSchema for Event {
    fn schema() -> RefOr<Schema> {
        EventFields::schema()
    }
}

impl ToSchema for Event {
    fn name() -> Cow<'static, str> {
        "Event".into()
    }

    fn schemas(schemas: &mut Vec<(String, RefOr<Schema>)>) {
        EventFields::schemas(schemas);
    }
}
