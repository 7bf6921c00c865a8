//! What the CSV says beyond each item's legs.

use std::collections::BTreeMap;

use kestrel_wallet::Action;
use kestrel_wallet::api::{Payee, Receive, TaxPeriod, Units};

use crate::batches::{exchange, payees};
use crate::revoked::partly_filled_bid;
use crate::steps::{deposit, wait};
use crate::trader::{Trader, market, send};
use crate::truth::sums;
use crate::world::World;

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

fn tax_rows(world: &World, trader: &Trader, period: TaxPeriod) -> Result<Vec<Vec<String>>, String> {
    let text = period.csv(&trader.wallet, &world.shown()).map_err(|error| error.to_string())?;
    Ok(csv::Reader::from_reader(text.as_bytes()).into_deserialize().map(Result::unwrap).collect())
}

/// What the rows add up to, in KST and in base units.
fn tax_sums(rows: &[Vec<String>]) -> [i128; 2] {
    [("KST", 1.0), ("BTC", 1e8)].map(|(currency, scale)| {
        let cells = rows
            .iter()
            .flat_map(|row| [(1, -1), (3, 1), (5, -1)].map(|(at, sign)| (row, at, sign)));
        let own = cells.filter(|(row, at, _)| row[at + 1] == currency);
        own.map(|(row, at, sign)| sign * (row[at].parse::<f64>().unwrap() * scale).round() as i128)
            .sum()
    })
}

#[test]
fn the_tax_rows_sum_to_the_balance_and_each_belongs_to_the_day_of_its_block() {
    let (mut world, mut seller, mut buyer) = market();
    let (sold, offer) = seller.list(&mut world, 100, 9_000);
    let (cancelled, _) = seller.list(&mut world, 50, 9_000);
    seller
        .wallet
        .set_label(kestrel_wallet::api::Label {
            item: Some(sold),
            label: "a;=1".into(),
            address: None,
        })
        .unwrap();
    let opened = tax_rows(&world, &seller, TaxPeriod::default()).unwrap();
    world.mine_at(world.shown().at.chain.header().time + 86_400, Vec::new());
    buyer.sync(&mut world);
    buyer.place(&mut world, Action::Take(offer));
    seller.sync(&mut world);
    seller.place(&mut world, Action::Cancel(cancelled));
    wait(&mut world, &mut seller, 1);
    seller.place(&mut world, send(&buyer.wallet.receive(false).token_address, 7));
    wait(&mut world, &mut seller, 1);
    for trader in [&mut seller, &mut buyer] {
        trader.sync(&mut world);
        let (rows, balance) =
            (tax_rows(&world, trader, TaxPeriod::default()).unwrap(), trader.balance(&world));
        assert_eq!(tax_sums(&rows), [balance.tokens.total.0, balance.coin.total.unwrap().0]);
    }

    let all = tax_rows(&world, &seller, TaxPeriod::default()).unwrap();
    let day = |row: Option<&Vec<String>>| Some(row.unwrap()[0][..10].to_owned());
    let earlier =
        tax_rows(&world, &seller, TaxPeriod { to: day(opened.last()), ..TaxPeriod::default() });
    let later =
        tax_rows(&world, &seller, TaxPeriod { from: day(all.last()), ..TaxPeriod::default() })
            .unwrap();
    assert_eq!((earlier.unwrap(), [opened.clone(), later.clone()].concat()), (opened, all));
    let sale = later.iter().find(|row| row[1] == "100").unwrap();
    assert_eq!(
        sale[1..9],
        ["100", "KST", "0.00009", "BTC", "", "", "", &format!("sell (item {sold}): a;'=1")]
    );
    assert_eq!(later.iter().filter(|row| row[7] == "cost").count(), 1);
    for (from, to) in [
        ("2026-02-30", "2027-01-01"),
        ("2027-01-02", "2027-01-01"),
        ("1/2/2026", "2027-01-01"),
        ("01-01-26", "31-12-26"),
        ("26-01-01", "2026-12-31"),
        ("-026-01-01", "2026-12-31"),
    ] {
        let period = TaxPeriod { from: Some(from.into()), to: Some(to.into()), claims: false };
        assert!(tax_rows(&world, &seller, period).is_err(), "{from}");
    }
}

#[test]
fn the_tax_rows_take_a_claim_only_if_they_are_asked_to() {
    let (mut world, mut payer, mut payee) = market();
    payer
        .place(&mut world, send(&payee.wallet.receive(false).token_address, crate::trader::TOKENS));
    world.mine(1);
    let restored = payer.restored(&mut world, 0);
    assert!(tax_rows(&world, &restored, TaxPeriod::default()).unwrap_err().contains("--claims"));
    let rows =
        tax_rows(&world, &restored, TaxPeriod { claims: true, ..TaxPeriod::default() }).unwrap();
    let is_marked = |row: &Vec<String>| row[8].contains("claimed and not proved");
    assert!(rows.iter().filter(|row| row.contains(&"KST".into())).all(is_marked));
    assert_eq!(tax_sums(&rows)[0], 0);
}
