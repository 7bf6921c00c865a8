//! A trader's typos and pasted values, and a node that does not answer.

use std::io::{BufRead, BufReader, Read, Write};
use std::net::{Ipv4Addr, SocketAddr, TcpListener, TcpStream};

use kestrel_wallet::api::{Addresses, History, Info};
use serde_json::json;

use crate::floor::Floor;
use crate::programs::{self, refuses};

const WORDS: &str = "luxury zoo exit key train length idea resist velvet hockey year near";

#[test]
fn a_slip_signs_nothing_and_its_refusal_says_what_to_do() {
    let floor = Floor::new();
    let [trader, other] = floor.traders(["trader", "other"]);
    let to = other.run::<Addresses>("receive").token_address;
    let [own, others] =
        [&trader, &other].map(|it| kestrel_node::folder::read_address(&it.folder()).unwrap());
    for (line, complaint) in [
        (format!("send 5 {to} --yes"), "the address comes first"),
        (format!("send {to} 5 --yes --fee-rate NaN"), "a fee rate is a number"),
        (format!("send {to} 5 --yes --fee-rate inf"), "a fee rate is a number"),
        (format!("send {to} 5 --yes --fee-rate 1,500"), "can be read two ways"),
        (format!("send {to} 1'5 --yes"), "odd places"),
        (format!("send {to} 5 --yes --key März"), "ASCII"),
        (format!("send {to} 5 --yes --api {others}"), "--data-dir"),
        // These come before any question for a secret.
        ("wallet create".into(), "already has a wallet"),
        ("wallet restore".into(), "already has a wallet"),
    ] {
        refuses(&mut trader.command(&line), complaint);
    }
    let mut quoted = trader.command("wallet restore");
    for command in [quoted.arg(WORDS), &mut trader.command(&format!("wallet restore {WORDS}"))] {
        assert!(!refuses(command, "to be asked for the words").contains("zoo"));
    }
    assert!(!trader.run::<Info>("wallet unlock").locked, "it has no passphrase to ask for");
    for api in [format!("localhost:{}", own.port()), format!("http://{own}/")] {
        assert_eq!(trader.run::<History>(&format!("history --api {api}")).items.len(), 1);
    }
}

#[test]
fn an_order_whose_reply_is_lost_is_not_called_refused() {
    let (folder, node) =
        (tempfile::tempdir().unwrap(), TcpListener::bind((Ipv4Addr::LOCALHOST, 0)));
    let node = node.unwrap();
    let api = node.local_addr().unwrap();
    // The node says that its wallet is unlocked, and hangs up on everything else.
    std::thread::spawn(move || {
        for mut caller in node.incoming().flatten() {
            let lines = BufReader::new(&caller).lines().map_while(Result::ok);
            let head: Vec<_> = lines.take_while(|line| !line.is_empty()).collect();
            if head.first().is_some_and(|line| line.starts_with("GET /v1/wallet ")) {
                let info = r#"{"encrypted":false,"locked":false,"scanned":0,"gaps":[],"fee_rate":2,"descriptors":[]}"#;
                let _ = write!(caller, "HTTP/1.1 200 OK\r\nconnection: close\r\n\r\n{info}");
            }
        }
    });
    let (version, lock_time) =
        (bitcoin::transaction::Version::TWO, bitcoin::absolute::LockTime::ZERO);
    let (input, output) = (vec![Default::default()], vec![bitcoin::TxOut::NULL]);
    let psbt =
        bitcoin::Psbt::from_unsigned_tx(bitcoin::Transaction { version, lock_time, input, output });
    for order in ["reattach --yes --key k".into(), format!("psbt submit {}", psbt.unwrap())] {
        let line = format!("{order} --data-dir . --api {api}");
        refuses(&mut programs::command(folder.path(), &line), "may have been placed");
    }
}

