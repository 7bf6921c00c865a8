//! The seam by which a service joins a node.

use std::collections::BTreeMap;
use std::future::Future;
use std::pin::Pin;
use std::sync::Arc;

use bytes::Bytes;
use kestrel_protocol::{Message, Origin, PeerId, Service};
use kestrel_store::Disk;
use kestrel_worker::Observer;
use prometheus_client::registry::Registry;
use tokio::sync::{mpsc, oneshot};

use crate::api::{Routes, Sections};
use crate::limits::{MAILBOX_BYTES, SMALL_MAIL_BYTES, SOURCE_QUEUE};
use crate::{Handle, Market, View, fair};

pub(crate) type Task = Pin<Box<dyn Future<Output = ()> + Send>>;

/// Collects what the services bring, before the ledger opens and anything runs.
pub struct Setup {
    handle: Handle,
    disk: Arc<dyn Disk>,
    /// The same disk, unless its ledger may not be opened.
    pub(crate) ledger_disk: Arc<dyn Disk>,
    pub(crate) routes: Sections,
    pub(crate) tasks: Vec<Task>,
    pub(crate) network_tasks: Vec<Task>,
    pub(crate) observers: Vec<Box<dyn Observer + Send>>,
    pub(crate) mailboxes: BTreeMap<Service, fair::Sender<Mail>>,
    pub(crate) source: Option<mpsc::Sender<SourceLink>>,
    pub(crate) market: Option<Market>,
}

impl Setup {
    pub(crate) fn new(handle: Handle, disk: Arc<dyn Disk>) -> Self {
        let (routes, tasks, network_tasks, observers, mailboxes, source) = Default::default();
        Self {
            handle,
            ledger_disk: disk.clone(),
            disk,
            routes,
            tasks,
            network_tasks,
            observers,
            mailboxes,
            source,
            market: None,
        }
    }

    /// Its views exist only once tasks and routes run.
    pub fn handle(&self) -> Handle {
        self.handle.clone()
    }

    pub fn market(&self) -> Market {
        self.market.clone().expect("the node's own services attach first")
    }

    /// The data folder.
    pub fn disk(&self) -> Arc<dyn Disk> {
        self.disk.clone()
    }

    /// Adds routes that any local program may call.
    pub fn open_routes(&mut self, routes: Routes) {
        self.routes.open.push(routes);
    }

    /// Adds routes that need the API token.
    pub fn private_routes(&mut self, routes: Routes) {
        self.routes.private.push(routes);
    }

    /// The whole API as it stands, for a caller that serves it without a socket.
    pub fn take_router(&mut self, token: &str) -> axum::Router {
        crate::api::router(std::mem::take(&mut self.routes), self.handle(), token)
    }

    /// Runs a task on the API's thread, so anything slow in it belongs in `spawn_blocking`. If it panics, the
    /// node stops.
    pub fn spawn(&mut self, task: impl Future<Output = ()> + Send + 'static) {
        self.tasks.push(Box::pin(task));
    }

    /// The same on the machine's thread, where a task's reports, calls and mail wake no other thread.
    /// Every connection waits while it runs.
    pub(crate) fn spawn_on_network_thread(
        &mut self,
        task: impl Future<Output = ()> + Send + 'static,
    ) {
        self.network_tasks.push(Box::pin(task));
    }

    /// Shows `observer` every applied block and rewind, on the ledger's thread. The next block waits for it.
    pub fn observe(&mut self, observer: impl Observer + Send + 'static) {
        self.observers.push(Box::new(observer));
    }

    /// Has `register` add to `/metrics` at each scrape. A node takes one such function.
    pub fn metrics(&mut self, register: impl Fn(&mut Registry, &View) + Send + Sync + 'static) {
        let added = self.handle.0.metrics.added.set(Box::new(register));
        assert!(added.is_ok(), "the node has added metrics already");
    }

    /// Takes what other nodes send to a service. Addresses take turns, and in a full mailbox the one
    /// with the most mail loses some. Without a mailbox, calls are refused.
    pub fn mailbox(&mut self, service: Service) -> Mailbox {
        let (sender, mailbox) = fair::channel(MAILBOX_BYTES);
        assert!(
            self.mailboxes.insert(service, sender).is_none(),
            "{service:?} has a mailbox already"
        );
        mailbox
    }

    /// Takes the machine's dials of [`Target::Source`](kestrel_protocol::Target::Source).
    pub fn source(&mut self) -> mpsc::Receiver<SourceLink> {
        let (sender, dials) = mpsc::channel(1);
        self.source = Some(sender);
        dials
    }
}

pub type Mailbox = fair::Receiver<Mail>;

#[derive(Debug)]
pub enum Mail {
    Call(Call),
    Note { peer: PeerId, origin: Origin, body: Bytes },
}

impl Mail {
    pub(crate) fn post(self, mailbox: &fair::Sender<Self>) {
        let (Self::Call(Call { origin, body, .. }) | Self::Note { origin, body, .. }) = &self;
        mailbox.send(*origin, body.len().max(SMALL_MAIL_BYTES), self);
    }
}

/// Another node's question. Dropping it refuses.
#[derive(Debug)]
pub struct Call {
    pub peer: PeerId,
    pub origin: Origin,
    /// The caller is a lasting peer, and no visitor.
    pub is_member: bool,
    pub body: Bytes,
    pub(crate) reply: oneshot::Sender<Bytes>,
}

impl Call {
    pub fn answer(self, body: Bytes) {
        let _ = self.reply.send(body);
    }
}

/// One end of a connection between a provider's machine and its block source. The source's first message
/// completes the dial, and dropping either end closes it.
pub struct SourceLink {
    pub incoming: mpsc::Receiver<Message>,
    pub outgoing: mpsc::Sender<Message>,
}

impl SourceLink {
    pub fn pair() -> (Self, Self) {
        let (to_far, from_near) = mpsc::channel(SOURCE_QUEUE);
        let (to_near, from_far) = mpsc::channel(SOURCE_QUEUE);
        (
            Self { incoming: from_far, outgoing: to_far },
            Self { incoming: from_near, outgoing: to_near },
        )
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_slow_service_holds_only_a_few_large_notes() {
        for (bytes, waiting) in [(MAILBOX_BYTES / 4, 4), (1, MAILBOX_BYTES / SMALL_MAIL_BYTES)] {
            let ((sender, mailbox), body) =
                (fair::channel(MAILBOX_BYTES), Bytes::from(vec![0; bytes]));
            for _ in 0..2 * waiting {
                Mail::Note { peer: PeerId(1), origin: Origin::own(1), body: body.clone() }
                    .post(&sender);
            }
            assert_eq!(std::iter::from_fn(|| mailbox.try_recv()).count(), waiting);
        }
    }
}
