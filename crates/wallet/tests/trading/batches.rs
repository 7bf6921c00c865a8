//! One order that pays many payees.

use bitcoin::bech32::{Hrp, segwit};
use bitcoin::{Sequence, Transaction};
use kestrel_wallet::api::{Activity, Holding, Outcome, Payee, Placement, Preview, State, Units};
use kestrel_wallet::limits::FINAL_DEPTH;
use kestrel_wallet::{Action, Destination, Error, Ledger, Order};

use crate::cheat::Cheat;
use crate::replacing::at;
use crate::steps::{fork, signed, wait};
use crate::trader::{HONEST, Trader};
use crate::truth::has_moved;
use crate::world::{MARK, World};

pub fn exchange() -> (World, Trader) {
    let mut world = World::new();
    let mut exchange = Trader::new(&mut world, 1);
    let to = exchange.wallet.receive(true);
    for _ in 0..2 {
        world.pay(&to.token_script, 546, 30_000);
        world.pay(&to.coin_script, 200_000, 0);
    }
    world.mine(1);
    exchange.sync(&mut world);
    (world, exchange)
}

/// Strangers, of whom the nth gets 200 + n tokens or 1,000 + n base units.
pub fn payees(payer: &mut Trader, count: u32, gets_tokens: fn(u32) -> bool) -> Vec<Payee> {
    let (coin, ..) = segwit::decode(&payer.wallet.receive(false).coin_address).unwrap();
    let payee = |nth: u32| {
        let (prefix, least) =
            if gets_tokens(nth) { (Hrp::parse_unchecked("kst"), 200) } else { (coin, 1_000) };
        let to = segwit::encode_v1(prefix, blake3::hash(&nth.to_le_bytes()).as_bytes()).unwrap();
        Payee { to, amount: Units((least + nth).into()) }
    };
    (0..count).map(payee).collect()
}

pub fn previewed(world: &World, payer: &mut Trader, payees: &[Payee]) -> (Order, Preview) {
    let order = Order { fee_rate: Some(2.0), ..Action::SendMany(payees.into()).into() };
    let outcome = payer.wallet.place(&world.shown(), 0, &Order { dry_run: true, ..order.clone() });
    let Outcome::Preview(preview) = outcome.unwrap() else { panic!("a dry run has placed it") };
    (Order { key: preview.key.map(String::from), agreed: preview.agreed.clone(), ..order }, preview)
}

pub fn times_paid(world: &World, payees: &[Payee]) -> Vec<usize> {
    let blocks = (2..=world.base.tip().height()).filter(|_| !payees.is_empty());
    let blocks = Vec::from_iter(blocks.map(|height| world.shown_at(height).at));
    let outputs = || blocks.iter().flat_map(|block| &block.transactions).flat_map(|tx| &tx.output);
    let count = |payee: &Payee| {
        let script = match world.network.destination(&payee.to).unwrap() {
            Destination::Tokens(owner) => owner.script().into(),
            Destination::Coin(script) => script,
        };
        outputs().filter(|output| output.script_pubkey == script).count()
    };
    payees.iter().map(count).collect()
}

/// Checks that a client which follows a reply's `batch` learns of each payee whether it is paid.
#[track_caller]
pub fn assert_tells_of_all(world: &World, payer: &Trader, reply: &Activity, payees: &[Payee]) {
    let parts = Vec::from_iter(reply.batch.iter().map(|&id| payer.wallet.activity(id).unwrap()));
    assert!(parts.iter().flat_map(|part| &part.payees).eq(payees), "{:?}", reply.batch);
    let told = parts.iter().flat_map(|part| vec![usize::from(has_moved(part)); part.payees.len()]);
    assert_eq!(Vec::from_iter(told), times_paid(world, payees));
}

#[test]
fn two_hundred_payees_are_paid_in_one_block_for_what_the_preview_said() {
    let mixes: [fn(u32) -> bool; 4] = [|_| true, |_| false, |nth| nth % 2 == 0, |nth| nth > 150];
    for gets_tokens in mixes {
        let (mut world, mut payer) = exchange();
        let mut customer = Trader::new(&mut world, 2);
        let mut payees = payees(&mut payer, 198, gets_tokens);
        for trader in [&mut payer, &mut customer] {
            payees.push(Payee { to: trader.wallet.receive(true).token_address, amount: Units(77) });
        }
        let (order, preview) = previewed(&world, &mut payer, &payees);
        let first = payer.place(&mut world, order.clone());
        payer.restart(&world);
        assert_eq!(payer.place(&mut world, order).id, first.id);
        world.mine(1);
        payer.sync(&mut world);
        customer.sync(&mut world);

        let parts =
            Vec::from_iter(first.batch.iter().map(|&id| payer.wallet.activity(id).unwrap()));
        assert!(parts.iter().all(|part| part.state == State::Confirmed));
        assert_eq!(Vec::from_iter(parts.iter().flat_map(|part| part.payees.clone())), payees);
        assert_eq!(times_paid(&world, &payees), [1; 200]);
        let held = (60_000 + preview.tokens.0, 401_092 + preview.coin.0 - preview.fee.0);
        let balance = payer.balance(&world);
        assert_eq!((balance.tokens.total.0, balance.coin.total.unwrap().0), held);
        payer.audit(&mut world);
        assert_eq!(payer.restored(&mut world, 0).facts(), payer.facts());
        assert_eq!(customer.audit(&mut world).0, 77);
    }
}

