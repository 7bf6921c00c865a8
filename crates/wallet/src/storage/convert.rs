//! Reads the writes of release a42652a4 and earlier ones.

use std::collections::BTreeMap;

use bitcoin::{OutPoint, Txid};
use serde::Deserialize;

use crate::base::ProviderKey;
use crate::storage::Record;

/// The records of version 1 that [`Record`] lacks. All others have kept their order and their fields.
#[derive(Deserialize)]
#[expect(dead_code, reason = "most are read only to be skipped")]
enum Retired {
    Missed(bool),
    Judged(Txid, Option<String>),
    Recounted(u64),
    Unheard(BTreeMap<ProviderKey, u64>),
    Copied(bool),
    Refused(Tagged),
    Withheld(ProviderKey, Vec<Tagged>),
    Released,
    Returned,
}

/// Their numbers in version 1.
const RETIRED: [u8; 9] = [17, 34, 40, 42, 43, 44, 45, 46, 47];

/// An input of another copy's order, as version 1 saved it.
type Tagged = (Txid, OutPoint, u32);

impl Retired {
    fn successor(self) -> Option<Record> {
        match self {
            Self::Judged(txid, error) => {
                let refusal = error.as_deref().map(kestrel_messages::Refusal::from);
                Some(Record::Answered { txid, refusal: refusal.map(|it| (it.cause, it.reason)) })
            }
            Self::Copied(true) => Some(Record::Copied),
            _ => None,
        }
    }
}

/// Reads a list of records. Each begins with its number, in one byte.
pub(crate) fn read_version_1(bytes: &[u8]) -> postcard::Result<Vec<Record>> {
    let (count, rest) = postcard::take_from_bytes::<usize>(bytes)?;
    let (mut bytes, mut left, mut records) = (rest.to_vec(), rest.len(), Vec::new());
    for _ in 0..count {
        let next = &mut bytes[rest.len() - left..];
        let number = next.first_mut().ok_or(postcard::Error::DeserializeUnexpectedEnd)?;
        let (record, after) = match RETIRED.binary_search(number) {
            Ok(place) => {
                *number = place as u8;
                let (retired, after) = postcard::take_from_bytes::<Retired>(next)?;
                (retired.successor(), after)
            }
            Err(retired_below) => {
                *number -= retired_below as u8;
                postcard::take_from_bytes(next).map(|(record, after)| (Some(record), after))?
            }
        };
        records.extend(record);
        left = after.len();
    }
    Ok(records)
}
