//! An item's kind, amounts and time come from what its transaction did, and never from its shape alone.

use bitcoin::{OutPoint, Script, ScriptBuf, Txid};
use kestrel_chain::Tx;
use kestrel_ledger::{Payload, Tokens};
use kestrel_wallet::api::{Activity, Change, Kind, State, Units};
use kestrel_wallet::{Action, Ledger, Posting, Side, Terms};

use crate::cheat::{Cheat, build, output, payload, prevout};
use crate::providers::search_beside_a_dead_provider;
use crate::quotes::fill;
use crate::reach::{draws, seed_count};
use crate::steps::wait;
use crate::trader::{COIN, HONEST, LIAR, Trader, market, send};
use crate::truth::sums;
use crate::world::World;

/// Every kind and amount that a restore states is the first wallet's.
#[track_caller]
fn assert_restores(world: &mut World, trader: &mut Trader) {
    trader.audit(world);
    let (truth, found) = (trader.items(), trader.restored(world, 0).items());
    assert_eq!(found.len(), truth.len());
    for item in found {
        let same = truth.iter().find(|it| it.txid == item.txid).unwrap();
        assert_eq!((item.kind, item.tokens.or(same.tokens)), (same.kind, same.tokens), "{item:?}");
    }
}

/// Has the trader pay some coin, and gives the script of its change.
fn change_script(world: &mut World, trader: &mut Trader, other: &mut Trader) -> ScriptBuf {
    let paid = trader.place(world, send(&other.wallet.receive(false).coin_address, 1_000));
    world.mine(1);
    world.transaction(paid.txid.unwrap()).unwrap().output.last().unwrap().script_pubkey.clone()
}

#[test]
fn a_strangers_remainder_on_a_change_key_is_not_restored_as_zero() {
    let (mut world, mut trader, mut other) = market();
    let (change, payer) = (change_script(&mut world, &mut trader, &mut other), Cheat::new(&other));
    let to = other.wallet.receive(false);
    let outputs = vec![output(546, &change), output(900_000, &to.coin_script), payload(&[], 0)];
    let gift = build(&[payer.tokens(&world), payer.coin(&world)], outputs);
    world.send(payer.sign(&world, gift)).unwrap();
    world.mine(1);
    trader.sync(&mut world);
    trader.place(&mut world, send(&to.token_address, 1_400));
    world.mine(1);
    assert_restores(&mut world, &mut trader);
}

#[test]
fn a_reattached_lot_is_not_restored_as_an_open_offer() {
    let (mut world, mut trader, _) = market();
    let (_, offer) = trader.list(&mut world, 300, 9_000);
    let cheat = Cheat::new(&trader);
    let coin = cheat.coin(&world);
    cheat.spend_plainly(&mut world, offer.outpoint, coin);
    world.mine(101);
    trader.sync(&mut world);
    trader.place(&mut world, Action::Reattach);
    world.mine(1);
    trader.sync(&mut world);
    let mut found = trader.restored(&mut world, 0);
    assert_eq!(found.balance(&world).tokens, trader.balance(&world).tokens);
    assert_eq!((found.items()[0].kind, &found.items()[0].offer), (Kind::Reattach, &None));
}

#[test]
fn a_payment_with_a_void_recovery_is_a_receipt() {
    let (mut world, mut trader, other) = market();
    let (payer, to) = (Cheat::new(&other), trader.wallet.receive(false).coin_script);
    let proofs = world.shown().at.proofs(1);
    let proof = proofs.single(2, &proofs.transactions[0]).unwrap();
    let void = output(0, &Payload::Recovery { vout: 0, input: 0, proof }.script(0));
    let payment = build(&[payer.coin(&world)], vec![output(COIN / 2, &to), void]);
    let payment = payer.sign(&world, payment);
    world.sent.push(payment.clone());
    world.mine_only(vec![payment]);
    assert_restores(&mut world, &mut trader);
    assert_eq!(trader.items()[0].kind, Kind::Receive);
}

