//! The machine's connections. A task makes each one, and the driver's turns carry it from then on.

use std::cell::{Cell, RefCell};
use std::collections::BTreeMap;
use std::io;
use std::rc::Rc;
use std::sync::Arc;

use kestrel_network::Roster;
use kestrel_protocol::{Input, Message, PeerId, Target};
use tokio::net::TcpListener;
use tokio::sync::{Semaphore, mpsc};
use tokio::task::{AbortHandle, spawn_local};
use tokio::time::{Instant, timeout};
use tokio_rustls::TlsAcceptor;

use super::bells::Bells;
use super::engine::Engine;
use super::socket::{Socket, Stream};
use super::{Cause, Driver};
use crate::SourceLink;
use crate::limits::{CALLER_FRAME_BYTES, HANDSHAKE_TIMEOUT, PULSE};
use crate::net::link::Inbox;
use crate::net::places::{Place, Places};
use crate::net::{self, Route};

enum Link {
    Dialling(AbortHandle),
    Socket(Box<Socket>),
    Source(mpsc::Sender<Message>),
}

pub struct Links {
    driver: Rc<Driver>,
    engine: Rc<Engine>,
    bells: Rc<Bells<Cause>>,
    /// The roster that the machine's provider ids refer to.
    roster: Arc<Roster>,
    /// A socket that the machine has closed stays until it has finished, but nothing more is heard from it.
    all: RefCell<BTreeMap<PeerId, Link>>,
    /// Sockets that have been given something to send in this turn.
    unflushed: RefCell<Vec<PeerId>>,
    next_stall_check: Cell<Instant>,
    caller_frames: Arc<Semaphore>,
}

impl Links {
    pub fn new(
        driver: Rc<Driver>,
        engine: Rc<Engine>,
        bells: Rc<Bells<Cause>>,
        roster: Arc<Roster>,
    ) -> Rc<Self> {
        Rc::new(Self {
            driver,
            engine,
            bells,
            roster,
            all: RefCell::default(),
            unflushed: RefCell::default(),
            next_stall_check: Cell::new(Instant::now()),
            caller_frames: Arc::new(Semaphore::new(CALLER_FRAME_BYTES)),
        })
    }

    /// It leaves at the next [`Links::flush`].
    pub fn send(&self, peer: PeerId, message: Message, confirm: bool) {
        let metrics = &self.driver.handle.0.metrics;
        let queued = match self.all.borrow_mut().get_mut(&peer) {
            Some(Link::Socket(socket)) if socket.is_open() => {
                if socket.outbox.is_empty() {
                    self.unflushed.borrow_mut().push(peer);
                }
                socket.outbox.push(&message, confirm).is_some_and(|bytes| {
                    metrics.messages_sent.inc();
                    metrics.bytes_sent.inc_by(bytes as u64);
                    true
                })
            }
            Some(Link::Source(source)) => {
                if confirm {
                    self.engine.input(Input::Flushed { peer });
                }
                source.try_send(message).is_ok()
            }
            _ => return,
        };
        if !queued {
            self.lose(peer, &io::Error::other("it does not read what it is sent"));
        }
    }

    pub fn close(&self, peer: PeerId) {
        let mut all = self.all.borrow_mut();
        if let Some(Link::Socket(socket)) = all.get_mut(&peer) {
            socket.outbox.close();
            self.unflushed.borrow_mut().push(peer);
        } else if let Some(Link::Dialling(task)) = all.remove(&peer) {
            task.abort();
        }
    }

    /// Gives the machine what a socket has brought, and goes on with a write that had to wait.
    pub fn attend(&self, peer: PeerId) {
        let metrics = &self.driver.handle.0.metrics;
        self.with_socket(peer, |socket| {
            socket.receive(|message, bytes| {
                metrics.messages_received.inc();
                metrics.bytes_received.inc_by(bytes as u64);
                self.engine.handle(Input::Received { peer, message });
            })?;
            socket.send(|| self.engine.handle(Input::Flushed { peer }))
        });
    }

