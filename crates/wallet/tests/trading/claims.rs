//! What the other side of a live swap says about its coins and its fee sets nothing that a wallet pays.

use bitcoin::{Amount, Psbt};
use kestrel_ledger::Tokens;
use kestrel_wallet::api::{Holding, State, Units};
use kestrel_wallet::{Action, Error, Posting, Reserved, Share, Side, Terms};

use crate::cheat::{Cheat, build, output, payload, prevout};
use crate::making::back_out;
use crate::quotes::{post, share, swap};
use crate::trader::{COIN, Trader, market};
use crate::world::World;

const ASK: Terms = Terms { side: Side::Sell, tokens: Tokens(500), price: 50_000 };

#[test]
fn a_maker_refuses_a_coin_whose_claimed_value_no_full_node_would_take() {
    for (claim, is_signed) in
        [(COIN, true), (0, false), (100 * COIN, false), (1 << 63, false), (u64::MAX, false)]
    {
        let (world, mut maker, mut taker) = market();
        let (quote, shown) = (post(&mut maker, &world, ASK), world.shown());
        let given = share(&mut maker, &world, 0, quote, 100).unwrap();
        let (_, mut psbt): (_, Psbt) =
            taker.wallet.propose(&shown, 0, given.terms.mirrored(), &given, None).unwrap();
        psbt.inputs[1].witness_utxo.as_mut().unwrap().value = Amount::from_sat(claim);
        let witness = Cheat::new(&taker).sign_with(&psbt).input[1].witness.clone();
        psbt.inputs[1].final_script_witness = Some(witness);
        let accepted = maker.wallet.accept(&shown, 0, &given, psbt);
        assert_eq!(accepted.is_ok(), is_signed, "{claim}: {accepted:?}");
    }
}

/// Fills 100 tokens at a high fee, with a swap that providers come to refuse. Gives the maker's item.
fn stalled_fill(world: &mut World, maker: &mut Trader, quote: u64, taker: u8) -> u64 {
    let mut taker = Trader::funded(world, taker);
    maker.sync(world);
    let (given, shown) = (share(maker, world, 0, quote, 100).unwrap(), world.shown());
    let terms = given.terms.mirrored();
    let (_, psbt) = taker.wallet.propose(&shown, 0, terms, &given, Some(1_500.0)).unwrap();
    let signed = maker.wallet.accept(&shown, 0, &given, psbt).unwrap();
    back_out(world, &taker, &signed);
    maker.save();
    let parcel = maker.wallet.poll_send().unwrap();
    maker.wallet.submitted(parcel.txid, Some("too-long-mempool-chain"));
    let [(id, _)] = maker.wallet.stalled_swaps()[..] else { panic!("{:#?}", maker.items()) };
    id
}

#[test]
fn a_maker_cancels_unasked_only_at_its_own_rate_and_out_of_its_fee_budget() {
    for (budget, cancellations) in [(0, 0), (600, 1), (5_000, 3)] {
        let (mut world, mut maker, _) = market();
        let posting =
            Posting { fee_budget: Some(Units(budget)), ..Posting::new(ASK, Tokens(1), 60) };
        let quote = maker.wallet.quote(&world.shown(), 0, &posting).unwrap();
        let (mut made, mut paid) = (0, 0);
        for taker in 10..13 {
            let id = stalled_fill(&mut world, &mut maker, quote, taker);
            let result = maker.wallet.cancel_stalled_swap(&world.shown(), id);
            let item = maker.wallet.activity(id).unwrap();
            match result {
                Ok(()) => (made, paid) = (made + 1, paid + item.fee.unwrap().0),
                Err(_) => assert!(item.paused.unwrap().contains("fee budget")),
            }
            maker.flush(&mut world);
            world.mine(7);
            maker.restart(&world);
            maker.sync(&mut world);
            assert!(matches!(maker.state(id), State::Cancelled | State::Conflicted));
        }
        assert!(paid <= 600 * made, "{made} cancellations cost {paid}");
        let left = maker.wallet.activity(quote).unwrap().live.unwrap().fee_budget.0;
        assert_eq!((made, left), (cancellations, budget - paid));
    }
}

