//! The API's TLS address, through a client that verifies its certificate.

use std::io::{self, BufRead, BufReader, Read, Write};
use std::net::{SocketAddr, TcpStream};
use std::path::Path;
use std::sync::Arc;
use std::time::Duration;

use bitcoin::hashes::{Hash, sha256};
use kestrel_node::api::{Pairing, TlsApi};
use kestrel_node::folder::{TOKEN_FILE, read_token};
use rustls::pki_types::CertificateDer;
use rustls::pki_types::pem::PemObject;
use rustls::{ClientConfig, ClientConnection, RootCertStore, StreamOwned};
use serde_json::{Value, json};

use crate::floor::{Floor, Trader};

const HOST: &str = "node.test";
const OWN_CERTIFICATE: &str = "self-signed.crt";

struct Phone {
    address: SocketAddr,
    config: Arc<ClientConfig>,
    fingerprint: String,
}

impl Phone {
    /// Restarts the node with a TLS address, and trusts only its certificate.
    fn of(owner: &mut Trader, hosts: &[&str], files: Option<(&str, &str)>) -> Self {
        let folder = owner.folder();
        owner.stop();
        owner.tls_api = Some(TlsApi {
            address: "127.0.0.1:0".parse().unwrap(),
            hosts: hosts.iter().map(|it| it.to_string()).collect(),
            files: files.map(|(chain, key)| (folder.join(chain), folder.join(key))),
        });
        owner.start();
        let file = folder.join(files.map_or(OWN_CERTIFICATE, |(chain, _)| chain));
        let (certificate, mut roots) =
            (CertificateDer::from_pem_file(file).unwrap(), RootCertStore::empty());
        let fingerprint = sha256::Hash::hash(&certificate).to_string();
        roots.add(certificate).unwrap();
        #[allow(deprecated)]
        let config =
            ClientConfig::builder_with_provider(rustls::crypto::ring::default_provider().into());
        let config = config.with_safe_default_protocol_versions().unwrap();
        let config = config.with_root_certificates(roots).with_no_client_auth().into();
        Self { address: owner.tls_address(), config, fingerprint }
    }

    fn socket(&self) -> TcpStream {
        let socket = TcpStream::connect(self.address).unwrap();
        // Only a test that has failed waits so long.
        socket.set_read_timeout(Some(Duration::from_secs(180))).unwrap();
        socket
    }

    fn send(&self, text: &str) -> BufReader<impl Read + use<>> {
        let session = ClientConnection::new(self.config.clone(), HOST.try_into().unwrap());
        let mut stream = StreamOwned::new(session.unwrap(), self.socket());
        stream.write_all(text.as_bytes()).unwrap();
        BufReader::new(stream)
    }

    fn ask(&self, line: &str, headers: &str, body: &str) -> (u16, String) {
        let (length, mut reply) = (body.len(), String::new());
        let last = format!("Connection: close\r\nContent-Length: {length}\r\n\r\n{body}");
        let _may_be_reset =
            self.send(&format!("{line} HTTP/1.1\r\n{headers}{last}")).read_to_string(&mut reply);
        (reply[9..12].parse().unwrap(), reply.split_once("\r\n\r\n").unwrap().1.into())
    }

    fn call(&self, line: &str, token: &str, body: &str) -> (u16, String) {
        self.ask(line, &format!("Host: {HOST}\r\nAuthorization: Bearer {token}\r\n"), body)
    }

    fn redeem(&self, pairing: &Pairing) -> Result<String, u16> {
        let body = json!({"code": pairing.link.split_once("#pair=").unwrap().1}).to_string();
        let (status, reply) = self.ask("POST /v1/pair", &format!("Host: {HOST}\r\n"), &body);
        let reply: Value = serde_json::from_str(&reply).unwrap();
        reply["token"].as_str().map(Into::into).ok_or(status)
    }

    fn follow_events(&self, token: &str) -> impl Read + use<> {
        let mut stream = self.send(&format!(
            "GET /v1/wallet/events HTTP/1.1\r\nHost: {HOST}\r\nAuthorization: Bearer {token}\r\nConnection: close\r\n\r\n"
        ));
        let mut status = String::new();
        stream.read_line(&mut status).unwrap();
        assert_eq!(status, "HTTP/1.1 200 OK\r\n");
        stream
    }
}

/// Waits for the node to hang up, and gives what it has sent.
fn until_closed(mut stream: impl Read) -> String {
    let mut bytes = Vec::new();
    let end = stream.read_to_end(&mut bytes).map_err(|error| error.kind());
    assert!(!matches!(end, Err(io::ErrorKind::WouldBlock | io::ErrorKind::TimedOut)));
    String::from_utf8_lossy(&bytes).into()
}

fn write_certificate(folder: &Path, name: &str) {
    let made = rcgen::generate_simple_self_signed([HOST.to_owned()]).unwrap();
    std::fs::write(folder.join(format!("{name}.pem")), made.cert.pem()).unwrap();
    std::fs::write(folder.join(format!("{name}.key")), made.signing_key.serialize_pem()).unwrap();
}

