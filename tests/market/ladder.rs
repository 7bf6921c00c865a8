use kestrel_market::api::{OpenQuotes, Traded};
use kestrel_traffic::Payment;
use kestrel_wallet::api::{Activity, Addresses, Rungs, Units};

use crate::floor::Floor;

type Rows = Vec<(i128, i128)>;

/// The command for asks and bids of 10 KST around a price for one, with the rows that it should give.
fn ladder(each_side: i128, middle: i128) -> (String, Rows, Rows) {
    let [asks, bids] = [1, -1]
        .map(|sign| Vec::from_iter((1..=each_side).map(|step| (10, 10 * (middle + sign * step)))));
    let flags = |flag: &str, rows: &Rows| {
        String::from_iter(
            rows.iter().map(|(tokens, price)| format!(" --{flag} {tokens} 0.{price:08}")),
        )
    };
    (
        format!("offer ladder --fee-budget 0 --yes{}{}", flags("buy", &bids), flags("sell", &asks)),
        asks,
        bids,
    )
}

fn ids(items: &[Activity]) -> Vec<u64> {
    items.iter().map(|item| item.id).collect()
}

#[test]
fn a_ladder_of_64_quotes_changes_whole_or_not_at_all() {
    let floor = Floor::new();
    let [maker, taker] = floor.traders(["maker", "taker"]);
    let (line, asks, bids) = ladder(32, 1_000);
    let first = format!("{line} --key first");
    let posted = ids(&maker.run::<Rungs>(&first).items);
    taker.expect_book(&asks, &bids);
    assert_eq!(taker.run::<Traded>("buy 15 --for 0.0002 --yes").price, Some(Units(15_020)));

    // The new bids are far over the old asks, which they replace.
    let (line, asks, bids) = ladder(32, 2_000);
    let moved = ids(&maker.run::<Rungs>(&line).items);
    assert_eq!((moved.len(), &moved[1..]), (64, &posted[1..]));
    maker.run::<Rungs>(&first);
    let (shorter, ..) = ladder(31, 3_000);
    for (more, cause) in [
        ("--sell 10 0.1 --sell 10 0.1 --sell 10 0.1", "64 quotes"),
        ("--buy 10 0.001", "your own"),
        ("--sell 1 0.00000001", "quote 32 of the ladder"),
        ("--sell 5000 1", "needs 5000 KST"),
    ] {
        let refusal = maker.text(&format!("{shorter} {more}")).unwrap_err();
        assert!(refusal.contains(cause), "{refusal}");
    }
    taker.expect_book(&asks, &bids);

    maker.run::<Rungs>(&ladder(2, 2_000).0);
    let other: Activity = maker.run("sell 50 --for 0.005 --live --fee-budget 0 --yes");
    assert_eq!(maker.run::<Rungs>("offer ladder --clear --yes").items, []);
    assert_eq!(ids(&maker.get::<OpenQuotes>("/v1/market/quotes").unwrap().items), [other.id]);
    taker.expect_book(&[(50, 500_000)], &[]);
}

#[test]
fn a_holder_with_no_coin_sells_down_a_ladder() {
    let floor = Floor::new();
    let ([maker], holder) = (floor.traders(["maker"]), floor.newcomer("holder"));
    holder.text("wallet create --no-passphrase").unwrap();
    let script = holder.run::<Addresses>("receive").token_script;
    floor.bench.base.client().faucet(&[Payment { script, sats: 546, tokens: 25 }]).unwrap();
    floor.mine(1);
    let ((_, before), _) = (holder.holdings(), maker.holdings());
    let (line, asks, bids) = ladder(3, 1_000);
    maker.run::<Rungs>(&line);
    holder.expect_book(&asks, &bids);
    let sold: Traded = holder.run("sell 25 --now --for 0.0002 --yes");
    assert_eq!((sold.fills.len(), sold.price), (3, Some(Units(24_955))), "{:?}", sold.skipped);
    floor.mine(3);
    assert_eq!(holder.holdings(), (0, before + 24_955 - holder.fees()));
}