#[test]
fn a_batch_can_pay_out_every_token() {
    let (mut world, mut payer) = exchange();
    let all =
        payees(&mut payer, 60, |_| true).into_iter().map(|it| Payee { amount: Units(1_000), ..it });
    payer.place(&mut world, Action::SendMany(all.collect()));
    world.mine(1);
    payer.sync(&mut world);
    assert_eq!(payer.audit(&mut world).0, 0);
}

#[test]
fn a_copy_pays_nobody_twice_and_does_not_call_half_a_batch_placed() {
    let (mut world, mut payer) = exchange();
    let payees = payees(&mut payer, 50, |_| true);
    let (order, _) = previewed(&world, &mut payer, &payees);
    let (mut eager, mut late) = (payer.copied(&world), payer.copied(&world));
    let first = payer.place(&mut world, order.clone());
    eager.sync(&mut world);
    let rival = eager.order(&mut world, Order { fee_rate: Some(1.0), ..order.clone() });
    assert!(rival.unwrap().rejected.is_some(), "both spend the key's coin");

    world.mine_only(vec![signed(&world, &first)]);
    late.sync(&mut world);
    let refusal = late.order(&mut world, order.clone()).unwrap_err();
    let paid = format!("only the first {} payees", first.payees.len());
    assert!(matches!(&refusal, Error::PartlyPlaced(why) if why.contains(&paid)), "{refusal}");
    world.mine(1);
    for copy in [&mut payer, &mut eager, &mut late] {
        copy.sync(&mut world);
        assert_eq!(copy.place(&mut world, order.clone()).txid, first.txid);
    }
    world.mine(1);
    assert_eq!(times_paid(&world, &payees), [1; 50]);
}

#[test]
fn the_copy_whose_chain_lost_does_not_call_paid_payees_unpaid() {
    let (mut world, mut payer) = exchange();
    let payees = payees(&mut payer, 50, |_| true);
    let (order, _) = previewed(&world, &mut payer, &payees);
    let mut loser = payer.copied(&world);
    let reply = loser.place(&mut world, Order { fee_rate: Some(1.0), ..order.clone() });
    world.base.forget_pending();
    payer.place(&mut world, order);
    world.mine(1);
    loser.audit(&mut world);
    assert_eq!(times_paid(&world, &payees), [1; 50]);
    assert_tells_of_all(&world, &loser, &reply, &payees);
}

#[test]
fn a_repeat_in_any_copy_tells_of_the_whole_list() {
    let (mut world, mut payer) = exchange();
    let payees = payees(&mut payer, 50, |_| true);
    let (order, preview) = previewed(&world, &mut payer, &payees);
    let batch = payer.place(&mut world, order.clone()).batch;
    let backup = payer.backed_up(&world);
    payer.place(&mut world, Action::Bump(batch[2]));
    world.mine(1);
    for mut copy in [backup, payer.restored(&mut world, 0), payer] {
        copy.sync(&mut world);
        let again = copy.wallet.place(&world.shown(), 0, &Order { dry_run: true, ..order.clone() });
        let Outcome::Preview(again) = again.unwrap() else { panic!("a dry run has placed it") };
        assert_eq!((again.tokens, again.coin), (preview.tokens, preview.coin));
        let reply = copy.place(&mut world, order.clone());
        copy.restart(&world);
        assert_tells_of_all(&world, &copy, &reply, &payees);
    }
}

#[test]
fn a_copy_does_not_call_a_batch_cancelled_while_its_first_payees_may_be_paid() {
    let (mut world, mut payer) = exchange();
    let payees = payees(&mut payer, 30, |_| true);
    let (order, _) = previewed(&world, &mut payer, &payees);
    let mut copy = payer.copied(&world);
    let batch = payer.place(&mut world, order.clone()).batch;
    payer.place(&mut world, Action::Cancel(batch[1]));
    world.mine(1);
    let mut assert_fate = |world: &mut World, fate| {
        copy.sync(world);
        let refusal = copy.order(world, order.clone()).unwrap_err();
        assert!(matches!(&refusal, Error::PartlyPlaced(why) if why.contains(fate)), "{refusal}");
    };
    assert_fate(&mut world, "may yet be mined");
    world.reorganise(1, Vec::new());
    assert_fate(&mut world, "may yet be mined");
    world.mine(FINAL_DEPTH);
    assert_fate(&mut world, "may yet be mined");
    world.mine(1);
    assert_fate(&mut world, "has spent the coin");
}

