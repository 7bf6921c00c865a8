//! Listing, splitting and merging outputs.

use std::collections::BTreeSet;

use kestrel_wallet::api::{Holding, Kind, Output, OutputState, Units};
use kestrel_wallet::{Action, Error};

use crate::orders::agree;
use crate::steps::{deposit, signed, stranger};
use crate::trader::{COIN, TOKENS, Trader, market, sell, send};
use crate::world::World;

fn held(trader: &mut Trader, world: &World, asset: Holding) -> Vec<Output> {
    let mut outputs = trader.wallet.outputs(&world.shown()).unwrap().outputs;
    outputs.retain(|output| (output.tokens.0 > 0) == (asset == Holding::Tokens));
    outputs
}

#[test]
fn outputs_are_split_evenly_and_merged_again_for_just_the_fee() {
    for asset in [Holding::Tokens, Holding::Coin] {
        let (mut world, mut trader, _) = market();
        let (split, _) =
            agree(&mut trader, &mut world, Action::Split { asset, output: None, parts: 21 });
        let parts = held(&mut trader, &world, asset);
        let worth = |it: &Output| if asset == Holding::Tokens { it.tokens.0 } else { it.coin.0 };
        assert_eq!(parts.len(), 21);
        assert!(
            worth(&parts[0]) - worth(&parts[20]) <= if asset == Holding::Tokens { 1 } else { 21 }
        );

        let outputs = parts[..3].iter().map(|output| output.outpoint).collect();
        let (some, _) = agree(&mut trader, &mut world, Action::Merge { asset, outputs });
        assert_eq!(held(&mut trader, &world, asset).len(), 19);
        let (all, _) = agree(&mut trader, &mut world, Action::Merge { asset, outputs: vec![] });
        world.mine(1);
        let holdings = (TOKENS.into(), i128::from(COIN) - split.fee.0 - some.fee.0 - all.fee.0);
        assert_eq!(trader.audit(&mut world), holdings);
        assert_eq!(held(&mut trader, &world, asset).len(), 1);
        assert_eq!(trader.restored(&mut world, 0).audit(&mut world), holdings);
    }
}

#[test]
fn each_part_of_a_split_has_its_own_address() {
    let (mut world, mut trader, _) = market();
    for (asset, parts) in [(Holding::Coin, 50), (Holding::Tokens, 21)] {
        trader.place(&mut world, Action::Split { asset, output: None, parts });
        world.mine(1);
        let holdings = trader.audit(&mut world);
        let addresses = held(&mut trader, &world, asset).into_iter().map(|it| it.address);
        assert_eq!(BTreeSet::from_iter(addresses).len(), parts as usize);
        assert_eq!(trader.restored(&mut world, 0).audit(&mut world), holdings);
    }
}

#[test]
fn over_twenty_unmined_transfers_each_have_their_own_address_for_token_change() {
    let (mut world, mut trader, mut other) = market();
    let to = other.wallet.receive(false).token_address;
    for _ in 0..22 {
        world.pay(&trader.wallet.receive(false).token_script, 546, 50);
        deposit(&mut world, &mut trader, 9_000);
    }
    let change = BTreeSet::from_iter((0..22).map(|_| {
        let item = trader.place(&mut world, send(&to, 7));
        signed(&world, &item).output.remove(1).script_pubkey
    }));
    assert_eq!(change.len(), 22);
}

#[test]
fn payments_from_an_unmined_split_of_twenty_have_their_own_change_addresses() {
    let (mut world, mut trader, _) = market();
    let split = Action::Split { asset: Holding::Coin, output: None, parts: 20 };
    let mut items = vec![trader.place(&mut world, split)];
    items.extend((0..4).map(|_| trader.place(&mut world, send(&stranger(1).0, 1_000))));
    let outputs = items.iter().flat_map(|item| signed(&world, item).output);
    let change = outputs.map(|to| to.script_pubkey).filter(|to| *to != stranger(1).1);
    assert_eq!(BTreeSet::from_iter(change).len(), 24);
}

