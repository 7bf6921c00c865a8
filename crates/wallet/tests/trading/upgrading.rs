//! Wallets that earlier releases wrote. Each release's code made the files in its `fixtures` folder in this
//! simulated world: each `.backup` holds a wallet's writes, and each `.json` the blocks that were
//! mined and what that release then showed.

use std::collections::BTreeMap;

use bitcoin::consensus::encode::deserialize_hex;
use kestrel_chain::BlockId;
use kestrel_wallet::api::{Balance, Kind, Outcome, Receive, State, Units};
use kestrel_wallet::{Action, Destination, Error, Ledger, Network, Order, Origin, Wallet, backup};
use serde::Deserialize;
use serde_json::Value;

use crate::cheat::Cheat;
use crate::steps::{assert_all_free, fork, shaky_deposit, stranger, tend, wait};
use crate::trader::{Trader, likely_tokens, market, send};
use crate::world::{MARK, World};

#[derive(Deserialize)]
struct Fixture {
    /// Each block's time and transactions.
    blocks: Vec<(u32, Vec<String>)>,
    tip: BlockId,
    /// Others' transactions that a test may mine.
    #[serde(default)]
    unmined: Vec<String>,
    wallets: BTreeMap<String, Shown>,
}

#[derive(Deserialize)]
struct Shown {
    tokens: Units,
    coin: Units,
    items: Vec<BTreeMap<String, Value>>,
}

/// A name with no folder is one of release 5b2e521's.
#[expect(clippy::disallowed_methods, reason = "the fixtures are files")]
fn read(name: &str) -> String {
    let folder = concat!(env!("CARGO_MANIFEST_DIR"), "/tests/fixtures");
    let release = if name.contains('/') { "" } else { "5b2e521/" };
    std::fs::read_to_string(format!("{folder}/{release}{name}")).unwrap()
}

/// The fixture's chain, with rings of the real size.
fn replay(name: &str) -> (World, Fixture) {
    let fixture: Fixture = serde_json::from_str(&read(&format!("{name}.json"))).unwrap();
    let mut world = World::new();
    world.network.ring_keys = Network::new([0; 32], "bcrt", MARK, 1).unwrap().ring_keys;
    for (time, txs) in &fixture.blocks {
        world.mine_at(*time, txs.iter().map(|tx| deserialize_hex(tx).unwrap()).collect());
    }
    assert_eq!(world.shown().block(), fixture.tip, "the simulated chain has changed");
    (world, fixture)
}

fn upgraded(world: &World, name: &str) -> Trader {
    let mut trader = Trader::with(world, 1, Origin::New { height: 0 });
    trader.writes = backup::decode(&read(&format!("{name}.backup"))).unwrap();
    trader.restart(world);
    trader
}

/// The totals with what lies outside the rings, which release 5b2e521 counted too.
fn all_found(Balance { tokens, coin, uncounted, .. }: &Balance) -> (Units, Option<Units>) {
    (
        Units(tokens.total.0 + uncounted.tokens.0),
        coin.total.map(|it| Units(it.0 + uncounted.coin.0)),
    )
}

#[track_caller]
fn assert_shows(trader: &mut Trader, world: &mut World, old: &Shown) {
    // The upgrade searches again for the whole ring, and gives no base-coin total meanwhile.
    trader.sync(world);
    let balance = trader.balance(world);
    assert_eq!(all_found(&balance), (old.tokens, Some(old.coin)));
    assert_has_items(trader, world, old);
}

