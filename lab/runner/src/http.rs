//! Just enough HTTP/1.1 to call a node's API, on loopback or through a tunnel.
//!
//! The runner keeps a call open to each of thousands of nodes, on the cores that they use too. A
//! general client costs a task and several buffers for each; this costs a socket.

use std::net::SocketAddr;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use socket2::{SockRef, TcpKeepalive};
use tokio::io::AsyncWriteExt;
use tokio::net::TcpStream;

use crate::arrival;

const MAX_REPLY_BYTES: usize = 64 << 20;
/// A machine that loses power closes nothing, so a silent call to another machine is probed this often.
const PROBE: Duration = Duration::from_secs(1);

pub struct Response {
    pub status: u16,
    pub body: Vec<u8>,
    /// When its last byte reached this machine.
    pub arrived_unix_ms: u64,
}

pub struct Connection {
    address: SocketAddr,
    token: Option<String>,
    /// Absent while a call is under way, so that a cancelled call leaves no half-read reply.
    idle: Option<TcpStream>,
}

impl Connection {
    pub fn new(address: SocketAddr, token: Option<String>) -> Self {
        Self { address, token, idle: None }
    }

    pub async fn call(&mut self, method: &str, path: &str, json: &str) -> Result<Response> {
        self.call_once(method, path, None, json).await
    }

    /// The same, with an idempotency key.
    pub async fn call_once(
        &mut self,
        method: &str,
        path: &str,
        key: Option<&str>,
        json: &str,
    ) -> Result<Response> {
        let mut stream = match self.idle.take() {
            Some(stream) => stream,
            None => self.connect().await?,
        };
        let mut request = format!("{method} {path} HTTP/1.1\r\nhost: localhost\r\n");
        if let Some(token) = &self.token {
            request += &format!("authorization: Bearer {token}\r\n");
        }
        if let Some(key) = key {
            request += &format!("idempotency-key: {key}\r\n");
        }
        if method != "GET" {
            let len = json.len();
            request += &format!("content-type: application/json\r\ncontent-length: {len}\r\n");
        }
        stream.write_all((request + "\r\n" + json).as_bytes()).await?;

        let mut bytes = Vec::with_capacity(1024);
        loop {
            let arrived = arrival::read(&mut stream, &mut bytes).await?;
            let arrived_unix_ms = arrived.context("the node closed the connection")?;
            ensure!(bytes.len() <= MAX_REPLY_BYTES, "the reply is too long");
            if let Some((status, body)) = parse(&bytes)? {
                self.idle = Some(stream);
                return Ok(Response { status, body, arrived_unix_ms });
            }
        }
    }

    async fn connect(&self) -> Result<TcpStream> {
        let stream = TcpStream::connect(self.address).await?;
        arrival::note_arrivals(&stream);
        if !self.address.ip().is_loopback() {
            let probes = TcpKeepalive::new().with_time(PROBE).with_interval(PROBE);
            SockRef::from(&stream).set_tcp_keepalive(&probes)?;
        }
        Ok(stream)
    }
}

/// The status and the body, once the reply is whole.
fn parse(bytes: &[u8]) -> Result<Option<(u16, Vec<u8>)>> {
    let mut headers = [httparse::EMPTY_HEADER; 32];
    let mut head = httparse::Response::new(&mut headers);
    let httparse::Status::Complete(start) = head.parse(bytes)? else { return Ok(None) };
    let len: usize = (head.headers.iter())
        .find(|header| header.name.eq_ignore_ascii_case("content-length"))
        .and_then(|header| str::from_utf8(header.value).ok()?.parse().ok())
        .context("the reply gives no length")?;
    let status = head.code.context("the reply has no status")?;
    Ok(bytes[start..].get(..len).map(|body| (status, body.to_vec())))
}