#[test]
fn a_restore_that_finds_only_the_start_of_a_list_says_how_to_pay_the_rest_once() {
    let (mut world, mut payer) = exchange();
    let payees = payees(&mut payer, 30, |_| true);
    let (order, _) = previewed(&world, &mut payer, &payees);
    let first = payer.place(&mut world, order.clone());
    let start = signed(&world, &first);
    let change = bitcoin::OutPoint::new(start.compute_txid(), start.output.len() as u32 - 1);
    world.base.forget_pending();
    world.mine_only(vec![start]);

    let mut found = payer.restored(&mut world, 0);
    let report = found.order(&mut world, order.clone()).unwrap_err().to_string();
    assert!(report.contains("may have signed"), "{report}");
    assert!(report.contains(&format!("split output {change}")), "{report}");
    found.place(&mut world, Action::Split { asset: Holding::Coin, output: Some(change), parts: 2 });
    wait(&mut world, &mut found, FINAL_DEPTH + 1);
    let report = found.order(&mut world, order).unwrap_err().to_string();
    assert!(report.contains("has spent the coin for the others"), "{report}");
    found.place(&mut world, Action::SendMany(payees[first.payees.len()..].into()));
    wait(&mut world, &mut payer, 1);
    assert_eq!(times_paid(&world, &payees), [1; 30]);
}

#[test]
fn a_payees_deposit_is_no_version_of_the_next_part() {
    let (mut world, mut shop) = exchange();
    let mut eve = Trader::new(&mut world, 2);
    crate::steps::deposit(&mut world, &mut eve, 100_000);
    let line = |to: &String, amount| Payee { to: to.clone(), amount: Units(amount) };
    let [own, till] = [&mut eve, &mut shop].map(|it| it.wallet.receive(true).token_address);
    let list = [vec![line(&own, 500)], payees(&mut shop, 19, |_| true), vec![line(&own, 200)]];
    shop.sync(&mut world);
    let last = shop.place(&mut world, Action::SendMany(list.concat())).batch[1];
    wait(&mut world, &mut eve, 1);
    shop.sync(&mut world);
    let before = shop.wallet.activity(last).unwrap();
    assert_eq!(before.payees, [line(&own, 200)]);

    let sent = eve.place(&mut world, Action::SendMany(vec![line(&own, 200), line(&till, 300)]));
    wait(&mut world, &mut shop, 1);
    assert_eq!(shop.wallet.activity(last).unwrap().txid, before.txid);
    assert_eq!((shop.items()[0].txid, shop.items()[0].tokens), (sent.txid, Some(Units(300))));
}

#[test]
fn a_last_part_whose_higher_fee_has_used_up_its_change_is_still_a_part() {
    let (mut world, mut payer) = exchange();
    let mut payees = payees(&mut payer, 160, |nth| nth < 30);
    payees[..30].iter_mut().for_each(|payee| payee.amount = Units(2));
    let (order, _) = previewed(&world, &mut payer, &payees);
    let first = payer.place(&mut world, order.clone());
    world.mine_only(vec![signed(&world, &first)]);
    payer.sync(&mut world);
    let last = payer.wallet.activity(*first.batch.last().unwrap()).unwrap();
    let tx = signed(&world, &last);
    let all = tx.output.last().unwrap().value.to_sat() as i128 + last.fee.unwrap().0;
    let rate = (all - 100) as f64 / (tx.vsize() + 2) as f64;
    let bumped = payer.place(&mut world, at(rate, Action::Bump(last.id)));
    assert_eq!(signed(&world, &bumped).output.len(), last.payees.len());
    world.mine(1 + FINAL_DEPTH);
    let mut copy = payer.restored(&mut world, 0);
    let reply = copy.place(&mut world, order);
    assert_tells_of_all(&world, &copy, &reply, &payees);
}