/// Mines a payment of coin to `to` with this payload, from an output that holds no tokens.
pub fn pay_with(
    world: &mut World,
    payer: &Cheat,
    to: &Script,
    payload: bitcoin::TxOut,
) -> OutPoint {
    let from = payer.coin(world);
    let coin = prevout(world, from);
    let change = output(coin.value.to_sat() - 200_000, &coin.script_pubkey);
    let payment = payer.sign(world, build(&[from], vec![output(100_000, to), change, payload]));
    world.sent.push(payment.clone());
    world.mine_only(vec![payment.clone()]);
    OutPoint::new(payment.compute_txid(), 0)
}

fn restored_item(world: &mut World, trader: &Trader, txid: Txid) -> Activity {
    trader.restored(world, 0).items().into_iter().find(|it| it.txid == Some(txid)).unwrap()
}

#[test]
fn a_restore_does_not_believe_a_void_transfer_that_has_kestrels_layout() {
    let (mut world, mut trader, mut other) = market();
    let change = change_script(&mut world, &mut trader, &mut other);
    let (own, stranger) = (Cheat::new(&trader), Cheat::new(&other));
    let [to, on] = [&mut trader, &mut other].map(|it| it.wallet.receive(false).token_script);
    let void = pay_with(&mut world, &stranger, &to, payload(&[(0, 500_000)], 1));
    let carrier = output(world.network.dust, &on);
    let outputs = vec![carrier, payload(&[(0, 500_000)], 2), output(90_000, &change)];
    world.mine_only(vec![own.sign(&world, build(&[void], outputs))]);
    let mut found = trader.restored(&mut world, 0);
    let item = found.items().into_iter().find(|it| it.txid == Some(void.txid)).unwrap();
    let only_claimed = (None, Some(Units(500_000)));
    assert_eq!((item.tokens, item.claimed_tokens), only_claimed);
    assert_eq!((item.received[0].tokens, item.received[0].claimed_tokens), only_claimed);
    let csv = found.wallet.csv().unwrap();
    let row = csv.lines().find(|row| row.contains(&void.txid.to_string())).unwrap();
    assert_eq!([3, 15].map(|column| row.split(',').nth(column).unwrap()), ["", "500000"]);
    assert_eq!(sums(&csv).0, found.balance(&world).tokens.total);
}

#[test]
fn void_recoveries_do_not_make_a_void_transfer_a_receipt_of_tokens() {
    let (mut world, mut trader, other) = market();
    let (own, stranger) = (Cheat::new(&trader), Cheat::new(&other));
    let to = trader.wallet.receive(false).token_script;
    let void = pay_with(&mut world, &stranger, &to, payload(&[(0, 500_000)], 1));
    let mut last = void;
    for _ in 0..2 {
        let coin = own.coin(&world);
        let sweep = own.spend_plainly(&mut world, last, coin);
        world.mine(1);
        let proofs = world.shown().at.proofs(1);
        let mut proof = proofs.single(2, &proofs.transactions[0]).unwrap();
        proof.spender = Tx::strip(&sweep);
        let recovery = output(0, &Payload::Recovery { vout: 0, input: 0, proof }.script(0));
        last = pay_with(&mut world, &stranger, &to, recovery);
        assert_eq!(restored_item(&mut world, &trader, void.txid).tokens, Some(Units(0)));
        assert_restores(&mut world, &mut trader);
    }
}

#[test]
fn a_restore_has_the_amount_of_tokens_that_were_detached_twice_and_then_sent() {
    let (mut world, mut trader, mut other) = market();
    let own = Cheat::new(&trader);
    let first = own.tokens(&world);
    let mut at = first;
    for _ in 0..2 {
        let coin = own.coin(&world);
        own.spend_plainly(&mut world, at, coin);
        world.mine(101);
        trader.sync(&mut world);
        trader.place(&mut world, Action::Reattach);
        world.mine(101);
        at = own.tokens(&world);
    }
    trader.sync(&mut world);
    trader.place(&mut world, send(&other.wallet.receive(false).token_address, 1_000));
    world.mine(1);
    let item = restored_item(&mut world, &trader, first.txid);
    assert_eq!((item.tokens, item.claimed_tokens), (None, Some(Units(1_000))));
}

