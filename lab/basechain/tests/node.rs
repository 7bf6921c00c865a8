mod common;

use bitcoin::absolute::LockTime;
use bitcoin::consensus::{deserialize, serialize};
use bitcoin::{Amount, OutPoint, Sequence, Transaction, Witness};
use common::{FUNDS, Key, SMALL, history};
use kestrel_basechain::{Accepted, FullNode, Order, Reject};
use kestrel_chain::Params;
use kestrel_traffic::{History, Load, Payment};
use rand::{Rng, SeedableRng};

const END: u32 = 1_800_000_000;
const NOW: u64 = END as u64 * 1000;

fn mine(node: &mut FullNode, order: Order) {
    let blocks = node.mine(&order, NOW).unwrap();
    assert_eq!(node.tip().id(), blocks.last().unwrap().id());
}

/// A node, and a key with one coin in the tip block.
fn funded() -> (FullNode, Key, OutPoint) {
    let (mut node, key) = (FullNode::new(&history(END)), Key::new());
    let txid = node.faucet(&key.funding()).unwrap();
    mine(&mut node, Order::default());
    (node, key, OutPoint::new(txid, 0))
}

fn first_output(tx: &Transaction) -> OutPoint {
    OutPoint::new(tx.compute_txid(), 0)
}

#[test]
fn every_generated_load_is_valid_on_any_branch() {
    let loads = [Load::EMPTY, SMALL, Load::ODD, Load { tiny_coinbase: true, ..SMALL }];
    for seed in 0..12 {
        let mut rng = rand_chacha::ChaCha8Rng::seed_from_u64(seed);
        let history = History { seed, live_outputs: rng.random_range(1..300), ..history(END) };
        let mut nodes = [0, 1].map(|index| FullNode::numbered(&history, index));
        for _ in 0..15 {
            let load = loads[rng.random_range(0..loads.len())];
            let order = Order::reorganise(rng.random_range(0..5), load, rng.random_range(0..=100));
            let blocks = nodes[rng.random_range(0..2)].prepare(&order, NOW).unwrap();
            for node in &mut nodes {
                node.release(&blocks, NOW);
                assert_eq!(node.tip().id(), blocks.last().unwrap().id(), "seed {seed}");
            }
        }
    }
}

#[test]
fn wallets_traffic_is_valid_on_any_branch() {
    let mut node = FullNode::new(&history(END));
    for depth in 0..5 {
        let order = Order::reorganise(depth, Load { wallets: true, ..Load::new(100, 10) }, 50);
        let blocks = node.prepare(&order, NOW).unwrap();
        node.release(&blocks, NOW);
        assert_eq!(node.tip().id(), blocks.last().unwrap().id());
    }
}

#[test]
fn a_load_is_cut_to_the_weight_limit() {
    let mut node = FullNode::new(&History { live_outputs: 5_000, ..history(END) });
    mine(&mut node, Order::extend(1, Load::new(100, 20_000)));
    let block: bitcoin::Block = deserialize(&node.raw_block(&node.tip().hash()).unwrap()).unwrap();
    assert!((3_990_000..=4_000_000).contains(&block.weight().to_wu()));
    mine(&mut node, Order::extend(1, Load::MEAN));
}

#[test]
fn a_tie_goes_to_the_first_and_the_next_block_settles_it() {
    let mut node = FullNode::new(&history(END));
    let first = node.tip().id();
    let rival = node.prepare(&Order::tie(SMALL), NOW).unwrap().remove(0);
    assert_eq!(node.submit(&rival, NOW), Ok(Accepted::Aside));
    assert_eq!(node.submit(&rival, NOW), Ok(Accepted::Duplicate));
    assert_eq!(node.tip().id(), first);
    node.mine(&Order { parent: Some(rival.id().hash), ..Order::default() }, NOW + 5).unwrap();
    assert!(node.tip().contains(rival.id()));
    let seen = node.seen().find(|seen| seen.id == rival.id()).unwrap();
    assert_eq!((seen.seen_ms, seen.tip_ms), (NOW, Some(NOW + 5)));
}

#[test]
fn fast_blocks_raise_the_difficulty() {
    let mut node = FullNode::new(&History { params: Params::simulated(63, 8), ..history(END) });
    let before = node.tip().header().work();
    mine(&mut node, Order::extend(20, Load::EMPTY));
    assert!(node.tip().header().work() > before + before + before);
}