#[track_caller]
fn assert_has_items(trader: &mut Trader, world: &World, old: &Shown) {
    assert_eq!(trader.items().len(), old.items.len());
    let is_restored = trader.wallet.info().restored;
    for (mut item, old) in trader.items().into_iter().zip(&old.items) {
        // Those releases did not read the payee of a payment that they had only found.
        if let Some(to) = item.to.take_if(|_| old.get("to") == Some(&Value::Null)) {
            let script = match world.network.destination(&to).unwrap() {
                Destination::Tokens(owner) => owner.script().into(),
                Destination::Coin(script) => script,
            };
            let outputs = &world.transaction(item.txid.unwrap()).unwrap().output;
            assert!(outputs.iter().any(|output| output.script_pubkey == script), "{item:?}");
            assert!(item.kind == Kind::Send && !trader.scripts().contains(&script), "{item:?}");
        }
        // After a restore they gave a claim as `tokens`. Any other wallet keeps its amounts proved.
        let was_claim = is_restored && old["tokens"] != Value::Null;
        item.tokens = item.tokens.or(item.claimed_tokens.filter(|_| was_claim));
        let item = serde_json::to_value(item).unwrap();
        old.iter().for_each(|(field, value)| assert_eq!(&item[field], value, "{field} of {item}"));
    }
}

#[test]
fn an_upgrade_that_was_not_saved_hands_its_keys_to_the_next_try() {
    let (world, _) = replay("veteran");
    let writes = |name| backup::decode(&read(&format!("{name}.backup"))).unwrap();
    let open = |name, keys| Wallet::reopen(world.network, &writes(name), keys).unwrap();
    let saved_bytes = |mut wallet: Wallet| wallet.save(|write| Err(write.to_vec())).unwrap_err();
    let mut first = open("veteran", None);
    let keys = first.derived_keys();
    // These show that the keys are taken over, since no upgrade would derive them.
    first.look_further(1_000).unwrap();
    let more_keys = first.derived_keys();

    let plain = saved_bytes(open("veteran", None));
    assert!(saved_bytes(open("veteran", Some(&keys))) == plain);
    assert!(saved_bytes(open("veteran", Some(&more_keys))).len() >= plain.len() + 5 * 1_000 * 32);
}

#[test]
fn journals_and_backups_open_whole_and_go_on_trading() {
    for (chain, name) in [("veteran", "veteran"), ("veteran", "restored"), ("heavy", "heavy")] {
        let (mut world, fixture) = replay(chain);
        let (mut trader, old) = (upgraded(&world, name), &fixture.wallets[name]);
        let mut from_backup = trader.backed_up(&world);
        assert_eq!(all_found(&trader.balance(&world)).0, old.tokens);
        // A search could mend what the upgrade had lost, so the items are compared before it too.
        assert_has_items(&mut trader, &world, old);
        assert_shows(&mut trader, &mut world, old);
        trader.save();
        trader.restart(&world);
        assert_eq!(all_found(&trader.balance(&world)).1, Some(old.coin));
        assert_shows(&mut trader, &mut world, old);
        from_backup.sync(&mut world);
        assert_shows(&mut from_backup, &mut world, old);
        let fresh = trader.wallet.addresses(Receive { fresh: true, ..Receive::default() });
        assert_eq!(matches!(fresh, Err(Error::ResumeRequired { .. })), name == "restored");

        let to = Trader::new(&mut world, 2).wallet.receive(false).token_address;
        if name == "heavy" {
            trader.place(&mut world, Action::Migrate);
        }
        trader.place(&mut world, send(&to, 3));
        world.mine(1);
        trader.sync(&mut world);
        assert_eq!(trader.balance(&world).tokens.total.0, old.tokens.0 - 3);
    }
}

#[test]
fn an_old_quote_can_be_withdrawn_whether_or_not_it_had_ended() {
    let (world, _) = replay("veteran");
    let writes = backup::decode(&read("quoted.backup")).unwrap();
    let mut wallet = Wallet::reopen(world.network, &writes, None).unwrap();
    for (id, state) in [(3, State::Cancelled), (4, State::Negotiating)] {
        assert_eq!(wallet.activity(id).unwrap().state, state);
        assert_eq!(wallet.withdraw(id), Ok(()));
        assert_eq!(wallet.activity(id).unwrap().state, State::Cancelled);
    }
    assert!(matches!(wallet.withdraw(1), Err(Error::WrongState(_))));
}