/// A market in which the first trader's tokens are on an output of the genesis transaction.
fn market_of_issuer() -> (World, Trader, Trader) {
    let (mut world, mut issuer, mut buyer) = market();
    world.network.genesis_txid = Some(Cheat::new(&issuer).tokens(&world).txid);
    for trader in [&mut issuer, &mut buyer] {
        trader.restart(&world);
        trader.sync(&mut world);
    }
    (world, issuer, buyer)
}

#[test]
fn a_buyer_counts_no_tokens_from_a_parent_that_the_genesis_block_could_hold() {
    let (world, mut issuer, mut buyer) = market_of_issuer();
    let (cheat, pocket) = (Cheat::new(&issuer), issuer.wallet.receive(false).token_script);
    let supply = cheat.tokens(&world);
    let carrier = output(prevout(&world, supply).value.to_sat(), &pocket);
    let parent = cheat.sign(&world, build(&[supply], vec![carrier.clone(), payload(&[], 0)]));
    let phantom = Share {
        quote: 1,
        terms: ASK,
        inputs: vec![(bitcoin::OutPoint::new(parent.compute_txid(), 0), carrier.clone())],
        outputs: vec![(output(ASK.price, &pocket), Tokens(0)), (carrier, Tokens(500))],
        least_fee_rate: 0,
        parents: vec![bitcoin::consensus::serialize(&parent)],
        tag: None,
        quota: Default::default(),
    };
    let refusal = buyer.wallet.propose(&world.shown(), 0, ASK.mirrored(), &phantom, None);
    assert!(matches!(&refusal, Err(Error::Unsafe(why)) if why.contains("genesis")), "{refusal:?}");
}

#[test]
fn an_issuer_sells_from_its_first_unconfirmed_change() {
    for splits in [false, true] {
        let (mut world, mut issuer, mut buyer) = market_of_issuer();
        if splits {
            issuer.place(
                &mut world,
                Action::Split { asset: Holding::Tokens, output: None, parts: 2 },
            );
        }
        let quote = post(&mut issuer, &world, ASK);
        (0..3).for_each(|_| _ = swap(&mut world, &mut issuer, &mut buyer, quote, 100));
        world.mine(1);
        assert_eq!(buyer.audit(&mut world).0, 1_300);
    }
}

#[test]
fn the_words_refuse_the_key_of_a_quote_that_sold_from_the_genesis_transaction() {
    let (mut world, mut issuer, mut buyer) = market_of_issuer();
    let quote = post(&mut issuer, &world, ASK);
    issuer.wallet.remember(Some("k"), &(), quote);
    swap(&mut world, &mut issuer, &mut buyer, quote, 100);
    world.mine(1);
    let recalled = issuer.restored(&mut world, 0).wallet.recall(Some("k"), &());
    assert!(recalled.is_err());
}

#[test]
fn a_folder_that_is_put_back_ends_its_quotes_once_it_finds_what_it_did_not_sign() {
    for (side, was_used) in [(Side::Sell, true), (Side::Buy, true), (Side::Sell, false)] {
        let (mut world, mut maker, mut taker) = market();
        let (_, offer) = maker.list(&mut world, 100, 9_000);
        taker.sync(&mut world);
        let quote = post(&mut maker, &world, Terms { side, ..ASK });
        maker.save();
        let folder = maker.folder();
        if was_used {
            swap(&mut world, &mut maker, &mut taker, quote, 500);
        }
        // Neither a deposit nor the sale of an offer needs a signature from another copy.
        world.pay(&maker.wallet.receive(false).coin_script, 9_000, 0);
        taker.place(&mut world, Action::Take(offer));
        world.mine(1);
        maker.put_back(&world, &folder);
        maker.wallet.resume_all(0);
        maker.observe(&world, &world.shown());
        assert_eq!(share(&mut maker, &world, 0, quote, 100).is_err(), was_used);
        maker.sync(&mut world);
        let state = if was_used { State::Cancelled } else { State::Negotiating };
        assert_eq!(maker.state(quote), state);

        let next = post(&mut maker, &world, Terms { side, tokens: Tokens(100), ..ASK });
        maker.flush(&mut world);
        maker.restart(&world);
        maker.sync(&mut world);
        assert_eq!(maker.state(next), State::Negotiating);
    }
}

