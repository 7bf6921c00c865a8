//! Candles, against sums that are made afresh from every swap of the chain.

use std::time::Duration;

use kestrel_market::Trade;
use kestrel_market::message::{decode, encode};
use kestrel_market::prices::api::{Candle, Candles};
use kestrel_market::prices::{
    Answer, Hearsay, Interval, MAX_CANDLES, Pages, Prices, Question, Trust,
};
use kestrel_traffic::Payment;
use kestrel_wallet::Ledger;
use kestrel_wallet::api::Units;
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;

use crate::chart_chain::{Chain, GENESIS, Shelf, trades_in};

use Interval::{Day, FiveMinutes, FourHours, Hour, Minute, QuarterHour, Week};

/// Every swap with its time, in the chain's order.
fn swaps(chain: &Chain) -> Vec<(u64, Trade)> {
    let headers = (GENESIS + 1..=chain.block().height).map(|it| chain.header(it).unwrap());
    let timed = |time: u32, trades: Vec<Trade>| trades.into_iter().map(move |it| (time.into(), it));
    headers.flat_map(|it| timed(it.time, trades_in(it.block_hash(), 3))).collect()
}

/// A candle is either true or says that it knows nothing.
#[track_caller]
fn check(swaps: &[(u64, Trade)], candle: &Candle, seconds: u64) {
    let is_in = |(time, _): &&(u64, Trade)| (candle.time..candle.time + seconds).contains(time);
    let is_known = candle.state != Trust::Unknown;
    let trades = Vec::from_iter(swaps.iter().filter(is_in).filter(|_| is_known).map(|it| it.1));
    let mut prices = trades.iter().map(|it| it.price as f64 / it.tokens.0 as f64);
    let sum = |part: fn(&Trade) -> u64| {
        is_known.then(|| Units::from(trades.iter().map(part).sum::<u64>()))
    };
    let truth = Candle {
        open: prices.clone().next(),
        high: prices.clone().reduce(f64::max),
        low: prices.clone().reduce(f64::min),
        close: prices.next_back(),
        tokens: sum(|it| it.tokens.0),
        coin: sum(|it| it.price),
        trades: is_known.then_some(trades.len() as u32),
        ..*candle
    };
    assert_eq!(*candle, truth);
}

fn states(candles: &Candles) -> Vec<Trust> {
    let mut states = Vec::from_iter(candles.candles.iter().map(|it| it.state));
    states.dedup();
    states
}

fn read(chain: &Chain, held_from: u32) -> Pages {
    let mut pages = Pages::default();
    assert!(pages.read(chain, &mut Shelf::from(held_from)).is_done);
    pages
}

fn ask(chain: &Chain, provider: &Pages, hearsay: &mut Hearsay, questions: Vec<Question>) {
    for question in questions {
        hearsay.asking(&question, Duration::ZERO);
        if let Some(answer) = chain.prices(provider, &Hearsay::default()).answer(question.clone()) {
            hearsay.hear(&question, "ann", decode(&encode(&answer)).unwrap());
        }
    }
}