#[test]
#[should_panic(expected = "open bug split-repeats-change-address")]
fn over_twenty_unmined_payments_each_have_their_own_change_address() {
    let (mut world, mut trader, _) = market();
    (0..22).for_each(|_| deposit(&mut world, &mut trader, 9_000));
    let change = BTreeSet::from_iter((0..22).map(|_| {
        let item = trader.place(&mut world, send(&stranger(1).0, 1_000));
        signed(&world, &item).output.pop().unwrap().script_pubkey
    }));
    assert_eq!(change.len(), 22, "open bug split-repeats-change-address");
}

#[test]
fn a_split_or_a_merge_that_can_not_be_made_says_why() {
    let (mut world, mut trader, _) = market();
    trader.place(&mut world, sell(990, 9_000));
    let tokens = held(&mut trader, &world, Holding::Tokens);
    let states: Vec<_> = tokens.iter().map(|it| (it.tokens, it.state, it.confirmed)).collect();
    assert_eq!(
        states,
        [(Units(990), OutputState::Offered, false), (Units(10), OutputState::Spendable, false)]
    );
    let (asset, offered) = (Holding::Tokens, tokens[0].outpoint);
    let refusals = [
        (Action::Split { asset, output: None, parts: 1 }, "2 to 100 parts"),
        (Action::Split { asset, output: None, parts: 11 }, "too small for 11"),
        (Action::Split { asset, output: Some(offered), parts: 2 }, "no spendable output"),
        (Action::Merge { asset, outputs: vec![] }, "two outputs of tokens"),
        (Action::Merge { asset, outputs: vec![tokens[1].outpoint; 2] }, "two outputs"),
        (
            Action::Merge { asset: Holding::Coin, outputs: vec![tokens[1].outpoint] },
            "no spendable output",
        ),
    ];
    for (action, cause) in refusals {
        let refusal = trader.order(&mut world, action).unwrap_err();
        assert!(refusal.to_string().contains(cause), "{refusal}");
    }
    let (mut world, mut trader, _) = market();
    let refusal = trader.order(&mut world, Action::Split { asset, output: None, parts: 40 });
    assert!(
        matches!(&refusal, Err(Error::BadAmount(why)) if why.contains("fewer parts")),
        "{refusal:?}"
    );
}

#[test]
fn each_fresh_address_is_new_and_is_found_by_a_restore() {
    let (mut world, mut shop, _) = market();
    let all = Vec::from_iter((0..40).map(|_| shop.wallet.receive(true).coin_script));
    assert_eq!(BTreeSet::from_iter(&all).len(), all.len());
    world.pay(&all[39], 5_000, 0);
    world.mine(1);
    assert_eq!(shop.restored(&mut world, 0).audit(&mut world).1, COIN as i128 + 5_000);
}

#[test]
fn base_coin_that_was_sent_to_a_token_key_is_freed_by_a_merge() {
    for has_coin in [false, true] {
        let (mut world, mut payer, funded) = market();
        let mut trader = if has_coin { funded } else { Trader::new(&mut world, 3) };
        let key = trader.wallet.receive(true).token_script;
        let to = bitcoin::Address::from_script(&key, bitcoin::Network::Regtest).unwrap();
        payer.place(&mut world, send(&to.to_string(), 50_000));
        world.mine(1);
        let (tokens, coin) = trader.audit(&mut world);
        let before = trader.balance(&world).coin.spendable.0;
        let merge = Action::Merge { asset: Holding::Coin, outputs: vec![] };
        let fee = agree(&mut trader, &mut world, merge).0.fee.0;
        world.mine(1);
        for mut copy in [trader.restored(&mut world, 0), trader] {
            assert_eq!(copy.audit(&mut world), (tokens, coin - fee));
            assert_eq!(copy.balance(&world).coin.spendable, Units(before + 50_000 - fee));
            assert_eq!(copy.items()[0].kind, Kind::Send);
        }
    }
}
