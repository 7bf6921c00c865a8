//! Changes, withdrawals and previews do what they said, to the quote or amount that they named.

use kestrel_ledger::Tokens;
use kestrel_wallet::api::{Outcome, Requote, State, Units};
use kestrel_wallet::{Action, Error, Order, Posting, Side, Terms};

use crate::quotes::{fill, post, swap};
use crate::trader::market;

const ASK: Terms = Terms { side: Side::Sell, tokens: Tokens(1_000), price: 100_000 };

fn to(tokens: i128) -> Requote {
    Requote { price: Units(100 * tokens), tokens: Some(Units(tokens)), ..Requote::default() }
}

#[test]
fn a_new_amount_is_refused_if_the_quote_has_traded_since_its_preview() {
    let (mut world, mut maker, mut taker) = market();
    let quote = post(&mut maker, &world, ASK);
    swap(&mut world, &mut maker, &mut taker, quote, 400);
    let fills = maker.wallet.preview_requote(&world.shown(), 0, quote, &to(600)).unwrap().fills;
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
fn a_change_keeps_the_least_part_and_is_always_announced() {
    let (world, mut maker, _) = market();
    let shown = world.shown();
    let quote = maker.wallet.quote(&shown, 0, &Posting::new(ASK, Tokens(100), 60)).unwrap();
    for (change, least) in
        [(to(20), 20), (to(1_000), 100), (Requote { least_fee_rate: Some(9.0), ..to(1_000) }, 100)]
    {
        let before = maker.wallet.last_event();
        maker.wallet.requote(&shown, 0, quote, &change).unwrap();
        assert_eq!(maker.wallet.open_quotes(0)[0].least, Tokens(least));
        assert_eq!(maker.wallet.last_event(), before + 1);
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