/// Passes one call on to the node, and gives its whole reply.
fn forward(caller: &TcpStream, node: SocketAddr) -> String {
    let mut caller = BufReader::new(caller);
    let lines = (&mut caller).lines().map(Result::unwrap);
    let head = Vec::from_iter(lines.take_while(|line| !line.is_empty()));
    let length = head.iter().find_map(|line| line.strip_prefix("content-length: ")?.parse().ok());
    let mut node = TcpStream::connect(node).unwrap();
    write!(node, "{}\r\nconnection: close\r\n\r\n", head.join("\r\n")).unwrap();
    std::io::copy(&mut caller.take(length.unwrap_or(0)), &mut node).unwrap();
    std::io::read_to_string(node).unwrap()
}

#[test]
fn a_command_whose_keys_coin_was_taken_still_prints_a_key_for_its_lost_reply() {
    let floor = Floor::new();
    let [trader, other] = floor.traders(["trader", "other"]);
    let to = other.run::<Addresses>("receive").coin_address;
    let node = kestrel_node::folder::read_address(&trader.folder()).unwrap();
    let proxy = TcpListener::bind((Ipv4Addr::LOCALHOST, 0)).unwrap();
    let line = format!("send {to} 0.001 --yes --api {}", proxy.local_addr().unwrap());
    // Another order spends both coins after the first preview, and the reply of a placed order is lost.
    let mut rival = Some(trader.command(&format!("send {to} 0.09 --yes")));
    std::thread::spawn(move || {
        for mut caller in proxy.incoming().flatten() {
            let reply = forward(&caller, node);
            if let Some(mut rival) = rival.take_if(|_| reply.contains("\"agreed\"")) {
                programs::text(rival.output().unwrap()).unwrap();
            }
            if !reply.contains("\"txid\"") {
                caller.write_all(reply.as_bytes()).unwrap();
            }
        }
    });
    let said = refuses(&mut trader.command(&line), "--key kstkey1");
    let key = said.split(|c: char| !c.is_alphanumeric()).find(|it| it.starts_with("kstkey1"));
    trader.run::<serde_json::Value>(&format!("send {to} 0.001 --yes --key {}", key.unwrap()));
    assert_eq!(trader.run::<History>("history").items.len(), 3);
}

#[test]
fn a_preview_warns_of_a_fee_that_is_a_large_part_of_the_price() {
    let floor = Floor::new();
    let [maker, taker] = floor.traders(["maker", "taker"]);
    maker.text("sell 400 --for 0.004 --live --fee-budget 0 --yes").unwrap();
    taker.expect_book(&[(400, 400_000)], &[]);
    let Addresses { coin_address, token_address, .. } = maker.run("receive");
    for (line, warns) in [
        ("buy 2 --for 0.00002", true),
        ("buy 200 --for 0.002", false),
        ("sell 2 --for 0.00002", true),
        (&format!("send {coin_address} 0.00001"), true),
        (&format!("send {token_address} 5"), false),
    ] {
        let preview = taker.text(&format!("{line} --fee-rate 2 --dry-run")).unwrap();
        assert_eq!(preview.contains("Check the fee"), warns, "{preview}");
    }
}

#[test]
fn a_command_waits_for_a_node_that_has_just_woken_and_not_for_one_that_is_offline() {
    for (code, complaint) in [("current", "the second answer"), ("no_provider", "the first answer")]
    {
        let node = TcpListener::bind((Ipv4Addr::LOCALHOST, 0)).unwrap();
        let line = format!("balance --data-dir . --api {}", node.local_addr().unwrap());
        let status =
            |code| json!({"state": "unsynced", "reason": "", "code": code, "cursor": code});
        let replies = [
            (503, json!({"code": "unsynced", "message": "the first answer"})),
            (200, status("starting")),
            (200, status(code)),
            (404, json!({"code": "no_wallet", "message": "the second answer"})),
        ];
        std::thread::spawn(move || {
            for ((status, body), mut caller) in replies.into_iter().zip(node.incoming().flatten()) {
                BufReader::new(&caller).lines().map_while(Result::ok).find(String::is_empty);
                let _ = write!(caller, "HTTP/1.1 {status} -\r\nconnection: close\r\n\r\n{body}");
            }
        });
        refuses(&mut programs::command(tempfile::tempdir().unwrap().path(), &line), complaint);
    }
}

