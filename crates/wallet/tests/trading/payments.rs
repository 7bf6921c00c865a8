//! Honest traders.

use bitcoin::Amount;
use kestrel_chain::{RUN_BLOCKS, is_marked};
use kestrel_wallet::api::{Change, Event, Kind, Outcome, State, Units};
use kestrel_wallet::{Action, Error, Ledger, Order, Posting, Side, Terms};

use crate::cheat::{Cheat, build, output, payload, prevout};
use crate::steps::dear_cancel;
use crate::trader::{COIN, HONEST, LIAR, TOKENS, Trader, market, offer_of, sell, send};
use crate::world::{MARK, Shown, World};

const START: (i128, i128) = (TOKENS as i128, COIN as i128);

#[test]
fn a_standing_offer_goes_from_signed_to_final_while_the_seller_is_away() {
    let (mut world, mut buyer, mut seller) = market();
    let listed = seller.place(&mut world, sell(400, 50_000));
    assert_eq!((listed.state, listed.offer.as_ref().unwrap().open), (State::Signed, false));
    let take = Action::Take(offer_of(&listed));
    assert_eq!(buyer.order(&mut world, take.clone()), Err(Error::OfferUnknown));

    world.mine(1);
    buyer.sync(&mut world);
    let bought = buyer.place(&mut world, take.clone());
    assert_eq!(buyer.place(&mut world, take).id, bought.id, "a repeated take trades once");
    assert_eq!(
        (bought.state, bought.tokens, bought.coin),
        (State::Pending, Some(Units(400)), Some(Units(-50_000)))
    );
    for depth in 0..=6 {
        world.mine(1);
        buyer.sync(&mut world);
        let item = buyer.wallet.activity(bought.id).unwrap();
        assert_eq!(
            (item.depth, item.state),
            (Some(depth), if depth < 6 { State::Confirmed } else { State::Final })
        );
    }
    assert_eq!(buyer.audit(&mut world), (1_400, START.1 - 50_000 - bought.fee.unwrap().0));
    assert_eq!(seller.audit(&mut world), (600, START.1 + 50_000 - listed.fee.unwrap().0));
    let sold = seller.wallet.activity(listed.id).unwrap();
    assert_eq!(
        (sold.state, sold.txid, sold.tokens),
        (State::Final, bought.txid, Some(Units(-400)))
    );
}

#[test]
fn nothing_is_signed_or_confirmed_unless_synced() {
    let (mut world, mut buyer, mut seller) = market();
    let (id, offer) = seller.list(&mut world, 10, 1_000);
    buyer.sync(&mut world);
    let unsynced = Shown { synced: false, ..world.shown() };
    let to = buyer.wallet.receive(false).token_address;
    for action in [send(&to, 1), sell(1, 1), Action::Cancel(id), Action::Reattach] {
        assert_eq!(seller.wallet.place(&unsynced, 0, &action.into()), Err(Error::Unsynced));
    }
    assert_eq!(buyer.wallet.place(&unsynced, 0, &Action::Take(offer).into()), Err(Error::Unsynced));
    let terms = Terms { side: Side::Buy, tokens: kestrel_ledger::Tokens(1), price: 1_000 };
    assert_eq!(
        buyer.wallet.quote(&unsynced, 0, &Posting::new(terms, terms.tokens, 60)),
        Err(Error::Unsynced)
    );
    assert_eq!(buyer.wallet.balance(&unsynced), Err(Error::Unsynced));
}

