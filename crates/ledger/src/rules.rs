//! The token rules: what transfers and recoveries do to the ledger.

use std::num::NonZeroU32;
use std::ops::Range;

use bitcoin::Transaction;
use kestrel_chain::{TokenBlock, Tx, is_marked};

use crate::moves::{Move, Source, Target};
use crate::{Delta, Entry, Moves, SpendProof, Tokens, View};

/// A recovery proves a spend this many blocks down, and its entry waits as long again.
pub const RECOVERY_BLOCKS: u32 = 100;

/// A fault of this node, never of a block: every verified bundle has a result.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum LedgerError {
    #[error("the header at height {0} is missing from this node's store")]
    MissingHeader(u32),
    #[error("the stored ledger is damaged: the supply would change")]
    Supply,
}

/// Why a transaction moves no tokens.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum Void {
    #[error("its txid is not marked")]
    Unmarked,
    #[error("it has no token payload")]
    NoPayload,
    #[error("it has more than one token payload")]
    TwoPayloads,
    #[error("its token payload is malformed")]
    BadPayload,
    #[error("its payload names an output that is missing or can't hold tokens")]
    BadOutput,
    #[error("it issues a token, and the supply of this one is fixed")]
    Issue,
    #[error("it spends no tokens that can move now")]
    NoTokens,
    #[error("its token inputs do not cover its amounts")]
    NotCovered,
    #[error("its outputs hold tokens already")]
    Repeated,
    #[error("the spend that it recovers from is not {RECOVERY_BLOCKS} blocks old")]
    TooSoon,
    #[error("its proof of the spend does not hold on this chain")]
    BadProof,
    #[error("it would recover the tokens to another owner")]
    OtherOwner,
}

/// The changes that the block at `height` makes to `view`, the ledger after its parent.
pub fn apply(
    view: &impl View,
    height: u32,
    block: impl Into<TokenBlock>,
) -> Result<Delta, LedgerError> {
    Moves::read(block).apply(view, height)
}

/// What one transaction would do in the block at `height`, on top of `view`. With `mark` as None,
/// the txid is taken as marked: for a draft whose nonce is still to be found.
pub fn preview(
    view: &impl View,
    height: u32,
    mark: Option<u8>,
    transaction: &Transaction,
) -> Result<Result<Delta, Void>, LedgerError> {
    let bytes = Tx::strip(transaction);
    let moves = Tx::parse(&bytes).ok_or(Void::NoTokens).and_then(|tx| match mark {
        Some(mark) if !is_marked(tx.txid(), mark) => Err(Void::Unmarked),
        _ => Moves::of(tx),
    });
    let moves = match moves {
        Ok(moves) => moves,
        Err(void) => return Ok(Err(void)),
    };
    let mut replay = Replay::new(&moves, view, height);
    match replay.run(&moves.moves[0])? {
        Ok(()) => replay.finish().map(Ok),
        Err(void) => Ok(Err(void)),
    }
}

impl Moves {
    /// The changes that the block at `height` makes to `view`, the ledger after its parent.
    pub fn apply(&self, view: &impl View, height: u32) -> Result<Delta, LedgerError> {
        let mut replay = Replay::new(self, view, height);
        for next in &self.moves {
            // A void transaction changes nothing, and that is all there is to say of it.
            let _ = replay.run(next)?;
        }
        replay.finish()
    }
}

/// In [`Replay::born`], an entry from before the block.
const OLD: u32 = u32::MAX;
/// In [`Replay::created`], an entry that has gone again.
const GONE: u32 = u32::MAX;

/// The ledger partway through a block.
struct Replay<'a, V> {
    moves: &'a Moves,
    view: &'a V,
    height: u32,
    /// By slot.
    entries: Vec<Option<Entry>>,
    /// By slot: the entry's place in `created`.
    born: Vec<u32>,
    /// Slots, in order of creation.
    created: Vec<u32>,
    /// What the transfer at hand has taken out of `entries`.
    taken: Vec<(u32, Entry)>,
    delta: Delta,
}

fn part<'a, T>(items: &'a [T], range: &Range<u32>) -> &'a [T] {
    &items[range.start as usize..range.end as usize]
}

impl<'a, V: View> Replay<'a, V> {
    fn new(moves: &'a Moves, view: &'a V, height: u32) -> Self {
        let mut entries = Vec::with_capacity(moves.outpoints.len());
        view.entries(&moves.outpoints, &mut entries);
        let spent = Vec::with_capacity(entries.iter().flatten().count());
        Self {
            moves,
            view,
            height,
            born: vec![OLD; entries.len()],
            entries,
            created: Vec::with_capacity(moves.targets.len()),
            taken: Vec::new(),
            delta: Delta { spent, ..Delta::default() },
        }
    }

