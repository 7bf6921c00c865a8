//! Makes blocks straight from the specification's byte layouts. Most choices are right, and each
//! is now and then wrong by as little as possible.

use std::rc::Rc;

use bitcoin::{
    Amount, Block, BlockHash, CompactTarget, OutPoint, ScriptBuf, Sequence, Transaction, TxIn,
    TxMerkleNode, TxOut, Txid,
    absolute::LockTime,
    block::{self, Header},
    consensus::serialize,
    hashes::{Hash, sha256d},
    transaction::Version,
};
use kestrel_reference::Ledger;
use rand::{Rng, SeedableRng, seq::IndexedRandom};
use rand_chacha::ChaCha8Rng;

pub const MARK: u8 = 0x4b;
/// As large as can be, so that sums overflow if they are done carelessly.
pub const SUPPLY: u64 = u64::MAX;

/// What a transaction can spend: an outpoint, its amount, and the height of its recovery.
type Coin = (OutPoint, u64, Option<u32>);

pub struct Forge {
    rng: ChaCha8Rng,
}

impl Forge {
    pub fn new(seed: u64) -> Self {
        Forge { rng: ChaCha8Rng::seed_from_u64(seed) }
    }

    pub fn fork_depth(&mut self) -> usize {
        self.mostly(0, &[1, 1, 2, 5])
    }

    pub fn genesis(&mut self) -> Block {
        let data = [&b"KST\0\0"[..], &varint(SUPPLY), &[0; 4]].concat();
        let carrier = [&[0x6a, data.len() as u8][..], &data].concat();
        let inputs = vec![input(self.stranger(), 0)];
        let issue = transaction(2, inputs, vec![owner(0x51, 32, 0), carrier]);
        self.seal(BlockHash::all_zeros(), None, vec![issue])
    }

    pub fn block(&mut self, chain: &[Rc<Block>], first_height: u32, ledger: &Ledger) -> Block {
        let height = first_height + chain.len() as u32;
        let mut coins: Vec<Coin> =
            ledger.entries().iter().map(|(at, e)| (*at, e.amount, e.recovered)).collect();
        coins.sort();
        let mut transactions: Vec<Transaction> = Vec::new();
        for _ in 0..self.rng.random_range(0..10) {
            let made = match self.rng.random_range(0..20) {
                0 => {
                    let earlier = &chain[chain.len().saturating_sub(2)].txdata[1..];
                    earlier.choose(&mut self.rng).cloned()
                }
                1..=7 => {
                    let fee = self.stranger();
                    self.recovery(chain, first_height, ledger, fee)
                }
                _ => Some(self.transfer(&coins, height)),
            };
            let Some(made) = made.filter(|made| !transactions.contains(made)) else { continue };
            // Later transactions of the block may build on it.
            coins.push((OutPoint::new(made.compute_txid(), 0), 1, None));
            transactions.push(made);
        }
        // A coinbase must move nothing, even with a payload that would.
        let recovery = self.recovery(chain, first_height, ledger, OutPoint::null());
        let coinbase = self.mostly(None, &[recovery]);
        self.seal(chain[chain.len() - 1].block_hash(), coinbase, transactions)
    }

