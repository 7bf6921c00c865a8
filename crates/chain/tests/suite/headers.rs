use std::convert::Infallible;

use bitcoin::block::Version;
use bitcoin::constants::genesis_block;
use bitcoin::hashes::Hash;
use bitcoin::{Network, TxMerkleNode};
use kestrel_chain::HeaderError::{NoWork, NotLinked, OldVersion, TooEarly, WrongBits};
use kestrel_chain::{BlockHash, Chain, Checkpoint, CompactTarget, Header, Params, Retarget};
use proptest::prelude::*;

const PERIOD: u32 = 8;
const SPACING: u32 = 60;

fn params() -> Params {
    Params::simulated(SPACING, PERIOD)
}

fn genesis() -> Chain {
    Chain::from_checkpoint(Checkpoint::genesis(genesis_block(Network::Regtest).header))
}

/// A mined header `gap_s` after the tip, with `change` made before the mining.
fn header(params: &Params, tip: &Chain, gap_s: u32, change: impl FnOnce(&mut Header)) -> Header {
    let mut header = Header {
        version: Version::from_consensus(0x2000_0000),
        prev_blockhash: tip.hash(),
        merkle_root: TxMerkleNode::all_zeros(),
        time: tip.header().time + gap_s,
        bits: tip.next_bits(params),
        nonce: 0,
    };
    change(&mut header);
    assert!(params.mine(&mut header));
    header
}

fn grow(params: &Params, from: &Chain, blocks: u32, gap_s: u32) -> Chain {
    (0..blocks).fold(from.clone(), |tip, _| {
        tip.extend(params, &header(params, &tip, gap_s, |_| ())).unwrap()
    })
}

fn bits(bits: u32) -> CompactTarget {
    CompactTarget::from_consensus(bits)
}

#[test]
fn skipping_to_a_block_gives_the_checkpoint_that_stepping_does() {
    for retarget in [Retarget::Never, Retarget::Bitcoin, Retarget::Litecoin] {
        for period_blocks in [PERIOD, 20] {
            let params = Params { retarget, period_blocks, ..params() };
            let tip = grow(&params, &genesis(), 64, 45);
            for from in tip.iter() {
                // A store has no headers below its genesis.
                let header_at = |height| match height >= from.height() {
                    true => Ok(*tip.ancestor(height).unwrap().header()),
                    false => Err(height),
                };
                for to in tip.iter().take_while(|to| to.height() >= from.height()) {
                    let skipped = from.checkpoint().skip_to(&params, to.height(), header_at);
                    assert_eq!(skipped, Ok(to.checkpoint()), "{retarget:?} from {from:?}");
                }
            }
        }
    }
}

#[test]
fn each_rule_refuses_its_own_fault() {
    let params = params();
    let tip = grow(&params, &genesis(), 12, 30);
    let verdict = |change: &dyn Fn(&mut Header)| {
        tip.extend(&params, &header(&params, &tip, 60, change)).map(drop)
    };
    let (median, expected) = (tip.header().time - 5 * 30, tip.header().bits.to_consensus());

    assert_eq!(verdict(&|h| h.prev_blockhash = BlockHash::all_zeros()), Err(NotLinked));
    assert_eq!(
        verdict(&|h| h.bits = bits(expected - 1)),
        Err(WrongBits { expected, found: expected - 1 })
    );
    assert_eq!(verdict(&|h| h.time = median), Err(TooEarly { time: median, median }));
    assert_eq!(verdict(&|h| h.time = median + 1), Ok(()));
    assert_eq!(verdict(&|h| h.version = Version::from_consensus(4)), Ok(()));
    for version in [3, -1] {
        assert_eq!(
            verdict(&|h| h.version = Version::from_consensus(version)),
            Err(OldVersion { version, floor: 4 })
        );
    }
    let mut unmined = header(&params, &tip, 60, |_| ());
    while params.has_work(&unmined) {
        unmined.nonce += 1;
    }
    assert_eq!(tip.extend(&params, &unmined), Err(NoWork));
}

#[test]
fn retargets_clamp_a_signed_span_and_do_not_overflow() {
    let intended = i64::from(SPACING * PERIOD);
    for (old, span, new) in [
        (0x1c10_0000, intended, 0x1c10_0000),
        (0x1c10_0000, intended / 2, 0x1c08_0000),
        (0x1c10_0000, -5000, 0x1c04_0000),
        (0x1c10_0000, 100 * intended, 0x1c40_0000),
        (0x1c40_0000, 2 * intended, 0x1d00_8000),
        (0x207f_ffff, intended / 2, 0x203f_ffff),
        (0x207f_ffff, 4 * intended, 0x207f_ffff),
    ] {
        assert_eq!(params().retargeted(bits(old), span), bits(new), "{old:#x} after {span} s");
    }
}

