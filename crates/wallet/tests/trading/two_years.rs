//! A restore from words over a million blocks, in simulated time. Only the wallet's own blocks exist.

use std::collections::BTreeMap;
use std::time::Duration;

use bitcoin::consensus::serialize;
use bitcoin::hashes::Hash;
use bitcoin::{BlockHash, CompactTarget, OutPoint, ScriptBuf, Transaction, TxMerkleNode, Txid};
use kestrel_chain::{BlockId, Header};
use kestrel_index::{BlockTable, Index, Name, Piece, SIZES};
use kestrel_ledger::{Entry, Owner, View};
use kestrel_wallet::api::Units;
use kestrel_wallet::query::{self, Answer, Query};
use kestrel_wallet::searcher::{Provider, Searcher, Situation};
use kestrel_wallet::{Archive, Indexed, Ledger, Origin};

use crate::cheat::{build, output};
use crate::trader::Trader;
use crate::world::World;

const TIP: u32 = 1_000_000;
const DEPOSITS: u32 = 250;
const SATS: u64 = 100_000;
/// What a provider takes for each byte of a request from a cold disk, and the bytes of strangers' entries
/// that it sends for each. `docs/spec/index.md` has the sizes for mean blocks.
const REQUEST_BYTE: Duration = Duration::from_micros(130);
const OPENING_BYTES: usize = 90;
/// What strangers add to a block's table, and to a sketch for each of its blocks.
const TABLE_BYTES: usize = 11_700;
const SKETCH_BYTES: usize = 700;
const PROOF: Duration = Duration::from_millis(20);

#[derive(Default)]
struct Years {
    headers: BTreeMap<u32, Header>,
    blocks: BTreeMap<BlockHash, Indexed>,
    index: Index,
}

fn blank_header(height: u32) -> Header {
    Header {
        version: bitcoin::block::Version::TWO,
        prev_blockhash: BlockHash::all_zeros(),
        merkle_root: TxMerkleNode::all_zeros(),
        time: 1_700_000_000 + 63 * height,
        bits: CompactTarget::from_consensus(0),
        nonce: 0,
    }
}

impl Years {
    fn mine(&mut self, height: u32, tx: Transaction) {
        let coinbase =
            build(&[OutPoint::null()], vec![output(SATS, &ScriptBuf::from(vec![0x51; 40]))]);
        let mut block = bitcoin::Block { header: blank_header(height), txdata: vec![coinbase, tx] };
        block.header.merkle_root = block.compute_merkle_root().unwrap();
        self.headers.insert(height, block.header);
        self.blocks.insert(block.block_hash(), Indexed::new(&serialize(&block)).unwrap());
    }

    fn build_index(&mut self) {
        let mut parent = self.block_at(0).unwrap();
        for height in 1..=TIP {
            let block = self.block_at(height).unwrap();
            let table = match self.indexed(block.hash) {
                Some(indexed) => BlockTable::of_checked(block, indexed.raw()),
                None => BlockTable::new(block, Vec::new()),
            };
            self.index.insert(Piece::of_table(&table.unwrap(), parent.hash));
            parent = block;
            if height.is_multiple_of(SIZES[3]) || height == TIP {
                assert_eq!(self.index.settle(1, block), Ok(None));
                let unneeded = self.index.unneeded(self.index.root(1, block).unwrap(), &[]);
                unneeded.into_iter().for_each(|id| _ = self.index.remove(id));
            }
        }
    }
}

impl View for Years {
    fn entry(&self, _: &OutPoint) -> Option<Entry> {
        None
    }

    fn merkle_root(&self, height: u32) -> Option<TxMerkleNode> {
        Some(self.header(height)?.merkle_root)
    }

    fn genesis_height(&self) -> u32 {
        1
    }
}

impl Ledger for Years {
    fn block(&self) -> BlockId {
        self.block_at(TIP).unwrap()
    }

    fn is_synced(&self) -> bool {
        true
    }

    fn certified(&self) -> Option<BlockId> {
        Some(self.block())
    }

    fn header(&self, height: u32) -> Option<Header> {
        (height <= TIP).then(|| self.headers.get(&height).copied().unwrap_or(blank_header(height)))
    }

    fn entries_of(&self, _: &Owner) -> Vec<(OutPoint, Entry)> {
        Vec::new()
    }
}

impl Archive for Years {
    fn index(&self) -> &Index {
        &self.index
    }

    fn blocks(&self) -> Vec<BlockId> {
        Vec::new()
    }

    fn block_at(&self, height: u32) -> Option<BlockId> {
        Some(BlockId { height, hash: self.hash_at(height)? })
    }

    fn indexed(&self, block: BlockHash) -> Option<&Indexed> {
        self.blocks.get(&block)
    }
}

