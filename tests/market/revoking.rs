//! A token's end, at each step of its requests and whatever the disk does, and each token's share.

use std::fs;
use std::io::{Read, Write};
use std::net::{Shutdown, TcpStream};
use std::path::Path;
use std::sync::atomic::Ordering;

use kestrel_node::folder::{TOKEN_FILE, read_address, read_token};
use kestrel_wallet::api::{Activity, Addresses, History, Labels};
use serde_json::{Value, json};

use crate::access::{TRADE, refusal};
use crate::bench::eventually;
use crate::floor::{CATCH_UP, Floor, Trader};

const GRANTS: &str = "api.token.scoped";

/// Sends the head of a request whose body has `length` bytes.
fn begin(trader: &Trader, token: &str, line: &str, length: usize, headers: &str) -> TcpStream {
    let mut client = TcpStream::connect(read_address(&trader.folder()).unwrap()).unwrap();
    client.set_read_timeout(Some(std::time::Duration::from_secs(60))).unwrap();
    let head = format!(
        "{line} HTTP/1.1\r\nHost: localhost\r\nAuthorization: Bearer {token}\r\nContent-Length: {length}\r\n{headers}\r\n"
    );
    client.write_all(head.as_bytes()).unwrap();
    client
}

/// It returns once the node has asked for the body.
fn await_body(trader: &Trader, token: &str, path: &str, length: usize) -> Option<TcpStream> {
    let mut client =
        begin(trader, token, &format!("POST {path}"), length, "Expect: 100-continue\r\n");
    let mut status = [0; 25];
    client.read_exact(&mut status).unwrap();
    (&status == b"HTTP/1.1 100 Continue\r\n\r\n").then_some(client)
}

fn post(trader: &Trader, token: &str, path: &str, body: &Value) -> TcpStream {
    let body = body.to_string();
    let mut client = await_body(trader, token, path, body.len()).unwrap();
    client.write_all(body.as_bytes()).unwrap();
    client
}

/// What comes before the node closes the connection.
fn rest(mut client: TcpStream) -> String {
    let mut bytes = Vec::new();
    if let Err(error) = client.read_to_end(&mut bytes) {
        assert_eq!(error.kind(), std::io::ErrorKind::ConnectionReset);
    }
    String::from_utf8(bytes).unwrap()
}

fn works(trader: &Trader, token: &str) -> bool {
    refusal(trader, token, "/v1/wallet/deposits", None).as_deref() != Some("bad_token")
}

fn replace_token(trader: &Trader) {
    fs::remove_file(trader.folder().join(TOKEN_FILE)).unwrap();
    trader.text("status").unwrap();
}

fn items(trader: &Trader) -> usize {
    trader.get::<History>("/v1/wallet/history").unwrap().items.len()
}

#[test]
fn no_route_takes_a_body_that_comes_after_its_token_has_ended() {
    let floor = Floor::new();
    let [owner] = floor.traders(["owner"]);
    let description: Value = owner.get("/v1/openapi.json").unwrap();
    let paths = description["paths"].as_object().unwrap().iter();
    let paths = paths.filter(|(_, methods)| methods["post"].get("security").is_some());
    let paths = Vec::from_iter(paths.map(|(path, _)| path.replace("{id}", "1")));
    for (line, least) in [(Some(&*format!("{TRADE} 1")), 11), (Some("receive bot"), 3), (None, 35)]
    {
        let token = line.map_or_else(|| read_token(&owner.folder()).unwrap(), |it| owner.token(it));
        let waiting =
            paths.iter().filter_map(|path| Some((path, await_body(&owner, &token, path, 2)?)));
        let waiting = Vec::from_iter(waiting);
        assert!(waiting.len() >= least, "{line:?}: {}", waiting.len());
        match line {
            Some(_) => _ = owner.text("access revoke bot").unwrap(),
            None => replace_token(&owner),
        }
        for (path, mut client) in waiting {
            let _may_be_closed = client.write_all(b"{}");
            let mut first = [0];
            assert_eq!(client.read(&mut first).unwrap_or(0), 0, "{line:?}: {path}");
        }
    }
}

