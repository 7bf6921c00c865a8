//! Traffic with the shape of our wallets', for measuring encodings.
//!
//! A [`World`](crate::World) draws each owner and each coin afresh. Our wallets pay to the next key of
//! a ring, spend their own change, and lay a swap out in a fixed order. This generator does the same,
//! but it makes only bundles: nothing is signed, and its first coins come from nowhere.

use std::collections::BTreeMap;

use bitcoin::absolute::LockTime;
use bitcoin::block::Version as BlockVersion;
use bitcoin::hashes::{Hash, sha256};
use bitcoin::transaction::Version;
use bitcoin::{BlockHash, CompactTarget, OutPoint, ScriptBuf, Sequence, Transaction, TxIn, Txid};
use kestrel_chain::{Bundle, Header, Leaf, Tx, is_marked, merkle_root};
use kestrel_ledger::{Payload, find_nonce};
use rand::seq::SliceRandom;
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;

use crate::coinbase;
use crate::history::Load;
use crate::limits::{BUSY_PERCENT, BUSY_RANK_BITS, CARRIER_SATS, MARK, SPACING_S, SUBSIDY};
use crate::plan::{amounts, pay};

pub(crate) const WALLETS: u32 = 200_000;
/// The wallet's own figure.
pub(crate) const RING_KEYS: u32 = 500;
/// The rest are sends. This share is an assumption.
pub(crate) const SWAP_PERCENT: u32 = 70;

/// A wallet's chains of keys.
#[derive(Clone, Copy)]
enum Ring {
    Tokens,
    TokenChange,
    CoinChange,
}

#[derive(Clone, Copy, PartialEq)]
enum Asset {
    Tokens,
    Coin,
}

#[derive(Clone, Copy)]
struct Output {
    outpoint: OutPoint,
    sats: u64,
    tokens: u64,
}

#[derive(Default)]
struct Wallet {
    unspent: Vec<Output>,
    /// By ring.
    used_keys: [u32; 3],
}

/// An output that a transaction is to have: its wallet and ring, its base coin and its tokens.
struct Payment(u32, Ring, u64, u64);

/// Makes one block after another.
pub struct Traders {
    rng: ChaCha8Rng,
    wallets: BTreeMap<u32, Wallet>,
    parent: BlockHash,
    height: u32,
}

impl Traders {
    pub fn new(seed: u64) -> Self {
        let (rng, wallets) = (ChaCha8Rng::seed_from_u64(seed), BTreeMap::new());
        Self { rng, wallets, parent: BlockHash::all_zeros(), height: 0 }
    }

    /// A block with the load's transfers and others. Its header has no proof of work.
    pub fn next_block(&mut self, load: Load) -> Bundle {
        self.height += 1;
        let payout = pay(key(0, 0, 0), SUBSIDY.to_sat());
        let first = coinbase::ordinary(self.height, self.rng.random(), payout, &[]).decode();
        let mut all = vec![Tx::strip(&first.expect("it was just encoded"))];
        let mut are_transfers = vec![true; load.transfers as usize];
        are_transfers.resize((load.transfers + load.others) as usize, false);
        are_transfers.shuffle(&mut self.rng);
        for is_transfer in are_transfers {
            all.push(Tx::strip(&if is_transfer { self.transfer() } else { self.other() }));
        }
        let all = all.iter().map(|bytes| Tx::parse(bytes).expect("it was just encoded"));
        let leaf = |(position, tx): (usize, _)| match Tx::txid(&tx) {
            txid if position == 0 || is_marked(txid, MARK) => Leaf::Full(tx),
            txid => Leaf::Bare(txid),
        };
        let leaves: Vec<_> = all.enumerate().map(leaf).collect();
        let header = Header {
            version: BlockVersion::NO_SOFT_FORK_SIGNALLING,
            prev_blockhash: self.parent,
            merkle_root: merkle_root(leaves.iter().map(Leaf::txid)).expect("there is a coinbase"),
            time: self.height * SPACING_S,
            bits: CompactTarget::default(),
            nonce: self.rng.random(),
        };
        self.parent = header.block_hash();
        Bundle::from_leaves(&header, MARK, &leaves).expect("the load fits a block")
    }

    /// A stranger's payment with change, of which a run holds one in 256.
    fn other(&mut self) -> Transaction {
        let from =
            OutPoint::new(Txid::from_byte_array(self.rng.random()), self.rng.random_range(0..2));
        let output = [(); 2].map(|()| {
            let script = [&[0, 20], &self.rng.random::<[u8; 20]>()[..]].concat();
            pay(script.into(), amount(&mut self.rng))
        });
        transaction([from], output.into())
    }