#[test]
fn a_restore_does_not_say_that_it_found_nothing_while_its_history_is_incomplete() {
    let floor = Floor::new();
    let trader = floor.newcomer("trader");
    let words = trader.folder().join("words");
    std::fs::write(&words, WORDS).unwrap();
    let node = kestrel_node::folder::read_address(&trader.folder()).unwrap();
    let proxy = TcpListener::bind((Ipv4Addr::LOCALHOST, 0)).unwrap();
    let line = format!("wallet restore --no-passphrase --api {}", proxy.local_addr().unwrap());
    // The node replies so while providers still index the blocks before the genesis.
    std::thread::spawn(move || {
        for mut caller in proxy.incoming().flatten() {
            let reply =
                forward(&caller, node).replace("incomplete_from\":null", "incomplete_from\":   0");
            caller.write_all(reply.as_bytes()).unwrap();
        }
    });
    let said =
        String::from_utf8(trader.command(&line).arg(words).output().unwrap().stderr).unwrap();
    assert!(said.contains("not whole") && !said.contains("found nothing"), "{said}");
}

#[test]
fn yes_signs_no_price_for_one_token_as_that_of_all() {
    let floor = Floor::new();
    let [maker, trader] = floor.traders(["maker", "trader"]);
    for line in ["sell 400", "buy 400", "offer change 1 400"] {
        refuses(&mut trader.command(&format!("{line} --price 0.0001 --yes")), "whole amount");
    }
    let expect_refusals = |lines: &[&str], source: &str| {
        let items = trader.run::<History>("history").items.len();
        for line in lines {
            let said = refuses(&mut trader.command(&format!("{line} --yes")), "--allow-far-price");
            assert!(said.contains(source), "{said}");
        }
        assert_eq!(trader.run::<History>("history").items.len(), items);
    };
    let slips = [
        "sell 400 --for 0.0001",
        "sell 400 --for 0.0001 --key slip",
        "sell 400 --for 0.0001 --rest",
        "sell 400 --for 0.0001 --live",
        "offer ladder --sell 100 0.02 --sell 400 0.0001",
        "buy 4 --for 0.04 --rest",
    ];
    maker.text("sell 100 --for 0.01 --live --fee-budget 0 --yes").unwrap();
    trader.expect_book(&[(100, 1_000_000)], &[]);
    expect_refusals(&slips, "that of the book");

    trader.text("buy 100 --for 0.01 --yes").unwrap();
    floor.mine(1);
    trader.holdings();
    maker.holdings();
    expect_refusals(&slips, "that of recent swaps");
    maker.text("buy 100 --for 0.001 --live --fee-budget 0 --yes").unwrap();
    trader.expect_book(&[], &[(100, 100_000)]);
    let sale = "sell 100 --now --for 0.001";
    expect_refusals(&[sale], "that of recent swaps");

    let key = trader.run::<serde_json::Value>(&format!("{sale} --dry-run"))["key"].take();
    let sale = format!("{sale} --yes --key {}", key.as_str().unwrap());
    trader.text(&format!("{sale} --allow-far-price")).unwrap();
    trader.text(&sale).expect("a repeat needs no consent");
}

#[test]
fn yes_signs_no_trade_whose_price_was_never_checked() {
    let floor = Floor::new();
    let [maker, trader] = floor.traders(["maker", "trader"]);
    maker.text("sell 100 --for 0.01 --live --fee-budget 0 --yes").unwrap();
    trader.expect_book(&[(100, 1_000_000)], &[]);
    let node = kestrel_node::folder::read_address(&trader.folder()).unwrap();
    let proxy = TcpListener::bind((Ipv4Addr::LOCALHOST, 0)).unwrap();
    let api = proxy.local_addr().unwrap();
    // The node seems too busy for each preview, and takes each order.
    std::thread::spawn(move || {
        for mut caller in proxy.incoming().flatten() {
            let mut reply = forward(&caller, node);
            if reply.contains("\"far_price\"") && reply.contains("\"key\":\"") {
                let body = json!({"code": "busy", "message": "try later"});
                reply = format!("HTTP/1.1 503 -\r\nconnection: close\r\n\r\n{body}");
            }
            caller.write_all(reply.as_bytes()).unwrap();
        }
    });
    let items = || trader.run::<History>("history").items.len();
    let (before, slip) = (items(), format!("sell 400 --for 0.0001 --yes --api {api}"));
    for kind in ["--key a", "--key b --rest", "--key c --live"] {
        refuses(&mut trader.command(&format!("{slip} {kind}")), "try later");
    }
    assert_eq!(items(), before);
    trader.text(&format!("{slip} --key d --allow-far-price")).unwrap();
    assert_eq!(items(), before + 1);
}