    fn transfer(&mut self, coins: &[Coin], height: u32) -> Transaction {
        let about_mature: Vec<Coin> = (coins.iter().copied())
            .filter(|coin| coin.2.is_some_and(|at| (99..=101).contains(&(height - at))))
            .collect();
        let newest = &coins[coins.len().saturating_sub(3)..];
        let mut spent: Vec<Coin> = Vec::new();
        for _ in 0..self.rng.random_range(1..=3) {
            let among = *[coins, coins, newest, &about_mature].choose(&mut self.rng).unwrap();
            spent.push(among.choose(&mut self.rng).copied().unwrap_or((self.stranger(), 0, None)));
        }
        let total = spent.iter().fold(0, |total: u64, coin| total.saturating_add(coin.1));

        let mut vouts = vec![0, 1, 2, 3];
        let remainder = vouts.remove(self.rng.random_range(0..4));
        vouts.truncate(self.rng.random_range(0..=3));
        if self.mostly(false, &[true]) {
            vouts.reverse();
        }
        let mut body = self.number(remainder);
        for &vout in &vouts {
            let share = total / (vouts.len() as u64 + self.rng.random_range(0..2));
            let amount = self.mostly(share, &[0, 1, total.saturating_add(1), u64::MAX]);
            body.extend(self.number(vout));
            body.extend(self.number(amount));
        }
        let sequences =
            [100, 100, 100, 101, 99, 100 | 1 << 22, 100 | 1 << 31, 100 | 1 << 16, 1 << 16];
        let lock = |coin: &Coin| input(coin.0, *sequences.choose(&mut self.rng).unwrap());
        let inputs = spent.iter().map(lock).collect();
        let outputs = (0..4).map(|_| self.script()).collect();
        self.finish(1, body, inputs, outputs)
    }

    fn recovery(
        &mut self,
        chain: &[Rc<Block>],
        first: u32,
        ledger: &Ledger,
        fee: OutPoint,
    ) -> Option<Transaction> {
        let age = *[99, 100, 100, 101, 110].choose(&mut self.rng)?;
        let index = chain.len().checked_sub(age)?;
        let block = &chain[index];
        let mut detached = Vec::new();
        for (position, spender) in block.txdata.iter().enumerate() {
            for (number, input) in spender.input.iter().enumerate() {
                let entry = ledger.entries().get(&input.previous_output);
                detached.extend(entry.map(|entry| (position, number, entry.owner.to_bytes())));
            }
        }
        let (position, number, script) = detached.choose(&mut self.rng)?.clone();

        let depth = branch(block, 0).len() as u64 / 32;
        let claimed = self.mostly(position as u64, &[position as u64 + (1 << depth)]);
        let fields = [0, number as u64, u64::from(first) + index as u64, claimed, depth];
        let mut body: Vec<u8> = fields.into_iter().flat_map(|field| self.number(field)).collect();
        for position in [position, self.mostly(0, &[position])] {
            body.extend(serialize(&block.txdata[position]));
            body.extend(branch(block, position));
        }
        let any = self.script();
        let outputs = vec![self.mostly(script, &[any])];
        Some(self.finish(2, body, vec![input(fee, 0)], outputs))
    }

    /// Adds the carrier, and grinds the lock time until the txid is marked, or is not.
    fn finish(
        &mut self,
        kind: u8,
        body: Vec<u8>,
        inputs: Vec<TxIn>,
        mut outputs: Vec<Vec<u8>>,
    ) -> Transaction {
        let mut data = [&b"KST"[..], &[self.mostly(kind, &[0, 1, 2, 3])], &body, &[0; 4]].concat();
        let at = self.rng.random_range(0..data.len());
        match self.mostly(0, &[1, 2, 3, 4]) {
            1 => data[at] ^= 1 << self.rng.random_range(0..8),
            2 => data.truncate(at),
            3 => data.insert(at, self.rng.random()),
            4 => data.push(0),
            _ => {}
        }
        let length = (data.len() as u32).to_le_bytes();
        let mut pushes =
            vec![[&[0x4e][..], &length].concat(), [&[0x4d][..], &length[..2]].concat()];
        pushes.extend((data.len() <= 0xff).then(|| vec![0x4c, length[0]]));
        pushes.extend((data.len() <= 0x4b).then(|| vec![length[0]]));
        let push = pushes.choose(&mut self.rng).unwrap();
        let carrier = [&[0x6a][..], push, &data, self.mostly(&[][..], &[&[0x51][..]])].concat();
        outputs.push(carrier.clone());
        let seconds = [carrier, b"\x6a\x03KST".to_vec(), b"\x6a\x04KST".to_vec(), vec![0x6a]];
        outputs.extend(self.mostly(None, &seconds.map(Some)));

        let version = *[2, 2, 2, 1, 3, -1].choose(&mut self.rng).unwrap();
        let mut made = transaction(version, inputs, outputs);
        let marked = self.rng.random_ratio(9, 10);
        while (made.compute_txid().as_byte_array()[0] == MARK) != marked {
            made.lock_time = LockTime::from_consensus(self.rng.random());
        }
        made
    }

