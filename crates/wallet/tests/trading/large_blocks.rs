//! Valid blocks at the base chain's limits, which must not stop a search.

use std::rc::Rc;
use std::time::Duration;

use bitcoin::consensus::serialize;
use bitcoin::hashes::Hash;
use bitcoin::{Block, BlockHash, OutPoint, Script, ScriptBuf, Transaction, TxOut, Txid};
use kestrel_chain::{BlockId, Bundle, Params};
use kestrel_index::Index;
use kestrel_wallet::api::Units;
use kestrel_wallet::{Archive, Indexed, Ledger};

use crate::cheat::{build, output};
use crate::providers::{Line, Provider};
use crate::trader::Trader;
use crate::world::{Applied, MARK, Shown, World};

/// The world's chain with one more block, whose inputs no full node has checked.
struct Extended<'a>(&'a World, &'a Applied, &'a Index);

impl Archive for Extended<'_> {
    fn blocks(&self) -> Vec<BlockId> {
        self.0.blocks()
    }

    fn block_at(&self, height: u32) -> Option<BlockId> {
        Some(self.1.chain.ancestor(height)?.id())
    }

    fn indexed(&self, block: BlockHash) -> Option<&Indexed> {
        if block == self.1.chain.hash() { Some(&self.1.indexed) } else { self.0.indexed(block) }
    }

    fn index(&self) -> &Index {
        self.2
    }
}

/// An honest provider of that chain.
fn provider_of(world: &World, shown: &Shown) -> Provider {
    let (top, mut index) = (shown.at.clone(), world.index.clone());
    top.add_to(&mut index, top.entries());
    let root = index.root(1, top.chain.id());
    Provider::new(move |world, query| Extended(world, &top, &index).answer(query))
        .signing(move |_| root)
}

/// A block on the tip with these transactions, whose coinbase has `payouts` outputs.
fn extend(world: &World, payouts: usize, transactions: Vec<Transaction>) -> Shown {
    let payouts = vec![output(1, &ScriptBuf::from_bytes(vec![0x51; 22])); payouts];
    extend_paying(world, payouts, transactions)
}

pub fn extend_paying(world: &World, payouts: Vec<TxOut>, transactions: Vec<Transaction>) -> Shown {
    let tip = world.shown().at;
    let coinbase = Transaction { output: payouts, ..tip.transactions[0].clone() };
    block_on(&tip, [vec![coinbase], transactions].concat())
}

pub fn block_on(tip: &Applied, txdata: Vec<Transaction>) -> Shown {
    let (mut block, params) =
        (Block { header: *tip.chain.header(), txdata }, Params::simulated(63, 2016));
    block.header.merkle_root = block.compute_merkle_root().unwrap();
    (block.header.prev_blockhash, block.header.time) = (tip.chain.hash(), block.header.time + 63);
    let chain = (0..).find_map(|nonce| {
        block.header.nonce = nonce;
        tip.chain.extend(&params, &block.header).ok()
    });
    let raw = serialize(&block);
    assert!(block.weight() <= bitcoin::Weight::MAX_BLOCK);
    let at = Applied {
        genesis_height: tip.genesis_height,
        chain: chain.unwrap(),
        ledger: tip.ledger.clone(),
        bundle: Bundle::from_block(&raw, MARK).unwrap(),
        delta: Default::default(),
        indexed: Indexed::new(&raw).unwrap(),
        transactions: block.txdata,
        certified: tip.certified.clone(),
    };
    Shown { at: Rc::new(at), synced: true }
}

fn deposit(number: u32, to: &Script) -> Transaction {
    let from = OutPoint::new(Txid::hash(b"a stranger's coins"), number);
    let mut tx = build(&[from], vec![output(5_000, to)]);
    tx.output[0].value = bitcoin::Amount::from_sat(5_000);
    tx
}

#[test]
fn a_large_coinbase_beside_many_deposits_stops_no_search_or_restore() {
    for (payouts, deposits) in [(1_500, 800), (28_000, 700), (1, 9_000)] {
        let mut world = World::new();
        world.mine(20);
        let mut trader = Trader::new(&mut world, 1);
        let to = trader.wallet.receive(false).coin_script;
        let shown = extend(&world, payouts, (0..deposits).map(|it| deposit(it, &to)).collect());
        for mut trader in [trader.restored_unsynced(&world, 0), trader] {
            let provider = provider_of(&world, &shown);
            let mut line = Line::to([provider]);
            line.run((&world, &shown), &mut trader.wallet, Duration::from_secs(10), |_| {});
            let coin = trader.wallet.balance(&shown).unwrap().coin;
            let paid = Units(5_000 * i128::from(deposits));
            assert_eq!((coin.block, coin.total), (shown.block(), Some(paid)));
            assert!(line.bytes < 6_000_000, "{} bytes", line.bytes);
        }
    }
}

#[test]
fn a_transaction_with_20_000_outputs_to_the_wallet_is_read_whole() {
    let mut world = World::new();
    let mut trader = Trader::new(&mut world, 1);
    let mut batch = deposit(0, &trader.wallet.receive(false).coin_script);
    batch.output = vec![batch.output[0].clone(); 20_000];
    let shown = extend(&world, 1, vec![batch]);
    let provider = provider_of(&world, &shown);
    Line::to([provider]).run((&world, &shown), &mut trader.wallet, Duration::from_secs(5), |_| {});
    let item = trader.items().remove(0);
    assert_eq!((item.tokens, item.coin), (Some(Units(0)), Some(Units(100_000_000))));
}