#[test]
fn the_words_refuse_a_key_that_an_upgraded_wallet_had_from_an_earlier_release() {
    let ((mut world, mut payer, _), (to, _)) = (market(), stranger(1));
    // The releases saved the key, and put no tag in the transaction.
    let id = payer.place(&mut world, send(&to, 9_000)).id;
    payer.wallet.remember(Some("rent"), &(send(&to, 9_000), None::<f64>), id);
    payer.save();
    payer.restart(&world);
    world.mine(7);
    payer.sync(&mut world);
    let rent = Order { key: Some("rent".into()), ..send(&to, 9_000).into() };
    assert_eq!(payer.order(&mut world, rent.clone()).unwrap().id, id);
    let repeat = payer.restored(&mut world, 0).order(&mut world, rent);
    assert!(repeat.is_err());
}

#[test]
fn withdrawing_an_old_quote_that_was_filled_leaves_its_swap_alone() {
    let (world, _) = replay("veteran");
    let writes = backup::decode(&read("filled.backup")).unwrap();
    let mut wallet = Wallet::reopen(world.network, &writes, None).unwrap();
    let (last_fill, partial_fill) = (wallet.activity(3).unwrap(), 4);
    assert_eq!(wallet.withdraw(last_fill.id), Ok(()));
    assert_eq!(wallet.activity(last_fill.id), Ok(last_fill));
    assert!(matches!(wallet.withdraw(partial_fill), Err(Error::WrongState(_))));
}

#[test]
fn the_copy_that_showed_no_tokens_is_mended_by_the_upgrade_alone() {
    let (mut world, fixture) = replay("misled");
    assert_eq!(fixture.wallets["misled"].tokens, Units(0));
    let mut trader = upgraded(&world, "misled");
    let Balance { tokens, coin, .. } = trader.balance(&world);
    assert_eq!(tokens.total, Units(99_999));
    assert!(coin.block.height < fixture.tip.height, "what it passed blindly is searched again");
    assert_eq!(trader.audit(&mut world).0, 99_999);
}

#[test]
fn an_old_folder_and_the_words_count_the_ring_at_once_and_show_the_rest_apart() {
    let (mut world, fixture) = replay("heavy");
    world.network.far_keys = Network::new([0; 32], "bcrt", MARK, 1).unwrap().far_keys;
    let old = &fixture.wallets["heavy"];
    let counted = upgraded(&world, "heavy").balance(&world).tokens.total;
    assert!(counted < old.tokens);
    let early = upgraded(&world, "heavy-early");
    let [pruned, whole] = [fixture.tip.height, 0].map(|it| early.restored_unsynced(&world, it));
    for (mut copy, has_blocks) in [(early, true), (pruned, false), (whole, true)] {
        let balance = copy.balance(&world);
        assert_eq!((balance.tokens.total, all_found(&balance).0), (counted, old.tokens));
        copy.sync(&mut world);
        let balance = copy.balance(&world);
        assert_eq!(balance.tokens.total, counted);
        assert_eq!(all_found(&balance), (old.tokens, has_blocks.then_some(old.coin)));
    }
}

#[test]
fn a_restore_follows_the_old_release_past_its_far_keys() {
    let (mut world, fixture) = replay("heavy");
    world.network.ring_keys = 50;
    let mut found = Trader::with(&world, 1, Origin::Restored);
    found.sync(&mut world);
    let (balance, old) = (found.balance(&world), &fixture.wallets["heavy"]);
    assert_eq!(all_found(&balance), (old.tokens, Some(old.coin)));
}