#[test]
fn a_third_copys_items_follow_a_list_through_forks_of_any_depth() {
    for is_asked_early in [true, false] {
        let (mut world, mut first) = exchange();
        let payees = payees(&mut first, 50, |_| true);
        let (order, _) = previewed(&world, &mut first, &payees);
        let (mut second, mut third) = (first.copied(&world), first.copied(&world));
        let sign = |world: &mut World, copy: &mut Trader| {
            let batch = copy.place(world, order.clone()).batch;
            let parts = batch.iter().map(|&id| signed(world, &copy.wallet.activity(id).unwrap()));
            let parts = Vec::from_iter(parts);
            world.base.forget_pending();
            parts
        };
        let ours = sign(&mut world, &mut first);
        // The second copy spends this in place of the first one's tokens.
        world.pay(&second.wallet.receive(false).token_script, 546, 20_000);
        wait(&mut world, &mut second, 1);
        let theirs = sign(&mut world, &mut second);
        assert_ne!(ours[0].input[0].previous_output, theirs[0].input[0].previous_output);

        let reply = repeat_across_fork(
            &mut world,
            &mut third,
            &order,
            [ours.clone(), theirs],
            is_asked_early,
        );
        assert_tells_of_all(&world, &third, &reply, &payees);
        fork(&mut world, &mut third, 2 + FINAL_DEPTH, ours);
        assert_eq!(times_paid(&world, &payees), [1; 50]);
        assert_tells_of_all(&world, &third, &reply, &payees);
    }
}

#[test]
fn a_list_is_signed_whole_or_not_at_all_whenever_the_node_loses_its_sync() {
    for answers in 0..8 {
        let (mut world, mut payer) = exchange();
        let payees = payees(&mut payer, 90, |_| true);
        let (order, _) = previewed(&world, &mut payer, &payees);
        let _ = payer.wallet.place(&world.shown().synced_for(answers), 0, &order);
        payer.flush(&mut world);
        payer.place(&mut world, order);
        world.mine(1);
        assert_eq!(times_paid(&world, &payees), [1; 90]);
    }
}

#[test]
fn a_bump_reaches_the_last_part_of_a_list_that_pays_the_wallet_itself() {
    let (mut world, mut payer) = exchange();
    let own = Payee { to: payer.wallet.receive(true).coin_address, amount: Units(120_000) };
    let list = [vec![own], payees(&mut payer, 50, |_| true)].concat();
    let batch = payer.place(&mut world, Action::SendMany(list)).batch;
    let child = payer.place(&mut world, Action::Bump(batch[0]));
    let last = payer.wallet.activity(batch[2]).unwrap();
    assert!(world.ancestry(child.txid.unwrap()).contains(&last.txid.unwrap()));
}

#[test]
fn a_cancellation_stops_the_later_payees_and_a_bump_stops_none() {
    for cancels in [true, false] {
        let (mut world, mut payer) = exchange();
        let payees = payees(&mut payer, 50, |_| true);
        let Activity { batch, payees: first, .. } =
            payer.place(&mut world, Action::SendMany(payees.clone()));
        let mut order =
            Order::from(if cancels { Action::Cancel(batch[1]) } else { Action::Bump(batch[0]) });
        order.agreed.stops = batch[2..].into();
        payer.place(&mut world, order);
        world.mine(1);
        payer.sync(&mut world);
        let expected = (0..50).map(|nth| usize::from(!cancels || nth < first.len()));
        assert_eq!(times_paid(&world, &payees), Vec::from_iter(expected));
        payer.audit(&mut world);
    }
}

#[test]
fn a_batch_with_any_fault_signs_nothing() {
    let (mut world, mut payer) = exchange();
    let (all, before) = (payees(&mut payer, 1_001, |_| true), payer.items());
    let mut mistyped = all[..100].to_vec();
    mistyped[99].to.pop();
    let small = all[..900].iter().map(|it| Payee { amount: Units(1), ..it.clone() }).collect();
    for (payees, cause) in [
        (mistyped, "payee 100"),
        (small, "too long a chain"),
        (all[..250].to_vec(), "60000"),
        (all, "1 to 1000"),
        (Vec::new(), "1 to 1000"),
    ] {
        let refusal = payer.order(&mut world, Action::SendMany(payees)).unwrap_err();
        assert!(refusal.to_string().contains(cause), "{refusal}");
    }
    // The coin covers the first transaction's fee, and not the others'.
    let dear = Order {
        fee_rate: Some(200.0),
        ..Action::SendMany(payees(&mut payer, 100, |_| true)).into()
    };
    assert!(matches!(payer.order(&mut world, dear), Err(Error::InsufficientCoin { .. })));
    assert_eq!(payer.items(), before);
}

#[test]
fn a_watch_only_wallet_prepares_only_a_batch_of_one_transaction() {
    let (mut world, mut payer) = exchange();
    let (payees, mut watcher) = (payees(&mut payer, 50, |_| true), payer.watched(&mut world));
    let mut prepare = |payees: &[Payee]| {
        let order = Action::SendMany(payees.into()).into();
        kestrel_wallet::Proposal::new(&mut watcher.wallet, &world.shown(), 0, &order)?.place(true)
    };
    let refusal = prepare(&payees).unwrap_err().to_string();
    assert!(refusal.contains("only the first 20"), "{refusal}");
    assert!(matches!(prepare(&payees[..20]), Ok(Placement::Unsigned(_))));
}