/// Holds the wallet's thread during `meanwhile`.
fn with_wallet_held<T>(trader: &Trader, meanwhile: impl FnOnce() -> T) -> T {
    let (held, token) = (trader.brake.lock.write().unwrap(), read_token(&trader.folder()).unwrap());
    let _holder = begin(trader, &token, "GET /v1/wallet/backup", 0, "");
    let waiting = || trader.brake.waiting.load(Ordering::SeqCst);
    eventually(|| (waiting() > 0).then_some(()).ok_or("the wallet is not held".into()));
    (meanwhile(), held).0
}

#[test]
fn work_that_waits_for_the_wallet_ends_with_its_token() {
    let floor = Floor::new();
    let [owner] = floor.traders(["owner"]);
    let to = owner.run::<Addresses>("receive").coin_address;
    let quote: Activity = owner.run("sell 400 --for 0.004 --live --fee-budget 0 --yes");
    let (before, token) = (items(&owner), read_token(&owner.folder()).unwrap());
    let order = json!({"tokens": "10", "limit": "900000", "rest": {}});
    std::thread::scope(|scope| {
        let clients = with_wallet_held(&owner, || {
            let clients = [
                ("/v1/wallet/labels", json!({"item": quote.id, "label": "late"})),
                ("/v1/market/quotes/withdraw", json!({})),
                ("/v1/wallet/send", json!({"to": to, "amount": "50000"})),
                ("/v1/wallet/sell", json!({"tokens": "10", "price": "900000"})),
                ("/v1/market/sell", order),
            ];
            let clients = clients.map(|(path, body)| post(&owner, &token, path, &body));
            scope.spawn(|| replace_token(&owner));
            let status = || refusal(&owner, &token, "/v1/tokens", None);
            eventually(|| status().ok_or("the token works".into()));
            clients
        });
        assert_eq!(clients.map(rest), [""; 5]);
    });
    // An order has then had all the turns that the earlier ones needed.
    owner.run::<Activity>("sell 10 --for 0.009 --yes");
    let now = owner.item(quote.id);
    assert_eq!((items(&owner), now.state, now.label), (before + 1, quote.state, None));
}

#[test]
fn orders_that_wait_for_a_maker_or_for_their_turn_end_with_their_token() {
    let floor = Floor::new();
    let [maker, taker] = floor.traders(["maker", "taker"]);
    maker.run::<Activity>("sell 400 --for 0.0036 --live --fee-budget 0 --yes");
    taker.expect_book(&[(400, 360_000)], &[]);
    let (before, token) = (items(&taker), taker.token(&format!("{TRADE} 1")));
    maker.hearing.store(0, Ordering::SeqCst);
    let order = json!({"tokens": "10", "limit": "9000"});
    let clients = [(); 5].map(|()| post(&taker, &token, "/v1/market/buy", &order));
    let missed = || maker.missed.load(Ordering::SeqCst);
    eventually(|| (missed() > 0).then_some(()).ok_or("the maker is not called".into()));
    taker.text("access revoke bot").unwrap();
    maker.hearing.store(CATCH_UP, Ordering::SeqCst);
    floor.mine(0);
    eventually(|| {
        let plan: Value = taker.post("/v1/market/buy", json!({"tokens": "10", "dry_run": true}));
        (!plan.to_string().contains("still under way")).then_some(()).ok_or(plan.to_string())
    });
    assert_eq!(items(&taker), before);
    assert_eq!(clients.map(rest), [""; 5]);
}

