//! Requests to the HTTP API of a node that has a wallet and takes itself for synced.

use std::io;
use std::net::SocketAddr;
use std::sync::{Arc, LazyLock, Mutex, PoisonError};
use std::time::Duration;

use axum::Router;
use hyper::server::conn::http1;
use hyper_util::rt::TokioIo;
use hyper_util::service::TowerToHyperService;
use kestrel_network::{Network, Roster, Signed};
use kestrel_node::{Config, Dialling, Hooks, Node, Stream, Transport};
use kestrel_protocol::{Machine, Now, Output, Reason, Status, Tap};
use kestrel_store::MemoryDisk;
use serde_json::{Value, json};
use tempfile::TempDir;

use crate::Target;
use crate::files::{key, network};
use crate::fixture::{FIXTURE, block_on};
use crate::traders::TRADERS;

const TOKEN: &str = "sesame";
/// The client hangs up after this much, since a stream of events has no end.
const REPLY_BYTES: usize = 256;

/// A request with no `Content-Length`, which is added after its first line.
pub const HTTP: Target = Target {
    name: "http",
    run: |data| {
        let text = String::from_utf8_lossy(data);
        // The owner may ask for a gigabyte of key stretching, which is more than a fuzzer has.
        if text.replace(r#""kdf_memory_mib":8,"#, "").contains("kdf_memory_mib") {
            return;
        }
        let mut server = SERVER.lock().unwrap_or_else(PoisonError::into_inner);
        let status = server.answer(data);
        // With no provider a rescan never ends, and every later order would be refused unread.
        if status == Some(200) && (text.contains("/rescan") || text.contains("/lock")) {
            *server = Server::start();
        }
        assert_ne!(status, Some(500));
        let is_private = text.starts_with("POST /v1/market/")
            || text.split(' ').nth(1).is_some_and(|path| path.starts_with("/v1/wallet"));
        assert!(status != Some(200) || !is_private || text.contains(TOKEN));
    },
    seeds,
};

struct Server {
    router: Router,
    node: Node,
    _folder: TempDir,
}

static SERVER: LazyLock<Mutex<Server>> = LazyLock::new(|| Mutex::new(Server::start()));

struct Unplugged;

impl Transport for Unplugged {
    fn dial(&self, _: SocketAddr) -> Dialling {
        Box::pin(std::future::pending())
    }

    fn accepted(&self, _: tokio::net::TcpStream) -> io::Result<Stream> {
        Err(io::ErrorKind::NotConnected.into())
    }
}

/// Most routes would otherwise refuse before they had looked at a request.
struct AlwaysSynced;

impl Tap for AlwaysSynced {
    fn poll(&mut self, machine: &mut Machine, _: Now) -> Option<Output> {
        let (reason, valid_until) = (Reason::Current, Duration::MAX);
        machine.poll().map(|output| match output {
            Output::Status(status) => Output::Status(Status { reason, valid_until, ..status }),
            other => other,
        })
    }
}

/// With no name to look up, and no snapshot to fetch.
fn offline_network() -> Network {
    let mut network = Network { release: None, private_addresses: true, ..network() };
    network.roster.providers[0].addresses = vec![SocketAddr::from(([127, 0, 0, 1], 1)).into()];
    network
}

impl Server {
    fn start() -> Self {
        let (folder, mut router) = (TempDir::new().unwrap(), None);
        let hooks = Hooks {
            transport: Arc::new(Unplugged),
            disk: Some(Arc::new(MemoryDisk::new())),
            tap: Box::new(AlwaysSynced),
            ..Hooks::default()
        };
        let node =
            Node::start_with(Config::new(folder.path(), offline_network()), hooks, |setup| {
                router = Some(setup.take_router(TOKEN));
                Ok(())
            });
        let (node, router) = (node.unwrap(), router.unwrap());
        let server = Self { node, router, _folder: folder };
        assert_eq!(server.answer(&post("/v1/wallet", json!({ "passphrase": "" }))), Some(200));
        server
    }

    /// The status of the first reply, if there is one.
    fn answer(&self, request: &[u8]) -> Option<u16> {
        self.reply(request, REPLY_BYTES).split(' ').nth(1)?.parse().ok()
    }

    /// The first so many bytes of the replies, padded with zeros.
    fn reply(&self, request: &[u8], bytes: usize) -> String {
        let after = |end: &[u8]| end_of(end, request);
        block_on(self.node.handle().wait_for(|view| view.is_synced()));
        let (first_line, rest) = request.split_at(after(b"\n").unwrap_or(0));
        let body_bytes = request.len() - after(b"\r\n\r\n").unwrap_or(request.len());
        let length = format!("Content-Length: {body_bytes}\r\n");
        let (request, mut reply) = ([first_line, length.as_bytes(), rest].concat(), vec![0; bytes]);

        let stream = TokioIo::new(tokio::io::join(&request[..], io::Cursor::new(&mut reply[..])));
        let service = TowerToHyperService::new(self.router.clone());
        let served = http1::Builder::new().half_close(true).serve_connection(stream, service);
        let _ = block_on(served);
        String::from_utf8_lossy(&reply).into()
    }
}