    fn seal(
        &mut self,
        parent: BlockHash,
        coinbase: Option<Transaction>,
        mut txdata: Vec<Transaction>,
    ) -> Block {
        let plain =
            transaction(2, vec![input(OutPoint::null(), self.rng.random())], vec![self.script()]);
        txdata.insert(0, coinbase.unwrap_or(plain));
        let header = Header {
            version: block::Version::TWO,
            prev_blockhash: parent,
            merkle_root: TxMerkleNode::all_zeros(),
            time: 0,
            bits: CompactTarget::default(),
            nonce: 0,
        };
        let mut block = Block { header, txdata };
        block.header.merkle_root = block.compute_merkle_root().unwrap();
        block
    }

    /// A varint of `right`, or of a neighbour, or one that is malformed.
    fn number(&mut self, right: u64) -> Vec<u8> {
        let mut padded = varint(right);
        *padded.last_mut().unwrap() |= 0x80;
        padded.push(0);
        let near = [right.wrapping_add(1), right.wrapping_sub(1), right ^ 1 << 32].map(varint);
        let wrong = [&near[..], &[padded, [&[0xff; 9][..], &[2]].concat()]].concat();
        if self.rng.random_ratio(1, 2) { varint(right) } else { self.mostly(varint(right), &wrong) }
    }

    fn script(&mut self) -> Vec<u8> {
        let key = self.rng.random_range(0..5);
        let forms = [(0, 20), (0, 32), (0x51, 32), (0x51, 20), (0x60, 32)];
        let &(version, length) = forms.choose(&mut self.rng).unwrap();
        let mut trailing = owner(0, 20, key);
        trailing.extend([0; 12]);
        let odd = [owner(0x50, 32, key), owner(0x61, 20, key), owner(0x51, 21, key), trailing];
        self.mostly(owner(version, length, key), &odd)
    }

    fn stranger(&mut self) -> OutPoint {
        OutPoint::new(Txid::from_byte_array(self.rng.random()), 0)
    }

    fn mostly<T: Clone>(&mut self, right: T, wrong: &[T]) -> T {
        if self.rng.random_ratio(1, 16) {
            wrong.choose(&mut self.rng).unwrap().clone()
        } else {
            right
        }
    }
}

fn varint(value: u64) -> Vec<u8> {
    match value {
        0..0x80 => vec![value as u8],
        _ => [vec![value as u8 | 0x80], varint(value >> 7)].concat(),
    }
}

fn owner(version: u8, length: u8, key: u8) -> Vec<u8> {
    [vec![version, length], vec![key; length.into()]].concat()
}

fn input(previous_output: OutPoint, sequence: u32) -> TxIn {
    TxIn { previous_output, sequence: Sequence(sequence), ..TxIn::default() }
}

fn transaction(version: i32, input: Vec<TxIn>, scripts: Vec<Vec<u8>>) -> Transaction {
    let output = |script| TxOut { value: Amount::ZERO, script_pubkey: ScriptBuf::from(script) };
    let output = scripts.into_iter().map(output).collect();
    Transaction { version: Version(version), lock_time: LockTime::ZERO, input, output }
}

fn branch(block: &Block, mut position: usize) -> Vec<u8> {
    let mut level: Vec<_> =
        block.txdata.iter().map(|tx| tx.compute_txid().to_byte_array()).collect();
    let mut branch = Vec::new();
    while level.len() > 1 {
        branch.extend(level.get(position ^ 1).unwrap_or(&level[position]));
        let parent = |pair: &[[u8; 32]]| [pair[0], pair[pair.len() - 1]].concat();
        level = level.chunks(2).map(|p| sha256d::Hash::hash(&parent(p)).to_byte_array()).collect();
        position /= 2;
    }
    branch
}
