//! Values of options, read as people type and paste them.

use std::net::SocketAddr;
use std::path::{Path, PathBuf};

use anyhow::{Context as _, Result, ensure};
use clap::builder::{PathBufValueParser, TypedValueParser};

/// `IP:PORT`, also with `localhost` for the IP, or as the URL that a node logs.
pub fn socket_address(text: &str) -> Result<SocketAddr> {
    let text = text.trim().to_ascii_lowercase();
    let text = text.trim_start_matches("http://").trim_end_matches('/');
    let address = match text.strip_prefix("localhost:") {
        Some(port) => format!("127.0.0.1:{port}").parse(),
        None => text.parse(),
    };
    address.ok().context("write an IP address and a port, such as 127.0.0.1:7412")
}

/// A name other than `localhost` is refused, since looking it up would go round the proxy.
pub fn proxy(text: &str) -> Result<SocketAddr> {
    let text = text.trim().to_ascii_lowercase();
    let address = match text.split_once("://") {
        Some(("socks5" | "socks5h", address)) => socket_address(address).ok(),
        Some(_) => None,
        None => socket_address(&text).ok(),
    };
    address.filter(|address| address.port() != 0).context(
        "write the IP address and port of a SOCKS5 proxy that needs no password, such as 127.0.0.1:9050",
    )
}

/// A path that may start with `~`, which shells leave alone in `--option=~/x` and within quotes.
pub fn path() -> impl TypedValueParser<Value = PathBuf> {
    PathBufValueParser::new()
        .map(|path| under_home(&path).filter(|_| !path.exists()).unwrap_or(path))
}

/// What `path` means if it starts with `~`.
pub fn under_home(path: &Path) -> Option<PathBuf> {
    Some(std::env::home_dir()?.join(path.strip_prefix("~").ok()?))
}

/// It travels as an HTTP header.
pub fn idempotency_key(text: &str) -> Result<String> {
    let text = kestrel_wallet::PreviewKey::canonical(text)?;
    let fits = |byte: u8| byte.is_ascii_graphic() || b" \t".contains(&byte);
    ensure!(text.bytes().all(fits), "a key is one line of ASCII text");
    Ok(text)
}

pub fn mark(text: &str) -> Result<u8> {
    let text = text.trim().to_ascii_lowercase();
    let mark = u8::from_str_radix(text.trim_start_matches("0x"), 16);
    mark.ok().context("a mark is one byte in hex, such as 4b")
}
