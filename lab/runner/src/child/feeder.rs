//! Carries the news of a provider's own full node over the provider's line.

use std::future::poll_fn;
use std::io;
use std::net::SocketAddr;

use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::tcp::{ReadHalf, WriteHalf};
use tokio::net::{TcpListener, TcpStream};

use crate::line::{Crossing, Front, Way};

/// About what a sender puts out before it hears of any loss, in hex.
const TURN_BYTES: usize = 32 * 1024;

/// Passes the calls that come to `entrance` on to a miner's full node.
pub fn open(entrance: SocketAddr, miner: SocketAddr, front: Front) -> io::Result<()> {
    let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build()?;
    let listener = runtime.block_on(TcpListener::bind(entrance))?;
    std::thread::spawn(move || {
        runtime.block_on(async {
            while let Ok((caller, _)) = listener.accept().await {
                tokio::spawn(connect(caller, miner, front.clone()));
            }
        })
    });
    Ok(())
}

async fn connect(mut caller: TcpStream, miner: SocketAddr, front: Front) -> io::Result<()> {
    let mut callee = TcpStream::connect(miner).await?;
    caller.set_nodelay(true)?;
    callee.set_nodelay(true)?;
    let ((calls, to_caller), (replies, to_callee)) = (caller.split(), callee.split());
    let crossing = |way| Crossing::new(front.clone(), way, true, 0);
    tokio::select! {
        result = carry(calls, to_callee, crossing(Way::Out)) => result,
        result = carry(replies, to_caller, crossing(Way::In)) => result,
    }
}

async fn carry(
    mut from: ReadHalf<'_>,
    mut to: WriteHalf<'_>,
    mut crossing: Crossing,
) -> io::Result<()> {
    let mut turn = vec![0; TURN_BYTES];
    while let len @ 1.. = from.read(&mut turn).await? {
        // The lab's full nodes talk in hex, and real ones don't.
        let bytes = len.div_ceil(2);
        poll_fn(|cx| crossing.poll_clear(cx, bytes)).await;
        crossing.take(bytes);
        to.write_all(&turn[..len]).await?;
    }
    Ok(())
}
