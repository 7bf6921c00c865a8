//! Stands between a running provider and its full node. It can make calls fail, and move the
//! provider between an honest full node and one that accepts invalid blocks.

use std::io;
use std::net::{Ipv4Addr, SocketAddr};
use std::sync::{Arc, Mutex, PoisonError};

use kestrel_scenario::{RpcCall, RpcFailure, RpcFault};
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::{TcpListener, TcpStream};
use tokio::sync::watch;

const METHODS: [(&str, RpcCall); 3] = [
    ("\"getblock\"", RpcCall::Block),
    ("\"getblockheader\"", RpcCall::Header),
    ("\"waitforblockheight\"", RpcCall::Tip),
];

type Fault = Arc<Mutex<Option<RpcFault>>>;

pub struct Switchboard {
    /// What the provider takes for its full node.
    pub address: SocketAddr,
    lying: watch::Sender<bool>,
    fault: Fault,
}

impl Switchboard {
    pub fn open(honest: SocketAddr, lying: SocketAddr) -> io::Result<Self> {
        let runtime = tokio::runtime::Builder::new_current_thread().enable_io().build()?;
        let listener = runtime.block_on(TcpListener::bind((Ipv4Addr::LOCALHOST, 0)))?;
        let (address, fault) = (listener.local_addr()?, Fault::default());
        let board = Self { address, lying: watch::Sender::new(false), fault: fault.clone() };
        let switch = board.lying.clone();
        std::thread::spawn(move || {
            runtime.block_on(async {
                while let Ok((caller, _)) = listener.accept().await {
                    let (mut switch, fault) = (switch.subscribe(), fault.clone());
                    let target = if *switch.borrow_and_update() { lying } else { honest };
                    tokio::spawn(async move {
                        tokio::select! {
                            _ = connect(caller, target, fault) => {}
                            _ = switch.changed() => {}
                        }
                    });
                }
            })
        });
        Ok(board)
    }

    /// A change breaks the open connections, as the restart of a full node would.
    pub fn set_lying(&self, lying: bool) {
        self.lying.send_if_modified(|old| std::mem::replace(old, lying) != lying);
    }

    pub fn fail(&self, fault: RpcFault) {
        *self.fault.lock().unwrap_or_else(PoisonError::into_inner) = Some(fault);
    }
}

/// Passes calls and replies on until either side hangs up, or a call is due to fail.
async fn connect(mut caller: TcpStream, target: SocketAddr, fault: Fault) -> io::Result<()> {
    let mut callee = TcpStream::connect(target).await?;
    caller.set_nodelay(true)?;
    callee.set_nodelay(true)?;
    let ((mut calls, mut to_caller), (mut replies, mut to_callee)) =
        (caller.split(), callee.split());
    let pass_calls = async {
        let mut bytes = Vec::with_capacity(1 << 16);
        while calls.read_buf(&mut bytes).await? > 0 {
            if let Some(failure) = failure_of(&bytes, &fault) {
                return Ok(Some(failure));
            }
            to_callee.write_all(&bytes).await?;
            bytes.clear();
        }
        io::Result::Ok(None)
    };
    let failure = tokio::select! {
        failure = pass_calls => failure?,
        _ = tokio::io::copy(&mut replies, &mut to_caller) => None,
    };
    let (status, body) = match failure {
        None => return Ok(()),
        Some(RpcFailure::Busy) => (503, "Work queue depth exceeded"),
        Some(RpcFailure::Refused) => {
            (500, r#"{"result":null,"error":{"code":-1,"message":"Not available"},"id":0}"#)
        }
    };
    let head = format!("HTTP/1.1 {status} \r\nconnection: close\r\ncontent-length: {}", body.len());
    to_caller.write_all(format!("{head}\r\n\r\n{body}").as_bytes()).await
}

/// A provider writes a call's body at once, so one read holds its method whole.
fn failure_of(bytes: &[u8], fault: &Fault) -> Option<RpcFailure> {
    let mut fault = fault.lock().unwrap_or_else(PoisonError::into_inner);
    let (fault, text) = (fault.as_mut()?, String::from_utf8_lossy(bytes));
    fault.strike(METHODS.iter().find(|(method, _)| text.contains(method))?.1)
}

#[cfg(test)]
mod tests {
    use std::io::{Read, Write};

    use super::*;

    #[test]
    fn only_the_named_calls_fail_and_only_so_many_times() {
        let full_node = std::net::TcpListener::bind((Ipv4Addr::LOCALHOST, 0)).unwrap();
        let address = full_node.local_addr().unwrap();
        std::thread::spawn(move || {
            for mut caller in full_node.incoming().flatten() {
                if caller.read(&mut [0; 64]).is_ok_and(|count| count > 0) {
                    caller.write_all(b"HTTP/1.1 200").unwrap();
                }
            }
        });
        let board = Switchboard::open(address, address).unwrap();
        board.fail(RpcFault { calls: 2, of: RpcCall::Block, how: RpcFailure::Busy });
        let status = |method: &str| {
            let mut call = std::net::TcpStream::connect(board.address).unwrap();
            call.write_all(format!("{{\"method\":\"{method}\"}}").as_bytes()).unwrap();
            std::io::read_to_string(call).unwrap()[9..12].to_owned()
        };
        let statuses = ["getblock", "getblockheader", "getblock", "getblock"].map(status);
        assert_eq!(statuses, ["503", "200", "503", "200"]);
    }
}
