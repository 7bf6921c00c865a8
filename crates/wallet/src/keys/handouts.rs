//! Who has been given each address of one receiving chain. No address goes to a second payer.
//!
//! The *usual* address is the owner's own to show, and every other is one payer's. Key 0 is kept for
//! the usual one, so that a copy, which can't tell what the original gave out, still has an address.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};

/// Why an address was given out.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) enum Handout {
    Usual,
    /// For one payer, under an index that the wallet chose.
    Fresh,
    /// For one payer, under an index that the owner chose.
    Named,
}

#[derive(Default)]
pub(crate) struct Handouts {
    given: BTreeMap<u32, Handout>,
    usual: Option<u32>,
    /// Another copy may have given out any address below this index.
    floor: u32,
    /// Whether the file has been told where the original stopped. None unless it is a copy.
    is_resumed: Option<bool>,
}

impl Handouts {
    pub fn note(&mut self, index: u32, handout: Handout) {
        self.given.insert(index, handout);
        self.usual.take_if(|usual| *usual == index);
        if handout == Handout::Usual {
            self.usual = Some(index);
        }
    }

    pub fn note_copy(&mut self) {
        self.is_resumed = Some(false);
        if self.get(0).is_none() {
            self.given.insert(0, Handout::Usual);
            self.usual.get_or_insert(0);
        }
    }

    /// For a restored wallet whose file may not say so.
    pub fn presume_copy(&mut self) {
        self.is_resumed.get_or_insert(false);
    }

    pub fn resume(&mut self, from: u32) {
        (self.floor, self.is_resumed) = (self.floor.max(from), Some(true));
    }

    pub fn awaits_resumption(&self) -> bool {
        self.is_resumed == Some(false)
    }

    pub fn get(&self, index: u32) -> Option<Handout> {
        self.given.get(&index).copied()
    }

    pub fn usual(&self) -> Option<u32> {
        self.usual
    }

    pub fn has(&self, handout: Handout) -> bool {
        self.given.values().any(|&it| it == handout)
    }

    /// The index after all that any copy is known to have used. `top` is the one after the last paid key.
    pub fn next(&self, top: u32) -> u32 {
        let after_given = self.given.last_key_value().map_or(0, |(index, _)| index + 1);
        top.max(after_given).max(self.floor).max(1)
    }
}