#[test]
fn a_migration_costs_what_it_previews_and_leaves_nothing_that_needs_far_keys() {
    let (mut world, fixture) = replay("heavy");
    let (mut trader, old) = (upgraded(&world, "heavy"), &fixture.wallets["heavy"]);
    trader.sync(&mut world);
    let outside = trader.balance(&world).outside_ring;
    assert!(outside > 0);
    let dry_run = Order { dry_run: true, ..Action::Migrate.into() };
    let Ok(Outcome::Preview(preview)) = trader.wallet.place(&world.shown(), 0, &dry_run) else {
        panic!("no preview")
    };
    let item = trader.place(&mut world, Action::Migrate);
    assert_eq!((item.kind, item.tokens, item.fee), (Kind::Send, Some(Units(0)), Some(preview.fee)));
    world.mine(1);
    trader.sync(&mut world);
    let moved = trader.balance(&world);
    let left = Some(Units(old.coin.0 - preview.fee.0));
    assert_eq!((moved.outside_ring, moved.tokens.total, moved.coin.total), (0, old.tokens, left));
    assert!(matches!(trader.order(&mut world, Action::Migrate), Err(Error::WrongState(_))));

    // A wallet that is made from the seed knows only its rings.
    let mut rings = Trader::with(&world, 1, Origin::New { height: 0 });
    rings.save();
    rings.restart(&world);
    assert_eq!(rings.balance(&world).tokens.total, old.tokens);
    rings.sync(&mut world);
    assert_eq!(rings.balance(&world).coin.spendable, moved.coin.spendable);
    // That release gave out every address of the ring.
    let fresh = trader.wallet.addresses(Receive { fresh: true, ..Receive::default() });
    assert!(matches!(fresh, Err(Error::NoFreshAddress { .. })), "{fresh:?}");
}

/// Words whose only tokens lie past all the keys that a restore tries.
fn restored_short_of_its_tokens() -> (World, Trader) {
    let mut world = World::new();
    let ring_keys = std::mem::replace(&mut world.network.ring_keys, 300);
    let mut old = Trader::new(&mut world, 1);
    let last = (0..250).map(|_| old.wallet.receive(true)).last().unwrap();
    world.pay(&last.token_script, 546, 70);
    world.mine(1);
    world.network.ring_keys = ring_keys;
    let found = old.restored(&mut world, 0);
    (world, found)
}

#[test]
fn an_upgrade_searches_the_wallets_whole_life_again_once() {
    let (mut world, fixture) = replay("veteran");
    let mut trader = upgraded(&world, "veteran");
    let from = trader.wallet.info().rescanning_from.unwrap();
    trader.sync(&mut world);
    let heights = trader.items().into_iter().filter_map(|item| Some(item.block?.height));
    assert!(from <= heights.min().unwrap() && from < fixture.tip.height);
    trader.restart(&world);
    assert_eq!(trader.wallet.info().rescanning_from, None);
}

#[test]
#[should_panic(expected = "open bug K8")]
fn a_restore_finds_tokens_after_any_run_of_unused_keys() {
    let (world, mut found) = restored_short_of_its_tokens();
    assert_eq!(found.balance(&world).uncounted.tokens, Units(70), "open bug K8");
}

#[test]
fn rescans_with_more_keys_reach_tokens_after_any_run_of_unused_keys() {
    let (mut world, mut found) = restored_short_of_its_tokens();
    for tokens in [0, 70] {
        found.wallet.look_further(100).unwrap();
        found.wallet.rescan(0);
        found.sync(&mut world);
        found.restart(&world);
        assert_eq!(found.balance(&world).uncounted.tokens, Units(tokens));
    }
    world.pay(&found.wallet.receive(false).coin_script, 50_000, 0);
    world.mine(1);
    found.sync(&mut world);
    found.place(&mut world, Action::Migrate);
    world.mine(1);
    found.sync(&mut world);
    assert_eq!(found.balance(&world).tokens.spendable, Units(70));
    assert!(matches!(found.wallet.look_further(u32::MAX), Err(Error::BadRequest(_))));
}

