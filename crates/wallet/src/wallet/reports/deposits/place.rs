//! What a reader of the feed has been told. The reader keeps it, as its cursor.

use crate::base::{Error, Result};
use crate::facts::Facts;

#[derive(Clone, Copy, Default)]
pub(super) struct Place {
    /// How many moves the reader has seen.
    pub moves: u32,
    /// It has been told that those of them which are due by this height are final.
    pub height: u32,
    pub doubt: Doubt,
}

/// The rows whose amounts the wallet may yet learn. Moves count from 1, so 0 is none.
#[derive(Clone, Copy, Default, PartialEq)]
pub(super) struct Doubt {
    /// The first move that has had such a row.
    from: u32,
    /// The next move to send again.
    pub again: u32,
    /// The evidence on which those rows rested. It is 0 if the search had yet to end.
    evidence: u64,
}

fn earlier(one: u32, other: u32) -> u32 {
    [one, other].into_iter().filter(|&at| at > 0).min().unwrap_or(0)
}

impl Doubt {
    pub fn note(&mut self, at: u32, evidence: Option<u64>) {
        (self.from, self.evidence) = (earlier(self.from, at), evidence.unwrap_or(0));
    }

    /// Has the rows sent again if the wallet has other evidence now.
    pub fn revise(&mut self, evidence: u64) {
        if evidence != self.evidence {
            *self = Self { again: earlier(self.again, self.from), ..Self::default() };
        }
    }

    /// Whether some row waits for the search to prove its amount.
    pub fn awaits_search(&self) -> bool {
        self.from > 0 && self.evidence == 0
    }
}

impl Place {
    /// More keys may give rows to moves that the reader has passed, so their number is part of it. So are the
    /// withdrawn releases, since any amount may have rested on one.
    pub fn cursor(&self, facts: &Facts) -> Option<String> {
        let Self { moves, height, doubt: doubt @ Doubt { from, again, evidence } } = *self;
        let pins = facts.provenance.eras.last().into_iter().flat_map(|era| &era.withdrawn);
        let parts = pins.map(|pin| u64::from_le_bytes(*pin.first_chunk().expect("32 bytes")));
        let hash = parts.fold(facts.graph.moves.hash_of_first(moves)?, u64::wrapping_add);
        let place = format!("{moves}-{height}-{}-{hash:016x}", facts.keys.deposit_count());
        let has_doubt = doubt != Doubt::default();
        Some(if has_doubt { format!("{place}-{from}-{again}-{evidence}") } else { place })
    }

    /// None for a cursor that is no place in this wallet's feed.
    pub fn resume(cursor: &str, facts: &Facts) -> Result<Option<Self>> {
        let why = || Error::BadRequest("`after` takes the `cursor` of an earlier reply".into());
        let (place, count) = Self::parse(cursor).ok_or_else(why)?;
        let own = facts.keys.deposit_count();
        if count > own {
            // A feed that began anew would lack the other customers' deposits, and nothing would show it.
            return Err(Error::WrongState(format!(
                "that cursor is from a wallet with {count} deposit addresses, and this one has {own}; \
                 run `kestrel deposits open {count}`"
            )));
        }
        Ok(Some(place).filter(|place| place.cursor(facts).as_deref() == Some(cursor)))
    }

    /// Also gives the number of deposit addresses.
    fn parse(cursor: &str) -> Option<(Self, u32)> {
        let parts = Vec::from_iter(cursor.splitn(8, '-'));
        let ([moves, height, count, hash], rest) = parts.split_first_chunk()?;
        let doubt = match rest {
            [] => Doubt::default(),
            [from, again, evidence] => Doubt {
                from: from.parse().ok()?,
                again: again.parse().ok()?,
                evidence: evidence.parse().ok()?,
            },
            _ => return None,
        };
        let place = Self { moves: moves.parse().ok()?, height: height.parse().ok()?, doubt };
        let is_sound = hash.len() == 16 && doubt.from.max(doubt.again) <= place.moves;
        is_sound.then_some((place, count.parse().ok()?))
    }
}
