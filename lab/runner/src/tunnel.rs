//! Lets machine 0 call the wallets of traders on other machines.
//!
//! A trader's program and its record then outlive the power of the node's machine, so the checker
//! knows all that the wallet ever acknowledged. A node's API listens on loopback alone, so the
//! runner beside it passes the calls on, as `ssh -L` would for a real trader.

use std::io;
use std::net::SocketAddr;

use anyhow::{Context, Result};
use kestrel_node::folder::TOKEN_FILE;
use kestrel_scenario::Host;
use tokio::net::{TcpListener, TcpStream};
use tokio::task::JoinSet;

use crate::layout::Layout;
use crate::product;
use crate::stage::Stage;

/// Opens one for each trader of this machine whose desk is on another. Its node must not run yet.
/// They close when the result is dropped.
pub async fn open_all(stage: &Stage) -> Result<JoinSet<()>> {
    let mut tunnels = JoinSet::new();
    for node in stage.layout.my_nodes() {
        let Some(entrance) = stage.layout.tunnel_address(node) else { break };
        let host = Host::Node(node);
        kestrel_network::write_private(
            &stage.folder(host).join(TOKEN_FILE),
            &product::api_token(stage.seed, node),
            true,
        )?;
        let listener = TcpListener::bind(Layout::listen_address(entrance)).await;
        let listener = listener.with_context(|| format!("cannot listen on {entrance}"))?;
        let api = stage.layout.api_address(host);
        tunnels.spawn(async move {
            while let Ok((caller, _)) = listener.accept().await {
                tokio::spawn(forward(caller, api));
            }
        });
    }
    Ok(tunnels)
}

/// Joins a caller to `target` until either hangs up.
async fn forward(mut caller: TcpStream, target: SocketAddr) -> io::Result<()> {
    let mut callee = TcpStream::connect(target).await?;
    caller.set_nodelay(true)?;
    callee.set_nodelay(true)?;
    tokio::io::copy_bidirectional(&mut caller, &mut callee).await.map(drop)
}
