//! A small chain with true Merkle roots, and the ledger that follows it.

use bitcoin::absolute::LockTime;
use bitcoin::consensus::serialize;
use bitcoin::constants::genesis_block;
use bitcoin::hashes::Hash;
use bitcoin::transaction::Version;
use bitcoin::{Amount, Block, Network, ScriptBuf, Sequence, Transaction, TxIn, TxOut, Txid};
use kestrel_chain::{BlockId, Bundle, is_marked};
use kestrel_ledger::*;

pub const MARK: u8 = 0x4b;
pub const GENESIS_HEIGHT: u32 = 10;

/// Owners are letters. `b` has the short kind of script.
pub fn owner(name: char) -> Owner {
    let prefix: &[u8] = if name == 'b' { &[0, 20] } else { &[0x51, 32] };
    Owner::from_script(&[prefix, &vec![name as u8; prefix[1].into()]].concat()).unwrap()
}

pub fn out(tx: &Transaction, vout: u32) -> OutPoint {
    OutPoint::new(tx.compute_txid(), vout)
}

/// An output that holds no tokens.
pub fn coin(number: u32) -> OutPoint {
    OutPoint::new(Txid::from_byte_array([0xc0; 32]), number)
}

/// One output for each letter of `owners`, then the `extra` scripts.
pub fn draft(inputs: &[OutPoint], owners: &str, extra: &[ScriptBuf]) -> Transaction {
    let owned = owners.chars().map(|name| (1000, owner(name).script().to_owned()));
    let outputs = owned.chain(extra.iter().map(|script| (0, script.clone())));
    Transaction {
        version: Version::TWO,
        lock_time: LockTime::ZERO,
        input: inputs
            .iter()
            .map(|&previous_output| TxIn { previous_output, ..TxIn::default() })
            .collect(),
        output: outputs
            .map(|(sats, script_pubkey)| TxOut { value: Amount::from_sat(sats), script_pubkey })
            .collect(),
    }
}

/// Varies the lock time until the transaction is marked, or is not. It works with any payload.
pub fn with_mark(mut tx: Transaction, marked: bool) -> Transaction {
    while is_marked(tx.compute_txid(), MARK) != marked {
        tx.lock_time = LockTime::from_consensus(tx.lock_time.to_consensus_u32() + 1);
    }
    tx
}

pub fn payload(amounts: &[(u32, u64)], remainder: u32) -> ScriptBuf {
    Payload::Transfer {
        amounts: amounts.iter().map(|&(vout, n)| (vout, Tokens(n))).collect(),
        remainder,
    }
    .script(0)
}

fn with_nonce(mut tx: Transaction) -> Transaction {
    assert_eq!(find_nonce(&mut tx, MARK), Ok(tx.compute_txid()));
    tx
}

pub fn transfer(
    inputs: &[OutPoint],
    owners: &str,
    amounts: &[(u32, u64)],
    remainder: u32,
) -> Transaction {
    with_nonce(draft(inputs, owners, &[payload(amounts, remainder)]))
}

/// The same transaction with this sequence on every input.
pub fn with_sequence(mut tx: Transaction, sequence: u32) -> Transaction {
    tx.input.iter_mut().for_each(|input| input.sequence = Sequence(sequence));
    with_nonce(tx)
}

pub fn plain_spend(input: OutPoint) -> Transaction {
    with_mark(draft(&[input], "z", &[]), false)
}

/// Recovers what the proof's spender spent first, to output 0.
pub fn recovery(funding: OutPoint, to: char, proof: SpendProof) -> Transaction {
    with_nonce(draft(
        &[funding],
        &to.to_string(),
        &[Payload::Recovery { vout: 0, input: 0, proof }.script(0)],
    ))
}

#[derive(Clone)]
pub struct World {
    pub genesis: Genesis,
    pub ledger: MemoryLedger,
    pub hash: LedgerHash,
    /// From the genesis block on.
    pub blocks: Vec<Block>,
}