#[test]
fn a_dry_run_changes_nothing_and_tells_the_truth() {
    let (mut world, mut payer, mut payee) = market();
    let action = send(&payee.wallet.receive(false).token_address, 5);
    let order = Order { dry_run: true, fee_rate: Some(3.5), ..action.into() };
    let writes = payer.writes.len();
    let Ok(Outcome::Preview(preview)) = payer.wallet.place(&world.shown(), 0, &order) else {
        panic!()
    };
    payer.flush(&mut world);
    assert_eq!((payer.writes.len(), payer.items().len()), (writes, 2));

    let sent = payer.place(&mut world, Order { dry_run: false, ..order });
    assert_eq!(
        (sent.tokens, sent.coin, sent.fee),
        (Some(preview.tokens), Some(preview.coin), Some(preview.fee))
    );
    let vbytes = world.transaction(sent.txid.unwrap()).unwrap().vsize() as f64;
    assert!((3.5..3.6).contains(&(preview.fee.0 as f64 / vbytes)), "{preview:?}");
}

#[test]
fn unconfirmed_change_is_spent_as_far_as_full_nodes_relay() {
    let (mut world, mut payer, mut payee) = market();
    let to = payee.wallet.receive(false).token_address;
    let sent =
        (0..30).map_while(|_| payer.order(&mut world, send(&to, 10)).ok()).collect::<Vec<_>>();
    assert_eq!(sent.len(), 21);
    assert!(sent.iter().all(|item| item.rejected.is_none()));
    assert_eq!(payer.balance(&world).tokens.pending, Units(-210));
    world.mine(1);
    assert_eq!((payer.audit(&mut world).0, payee.audit(&mut world).0), (790, 1_210));
}

#[test]
fn token_outputs_are_never_spent_as_plain_coin() {
    let (mut world, mut payer, mut payee) = market();
    // A careless sender puts tokens, and much base coin, on a base-coin address.
    world.pay(&payer.wallet.receive(false).coin_script, 5 * COIN, 77);
    world.mine(1);
    payer.sync(&mut world);
    let to = payee.wallet.receive(false).coin_address;
    assert!(matches!(
        payer.order(&mut world, send(&to, 2 * COIN)),
        Err(Error::InsufficientCoin { spendable: COIN, .. })
    ));
    payer.place(&mut world, Action::Send { to, amount: None });
    world.mine(1);
    assert_eq!(payer.audit(&mut world), (1_077, 5 * START.1));
    assert_eq!(payer.balance(&world).tokens.spendable, Units(1_077));
}

#[test]
fn a_mined_but_invalid_transfer_is_not_shown_as_received() {
    let (mut world, mut payee, payer) = market();
    let (cheat, to) = (Cheat::new(&payer), payee.wallet.receive(false).token_script);
    let outputs = vec![output(330, &to), payload(&[(0, TOKENS + 1)], 2), output(1_000, &to)];
    world
        .send(cheat.sign(&world, build(&[cheat.tokens(&world), cheat.coin(&world)], outputs)))
        .unwrap();
    world.mine(1);
    assert_eq!(payee.audit(&mut world).0, START.0);
    let mut restored = payee.restored(&mut world, 0);
    assert_eq!(restored.audit(&mut world).0, START.0);
    assert_eq!([&payee, &restored].map(|trader| trader.items()[0].tokens), [Some(Units(0)); 2]);
}

#[test]
fn a_bumped_payment_is_made_once_whichever_version_is_mined() {
    for mine_first_version in [false, true] {
        let (mut world, mut payer, mut payee) = market();
        let first = payer.place(&mut world, send(&payee.wallet.receive(false).token_address, 5));
        let too_low = Order { fee_rate: Some(2.5), ..Action::Bump(first.id).into() };
        assert!(matches!(payer.order(&mut world, too_low), Err(Error::BadAmount(_))));
        let second = payer.place(&mut world, Action::Bump(first.id));
        assert!(second.fee > first.fee && second.id == first.id);
        assert!(world.base.pending(&first.txid.unwrap()).is_none(), "the mempool has replaced it");

        let mined = if mine_first_version { &first } else { &second };
        world.mine_only(vec![world.transaction(mined.txid.unwrap()).unwrap().clone()]);
        assert_eq!(payer.audit(&mut world), (995, START.1 - 330 - mined.fee.unwrap().0));
        assert_eq!(payer.wallet.activity(first.id).unwrap().txid, mined.txid);
        assert_eq!(payee.audit(&mut world).0, 1_005);
    }
}

