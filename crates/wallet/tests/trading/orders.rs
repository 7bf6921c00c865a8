//! What an order may spend and cost, and the lines of the balance that say so.

use bitcoin::bip32::Xpriv;
use bitcoin::secp256k1::Secp256k1;
use bitcoin::{NetworkKind, Psbt, Witness};
use kestrel_ledger::Tokens;
use kestrel_wallet::api::{Activity, Agreed, Balance, Outcome, Preview, State, Units};
use kestrel_wallet::{Action, Error, FeeLimit, Intent, Order, Posting, Seed, Side, Signer, Terms};

use crate::cheat::Cheat;
use crate::quotes::{post, share, swap};
use crate::steps::dear_cancel;
use crate::steps::deposit;
use crate::trader::{COIN, TOKENS, Trader, market, sell, send};
use crate::world::World;

pub fn preview(
    trader: &mut Trader,
    world: &World,
    order: impl Into<Order>,
) -> Result<Preview, Error> {
    match trader.wallet.place(&world.shown(), 0, &Order { dry_run: true, ..order.into() })? {
        Outcome::Preview(preview) => Ok(preview),
        Outcome::Placed(item) => panic!("a dry run placed {item:?}"),
    }
}

/// Places an order as the commands and the page do: held to its preview.
pub fn agree(
    trader: &mut Trader,
    world: &mut World,
    order: impl Into<Order>,
) -> (Preview, Activity) {
    let order = order.into();
    let shown = preview(trader, world, order.clone()).unwrap();
    let item = trader.place(world, Order { agreed: shown.agreed.clone(), ..order });
    (shown, item)
}

/// The spendable, waiting and offered tokens.
fn lines(trader: &mut Trader, world: &World) -> [i128; 3] {
    let Balance { tokens, .. } = trader.balance(world);
    assert_eq!(
        tokens.total.0 + tokens.pending.0,
        tokens.spendable.0 + tokens.waiting.0 + tokens.offered.0
    );
    [tokens.spendable.0, tokens.waiting.0, tokens.offered.0]
}

fn confirm(world: &mut World, traders: [&mut Trader; 2]) {
    world.mine(1);
    traders.into_iter().for_each(|trader| trader.sync(world));
}

#[test]
fn the_lines_of_a_balance_add_up_while_an_offer_opens_and_is_cancelled() {
    let (mut world, mut seller, mut other) = market();
    let id = seller.place(&mut world, sell(300, 9_000)).id;
    assert_eq!(lines(&mut seller, &world), [700, 0, 300]);
    confirm(&mut world, [&mut seller, &mut other]);
    assert_eq!(lines(&mut seller, &world), [700, 0, 300]);
    let fee = preview(&mut seller, &world, Action::Cancel(id)).unwrap().fee;
    let reserve = seller.balance(&world).offer_reserves;
    seller.place(&mut world, Action::Cancel(id));
    assert_eq!(lines(&mut seller, &world), [700, 300, 0]);
    let Balance { coin, .. } = seller.balance(&world);
    assert_eq!((coin.with_tokens, coin.waiting), (Units(2 * 330), Units(reserve.0 - fee.0)));
    confirm(&mut world, [&mut seller, &mut other]);
    assert_eq!(lines(&mut seller, &world), [1_000, 0, 0]);
    assert_eq!(seller.balance(&world).coin.spendable.0, coin.spendable.0 + coin.waiting.0);
}

#[test]
fn no_payment_rests_on_a_transaction_that_someone_else_can_replace() {
    for is_purchase in [true, false] {
        let (mut world, mut trader, mut other) = market();
        let (own, _) = trader.list(&mut world, 100, 9_000);
        other.sync(&mut world);
        let offers = [50, 60].map(|tokens| other.list(&mut world, tokens, 9_000).1);
        trader.sync(&mut world);
        let [first, second] = offers.map(Action::Take);
        trader.place(&mut world, if is_purchase { first.into() } else { dear_cancel(own) });

        let to = other.wallet.receive(false);
        let all = Action::Send { to: to.coin_address.clone(), amount: None };
        for action in [send(&to.coin_address, 5_000), send(&to.token_address, 5), all] {
            let refusal = trader.order(&mut world, action.clone()).unwrap_err();
            assert!(matches!(refusal, Error::InsufficientCoin { spendable: 0, .. }), "{refusal}");
            assert_eq!(preview(&mut trader, &world, action), Err(refusal));
        }
        let coin = trader.balance(&world).coin;
        assert_eq!((coin.spendable, coin.swappable), (Units(0), coin.waiting));
        // A purchase or an offer that is lost with its parent costs nothing, and leaves nobody unpaid.
        trader.place(&mut world, second);
        trader.place(&mut world, sell(950, 900));
        confirm(&mut world, [&mut trader, &mut other]);
        trader.place(&mut world, send(&to.coin_address, 5_000));
    }
}