#[test]
fn a_code_gives_one_device_a_token_that_lasts_until_it_is_revoked() {
    let floor = Floor::new();
    let [mut owner] = floor.traders(["owner"]);
    assert!(owner.text("pair phone").unwrap_err().contains("set `tls_api`"));
    let phone = Phone::of(&mut owner, &[HOST], None);
    let [replaced, pairing, withdrawn, unused] = ["phone", "phone", "withdrawn", "unused"]
        .map(|it| owner.run::<Pairing>(&format!("pair {it}")));
    let (origin, code) = pairing.link.split_once("/#pair=").unwrap();
    assert_eq!(origin, format!("https://{HOST}:{}", phone.address.port()));
    assert_eq!(pairing.fingerprint.replace(' ', "").to_lowercase(), phone.fingerprint);
    assert_eq!(phone.call("GET /v1/status", code, "").0, 401, "a code is no token");
    owner.text("access revoke withdrawn").unwrap();
    assert_eq!([&replaced, &withdrawn].map(|it| phone.redeem(it)), [Err(401), Err(401)]);

    let rivals = std::thread::scope(|scope| {
        [(); 8].map(|()| scope.spawn(|| phone.redeem(&pairing))).map(|it| it.join().unwrap())
    });
    assert_eq!(rivals.iter().filter(|it| **it == Err(401)).count(), 7, "{rivals:?}");
    let token = rivals.into_iter().flatten().next().unwrap();
    assert_eq!(
        owner.text("access list").unwrap().split_whitespace().collect::<String>(),
        "phoneread"
    );
    assert!(owner.text("pair phone").unwrap_err().contains("revoke it first"));

    let again = Phone::of(&mut owner, &[HOST], None);
    assert_eq!(again.fingerprint, phone.fingerprint);
    assert_eq!(again.redeem(&unused), Err(401));
    let (tokens, _) = owner.holdings();
    let balance =
        crate::programs::eventually(|| match again.call("GET /v1/wallet/balance", &token, "") {
            (200, balance) => Ok(serde_json::from_str::<Value>(&balance).unwrap()),
            (_, refusal) => Err(refusal),
        });
    assert_eq!(balance["tokens"]["total"], tokens.to_string());

    let events = again.follow_events(&token);
    owner.text("access revoke phone").unwrap();
    until_closed(events);
    assert_eq!(again.call("GET /v1/status", &token, "").0, 401);

    let pairing: Pairing = owner.run("pair phone");
    std::fs::remove_file(owner.folder().join(TOKEN_FILE)).unwrap();
    owner.text("status").unwrap();
    assert_eq!(again.redeem(&pairing), Err(401), "a new API token ends every code");
}

#[test]
fn without_a_scoped_token_every_route_gives_the_same_refusal() {
    let floor = Floor::new();
    let [mut owner] = floor.traders(["owner"]);
    let phone = Phone::of(&mut owner, &[HOST, "[::1]"], None);
    let owners = read_token(&owner.folder()).unwrap();
    let refusal = phone.call("GET /nowhere", "none", "");
    assert_eq!(refusal.0, 401);
    let description: Value = owner.get("/v1/openapi.json").unwrap();
    let described = description["paths"].as_object().unwrap().iter().flat_map(|(path, methods)| {
        let methods = methods.as_object().unwrap().keys();
        methods.map(|method| format!("{} {}", method.to_uppercase(), path.replace("{id}", "1")))
    });
    let others = ["GET /metrics", "GET /monitor", "GET /v1/openapi.json", "GET /v1/pair"];
    for line in described.chain(others.map(String::from)) {
        for token in ["none", &owners] {
            assert_eq!(phone.call(&line, token, ""), refusal, "{line}");
        }
    }

    let terms = "trade --buy-at-most 0.000009 --daily-fees 0.001";
    let token = phone.redeem(&owner.run(&format!("pair phone {terms}"))).unwrap();
    let link = owner.text("page").unwrap();
    let code = json!({"code": link.trim().split_once("#code=").unwrap().1}).to_string();
    for (line, body) in [
        ("POST /v1/session", &*code),
        ("GET /v1/wallet/backup", ""),
        ("POST /v1/wallet/words", ""),
        ("POST /v1/wallet/unlock", ""),
        ("POST /v1/wallet/send", ""),
        ("POST /v1/tokens", ""),
        ("POST /v1/tokens/pair", ""),
    ] {
        let (status, reply) = phone.call(line, &token, body);
        assert!(status == 403 && reply.contains("not_allowed"), "{line}: {reply}");
    }
    assert_eq!(phone.ask("POST /v1/pair", &format!("Host: {HOST}\r\n"), &code).0, 401);

    for (headers, code) in [
        ("Host: NODE.test:8443\r\nOrigin: https://NODE.test:8443\r\n", None),
        ("Host: [::1]:1\r\n", None),
        ("", Some("bad_host")),
        ("Host: localhost\r\n", Some("bad_host")),
        ("Host: node.test.example.org\r\n", Some("bad_host")),
        ("Host: node.test\r\nOrigin: http://node.test\r\n", Some("bad_origin")),
        ("Host: node.test\r\nOrigin: https://node.test:8443\r\n", Some("bad_origin")),
        ("Host: node.test\r\nOrigin: null\r\n", Some("bad_origin")),
    ] {
        for line in ["GET /", "GET /page/main.js", "GET /v1/status"] {
            let headers = format!("{headers}Authorization: Bearer {token}\r\n");
            let (status, reply) = phone.ask(line, &headers, "");
            let is_right = code.map_or(status == 200, |code| status == 403 && reply.contains(code));
            assert!(is_right, "{line} {headers}: {status}");
        }
    }
}