#[test]
fn a_restore_proves_the_payments_from_which_its_tokens_descend_and_only_claims_the_others() {
    let (mut world, mut trader, mut other) = market();
    let to = other.wallet.receive(false).token_address;
    let mut pay = |amounts: &[u64]| {
        for &amount in amounts {
            trader.place(&mut world, send(&to, amount));
            wait(&mut world, &mut trader, 1);
        }
        let found = trader.restored(&mut world, 0).items();
        let leg = |it: &Activity| [it.tokens, it.claimed_tokens].map(|it| Some(it?.0));
        Vec::from_iter(found.iter().map(leg).filter(|leg| leg[0] != Some(0)))
    };
    assert_eq!(pay(&[10, 20, 30]), [-30, -20, -10, 1_000].map(|it| [Some(it), None]));
    assert_eq!(pay(&[940]), [-940, -30, -20, -10, 1_000].map(|it| [None, Some(it)]));
}

#[test]
fn a_sale_whose_amount_is_only_claimed_is_no_sign_of_a_gap() {
    let (mut world, mut seller, mut other) = market();
    let change = change_script(&mut world, &mut seller, &mut other);
    let (own, buyer) = (Cheat::new(&seller), Cheat::new(&other));
    let (lot, coin) = (own.tokens(&world), buyer.coin(&world));
    let (tokens_to, rest) = (prevout(&world, buyer.tokens(&world)), prevout(&world, coin));
    let rest = output(800_000, &rest.script_pubkey);
    let outputs = vec![output(90_000, &change), tokens_to, payload(&[(1, 1_000)], 3), rest];
    world.send(own.sign(&world, buyer.sign(&world, build(&[lot, coin], outputs)))).unwrap();
    world.mine(1);
    // Most providers are out of reach, so only the sale's own form shows that no input is hidden.
    let (mut found, all) = (seller.restored_unsynced(&world, 0), [LIAR, HONEST, [3; 32]]);
    found.wallet.follow(&world.shown());
    found.search(&world, HONEST, true);
    found.wallet.conclude(&all, &[], &[HONEST], u32::MAX);
    assert_eq!(found.balance(&world).coin.found, Units(seller.audit(&mut world).1 + 546));
    let coverage = kestrel_wallet::Subject::progress(&found.wallet).coverage();
    assert_eq!((coverage.gap, coverage.is_rescanning), (None, false), "the review has no gap");
    assert!(found.wallet.info().gaps.iter().all(|gap| !gap.contains("has not found all")));
}

/// A stranger's void transfer claims 500,000 tokens, and other software puts its output into a transfer of
/// `amount`, with or without the wallet's true tokens. Gives what a restore says of the stranger's.
fn void_output_passed_on(amount: u64, with_tokens: bool) -> Option<Units> {
    let (mut world, mut trader, mut other) = market();
    let (own, stranger) = (Cheat::new(&trader), Cheat::new(&other));
    let (to, payee) = (trader.wallet.receive(false), other.wallet.receive(false));
    let void = pay_with(&mut world, &stranger, &to.token_script, payload(&[(0, 500_000)], 1));
    let inputs = if with_tokens { vec![own.tokens(&world), void] } else { vec![void] };
    let outputs = vec![
        output(546, &payee.token_script),
        output(50_000, &to.coin_script),
        payload(&[(0, amount)], 1),
    ];
    world.send(own.sign(&world, build(&inputs, outputs))).unwrap();
    world.mine(1);
    restored_item(&mut world, &trader, void.txid).tokens
}

#[test]
fn a_void_output_that_other_software_put_into_a_transfer_is_not_restored_as_a_receipt_of_tokens() {
    assert_eq!(void_output_passed_on(1_000, true), None);
}

