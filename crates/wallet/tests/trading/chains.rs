//! Swaps on top of unconfirmed transactions, and parents that are false or get replaced.

use bitcoin::consensus::serialize;
use bitcoin::{OutPoint, Sequence, Transaction};
use kestrel_ledger::{Tokens, find_nonce};
use kestrel_wallet::api::{Holding, State, Units};
use kestrel_wallet::{Action, Error, Reserved, Share, Side, Terms};

use crate::cheat::{Cheat, build, output, payload, prevout};
use crate::making::back_out;
use crate::quotes::{post, share, swap};
use crate::trader::{COIN, TOKENS, Trader, market, sell, send};
use crate::world::{MARK, World};

const ASK: Terms = Terms { side: Side::Sell, tokens: Tokens(400), price: 40_000 };
const UNTOUCHED: (i128, i128) = (TOKENS as i128, COIN as i128);

fn three() -> (World, [Trader; 3]) {
    let (mut world, first, second) = market();
    let mut traders = [first, second, Trader::funded(&mut world, 3)];
    traders.iter_mut().for_each(|trader| trader.sync(&mut world));
    (world, traders)
}

#[test]
fn tokens_that_were_just_bought_are_sold_at_once() {
    let (mut world, [mut seller, mut trader, mut bidder]) = three();
    let ask = post(&mut seller, &world, ASK);
    let bid =
        post(&mut bidder, &world, Terms { side: Side::Buy, tokens: Tokens(1_400), price: 140_000 });
    swap(&mut world, &mut seller, &mut trader, ask, 100);
    swap(&mut world, &mut seller, &mut trader, ask, 300);
    trader.restart(&world);
    trader.sync(&mut world);
    // One output goes into four bids, and then the tokens of both purchases follow.
    for tokens in [301, 301, 301, 301, 196] {
        swap(&mut world, &mut bidder, &mut trader, bid, tokens);
    }
    world.mine(1);
    assert_eq!([seller, trader, bidder].map(|mut it| it.audit(&mut world).0), [600, 0, 2_400]);
}

/// A share of the first output of the last of `parents`, which claims to have 400 tokens.
fn share_on(parents: &[Transaction]) -> Share {
    let last = parents.last().unwrap();
    let spent = last.output[0].clone();
    let payout = output(ASK.price + spent.value.to_sat(), &spent.script_pubkey);
    Share {
        quote: 1,
        terms: ASK,
        inputs: vec![(OutPoint::new(last.compute_txid(), 0), spent)],
        outputs: vec![(payout, Tokens(0))],
        least_fee_rate: 0,
        parents: parents.iter().map(serialize).collect(),
        tag: None,
        quota: Default::default(),
    }
}

/// Moves `tokens` from `from` to a first output, and the rest to a second.
fn transfer(world: &World, from: OutPoint, tokens: u64) -> Transaction {
    let pocket = || output(330, &prevout(world, from).script_pubkey);
    build(&[from], vec![pocket(), pocket(), payload(&[(0, tokens)], 1)])
}

#[track_caller]
fn refuses(buyer: &mut Trader, world: &World, share: &Share, cause: &str) {
    let refusal = buyer.wallet.propose(&world.shown(), 0, ASK.mirrored(), share, None).unwrap_err();
    assert!(matches!(&refusal, Error::Unsafe(why) if why.contains(cause)), "{refusal}");
}

#[test]
fn a_buyer_signs_only_for_tokens_that_marked_transfers_bring_from_its_ledger() {
    let (world, mut buyer, rogue) = market();
    let cheat = Cheat::new(&rogue);
    let (tokens, coin) = (cheat.tokens(&world), cheat.coin(&world));
    let sound = transfer(&world, tokens, 400);
    let mut unmarked = sound.clone();
    while kestrel_chain::is_marked(unmarked.compute_txid(), MARK) {
        *unmarked.output[2].script_pubkey.as_mut_bytes().last_mut().unwrap() ^= 1;
        unmarked.output[1].value += bitcoin::Amount::ONE_SAT;
    }
    let child_of = |parent: &Transaction| {
        let mut child = sound.clone();
        child.input[0].previous_output = OutPoint::new(parent.compute_txid(), 0);
        find_nonce(&mut child, MARK).unwrap();
        child
    };
    let unsound = [
        vec![unmarked.clone()],
        vec![transfer(&world, tokens, 399)],
        vec![transfer(&world, tokens, 1_001)],
        vec![transfer(&world, coin, 400)],
        vec![unmarked.clone(), child_of(&unmarked)],
        vec![child_of(&sound)],
    ];
    for parents in unsound {
        refuses(&mut buyer, &world, &share_on(&parents), "would move no tokens");
    }
    let other = Share { parents: vec![serialize(&sound)], ..share_on(&[unmarked]) };
    refuses(&mut buyer, &world, &other, "would move no tokens");
    let garbled = Share { parents: vec![vec![1, 2, 3]], ..share_on(std::slice::from_ref(&sound)) };
    refuses(&mut buyer, &world, &garbled, "malformed");
    let chain: Vec<_> =
        std::iter::successors(Some(sound.clone()), |it| Some(child_of(it))).take(25).collect();
    refuses(&mut buyer, &world, &share_on(&chain), "too many unconfirmed");
    buyer.wallet.propose(&world.shown(), 0, ASK.mirrored(), &share_on(&chain[..24]), None).unwrap();
}

