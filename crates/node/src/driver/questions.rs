//! The short-lived sockets from which the machine sends its questions. Each has a task.

use std::cell::RefCell;
use std::collections::BTreeMap;
use std::future::poll_fn;
use std::net::SocketAddr;
use std::pin::pin;
use std::rc::Rc;

use bytes::Bytes;
use futures_util::StreamExt;
use futures_util::stream::FuturesUnordered;
use kestrel_protocol::limits::SAME_INSTANT;
use kestrel_protocol::{Input, Listed, SocketId};
use tokio::sync::mpsc;
use tokio::task::spawn_local;
use tokio::time::timeout;

use super::Driver;
use super::engine::Engine;
use super::ports::Ports;
use crate::net::bind_udp;
use crate::net::dial::Route;
use crate::net::udp::Udp;
use crate::{Batch, Datagrams};

pub struct Outgoing {
    pub to: Listed,
    pub route: Route,
    pub turn: u8,
    pub bytes: Vec<u8>,
}

pub struct Questions {
    driver: Rc<Driver>,
    ports: Rc<Ports>,
    engine: Rc<Engine>,
    /// The machine bounds its sockets, and what it sends from each.
    open: RefCell<BTreeMap<SocketId, mpsc::UnboundedSender<Outgoing>>>,
    /// Where each host has last answered.
    favourites: RefCell<BTreeMap<Listed, SocketAddr>>,
}

impl Questions {
    pub fn new(driver: Rc<Driver>, ports: Rc<Ports>, engine: Rc<Engine>) -> Rc<Self> {
        let (open, favourites) = Default::default();
        Rc::new(Self { driver, ports, engine, open, favourites })
    }

    pub fn send(self: &Rc<Self>, id: SocketId, outgoing: Outgoing) {
        let mut open = self.open.borrow_mut();
        let queue = open.entry(id).or_insert_with(|| {
            let (queue, queued) = mpsc::unbounded_channel();
            spawn_local(self.clone().serve(id, queued));
            queue
        });
        let _ = queue.send(outgoing);
    }

    /// What is queued still leaves, unless it must wait for a name server.
    pub fn close(&self, id: SocketId) {
        self.open.borrow_mut().remove(&id);
    }

    /// The machine has checked an answer from this address.
    pub fn note_replied(&self, host: Listed, from: SocketAddr) {
        self.favourites.borrow_mut().insert(host, from);
        self.ports.dialler.note_datagram();
        if let Listed::Provider(_) = host {
            self.ports.note_provider(from);
        }
    }

    fn bind(&self) -> Option<Box<dyn Datagrams>> {
        let socket = bind_udp((self.ports.udp_ip?, 0).into())?;
        self.driver.transport.datagrams(Udp::new(socket).ok()?)
    }

    async fn serve(self: Rc<Self>, id: SocketId, mut queued: mpsc::UnboundedReceiver<Outgoing>) {
        let lose = |to| self.engine.input(Input::HeldUp { socket: id, to, is_lost: true });
        let Some(mut socket) = self.bind() else {
            while let Some(outgoing) = queued.recv().await {
                lose(outgoing.to);
            }
            return;
        };
        let (mut known, mut finding) = (BTreeMap::<_, Vec<_>>::new(), FuturesUnordered::new());
        loop {
            let (outgoing, found): (Outgoing, Vec<_>) = tokio::select! {
                biased;
                Some(found) = finding.next() => found,
                outgoing = queued.recv() => match outgoing {
                    None => return,
                    Some(outgoing) if known.contains_key(&outgoing.to) => (outgoing, Vec::new()),
                    Some(outgoing) => {
                        finding.push(self.find_addresses(id, outgoing));
                        continue;
                    }
                },
                // An error is anyone's to forge, so it means nothing.
                received = poll_fn(|cx| socket.poll_receive(cx).map_ok(to_owned)) => {
                    let is_asked = |(from, _): &(_, _)| known.values().flatten().any(|it| it == from);
                    if let Some((from, datagrams)) = received.ok().filter(is_asked) {
                        for bytes in datagrams {
                            self.engine.input(Input::Datagram { socket: id, from, bytes });
                        }
                    }
                    continue;
                }
            };
            if !found.is_empty() {
                known.entry(outgoing.to).or_insert(found);
            }
            let addresses = known.get(&outgoing.to).map_or(&[][..], Vec::as_slice);
            if !send(&mut *socket, addresses, &outgoing).await {
                lose(outgoing.to);
            }
        }
    }

    async fn find_addresses(
        &self,
        id: SocketId,
        outgoing: Outgoing,
    ) -> (Outgoing, Vec<SocketAddr>) {
        let mut addresses = {
            let mut finding = pin!(self.ports.dialler.addresses(&outgoing.route));
            match timeout(SAME_INSTANT, &mut finding).await {
                Ok(addresses) => addresses,
                Err(_) => {
                    self.engine.input(Input::HeldUp {
                        socket: id,
                        to: outgoing.to,
                        is_lost: false,
                    });
                    finding.await
                }
            }
        };
        let favourite = self.favourites.borrow().get(&outgoing.to).copied();
        addresses.sort_by_key(|address| Some(*address) != favourite);
        (outgoing, addresses)
    }
}

fn to_owned(batch: Batch) -> (SocketAddr, Vec<Bytes>) {
    (batch.remote, batch.datagrams().map(Bytes::copy_from_slice).collect())
}

/// Sends to the turn's address, or to the next that has a route. Returns whether there was one.
async fn send(socket: &mut dyn Datagrams, addresses: &[SocketAddr], outgoing: &Outgoing) -> bool {
    let in_turn = addresses.iter().cycle().skip(outgoing.turn.into()).take(addresses.len());
    for &remote in in_turn {
        let batch =
            Batch { remote, local: None, bytes: &outgoing.bytes, stride: outgoing.bytes.len() };
        if poll_fn(|cx| socket.poll_send(cx, batch)).await.is_ok() {
            return true;
        }
    }
    false
}
