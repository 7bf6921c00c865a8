//! The ledger (section 2), one block's changes to it, and their hash (section 5).

use std::collections::HashMap;

use bitcoin::{BlockHash, OutPoint, Script, ScriptBuf, consensus, hashes::Hash};

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Entry {
    pub amount: u64,
    pub owner: ScriptBuf,
    /// The height of the recovery that made it.
    pub recovered: Option<u32>,
}

#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Ledger {
    entries: HashMap<OutPoint, Entry>,
    /// The sums of `entries` by owner, without zeros.
    balances: HashMap<ScriptBuf, u64>,
}

impl Ledger {
    pub fn entries(&self) -> &HashMap<OutPoint, Entry> {
        &self.entries
    }

    /// Every owner that has tokens.
    pub fn balances(&self) -> &HashMap<ScriptBuf, u64> {
        &self.balances
    }

    pub fn balance(&self, owner: &Script) -> u64 {
        self.balances.get(owner).copied().unwrap_or(0)
    }

    pub(crate) fn redo(&mut self, changes: &Changes) {
        self.exchange(&changes.spent, &changes.created);
    }

    pub(crate) fn undo(&mut self, changes: &Changes) {
        self.exchange(&changes.created, &changes.spent);
    }

    fn exchange(&mut self, old: &[Row], new: &[Row]) {
        for (outpoint, _) in old {
            self.remove(outpoint);
        }
        for (outpoint, entry) in new {
            self.insert(*outpoint, entry.clone());
        }
    }

    fn insert(&mut self, outpoint: OutPoint, entry: Entry) {
        *self.balances.entry(entry.owner.clone()).or_default() += entry.amount;
        assert!(self.entries.insert(outpoint, entry).is_none(), "{outpoint} was created twice");
    }

    fn remove(&mut self, outpoint: &OutPoint) -> Entry {
        let entry = self.entries.remove(outpoint).expect("only entries that exist are removed");
        let balance = self.balances.get_mut(&entry.owner).expect("an entry's owner has a balance");
        *balance -= entry.amount;
        if *balance == 0 {
            self.balances.remove(&entry.owner);
        }
        entry
    }
}

type Row = (OutPoint, Entry);

/// The spent and created rows of one block.
#[derive(Clone, Debug, Default)]
pub(crate) struct Changes {
    spent: Vec<Row>,
    created: Vec<Row>,
}

impl Changes {
    pub fn keeps_supply(&self) -> bool {
        let sum = |rows: &[Row]| rows.iter().map(|(_, e)| u128::from(e.amount)).sum::<u128>();
        sum(&self.spent) == sum(&self.created)
    }

    pub fn ledger_hash(&self, parent: [u8; 32], height: u32, block: BlockHash) -> [u8; 32] {
        let mut bytes = b"KSTLEDG1".to_vec();
        bytes.extend(parent);
        bytes.extend(height.to_le_bytes());
        bytes.extend(block.to_byte_array());
        bytes.extend((self.spent.len() as u32).to_le_bytes());
        bytes.extend((self.created.len() as u32).to_le_bytes());
        for (outpoint, _) in &self.spent {
            bytes.extend(consensus::serialize(outpoint));
        }
        for (outpoint, entry) in &self.created {
            let mut owner = entry.owner.to_bytes();
            owner.resize(34, 0);
            bytes.extend(consensus::serialize(outpoint));
            bytes.extend(entry.amount.to_le_bytes());
            bytes.extend(owner);
            bytes.extend(entry.recovered.unwrap_or(0).to_le_bytes());
        }
        blake3::hash(&bytes).into()
    }
}

/// A ledger in the middle of a block.
pub(crate) struct Edit<'a> {
    ledger: &'a mut Ledger,
    spent: Vec<Row>,
    /// The entries that this block created and that still exist, each with its turn.
    created: HashMap<OutPoint, usize>,
    turns: usize,
    /// What taproot owners have gained and lost, for the caller to take.
    pub taproot_moves: Vec<(ScriptBuf, i64)>,
}

impl<'a> Edit<'a> {
    pub fn new(ledger: &'a mut Ledger) -> Self {
        Edit {
            ledger,
            spent: Vec::new(),
            created: HashMap::new(),
            turns: 0,
            taproot_moves: Vec::new(),
        }
    }

    pub fn entry(&self, outpoint: &OutPoint) -> Option<&Entry> {
        self.ledger.entries.get(outpoint)
    }

    pub fn create(&mut self, outpoint: OutPoint, entry: Entry) {
        self.note_move(&entry, 1);
        self.ledger.insert(outpoint, entry);
        self.created.insert(outpoint, self.turns);
        self.turns += 1;
    }

    pub fn remove(&mut self, outpoint: OutPoint) {
        let entry = self.ledger.remove(&outpoint);
        self.note_move(&entry, -1);
        if self.created.remove(&outpoint).is_none() {
            self.spent.push((outpoint, entry));
        }
    }

    fn note_move(&mut self, entry: &Entry, sign: i64) {
        if entry.owner.is_p2tr() {
            self.taproot_moves
                .push((entry.owner.clone(), (entry.amount as i64).wrapping_mul(sign)));
        }
    }

    pub fn finish(self) -> Changes {
        let mut created: Vec<_> = self.created.into_iter().collect();
        created.sort_by_key(|&(_, turn)| turn);
        let row = |(outpoint, _)| (outpoint, self.ledger.entries[&outpoint].clone());
        Changes { spent: self.spent, created: created.into_iter().map(row).collect() }
    }
}