/// The seller has three offers with no reserve. It has cancelled the first with the change of a
/// purchase that is about to lose its race, and has signed ahead for that.
#[test]
fn offers_with_no_reserve_are_listed_taken_and_cancelled_also_by_what_was_signed_ahead() {
    let (mut world, fixture) = replay("a42652a4/seller");
    let mut seller = upgraded(&world, "a42652a4/seller");
    seller.sync(&mut world);
    assert_shows(&mut seller, &mut world, &fixture.wallets["seller"]);
    world.mine_only(vec![deserialize_hex(&fixture.unmined[0]).unwrap()]);
    tend(&mut world, &mut seller);
    assert_eq!((seller.wallet.info().locked, seller.state(3)), (true, State::Cancelled));

    let offers = seller.wallet.open_offers();
    assert_eq!(Vec::from_iter(offers.iter().map(|offer| offer.price)), [30_000, 20_000]);
    let mut buyer = Trader::new(&mut world, 1).restored(&mut world, 0);
    buyer.place(&mut world, Action::Take(offers[0].clone()));
    let mut unlocked = Trader::new(&mut world, 3);
    unlocked.writes = seller.writes;
    unlocked.restart(&world);
    unlocked.unlock();
    unlocked.sync(&mut world);
    unlocked.place(&mut world, Action::Cancel(5));
    wait(&mut world, &mut unlocked, 1);
    assert_eq!([4, 5].map(|id| unlocked.state(id)), [State::Confirmed, State::Cancelled]);
    assert_eq!(unlocked.wallet.activity(4).unwrap().coin, Some(Units(30_000)));
    assert_all_free(&mut world, &mut unlocked);
}

#[test]
fn a_locked_wallet_ends_an_offer_with_no_reserve_whose_cancellation_has_lost_its_coin() {
    lose_cancellation_without_reserve(&[]);
}

#[test]
fn a_locked_wallet_ends_an_offer_with_no_reserve_though_a_fork_has_taken_all_its_coin() {
    lose_cancellation_without_reserve(&[crate::steps::stranger(1).0]);
}

#[test]
#[should_panic(expected = "the offer is still open")]
fn a_locked_wallet_ends_an_offer_with_no_reserve_though_a_fork_has_left_it_nothing_else() {
    let to = Trader::new(&mut World::new(), 9).wallet.receive(false);
    lose_cancellation_without_reserve(&[to.token_address, to.coin_address]);
}

fn seller_without_reserve() -> (World, Trader) {
    let (mut world, fixture) = replay("a42652a4/seller");
    world.mine_only(vec![deserialize_hex(&fixture.unmined[0]).unwrap()]);
    let mut seller = Trader::new(&mut world, 3);
    seller.writes = upgraded(&world, "a42652a4/seller").writes;
    seller.restart(&world);
    tend(&mut world, &mut seller);
    (world, seller)
}

#[test]
fn an_offer_with_no_reserve_is_remade_with_one_and_sells_only_once() {
    let (mut world, mut seller) = seller_without_reserve();
    seller.unlock();
    let old = seller.wallet.info().offers_without_reserve;
    assert!(!old.is_empty());
    for id in old {
        let offer = crate::trader::offer_of(&seller.wallet.activity(id).unwrap());
        let (tokens, price) = (offer.tokens.0.into(), offer.price.into());
        let remake = Action::Resell { id, tokens, price };
        let refusal = seller.order(&mut world, remake.clone()).unwrap_err().to_string();
        assert!(refusal.contains("no offer that you have cancelled"), "{refusal}");
        let cancellation = seller.place(&mut world, Action::Cancel(id)).txid;
        let new = seller.place(&mut world, remake.clone());
        let opening = crate::trader::offer_of(&new).outpoint.txid;
        assert_eq!(Some(world.inputs(opening)[0].txid), cancellation);
        let refusal = seller.order(&mut world, remake).unwrap_err().to_string();
        assert!(refusal.contains("in a later item"), "{refusal}");
        wait(&mut world, &mut seller, 1);
        assert_eq!([id, new.id].map(|it| seller.state(it)), [State::Cancelled, State::Signed]);
    }
    assert_eq!(seller.wallet.info().offers_without_reserve, [0; 0]);
    assert!(seller.balance(&world).offer_reserves.0 > 0);
}