#[test]
fn a_bumped_split_has_an_offer_that_can_be_taken() {
    let (mut world, mut buyer, mut seller) = market();
    let first = seller.place(&mut world, sell(5, 900));
    let second = seller.place(&mut world, Action::Bump(first.id));
    world.mine(1);
    buyer.sync(&mut world);
    assert_eq!(buyer.order(&mut world, Action::Take(offer_of(&first))), Err(Error::OfferUnknown));
    let taken = buyer.place(&mut world, Action::Take(offer_of(&second)));
    buyer.place(&mut world, Action::Bump(taken.id));
    world.mine(1);
    assert_eq!((buyer.audit(&mut world).0, seller.audit(&mut world).0), (1_005, 995));
}

#[test]
fn a_cancelled_offer_is_dead_and_its_tokens_are_free() {
    let (mut world, mut buyer, mut seller) = market();
    let (id, offer) = seller.list(&mut world, TOKENS, 1_000);
    assert_eq!(
        (seller.balance(&world).tokens.offered, seller.wallet.open_offers()),
        (TOKENS.into(), vec![offer.clone()])
    );
    let to = buyer.wallet.receive(false).token_address;
    assert!(matches!(
        seller.order(&mut world, send(&to, 1)),
        Err(Error::InsufficientTokens { spendable: 0, .. })
    ));
    assert_eq!(seller.place(&mut world, Action::Cancel(id)).state, State::Cancelling);
    world.mine(1);
    assert_eq!((seller.audit(&mut world).0, seller.state(id)), (START.0, State::Cancelled));
    assert_eq!(seller.balance(&world).tokens.spendable, TOKENS.into());
    assert_eq!(buyer.order(&mut world, Action::Take(offer)), Err(Error::OfferUnknown));
}

#[test]
fn a_cancellation_that_is_lost_with_the_coin_for_its_fee_is_not_forgotten() {
    let (mut world, mut trader, mut other) = market();
    let mut rival = Trader::funded(&mut world, 3);
    trader.sync(&mut world);
    let (id, _) = trader.list(&mut world, 400, 50_000);
    other.sync(&mut world);
    let (_, offer) = other.list(&mut world, 100, 9_000);
    [&mut trader, &mut rival].into_iter().for_each(|buyer| buyer.sync(&mut world));
    // Its only coin is the change of a purchase, which then loses the race.
    rival.wallet.place(&world.shown(), 0, &Action::Take(offer.clone()).into()).unwrap();
    rival.save();
    trader.place(&mut world, Action::Take(offer));
    trader.place(&mut world, dear_cancel(id));
    let cancelled_at = trader.wallet.last_event();
    assert_eq!(trader.wallet.lost_cancellations(), Vec::<u64>::new());
    world.mine_only(rival.wallet.poll_send().unwrap().transactions);
    trader.restart(&world);
    trader.sync(&mut world);
    assert_eq!((trader.state(id), trader.wallet.open_offers()), (State::Cancelling, vec![]));
    let item = trader.wallet.activity(id).unwrap();
    assert!(!item.offer.unwrap().open && item.paused.unwrap().contains("was lost"));
    let is_reopened = |event: &Event| matches!(event.change, Change::Activity { id: its, state: State::Signed, .. } if its == id);
    assert!(!trader.wallet.events(cancelled_at).unwrap().iter().any(is_reopened));
    assert_eq!(trader.wallet.lost_cancellations(), [id]);

    assert_eq!(trader.wallet.reconcile(&world.shown()), Ok(vec![(id, Ok(()))]));
    trader.flush(&mut world);
    world.mine(1);
    trader.audit(&mut world);
    assert_eq!((trader.state(id), trader.wallet.lost_cancellations()), (State::Cancelled, vec![]));
}