    fn run(&mut self, next: &Move) -> Result<Result<(), Void>, LedgerError> {
        let Moves { sources: all_sources, targets: all_targets, .. } = self.moves;
        match next {
            Move::Transfer { sources, targets, needed } => {
                self.transfer(part(all_sources, sources), part(all_targets, targets), *needed)
            }
            Move::Recovery { from, target, proof } => {
                self.recover(*from, &all_targets[*target as usize], proof)
            }
        }
    }

    /// No valid chain repeats a txid, but a node also replays invalid blocks that have real work.
    /// To overwrite an entry there would burn it, and undoing the block would not bring it back.
    fn is_repeat(&self, targets: &[Target]) -> bool {
        targets.iter().any(|target| self.entries[target.slot as usize].is_some())
    }

    #[inline]
    fn transfer(
        &mut self,
        sources: &[Source],
        targets: &[Target],
        needed: Tokens,
    ) -> Result<Result<(), Void>, LedgerError> {
        if self.is_repeat(targets) {
            return Ok(Err(Void::Repeated));
        }
        self.taken.clear();
        let mut total = Tokens::ZERO;
        for source in sources {
            // Two recoveries can race, so which one holds the entry is settled only 100 blocks on.
            // The lock keeps this transaction out of every fork where that is still open.
            let counts = |entry: &mut Entry| {
                entry.recovered.is_none_or(|at| {
                    source.locked && self.height.saturating_sub(at.get()) >= RECOVERY_BLOCKS
                })
            };
            // Taking it makes an input that is listed twice count once.
            if let Some(entry) = self.entries[source.slot as usize].take_if(counts) {
                total = total.checked_add(entry.amount).ok_or(LedgerError::Supply)?;
                self.taken.push((source.slot, entry));
            }
        }
        if self.taken.is_empty() {
            return Ok(Err(Void::NoTokens));
        }
        let Some(left) = total.checked_sub(needed) else {
            for &(slot, entry) in &self.taken {
                self.entries[slot as usize] = Some(entry);
            }
            return Ok(Err(Void::NotCovered));
        };
        for at in 0..self.taken.len() {
            let (slot, entry) = self.taken[at];
            self.note_removed(slot, entry);
        }
        for target in targets {
            let amount = target.amount.unwrap_or(left);
            if amount != Tokens::ZERO {
                self.create(target.slot, Entry::new(amount, target.owner));
            }
        }
        Ok(Ok(()))
    }

    fn recover(
        &mut self,
        from: u32,
        target: &Target,
        proof: &SpendProof,
    ) -> Result<Result<(), Void>, LedgerError> {
        let Some(entry) = self.entries[from as usize] else { return Ok(Err(Void::NoTokens)) };
        if entry.owner != target.owner {
            return Ok(Err(Void::OtherOwner));
        }
        if self.is_repeat(std::slice::from_ref(target)) {
            return Ok(Err(Void::Repeated));
        }
        if self.height.saturating_sub(proof.height) < RECOVERY_BLOCKS {
            return Ok(Err(Void::TooSoon));
        }
        if proof.height < self.view.genesis_height() {
            return Ok(Err(Void::BadProof));
        }
        let root =
            self.view.merkle_root(proof.height).ok_or(LedgerError::MissingHeader(proof.height))?;
        if proof.verify(root).is_none() {
            return Ok(Err(Void::BadProof));
        }
        self.entries[from as usize] = None;
        self.note_removed(from, entry);
        self.create(target.slot, Entry { recovered: NonZeroU32::new(self.height), ..entry });
        Ok(Ok(()))
    }

    #[inline]
    fn note_removed(&mut self, slot: u32, entry: Entry) {
        let row = (self.moves.outpoints[slot as usize], entry);
        match self.born[slot as usize] {
            OLD => self.delta.spent.push(row),
            at => {
                self.created[at as usize] = GONE;
                self.delta.transient.push(row);
            }
        }
    }

    #[inline]
    fn create(&mut self, slot: u32, entry: Entry) {
        self.entries[slot as usize] = Some(entry);
        self.born[slot as usize] = self.created.len() as u32;
        self.created.push(slot);
    }

    fn finish(mut self) -> Result<Delta, LedgerError> {
        self.delta.created.reserve_exact(self.created.len() - self.delta.transient.len());
        let left = self.created.iter().filter(|&&slot| slot != GONE).map(|&slot| slot as usize);
        self.delta.created.extend(
            left.filter_map(|slot| Some((self.moves.outpoints[slot], self.entries[slot]?))),
        );
        if self.delta.keeps_supply() { Ok(self.delta) } else { Err(LedgerError::Supply) }
    }
}
