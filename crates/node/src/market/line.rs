//! A taker's calls to one maker, through the hosts that its sheet names.

use bytes::Bytes;
use kestrel_market::message::{Call, Refusal, Reply, Request, encode};
use kestrel_market::{Host, Route, Stall};
use kestrel_protocol::{Callee, Service};
use tokio::task::JoinSet;
use tokio::time::{sleep, timeout};

use super::channel::Exchange;
use crate::Handle;
use crate::limits::{MAKER_TIMEOUT, MAKER_WAITS, NEXT_ROUTE_AFTER};

pub struct Line {
    handle: Handle,
    key: [u8; 32],
    /// The one that last brought a reply is first.
    routes: Vec<Route>,
}

impl Line {
    pub fn new(handle: Handle, stall: &Stall) -> Self {
        Self { handle, key: stall.key, routes: stall.routes.clone() }
    }

    /// Asks again while the maker says to wait. `request` is told which try is the last.
    pub async fn call(&mut self, request: impl Fn(bool) -> Request) -> Option<Reply> {
        for pause in MAKER_WAITS {
            match self.call_once(&request(false)).await? {
                Reply::Refused(Refusal::Wait) => sleep(pause).await,
                reply => return Some(reply),
            }
        }
        self.call_once(&request(true)).await
    }

    /// The reply by the first route that brings one. A slow route does not hold up the next.
    async fn call_once(&mut self, request: &Request) -> Option<Reply> {
        let (mut routes, mut calls) = (self.routes.clone().into_iter().enumerate(), JoinSet::new());
        loop {
            if let Some((index, Route { host, slot })) = routes.next() {
                let (exchange, sealed) = Exchange::begin(&self.key, request)?;
                let answer =
                    ask(self.handle.clone(), host, encode(&Call::Forward(slot, sealed)).into());
                calls.spawn(async move { Some((index, exchange.end(&answer.await?)?)) });
            }
            match timeout(NEXT_ROUTE_AFTER, calls.join_next()).await {
                Ok(Some(Ok(Some((index, reply))))) => {
                    self.routes.swap(0, index);
                    return Some(reply);
                }
                Ok(None) => return None,
                _ => {}
            }
        }
    }
}

async fn ask(handle: Handle, host: Host, body: Bytes) -> Option<Bytes> {
    // The machine refuses an address that points at this node's own machine or network.
    let callee = match host {
        Host::Provider(id) => Callee::Provider(id),
        Host::Relay(address) => Callee::Relay(address),
    };
    timeout(MAKER_TIMEOUT, handle.ask(callee, Service::Market, body)).await.ok()?
}