#[test]
fn a_key_makes_a_repeated_order_pay_once_even_after_a_restart() {
    let (mut world, mut payer, mut payee) = market();
    let to = payee.wallet.receive(false).token_address;
    let order = |amount| Order { key: Some("rent".into()), ..send(&to, amount).into() };
    let first = payer.place(&mut world, order(5));
    payer.restart(&world);
    assert_eq!(payer.place(&mut world, order(5)), first);
    assert_eq!(payer.order(&mut world, order(6)), Err(Error::KeyReused));
    world.mine(1);
    assert_eq!(payee.audit(&mut world).0, 1_005);
}

#[test]
fn a_repeat_may_paste_its_address_in_another_way() {
    let (mut world, mut payer, mut payee) = market();
    let addresses = payee.wallet.receive(false);
    for to in [addresses.token_address, addresses.coin_address] {
        let order = |text: &str| Order { key: Some(to.clone()), ..send(text, 900).into() };
        let first = payer.place(&mut world, order(&format!("\"{}\"\r\n", to.to_uppercase())));
        assert_eq!(payer.order(&mut world, order(&to)), Ok(first));
    }
}

#[test]
fn a_plain_spend_is_noticed_and_its_tokens_are_recovered() {
    let (mut world, mut owner, mut payee) = market();
    let cheat = Cheat::new(&owner);
    let (tokens, coin) = (cheat.tokens(&world), cheat.coin(&world));
    cheat.spend_plainly(&mut world, tokens, coin);
    world.mine(1);
    assert_eq!((owner.audit(&mut world).0, owner.items()[0].kind), (START.0, Kind::Detach));
    let balance = owner.balance(&world).tokens;
    assert_eq!((balance.detached, balance.spendable), (TOKENS.into(), Units(0)));

    world.mine(98);
    owner.sync(&mut world);
    assert!(
        owner.order(&mut world, Action::Reattach).unwrap_err().to_string().contains("in 1 blocks")
    );
    world.mine(1);
    owner.restart(&world);
    owner.sync(&mut world);
    let recovery = owner.place(&mut world, Action::Reattach);
    assert!(owner.order(&mut world, Action::Reattach).is_err(), "one recovery is on its way");
    owner.place(&mut world, Action::Bump(recovery.id));
    world.mine(99);
    owner.audit(&mut world);
    let to = payee.wallet.receive(false).token_address;
    assert_eq!(owner.balance(&world).tokens.maturing, TOKENS.into());
    assert!(matches!(owner.order(&mut world, send(&to, 1)), Err(Error::InsufficientTokens { .. })));

    world.mine(1);
    owner.sync(&mut world);
    owner.place(&mut world, send(&to, 1));
    world.mine(1);
    assert_eq!((owner.audit(&mut world).0, payee.audit(&mut world).0), (999, 1_001));
}

#[test]
fn tokens_that_a_marked_spend_detached_are_recovered_though_its_block_came_by_proof() {
    for reads_whole_blocks in [false, true] {
        let (mut world, mut owner, mut other) = market();
        // Only a block with an unmarked transaction needs a proof.
        let own_address = other.wallet.receive(false).coin_address;
        other.place(&mut world, send(&own_address, 5_000));
        let cheat = Cheat::new(&owner);
        let (tokens, coin) = (cheat.tokens(&world), cheat.coin(&world));
        let change = prevout(&world, coin);
        let mut spend = build(
            &[tokens, coin],
            vec![output(change.value.to_sat() - 50_000, &change.script_pubkey)],
        );
        while !is_marked(spend.compute_txid(), MARK) {
            spend.output[0].value -= Amount::ONE_SAT;
        }
        world.send(cheat.sign(&world, spend)).unwrap();
        world.mine(RUN_BLOCKS);
        owner.observe_by_proof(&world);
        if reads_whole_blocks {
            owner.wallet.follow(&world.shown());
            owner.search(&world, HONEST, true);
        } else {
            owner.sync(&mut world);
        }

        world.mine(100 - RUN_BLOCKS);
        owner.observe(&world, &world.shown());
        owner.wallet.follow(&world.shown());
        owner.search(&world, HONEST, true);
        owner.wallet.conclude(&[HONEST], &[], &[HONEST], u32::MAX);
        assert_eq!(owner.balance(&world).tokens.detached, TOKENS.into());
        owner.place(&mut world, Action::Reattach);
        world.mine(1);
        owner.audit(&mut world);
        assert_eq!(owner.balance(&world).tokens.maturing, TOKENS.into());
    }
}

