//! The machine's connections, each a task on its thread.

use std::cell::RefCell;
use std::collections::HashMap;
use std::io;
use std::rc::Rc;
use std::sync::Arc;

use kestrel_network::Roster;
use kestrel_protocol::{Input, Message, PeerId, Target};
use tokio::io::{AsyncRead, AsyncWrite};
use tokio::net::TcpListener;
use tokio::sync::{Semaphore, mpsc};
use tokio::task::spawn_local;
use tokio::time::timeout;
use tokio_rustls::TlsAcceptor;

use super::Driver;
use super::engine::Engine;
use crate::SourceLink;
use crate::limits::{CALLER_FRAME_BYTES, HANDSHAKE_TIMEOUT};
use crate::net::link::{self, News, Outbox};
use crate::net::places::Places;
use crate::net::{self, Route};

enum Link {
    Socket(Rc<Outbox>),
    Source(mpsc::Sender<Message>),
}

pub struct Links {
    driver: Rc<Driver>,
    engine: Rc<Engine>,
    /// The roster that the machine's provider ids refer to.
    roster: Arc<Roster>,
    /// The connections that the machine knows of. Nothing more is heard from one that it has closed.
    open: RefCell<HashMap<PeerId, Link>>,
    caller_frames: Semaphore,
}

impl Links {
    pub fn new(driver: Rc<Driver>, engine: Rc<Engine>, roster: Arc<Roster>) -> Rc<Self> {
        let caller_frames = Semaphore::new(CALLER_FRAME_BYTES);
        Rc::new(Self { driver, engine, roster, open: RefCell::default(), caller_frames })
    }

    pub fn send(&self, peer: PeerId, message: Message, confirm: bool) {
        let metrics = &self.driver.handle.0.metrics;
        let queued = match self.open.borrow().get(&peer) {
            None => return,
            Some(Link::Socket(outbox)) => outbox.push(&message, confirm).is_some_and(|bytes| {
                metrics.messages_sent.inc();
                metrics.bytes_sent.inc_by(bytes as u64);
                true
            }),
            Some(Link::Source(source)) => {
                if confirm {
                    self.engine.input(Input::Flushed { peer });
                }
                source.try_send(message).is_ok()
            }
        };
        if !queued {
            self.lose(peer, &io::Error::other("it does not read what it is sent"));
        }
    }

    /// Returns whether the connection was open.
    pub fn close(&self, peer: PeerId) -> bool {
        let link = self.open.borrow_mut().remove(&peer);
        if let Some(Link::Socket(outbox)) = &link {
            outbox.close();
        }
        link.is_some()
    }

    fn lose(&self, peer: PeerId, cause: &io::Error) {
        if self.close(peer) {
            tracing::debug!(peer = peer.0, %cause, "connection ended");
            self.engine.input(Input::Closed { peer });
        }
    }

    fn hear(&self, peer: PeerId, input: Input) {
        if self.open.borrow().contains_key(&peer) {
            self.engine.input(input);
        }
    }

    fn add_socket(&self, peer: PeerId) -> Rc<Outbox> {
        let outbox = Rc::new(Outbox::default());
        self.open.borrow_mut().insert(peer, Link::Socket(outbox.clone()));
        outbox
    }

    pub fn dial(self: &Rc<Self>, peer: PeerId, target: Target) {
        let private = self.driver.handle.network().private_addresses;
        let route = match target {
            Target::Source => return self.dial_source(peer),
            Target::Relay(address) => Route { endpoints: vec![address.into()], pin: None, private },
            Target::Provider(id) => {
                let Some(listed) = self.roster.get(id) else {
                    return self.engine.input(Input::Closed { peer });
                };
                // The provider may have moved since the session began.
                let newest = self.driver.handle.roster();
                let provider = newest.find(&listed.key).unwrap_or(listed);
                Route {
                    endpoints: provider.addresses.clone(),
                    pin: Some(listed.key.0.to_bytes()),
                    private,
                }
            }
        };
        let (links, outbox) = (self.clone(), self.add_socket(peer));
        spawn_local(async move {
            // Boxed, so that an open connection does not keep the room that its handshake needed.
            let dialled = tokio::select! {
                dialled = Box::pin(net::dial(&*links.driver.transport, &route)) => dialled,
                () = outbox.closed() => return,
            };
            match dialled {
                Ok(stream) => {
                    links.hear(peer, Input::Connected { peer });
                    links.carry(peer, stream, &outbox, None).await;
                }
                Err(error) => {
                    links.driver.handle.0.metrics.failed_dials.inc();
                    links
                        .lose(peer, &io::Error::other(format!("cannot reach {target:?}: {error}")));
                }
            }
        });
    }

    fn dial_source(self: &Rc<Self>, peer: PeerId) {
        let (SourceLink { mut incoming, outgoing }, far) = SourceLink::pair();
        self.open.borrow_mut().insert(peer, Link::Source(outgoing));
        let (links, source) = (self.clone(), self.driver.source.clone());
        spawn_local(async move {
            if let Some(source) = source
                && source.send(far).await.is_ok()
                && let Some(message) = incoming.recv().await
            {
                links.hear(peer, Input::Connected { peer });
                links.hear(peer, Input::Received { peer, message });
                while let Some(message) = incoming.recv().await {
                    links.hear(peer, Input::Received { peer, message });
                }
            }
            links.lose(peer, &io::Error::other("the full node is not ready"));
        });
    }

    /// Accepts callers for ever, at most `most` at once.
    pub async fn accept(self: Rc<Self>, listener: Rc<TcpListener>, tls: TlsAcceptor, most: usize) {
        let places = Places::new(most);
        for peer in (0..).map(PeerId::accepted) {
            places.vacancy().await;
            let (socket, from) = net::accept(&listener).await;
            self.driver.handle.0.metrics.callers.inc();
            let Some(place) = places.take(from.ip()) else { continue };
            let Ok(stream) = self.driver.transport.accepted(socket) else { continue };
            let (links, handshake) =
                (self.clone(), Box::pin(timeout(HANDSHAKE_TIMEOUT, tls.accept(stream))));
            spawn_local(async move {
                let _place = place;
                let Ok(Ok(stream)) = handshake.await else { return };
                let outbox = links.add_socket(peer);
                links.hear(peer, Input::Accepted { peer, from });
                links.carry(peer, stream, &outbox, Some(&links.caller_frames)).await;
            });
        }
    }

    async fn carry(
        &self,
        peer: PeerId,
        stream: impl AsyncRead + AsyncWrite,
        outbox: &Outbox,
        budget: Option<&Semaphore>,
    ) {
        let metrics = &self.driver.handle.0.metrics;
        let tell = |news| match news {
            News::Received { message, bytes } => {
                metrics.messages_received.inc();
                metrics.bytes_received.inc_by(bytes as u64);
                self.hear(peer, Input::Received { peer, message });
            }
            News::Flushed => self.hear(peer, Input::Flushed { peer }),
        };
        if let Err(error) = link::run(stream, outbox, budget, tell).await {
            self.lose(peer, &error);
        }
    }
}