/// The seller first sends all that it can to each of the `payees`. The wallet keeps its last coin, so other
/// software sends that, as an earlier release did.
fn lose_cancellation_without_reserve(payees: &[String]) {
    let (mut world, mut seller) = seller_without_reserve();
    for to in payees {
        seller.unlock();
        let sent = seller.order(&mut world, Action::Send { to: to.clone(), amount: None });
        assert_eq!(sent.is_ok(), to.starts_with("kst"), "{sent:?}");
        if let Err(refusal) = sent {
            let keeps_coin = "this would leave no base coin for cancelling items 4, 5";
            assert!(
                matches!(&refusal, Error::WrongState(why) if why.starts_with(keeps_coin)),
                "{refusal}"
            );
            let outputs = seller.wallet.outputs(&world.shown()).unwrap().outputs;
            let coins = Vec::from_iter(outputs.iter().filter(|it| it.tokens == Units(0)));
            let value = coins.iter().map(|it| it.coin.0 as u64).sum::<u64>() - 9_000;
            let paid = crate::cheat::output(value, &crate::desk::script(&world, to));
            let inputs = Vec::from_iter(coins.iter().map(|it| it.outpoint));
            let sweep = Cheat::new(&seller).sign(&world, crate::cheat::build(&inputs, vec![paid]));
            world.send(sweep).unwrap();
        }
        wait(&mut world, &mut seller, 8);
    }
    let payer = Cheat::new(&Trader::new(&mut world, 1).restored(&mut world, 0));
    let rival = shaky_deposit(&mut world, &payer, &seller.wallet.receive(true).coin_script, 50_000);
    wait(&mut world, &mut seller, 1);

    seller.unlock();
    let lost = seller.place(&mut world, Action::Cancel(5)).txid;
    seller.restart(&world);
    fork(&mut world, &mut seller, 1, vec![rival]);
    (0..2).for_each(|_| tend(&mut world, &mut seller));
    assert_eq!(
        (seller.wallet.info().locked, seller.state(5)),
        (true, State::Cancelled),
        "the offer is still open"
    );
    assert_ne!(seller.wallet.activity(5).unwrap().txid, lost);
    let (tokens, mut found) = (seller.balance(&world).tokens, seller.restored(&mut world, 0));
    assert_eq!((tokens.detached, &tokens), (Units(0), &found.balance(&world).tokens));
    let cancelled =
        |it: &Trader| it.items().iter().filter(|it| it.state == State::Cancelled).count();
    assert_eq!(cancelled(&found), cancelled(&seller));
}

#[test]
fn a_restore_from_words_knows_the_amounts_of_the_first_releases_transfers() {
    for name in ["veteran", "heavy"] {
        let (mut world, _) = replay(name);
        let mut restored = Trader::with(&world, 1, Origin::Restored);
        restored.sync(&mut world);
        let items = restored.items();
        let moved = items.iter().filter(|item| crate::truth::has_moved(item));
        let amounts =
            moved.map(|it| likely_tokens(it).unwrap_or_else(|| panic!("{name}: {it:?}")).0);
        assert!(amounts.clone().any(|it| it < 0), "{name} has spent no tokens");
        assert_eq!(amounts.sum::<i128>(), all_found(&restored.balance(&world)).0.0, "{name}");
    }
}

#[test]
fn no_order_takes_the_last_coin_for_cancelling_an_offer_with_no_reserve() {
    let (mut world, mut seller) = seller_without_reserve();
    let to = crate::steps::stranger(1).0;
    let all = Action::Send { to: to.clone(), amount: None };
    seller.unlock();
    seller.place(&mut world, crate::trader::send(&to, 9_000));
    let refusal = seller.order(&mut world, all.clone()).unwrap_err().to_string();
    assert!(refusal.contains("offer remake"), "{refusal}");
    for id in seller.wallet.info().offers_without_reserve {
        seller.place(&mut world, Action::Cancel(id));
    }
    wait(&mut world, &mut seller, 1);
    seller.place(&mut world, all);
}