#[test]
fn a_deposit_that_a_provider_hides_is_found_when_an_honest_one_returns() {
    let (mut world, mut trader, mut payer) = market();
    payer.place(&mut world, send(&trader.wallet.receive(false).coin_address, 5_000));
    let before = trader.balance(&world).coin;
    world.mine(60);
    trader.observe(&world, &world.shown());
    trader.wallet.follow(&world.shown());
    trader.search(&world, LIAR, false);
    // The figure keeps its old block while an honest provider may still answer.
    trader.wallet.conclude(&[LIAR, HONEST], &[], &[LIAR, HONEST], 0);
    assert_eq!(trader.balance(&world).coin, before);
    // It does so for good if the node has caught the liar at something else.
    trader.wallet.conclude(&[LIAR, HONEST], &[LIAR], &[LIAR], u32::MAX);
    assert_eq!(trader.balance(&world).coin, before);
    trader.wallet.conclude(&[LIAR, HONEST], &[], &[LIAR], 0);
    assert_eq!(trader.balance(&world).coin.total, before.total);

    trader.save();
    trader.restart(&world);
    assert_eq!(trader.audit(&mut world).1, START.1 + 5_000);
}

#[test]
fn a_proof_from_another_block_or_with_other_bytes_is_refused() {
    let (mut world, mut trader, _) = market();
    world.pay(&trader.wallet.receive(false).coin_script, COIN, 0);
    world.mine(2);
    let (shown, paid) = (world.shown(), world.shown_at(world.base.tip().height() - 1));
    trader.wallet.follow(&shown);
    let proofs = paid.at.proofs(1);
    let mut altered = proofs.clone();
    altered.transactions[0].tx[10] ^= 1;
    assert_eq!(trader.wallet.found(&shown, shown.block(), proofs.clone()), None);
    assert_eq!(trader.wallet.found(&shown, paid.block(), altered), None);
    assert_eq!(trader.items().len(), 2);
    assert_eq!(
        (trader.wallet.found(&shown, paid.block(), proofs), trader.items().len()),
        (Some(()), 3)
    );
}

#[test]
fn lying_estimates_cost_a_bounded_fee() {
    let (_, mut trader, _) = market();
    (0..3).for_each(|provider| trader.wallet.estimated([provider; 32], 5_000));
    (3..5).for_each(|provider| trader.wallet.estimated([provider; 32], u64::MAX));
    assert_eq!(trader.wallet.info().fee_rate, 5.0);
    (5..14).for_each(|provider| trader.wallet.estimated([provider; 32], u64::MAX));
    assert_eq!(trader.wallet.info().fee_rate, 100.0);
}

