//! Taking quotes' old prices out of the wallet's file.
//!
//! A maker may re-price all day, and nothing else makes the file grow without a transaction. Only the
//! events need old prices, and only the newest events are kept. So before those, the first and the last
//! word on each quote stay, and the others go. Every other record stays, in its order.

use std::borrow::Cow;
use std::collections::{BTreeMap, BTreeSet};

use crate::api::State;
use crate::base::{Error, Result};
use crate::intents::Negotiation;
use crate::storage::{Record, decode_write, encode_write};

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

/// The place of the record that makes `events` events, and of the last one on each topic up to there.
fn survey(writes: &[impl AsRef<[u8]>], events: u64) -> Result<(Place, BTreeMap<Topic, Place>)> {
    let (mut count, mut last) = (0, BTreeMap::new());
    for (write, bytes) in writes.iter().enumerate() {
        for (at, record) in decode_write(bytes.as_ref())?.iter().enumerate() {
            last.extend(topic(record).map(|topic| (topic, (write, at))));
            count = events_after(count, record);
            if count == events {
                return Ok(((write, at), last));
            }
        }
    }
    Err(Error::BadFile("it lacks some of the wallet's events".into()))
}

/// Leaves out the old prices that none of the events after the `dropped` ones needs.
pub(crate) fn compact(
    writes: &[impl AsRef<[u8]>],
    dropped: (u64, u64),
) -> Result<Vec<Cow<'_, [u8]>>> {
    let (count, hash) = dropped;
    let (cut, last) = survey(writes, count)?;
    let (mut begun, mut negotiating, mut kept) = (BTreeSet::new(), BTreeSet::new(), Vec::new());
    let mut stays = |place: Place, record: &Record| match *record {
        _ if place > cut => true,
        _ if let Some(topic) = topic(record) => begun.insert(topic) || last[&topic] == place,
        Record::Changed { id, state: State::Negotiating, .. } => negotiating.insert(id),
        Record::Changed { id, .. } => {
            negotiating.remove(&id);
            true
        }
        Record::Logged { .. } => false,
        _ => true,
    };
    for (write, bytes) in writes.iter().enumerate().take(cut.0 + 1) {
        let (old, mut new) = (decode_write(bytes.as_ref())?, Vec::new());
        let length = old.len();
        for (at, record) in old.into_iter().enumerate() {
            new.extend(stays((write, at), &record).then_some(record));
            new.extend(((write, at) == cut).then_some(Record::Logged { count, hash }));
        }
        match new.len() {
            0 => {}
            all if all == length && write < cut.0 => kept.push(bytes.as_ref().into()),
            _ => kept.push(encode_write(&new).into()),
        }
    }
    kept.extend(writes[cut.0 + 1..].iter().map(|bytes| bytes.as_ref().into()));
    Ok(kept)
}

/// Whether the `later` writes have all that the `earlier` ones say, but for quotes' old prices. A copy of
/// the data folder that is brought up to date now and then holds both.
pub fn continues(later: &[impl AsRef<[u8]>], earlier: &[impl AsRef<[u8]>]) -> bool {
    let is_start = || {
        let ((later, events), (earlier, earlier_events)) = (lasting(later)?, lasting(earlier)?);
        Some(later.starts_with(&earlier) && events > earlier_events)
    };
    is_start() == Some(true)
}

/// The records that no compaction removes, in one string of bytes, and the number of events.
fn lasting(writes: &[impl AsRef<[u8]>]) -> Option<(Vec<u8>, u64)> {
    let (mut bytes, mut events) = (Vec::new(), 0);
    for write in writes {
        for record in decode_write(write.as_ref()).ok()? {
            events = events_after(events, &record);
            let may_go = matches!(
                record,
                Record::Changed { state: State::Negotiating, .. } | Record::Logged { .. }
            );
            if !may_go && topic(&record).is_none() {
                bytes.extend(encode_write(&[record]));
            }
        }
    }
    Some((bytes, events))
}
