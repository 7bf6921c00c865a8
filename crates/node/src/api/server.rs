//! Serves the API's connections, within a fixed amount of memory.
//!
//! Any program on the machine can connect. When the table of connections is full, one that has never
//! sent the token makes room, so strangers can neither exhaust the node nor lock its owner out.

use std::collections::VecDeque;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};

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

use crate::limits::{API_CONNECTIONS, API_HEAD_BYTES};

/// The other end of a connection. Each request carries it as an extension.
#[derive(Clone, Default)]
pub(super) struct Caller {
    has_token: Arc<AtomicBool>,
}

impl Caller {
    pub fn trust(&self) {
        self.has_token.store(true, Ordering::Relaxed);
    }

    fn is_stranger(&self) -> bool {
        !self.has_token.load(Ordering::Relaxed)
    }
}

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
            let stranger = open.iter().position(|(caller, _)| caller.is_stranger());
            let Some((_, task)) = stranger.and_then(|place| open.remove(place)) else { continue };
            task.abort();
            // Its buffers are free only once it has ended.
            let _ = task.await;
        }
        let caller = Caller::default();
        open.push_back((caller.clone(), tokio::spawn(answer(socket, router.clone(), caller))));
    }
}

async fn answer(socket: TcpStream, router: Router, caller: Caller) {
    let service = service_fn(|mut request: Request<Incoming>| {
        request.extensions_mut().insert(caller.clone());
        router.clone().oneshot(request)
    });
    let mut http = http1::Builder::new();
    let _ = http.max_buf_size(API_HEAD_BYTES).serve_connection(TokioIo::new(socket), service).await;
}
