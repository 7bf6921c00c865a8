//! Moves a running provider between an honest full node and one that accepts invalid blocks.

use std::io;
use std::net::{Ipv4Addr, SocketAddr};

use tokio::net::TcpListener;
use tokio::sync::watch;

use crate::tunnel::forward;

pub struct Switchboard {
    /// What the provider takes for its full node.
    pub address: SocketAddr,
    lying: watch::Sender<bool>,
}

impl Switchboard {
    pub fn open(honest: SocketAddr, lying: SocketAddr) -> io::Result<Self> {
        let runtime = tokio::runtime::Builder::new_current_thread().enable_io().build()?;
        let listener = runtime.block_on(TcpListener::bind((Ipv4Addr::LOCALHOST, 0)))?;
        let board = Self { address: listener.local_addr()?, lying: watch::Sender::new(false) };
        let switch = board.lying.clone();
        std::thread::spawn(move || {
            runtime.block_on(async {
                while let Ok((caller, _)) = listener.accept().await {
                    let mut switch = switch.subscribe();
                    let target = if *switch.borrow_and_update() { lying } else { honest };
                    tokio::spawn(async move {
                        tokio::select! {
                            _ = forward(caller, target) => {}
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
}