#[test]
fn a_void_output_that_other_software_passed_on_whole_is_not_restored_as_a_receipt_of_tokens() {
    assert_eq!(void_output_passed_on(500_000, false), None);
}

/// Other software's transfer of `amount` from one output, whose remainder goes to `rest`.
fn pass_on(
    world: &mut World,
    own: &Cheat,
    from: OutPoint,
    amount: u64,
    [to, rest]: [&Script; 2],
) -> OutPoint {
    let left = prevout(world, from).value.to_sat() - 5_000;
    let outputs = vec![output(left, to), payload(&[(0, amount)], 2), output(1_000, rest)];
    let transfer = own.sign(world, build(&[from], outputs));
    world.send(transfer.clone()).unwrap();
    world.mine(1);
    OutPoint::new(transfer.compute_txid(), 0)
}

#[test]
fn other_softwares_transfers_are_restored_if_an_entry_descends_from_them_and_else_have_a_reason() {
    let (mut world, mut trader, mut other) = market();
    let (own, to) = (Cheat::new(&trader), trader.wallet.receive(false).token_script);
    let (receipt, away) = (world.pay(&to, 100_000, 70), other.wallet.receive(false).token_script);
    world.mine(1);
    let kept = (0..2).fold(receipt, |from, _| pass_on(&mut world, &own, from, 70, [&to, &away]));
    assert_eq!(restored_item(&mut world, &trader, receipt.txid).tokens, Some(Units(70)));
    pass_on(&mut world, &own, kept, 70, [&away, &away]);
    assert_eq!(restored_item(&mut world, &trader, receipt.txid).tokens, None);
    let gaps = trader.restored(&mut world, 0).wallet.info().gaps;
    assert!(gaps.concat().contains("can't be proved"), "{gaps:?}");
}

#[test]
fn a_restore_states_no_wrong_amount_after_random_void_payments_and_other_softwares_transfers() {
    let mut stated = 0;
    for seed in 0..seed_count() {
        let mut draw = draws(seed);
        let (mut world, mut trader, mut other) = market();
        let (own, stranger) = (Cheat::new(&trader), Cheat::new(&other));
        let change = change_script(&mut world, &mut trader, &mut other);
        let (to, away) = (trader.wallet.receive(false).token_script, other.wallet.receive(false));
        for _ in 0..4 {
            let mut amount = u64::from(10 + draw(90));
            let mut at = match draw(2) {
                0 => pay_with(&mut world, &stranger, &to, payload(&[(0, amount)], 1)),
                _ => world.pay(&to, 100_000, amount),
            };
            world.mine(1);
            for hops_left in (0..draw(4)).rev() {
                amount = amount + 1 - u64::from(draw(3));
                let payee = if hops_left == 0 && draw(2) == 0 { &away.token_script } else { &to };
                let rest = [&change, &away.token_script][draw(2) as usize];
                at = pass_on(&mut world, &own, at, amount, [payee, rest]);
            }
            trader.sync(&mut world);
            trader.place(&mut world, send(&away.token_address, (1 + draw(99)).into()));
            world.mine(1);
        }
        trader.sync(&mut world);
        let truth = trader.items();
        for item in trader.restored(&mut world, 0).items() {
            let same = truth.iter().find(|it| it.txid == item.txid).unwrap();
            assert_eq!(item.tokens.or(same.tokens), same.tokens, "{item:?}");
            stated += u32::from(item.tokens.is_some_and(|tokens| tokens != Units(0)));
        }
    }
    assert!(stated > 5 * seed_count(), "only {stated} amounts were stated");
}