fn block(parent: &Block, height: u32, txs: &[Transaction]) -> Block {
    let mut coinbase = draft(&[OutPoint::null()], "", &[ScriptBuf::new()]);
    coinbase.input[0].script_sig =
        ScriptBuf::builder().push_int(height.into()).push_int(0).into_script();
    let mut block = Block { header: parent.header, txdata: [&[coinbase], txs].concat() };
    block.header.prev_blockhash = parent.block_hash();
    block.header.merkle_root = block.compute_merkle_root().unwrap();
    block
}

pub fn bundle(block: &Block) -> Bundle {
    Bundle::from_block(&serialize(block), MARK).unwrap()
}

impl World {
    /// `a` has 100 tokens at `first(0)`, `b` 50 at `first(1)` and `c` 7 at `first(2)`.
    pub fn new() -> Self {
        let amounts = vec![(0, Tokens(100)), (1, Tokens(50)), (2, Tokens(7))];
        let issue = draft(&[coin(0)], "abc", &[Payload::Issue { amounts }.script(0)]);
        let block = block(&genesis_block(Network::Regtest), GENESIS_HEIGHT, &[issue]);
        let id = BlockId { height: GENESIS_HEIGHT, hash: block.block_hash() };
        let genesis = Genesis::from_transaction(id, &block.txdata[1]).unwrap();
        let mut ledger = MemoryLedger::new(&genesis);
        ledger.merkle_roots.insert(GENESIS_HEIGHT, block.header.merkle_root);
        Self { hash: genesis.ledger_hash(), genesis, ledger, blocks: vec![block] }
    }

    pub fn first(&self, vout: u32) -> OutPoint {
        OutPoint::new(self.genesis.txid, vout)
    }

    pub fn height(&self) -> u32 {
        GENESIS_HEIGHT + self.blocks.len() as u32 - 1
    }

    /// Applies one more block, and checks on the way that it keeps the supply and can be undone.
    pub fn mine(&mut self, txs: &[Transaction]) -> Delta {
        let height = self.height() + 1;
        let block = block(self.blocks.last().unwrap(), height, txs);
        let delta = apply(&self.ledger, height, bundle(&block)).unwrap();
        if !txs.is_empty() {
            let before = self.ledger.entries.clone();
            self.ledger.commit(&delta);
            self.ledger.undo(&delta);
            assert_eq!(self.ledger.entries, before);
        }
        self.ledger.commit(&delta);
        assert_eq!(
            Tokens::checked_sum(self.ledger.entries.values().map(|e| e.amount)),
            Some(self.genesis.supply())
        );
        self.ledger.merkle_roots.insert(height, block.header.merkle_root);
        self.hash = self.hash.next(BlockId { height, hash: block.block_hash() }, &delta);
        self.blocks.push(block);
        delta
    }

    pub fn wait(&mut self, blocks: u32) {
        (0..blocks).for_each(|_| drop(self.mine(&[])));
    }

    /// What `tx` would do in the next block.
    pub fn preview(&self, tx: &Transaction) -> Result<Delta, Void> {
        preview(&self.ledger, self.height() + 1, Some(MARK), tx).unwrap()
    }

    /// Why `tx` would move nothing in the next block. Mining it must agree.
    pub fn void(&self, tx: &Transaction) -> Void {
        assert_eq!(self.clone().mine(std::slice::from_ref(tx)), Delta::default());
        self.preview(tx).unwrap_err()
    }

    pub fn proof(&self, spender: &Transaction) -> SpendProof {
        let (height, block) =
            (GENESIS_HEIGHT..).zip(&self.blocks).find(|(_, b)| b.txdata.contains(spender)).unwrap();
        SpendProof::new(height, &bundle(block), spender).unwrap()
    }

    /// Compares the whole ledger.
    pub fn assert_holds(&self, expected: &[(OutPoint, char, u64)]) {
        let held = self
            .ledger
            .entries
            .iter()
            .map(|(&outpoint, entry)| (outpoint, entry.owner, entry.amount.0));
        let mut expected: Vec<_> =
            expected.iter().map(|&(outpoint, name, n)| (outpoint, owner(name), n)).collect();
        expected.sort();
        assert_eq!(held.collect::<Vec<_>>(), expected);
    }
}