/// Mainnet retargets, as Litecoin Core's own tests list them: bits and span before, and bits after.
#[test]
fn litecoin_retargets_match_mainnet() {
    for (old, span, new) in [
        (0x1c0a_c141, 1_358_378_777 - 1_358_118_740, 0x1c09_3f8d),
        (0x1e0f_fff0, 1_318_480_354 - 1_317_972_665, 0x1e0f_ffff),
        (0x1b07_5cf1, 1_401_757_934 - 1_401_682_934, 0x1b01_d73c),
        (0x1b01_5318, 1_464_900_315 - 1_463_690_315, 0x1b05_4c60),
    ] {
        assert_eq!(Params::litecoin().retargeted(bits(old), span), bits(new));
    }
}

#[test]
fn litecoins_first_block_has_scrypt_work_and_no_sha_work() {
    let header = Header {
        version: Version::ONE,
        prev_blockhash: BlockHash::all_zeros(),
        merkle_root: "97ddfbbae6be97fd6cdf3e7ca13232a3afff2353e29badfab7f73011edd4ced9"
            .parse()
            .unwrap(),
        time: 1_317_972_665,
        bits: bits(0x1e0f_fff0),
        nonce: 2_084_524_493,
    };
    assert_eq!(
        header.block_hash().to_string(),
        "12a765e31ffd4059bada1e25190f6e98c99d9714d334efa41a195a7e7e04bfe2"
    );
    assert!(Params::litecoin().has_work(&header));
    assert!(!Params::litecoin().has_work(&Header { nonce: 1, ..header }));
    assert!(!Params { pow: kestrel_chain::Pow::Sha256d, ..Params::litecoin() }.has_work(&header));
}

#[test]
fn litecoin_measures_one_more_gap_after_its_first_period() {
    for (retarget, gaps) in [(Retarget::Bitcoin, [7, 7]), (Retarget::Litecoin, [7, 8])] {
        let params = Params { retarget, ..params() };
        let chain = grow(&params, &genesis(), 2 * PERIOD, 40);
        let bits_at = |period| chain.ancestor(period * PERIOD).unwrap().header().bits;
        for (period, gaps) in (0..).zip(gaps) {
            assert_eq!(bits_at(period + 1), params.retargeted(bits_at(period), gaps * 40));
        }
    }
}

#[test]
fn a_checkpoint_from_a_full_node_equals_one_reached_by_headers() {
    for retarget in [Retarget::Never, Retarget::Bitcoin, Retarget::Litecoin] {
        let params = Params { retarget, ..params() };
        let chain = grow(&params, &genesis(), 30, 55);
        for block in chain.iter() {
            let time_at =
                |height| Ok::<_, Infallible>(chain.ancestor(height).unwrap().header().time);
            let Ok(point) =
                Checkpoint::at(&params, block.height(), *block.header(), block.work(), time_at);
            assert_eq!(point, block.checkpoint());
        }
    }
}

#[test]
fn a_shorter_chain_can_have_more_work() {
    let (hard, easy) = (grow(&params(), &genesis(), 12, 1), grow(&params(), &genesis(), 15, 600));
    assert!(hard.work() > easy.work());
    assert_eq!(
        Some(hard.work()),
        hard.iter().map(|block| block.header().work()).reduce(|a, b| a + b)
    );
}

#[test]
fn impossible_targets_have_no_work() {
    for claimed in [0, 0x0100_3456, 0x2080_0001, 0x2100_ffff, 0x2301_0000, 0xff7f_ffff] {
        let header = Header { bits: bits(claimed), ..*genesis().header() };
        assert!(
            (0..64).all(|nonce| !params().has_work(&Header { nonce, ..header })),
            "{claimed:#x}"
        );
    }
}

#[test]
fn a_long_chain_is_freed_without_recursion() {
    let chain = grow(&Params::bitcoin_regtest(), &genesis(), 50_000, 1);
    let small_stack = std::thread::Builder::new().stack_size(64 << 10);
    assert!(small_stack.spawn(move || drop(chain)).unwrap().join().is_ok());
}

proptest! {
    #[test]
    fn lookups_agree_with_walking_back(shared in 0..70u32, a in 0..70u32, b in 0..70u32, keep in 0..150u32) {
        let params = Params::bitcoin_regtest();
        let trunk = grow(&params, &genesis(), shared, 1);
        let (whole, b) = (grow(&params, &trunk, a, 2), grow(&params, &trunk, b, 3));
        let a = whole.trimmed(keep);
        prop_assert_eq!((a.checkpoint(), a.root_height()), (whole.checkpoint(), whole.height().saturating_sub(keep)));
        for height in 0..=a.height() + 1 {
            prop_assert_eq!(a.ancestor(height), a.iter().find(|block| block.height() == height));
        }
        let fork = a.contains(trunk.id()).then_some(&trunk);
        prop_assert_eq!((a.fork_point(&b), b.fork_point(&a)), (fork, fork));
    }
}