#[test]
fn a_folder_that_is_put_back_gives_no_share_until_it_knows_who_paid_for_a_purchase() {
    let (mut world, mut maker, mut taker) = market();
    let quote = post(&mut maker, &world, Terms { side: Side::Buy, ..ASK });
    maker.save();
    let folder = maker.folder();
    let deposit = world.pay(&maker.wallet.receive(false).coin_script, 2 * COIN, 0);
    world.mine(1);
    [&mut maker, &mut taker].into_iter().for_each(|it| it.sync(&mut world));
    assert_eq!(
        swap(&mut world, &mut maker, &mut taker, quote, 500).input[0].previous_output,
        deposit
    );
    world.mine(1);
    maker.put_back(&world, &folder);
    maker.observe(&world, &world.shown());
    assert!(share(&mut maker, &world, 0, quote, 100).is_err());
    maker.sync(&mut world);
    assert_eq!(maker.state(quote), State::Cancelled);
}

#[test]
fn a_maker_that_lacks_the_block_with_the_takers_tokens_waits_for_it() {
    let (mut world, mut maker, mut taker) = market();
    let (quote, old) = (post(&mut maker, &world, Terms { side: Side::Buy, ..ASK }), world.shown());
    let given = share(&mut maker, &world, 0, quote, 100).unwrap();
    world.pay(&taker.wallet.receive(false).token_script, 546, 100);
    world.mine(1);
    taker.sync(&mut world);
    let (_, psbt) =
        taker.wallet.propose(&world.shown(), 0, given.terms.mirrored(), &given, None).unwrap();
    assert_eq!(maker.wallet.accept(&old, 0, &given, psbt.clone()), Err(Error::Unsynced));
    maker.sync(&mut world);
    maker.wallet.accept(&world.shown(), 0, &given, psbt).unwrap();
}

#[test]
fn no_reorganisation_however_deep_overfills_a_quote() {
    let (mut world, mut maker, mut rogue) = market();
    let mut honest = Trader::funded(&mut world, 3);
    world.pay(&maker.wallet.receive(true).token_script, 546, 1_000);
    world.mine(1);
    [&mut maker, &mut rogue].into_iter().for_each(|it| it.sync(&mut world));
    let quote = post(&mut maker, &world, ASK);
    let failed = swap(&mut world, &mut maker, &mut rogue, quote, 400);
    let cancellation = maker.copied(&world).cancellation(&world, quote + 1);
    maker.place(&mut world, Action::Cancel(quote + 1));
    world.mine(7);
    [&mut maker, &mut honest].into_iter().for_each(|it| it.sync(&mut world));

    let outputs = [bitcoin::OutPoint::new(cancellation.compute_txid(), 0)].into();
    let (shown, reserved) = (world.shown(), Reserved { outputs, ..Reserved::default() });
    let mut parts = [500, 101, 100].into_iter().map(Tokens);
    let given =
        parts.find_map(|it| maker.wallet.share(&shown, 0, (quote, it), &reserved).ok()).unwrap();
    let (_, psbt) = honest.wallet.propose(&shown, 0, given.terms.mirrored(), &given, None).unwrap();
    let next = maker.wallet.accept(&shown, 0, &given, psbt).unwrap();
    world.sent.push(next.clone());
    world.reorganise(7, vec![failed, next]);
    maker.sync(&mut world);
    assert_eq!(maker.balance(&world).tokens.total, Units(1_500));
}
