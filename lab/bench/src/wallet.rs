//! The time that a large wallet takes over each command, without HTTP or the disk.

use std::collections::{BTreeMap, BTreeSet};
use std::convert::Infallible;
use std::time::Instant;

use anyhow::{Result, ensure};
use bitcoin::absolute::LockTime;
use bitcoin::hashes::Hash;
use bitcoin::transaction::Version;
use bitcoin::{
    Amount, Block, OutPoint, ScriptBuf, Transaction, TxIn, TxMerkleNode, TxOut, Txid, WScriptHash,
};
use kestrel_chain::{BlockId, Bundle, Header};
use kestrel_index::BlockTable;
use kestrel_ledger::{Delta, Entry, MemoryLedger, Owner, Payload, Tokens, View, apply, find_nonce};
use kestrel_traffic::MARK;
use kestrel_wallet::{
    Action, Ledger, Network, Order, Origin, Seed, Signer, Subject, Vault, Wallet,
};
use serde::Serialize;

/// As many as a wallet hands out fresh addresses for.
const SWAPS_PER_BLOCK: u32 = 20;
const LOT: u64 = 100;
const CARRIER: u64 = 330;

#[derive(Serialize)]
pub struct WalletReport {
    pub swaps: u32,
    pub file_bytes: usize,
    /// Each step's slowest and fastest round.
    pub milliseconds: Vec<(&'static str, f64, f64)>,
}

/// Headers without proof of work, which a wallet leaves to its node.
#[derive(Default)]
struct Chain {
    headers: Vec<Header>,
    ledger: MemoryLedger,
    by_owner: BTreeMap<Owner, BTreeSet<OutPoint>>,
}

impl View for Chain {
    fn entry(&self, outpoint: &OutPoint) -> Option<Entry> {
        self.ledger.entry(outpoint)
    }

    fn merkle_root(&self, height: u32) -> Option<TxMerkleNode> {
        self.header(height).map(|header| header.merkle_root)
    }

    fn genesis_height(&self) -> u32 {
        0
    }
}

impl Ledger for Chain {
    fn block(&self) -> BlockId {
        let height = self.headers.len() - 1;
        BlockId { height: height as u32, hash: self.headers[height].block_hash() }
    }

    fn is_synced(&self) -> bool {
        true
    }

    fn certified(&self) -> Option<BlockId> {
        Some(self.block())
    }

    fn header(&self, height: u32) -> Option<Header> {
        self.headers.get(height as usize).copied()
    }

    fn entries_of(&self, owner: &Owner) -> Vec<(OutPoint, Entry)> {
        let owned = self.by_owner.get(owner).into_iter().flatten();
        owned.filter_map(|outpoint| Some((*outpoint, self.entry(outpoint)?))).collect()
    }
}

impl Chain {
    fn mine(
        &mut self,
        transactions: Vec<Transaction>,
        time: u32,
    ) -> Result<(Vec<u8>, Bundle, Delta)> {
        let coinbase = transaction(&[OutPoint::null()], vec![output(time.into(), &stranger())]);
        let mut block = bitcoin::constants::genesis_block(bitcoin::Network::Regtest);
        block = Block { txdata: [vec![coinbase], transactions].concat(), ..block };
        block.header.prev_blockhash =
            self.headers.last().map_or(Hash::all_zeros(), Header::block_hash);
        block.header.merkle_root = block.compute_merkle_root().expect("it has a coinbase");
        let raw = bitcoin::consensus::serialize(&block);
        let bundle = Bundle::from_block(&raw, MARK)?;
        let delta = apply(self, self.headers.len() as u32, &bundle)?;
        self.ledger.commit(&delta);
        for (outpoint, entry) in &delta.created {
            self.by_owner.entry(entry.owner).or_default().insert(*outpoint);
        }
        self.headers.push(block.header);
        Ok((raw, bundle, delta))
    }
}

fn stranger() -> ScriptBuf {
    ScriptBuf::new_p2wsh(&WScriptHash::all_zeros())
}

fn output(value: u64, script: &ScriptBuf) -> TxOut {
    TxOut { value: Amount::from_sat(value), script_pubkey: script.clone() }
}

fn transaction(spends: &[OutPoint], output: Vec<TxOut>) -> Transaction {
    let input =
        spends.iter().map(|&previous_output| TxIn { previous_output, ..TxIn::default() }).collect();
    Transaction { version: Version::TWO, lock_time: LockTime::ZERO, input, output }
}

struct Trader {
    chain: Chain,
    wallet: Wallet,
    writes: Vec<Vec<u8>>,
    /// The coin that pays for the next swap.
    purse: OutPoint,
    swaps: u32,
}

impl Trader {
    /// A purchase that leaves one more token output and one more coin, each on a key of its own.
    fn swap(&mut self) -> Result<Transaction> {
        self.swaps += 1;
        let offered = OutPoint::new(Txid::hash(&self.swaps.to_le_bytes()), 0);
        let seller = Owner::from_script(stranger().as_bytes()).expect("native segwit");
        self.chain.ledger.entries.insert(offered, Entry::new(Tokens(LOT), seller));
        let to = self.wallet.receive(true);
        let payload = Payload::Transfer { amounts: vec![(0, Tokens(LOT))], remainder: 1 };
        let value = 10_000 + u64::from(self.swaps) * 7_919 % 90_000;
        let coins = [output(value, &to.coin_script), output(value, &to.coin_script)];
        let outputs = [
            [output(CARRIER, &to.token_script)].as_slice(),
            &coins,
            &[output(0, &payload.script(0))],
        ]
        .concat();
        let mut swap = transaction(&[offered, self.purse], outputs);
        self.purse = OutPoint::new(find_nonce(&mut swap, MARK)?, 1);
        Ok(swap)
    }

