//! Serves the TLS address's connections. Anyone on the network can make one, so strangers get a bounded
//! number, a bounded time in each, and a bounded share of the thread.

use std::convert::Infallible;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use axum::body::Body;
use axum::http::Request;
use hyper::body::Incoming;
use hyper::server::conn::http1;
use hyper::service::service_fn;
use hyper_util::rt::{TokioIo, TokioTimer};
use tokio::net::{TcpListener, TcpStream};
use tokio::sync::Mutex;
use tokio::task::JoinHandle;
use tokio::time::{Instant, sleep_until, timeout};
use tokio_rustls::TlsAcceptor;

use super::gate::Gate;
use super::table::Table;
use crate::api::caller::Caller;
use crate::limits::{API_HEAD_BYTES, TLS_ACCEPT_GAP, TLS_BURST, TLS_PATIENCE, TLS_STRANGER_GAP};

/// Gives turns in order, a gap apart on average. A caller that leaves the line costs the others nothing.
struct Pace {
    gap: Duration,
    next: Mutex<Instant>,
}

impl Pace {
    fn new(gap: Duration) -> Self {
        Self { gap, next: Instant::now().into() }
    }

    async fn turn(&self) {
        let mut next = self.next.lock().await;
        let now = Instant::now();
        if *next > now {
            sleep_until(*next).await;
        }
        *next = (*next).max(now.checked_sub(TLS_BURST).unwrap_or(now)) + self.gap;
    }
}

pub async fn serve(listener: TcpListener, acceptor: TlsAcceptor, gate: Arc<Gate>) {
    let (accepts, strangers) = (Pace::new(TLS_ACCEPT_GAP), Arc::new(Pace::new(TLS_STRANGER_GAP)));
    let mut table = Table::<JoinHandle<_>>::new();
    loop {
        accepts.turn().await;
        let (socket, from) = crate::net::accept(&listener).await;
        table.retain(|task| !task.is_finished());
        if let Some(task) = table.make_room(from.ip()) {
            task.abort();
            // Its buffers are free only once it has ended.
            let _ = task.await;
        }
        table.admit(from.ip(), |is_known, caller| {
            let (acceptor, gate, strangers) = (acceptor.clone(), gate.clone(), strangers.clone());
            tokio::spawn(answer(socket, acceptor, gate, strangers, is_known, caller))
        });
    }
}

async fn answer(
    socket: TcpStream,
    acceptor: TlsAcceptor,
    gate: Arc<Gate>,
    strangers: Arc<Pace>,
    is_known: Arc<AtomicBool>,
    caller: Caller,
) -> Option<()> {
    let _ = socket.set_nodelay(true);
    let handshake = async {
        socket.peek(&mut [0]).await.ok().filter(|&bytes| bytes > 0)?;
        strangers.turn().await;
        acceptor.accept(socket).await.ok()
    };
    let stream = timeout(TLS_PATIENCE, handshake).await.ok()??;
    let service = service_fn(|request: Request<Incoming>| async {
        let has_token = gate.knows_token(request.headers());
        is_known.store(has_token, Ordering::Relaxed);
        if !has_token {
            strangers.turn().await;
        }
        let mut request = request.map(Body::new);
        request.extensions_mut().insert(caller.clone());
        Ok::<_, Infallible>(gate.answer(request).await)
    });
    let mut http = http1::Builder::new();
    http.timer(TokioTimer::new()).header_read_timeout(TLS_PATIENCE).max_buf_size(API_HEAD_BYTES);
    let connection = http.serve_connection(TokioIo::new(stream), service);
    caller.attend(connection, |it| it.graceful_shutdown()).await;
    Some(())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test(start_paused = true)]
    async fn after_a_burst_turns_come_a_gap_apart() {
        let pace = Pace::new(TLS_BURST / 10);
        tokio::time::sleep(100 * TLS_BURST).await;
        let start = Instant::now();
        for (turns, elapsed) in [(11, Duration::ZERO), (30, 3 * TLS_BURST)] {
            for _ in 0..turns {
                pace.turn().await;
            }
            assert_eq!(start.elapsed(), elapsed);
        }
    }
}