#[test]
fn a_tokens_orders_that_wait_for_their_turn_go_with_their_callers() {
    let floor = Floor::new();
    let [maker, taker] = floor.traders(["maker", "taker"]);
    maker.run::<Activity>("sell 400 --for 0.0036 --live --fee-budget 0 --yes");
    taker.expect_book(&[(400, 360_000)], &[]);
    let (before, token) = (items(&taker), taker.token(&format!("{TRADE} 1")));
    let order = json!({"tokens": "10", "limit": "9000"});
    with_wallet_held(&taker, || {
        for _ in 0..10 {
            let client = post(&taker, &token, "/v1/market/buy", &order);
            assert!(refusal(&taker, &token, "/v1/session", None).is_none());
            client.shutdown(Shutdown::Write).unwrap();
            assert_eq!(rest(client), "");
        }
    });
    assert_eq!(refusal(&taker, &token, "/v1/market/buy", Some(order)), None);
    assert!(items(&taker) <= before + 2, "{}", items(&taker));
}

#[test]
fn a_revocation_counts_and_lasts_although_the_file_of_tokens_takes_no_write() {
    let floor = Floor::new();
    let [mut owner] = floor.traders(["owner"]);
    let [lost, kept] = ["read lost", "read kept"].map(|line| owner.token(line));
    let obstacle = owner.folder().join(format!("{GRANTS}.draft"));
    fs::create_dir(&obstacle).unwrap();
    assert!(owner.text("access revoke lost").unwrap().contains("The token lost is revoked"));
    for has_room in [false, true, true] {
        assert_eq!([works(&owner, &lost), works(&owner, &kept)], [false, true]);
        if has_room && fs::remove_dir(&obstacle).is_ok() {
            owner.token("read third");
        }
        owner.stop();
        owner.start();
    }
}

fn copy_files(from: &Path, to: &Path) {
    fs::create_dir_all(to).unwrap();
    for file in fs::read_dir(from).unwrap().flatten().filter(|it| it.path().is_file()) {
        fs::copy(file.path(), to.join(file.file_name())).unwrap();
    }
}

#[test]
fn a_folder_that_is_put_back_revives_no_token() {
    let floor = Floor::new();
    let [mut owner] = floor.traders(["owner"]);
    let (folder, copies) = (owner.folder(), tempfile::tempdir().unwrap());
    let tells_births = fs::metadata(&folder).unwrap().created().is_ok();
    for is_emptied in [false, tells_births] {
        let (phone, old) = (owner.token("read phone"), read_token(&folder).unwrap());
        let copy = copies.path().join(&old);
        copy_files(&folder, &copy);
        owner.text("access revoke phone").unwrap();
        replace_token(&owner);
        owner.stop();
        if is_emptied {
            fs::remove_dir_all(&folder).unwrap();
        }
        copy_files(&copy, &folder);
        owner.start();
        assert_eq!([works(&owner, &phone), works(&owner, &old)], [false; 2], "{is_emptied}");
    }
    let shop = owner.token("receive shop");
    owner.stop();
    owner.start();
    assert!(works(&owner, &shop));
}

#[test]
fn a_copy_that_has_no_mark_revives_no_token() {
    let floor = Floor::new();
    let [mut owner] = floor.traders(["owner"]);
    let [phone, shop] = ["read phone", "read shop"].map(|line| owner.token(line));
    let (folder, old) = (owner.folder(), read_token(&owner.folder()).unwrap());
    // These are all that a copy from release 0.7.0 has of the tokens.
    let saved = [TOKEN_FILE, GRANTS].map(|name| (name, fs::read(folder.join(name)).unwrap()));
    let put_back = |owner: &mut Trader| {
        owner.stop();
        saved.iter().for_each(|(name, bytes)| fs::write(folder.join(name), bytes).unwrap());
        owner.start();
        [&phone, &shop, &old].map(|token| works(owner, token))
    };
    owner.text("access revoke phone").unwrap();
    assert_eq!(put_back(&mut owner), [false, true, true]);
    owner.stop();
    fs::remove_file(folder.join(TOKEN_FILE)).unwrap();
    owner.start();
    assert_eq!(put_back(&mut owner), [false; 3]);
    assert!(works(&owner, &read_token(&folder).unwrap()));
}

