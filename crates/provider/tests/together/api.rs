//! The API and the data folder, as clients and operators meet them.

use std::io::{ErrorKind, Read, Write};
use std::net::TcpStream;

use kestrel_basechain::Order;
use kestrel_node::api::{Routes, StatusReply};
use kestrel_node::{Config, Error, Node, folder};
use kestrel_protocol::State;
use serde_json::Value;

use crate::bench::*;

#[test]
fn the_usual_address_is_open_to_the_outside_only_if_a_provider_is_there() {
    let bench = Bench::new(2);
    for (provider, listen) in [("localhost:1", "127.0.0.1:7413"), ("p.example.org:1", "[::]:7413")]
    {
        let mut network = bench.network.clone();
        network.roster.providers[1].addresses = vec![provider.parse().unwrap()];
        let mut config = Config::new("unused", network);
        config.listen_as_usual();
        assert_eq!(config.listen, listen.parse().ok());
    }
}

#[test]
fn a_long_poll_ends_at_the_next_block_or_when_its_time_is_up() {
    let bench = Bench::new(1);
    let (_provider, node) = (bench.provider(0), bench.node("trader"));
    bench.expect_current(&node);
    let before = status(&node);
    let poll = |cursor: &str, wait| {
        get::<StatusReply>(&node, &format!("/v1/status?after={cursor}&wait={wait}"))
    };
    assert_eq!(poll(&before.condition.cursor, "0.05").block, before.block);

    std::thread::scope(|scope| {
        let waiting = scope.spawn(|| poll(&before.condition.cursor, "100"));
        bench.mine(Order::extend(1, LOAD));
        assert_ne!(waiting.join().unwrap().condition.cursor, before.condition.cursor);
    });
    bench.expect_current(&node);

    let metrics: String = get(&node, "/metrics");
    for line in [
        &format!("kestrel_height {}", bench.tip().height),
        "kestrel_state{state=\"synced\"} 1",
        "kestrel_provider_current{provider=\"p0\"} 1",
        "kestrel_wait_until_ready_seconds_count{after=\"start\"} 1",
        "kestrel_phase_seconds_total{phase=\"apply\"}",
    ] {
        assert!(metrics.contains(line), "{line} is not in {metrics}");
    }
}

#[test]
fn a_stop_ends_the_services_tasks_before_it_waits_for_their_threads() {
    let bench = Bench::new(1);
    let (tell, told) = std::sync::mpsc::channel();
    let node = Node::start_with(bench.config("trader"), bench.hooks(), |setup| {
        setup.spawn(async move {
            let (_task_lives, task_ends) = std::sync::mpsc::channel::<()>();
            let work = tokio::task::spawn_blocking(move || {
                tell.send("began").unwrap();
                task_ends.recv().unwrap_err();
                std::thread::sleep(std::time::Duration::from_millis(300));
                let _ = tell.send("ended");
            });
            let _ = work.await;
        });
        Ok(())
    })
    .unwrap();
    assert_eq!(told.recv(), Ok("began"));
    node.stop().unwrap();
    assert_eq!(told.try_recv(), Ok("ended"));
}

#[test]
fn bad_and_foreign_calls_are_refused_with_a_code() {
    let bench = Bench::new(1);
    let node = Node::start_with(bench.config("trader"), bench.hooks(), |setup| {
        setup.private_routes(Routes::new().route("/secret", axum::routing::get(async || "{}")));
        Ok(())
    })
    .unwrap();
    assert_eq!(status(&node).condition.state, State::Unsynced);

    let token = format!("Bearer {}", folder::read_token(&node.handle().config().folder).unwrap());
    let many = format!("/v1/balances?{}", format!("address={}&", bench.owners[0]).repeat(501));
    for (path, header, status, code) in [
        ("/v1/balances", None, 400, Some("no_address")),
        ("/v1/balances?address=kst1oops", None, 400, Some("bad_address")),
        (&format!("{}&adress=x", bench.balances_path()), None, 400, Some("bad_request")),
        ("/v1/status?afer=x", None, 400, Some("bad_request")),
        (&many, None, 400, Some("too_many_addresses")),
        ("/v1/status?after=x&wait=-1", None, 400, Some("bad_wait")),
        ("/v1/nothing", None, 404, Some("not_found")),
        ("/v1/status", Some(("host", "example.org")), 403, Some("bad_host")),
        ("/v1/status", Some(("origin", "http://example.org")), 403, Some("bad_origin")),
        ("/secret", None, 401, Some("bad_token")),
        ("/secret", Some(("authorization", "Bearer 00")), 401, Some("bad_token")),
        ("/secret", Some(("authorization", &token)), 200, None),
    ] {
        let (got, body) = call(&node, path, header.as_slice());
        assert_eq!((got, body["code"].as_str()), (status, code), "{path} {header:?}");
    }
    assert!(
        call(&node, "/v1/openapi.json", &[]).1["paths"]["/v1/balances"]["get"]["responses"]["503"]
            .is_object()
    );
}

