//! The programs in `examples/python`, each with the least token that serves it.

use std::process::{Command, Stdio};

use kestrel_market::api::Traded;
use kestrel_node::folder::read_address;
use kestrel_wallet::api::{Activity, Created, Customer};
use serde_json::Value;

use crate::floor::{Floor, Trader};
use crate::programs::{Running, eventually, text};

fn python(trader: &Trader, token: &str, line: &str) -> Command {
    let (program, arguments) = line.split_once(' ').unwrap();
    let mut command = Command::new("python3");
    command.arg("-B").arg(format!("{}/examples/python/{program}", env!("CARGO_MANIFEST_DIR")));
    command.args(arguments.split(' ')).current_dir(trader.folder()).env("KESTREL_TOKEN", token);
    command.env("KESTREL_API", read_address(&trader.folder()).unwrap().to_string());
    command
}

#[test]
fn the_maker_follows_the_book_within_its_limits_and_withdraws_when_it_is_stopped() {
    let floor = Floor::new();
    let [maker, other] = floor.traders(["maker", "other"]);
    let token =
        maker.token("trade bot --buy-at-most 0.000009 --sell-at-least 0.000011 --daily-fees 0.001");
    let bot = |bid| {
        python(
            &maker,
            &token,
            &format!("maker.py --tokens 100 --buy-at-most {bid} --sell-at-least 1100"),
        )
    };
    let refusal = text(bot(901).output().unwrap()).unwrap_err();
    assert!(refusal.starts_with("not_allowed"), "{refusal}");

    let mut bot = Running(bot(900).stdout(Stdio::null()).spawn().unwrap());
    other.expect_book(&[(100, 110_000)], &[(100, 90_000)]);
    // Its node splits the tokens and the coin.
    floor.mine(2);
    other.run::<Activity>("sell 10 --for 0.00015 --live --fee-budget 0 --yes");
    other.expect_book(&[(100, 149_900), (10, 15_000)], &[(100, 90_000)]);
    other.run::<Traded>("sell 40 --now --for 0.00036 --yes");
    floor.mine(1);
    assert_eq!(maker.holdings().0, 1_040);

    bot.signal("TERM");
    assert!(bot.0.wait().unwrap().success());
    other.expect_book(&[(10, 15_000)], &[]);
}

#[test]
fn the_crediting_program_credits_each_final_deposit_once() {
    let floor = Floor::new();
    let [desk, payer] = floor.traders(["desk", "payer"]);
    desk.run::<Value>("deposits open 1000");
    let (token, ann) =
        (desk.token("receive shop"), desk.run::<Customer>("deposits address --index 999"));
    let credits =
        || eventually(|| text(python(&desk, &token, "credit.py books.db").output().unwrap()));
    for (to, amount) in
        [(&ann.token_address, "40"), (&ann.token_address, "2"), (&ann.coin_address, "0.0005")]
    {
        payer.run::<Activity>(&format!("send {to} {amount} --yes"));
    }
    floor.mine(3);
    desk.holdings();
    assert_eq!(credits(), "");
    (0..6).for_each(|_| floor.mine(0));
    let expected = "customer 999: 42 KST, 50000 base units\n";
    eventually(|| Some(credits()).filter(|it| it == expected).ok_or("it is not credited"));
    desk.run::<Activity>("deposits sweep --yes");
    floor.mine(1);
    assert_eq!((desk.holdings().0, credits()), (1_042, expected.into()));
    assert_eq!(desk.text("deposits list").unwrap().matches("\n999 ").count(), 3);
}

#[test]
fn the_crediting_program_gives_no_totals_from_a_restored_wallet_that_lacks_its_addresses() {
    let floor = Floor::new();
    let [desk, copy] = ["desk", "copy"].map(|name| floor.newcomer(name));
    let created: Created = desk.run("wallet create --no-passphrase");
    std::fs::write(copy.folder().join("words.txt"), created.words.as_str()).unwrap();
    copy.run::<Value>("wallet restore words.txt --no-passphrase");
    let token = copy.token("receive shop");
    eventually(|| {
        let output = python(&copy, &token, "credit.py books.db").output().unwrap();
        let refusal = text(output).unwrap_err();
        let says_why = refusal.starts_with("No totals") && refusal.contains("deposits open");
        says_why.then_some(()).ok_or(refusal)
    });
}

#[test]
fn the_maker_goes_on_bidding_when_its_tokens_are_worth_too_little_to_quote() {
    let floor = Floor::new();
    let [maker, other] = floor.traders(["maker", "other"]);
    let to = other.run::<kestrel_wallet::api::Addresses>("receive").token_address;
    maker.run::<Activity>(&format!("send {to} 999 --yes"));
    floor.mine(1);
    assert_eq!(maker.holdings().0, 1);
    let token =
        maker.token("trade bot --buy-at-most 0.000002 --sell-at-least 0.000003 --daily-fees 0.001");
    let mut bot =
        python(&maker, &token, "maker.py --tokens 100 --buy-at-most 200 --sell-at-least 300");
    let _bot = Running(bot.stdout(Stdio::null()).spawn().unwrap());
    other.expect_book(&[], &[(100, 20_000)]);
}

/// A feed gives a deposit of 500 tokens, and after its cursor has changed can't prove that amount.
const TWO_FEEDS: &str = r#"
import sqlite3, sys, credit

class Feed:
    def __init__(self, cursor, tokens, withdrawn):
        self.cursor, self.tokens, self.withdrawn = cursor, tokens, withdrawn

    def get(self, path, after, limit):
        row = dict(outpoint="a:0", index=7, deposit_address=True, state="final", coin=546)
        row.update(tokens=self.tokens, block=dict(height=5))
        page = dict(deposits=[row] * (after != self.cursor), cursor=self.cursor, more=False)
        page.update(restarted=after not in ("0", self.cursor), withdrawn_releases=self.withdrawn)
        return dict(page, final_to=9, incomplete=None, incomplete_from=None)

for before, after in [([], []), ([], ["01"]), (["01"], ["01"])]:
    books = sqlite3.connect(":memory:")
    books.executescript(credit.SCHEMA)
    for feed in [Feed("first", 500, before), Feed("second", None, after)]:
        credit.follow(feed, books)
    print(books.execute(credit.CREDITS).fetchall())
"#;

#[test]
fn the_crediting_program_keeps_an_amount_that_a_copy_can_not_prove_unless_it_is_revoked() {
    let mut python = Command::new("python3");
    python.current_dir(concat!(env!("CARGO_MANIFEST_DIR"), "/examples/python"));
    let credits = text(python.args(["-B", "-c", TWO_FEEDS]).output().unwrap()).unwrap();
    assert_eq!(credits, "[(7, 500, 0, 0)]\n[(7, 0, 0, 1)]\n[(7, 500, 0, 0)]\n");
}