#[test]
fn only_a_liars_node_follows_a_forged_block() {
    let [mut honest, mut liar] = [0, 1].map(|index| FullNode::numbered(&history(END), index));
    liar.accept_invalid();
    let before = honest.tip().id();
    let blocks = liar.mine(&Order { invalid: true, ..Order::extend(2, SMALL) }, NOW).unwrap();
    assert_eq!(liar.tip().id(), blocks[1].id());
    assert_eq!(honest.submit(&blocks[0], NOW), Err(Reject::Script));
    assert_eq!(honest.submit(&blocks[1], NOW), Err(Reject::InvalidParent));
    assert_eq!(honest.submit(&blocks[0], NOW), Err(Reject::KnownInvalid));
    assert_eq!(honest.tip().id(), before);
    for node in [&honest, &liar] {
        assert_eq!(node.seen().filter(|seen| !seen.valid).count(), 2);
    }
    liar.release(&honest.mine(&Order::extend(3, SMALL), NOW).unwrap(), NOW);
    assert_eq!(liar.tip().id(), honest.tip().id());
}

#[test]
fn a_failed_reorganisation_leaves_the_chain_as_it_was() {
    let (mut node, key, coin) = funded();
    let before = node.tip().id();
    let order = Order { invalid: true, mempool: false, ..Order::reorganise(3, SMALL, 50) };
    node.mine(&order, NOW).unwrap();
    assert_eq!(node.tip().id(), before);
    node.send_transaction(key.spend(coin, FUNDS, 500)).unwrap();
    mine(&mut node, Order::extend(1, SMALL));
}

#[test]
fn bad_blocks_are_refused_by_name() {
    let (mut node, key, coin) = funded();
    node.send_transaction(key.spend(coin, FUNDS, 500)).unwrap();
    let good = node.prepare(&Order::default(), NOW).unwrap().remove(0).raw();
    let params = node.world().history().params.clone();
    type Edit = fn(&mut bitcoin::Block);
    let cases: [(Edit, Reject); 8] = [
        (
            |block| block.header.bits = bitcoin::CompactTarget::from_consensus(0x2000_ffff),
            Reject::WrongBits,
        ),
        (|block| block.header.time -= 10_000, Reject::TooOld),
        (|block| block.header.time += 10_000, Reject::TooNew),
        (|block| block.txdata[0].output[0].value += Amount::from_sat(501), Reject::CoinbaseAmount),
        (|block| block.txdata[0].input[0].script_sig = vec![0; 4].into(), Reject::CoinbaseScript),
        (|block| block.txdata[1].input[0].witness.push([1]), Reject::WitnessRoot),
        (|block| block.txdata.push(block.txdata[1].clone()), Reject::RepeatedTx),
        (|block| block.txdata.swap(0, 1), Reject::NoCoinbase),
    ];
    for (edit, reject) in cases {
        let mut block: bitcoin::Block = deserialize(&good).unwrap();
        edit(&mut block);
        block.header.merkle_root = block.compute_merkle_root().unwrap();
        assert!(params.mine(&mut block.header));
        assert_eq!(node.submit_raw(&serialize(&block), NOW), Err(reject));
    }
    let mut block: bitcoin::Block = deserialize(&good).unwrap();
    block.txdata.pop();
    assert_eq!(node.submit_raw(&serialize(&block), NOW), Err(Reject::MerkleRoot));
    while params.has_work(&block.header) {
        block.header.nonce += 1;
    }
    assert_eq!(node.submit_raw(&serialize(&block), NOW), Err(Reject::NoWork));
    // The altered copies of the block are not held against it.
    assert_eq!(node.submit_raw(&good, NOW), Ok(Accepted::Best));
}

#[test]
fn a_corrupt_taproot_signature_fails() {
    let (mut node, key, coin) = funded();
    let good = key.spend(coin, FUNDS, 500);
    let mut bad = good.clone();
    let mut signature = bad.input[0].witness[0].to_vec();
    signature[40] ^= 1;
    bad.input[0].witness = Witness::from_slice(&[signature]);

    // The trap: without the spent outputs, the library lets it through.
    let script = key.output(FUNDS).script_pubkey;
    assert_eq!(
        bitcoinconsensus::verify(script.as_bytes(), FUNDS, &serialize(&bad), None, 0),
        Ok(())
    );
    assert_eq!(node.send_transaction(bad), Err(Reject::Script));
    assert_eq!(node.send_transaction(good.clone()), Ok(good.compute_txid()));
}

