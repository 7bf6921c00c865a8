//! A restore from words over a million blocks, in simulated time. Only the wallet's own blocks exist.

use std::collections::BTreeMap;
use std::time::Duration;

use bitcoin::consensus::serialize;
use bitcoin::hashes::Hash;
use bitcoin::{BlockHash, CompactTarget, OutPoint, ScriptBuf, Transaction, TxMerkleNode, Txid};
use kestrel_chain::{BlockId, Header};
use kestrel_ledger::{Entry, Owner, View};
use kestrel_wallet::api::Units;
use kestrel_wallet::filter::Indexed;
use kestrel_wallet::query::{self, Query};
use kestrel_wallet::searcher::{Provider, Recipient, Searcher, Situation};
use kestrel_wallet::{Archive, Ledger, Origin};

use crate::cheat::{build, output};
use crate::trader::Trader;
use crate::world::{MARK, World};

const TIP: u32 = 1_000_000;
const DEPOSITS: u32 = 250;
const SATS: u64 = 100_000;
/// What a provider takes for each byte of a lookup from a cold disk, and for a proof. A listing has
/// about as many bytes of strangers' hits as its lookup. `journal/wallet-lookups.md` has the measurements.
const LOOKUP_BYTE: Duration = Duration::from_micros(90);
const PROOF: Duration = Duration::from_millis(20);

#[derive(Default)]
struct Years {
    headers: BTreeMap<u32, Header>,
    blocks: BTreeMap<BlockHash, Indexed>,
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
        self.blocks.insert(block.block_hash(), Indexed::new(&serialize(&block), MARK).unwrap());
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

    fn header(&self, height: u32) -> Option<Header> {
        (height <= TIP).then(|| self.headers.get(&height).copied().unwrap_or(blank_header(height)))
    }

    fn entries_of(&self, _: &Owner) -> Vec<(OutPoint, Entry)> {
        Vec::new()
    }
}

impl Archive for Years {
    fn genesis_height(&self) -> u32 {
        View::genesis_height(self)
    }

    fn height(&self) -> u32 {
        TIP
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

    fn may_have_hits(&self, height: u32) -> bool {
        self.headers.contains_key(&height)
    }
}

/// Restores the wallet over one line to 14 providers. Returns the time, and the heights shown as searched.
fn restore(megabits: (u32, u32), round_trip: Duration) -> (Duration, Vec<u32>) {
    let mut world = World::new();
    (world.network.ring_keys, world.network.far_keys) = (500, 10_000);
    let (mut years, mut lost) =
        (Years::default(), Trader::with(&world, 1, Origin::New { height: 1 }));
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

    let mut wallet = Trader::with(&world, 1, Origin::Restored).wallet;
    let (mut searcher, mut progress) = (Searcher::default(), Vec::new());
    let (mut answers, mut known) = (BTreeMap::new(), BTreeMap::new());
    let (mut now, mut uplink, mut downlink) = <(Duration, Duration, Duration)>::default();
    let takes = |bytes: usize, megabits: u32| Duration::from_micros(8 * bytes as u64) / megabits;
    while wallet.balance(&years).ok().and_then(|it| it.coin.total).is_none() {
        let provider = |n| Provider { key: [n; 32], heard_at: Some(now), ..Provider::default() };
        let providers = (0..14).map(provider).collect();
        let situation = Situation {
            now,
            attended_at: now,
            online_since: Duration::ZERO,
            is_metered: false,
            target: TIP,
            providers,
            next: None,
        };
        wallet.follow(&years);
        for request in searcher.poll(&mut wallet, &years, &situation) {
            assert!(matches!(request.to, Recipient::Provider(_)));
            let body = query::encode(&request.query);
            let (work, strangers) = match request.query {
                Query::Lookup(_) => (LOOKUP_BYTE * body.len() as u32, body.len()),
                _ => (PROOF, 1_500),
            };
            uplink = uplink.max(now) + takes(body.len(), megabits.1);
            let answer = known.entry(body).or_insert_with(|| years.answer(&request.query)).clone();
            let bytes = query::encode(&answer).len() + strangers;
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
    assert_eq!(wallet.balance(&years).unwrap().coin.total, Some(Units(kept.into())));
    progress.dedup();
    (now, progress)
}

#[test]
fn two_years_with_475_transactions_are_restored_within_a_minute_on_any_home_line() {
    for (megabits, round_trip) in [((100, 20), 80), ((10, 2), 200)] {
        let (time, progress) = restore(megabits, Duration::from_millis(round_trip));
        println!("{megabits:?} Mbit/s: {time:?}, in {} steps", progress.len());
        assert!(time < Duration::from_secs(60) && progress.is_sorted() && progress.len() > 15);
    }
}