#[test]
fn a_buyer_takes_nothing_that_descends_from_a_recovery_by_unconfirmed_steps() {
    let (mut world, mut buyer, mut rogue) = market();
    let cheat = Cheat::new(&rogue);
    let (tokens, coin) = (cheat.tokens(&world), cheat.coin(&world));
    cheat.spend_plainly(&mut world, tokens, coin);
    world.mine(101);
    [&mut rogue, &mut buyer].into_iter().for_each(|it| it.sync(&mut world));
    let recovery = rogue.place(&mut world, Action::Reattach).txid.unwrap();
    let recovery = world.transaction(recovery).unwrap().clone();
    let mut onward = transfer(&world, OutPoint::new(recovery.compute_txid(), 0), 400);
    onward.input[0].sequence = Sequence::from_height(100);
    find_nonce(&mut onward, MARK).unwrap();
    refuses(&mut buyer, &world, &share_on(&[recovery, onward.clone()]), "would move no tokens");

    world.mine(101);
    [&mut rogue, &mut buyer].into_iter().for_each(|it| it.sync(&mut world));
    let mut further = onward.clone();
    further.input[0] = crate::cheat::input(OutPoint::new(onward.compute_txid(), 0));
    find_nonce(&mut further, MARK).unwrap();
    for parents in [vec![onward.clone()], vec![onward, further]] {
        refuses(&mut buyer, &world, &share_on(&parents), "from a recovery");
    }
    // An honest maker knows better than to offer such change.
    rogue.place(&mut world, send(&buyer.wallet.receive(false).token_address, 5));
    assert_eq!(rogue.balance(&world).tokens.swappable, Units(0));
}

#[test]
fn a_swap_whose_parent_is_replaced_fails_whole_and_costs_nothing() {
    let (mut world, [mut maker, mut rogue, mut honest]) = three();
    let quote = post(&mut maker, &world, ASK);
    let parent = swap(&mut world, &mut maker, &mut rogue, quote, 100);
    swap(&mut world, &mut maker, &mut honest, quote, 100);
    // What the honest buyer builds on its purchase is lost with it.
    let offer = honest.place(&mut world, sell(1_050, 9_000)).id;
    back_out(&mut world, &rogue, &parent);
    world.mine(1);
    honest.restart(&world);
    assert_eq!([maker.audit(&mut world), honest.audit(&mut world)], [UNTOUCHED; 2]);
    assert_eq!([&maker, &honest].map(|it| it.wallet.stalled_swaps()), [[], []]);
    assert_eq!(maker.wallet.open_quotes(0)[0].most, ASK.tokens);
    assert_eq!([offer - 1, offer].map(|id| honest.state(id)), [State::Conflicted; 2]);
    let balance = honest.balance(&world);
    assert_eq!((balance.tokens.spendable, balance.coin.spendable), (TOKENS.into(), COIN.into()));
}

#[test]
fn the_child_of_a_refused_swap_counts_in_no_balance_and_returns_with_it() {
    let (mut world, [mut maker, mut taker, mut bidder]) = three();
    let quote = post(&mut maker, &world, ASK);
    let bid =
        post(&mut bidder, &world, Terms { side: Side::Buy, tokens: Tokens(1_100), price: 9_000 });
    let parent = swap(&mut world, &mut maker, &mut taker, quote, 100).compute_txid();
    // The child lacks its maker's signature, so providers never see it and can't refuse it.
    let given = share(&mut bidder, &world, 0, bid, 1_100).unwrap();
    taker.wallet.propose(&world.shown(), 0, given.terms.mirrored(), &given, None).unwrap();
    let expected = taker.balance(&world);
    assert_eq!(expected.tokens.pending, Units(-1_000));

    taker.wallet.submitted(parent, Some("no"));
    let lines = taker.balance(&world);
    assert_eq!((lines.tokens.pending, lines.coin.pending), (Units(0), Units(0)));
    // Its maker could still complete it, so its other input stays set aside.
    assert_eq!((lines.tokens.waiting, lines.coin.spendable), (TOKENS.into(), COIN.into()));
    taker.wallet.submitted(parent, None);
    assert_eq!(taker.balance(&world), expected);
}

#[test]
fn a_maker_builds_only_on_what_providers_have_taken() {
    let (mut world, [mut maker, mut first, _]) = three();
    let (quote, shown) = (post(&mut maker, &world, ASK), world.shown());
    let given = share(&mut maker, &world, 0, quote, 100).unwrap();
    let (_, psbt) = first.wallet.propose(&shown, 0, given.terms.mirrored(), &given, None).unwrap();
    maker.wallet.accept(&shown, 0, &given, psbt).unwrap();
    assert!(share(&mut maker, &world, 0, quote, 100).is_err());
    maker.flush(&mut world);
    assert_eq!(share(&mut maker, &world, 0, quote, 100).unwrap().parents.len(), 1);
}