#[test]
fn the_balance_the_rehearsal_and_the_swap_agree_on_what_can_be_sold() {
    let (mut world, mut maker, mut taker) = market();
    let (_, offer) = maker.list(&mut world, 50, 9_000);
    taker.sync(&mut world);
    taker.place(&mut world, Action::Take(offer));
    let bid = Terms { side: Side::Buy, tokens: Tokens(1_100), price: 110_000 };
    let quote = maker.wallet.quote(&world.shown(), 0, &Posting::new(bid, Tokens(1), 60)).unwrap();
    let swappable = taker.balance(&world).tokens.swappable;
    assert_eq!((swappable, lines(&mut taker, &world)), (Units(1_050), [1_000, 50, 0]));
    for (tokens, can) in [(1_051, false), (1_050, true)] {
        let shown = world.shown();
        let share = maker.wallet.share(&shown, 0, (quote, Tokens(tokens)), &Default::default());
        let (share, terms) = share.map(|share| (share.clone(), share.terms.mirrored())).unwrap();
        let rehearsed = taker.wallet.rehearse(&shown, &[], &Intent::Live(terms), None, None);
        let proposed = taker.wallet.propose(&shown, 0, terms, &share, None);
        let paid = proposed.map(|(id, _)| taker.wallet.activity(id).unwrap().fee.unwrap());
        assert_eq!(paid.is_ok(), can);
        assert_eq!(rehearsed.map(|cost| cost.likely.into()), paid);
    }
}

#[test]
fn a_maker_with_many_outputs_costs_no_more_than_was_agreed() {
    let (mut world, mut maker, mut taker) = market();
    for _ in 0..12 {
        world.pay(&maker.wallet.receive(true).token_script, 546, 20_000);
    }
    confirm(&mut world, [&mut maker, &mut taker]);
    let (ask, shown) =
        (Terms { side: Side::Sell, tokens: Tokens(230_000), price: 9_000 }, world.shown());
    let quote = maker.wallet.quote(&shown, 0, &Posting::new(ask, Tokens(1), 60)).unwrap();
    let share = maker.wallet.share(&shown, 0, (quote, ask.tokens), &Default::default()).unwrap();
    assert_eq!((share.inputs.len(), share.outputs.len()), (12, 3));
    let cost =
        taker.wallet.rehearse(&shown, &[], &Intent::Live(ask.mirrored()), None, None).unwrap();
    let mut propose = |most| {
        taker.wallet.propose(
            &shown,
            0,
            ask.mirrored(),
            &share,
            FeeLimit { rate: None, most: Some(most) },
        )
    };
    assert!(matches!(propose(cost.likely), Err(Error::Changed(_))));
    let (id, _) = propose(cost.most).unwrap();
    assert!(taker.wallet.activity(id).unwrap().fee.unwrap().0 > 2 * i128::from(cost.likely));
}

#[test]
fn the_most_that_a_swap_can_cost_covers_the_takers_earlier_swaps_with_that_maker() {
    // With one coin the taker's own input descends from those swaps too, and they count once.
    for more_coins in [0, 4] {
        let (mut world, mut maker, mut taker) = market();
        (0..more_coins).for_each(|_| deposit(&mut world, &mut taker, COIN));
        maker.sync(&mut world);
        let ask = Terms { side: Side::Sell, tokens: Tokens(500), price: 50_000 };
        let quote = post(&mut maker, &world, ask);
        (0..4).for_each(|_| _ = swap(&mut world, &mut maker, &mut taker, quote, 50));
        let (given, shown) = (share(&mut maker, &world, 0, quote, 50).unwrap(), world.shown());
        let (terms, rate) = (given.terms.mirrored(), Some(40.0));
        let cost = taker.wallet.rehearse(&shown, &[], &Intent::Live(terms), rate, None).unwrap();
        let fees = FeeLimit { rate, most: Some(cost.most) };
        let (id, _) = taker.wallet.propose(&shown, 0, terms, &given, fees).unwrap();
        let spare = i128::from(cost.most) - taker.wallet.activity(id).unwrap().fee.unwrap().0;
        assert!(spare < 40 * 800, "{spare} is more than a maker's further inputs could cost");
    }
}

