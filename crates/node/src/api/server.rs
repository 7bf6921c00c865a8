//! Serves the API's connections, within a fixed amount of memory.
//!
//! Any program on the machine can connect. When the table of connections is full, one that has never
//! sent the token makes room, so strangers can neither exhaust the node nor lock its owner out. Nor
//! can scoped tokens, since the one with the most connections makes room once they have their share.

use std::collections::VecDeque;

use axum::Router;
use axum::http::Request;
use axum::serve::Listener;
use hyper::body::Incoming;
use hyper::server::conn::http1;
use hyper::service::service_fn;
use hyper_util::rt::TokioIo;
use tokio::net::{TcpListener, TcpStream};
use tokio::task::JoinHandle;
use tower::ServiceExt;

use super::caller::{Caller, Shares};
use crate::limits::{API_CONNECTIONS, API_HEAD_BYTES, SCOPED_CONNECTIONS};

pub(super) async fn serve(mut listener: TcpListener, router: Router) {
    // This builds each route once, and not for every request.
    let router = router.with_state(());
    // Oldest first.
    let mut open: VecDeque<(Caller, JoinHandle<()>)> = VecDeque::new();
    loop {
        let (socket, _) = Listener::accept(&mut listener).await;
        let _ = socket.set_nodelay(true);
        open.retain(|(_, task)| !task.is_finished());
        if open.len() == API_CONNECTIONS {
            let leaver = makes_room(open.iter().map(|(caller, _)| caller));
            let Some((_, task)) = leaver.and_then(|place| open.remove(place)) else { continue };
            task.abort();
            // Its buffers are free only once it has ended.
            let _ = task.await;
        }
        let caller = Caller::default();
        open.push_back((caller.clone(), tokio::spawn(answer(socket, router.clone(), caller))));
    }
}

/// The owner's new connection is a stranger's until its first request, so it must not be the only one to go.
fn makes_room<'a>(mut callers: impl Iterator<Item = &'a Caller> + Clone) -> Option<usize> {
    match (Shares::of(callers.clone()), callers.position(Caller::is_stranger)) {
        (Some(shares), stranger) if shares.total > SCOPED_CONNECTIONS || stranger.is_none() => {
            Some(shares.first_of_largest)
        }
        (_, stranger) => stranger,
    }
}

async fn answer(socket: TcpStream, router: Router, caller: Caller) {
    let service = service_fn(|mut request: Request<Incoming>| {
        request.extensions_mut().insert(caller.clone());
        router.clone().oneshot(request)
    });
    let mut http = http1::Builder::new();
    let connection =
        http.max_buf_size(API_HEAD_BYTES).serve_connection(TokioIo::new(socket), service);
    caller.attend(connection, |it| it.graceful_shutdown()).await;
}