#[test]
fn tokens_are_not_called_a_receipt_before_the_search_has_shown_who_paid() {
    let (mut world, mut trader, other) = market();
    let (own, seller) = (Cheat::new(&trader), Cheat::new(&other));
    let to = trader.wallet.receive(false);
    // Other software buys tokens with a deposit that this copy has yet to find, and takes no change.
    let deposit = build(&[seller.coin(&world)], vec![output(900_000, &to.coin_script)]);
    let (coin, lot) = (OutPoint::new(deposit.compute_txid(), 0), seller.tokens(&world));
    world.send(seller.sign(&world, deposit)).unwrap();
    let price = output(890_000, &prevout(&world, lot).script_pubkey);
    let outputs = vec![price, output(546, &to.token_script), payload(&[(1, 1_000)], 0)];
    world.send(own.sign(&world, seller.sign(&world, build(&[lot, coin], outputs)))).unwrap();
    world.mine(1);
    trader.observe(&world, &world.shown());
    trader.wallet.follow(&world.shown());
    let Activity { id, kind, tokens, .. } = trader.items().remove(0);
    assert_eq!((kind, tokens), (Kind::Unknown, Some(Units(1_000))));
    trader.sync(&mut world);
    assert_eq!(trader.wallet.activity(id).unwrap().kind, Kind::Buy);
}

#[test]
fn a_deposit_that_was_announced_with_no_kind_is_announced_once_more_when_it_has_one() {
    for restarts in [false, true] {
        let (mut world, mut shop, mut payer) = market();
        payer.place(&mut world, send(&shop.wallet.receive(false).token_address, 70));
        world.mine(1);
        let kinds_after = |shop: &Trader, after| {
            let events = shop.wallet.events(after).unwrap().into_iter();
            Vec::from_iter(events.filter_map(|event| match event.change {
                Change::Activity { state, item, .. } => Some((state, item?.kind)),
                Change::Reorganisation { .. } => None,
            }))
        };
        let before = shop.wallet.last_event();
        shop.observe(&world, &world.shown());
        shop.wallet.follow(&world.shown());
        assert_eq!(kinds_after(&shop, before), [(State::Confirmed, Kind::Unknown)]);
        let told = shop.wallet.last_event();
        shop.save();
        restarts.then(|| shop.restart(&world));
        wait(&mut world, &mut shop, 2);
        assert_eq!(kinds_after(&shop, told), [(State::Confirmed, Kind::Receive)]);
    }
}

#[test]
fn a_strangers_payment_to_an_offers_key_is_never_listed_as_an_offer_though_a_provider_is_dead() {
    let (mut world, mut trader, stranger) = market();
    let (_, offer) = trader.list(&mut world, 100, 9_000);
    let forger = Cheat::new(&stranger);
    let (lot, own) = (offer.prevout().script_pubkey, trader.wallet.receive(false).coin_script);
    let outputs = vec![output(330, &lot), payload(&[(0, 1_000)], 2), output(900_000, &own)];
    let gift = build(&[forger.tokens(&world), forger.coin(&world)], outputs);
    world.send(forger.sign(&world, gift)).unwrap();
    world.mine(1);
    let (mut found, all) = (trader.restored_unsynced(&world, 0), [LIAR, HONEST, [3; 32]]);
    found.wallet.follow(&world.shown());
    for provider in [LIAR, HONEST] {
        found.search(&world, provider, true);
        found.wallet.conclude(&all, &[], &all[..2], u32::MAX);
        assert_eq!(found.items().iter().filter(|it| it.offer.is_some()).count(), 1);
    }
    search_beside_a_dead_provider(&world, &mut found.wallet, 3);
    assert_eq!(found.balance(&world).tokens.offered, Units(100));
    // Its remainder pays a receiving address, so no lapse proves that it was empty.
    assert_eq!((found.items()[0].kind, found.items()[0].tokens), (Kind::Receive, None));
    found.search(&world, all[2], true);
    assert_eq!(
        (found.items()[0].kind, found.items()[0].tokens),
        (Kind::Receive, Some(Units(1_000)))
    );
}