#[test]
fn events_tell_of_a_reorganisation_and_resume_after_a_restart() {
    let (mut world, mut payer, mut payee) = market();
    let start = payer.wallet.last_event();
    payer.place(&mut world, send(&payee.wallet.receive(false).token_address, 5));
    for step in [
        |world: &mut World| world.mine(1),
        |world: &mut World| world.reorganise(1, vec![]),
        |world: &mut World| world.mine(7),
    ] {
        step(&mut world);
        payer.sync(&mut world);
        payer.restart(&world);
    }
    let events = payer.wallet.events(start).unwrap();
    assert!(events.iter().map(|event| event.number).eq(start + 1..=payer.wallet.last_event()));
    let told = events.iter().filter_map(|event| match event.change {
        Change::Activity { id, state, .. } => (id == 3).then(|| state.to_string()),
        Change::Reorganisation { .. } => Some("reorganisation".into()),
    });
    assert_eq!(
        told.collect::<Vec<_>>(),
        ["pending", "confirmed", "reorganisation", "reorged", "final"]
    );
    assert_eq!(payer.wallet.events(u64::MAX), Err(Error::EventsExpired));
}

#[test]
fn the_csv_has_time_both_legs_fee_and_status() {
    let (mut world, mut buyer, mut seller) = market();
    let (_, offer) = seller.list(&mut world, 400, 50_000);
    buyer.sync(&mut world);
    let item = buyer.place(&mut world, Order { fee_rate: Some(2.0), ..Action::Take(offer).into() });
    let (csv, txid) = (buyer.wallet.csv().unwrap(), item.txid.unwrap());
    let fee = item.fee.unwrap().0 as f64 / 1e8;
    let rows: Vec<_> = csv.lines().collect();
    assert_eq!(
        rows[0],
        "id,time,kind,tokens,coin,fee,status,depth,height,block,txid,to,purpose,address,label,\
         claimed_tokens,part_of,output_tokens,output_coin,payee_paid_by"
    );
    // The order has an earlier time than the blocks of the deposits.
    assert_eq!(rows[1], format!("3,2027-01-15T08:00:00Z,buy,0,0,0,pending,,,,{txid},,,,,,,,,"));
    world.mine(1);
    buyer.sync(&mut world);
    let block = buyer.items()[0].block.unwrap();
    let mined = format!(
        "buy,400,-0.0005,{fee},confirmed,0,{},{},{txid},,,,,,,,,",
        block.height, block.hash
    );
    assert!(buyer.wallet.csv().unwrap().contains(&format!("{mined}\n")));
}

#[test]
fn an_offer_survives_mail_and_chat_but_not_a_typo() {
    let (mut world, _, mut seller) = market();
    let (_, offer) = seller.list(&mut world, 400, 50_000);
    let text = offer.to_string();
    let lines: Vec<_> =
        text.as_bytes().chunks(70).map(|line| std::str::from_utf8(line).unwrap()).collect();
    for pasted in [
        format!("> {}\r\n", lines.join("\r\n> ")),
        text.to_uppercase(),
        format!("\u{feff}`{text}`"),
    ] {
        assert_eq!(pasted.parse(), Ok(offer.clone()));
    }
    let cause = |text: &str| text.parse::<kestrel_wallet::Offer>().unwrap_err().to_string();
    assert!(cause(&text[..text.len() - 1]).contains("mistyped or cut short"));
    assert!(cause("kst1qqqq").contains("starts with kstoffer1"));
}

#[test]
fn a_payment_built_on_a_vanished_deposit_can_be_cancelled() {
    let (mut world, mut payer, mut payee) = market();
    world.pay(&payer.wallet.receive(false).coin_script, COIN, 0);
    world.mine(1);
    payer.sync(&mut world);
    let item =
        payer.place(&mut world, send(&payee.wallet.receive(false).coin_address, COIN + 5_000));
    world.reorganise(1, Vec::new());
    payer.sync(&mut world);
    let cancel = payer.order(&mut world, Action::Cancel(item.id)).unwrap();
    world.mine_only(vec![world.transaction(cancel.txid.unwrap()).unwrap().clone()]);
    assert_eq!(payer.audit(&mut world), (START.0, START.1 - cancel.fee.unwrap().0));
    assert_eq!(payer.state(item.id), State::Cancelled);
}