/// The chain, and what the wallet still has at its end.
fn two_years(world: &World) -> (Years, u64) {
    let (mut years, mut lost) =
        (Years::default(), Trader::with(world, 1, Origin::New { height: 1 }));
    let mut kept = 0;
    for number in 0..DEPOSITS {
        let (height, script) = (100 + number * 3_900, lost.wallet.receive(true).coin_script);
        let funding = OutPoint::new(Txid::hash(&number.to_le_bytes()), 0);
        let deposit = build(&[funding], vec![output(SATS, &script)]);
        // A spend with no change is found only by a second lookup.
        let stranger = output(SATS / 2, &ScriptBuf::from(vec![0x51; 40]));
        match number % 10 {
            0 => kept += deposit.output[0].value.to_sat(),
            _ => years.mine(
                height + 1_500,
                build(&[OutPoint::new(deposit.compute_txid(), 0)], vec![stranger]),
            ),
        }
        years.mine(height, deposit);
    }
    years.build_index();
    (years, kept)
}

/// What mean blocks would add to an answer.
fn strangers(answer: Option<&Answer>, request_bytes: usize) -> usize {
    let of_object = |(name, _): &(Name, _)| match name {
        Name::BlockTable(_) => TABLE_BYTES,
        Name::Sketch(table) => SKETCH_BYTES * table.range.blocks() as usize,
        _ => 0,
    };
    match answer {
        Some(Answer::Opening(_)) => OPENING_BYTES * request_bytes,
        Some(Answer::Objects(objects)) => objects.iter().map(of_object).sum(),
        _ => 1_500,
    }
}

/// Restores the wallet over one line to 14 providers. Returns the time, and the heights shown as searched.
fn restore(
    world: &World,
    (years, kept): (&Years, u64),
    megabits: (u32, u32),
    round_trip: Duration,
) -> (Duration, Vec<u32>) {
    let mut wallet = Trader::with(world, 1, Origin::Restored).wallet;
    let roots = Vec::from_iter(years.index.root(1, years.block()));
    let (mut searcher, mut progress) = (Searcher::default(), Vec::new());
    let (mut answers, mut known) = (BTreeMap::new(), BTreeMap::new());
    let (mut now, mut uplink, mut downlink) = <(Duration, Duration, Duration)>::default();
    let takes = |bytes: usize, megabits: u32| Duration::from_micros(8 * bytes as u64) / megabits;
    while wallet.balance(years).ok().and_then(|it| it.coin.total).is_none() {
        let provider = |n| Provider {
            key: [n; 32],
            heard_at: Some(now),
            roots: roots.clone(),
            ..Provider::default()
        };
        let providers = (0..14).map(provider).collect();
        let situation = Situation {
            pin: None,
            monitors_root: None,
            relayed_root: None,
            unanimous_root: None,
            now,
            full_line_time: Duration::ZERO,
            attended_at: now,
            online_since: Duration::ZERO,
            is_metered: false,
            target: TIP,
            providers,
        };
        wallet.follow(years);
        for request in searcher.poll(&mut wallet, years, &situation) {
            let body = query::encode(&request.query);
            let work = match request.query {
                Query::Opening(_) => REQUEST_BYTE * body.len() as u32,
                _ => PROOF,
            };
            let request_bytes = body.len();
            uplink = uplink.max(now) + takes(body.len(), megabits.1);
            let answer = known.entry(body).or_insert_with(|| years.answer(&request.query)).clone();
            let bytes = query::encode(&answer).len() + strangers(answer.as_ref(), request_bytes);
            answers.insert((uplink + round_trip + work, request.id), (bytes, answer));
        }
        progress.push(wallet.scanned());
        if let Some(((due, id), (bytes, answer))) = answers.pop_first() {
            downlink = downlink.max(due) + takes(bytes, megabits.0);
            now = now.max(downlink);
            searcher.answer(id, answer);
        } else {
            now = searcher.deadline().unwrap_or(now + Duration::from_secs(1));
        }
        assert!(now < Duration::from_secs(600), "it is stuck at block {}", wallet.scanned());
    }
    assert_eq!(wallet.balance(years).unwrap().coin.total, Some(Units(kept.into())));
    progress.dedup();
    (now, progress)
}

#[test]
fn two_years_with_475_transactions_are_restored_within_a_minute_on_any_home_line() {
    let mut world = World::new();
    (world.network.ring_keys, world.network.far_keys) = (500, 10_000);
    let (years, kept) = two_years(&world);
    for (megabits, round_trip) in [((100, 20), 80), ((10, 2), 200)] {
        let (time, progress) =
            restore(&world, (&years, kept), megabits, Duration::from_millis(round_trip));
        println!("{megabits:?} Mbit/s: {time:?}, in {} steps", progress.len());
        assert!(time < Duration::from_secs(60) && progress.is_sorted() && progress.len() > 15);
    }
}