#[test]
fn strangers_are_hung_up_on_and_keep_nobody_out() {
    let floor = Floor::new();
    let [mut owner] = floor.traders(["owner"]);
    let phone = Phone::of(&mut owner, &[HOST], None);
    let token = owner.token("read phone");
    let events = phone.follow_events(&token);
    let crowd = Vec::from_iter((0..200).map(|_| phone.socket()));
    assert_eq!(phone.call("GET /v1/status", &token, "").0, 200);
    owner.holdings();

    let (silent, mut plain) = (phone.socket(), phone.socket());
    plain.write_all(format!("GET / HTTP/1.1\r\nHost: {HOST}\r\n\r\n").as_bytes()).unwrap();
    let headless = phone.send("GET / HTTP/1.1\r\n");
    let bodiless =
        phone.send(&format!("POST /v1/pair HTTP/1.1\r\nHost: {HOST}\r\nContent-Length: 9\r\n\r\n"));
    assert!(!until_closed(plain).contains("HTTP"));
    crowd.into_iter().chain([silent]).for_each(|it| assert_eq!(until_closed(it), ""));
    assert_eq!(until_closed(headless), "");
    assert!(until_closed(bodiless).starts_with("HTTP/1.1 408"));

    owner.text("access revoke phone").unwrap();
    assert!(until_closed(events).ends_with("\r\n0\r\n\r\n"), "the stream has lasted to its end");
}

#[test]
fn the_certificate_is_the_owners_or_a_private_one_that_follows_the_hosts() {
    let floor = Floor::new();
    let mut owner = floor.newcomer("owner");
    let (folder, mut seen) = (owner.folder(), Vec::new());
    write_certificate(&folder, "mine");
    for (hosts, files) in [
        (&[HOST][..], None),
        (&[HOST, "192.0.2.1"], None),
        (&[HOST], Some(("mine.pem", "mine.key"))),
    ] {
        let phone = Phone::of(&mut owner, hosts, files);
        assert_eq!(phone.call("GET /", "", "").0, 200);
        assert!(!seen.contains(&phone.fingerprint));
        seen.push(phone.fingerprint);
    }
    #[cfg(unix)]
    {
        use std::os::unix::fs::MetadataExt;
        assert_eq!(folder.join("self-signed.key").metadata().unwrap().mode() & 0o077, 0);
    }
    std::fs::write(folder.join("self-signed.key"), "damaged").unwrap();
    assert_eq!(Phone::of(&mut owner, &[HOST], None).call("GET /", "", "").0, 200);
}

#[test]
fn bad_settings_stop_the_start_and_name_the_cause() {
    let floor = Floor::new();
    let mut owner = floor.newcomer("owner");
    owner.stop();
    ["mine", "other"].into_iter().for_each(|name| write_certificate(&owner.folder(), name));
    let taken = std::net::TcpListener::bind("127.0.0.1:0").unwrap();
    let taken = taken.local_addr().unwrap().to_string();
    let with = |files| format!("127.0.0.1:0 --tls-hosts {HOST} {files}");
    for (flags, cause) in [
        ("0.0.0.0:0".into(), "give `tls_hosts` the names"),
        ("127.0.0.1:0 --tls-hosts a.test,b.test:7414".into(), "\"b.test:7414\" in `tls_hosts`"),
        ("127.0.0.1:0 --tls-hosts *.test".into(), "no scheme, port or wildcard"),
        (taken, "cannot listen for the API over TLS on 127.0.0.1"),
        (with("--tls-cert mine.pem"), "go together"),
        (with("--tls-cert none.pem --tls-key mine.key"), "cannot read none.pem"),
        (with("--tls-cert mine.key --tls-key mine.key"), "mine.key holds no certificate"),
        (with("--tls-cert mine.pem --tls-key mine.pem"), "mine.pem holds no unencrypted private"),
        (with("--tls-cert mine.pem --tls-key other.key"), "other.key is not the key of"),
        ("127.0.0.1:0 --tls-cert mine.pem --tls-key mine.key".into(), "is not for 127.0.0.1"),
    ] {
        let said = owner.text(&format!("node --api 127.0.0.1:0 --tls-api {flags}")).unwrap_err();
        assert!(said.contains(cause), "{flags}: {said}");
    }
}
