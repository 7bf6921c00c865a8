//! What the CSV says beyond each item's legs.

use std::collections::BTreeMap;

use kestrel_wallet::Action;
use kestrel_wallet::api::{Payee, Receive, Units};

use crate::batches::{exchange, payees};
use crate::revoked::partly_filled_bid;
use crate::steps::{deposit, wait};
use crate::trader::{Trader, market};
use crate::truth::sums;

/// Some columns of the rows of one kind, or of all rows.
fn cells<const N: usize>(
    trader: &Trader,
    kind: Option<&str>,
    names: [&str; N],
) -> Vec<[String; N]> {
    let text = trader.wallet.csv().unwrap();
    let rows = csv::Reader::from_reader(text.as_bytes()).into_deserialize().map(Result::unwrap);
    let rows =
        rows.filter(|row: &BTreeMap<String, String>| kind.is_none_or(|it| row["kind"] == it));
    rows.map(|row| names.map(|name| row[name].clone())).collect()
}

#[test]
fn each_payee_of_a_list_has_a_row_that_changes_no_sum() {
    let (mut world, mut payer) = exchange();
    let list = payees(&mut payer, 2, |nth| nth == 0);
    let id = payer.place(&mut world, Action::SendMany(list.clone())).id.to_string();
    let columns = ["id", "part_of", "to", "output_tokens", "output_coin"];
    let rows =
        |tokens, coin| [["", &*id, &list[0].to, tokens, "0"], ["", &id, &list[1].to, "0", coin]];
    assert_eq!(cells(&payer, Some("payee"), columns), rows("0", "0"));
    wait(&mut world, &mut payer, 1);
    assert_eq!(cells(&payer, Some("payee"), columns), rows("200", "0.00001001"));
    let balance = payer.balance(&world);
    let totals = (balance.tokens.total, balance.coin.total.unwrap());
    assert_eq!(sums(&payer.wallet.csv().unwrap()), totals);
}

#[test]
fn each_deposit_of_one_transaction_has_a_row_with_its_label() {
    let (mut world, mut shop, mut payer) = market();
    let list = [("Ann", 40), ("=Bob", 7)].map(|(label, amount)| {
        let request = Receive { fresh: true, label: Some(label.into()), ..Receive::default() };
        Payee { to: shop.wallet.addresses(request).unwrap().token_address, amount: Units(amount) }
    });
    payer.place(&mut world, Action::SendMany(list.to_vec()));
    wait(&mut world, &mut shop, 1);
    assert_eq!(
        cells(&shop, Some("deposit"), ["address", "label", "output_tokens"]),
        [[&*list[0].to, "Ann", "40"], [&list[1].to, "'=Bob", "7"]]
    );
}

#[test]
fn every_item_has_a_row_in_the_order_of_time_and_a_limit_orders_parts_name_it() {
    let (mut world, mut maker, mut taker) = market();
    deposit(&mut world, &mut maker, 100_000);
    // The order's time is before that of every block, though its item comes after the deposits.
    let id = partly_filled_bid(&mut world, &mut maker, &mut taker);
    wait(&mut world, &mut maker, 1);

    let (rows, items) = (cells(&maker, None, ["time", "id", "part_of"]), maker.items());
    assert!(rows.is_sorted_by_key(|[time, ..]| time) && rows.len() == items.len(), "{rows:?}");
    let order = maker.wallet.activity(id).unwrap();
    let parts = rows.iter().filter(|[.., of]| *of == order.id.to_string());
    let parts = Vec::from_iter(parts.map(|[_, id, _]| id.parse::<u64>().unwrap()));
    assert_eq!(parts, order.order.unwrap().parts);
}
