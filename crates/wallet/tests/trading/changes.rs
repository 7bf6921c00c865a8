//! Changes, withdrawals and previews do what they said, to the quote or amount that they named.

use kestrel_ledger::Tokens;
use kestrel_wallet::api::{Outcome, Requote, State, Units};
use kestrel_wallet::{Action, Error, Order, Posting, Proposal, Quoting, Side, Terms};

use crate::cheat::{Cheat, build, output, prevout};
use crate::quotes::{fill, post, swap};
use crate::trader::{Trader, market, quoting};
use crate::world::Shown;

const ASK: Terms = Terms { side: Side::Sell, tokens: Tokens(1_000), price: 100_000 };

fn to(tokens: i128) -> Requote {
    Requote { price: Units(100 * tokens), tokens: Some(Units(tokens)), ..Requote::default() }
}

#[test]
fn a_new_amount_is_refused_if_the_quote_has_traded_since_its_preview() {
    let (mut world, mut maker, mut taker) = market();
    let quote = post(&mut maker, &world, ASK);
    swap(&mut world, &mut maker, &mut taker, quote, 400);
    let (shown, order) = (world.shown(), quoting(Quoting::Change(quote, to(600)), None));
    let fills =
        Proposal::new(&mut maker.wallet, &shown, 0, &order).unwrap().preview().unwrap().fills;
    let change = Requote { fills, ..to(600) };
    maker.wallet.requote(&world.shown(), 0, quote, &change).unwrap();
    swap(&mut world, &mut maker, &mut taker, quote, 600);
    let refusal = maker.wallet.requote(&world.shown(), 0, quote, &change);
    assert!(matches!(refusal, Err(Error::Changed(_))), "{refusal:?}");
}

#[test]
fn sending_all_is_refused_if_that_is_less_than_its_preview_showed() {
    let (mut world, mut maker, mut taker) = market();
    let (quote, to) = (post(&mut maker, &world, ASK), taker.wallet.receive(false).token_address);
    let all = Order::from(Action::Send { to, amount: None });
    let preview = maker.wallet.place(&world.shown(), 0, &Order { dry_run: true, ..all.clone() });
    let Ok(Outcome::Preview(preview)) = preview else { panic!("{preview:?}") };
    fill(&mut world, &mut maker, &mut taker, quote, 200);
    let refusal = maker.order(&mut world, Order { agreed: preview.agreed, ..all });
    assert!(matches!(&refusal, Err(Error::Changed(why)) if why.contains("800")), "{refusal:?}");
}

#[test]
fn a_change_keeps_the_least_part_and_always_makes_a_new_revision() {
    let (world, mut maker, _) = market();
    let shown = world.shown();
    let quote = maker.wallet.quote(&shown, 0, &Posting::new(ASK, Tokens(100), 60)).unwrap();
    for (change, least) in
        [(to(20), 20), (to(1_000), 100), (Requote { least_fee_rate: Some(9.0), ..to(1_000) }, 100)]
    {
        let before = maker.wallet.revision();
        maker.wallet.requote(&shown, 0, quote, &change).unwrap();
        assert_eq!(maker.wallet.open_quotes(0)[0].least, Tokens(least));
        assert!(maker.wallet.revision() > before);
    }
}

#[test]
fn withdrawing_by_the_id_of_a_partial_fill_is_refused_and_names_the_quote() {
    let (mut world, mut maker, mut taker) = market();
    let quote = post(&mut maker, &world, ASK);
    swap(&mut world, &mut maker, &mut taker, quote, 400);
    let refusal = maker.wallet.withdraw(quote + 1).unwrap_err().to_string();
    assert!(refusal.contains(&format!("belongs to quote {quote}")), "{refusal}");
    assert_eq!(maker.state(quote), State::Negotiating);
}

#[test]
fn one_quotes_budget_pays_for_no_split_that_only_another_needs() {
    let (world, mut maker, _) = market();
    let many = Posting { fee_budget: Some(Units(0)), ..Posting::new(ASK, Tokens(1), 60) };
    for posting in [many, Posting::new(ASK, ASK.tokens, 60)] {
        maker.wallet.quote(&world.shown(), 0, &posting).unwrap();
    }
    assert_eq!(maker.wallet.restock(&world.shown(), 0), Ok(Vec::new()));
}

