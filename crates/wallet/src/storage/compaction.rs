//! Taking quotes' old prices out of the wallet's file.
//!
//! A maker may re-price all day, and nothing else makes the file grow without a transaction. So of
//! each quote's records only the first and the last stay, and those that the hash of a kept event rests on.
//! Every other record stays, in its order.

use std::borrow::Cow;
use std::collections::{BTreeMap, BTreeSet};

use crate::api::State;
use crate::base::{Error, Result};
use crate::intents::{Negotiation, Part};
use crate::storage::{Record, decode_write, encode_write, without_seed};

/// What a record says that the next record on the same topic says anew.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Topic {
    Settings(u64),
    Terms(u64),
    Serial,
    Stake,
    Retraction,
}

fn topic(record: &Record) -> Option<Topic> {
    match *record {
        Record::Posted { quote, .. } => Some(Topic::Settings(quote)),
        Record::Agreed { id, negotiation: Negotiation { quoted: Some(_), .. } } => {
            Some(Topic::Terms(id))
        }
        Record::Serial(_) => Some(Topic::Serial),
        Record::Staked(_) => Some(Topic::Stake),
        Record::Retractable(_) => Some(Topic::Retraction),
        _ => None,
    }
}

/// How many events there are after a record, if there were `count` before it.
fn events_after(count: u64, record: &Record) -> u64 {
    match *record {
        Record::Logged { count, .. } => count,
        Record::Changed { .. } | Record::Reorganised { .. } => count + 1,
        _ => count,
    }
}

/// A write's number, and a record's number in it.
type Place = (usize, usize);

/// The place of the record that makes `events` events, and those of the records on topics that stay.
fn survey(writes: &[impl AsRef<[u8]>], events: u64) -> Result<(Place, BTreeSet<Place>)> {
    let (mut count, mut cut, mut needed) = (0, None, BTreeSet::new());
    let (mut last, mut quotes) = (BTreeMap::new(), BTreeMap::new());
    for (write, bytes) in writes.iter().enumerate() {
        for (at, record) in decode_write(bytes.as_ref())?.iter().enumerate() {
            match *record {
                _ if let Some(topic) = topic(record) => {
                    needed.extend(last.insert(topic, (write, at)).is_none().then_some((write, at)));
                }
                Record::Attached { id, quote, part: Part::Successor } => {
                    _ = quotes.insert(id, quote)
                }
                Record::Changed { id, .. } if cut.is_some() => {
                    needed.extend(last.get(&Topic::Settings(*quotes.get(&id).unwrap_or(&id))));
                }
                _ => {}
            }
            count = events_after(count, record);
            cut = cut.or((count == events).then_some((write, at)));
        }
    }
    needed.extend(last.into_values());
    Ok((cut.ok_or(Error::BadFile("it lacks some of the wallet's events".into()))?, needed))
}

/// Leaves out the old prices that none of the events after the `dropped` ones needs.
pub(crate) fn compact(
    writes: &[impl AsRef<[u8]>],
    dropped: (u64, u64),
) -> Result<Vec<Cow<'_, [u8]>>> {
    let (count, hash) = dropped;
    let (cut, needed) = survey(writes, count)?;
    let (mut negotiating, mut kept, mut dropped) = (BTreeSet::new(), Vec::new(), 0);
    let mut stays = |place: Place, record: &Record| match *record {
        _ if topic(record).is_some() => {
            dropped += u64::from(!needed.contains(&place));
            needed.contains(&place)
        }
        Record::Compacted { dropped: earlier } => {
            dropped += earlier;
            false
        }
        _ if place > cut => true,
        Record::Changed { id, state: State::Negotiating, .. } => negotiating.insert(id),
        Record::Changed { id, .. } => {
            negotiating.remove(&id);
            true
        }
        Record::Logged { .. } => false,
        _ => true,
    };
    for (write, bytes) in writes.iter().enumerate() {
        let (old, mut new) = (decode_write(bytes.as_ref())?, Vec::new());
        let (length, has_cut) = (old.len(), write == cut.0 && count > 0);
        for (at, record) in old.into_iter().enumerate() {
            new.extend(stays((write, at), &record).then_some(record));
            new.extend((has_cut && at == cut.1).then_some(Record::Logged { count, hash }));
        }
        match new.len() {
            0 => {}
            all if all == length && !has_cut => kept.push(bytes.as_ref().into()),
            _ => kept.push(encode_write(&new).into()),
        }
    }
    kept.push(encode_write(&[Record::Compacted { dropped }]).into());
    Ok(kept)
}

/// Whether the `later` writes have all that the `earlier` ones say, but for quotes' old prices and an old passphrase. A copy of
/// the data folder that is brought up to date now and then holds both.
pub fn continues(later: &[impl AsRef<[u8]>], earlier: &[impl AsRef<[u8]>]) -> bool {
    let is_start = || {
        let ((later, age), (earlier, earlier_age)) = (lasting(later)?, lasting(earlier)?);
        Some(later.starts_with(&earlier) && (age, later.len()) > (earlier_age, earlier.len()))
    };
    is_start() == Some(true)
}

/// The records that no compaction removes, in one string of bytes, and how many events and records on
/// topics there have been.
fn lasting(writes: &[impl AsRef<[u8]>]) -> Option<(Vec<u8>, (u64, u64))> {
    let (mut bytes, mut events, mut on_topics) = (Vec::new(), 0, 0);
    for write in writes {
        for record in decode_write(write.as_ref()).ok()? {
            events = events_after(events, &record);
            match record {
                Record::Changed { state: State::Negotiating, .. } | Record::Logged { .. } => {}
                Record::Compacted { dropped } => on_topics += dropped,
                _ if topic(&record).is_some() => on_topics += 1,
                // A watch-only wallet of the same keys has no seed, and so continues none that has one.
                Record::Born(_) => {
                    bytes.extend(encode_write(&[Record::Resealed, without_seed(record)]))
                }
                _ => bytes.extend(encode_write(&[record])),
            }
        }
    }
    Some((bytes, (events, on_topics)))
}