fn end_of(part: &[u8], whole: &[u8]) -> Option<usize> {
    Some(whole.windows(part.len()).position(|it| it == part)? + part.len())
}

fn request(line: &str, body: &str) -> Vec<u8> {
    let guards =
        format!("Host: localhost\r\nOrigin: http://localhost\r\nAuthorization: Bearer {TOKEN}");
    // The wallet refuses this key, and then previews the order.
    let key =
        if line.starts_with("POST /v1/wallet/history/") { "Idempotency-Key: k\r\n" } else { "" };
    let rest = format!("{key}Content-Type: application/json");
    format!("{line} HTTP/1.1\r\n{guards}\r\n{rest}\r\n\r\n{body}").into()
}

fn post(path: &str, body: Value) -> Vec<u8> {
    request(&format!("POST {path}"), &body.to_string())
}

fn seeds() -> Vec<Vec<u8>> {
    let (address, network) = (FIXTURE.genesis.allocations[0].owner.to_string(), offline_network());
    let balances = format!("/v1/balances?address={address}&after=0&wait=0.5");
    let older_trades = format!("/v1/market/trades?limit=5&before=1-{}-0", "0".repeat(64));
    let gets = [
        "/",
        "/metrics",
        "/v1/status",
        "/v1/providers",
        "/v1/amount?text=1.5&asset=coin",
        &balances,
        "/v1/market/book?limit=5",
        &older_trades,
        "/v1/market/trades?limit=5",
        "/v1/market/ticker",
        "/v1/market/candles?interval=1d&limit=5&before=9",
        "/v1/wallet",
        "/v1/wallet/backup",
        "/v1/wallet/balance",
        "/v1/wallet/deposits?after=0-0-0-0000000000000000&limit=3",
        "/v1/wallet/events?after=0",
        "/v1/wallet/orders?key=k",
        "/v1/wallet/history?limit=5&before=9",
        "/v1/wallet/history.csv",
        "/v1/wallet/history/1",
        "/v1/wallet/labels.jsonl",
        "/v1/wallet/news",
    ];
    let words = kestrel_wallet::Seed::from_entropy([7; 16]).words().to_string();
    let backup = kestrel_wallet::backup::encode(&TRADERS.maker_file);
    let roster = Signed::new(Roster { number: 2, ..network.roster.clone() }, &network.id(), &key());
    let order = json!({ "tokens": "5", "limit": "900", "fee_rate": 1.5, "dry_run": false });
    let posts = [
        ("/v1/roster", json!(roster.unwrap())),
        ("/v1/notice", json!(crate::files::announcement())),
        ("/v1/market/buy", order.clone()),
        ("/v1/market/sell", order),
        (
            "/v1/market/quotes",
            json!({ "side": "buy", "tokens": "5", "price": "900", "seconds": 9 }),
        ),
        ("/v1/market/quotes/1/withdraw", json!({})),
        ("/v1/wallet", json!({ "kdf_memory_mib": 8, "passphrase": "" })),
        ("/v1/wallet/restore", json!({ "words": words, "passphrase": "" })),
        ("/v1/wallet/restore", json!({ "backup": backup, "passphrase": "" })),
        ("/v1/wallet/words", json!({ "passphrase": "" })),
        ("/v1/wallet/unlock", json!({ "passphrase": "", "seconds": 9 })),
        ("/v1/wallet/receive", json!({ "fresh": false })),
        ("/v1/wallet/labels", json!({ "address": address, "label": "rent" })),
        (
            "/v1/wallet/labels/import",
            json!({ "bip329": json!({ "type": "addr", "ref": address, "label": "a" }).to_string() }),
        ),
        ("/v1/wallet/link", json!({ "to": format!("kestrel:{address}?amount=5&label=a%20b") })),
        ("/v1/wallet/send", json!({ "to": address, "amount": "5", "fee_rate": 1.5 })),
        ("/v1/wallet/sell", json!({ "tokens": "5", "price": "9000", "dry_run": true })),
        ("/v1/wallet/take", json!({ "offer": TRADERS.offer.to_string() })),
        ("/v1/wallet/reattach", json!({})),
        ("/v1/wallet/history/1/cancel", json!({ "fee_rate": 2 })),
        ("/v1/wallet/history/1/bump", json!({ "fee_rate": 2 })),
        ("/v1/wallet/lock", json!({})),
        ("/v1/wallet/rescan", json!({ "from_height": 1 })),
    ];
    let gets = gets.into_iter().map(|path| request(&format!("GET {path}"), ""));
    gets.chain(posts.map(|(path, body)| post(path, body))).collect()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_seeds_get_past_the_guards_and_the_parsers() {
        let server = Server::start();
        for seed in seeds() {
            let (status, seed) = (server.answer(&seed), String::from_utf8_lossy(&seed));
            // The offer is read, and found to be of another network.
            let expected: &[u16] =
                if seed.contains("/take") { &[400] } else { &[200, 404, 409, 422] };
            assert!(status.is_some_and(|it| expected.contains(&it)), "{status:?} for {seed:.60}");
        }
    }
}
