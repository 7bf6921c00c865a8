use kestrel_market::api::{Traded, Withdrawn};
use kestrel_wallet::api::{Activity, Outputs, State, Units};

use crate::bench::eventually;
use crate::floor::{COIN, Floor, TOKENS, Trader};

fn token_outputs(trader: &Trader) -> Vec<i128> {
    trader.holdings();
    let Outputs { outputs, .. } = trader.run("outputs");
    outputs.iter().map(|output| output.tokens.0).filter(|&tokens| tokens > 0).collect()
}

#[test]
fn outputs_are_listed_split_and_merged() {
    let floor = Floor::new();
    let [owner] = floor.traders(["owner"]);
    assert_eq!(token_outputs(&owner), [500, 500]);
    for slip in ["split 1", "split 501", "split 2 nonsense", "split 2 --fee-rate 0"] {
        assert!(owner.text(&format!("outputs {slip} --yes")).is_err(), "{slip}");
    }
    owner.text("outputs split 4 --dry-run").unwrap();
    assert_eq!(token_outputs(&owner), [500, 500]);

    owner.run::<Activity>("outputs split 4 --yes");
    floor.mine(1);
    assert_eq!(token_outputs(&owner), [500, 125, 125, 125, 125]);

    let Outputs { outputs, .. } = owner.run("outputs list");
    let [one, other] = [1, 2].map(|index| outputs[index].outpoint);
    assert!(owner.text("outputs").unwrap().contains(&one.to_string()));
    owner.run::<Activity>(&format!("outputs merge {one} {other} --yes"));
    floor.mine(1);
    assert_eq!(token_outputs(&owner), [500, 250, 125, 125]);

    owner.run::<Activity>("outputs merge --yes");
    floor.mine(1);
    assert_eq!(token_outputs(&owner), [1_000]);
    assert_eq!(owner.holdings(), (TOKENS, COIN - owner.fees()));
}

#[test]
fn quotes_are_changed_and_withdrawn_together() {
    let floor = Floor::new();
    let [maker, taker] = floor.traders(["maker", "taker"]);
    for setting in ["--least 5", "--least-fee-rate 2", "--fee-budget 0"] {
        let refusal = maker.text(&format!("sell 400 --for 0.004 {setting} --yes")).unwrap_err();
        assert!(refusal.contains("--live"), "{refusal}");
    }
    for (line, missing) in
        [("buy 4 --for 0.004 --minutes 5", "--live"), ("sell 4 --now --minutes 5", "--now")]
    {
        assert!(maker.text(line).unwrap_err().contains(missing));
    }
    let post = |line| maker.run::<Activity>(&format!("{line} --live --fee-budget 0 --yes")).id;
    let (ask, bid) = (post("sell 400 --for 0.004"), post("buy 400 --for 0.002"));
    taker.expect_book(&[(400, 400_000)], &[(400, 200_000)]);
    taker.run::<Traded>("buy 100 --for 0.001 --yes");
    taker.expect_book(&[(300, 300_000)], &[(400, 200_000)]);

    maker.run::<Activity>(&format!("offer change {ask} 1 --for 0.000011 --rate-only --yes"));
    taker.expect_book(&[(300, 330_000)], &[(400, 200_000)]);
    let line = format!("offer change {ask} 500 --for 0.006 --least-fee-rate 30 --yes");
    assert_eq!(maker.run::<Activity>(&line).live.unwrap().least_fee_rate, 30.0);
    taker.expect_book(&[(500, 600_000)], &[(400, 200_000)]);
    assert!(taker.text("buy 50 --for 0.0006 --fee-rate 29 --yes").is_err());
    let bought = eventually(|| taker.text("buy 50 --for 0.0006 --fee-rate 30 --yes --json"));
    assert_eq!(serde_json::from_str::<Traded>(&bought).unwrap().tokens, Units(50));

    let Withdrawn { items } = maker.run("offer withdraw-all");
    let ended: Vec<_> = items.iter().map(|item| (item.id, item.state)).collect();
    assert_eq!(ended, [(ask, State::Cancelled), (bid, State::Cancelled)]);
    taker.expect_book(&[], &[]);
    floor.mine(2);
    assert_eq!([bid + 1, bid + 2].map(|fill| maker.item(fill).quote), [Some(ask); 2]);
    assert_eq!(maker.holdings(), (TOKENS - 150, COIN + 160_000));
}