fn split_tokens(world: &mut World, maker: &mut Trader, parts: u32) {
    maker.place(world, Action::Split { asset: Holding::Tokens, output: None, parts });
}

fn sign(world: &World, maker: &mut Trader, taker: &mut Trader, given: &Share) -> u64 {
    let (shown, terms) = (world.shown(), given.terms.mirrored());
    let (id, psbt) = taker.wallet.propose(&shown, 0, terms, given, None).unwrap();
    let signed = maker.wallet.accept(&shown, 0, given, psbt).unwrap();
    taker.wallet.complete(id, signed).unwrap();
    id
}

fn settle(world: &mut World, maker: &mut Trader, taker: &mut Trader, given: &Share) {
    sign(world, maker, taker, given);
    maker.flush(world);
}

#[test]
fn a_maker_stands_by_a_share_whose_chain_has_filled_since() {
    let (mut world, [mut maker, mut taker, mut other]) = three();
    let quote = post(&mut maker, &world, ASK);
    split_tokens(&mut world, &mut maker, 2);
    let given = share(&mut maker, &world, 0, quote, 100).unwrap();
    maker.wallet.set_promised(given.outpoints().collect());
    for _ in 0..20 {
        maker.place(&mut world, send(&other.wallet.receive(false).token_address, 1));
    }
    assert!(share(&mut maker, &world, 0, quote, 100).is_err());
    settle(&mut world, &mut maker, &mut taker, &given);
    world.mine(1);
    assert_eq!(taker.audit(&mut world).0, 1_100);
}

#[test]
fn a_maker_promises_no_more_shares_than_their_chain_has_room_for() {
    let (mut world, [mut maker, mut taker, _]) = three();
    let quote = post(&mut maker, &world, ASK);
    split_tokens(&mut world, &mut maker, 12);
    (0..17).for_each(|_| _ = swap(&mut world, &mut maker, &mut taker, quote, 10));
    let mut reserved = Reserved::default();
    while let Ok(given) = maker.wallet.share(&world.shown(), 0, (quote, Tokens(10)), &reserved) {
        reserved.outputs.extend(given.outpoints());
    }
    assert_eq!(reserved.outputs.len(), 3);
}

#[test]
fn a_swap_that_its_taker_paid_from_a_full_chain_is_completed_and_waits_for_a_block() {
    let mut world = World::new();
    let mut takers: Vec<_> = (1..=7).map(|it| Trader::funded(&mut world, it)).collect();
    let mut maker = takers.pop().unwrap();
    maker.sync(&mut world);
    split_tokens(&mut world, &mut maker, 6);
    world.mine(1);
    takers.iter_mut().chain([&mut maker]).for_each(|it| it.sync(&mut world));
    let quote = post(&mut maker, &world, Terms { price: 400_000, ..ASK });
    let mut reserved = Reserved::default();
    let mut give = |world: &World| {
        let given = maker.wallet.share(&world.shown(), 0, (quote, Tokens(1)), &reserved).unwrap();
        reserved.outputs.extend(given.outpoints());
        given
    };
    let spare: Vec<_> = (0..5).map(|_| give(&world)).collect();
    // The first five takers see only the start of the chain that the sixth fills.
    for nth in 0..21 {
        let given = maker.wallet.share(&world.shown(), 0, (quote, Tokens(1)), &reserved).unwrap();
        settle(&mut world, &mut maker, &mut takers[nth.min(5)], &given);
    }
    for (taker, given) in takers.iter_mut().zip(&spare[..4]) {
        settle(&mut world, &mut maker, taker, given);
    }
    assert_eq!(world.longest_chain(), 25);
    let id = sign(&world, &mut maker, &mut takers[4], &spare[4]);
    for trader in [&mut maker, &mut takers[4]] {
        trader.save();
        while let Some(parcel) = trader.wallet.poll_send() {
            trader.wallet.submitted(parcel.txid, Some("too-long-mempool-chain"));
        }
    }
    world.mine(1);
    maker.sync(&mut world);
    maker.flush(&mut world);
    world.mine(1);
    assert_eq!(maker.audit(&mut world).0, 1_000 - 26);
    assert_eq!((takers[4].audit(&mut world).0, takers[4].state(id)), (1_002, State::Confirmed));
}

#[test]
fn an_offer_is_cancelled_while_the_purchase_of_its_tokens_is_off_the_chain() {
    let (mut world, mut trader, mut other) = market();
    let (_, lot) = other.list(&mut world, 100, 9_000);
    trader.sync(&mut world);
    trader.place(&mut world, Action::Take(lot));
    let (id, _) = trader.list(&mut world, 1_100, 90_000);
    world.reorganise(3, Vec::new());
    trader.sync(&mut world);
    trader.place(&mut world, Action::Cancel(id));
    world.mine(1);
    assert_eq!((trader.audit(&mut world).0, trader.state(id)), (1_100, State::Cancelled));
}