#[test]
fn an_order_that_has_grown_dearer_since_its_preview_signs_nothing() {
    let (mut world, mut trader, mut other) = market();
    let (_, offer) = other.list(&mut world, 50, 9_000);
    trader.sync(&mut world);
    let to = other.wallet.receive(false);
    let all = |to: &str| Action::Send { to: to.into(), amount: None };
    let dearer = [
        send(&to.coin_address, 5_000),
        send(&to.token_address, 5),
        sell(5, 900),
        Action::Take(offer),
    ];
    let larger = [all(&to.coin_address), all(&to.token_address)];
    let mut agreed = |action: Action| Order {
        agreed: preview(&mut trader, &world, action.clone()).unwrap().agreed,
        ..action.into()
    };
    let (dearer, larger) = (dearer.map(&mut agreed), larger.map(&mut agreed));

    let own = trader.wallet.receive(false);
    world.pay(&own.coin_script, COIN, 0);
    world.pay(&own.token_script, 546, 5);
    confirm(&mut world, [&mut trader, &mut other]);
    let larger =
        larger.map(|order| Order { agreed: Agreed { fee: None, ..order.agreed }, ..order });
    trader.wallet.estimated([9; 32], 9_000);
    let items = trader.items();
    for order in dearer.into_iter().chain(larger) {
        let refusal = trader.order(&mut world, order);
        assert!(matches!(refusal, Err(Error::Changed(_))), "{refusal:?}");
    }
    assert_eq!(trader.items(), items);
}

#[test]
fn a_quote_says_when_it_is_paused_and_why() {
    let (mut world, mut maker, mut other) = market();
    let seed = Seed::from_entropy([7; 16]);
    let vault = kestrel_wallet::Vault::seal(&seed, "secret", 8, [7; 24]).unwrap();
    let origin = kestrel_wallet::Origin::New { height: world.base.tip().height() };
    maker.wallet =
        kestrel_wallet::Wallet::create(world.network, vault, Signer::new(&seed, 1), origin);
    maker.writes.clear();
    maker.sync(&mut world);
    let to = maker.wallet.receive(false);
    world.pay(&to.coin_script, COIN, 0);
    world.pay(&to.token_script, 546, TOKENS);
    confirm(&mut world, [&mut maker, &mut other]);

    let ask = Terms { side: Side::Sell, tokens: Tokens(300), price: 9_000 };
    let id = maker.wallet.quote(&world.shown(), 0, &Posting::new(ask, Tokens(1), 86_400)).unwrap();
    let paused = |maker: &mut Trader| {
        let why = maker.wallet.activity(id).unwrap().paused;
        assert_eq!(maker.wallet.open_quotes(0)[0].most == Tokens::ZERO, why.is_some());
        why.unwrap_or_default()
    };
    assert_eq!(paused(&mut maker), "");
    maker.wallet.lock();
    assert!(paused(&mut maker).contains("locked"));
    maker.save();
    maker.restart(&world);
    maker.sync(&mut world);
    assert!(paused(&mut maker).contains("locked"));
    maker.wallet.unlock(Signer::new(&seed, 1)).unwrap();
    assert_eq!(paused(&mut maker), "");
    maker.place(&mut world, send(&other.wallet.receive(false).token_address, 5));
    assert_eq!(paused(&mut maker), "", "takers can check the change");
    maker.place(&mut world, Action::Bump(id + 1));
    assert!(paused(&mut maker).contains("waits for a block"));
    confirm(&mut world, [&mut maker, &mut other]);
    assert_eq!((paused(&mut maker), maker.state(id)), (String::new(), State::Negotiating));
}

#[test]
fn a_restored_wallet_takes_back_only_offers_that_it_signed() {
    let (mut world, mut lost, _) = market();
    let (id, offer) = lost.list(&mut world, 400, 50_000);
    let mut found = lost.restored(&mut world, 0);
    let mut forged = offer.clone();
    forged.price = 1_000;
    found.wallet.recover_offer(&world.shown(), &forged);
    assert_eq!(found.wallet.unpriced_offers(), [offer.outpoint]);
    found.wallet.recover_offer(&world.shown(), &offer);
    found.save();
    found.restart(&world);
    found.audit(&mut world);
    let [ours, theirs] = [&found, &lost].map(|it| it.wallet.activity(id).unwrap());
    assert_eq!((ours.offer, ours.coin), (theirs.offer, theirs.coin));
    assert_eq!((found.wallet.open_offers(), found.wallet.info().gaps), (vec![offer], vec![]));
}