#[test]
fn a_list_is_read_as_spreadsheets_save_it() {
    let (world, mut payer) = exchange();
    let to = payer.wallet.receive(false).coin_address;
    for list in [
        format!("\u{feff}address,amount\r\n{to},1.5\r\n,\r\n"),
        format!("{to};1,5"),
        format!("\"{to}\",\"1,5\"\r"),
        format!("\n {to}\t1.50 coin\n"),
        format!("{to} 1,5"),
    ] {
        let expected = vec![Payee { to: to.clone(), amount: Units(150_000_000) }];
        assert_eq!(world.network.read_payees(&list), Ok(expected), "{list}");
    }
    for line in [
        format!("{to},1,5"),
        format!("{to} 1 500"),
        format!("{to};1,500"),
        format!("5,{to}"),
        to.clone(),
    ] {
        let refusal = world.network.read_payees(&format!("{to},1\r\n{line}")).unwrap_err();
        assert!(refusal.to_string().contains("line 2"), "{refusal}");
    }
}

#[test]
fn a_decimal_comma_is_never_taken_for_a_separator() {
    let (world, mut payer) = exchange();
    let to = payer.wallet.receive(false).coin_address;
    for list in [format!("{to};,5"), format!("{to}\t,5"), format!("{to},\",5\"")] {
        assert_eq!(world.network.read_payees(&list).unwrap()[0].amount, Units(50_000_000));
    }
    for list in [format!("{to},,5"), format!("{to} ,5")] {
        world.network.read_payees(&list).unwrap_err();
    }
}

#[test]
fn a_unit_or_a_colon_in_a_list_is_named_as_what_is_wrong() {
    let (world, mut payer) = exchange();
    let to = payer.wallet.receive(false).token_address;
    for (rest, cause) in [(" 10 KST", "no unit"), (": 10", "no colon")] {
        let refusal = world.network.read_payees(&format!("{to}{rest}")).unwrap_err();
        assert!(refusal.to_string().contains(cause), "{refusal}");
    }
}

