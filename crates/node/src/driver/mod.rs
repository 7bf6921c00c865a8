//! Gives the protocol's machine its inputs and carries out its outputs, on the network thread.

mod bells;
mod callers;
mod delivery;
mod engine;
mod insistence;
mod jobs;
mod links;
mod location;
mod open_calls;
mod ports;
mod questions;
mod readiness;
mod session;
mod share_key;
mod socket;
pub mod votes;

use std::collections::BTreeMap;
use std::rc::Rc;
use std::sync::Arc;

use kestrel_protocol::{PeerId, Service, Tap};
use kestrel_store::Disk;
use kestrel_worker::Observer;
use tokio::sync::mpsc;
use tokio::task::LocalSet;
use tokio::task::coop::unconstrained;

pub use jobs::{Errand, Ledger, Observers, store_options};
use ports::Ports;
pub use ports::Sockets;
use session::{End, Session};

use crate::handle::Request;
use crate::{Error, Handle, Mail, SourceLink, Transport, fair};

/// What a turn of the driver can have to attend to.
#[derive(Clone, Copy)]
enum Cause {
    Socket(PeerId),
    /// The UDP socket has datagrams or room for more, or a QUIC connection has something to send.
    Datagrams,
    /// The porch has new TCP callers.
    Callers,
    /// Every cause that was waiting when this caller was answered has had its turn.
    CaughtUp(PeerId),
    /// The machine has had an input from outside a turn, and may have outputs.
    Input,
    Alarm,
    /// Another thread has a job's result or a request, or is stopping the node.
    Mail,
}

/// What outlives a [reload](Handle::reload).
pub struct Driver {
    pub handle: Handle,
    pub disk: Arc<dyn Disk>,
    pub transport: Arc<dyn Transport>,
    pub mailboxes: BTreeMap<Service, fair::Sender<Mail>>,
    pub source: Option<mpsc::Sender<SourceLink>>,
}

impl Driver {
    /// Runs one session after another, until the node stops.
    pub async fn run(
        self,
        sockets: Sockets,
        mut ledger: Ledger,
        mut tap: Box<dyn Tap>,
        mut requests: mpsc::Receiver<Request>,
    ) -> Result<(), Error> {
        let ports = Rc::new(Ports::open(&self, sockets)?);
        let driver = Rc::new(self);
        loop {
            let tasks = LocalSet::new();
            let mut session = Session::new(driver.clone(), ports.clone(), ledger, tap)?;
            // A turn bounds its own work. Under the runtime's budget, a busy one could read and then not write.
            let end = tasks.run_until(unconstrained(session.run(&mut requests))).await;
            driver.handle.board().withdraw();
            driver.handle.0.peers.send_replace(BTreeMap::new());
            drop(tasks);
            let observers;
            (observers, tap) = session.close()?;
            match end? {
                End::Stop => {
                    observers.save_place()();
                    return Ok(());
                }
                End::Reload => ledger = Ledger::open(&driver.handle, &driver.disk, observers)?,
            }
        }
    }
}