    fn block(&mut self, swaps: u32) -> Result<(Vec<u8>, Bundle, Delta)> {
        let swaps = (0..swaps).map(|_| self.swap()).collect::<Result<_>>()?;
        self.chain.mine(swaps, self.swaps)
    }

    fn follow(&mut self, (_, bundle, delta): &(Vec<u8>, Bundle, Delta)) {
        self.wallet.observe(self.chain.block(), bundle, delta);
        self.wallet.follow(&self.chain);
        // All of the wallet's transactions are marked, so a search has nothing to add.
        let provider = [0; 32];
        self.wallet.passed(provider, self.chain.block().height);
        self.wallet.conclude(&[provider], &[], &[provider], 0);
        self.save();
    }

    fn save(&mut self) {
        let write = |bytes: &[u8]| {
            self.writes.push(bytes.to_vec());
            Ok::<_, Infallible>(())
        };
        let Ok(()) = self.wallet.save(write);
    }

    fn place(&mut self, action: Action) -> Result<()> {
        self.wallet.place(&self.chain, 0, &Order::from(action))?;
        self.save();
        Ok(())
    }
}

/// Builds a wallet with `swaps` swaps, token outputs and coins, and times each command on it.
pub fn wallet(swaps: u32, rounds: usize) -> Result<WalletReport> {
    let (network, seed) = (Network::new([0; 32], "bcrt", MARK, 0)?, Seed::from_entropy([1; 16]));
    let (vault, signer) =
        (Vault::seal(&seed, "", 0, [0; 24])?, Signer::new(&seed, network.coin_type));
    let wallet = Wallet::create(network, vault, signer, Origin::New { height: 0 });
    let purse = OutPoint::new(Txid::hash(b"first coin"), 0);
    let mut trader =
        Trader { chain: Chain::default(), wallet, writes: Vec::new(), purse, swaps: 0 };
    while trader.swaps < swaps {
        let block = trader.block(SWAPS_PER_BLOCK.min(swaps - trader.swaps))?;
        trader.follow(&block);
    }
    let file_bytes = trader.writes.iter().map(Vec::len).sum();
    let to = Owner::from_script(stranger().as_bytes()).expect("native segwit").to_string();

    let mut times = Times::default();
    for _ in 0..rounds {
        let t = &mut trader;
        t.wallet = times.of("open the file", || Wallet::open(network, &t.writes))?;
        times.of("first view of the ledger", || t.wallet.follow(&t.chain));
        let balance = times.of("balance", || t.wallet.balance(&t.chain))?;
        ensure!(balance.tokens.total == (u64::from(t.swaps) * LOT).into(), "a wrong balance");
        ensure!(balance.coin.block == balance.block, "the search lags");
        times.of("receive", || t.wallet.receive(true));
        times.of("info", || t.wallet.info());
        times.of("history, 100 items", || t.wallet.history(None, 100, false));
        let rows = times.of("history as CSV", || t.wallet.csv())?.lines().count();
        ensure!(rows > t.swaps as usize, "the history lacks swaps");
        times.of("send tokens", || {
            t.place(Action::Send { to: to.clone(), amount: Some((LOT * 3).into()) })
        })?;
        times.of("sell", || {
            t.place(Action::Sell { tokens: LOT.into(), price: LOT.into(), seconds: None })
        })?;

        let block = t.block(SWAPS_PER_BLOCK / 2)?;
        times.of("follow a block", || t.follow(&block));
        let (table, _) =
            BlockTable::of_block(t.chain.block().height, &block.0).expect("a whole block");
        let hits = times.of("match a block's table", || {
            let spends = t.wallet.watched_spends(true).into_iter().map(|(_, spend)| spend);
            table.hits(&Vec::from_iter(t.wallet.watched_scripts().into_iter().chain(spends)))
        });
        ensure!(!hits.is_empty(), "a block's table lacks the wallet's swaps");
        let empty = t.block(0)?;
        t.follow(&empty);
        t.chain.headers.pop();
        let rival = t.chain.mine(Vec::new(), 0)?;
        times.of("follow a reorganisation", || t.follow(&rival));
    }
    Ok(WalletReport { swaps, file_bytes, milliseconds: times.0 })
}

#[derive(Default)]
struct Times(Vec<(&'static str, f64, f64)>);

impl Times {
    fn of<T>(&mut self, step: &'static str, work: impl FnOnce() -> T) -> T {
        let started = Instant::now();
        let result = work();
        let ms = started.elapsed().as_secs_f64() * 1e3;
        match self.0.iter_mut().find(|(name, ..)| *name == step) {
            Some((_, slowest, fastest)) => {
                (*slowest, *fastest) = (slowest.max(ms), fastest.min(ms))
            }
            None => self.0.push((step, ms, ms)),
        }
        result
    }
}