#[test]
fn a_purchase_whose_offer_has_left_the_ledger_is_not_bumped() {
    let (mut world, mut buyer, mut seller) = market();
    let (_, offer) = seller.list(&mut world, 400, 50_000);
    buyer.sync(&mut world);
    let id = buyer.place(&mut world, Action::Take(offer)).id;
    world.reorganise(1, Vec::new());
    buyer.sync(&mut world);
    assert_eq!(buyer.order(&mut world, Action::Bump(id)), Err(Error::OfferUnknown));
}

#[test]
fn base_coin_past_the_searched_block_counts_as_pending() {
    let (mut world, mut trader, _) = market();
    let before = trader.balance(&world).coin;
    world.pay(&trader.wallet.receive(false).coin_script, 7_000, 0);
    world.mine(1);
    trader.observe(&world, &world.shown());
    let coin = trader.balance(&world).coin;
    assert_eq!((coin.block, coin.total, coin.pending), (before.block, before.total, Units(7_000)));
}

#[test]
fn an_address_among_other_text_is_not_called_mistyped() {
    let (world, _, mut payee) = market();
    let to = payee.wallet.receive(false);
    for to in [to.token_address, to.coin_address] {
        let cause = |text: String| {
            let request = kestrel_wallet::api::LinkRequest { to: text, ..Default::default() };
            world.network.payment_link(&request).unwrap_err().to_string()
        };
        for text in [format!("Address: {to}"), format!("{to}."), format!("pay {to}")] {
            assert!(cause(text.clone()).contains("the address alone"), "{text}");
        }
        assert!(cause(format!("{}.", &to[..to.len() - 1])).contains("mistyped"));
        let refusal = world.network.read_payees(&format!("name,address,amount\nAnn,{to},5"));
        assert!(refusal.unwrap_err().to_string().contains("must begin with its address"));
    }
}

#[test]
fn a_bump_warns_exactly_if_it_leaves_no_coin_to_spend() {
    for coins in 1..=2 {
        let (mut world, mut payee, _) = market();
        let mut payer = Trader::new(&mut world, 9);
        (0..coins).for_each(|_| _ = world.pay(&payer.wallet.receive(false).coin_script, COIN, 0));
        world.mine(1);
        payer.sync(&mut world);
        let id = payer.place(&mut world, send(&payee.wallet.receive(false).coin_address, 5_000)).id;
        let order = Order { dry_run: true, ..Action::Bump(id).into() };
        let Ok(Outcome::Preview(preview)) = payer.wallet.place(&world.shown(), 0, &order) else {
            panic!()
        };
        payer.place(&mut world, Action::Bump(id));
        let is_warned =
            preview.advice.warnings.iter().any(|it| it.contains("no base coin to spend"));
        assert_eq!([is_warned, payer.balance(&world).coin.spendable == Units(0)], [coins == 1; 2]);
    }
}

#[test]
fn a_list_is_called_a_repeat_though_it_was_paid_in_capitals_and_another_amount_has_followed() {
    use kestrel_wallet::api::{Payee, Units};
    for (in_capitals, is_followed) in [(true, false), (false, true)] {
        let (mut world, mut payer, mut shop) = crate::trader::market();
        let to = shop.wallet.receive(false).coin_address;
        let typed = if in_capitals { to.to_uppercase() } else { to.clone() };
        let id = payer.place(&mut world, send(&typed, 5_000)).id;
        if is_followed {
            payer.place(&mut world, send(&to, 6_000));
        }
        let list = Action::SendMany(vec![Payee { to, amount: Units(5_000) }]).into();
        let shown = world.shown();
        let preview = kestrel_wallet::Proposal::new(&mut payer.wallet, &shown, 0, &list)
            .and_then(|mut it| it.preview());
        let warning = format!(
            "Item {id} is not mined yet, but may still pay this amount to payee 1 of this list."
        );
        assert_eq!(preview.unwrap().advice.warnings, [warning]);
    }
}