#[test]
fn a_sale_has_the_time_of_the_sale_and_not_that_of_its_offer_or_quote() {
    let (mut world, mut seller, mut buyer) = market();
    let (id, offer) = seller.list(&mut world, 100, 9_000);
    world.mine(50);
    buyer.sync(&mut world);
    buyer.place(&mut world, Action::Take(offer));
    world.mine(1);
    [&mut seller, &mut buyer].into_iter().for_each(|trader| trader.sync(&mut world));
    let (sale, mined) = (seller.wallet.activity(id).unwrap(), world.shown().at.chain.header().time);
    assert_eq!(sale.traded_at, Some(u64::from(mined)));
    assert!(
        seller
            .wallet
            .csv()
            .unwrap()
            .contains(&format!("{id},{},sell", kestrel_wallet::utc(mined.into())))
    );

    let terms = Terms { side: Side::Sell, tokens: Tokens(300), price: 10_000 };
    let posting = Posting::new(terms, Tokens(1), 600);
    let id = seller.wallet.quote(&world.shown(), 7, &posting).unwrap();
    fill(&mut world, &mut seller, &mut buyer, id, 300);
    seller.restart(&world);
    assert_eq!(
        seller.wallet.activity(id).unwrap().traded_at,
        Some(0),
        "the time that `fill` signs at"
    );
}

#[test]
fn a_restored_wallet_keeps_its_amounts_while_new_blocks_await_the_search() {
    let (mut world, mut lost, mut other) = market();
    lost.place(&mut world, send(&other.wallet.receive(false).token_address, 5));
    world.mine(1);
    let mut found = lost.restored(&mut world, 0);
    world.mine(1);
    found.observe(&world, &world.shown());
    found.wallet.follow(&world.shown());
    assert_eq!(found.wallet.history(None, 9, false).block, Some(world.shown().block()));
    assert_eq!(found.items()[0].tokens, Some(Units(-5)));
}

#[test]
fn a_remainder_that_a_buyer_has_put_on_an_offers_price_is_not_claimed_to_be_nothing() {
    let (mut world, mut seller, mut buyer) = market();
    let (_, offer) = seller.list(&mut world, 100, 9_000);
    buyer.sync(&mut world);
    let preview = crate::orders::preview(&mut buyer, &world, Action::Take(offer)).unwrap();
    let psbt = preview.psbt.unwrap().parse::<bitcoin::Psbt>().unwrap();
    let mut tx = psbt.extract_tx_unchecked_fee_rate();
    tx.output[2] = payload(&[(1, 50)], 0);
    kestrel_ledger::find_nonce(&mut tx, crate::world::MARK).unwrap();
    world.send(Cheat::new(&buyer).sign(&world, tx)).unwrap();
    wait(&mut world, &mut seller, 7);
    seller.place(&mut world, send(&buyer.wallet.receive(false).token_address, 950));
    wait(&mut world, &mut seller, 1);
    let truth = seller.items();
    for item in seller.restored(&mut world, 0).items() {
        let same = truth.iter().find(|it| it.txid == item.txid && it.kind == item.kind);
        let (same, likely) =
            (same.expect("its kind is right"), crate::trader::likely_tokens(&item));
        assert!(likely.is_none() || likely == same.tokens, "{likely:?}, not {:?}", same.tokens);
    }
}

#[test]
#[should_panic(expected = "open bug strangers-dust-bars-restored-exports")]
fn a_strangers_dust_on_a_change_key_bars_no_export_of_a_restored_wallet() {
    let (mut world, mut trader, mut other) = market();
    let change = change_script(&mut world, &mut trader, &mut other);
    let small = world.pay(&other.wallet.receive(true).coin_script, 1_000, 0);
    world
        .send(Cheat::new(&other).sign(&world, build(&[small], vec![output(546, &change)])))
        .unwrap();
    wait(&mut world, &mut trader, 7);
    trader.wallet.csv().unwrap();
    let mut words = trader.restored(&mut world, 0);
    let export = words.wallet.csv();
    crate::desk::open(&mut words, 1).unwrap();
    words.sync(&mut world);
    words.wallet.csv().expect("the remedy that the refusal names");
    assert!(export.is_ok(), "open bug strangers-dust-bars-restored-exports: {export:?}");
}