#[cfg(unix)]
#[test]
fn hard_links_that_return_to_their_emptied_folder_revive_no_token() {
    let floor = Floor::new();
    let [mut owner] = floor.traders(["owner"]);
    let (folder, saved) = (owner.folder(), owner.folder().with_extension("saved"));
    if fs::metadata(&folder).unwrap().created().is_err() {
        return;
    }
    let files = |of: &Path| fs::read_dir(of).unwrap().flatten().filter(|it| it.path().is_file());
    let link = |from: &Path, to: &Path| {
        files(from).for_each(|it| fs::hard_link(it.path(), to.join(it.file_name())).unwrap());
    };
    let phone = owner.token("read phone");
    owner.stop();
    fs::create_dir(&saved).unwrap();
    link(&folder, &saved);
    owner.start();
    assert!(works(&owner, &phone));
    owner.text("access revoke phone").unwrap();
    owner.stop();
    files(&folder).for_each(|it| fs::remove_file(it.path()).unwrap());
    link(&saved, &folder);
    owner.start();
    assert!(!works(&owner, &phone));
}

#[test]
fn a_file_of_tokens_that_cannot_be_read_is_not_taken_for_an_empty_one() {
    let floor = Floor::new();
    let [mut owner] = floor.traders(["owner"]);
    let (phone, folder) = (owner.token("read phone"), owner.folder());
    let [file, aside] = [GRANTS, "aside"].map(|name| folder.join(name));
    owner.stop();
    fs::rename(&file, &aside).unwrap();
    fs::create_dir(&file).unwrap();
    owner.start();
    for line in ["list", "revoke phone", "read other"] {
        let complaint = owner.text(&format!("access {line}")).unwrap_err();
        assert!(complaint.contains("cannot read api.token.scoped"), "{complaint}");
    }
    fs::remove_dir(&file).unwrap();
    fs::rename(&aside, &file).unwrap();
    assert!(works(&owner, &phone));

    owner.stop();
    fs::remove_file(folder.join(TOKEN_FILE)).unwrap();
    fs::create_dir(folder.join(TOKEN_FILE)).unwrap();
    let started = kestrel_node::Node::start(floor.bench.config("owner"), floor.bench.hooks());
    assert!(started.is_err_and(|error| error.to_string().contains("cannot read api.token")));
}

#[test]
fn a_token_that_holds_every_connection_leaves_the_owner_a_way_in() {
    let floor = Floor::new();
    let [owner] = floor.traders(["owner"]);
    let [leaky, other] = ["read leaky", "read other"].map(|line| owner.token(line));
    let poll = |token| {
        let mut client = begin(&owner, token, "GET /v1/session", 0, "");
        client.read_exact(&mut [0]).unwrap();
        client
    };
    let mut oldest = poll(&other);
    let leaked = Vec::from_iter((0..530).map(|_| poll(&leaky)));
    owner.text("access revoke leaky").unwrap();
    leaked.into_iter().for_each(|client| _ = rest(client));
    oldest
        .write_all(b"GET /none HTTP/1.1\r\nHost: localhost\r\nConnection: close\r\n\r\n")
        .unwrap();
    assert!(rest(oldest).contains("not_found"));
}

#[test]
fn callers_that_hang_up_leave_little_work_behind() {
    let floor = Floor::new();
    let [owner] = floor.traders(["owner"]);
    let fresh = |_| owner.post::<Addresses>("/v1/wallet/receive", json!({"fresh": true}));
    let (addresses, token) = ([(); 8].map(fresh), read_token(&owner.folder()).unwrap());
    with_wallet_held(&owner, || {
        for count in 0..200 {
            let address = &addresses[count / 25].token_address;
            let label = json!({"address": address, "label": count.to_string()});
            let client = post(&owner, &token, "/v1/wallet/labels", &label);
            assert!(refusal(&owner, &token, "/v1/tokens", None).is_none());
            client.shutdown(Shutdown::Write).unwrap();
            assert_eq!(rest(client), "");
        }
    });
    let Labels { labels } = owner.get("/v1/wallet/labels").unwrap();
    assert!((1..=4).contains(&labels.len()), "{labels:?}");
}