    pub fn flush(&self) {
        for peer in self.unflushed.borrow_mut().drain(..) {
            self.with_socket(peer, |socket| {
                socket.send(|| self.engine.input(Input::Flushed { peer }))
            });
        }
    }

    /// One look at every socket in each pulse takes the place of a timer for each frame.
    pub fn drop_stalled(&self, now: Instant) {
        if now < self.next_stall_check.get() {
            return;
        }
        self.next_stall_check.set(now + PULSE);
        let stalled = |(&peer, link): (&PeerId, &mut Link)| match link {
            Link::Socket(socket) => socket.has_stalled(now).then_some(peer),
            _ => None,
        };
        let stalled: Vec<_> = self.all.borrow_mut().iter_mut().filter_map(stalled).collect();
        stalled.into_iter().for_each(|peer| self.lose(peer, &io::ErrorKind::TimedOut.into()));
    }

    fn with_socket(&self, peer: PeerId, work: impl FnOnce(&mut Socket) -> io::Result<()>) {
        let result = match self.all.borrow_mut().get_mut(&peer) {
            Some(Link::Socket(socket)) => work(socket),
            _ => return,
        };
        result.unwrap_or_else(|error| self.lose(peer, &error));
    }

    /// Ends a connection at once, and tells the machine unless that had closed it.
    fn lose(&self, peer: PeerId, cause: &io::Error) {
        let link = self.all.borrow_mut().remove(&peer);
        if link.is_some_and(|link| !matches!(link, Link::Socket(socket) if !socket.is_open())) {
            tracing::debug!(peer = peer.0, %cause, "connection ended");
            self.engine.input(Input::Closed { peer });
        }
    }

    fn hear_source(&self, peer: PeerId, input: Input) {
        if self.all.borrow().contains_key(&peer) {
            self.engine.input(input);
        }
    }

    fn add_socket(&self, peer: PeerId, stream: Stream, inbox: Inbox, place: Option<Place>) {
        let socket = Socket::new(stream, inbox, self.bells.add(Cause::Socket(peer)), place);
        self.all.borrow_mut().insert(peer, Link::Socket(Box::new(socket)));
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
        let links = self.clone();
        let task = spawn_local(async move {
            match net::dial(&*links.driver.transport, &route).await {
                Ok(stream) => {
                    links.add_socket(peer, stream.into(), Inbox::default(), None);
                    links.engine.input(Input::Connected { peer });
                }
                Err(error) => {
                    links.driver.handle.0.metrics.failed_dials.inc();
                    links
                        .lose(peer, &io::Error::other(format!("cannot reach {target:?}: {error}")));
                }
            }
        });
        self.all.borrow_mut().insert(peer, Link::Dialling(task.abort_handle()));
    }

    fn dial_source(self: &Rc<Self>, peer: PeerId) {
        let (SourceLink { mut incoming, outgoing }, far) = SourceLink::pair();
        self.all.borrow_mut().insert(peer, Link::Source(outgoing));
        let (links, source) = (self.clone(), self.driver.source.clone());
        spawn_local(async move {
            if let Some(source) = source
                && source.send(far).await.is_ok()
                && let Some(message) = incoming.recv().await
            {
                links.hear_source(peer, Input::Connected { peer });
                links.hear_source(peer, Input::Received { peer, message });
                while let Some(message) = incoming.recv().await {
                    links.hear_source(peer, Input::Received { peer, message });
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
            let (links, handshake) = (self.clone(), timeout(HANDSHAKE_TIMEOUT, tls.accept(stream)));
            spawn_local(async move {
                let Ok(Ok(stream)) = handshake.await else { return };
                let inbox = Inbox::with_budget(links.caller_frames.clone());
                links.add_socket(peer, stream.into(), inbox, Some(place));
                links.engine.input(Input::Accepted { peer, from });
            });
        }
    }
}