#[test]
fn a_quote_reads_paused_while_the_node_is_not_synced() {
    let (world, mut maker, _) = market();
    let quote = post(&mut maker, &world, ASK);
    for (synced, paused) in [(false, Some("the node is not synced")), (true, None)] {
        maker.wallet.follow(&Shown { synced, ..world.shown() });
        assert_eq!(maker.wallet.activity(quote).unwrap().paused.as_deref(), paused);
    }
}

#[test]
fn coin_from_a_batch_that_is_too_large_to_prove_can_bid_after_one_payment() {
    let (mut world, banker, _) = market();
    let (cheat, mut maker) = (Cheat::new(&banker), Trader::new(&mut world, 3));
    let coin = cheat.coin(&world);
    let mut batch = vec![output(1_000, &prevout(&world, coin).script_pubkey); 220];
    batch.push(output(700_000, &maker.wallet.receive(false).coin_script));
    world.send(cheat.sign(&world, build(&[coin], batch))).unwrap();
    world.mine(1);
    maker.sync(&mut world);

    let bid = Posting::new(Terms { side: Side::Buy, ..ASK }, ASK.tokens, 60);
    let refusal =
        maker.wallet.quote(&world.shown(), 0, &Posting { fee_budget: Some(Units(0)), ..bid });
    assert!(refusal.unwrap_err().to_string().contains("outputs split"));
    let quote = maker.wallet.quote(&world.shown(), 0, &bid).unwrap();
    for (payments, is_paused) in [(1, true), (0, false)] {
        let made = [(); 2].map(|()| maker.wallet.restock(&world.shown(), 0).unwrap().len());
        assert_eq!(made, [payments, 0]);
        assert_eq!(maker.wallet.activity(quote).unwrap().paused.is_some(), is_paused);
        maker.flush(&mut world);
        world.mine(1);
        maker.sync(&mut world);
    }
}

#[test]
fn one_quote_too_many_reads_paused() {
    let (mut world, mut maker, mut taker) = market();
    let first = post(&mut maker, &world, Terms { tokens: Tokens(100), ..ASK });
    let failed = swap(&mut world, &mut maker, &mut taker, first, 100);
    (0..64).for_each(|_| _ = post(&mut maker, &world, Terms { tokens: Tokens(10), ..ASK }));
    crate::making::back_out(&mut world, &taker, &failed);
    world.mine(1);
    maker.sync(&mut world);
    let open = maker.items().into_iter().filter(|item| item.state == State::Negotiating);
    let (paused, listed): (Vec<_>, Vec<_>) = open.partition(|item| item.paused.is_some());
    assert_eq!((paused.len(), listed.len(), maker.wallet.open_quotes(0).len()), (1, 64, 64));
    assert_eq!(paused[0].id, first + 64);
}

#[test]
fn a_price_at_which_the_rest_could_not_be_paid_for_is_refused() {
    let (mut world, mut maker, mut taker) = market();
    let quote = post(&mut maker, &world, ASK);
    swap(&mut world, &mut maker, &mut taker, quote, 990);
    let change = Requote { price: Units(10), per: Some(Units(1)), ..Requote::default() };
    let refusal = maker.wallet.requote(&world.shown(), 0, quote, &change);
    assert!(matches!(refusal, Err(Error::BadAmount(_))), "{refusal:?}");
    assert_eq!(maker.wallet.open_quotes(0)[0].most, Tokens(10));
}

#[test]
fn a_quote_for_a_day_outlasts_a_small_step_back_of_the_clock() {
    let (world, mut maker, _) = market();
    maker.wallet.quote(&world.shown(), 100_000, &Posting::new(ASK, Tokens(1), 86_400)).unwrap();
    let mut left = |time| maker.wallet.open_quotes(time).first().map(|quote| quote.seconds);
    assert_eq!([left(99_990), left(100_010), left(0)], [Some(86_400), Some(86_390), None]);
}
