//! The chain below the genesis, of which a node has no headers.
//!
//! Each header names the one before, so those that lead down from the genesis need no other check. Only
//! a wallet that is shown an older transaction fetches them, and any provider may give the next page.

use std::time::Duration;

use kestrel_chain::{BlockHash, Header};

use super::calls::Purpose;
use super::{Context, Outcome, Setback};
use crate::limits::FILTER_TURN;
use crate::query::{Query, header_heights};

pub(super) struct OlderHeaders {
    genesis: u32,
    /// From the genesis's parent down.
    hashes: Vec<BlockHash>,
    /// When one more provider may be asked for the next page.
    next_turn: Duration,
}

impl OlderHeaders {
    pub fn below(genesis: u32, header: Header) -> Self {
        Self { genesis, hashes: vec![header.prev_blockhash], next_turn: Duration::ZERO }
    }

    pub fn hash_at(&self, height: u32) -> Option<BlockHash> {
        self.hashes.get((self.genesis - 1).checked_sub(height)? as usize).copied()
    }

    fn lowest(&self) -> u32 {
        self.genesis - self.hashes.len() as u32
    }

    /// Asks the context's provider for the next page, unless another has just been asked.
    pub fn ask(&mut self, context: &mut Context) {
        if !context.waits_until(self.next_turn) {
            let (last, asked_at) = (self.lowest(), context.situation.now);
            self.next_turn = asked_at + FILTER_TURN;
            context.ask(Query::Headers { last }, Purpose::Headers { last, asked_at });
        }
    }

    pub fn take(&mut self, last: u32, headers: &[Header]) -> Outcome {
        if headers.len() != header_heights(last).count() {
            return Err(Setback::Lied);
        }
        for (height, header) in header_heights(last).zip(headers) {
            if self.hash_at(height) != Some(header.block_hash()) {
                return Err(Setback::Lied);
            }
            if height == self.lowest() {
                self.hashes.push(header.prev_blockhash);
                self.next_turn = Duration::ZERO;
            }
        }
        Ok(())
    }
}
