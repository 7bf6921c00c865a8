//! The half of replay that needs no ledger: reading a block's transfers and recoveries.
//!
//! Each distinct outpoint that the block touches gets a numbered *slot* here. The other half then
//! asks the ledger once for each slot, and runs the rules on a plain array.

use std::hash::BuildHasher;
use std::ops::Range;

use bitcoin::hashes::Hash;
use foldhash::fast::FixedState;
use hashbrown::HashTable;
use kestrel_chain::{OutPoint, TokenBlock, Tx};

use crate::payload::{self, Head};
use crate::{Owner, RECOVERY_BLOCKS, SpendProof, Tokens, Void};

const SEQUENCE_DISABLED: u32 = 1 << 31;
const SEQUENCE_IN_SECONDS: u32 = 1 << 22;
const SEQUENCE_VALUE: u32 = 0xffff;

/// An input of a transfer.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Source {
    pub(crate) slot: u32,
    /// The base chain holds this transaction back until the input is [`RECOVERY_BLOCKS`] old.
    pub(crate) locked: bool,
}

/// An output that a payload names.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Target {
    pub(crate) slot: u32,
    /// None for the output that takes the remainder, or a recovered entry.
    pub(crate) amount: Option<Tokens>,
    pub(crate) owner: Owner,
}

#[derive(Clone, Debug)]
pub(crate) enum Move {
    /// `needed` is the sum of the amounts.
    Transfer {
        sources: Range<u32>,
        targets: Range<u32>,
        needed: Tokens,
    },
    Recovery {
        from: u32,
        target: u32,
        proof: Box<SpendProof>,
    },
}

/// A block's transfers and recoveries, read without the ledger: the half of [`apply`](crate::apply)
/// that any thread can do ahead of time.
#[derive(Clone, Debug, Default)]
pub struct Moves {
    /// By slot.
    pub(crate) outpoints: Vec<OutPoint>,
    pub(crate) sources: Vec<Source>,
    pub(crate) targets: Vec<Target>,
    pub(crate) moves: Vec<Move>,
}

impl Moves {
    pub fn read(block: impl Into<TokenBlock>) -> Self {
        let block = block.into();
        let root = block.header().merkle_root.to_byte_array();
        let seed = u64::from_le_bytes(*root.first_chunk().expect("a hash has 8 bytes"));
        let mut builder = Builder::new(seed, block.marked().len());
        for tx in block.marked() {
            // A transaction that is void by its own bytes leaves no trace.
            let _ = builder.add(tx);
        }
        builder.moves
    }

    /// Every outpoint that [`Moves::apply`] will ask the view for.
    pub fn outpoints(&self) -> &[OutPoint] {
        &self.outpoints
    }

    /// One transaction, taken as marked.
    pub(crate) fn of(tx: Tx<'_>) -> Result<Self, Void> {
        let mut builder = Builder::new(0, 1);
        builder.add(tx).map(|()| builder.moves)
    }
}

struct Builder<'a> {
    moves: Moves,
    slots: HashTable<u32>,
    /// Seeded by the block, so that whoever wrote a transaction could not aim it at one bucket.
    hasher: FixedState,
    scripts: Vec<&'a [u8]>,
    amounts: Vec<(u32, Tokens)>,
}

impl<'a> Builder<'a> {
    fn new(seed: u64, transactions: usize) -> Self {
        // Room for the usual shape: two inputs, one amount and the remainder.
        let moves = Moves {
            outpoints: Vec::with_capacity(5 * transactions),
            sources: Vec::with_capacity(3 * transactions),
            targets: Vec::with_capacity(2 * transactions),
            moves: Vec::with_capacity(transactions),
        };
        let slots = HashTable::with_capacity(moves.outpoints.capacity());
        Self {
            moves,
            slots,
            hasher: FixedState::with_seed(seed),
            scripts: Vec::new(),
            amounts: Vec::new(),
        }
    }

    #[inline]
    fn slot(&mut self, outpoint: OutPoint) -> u32 {
        let Self { moves: Moves { outpoints, .. }, slots, hasher, .. } = self;
        let hash = |outpoint: &OutPoint| {
            // As numbers, the txid is hashed in line.
            let half =
                |at: usize| u128::from_le_bytes(outpoint.txid.as_byte_array().as_chunks().0[at]);
            hasher.hash_one((half(0), half(1), outpoint.vout))
        };
        let entry = slots.entry(
            hash(&outpoint),
            |&slot| outpoints[slot as usize] == outpoint,
            |&slot| hash(&outpoints[slot as usize]),
        );
        let new = outpoints.len() as u32;
        let slot = *entry.or_insert(new).get();
        if slot == new {
            outpoints.push(outpoint);
        }
        slot
    }

    fn add(&mut self, tx: Tx<'a>) -> Result<(), Void> {
        self.scripts.clear();
        self.scripts.extend(tx.outputs().map(|(_, script)| script));
        let (_, data) = payload::sole(self.scripts.iter().copied())?;
        let (head, _) = payload::parse(data, &mut self.amounts).ok_or(Void::BadPayload)?;
        let read = match head {
            Head::Issue => return Err(Void::Issue),
            Head::Transfer { remainder } => self.transfer(tx, remainder)?,
            Head::Recovery { vout, input, proof } => {
                let spent = Tx::parse(&proof.spender)
                    .and_then(|spender| spender.inputs().nth(input as usize));
                let from = self.slot(spent.ok_or(Void::BadProof)?.outpoint);
                Move::Recovery { from, target: self.target(tx, vout, None)?, proof }
            }
        };
        self.moves.moves.push(read);
        Ok(())
    }

    #[inline]
    fn transfer(&mut self, tx: Tx<'a>, remainder: u32) -> Result<Move, Void> {
        let first_target = self.moves.targets.len() as u32;
        // Entries are created in the order of their outputs, wherever the remainder stands.
        let before = self.amounts.partition_point(|&(vout, _)| vout < remainder);
        for at in 0..=self.amounts.len() {
            if at == before {
                self.target(tx, remainder, None)?;
            }
            if let Some(&(vout, amount)) = self.amounts.get(at) {
                self.target(tx, vout, Some(amount))?;
            }
        }
        let needed = Tokens::checked_sum(self.amounts.iter().map(|&(_, amount)| amount))
            .ok_or(Void::NotCovered)?;
        let first_source = self.moves.sources.len() as u32;
        for input in tx.inputs() {
            let locked = tx.version() >= 2
                && input.sequence & (SEQUENCE_DISABLED | SEQUENCE_IN_SECONDS) == 0
                && input.sequence & SEQUENCE_VALUE >= RECOVERY_BLOCKS;
            let slot = self.slot(input.outpoint);
            self.moves.sources.push(Source { slot, locked });
        }
        let sources = first_source..self.moves.sources.len() as u32;
        Ok(Move::Transfer {
            sources,
            targets: first_target..self.moves.targets.len() as u32,
            needed,
        })
    }

    /// Adds a target, and returns its number.
    #[inline]
    fn target(&mut self, tx: Tx<'a>, vout: u32, amount: Option<Tokens>) -> Result<u32, Void> {
        let script = self.scripts.get(vout as usize);
        let owner = script.and_then(|script| Owner::from_script(script)).ok_or(Void::BadOutput)?;
        let slot = self.slot(OutPoint::new(tx.txid(), vout));
        self.moves.targets.push(Target { slot, amount, owner });
        Ok(self.moves.targets.len() as u32 - 1)
    }
}