#[test]
fn a_folder_serves_one_process_and_one_network() {
    let bench = Bench::new(1);
    let path = bench.config("trader").folder;
    let start = |config| Node::start(config, bench.hooks()).map(drop);

    let node = bench.node("trader");
    assert_eq!(folder::read_address(&path), node.api_address());
    assert!(matches!(start(bench.config("trader")), Err(Error::Locked(_))));
    assert_eq!(folder::read_address(&path), node.api_address());
    let handle = node.handle().clone();
    node.stop().unwrap();
    assert_eq!(handle.view().state(), State::Unsynced);

    std::fs::write(path.join(folder::ADDRESS_FILE), "127.0.0.1:9").unwrap();
    assert_eq!(folder::read_address(&path), None, "an address left by a crash is not used");

    let other = kestrel_network::Network { mark: 0, ..bench.network.clone() };
    assert!(matches!(start(Config::new(&path, other)), Err(Error::OtherNetwork { .. })));
    let public = Config { api: Some(([0, 0, 0, 0], 0).into()), ..bench.config("trader") };
    assert!(matches!(start(public), Err(Error::PublicApi(_))));
}

#[test]
fn the_openapi_document_describes_every_response_and_every_schema_that_it_names() {
    let bench = Bench::new(1);
    let document: Value = get(&bench.node("trader"), "/v1/openapi.json");
    let members = |value: &Value| value.as_object().unwrap().values().cloned().collect::<Vec<_>>();
    for operation in members(&document["paths"]).iter().flat_map(members) {
        let is_described = |response: &Value| response["description"].is_string();
        assert!(members(&operation["responses"]).iter().all(is_described), "{operation}");
    }
    let reply = &document["paths"]["/v1/market/quotes/resume"]["post"]["responses"]["200"];
    let schema = reply["content"]["application/json"]["schema"]["$ref"].as_str().unwrap();
    assert_eq!(document.pointer(&schema[1..]).unwrap()["required"][0], "items");
    for rest in document.to_string().split(r##""$ref":"#"##).skip(1) {
        let pointer = rest.split('"').next().unwrap();
        assert!(document.pointer(pointer).is_some(), "{pointer}");
    }
}

fn send(node: &Node, request: &str) -> TcpStream {
    let mut stream = TcpStream::connect(node.api_address().unwrap()).unwrap();
    stream.set_read_timeout(Some(PATIENCE)).unwrap();
    // The node may refuse a request before all of it is sent.
    let _ = stream.write_all(request.as_bytes());
    stream
}

/// The first line of the next reply, which is empty if the node has hung up.
fn status_line(stream: &TcpStream) -> String {
    let mut reply = [0; 4_096];
    match { stream }.read(&mut reply) {
        Ok(len) => String::from_utf8_lossy(&reply[..len]).lines().take(1).collect(),
        Err(error) if error.kind() == ErrorKind::ConnectionReset => String::new(),
        Err(error) => panic!("the node neither answers nor hangs up: {error}"),
    }
}

fn with_token(node: &Node, line: &str) -> String {
    let token = folder::read_token(&node.handle().config().folder).unwrap();
    format!("{line} HTTP/1.1\r\nHost: localhost\r\nAuthorization: Bearer {token}\r\n")
}

#[test]
fn unfinished_requests_push_out_each_other_and_never_the_owner() {
    let bench = Bench::new(1);
    let node = bench.node("trader");
    let request = with_token(&node, "GET /v1/wallet") + "\r\n";
    let mut owner = send(&node, &request);
    assert_eq!(status_line(&owner), "HTTP/1.1 404 Not Found");

    let unfinished = format!("GET /v1/status HTTP/1.1\r\nX: {}", "x".repeat(1_000));
    let strangers: Vec<_> = (0..520).map(|_| send(&node, &unfinished)).collect();
    assert_eq!(status_line(&strangers[0]), "");
    assert_eq!(call(&node, "/v1/status", &[]).0, 200);
    owner.write_all(request.as_bytes()).unwrap();
    assert_eq!(status_line(&owner), "HTTP/1.1 404 Not Found");
}

#[test]
fn a_request_past_a_limit_is_refused_before_it_has_all_come() {
    let bench = Bench::new(1);
    let node = bench.node("trader");
    let head = format!("GET /v1/status HTTP/1.1\r\nX: {}", "x".repeat(70_000));
    assert!(status_line(&send(&node, &head)).starts_with("HTTP/1.1 431"));
    for (route, bytes) in [("restore", 7_u64 << 30), ("send", 1 << 20)] {
        let head = with_token(&node, &format!("POST /v1/wallet/{route}"));
        let stream = send(&node, &format!("{head}Content-Length: {bytes}\r\n\r\n"));
        assert!(status_line(&stream).starts_with("HTTP/1.1 413"), "{route}");
    }
    let head = with_token(&node, "POST /v1/wallet/send") + "Transfer-Encoding: chunked\r\n\r\n";
    let stream = send(&node, &format!("{head}100000\r\n{}", " ".repeat(300_000)));
    assert!(status_line(&stream).starts_with("HTTP/1.1 413"));
}