#[test]
fn an_empty_cell_never_turns_an_amount_into_decimals() {
    let (world, mut payer) = exchange();
    let to = payer.wallet.receive(false).coin_address;
    for cells in [r#""",25"#, r#"" ",25"#, r#""","25""#, r#""'",25"#] {
        let refusal = world.network.read_payees(&format!("\"{to}\",{cells}")).unwrap_err();
        assert!(refusal.to_string().contains("nothing more"), "{cells}: {refusal}");
    }
    let payees = world.network.read_payees(&format!(r#""{to}","25","""#)).unwrap();
    assert_eq!(payees[0].amount, Units(2_500_000_000));
}

#[test]
fn a_heading_that_names_another_unit_is_refused() {
    let (world, mut payer) = exchange();
    let to = payer.wallet.receive(false);
    let (coin, token) = (&to.coin_address, &to.token_address);
    let read = |unit, to| world.network.read_payees(&format!("Address,{unit}\n{to},15"));
    for (unit, to) in [
        ("Amount (mLTC)", coin),
        ("amount_sats", coin),
        ("Amount [µBTC]", coin),
        ("Amount (NOK)", coin),
        ("Amount in €", token),
        ("AmountSats", coin),
        ("amountUSD", coin),
        ("Amount CAD", coin),
        ("AUD", coin),
        ("Amount (milliLTC)", coin),
        ("Amount (millicoins)", coin),
        ("Amount (\u{fffd}LTC)", coin),
        ("Amount (KST)\nStaff", coin),
        ("Amount\n,Krone", coin),
        ("KST", coin),
        ("Amount (LTC)", token),
    ] {
        assert!(read(unit, to).unwrap_err().to_string().contains("heading"), "{unit}");
    }
    for (unit, to) in [("Amount (LTC)", coin), ("KST", token), ("KST or coin", coin)] {
        read(unit, to).unwrap();
    }
    for title in [
        "KST Market payouts (LTC)",
        "KST Market payouts\nto,amount LTC",
        "Payouts for Sat",
        "Payouts, March\nto,amountLTC",
        "Payroll (March)",
        "Payroll [final] staff (net)",
        "Payouts (LiteCoin)",
        "PAY TO,AMOUNT",
        "Payouts of KST and LTC",
    ] {
        world.network.read_payees(&format!("{title}\n{coin},15")).unwrap();
    }
    for title in [
        "Address KST",
        "All in millicoins\nto,amount",
        "Payroll (NOK)",
        "KST Market payouts",
        "Payouts KST (net)",
        "Payouts (net [KST]) March",
        "Payouts (net (zloty))",
        "a) Payouts (zloty)",
    ] {
        let list = world.network.read_payees(&format!("{title}\n{coin} 15"));
        assert!(list.is_err_and(|it| it.to_string().contains("heading")), "{title}");
    }
}

#[test]
fn no_part_of_a_heading_hides_the_unit_that_another_names() {
    let (world, mut payer) = exchange();
    let coin = payer.wallet.receive(false).coin_address;
    let mut paid = vec![
        "Payouts in mLTC, March",
        "Payroll (USD), final",
        "KST payouts, March",
        "KST address,amount",
        "KST payouts on Litecoin",
        "Airdrop (Litecoin)\naddress,Amount (KST)",
        "address,amount (KST coins)",
        "Payouts US$",
        "Payroll (Litecoin)\nAmounts in KST, October",
        "KST and LTC payouts\nAmounts (KST), October",
        "Payouts m·LTC",
        "KST and bonus on Litecoin",
        "KST payouts\nAddress (Litecoin),Amount",
        "Payouts—sats",
        "Payouts «mLTC»",
        "Payouts（sats）",
        "Payouts pounds",
        "KST salaries and bonuses on Litecoin",
        "PayoutsUSD",
        "Payouts in whole zloty",
    ];
    paid.retain(|heading| world.network.read_payees(&format!("{heading}\n{coin},2")).is_ok());
    assert_eq!(paid, [""; 0]);
    let token = payer.wallet.receive(false).token_address;
    for heading in ["Payouts kKST", "Payouts in KST\nto,amount (LTC)"] {
        world.network.read_payees(&format!("{heading}\n{token},2")).expect_err(heading);
    }
}

#[test]
fn wide_brackets_and_letters_hide_no_unit() {
    let (world, mut payer) = exchange();
    let coin = payer.wallet.receive(false).coin_address;
    let is_paid = |title: &&str| world.network.read_payees(&format!("{title}\n{coin},2")).is_ok();
    let units = "Payouts（k） Payouts［k］ Payouts【千】 Payouts〔k〕 Payouts{k} Payouts（k) ＫＳＴ ｓａｔｓ Payouts＄ Payouts￥";
    assert_eq!(Vec::from_iter(units.split(' ').filter(is_paid)), [""; 0]);
    for title in ["Payouts（LTC）", "Payouts【March】staff", "Payouts（ＬＴＣ）", "工资，三月"]
    {
        assert!(is_paid(&title), "{title}");
    }
}

#[test]
fn a_heading_whose_columns_only_spaces_part_is_checked_for_its_unit() {
    let (world, mut payer) = exchange();
    let coin = payer.wallet.receive(false).coin_address;
    let is_paid = |top: &&str| world.network.read_payees(&format!("{top}\n{coin}    20")).is_ok();
    let units = [
        "Wallet    Base units",
        "Account    Percent",
        "Adresse    sat",
        "Wallet    ₹",
        "Who  Kč",
        "Wallet sat",
        "Unit: sat",
        "Unit,sat\nto,amount",
        "Currency;Kč\nto;amount",
        "Amounts are base units",
        "Payouts ₽",
        "Payroll, January\nWallet   Kč",
        "Wallet\u{a0}Kč",
        "Address\u{3000}Kč",
        "Wallet|Kč",
        "Amounts: sat",
        "Payouts《k》",
        "Payouts「k」",
        "Payouts〈k〉",
    ];
    assert_eq!(Vec::from_iter(units.into_iter().filter(is_paid)), [""; 0]);
    for top in [
        "Wallet    Amount",
        "Wallet address    Amount (LTC)",
        "Wallet address amount",
        "Staff payouts",
        "Currency: LTC",
    ] {
        assert!(is_paid(&top), "{top}");
    }
    world.network.read_payees(&format!("Wallet  payouts\n{coin}, 20")).unwrap();
}

#[test]
fn a_heading_with_and_or_allows_both_assets() {
    let (world, mut payer) = exchange();
    let to = payer.wallet.receive(false);
    let rows = format!("{},2\n{},3", to.coin_address, to.token_address);
    let read = |unit| world.network.read_payees(&format!("address,amount ({unit})\n{rows}"));
    for unit in ["KST and/or LTC", "tokens and / or base coin"] {
        assert_eq!(read(unit).unwrap().len(), 2);
    }
    for unit in ["KST/LTC", "KST and/or mLTC", "KST and/or bonus LTC"] {
        read(unit).expect_err(unit);
    }
}

#[test]
fn the_second_line_of_a_note_is_never_a_payee() {
    let (world, mut payer) = exchange();
    let to = payer.wallet.receive(false).coin_address;
    for separator in [",", ";", "\t"] {
        let read = |rows: String| {
            let list = format!("address,amount,memo\n{rows}");
            world.network.read_payees(&list.replace(',', separator))
        };
        for first in [format!("{to},0.1,\"last month:"), format!("{to},0.1,\""), ",,\"".into()] {
            let refusal = read(format!("{first}\n{to} 15\"")).unwrap_err().to_string();
            assert!(refusal.contains("line 2") && refusal.contains("line break"), "{refusal}");
        }
        assert_eq!(read(format!("{to},0.1,a 5\" disk\n{to},1.5,\"a;\"")).unwrap().len(), 2);
    }
}

#[test]
fn a_unit_beside_the_amounts_is_never_passed_over() {
    let (world, mut payer) = exchange();
    let to = payer.wallet.receive(false).coin_address;
    for (heading, cells) in [
        ("address,amount,currency_id", ",5,PLN"),
        ("Address,Amount,Asset Name", ",5,KST"),
        ("Address,Amount, mLTC", ",5"),
        ("Address;Amount;(in sats)", ";5;"),
        ("Amounts in zloty", ",5"),
        ("PLN payroll", ",5"),
        ("address,\"amount\nzloty\"", ",5"),
        ("Wallet KST", " 5"),
        ("address,amount,note", " 5 PLN"),
        ("address,amount,note", ",5,mLTC"),
        ("address,amount,note", ",5,KST"),
        ("Amounts (zł)", ",5"),
        ("address,amount,note", ",1, 500"),
    ] {
        world.network.read_payees(&format!("{heading}\n{to}{cells}")).expect_err(heading);
    }
}

#[test]
fn stray_quotation_marks_change_no_amount() {
    let (world, mut payer) = exchange();
    let to = payer.wallet.receive(false).coin_address;
    for rest in [r#";"",25"#, "\t\"\",25", r#" "",25"#, r#","2"5"#, ";'',25", ";“”,25"] {
        world.network.read_payees(&format!("{to}{rest}")).expect_err(rest);
    }
}

#[test]
fn a_list_may_have_notes_and_small_amounts_with_exponents() {
    let (world, mut payer) = exchange();
    let to = payer.wallet.receive(false).coin_address;
    let read = |heading, cells| world.network.read_payees(&format!("{heading}\n{to}{cells}"));
    for (heading, cells) in [
        ("address,amount,name", ",0.00005,Ann"),
        ("address,amount,Name,Invoice no.", r#",0.00005,"Lee, Ann",17"#),
        ("address,amount", ",5.00E-05"),
        ("Payouts (in LTC)", ",0.00005"),
        ("Payouts (whole coins)", ",0.00005"),
        ("Empf\u{fffd}nger;Betrag", ";5,00e-5"),
    ] {
        assert_eq!(read(heading, cells).unwrap()[0].amount, Units(5_000), "{cells}");
    }
    for cells in [",5,2027-01-09", ",5,9/1/27", ",5,9.1.2027"] {
        assert_eq!(read("address,amount,date", cells).unwrap()[0].amount, Units(500_000_000));
    }
    for (heading, cells, cause) in [
        ("address,amount,date", ",5,000.50", "two ways"),
        ("address,amount,date", ",5,000.-", "two ways"),
        ("address,amount,currency", ",25,USD", "nothing more"),
        ("", ",25,mLTC", "nothing more"),
        ("address,amount,note", ",1,5", "two ways"),
        ("address,amount,note", ",1,500,Ann", "nothing more"),
        ("address,amount", ",1.23E+03", "rounded"),
    ] {
        let refusal = read(heading, cells).unwrap_err().to_string();
        assert!(refusal.contains(cause), "{cells}: {refusal}");
    }
}

#[test]
fn an_amount_whose_exponent_may_hide_lost_digits_is_refused_unless_it_has_been_paid() {
    let (world, _) = exchange();
    let to = bitcoin::Address::p2wsh(bitcoin::Script::new(), bitcoin::KnownHrp::Regtest);
    let read = |cell| world.network.read_payees(&format!("{to},{cell}")).map(|it| it[0].amount);
    for (cell, units) in [("1.234E-05", 1_234), ("1.23E-06", 123), ("1.23e-05", 1_230)] {
        assert_eq!(read(cell), Ok(Units(units)), "{cell}");
    }
    for (cell, full) in [("1.23E-05", "0.0000123"), ("\"1,234E-04\"", "0.0001234")] {
        let refusal = read(cell).unwrap_err().to_string();
        assert!(refusal.contains("rounded") && refusal.contains(full), "{refusal}");
    }
    let paid = world.network.read_paid_list(&format!("{to},1.23E-05"));
    assert_eq!(paid.unwrap()[0].amount, Units(1_230));
}

#[test]
fn a_list_whose_sum_passes_the_largest_supply_is_refused() {
    let (world, mut payer) = exchange();
    for count in [8, 9, 60] {
        let all = payees(&mut payer, count, |_| true).into_iter();
        let list = Action::SendMany(all.map(|it| Payee { amount: Units(1 << 61), ..it }).collect());
        let refusal = payer.wallet.place(&world.shown(), 0, &list.into());
        assert!(matches!(refusal, Err(Error::BadAmount(_))), "{refusal:?}");
    }
}

/// Mines `ours` and lets `theirs` replace it for good. The copy repeats the order before that fork, or after it.
fn repeat_across_fork(
    world: &mut World,
    copy: &mut Trader,
    order: &Order,
    [ours, theirs]: [Vec<Transaction>; 2],
    is_asked_early: bool,
) -> Activity {
    world.mine_only(ours);
    copy.sync(world);
    let early = is_asked_early.then(|| copy.place(world, order.clone()));
    fork(world, copy, 1, theirs);
    wait(world, copy, FINAL_DEPTH);
    early.unwrap_or_else(|| copy.place(world, order.clone()))
}

/// Two copies' chains for one list of two parts, and a third copy that has seen neither.
fn rival_lists(
    is_of_0_5_0: [bool; 2],
) -> (World, Trader, Order, Vec<Payee>, [Vec<Transaction>; 2]) {
    let (mut world, mut first) = exchange();
    let payees = payees(&mut first, 30, |_| true);
    let (order, _) = previewed(&world, &mut first, &payees);
    let (mut second, third) = (first.copied(&world), first.copied(&world));
    let sign = |world: &mut World, copy: &mut Trader, is_of_0_5_0| {
        let batch = copy.place(world, order.clone()).batch;
        let parts = batch.iter().map(|&id| signed(world, &copy.wallet.activity(id).unwrap()));
        let mut parts = Vec::from_iter(parts);
        if is_of_0_5_0 {
            // That release gave a later part only its key's tag.
            let mut later = parts.pop().unwrap();
            later.input.last_mut().unwrap().sequence = Sequence::ENABLE_RBF_NO_LOCKTIME;
            kestrel_ledger::find_nonce(&mut later, MARK).unwrap();
            parts.push(Cheat::new(copy).sign(world, later));
        }
        world.base.forget_pending();
        parts
    };
    let ours = sign(&mut world, &mut first, is_of_0_5_0[0]);
    world.pay(&second.wallet.receive(false).token_script, 546, 20_000);
    wait(&mut world, &mut second, 1);
    let theirs = sign(&mut world, &mut second, is_of_0_5_0[1]);
    (world, third, order, payees, [ours, theirs])
}

#[test]
fn a_third_copys_items_follow_a_list_of_release_0_5_0_through_forks_of_any_depth() {
    let releases = [[true; 2], [true, false], [false, true]];
    for (releases, is_asked_early) in releases.into_iter().flat_map(|it| [(it, true), (it, false)])
    {
        let (mut world, mut third, order, payees, [ours, theirs]) = rival_lists(releases);
        let reply = repeat_across_fork(
            &mut world,
            &mut third,
            &order,
            [ours.clone(), theirs],
            is_asked_early,
        );
        assert_tells_of_all(&world, &third, &reply, &payees);
        third.restart(&world);
        fork(&mut world, &mut third, 2 + FINAL_DEPTH, ours);
        assert_eq!(times_paid(&world, &payees), [1; 30]);
        assert_tells_of_all(&world, &third, &reply, &payees);
        let is_paid = |item: &Activity| has_moved(item) && item.tokens < Some(Units(0));
        assert_eq!(third.items().into_iter().filter(is_paid).count(), 2);
        third.audit_events();
    }
}

#[test]
fn a_later_part_that_is_found_before_its_parent_joins_its_list_once_that_is_found() {
    let (mut world, mut third, order, payees, [ours, theirs]) = rival_lists([false; 2]);
    world.mine_only(ours);
    third.sync(&mut world);
    let reply = third.place(&mut world, order);
    fork(&mut world, &mut third, 1, Vec::new());
    world.mine_only(theirs);
    third.skip(&world);
    let shown = world.shown();
    third.wallet.follow(&shown);
    third.wallet.found(&shown, shown.block(), shown.at.proofs(2)).unwrap();
    third.search_some(&world, HONEST, |_| false, u32::MAX);
    third.wallet.found(&shown, shown.block(), shown.at.proofs(0)).unwrap();
    wait(&mut world, &mut third, 1);
    assert_eq!(times_paid(&world, &payees), [1; 30]);
    assert_tells_of_all(&world, &third, &reply, &payees);
}

#[test]
fn a_list_of_release_0_5_0_gives_no_items_while_a_fork_could_move_its_payees() {
    let (mut world, mut third, order, payees, [ours, theirs]) = rival_lists([true; 2]);
    world.mine_only(ours);
    third.sync(&mut world);
    fork(&mut world, &mut third, 1, theirs);
    let refusal = third.order(&mut world, order.clone()).unwrap_err();
    assert!(matches!(&refusal, Error::PartlyPlaced(why) if why.contains("once they are final")));
    wait(&mut world, &mut third, FINAL_DEPTH);
    let reply = third.place(&mut world, order);
    assert_tells_of_all(&world, &third, &reply, &payees);
}