#[test]
fn nothing_is_signed_for_tokens_of_a_recovery_that_has_left_the_chain() {
    let (mut world, mut owner, mut payee) = market();
    let cheat = Cheat::new(&owner);
    let (tokens, coin) = (cheat.tokens(&world), cheat.coin(&world));
    cheat.spend_plainly(&mut world, tokens, coin);
    world.pay(&owner.wallet.receive(true).coin_script, COIN, 0);
    world.mine(100);
    owner.sync(&mut world);
    owner.place(&mut world, Action::Reattach);
    world.mine(100);
    owner.sync(&mut world);
    let id = owner.place(&mut world, send(&payee.wallet.receive(false).token_address, 5)).id;
    // Another recovery could now win, and leave this one's output empty.
    world.reorganise(100, Vec::new());
    owner.sync(&mut world);
    let refusal = preview(&mut owner, &world, Action::Bump(id)).unwrap_err().to_string();
    assert!(refusal.contains("may never arrive"), "{refusal}");
    assert_eq!(preview(&mut owner, &world, Action::Cancel(id)).unwrap().tokens, Units(0));
}

#[test]
fn no_order_makes_a_chain_that_full_nodes_would_not_relay() {
    let (mut world, mut payer, mut payee) = market();
    world.pay(&payer.wallet.receive(true).coin_script, COIN / 2, 0);
    confirm(&mut world, [&mut payer, &mut payee]);
    let to = payee.wallet.receive(false).coin_address;
    // The smaller coin pays 14 of these, and the larger one the rest. A sweep joins the two chains.
    (0..28).for_each(|_| drop(payer.place(&mut world, send(&to, 34_600))));
    let sweep = Action::Send { to, amount: None };
    let refusal = payer.order(&mut world, sweep.clone()).unwrap_err().to_string();
    assert!(refusal.contains("than full nodes relay"), "{refusal}");
    confirm(&mut world, [&mut payer, &mut payee]);
    payer.place(&mut world, sweep);
}

#[test]
fn other_software_with_the_seed_can_sign_a_previews_psbt() {
    let (mut world, mut payer, mut payee) = market();
    payer.restart(&world);
    let action = send(&payee.wallet.receive(false).token_address, 5);
    let mut psbt: Psbt =
        preview(&mut payer, &world, action).unwrap().psbt.unwrap().parse().unwrap();
    let change: Vec<_> = psbt.outputs.iter().map(|output| output.tap_key_origins.len()).collect();
    assert_eq!(change, [0, 1, 0, 1]);
    let master = Xpriv::new_master(NetworkKind::Test, payer.seed().bytes().as_slice()).unwrap();
    psbt.sign(&master, &Secp256k1::new()).unwrap();
    for input in &mut psbt.inputs {
        input.final_script_witness = Some(Witness::p2tr_key_spend(&input.tap_key_sig.unwrap()));
    }
    world.send(psbt.extract_tx().unwrap()).unwrap();
    world.mine(1);
    assert_eq!(payee.audit(&mut world).0, 1_005);
}

#[test]
fn the_key_of_an_offers_second_taking_holds_at_any_fee_rate() {
    let (mut world, mut seller, mut buyer) = market();
    let [offer, other] = [100, 200].map(|tokens| seller.list(&mut world, tokens, 9_000).1);
    buyer.sync(&mut world);
    let id = buyer.place(&mut world, Action::Take(offer.clone())).id;
    let key = preview(&mut buyer, &world, Action::Take(offer.clone())).unwrap().key;
    let key = key.map(|key| key.issued([1; 8], [2; 8]).to_string());
    let mut take = |offer: &kestrel_wallet::Offer, fee_rate| {
        let order = Order { key: key.clone(), fee_rate, ..Action::Take(offer.clone()).into() };
        buyer.order(&mut world, order).map(|item| item.id)
    };
    assert_eq!([None, Some(7.0)].map(|rate| take(&offer, rate)), [Ok(id), Ok(id)]);
    assert_eq!(take(&other, None), Err(Error::KeyReused));
}