    fn transfer(&mut self) -> Transaction {
        let (tokens, fee, taker) =
            (amount(&mut self.rng), self.rng.random_range(200..5_000), self.trader());
        let (mut inputs, mut payments) = (Vec::new(), Vec::new());
        let mut due = fee + CARRIER_SATS;
        if self.rng.random_ratio(SWAP_PERCENT, 100) {
            let (maker, price) =
                (self.busy(), tokens * self.rng.random_range(9_000..11_000) / 9_973);
            let (seller, buyer) = if self.rng.random() { (maker, taker) } else { (taker, maker) };
            payments.push(Payment(seller, Ring::CoinChange, price + CARRIER_SATS, 0));
            payments.push(Payment(buyer, Ring::TokenChange, CARRIER_SATS, tokens));
            payments.extend(self.fund_tokens(seller, tokens, &mut inputs));
            if buyer == maker {
                let left = self.fund(maker, price, Asset::Coin, &mut inputs);
                payments.push(Payment(maker, Ring::CoinChange, left + CARRIER_SATS, 0));
            } else {
                due += price;
            }
        } else {
            payments.push(Payment(self.trader(), Ring::Tokens, CARRIER_SATS, tokens));
            payments.extend(self.fund_tokens(taker, tokens, &mut inputs));
        }
        let left = self.fund(taker, due, Asset::Coin, &mut inputs);
        let carrier = payments.len();
        let amounts = amounts(payments.iter().map(|Payment(.., tokens)| *tokens));
        let payload = Payload::Transfer { amounts, remainder: carrier as u32 + 1 };
        payments.push(Payment(taker, Ring::CoinChange, left + CARRIER_SATS, 0));

        let mut outputs = Vec::new();
        for &Payment(owner, ring, sats, _) in &payments {
            let used = &mut self.wallets.entry(owner).or_default().used_keys[ring as usize];
            outputs.push(pay(key(owner, ring as u32, *used % RING_KEYS), sats));
            *used += 1;
        }
        outputs.insert(carrier, pay(payload.script(0), 0));
        let mut transaction = transaction(inputs, outputs);
        let txid = find_nonce(&mut transaction, MARK).expect("the payload is well formed");
        for (index, Payment(owner, _, sats, tokens)) in payments.into_iter().enumerate() {
            let outpoint = OutPoint::new(txid, (index + usize::from(index >= carrier)) as u32);
            self.wallets.entry(owner).or_default().unspent.push(Output { outpoint, sats, tokens });
        }
        transaction
    }

    fn fund_tokens(
        &mut self,
        owner: u32,
        tokens: u64,
        inputs: &mut Vec<OutPoint>,
    ) -> Option<Payment> {
        let left = self.fund(owner, tokens, Asset::Tokens, inputs);
        (left > 0).then_some(Payment(owner, Ring::TokenChange, CARRIER_SATS, left))
    }

    /// Spends the smallest output that is enough, as the wallet does, and gives what is left of it.
    /// A wallet that has none is taken to have one from before the first block.
    fn fund(&mut self, owner: u32, needed: u64, asset: Asset, inputs: &mut Vec<OutPoint>) -> u64 {
        let unspent = &mut self.wallets.entry(owner).or_default().unspent;
        let worth = |output: &Output| match asset {
            Asset::Tokens => output.tokens,
            Asset::Coin => {
                if output.tokens == 0 {
                    output.sats
                } else {
                    0
                }
            }
        };
        let enough = (0..unspent.len()).filter(|&at| worth(&unspent[at]) >= needed);
        if let Some(at) = enough.min_by_key(|&at| worth(&unspent[at])) {
            let output = unspent.swap_remove(at);
            inputs.push(output.outpoint);
            return worth(&output) - needed;
        }
        // Old tokens came from a marked transaction, and so did half of the old coins.
        let mut txid: [u8; 32] = self.rng.random();
        if asset == Asset::Tokens || self.rng.random() {
            txid[0] = MARK;
        }
        inputs.push(OutPoint::new(Txid::from_byte_array(txid), self.rng.random_range(0..4)));
        self.rng.random_range(0..10 * needed)
    }

    fn trader(&mut self) -> u32 {
        let is_busy = self.rng.random_ratio(BUSY_PERCENT, 100);
        if is_busy { self.busy() } else { self.rng.random_range(0..WALLETS) }
    }

    /// Each doubling of rank halves a wallet's traffic. The makers are among these.
    fn busy(&mut self) -> u32 {
        let first = 1u32 << self.rng.random_range(0..BUSY_RANK_BITS);
        self.rng.random_range(first..2 * first)
    }
}

/// From 10,000 to 100,000,000, evenly on a log scale. Half are round, as people type them.
pub(crate) fn amount(rng: &mut impl Rng) -> u64 {
    let unit = 10u64.pow(rng.random_range(3..7));
    let amount = rng.random_range(10 * unit..100 * unit);
    if rng.random() { amount / unit * unit } else { amount }
}

/// A taproot script that is as random as a real one.
fn key(owner: u32, ring: u32, index: u32) -> ScriptBuf {
    let key = sha256::Hash::hash([owner, ring, index].map(u32::to_le_bytes).as_flattened());
    [&[0x51, 32], &key[..]].concat().into()
}

fn transaction(
    inputs: impl IntoIterator<Item = OutPoint>,
    output: Vec<bitcoin::TxOut>,
) -> Transaction {
    let sequence = Sequence::ENABLE_RBF_NO_LOCKTIME;
    let input = |previous_output| TxIn { previous_output, sequence, ..TxIn::default() };
    let input = inputs.into_iter().map(input).collect();
    Transaction { version: Version::TWO, lock_time: LockTime::ZERO, input, output }
}
