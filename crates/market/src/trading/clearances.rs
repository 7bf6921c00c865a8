//! Does the waits of the [`Clearance`]s that a driver has handed in.

use std::collections::BTreeMap;
use std::task::{Poll, ready};

use kestrel_wallet::Error;

use super::waits::{Heard, SearchWait, Waits};
use super::{Effect, Turn};
use crate::Clearance;

#[derive(Default)]
pub(super) struct Clearances {
    open: BTreeMap<u64, Entry>,
    /// Those that the driver has yet to take back.
    done: BTreeMap<u64, Clearance>,
}

struct Entry {
    clearance: Clearance,
    search: SearchWait,
    waits: Option<Waits>,
    heard: Option<Result<Heard, Error>>,
}

impl Clearances {
    pub fn add(&mut self, waiter: u64, clearance: Clearance) {
        let (search, waits, heard) = Default::default();
        self.open.insert(waiter, Entry { clearance, search, waits, heard });
    }

    pub fn poll(&mut self, turn: &mut Turn) {
        for entry in self.open.values_mut() {
            if let Poll::Ready(heard) = entry.poll(turn) {
                entry.heard = Some(heard);
            }
        }
    }

    /// Ends the waits that are over, as all are if the wallet was not saved.
    pub fn commit(&mut self, saved: &Result<(), Error>) -> Vec<Effect> {
        let over = self.open.extract_if(.., |_, entry| entry.heard.is_some() || saved.is_err());
        let mut effects = Vec::new();
        for (waiter, Entry { mut clearance, heard, .. }) in over {
            clearance.conclude(saved.clone().and(heard.unwrap_or(Err(Error::Unsynced))));
            self.done.insert(waiter, clearance);
            effects.push(Effect::Cleared { waiter });
        }
        effects
    }

    pub fn take(&mut self, waiter: u64) -> Option<Clearance> {
        self.done.remove(&waiter)
    }
}

impl Entry {
    fn poll(&mut self, turn: &mut Turn) -> Poll<Result<Heard, Error>> {
        let waits = match &mut self.waits {
            Some(waits) => waits,
            None => {
                if self.clearance.needs_search() {
                    ready!(self.search.poll(turn));
                }
                let time = turn.time();
                self.waits.insert(Waits::new(self.clearance.needs(
                    turn.wallet,
                    turn.ledger,
                    time,
                )?))
            }
        };
        waits.poll(turn).map(|heard| Ok(heard.clone()))
    }
}