#[test]
fn every_candle_is_true_or_unknown_through_forks_pauses_lost_blocks_and_restarts() {
    let mut seen = std::collections::BTreeSet::new();
    for seed in 0..12 {
        let mut rng = ChaCha8Rng::seed_from_u64(seed);
        let mut chain = Chain::new(rng.random_range(0..600), [20, 63, 600][seed as usize % 3]);
        let (mut pages, mut provider, mut hearsay) = <(Pages, Pages, Hearsay)>::default();
        let mut saved = pages.to_bytes();
        for _ in 0..25 {
            let depth =
                [0, 0, 1, 6, 250][rng.random_range(0..5)].min(chain.block().height - GENESIS);
            chain.mine(depth, [0, 1, 7, 130, 300][rng.random_range(0..5)], rng.random());
            let held = [0, 40, 250, 5_000][rng.random_range(0..4)];
            let mut shelf = Shelf::from(chain.block().height.saturating_sub(held));
            shelf.pause_at = [1, 150, u32::MAX][rng.random_range(0..3)];
            // An unsynced node reads nothing.
            let is_done = rng.random_ratio(4, 5) && pages.read(&chain, &mut shelf).is_done;
            provider.read(&chain, &mut Shelf { pause_at: 400, ..Shelf::from(0) });
            match rng.random_range(0..6) {
                0 => saved = pages.to_bytes(),
                1 => pages = Pages::from_bytes(&saved).unwrap(),
                _ => {}
            }

            let interval = [Minute, FiveMinutes, QuarterHour, Hour, FourHours, Day, Week]
                [rng.random_range(0..7)];
            let (limit, swaps) = (rng.random_range(1..200), swaps(&chain));
            for _before_and_after_asking in 0..2 {
                let unread_from = (!is_done).then_some(shelf.held_from);
                let prices = Prices { unread_from, ..chain.prices(&pages, &hearsay) };
                let (series, ticker) = (prices.candles(interval, limit, None), prices.ticker());
                let Candles { candles, total, .. } = &series.reply;
                candles.iter().for_each(|candle| check(&swaps, candle, interval.seconds()));
                seen.extend(candles.iter().map(|candle| candle.state));
                // A provider's candles come by time, and so may not end on the chain's last swap.
                if total.state != Trust::Unverified {
                    check(&swaps, total, interval.seconds() * candles.len() as u64);
                }
                if let Some(last) = ticker.reply.last.filter(|it| it.state == Trust::Verified) {
                    assert_eq!(last.unit_price, swaps.last().unwrap().1.unit_price(), "{seed}");
                }
                ask(&chain, &provider, &mut hearsay, [series.questions, ticker.questions].concat());
            }
        }
    }
    assert_eq!(seen.len(), 3);
}

#[test]
fn a_new_node_marks_what_it_lacks_and_then_has_a_providers_word_for_just_that() {
    let chain = Chain::new(6_000, 63);
    let (pages, provider, mut hearsay) = (read(&chain, 5_901), read(&chain, 0), Hearsay::default());
    let first = chain.prices(&pages, &hearsay).candles(Hour, 1_000, None);
    assert_eq!(states(&first.reply), [Trust::Unknown, Trust::Verified]);
    assert_eq!((first.reply.total.trades, first.reply.next), (None, None));
    let asked = Vec::from_iter(first.questions.iter().map(|it| (it.first, it.last.height)));
    assert_eq!(asked, [(GENESIS + 1, 5_900)]);
    assert!(chain.prices(&pages, &hearsay).candles(Hour, 3, None).questions.is_empty());

    ask(&chain, &provider, &mut hearsay, first.questions);
    for limit in [1_000, 50] {
        let second = chain.prices(&pages, &hearsay).candles(Hour, limit, None);
        assert_eq!(states(&second.reply), [Trust::Unverified, Trust::Verified]);
        assert_eq!(
            (second.reply.basis.reported_by, second.questions),
            (vec!["ann".into()], vec![])
        );
    }
}

#[test]
fn blocks_that_the_node_has_yet_to_read_are_asked_of_nobody() {
    let (chain, mut pages, hearsay) = (Chain::new(900, 63), Pages::default(), Hearsay::default());
    assert!(!pages.read(&chain, &mut Shelf { pause_at: 50, ..Shelf::from(450) }).is_done);
    let prices = Prices { unread_from: Some(450), ..chain.prices(&pages, &hearsay) };
    let series = prices.candles(Hour, 100, None);
    assert_eq!(Vec::from_iter(series.questions.iter().map(|it| it.last.height)), [500]);
    assert!(!series.reply.basis.complete);
}

#[test]
fn each_block_is_read_once_and_a_fork_costs_only_its_pages() {
    let mut chain = Chain::new(1_000, 63);
    let mut pages = read(&chain, 0);
    for (replace, blocks, reads) in [(0, 0, 0), (0, 1, 1), (2, 3, 39), (50, 50, 139)] {
        chain.mine(replace, blocks, reads.into());
        let mut shelf = Shelf::from(0);
        pages.read(&chain, &mut shelf);
        assert_eq!(shelf.given, reads);
    }
}