#[test]
fn yes_repeats_a_provisional_preview_and_signs_nothing_on_one() {
    let floor = Floor::new();
    let [maker, trader] = floor.traders(["maker", "trader"]);
    maker.text("sell 100 --for 0.01 --live --fee-budget 0 --yes").unwrap();
    trader.expect_book(&[(100, 1_000_000)], &[]);
    let node = kestrel_node::folder::read_address(&trader.folder()).unwrap();
    // The first previews seem to have gone without the swaps that would show the price to be far.
    let behind_proxy = |mut hurried: u32| {
        let proxy = TcpListener::bind((Ipv4Addr::LOCALHOST, 0)).unwrap();
        let api = proxy.local_addr().unwrap();
        std::thread::spawn(move || {
            for mut caller in proxy.incoming().flatten() {
                let mut reply = forward(&caller, node);
                if reply.contains("\"far_price\"") && hurried > 0 {
                    hurried -= 1;
                    reply = (reply.replace("\"far_price\":true", "\"far_price\":false"))
                        .replace("\"provisional\":false", "\"provisional\":true");
                }
                caller.write_all(reply.as_bytes()).unwrap();
            }
        });
        format!("sell 400 --for 0.0001 --yes --api {api}")
    };
    let items = || trader.run::<History>("history").items.len();
    let before = items();
    for kind in ["", "--key a", "--rest", "--live"] {
        for (hurried, why) in
            [(1, "far from the market"), (u32::MAX, "yet to get the recent swaps")]
        {
            refuses(&mut trader.command(format!("{} {kind}", behind_proxy(hurried)).trim()), why);
        }
    }
    assert_eq!(items(), before);
}

#[test]
fn yes_signs_no_far_swap_behind_cheap_ones_or_in_place_of_a_row_that_has_gone() {
    let floor = Floor::new();
    let [maker, trader] = floor.traders(["maker", "trader"]);
    let post = |terms: &str| {
        let line = format!("sell {terms} --live --fee-budget 0 --yes");
        maker.run::<kestrel_wallet::api::Activity>(&line).id
    };
    let cheap = post("480 --for 0.048");
    post("100 --for 0.1");
    trader.expect_book(&[(480, 4_800_000), (100, 10_000_000)], &[]);
    let items = || trader.run::<History>("history").items.len();
    let before = items();
    refuses(&mut trader.command("buy 500 --for 0.5 --yes"), "20 KST of this");

    // The cheap row goes between the preview and the order, as it does for the loser of a race.
    let node = kestrel_node::folder::read_address(&trader.folder()).unwrap();
    let proxy = TcpListener::bind((Ipv4Addr::LOCALHOST, 0)).unwrap();
    let line = format!("buy 100 --for 0.1 --yes --api {}", proxy.local_addr().unwrap());
    let mut withdrawal = Some(maker.command(&format!("cancel {cheap} --yes")));
    std::thread::spawn(move || {
        for mut caller in proxy.incoming().flatten() {
            let reply = forward(&caller, node);
            if let Some(mut command) = withdrawal.take_if(|_| reply.contains("\"far_price\"")) {
                assert!(command.output().unwrap().status.success());
            }
            caller.write_all(reply.as_bytes()).unwrap();
        }
    });
    // The trader hears of the change from the book or from the maker, whichever is quicker.
    let said = refuses(&mut trader.command(&line), "error: ");
    assert!(said.contains("far from the market") || said.contains("maker now quotes"), "{said}");
    assert_eq!(items(), before);
    trader.text("buy 10 --for 0.01 --yes --allow-far-price").unwrap();
}