#[test]
fn locks_hold_until_their_block() {
    let (mut node, key, coin) = funded();
    let until = LockTime::from_consensus(node.tip().height() + 2);
    let absolute = key.spend_with(coin, FUNDS, 500, |tx| tx.lock_time = until);
    let relative =
        |sequence, fee| key.spend_with(coin, FUNDS, fee, |tx| tx.input[0].sequence = sequence);
    let (by_blocks, by_time) = (
        relative(Sequence::from_height(3), 1_000),
        relative(Sequence::from_512_second_intervals(2), 2_000),
    );
    for _ in 0..2 {
        assert_eq!(node.send_transaction(absolute.clone()), Err(Reject::Locked));
        assert_eq!(node.send_transaction(by_blocks.clone()), Err(Reject::RelativelyLocked));
        mine(&mut node, Order::default());
    }
    node.send_transaction(absolute).unwrap();
    node.send_transaction(by_blocks).unwrap();
    assert_eq!(node.send_transaction(by_time.clone()), Err(Reject::RelativelyLocked));
    node.mine(&Order { mempool: false, ..Order::extend(6, Load::EMPTY) }, NOW + 1_024_000).unwrap();
    node.send_transaction(by_time).unwrap();
}

#[test]
fn a_replacement_must_pay_for_all_that_it_evicts() {
    let (mut node, key, coin) = funded();
    let parent = key.spend(coin, FUNDS, 500);
    let child = key.spend(first_output(&parent), FUNDS - 500, 500);
    let evicted = [parent, child].map(|tx| node.send_transaction(tx).unwrap());
    assert_eq!(
        node.send_transaction(key.spend(coin, FUNDS, 1_100)),
        Err(Reject::ReplacementFeeTooLow)
    );
    let winner = node.send_transaction(key.spend(coin, FUNDS, 1_111)).unwrap();
    assert!(evicted.iter().all(|txid| node.pending(txid).is_none()));
    mine(&mut node, Order::default());
    assert!(node.utxo(&OutPoint::new(winner, 0), false).is_some());
}

#[test]
fn the_mempool_refuses_by_name() {
    let (mut node, key, coin) = funded();
    let overspent = key.spend_with(coin, FUNDS, 0, |tx| tx.output[0].value *= 2);
    assert_eq!(node.send_transaction(overspent), Err(Reject::Overspent));
    assert_eq!(node.send_transaction(key.spend(coin, FUNDS, 10)), Err(Reject::FeeTooLow));
    assert_eq!(node.send_transaction(key.spend(coin, FUNDS, FUNDS - 100)), Err(Reject::Dust));
    let tip: bitcoin::Block = deserialize(&node.raw_block(&node.tip().hash()).unwrap()).unwrap();
    assert_eq!(node.send_transaction(tip.txdata[1].clone()), Err(Reject::AlreadyMined));
    let reward = key.spend(first_output(&tip.txdata[0]), FUNDS, 500);
    assert_eq!(node.send_transaction(reward), Err(Reject::Immature));
    let nothing = key.spend(OutPoint { vout: 9, ..coin }, FUNDS, 500);
    assert_eq!(node.send_transaction(nothing), Err(Reject::MissingInput));
}

#[test]
fn a_displaced_payment_is_mined_again_or_goes_back_to_the_mempool() {
    let (mut node, key, coin) = funded();
    let spend = node.send_transaction(key.spend(coin, FUNDS, 500)).unwrap();
    mine(&mut node, Order::default());
    let is_mined = |node: &FullNode| node.utxo(&OutPoint::new(spend, 0), false).is_some();

    mine(&mut node, Order::reorganise(4, SMALL, 80));
    assert!(is_mined(&node) && node.pending(&spend).is_none());
    mine(&mut node, Order { mempool: false, ..Order::reorganise(5, SMALL, 80) });
    assert!(!is_mined(&node) && node.pending(&spend).is_some());
    mine(&mut node, Order::default());
    assert!(is_mined(&node));
}

#[test]
fn the_faucet_survives_a_request_that_it_cannot_meet() {
    let (mut node, key, _) = funded();
    let [payment] = key.funding();
    assert!(node.faucet(&[Payment { tokens: u64::MAX, ..payment.clone() }]).is_err());
    assert!(node.faucet(&[Payment { tokens: 1, script: vec![0x51].into(), sats: 0 }]).is_err());
    node.faucet(&[Payment { tokens: 5, ..payment }]).unwrap();
}

#[test]
fn a_reorganisation_can_cancel_the_faucets_payment_and_all_that_came_of_it() {
    for cancel in [false, true] {
        let (mut node, key, coin) = funded();
        let spend = key.spend(coin, FUNDS, 1_000);
        node.send_transaction(spend.clone()).unwrap();
        mine(&mut node, Order::default());
        mine(&mut node, Order { cancel, ..Order::reorganise(2, SMALL, 0) });
        assert_eq!(node.utxo(&first_output(&spend), true).is_none(), cancel);
        node.faucet(&key.funding()).unwrap();
    }
}