#[test]
fn paging_gives_each_candle_once_and_weeks_begin_on_monday() {
    let (chain, hearsay) = (Chain::new(5_000, 600), Hearsay::default());
    let pages = read(&chain, 0);
    let page = |interval, limit, before| {
        chain.prices(&pages, &hearsay).candles(interval, limit, before).reply
    };
    let paged =
        std::iter::successors(Some(page(Day, 7, None)), |it| Some(page(Day, 7, Some(it.next?))));
    let paged = Vec::from_iter(paged).into_iter().rev().flat_map(|it| it.candles);
    let all = page(Day, MAX_CANDLES, Some(u64::MAX));
    assert_eq!(Vec::from_iter(paged), all.candles);
    assert_eq!(all.total.trades, Some(swaps(&chain).len() as u32));
    assert_eq!(page(Day, 7, Some(0)).candles, []);
    assert_eq!(kestrel_wallet::utc(page(Week, 99, None).candles[0].time), "2023-11-13T00:00:00Z");
    let fine = page(QuarterHour, MAX_CANDLES, None).candles;
    assert!(fine[1_000 - 3 * 96..].iter().all(|it| it.state == Trust::Verified));
    assert_eq!(fine[0].state, Trust::Unknown);
}

#[test]
fn an_impossible_answer_is_dropped_and_the_question_waits_longer_each_time() {
    let chain = Chain::new(900, 63);
    let (pages, provider, none) = (read(&chain, 801), read(&chain, 0), Hearsay::default());
    let question = chain.prices(&pages, &none).candles(Hour, 100, None).questions.remove(0);
    let honest = chain.prices(&provider, &none).answer(question.clone()).unwrap();
    let lies: [fn(&mut Answer); 8] = [
        |it| it.candles[0].high = f64::INFINITY,
        |it| it.candles[0].close = f64::NAN,
        |it| it.candles[0].low = 0.0,
        |it| it.candles[0].open = it.candles[0].high * 2.0,
        |it| it.candles[0].tokens = 0,
        |it| it.candles[0].time = 5,
        |it| it.candles.push(it.candles[0]),
        |it| it.known_from = 0,
    ];
    let (mut hearsay, mut now) = (Hearsay::default(), Duration::ZERO);
    for (tries, lie) in (1..).zip(lies) {
        assert!(hearsay.is_due(&question, now));
        let mut answer = honest.clone();
        lie(&mut answer);
        hearsay.asking(&question, now);
        hearsay.hear(&question, "mal", answer);
        now += Duration::from_secs(1 << tries);
        assert!(!hearsay.is_due(&question, now - Duration::from_secs(1)));
    }
    hearsay.hear(&question, "ann", honest);
    assert!(hearsay.is_answered(&question) && !hearsay.is_due(&question, Duration::MAX));
}

#[test]
fn a_provider_answers_only_for_its_own_chain_and_the_blocks_that_it_has() {
    let (chain, none) = (Chain::new(900, 63), Hearsay::default());
    let question =
        chain.prices(&read(&chain, 801), &none).candles(Hour, 100, None).questions.remove(0);
    let (whole, mut fork) = (read(&chain, 0), chain.clone());
    fork.mine(300, 300, 1);
    assert_eq!(fork.prices(&read(&fork, 0), &none).answer(question.clone()), None);
    let flaws: [fn(&mut Question); 4] = [
        |it| it.first = 0,
        |it| it.first = 250,
        |it| it.first = u32::MAX,
        |it| it.window.numbers = 0..u32::MAX,
    ];
    for flaw in flaws {
        let mut question = question.clone();
        flaw(&mut question);
        assert_eq!(chain.prices(&whole, &none).answer(question), None);
    }
    let pruned = chain.prices(&read(&chain, 501), &none).answer(question.clone()).unwrap();
    let all = chain.prices(&whole, &none).answer(question).unwrap();
    assert!(pruned.known_from > all.known_from && all.candles.ends_with(&pruned.candles));
}

#[test]
fn a_damaged_file_is_no_file() {
    let bytes = read(&Chain::new(150, 600), 0).to_bytes();
    for at in (0..bytes.len()).step_by(37) {
        let mut damaged = bytes.clone();
        damaged[at] ^= 1;
        assert_eq!([Pages::from_bytes(&damaged), Pages::from_bytes(&bytes[..at])], [None, None]);
    }
}

#[test]
fn a_payment_whose_coin_comes_before_its_tokens_is_no_swap() {
    let (mut world, mut payee, _) = crate::trader::market();
    let to = payee.wallet.receive(false);
    let coin = Payment { script: to.coin_script, sats: 900_000, tokens: 0 };
    let tokens = Payment { script: to.token_script, sats: 546, tokens: 70 };
    let txid = world.base.faucet(&[coin, tokens]).unwrap();
    world.mine_only(vec![world.base.pending(&txid).unwrap().clone()]);
    assert_eq!(Trade::all_in(&world.shown().at.bundle, world.network.dust), []);
}
