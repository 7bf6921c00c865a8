//! The release snapshot: serving it, fetching it when it is missing or damaged, undoing it, and
//! reproducing it.

mod agreement;
pub mod audit;
mod doubt;
mod fetch;
mod trust;
mod undo;
mod verdict;
mod vouch;

use std::sync::Arc;

use bytes::Bytes;
use kestrel_protocol::Service;
use kestrel_store::{Disk, Piece, Pin, Undo};
use tokio::sync::mpsc;

use crate::limits::{DIGEST_CALLS, SNAPSHOT_PATIENCE};
use crate::{Call, Error, Handle, Mail, Mailbox, Setup, Transport, View, blocking};

pub use doubt::{Doubt, judge};
pub use verdict::refuse_false_origin;

pub fn attach(setup: &mut Setup, transport: Arc<dyn Transport>) -> Result<(), Error> {
    let handle = setup.handle();
    verdict::leave_false_releases(&*setup.disk(), handle.network().release.map(|it| Pin(it.hash)))?;
    let mailbox = setup.mailbox(Service::Snapshot);
    let (digests, calls) = mpsc::channel(DIGEST_CALLS);
    if handle.config().provider_key.is_some() {
        setup.spawn(vouch::serve(handle.clone(), calls));
    }
    setup.spawn(serve(handle.clone(), setup.disk(), mailbox, digests));
    // A provider that pins no release still gives digests.
    let Some(release) = handle.network().release else { return Ok(()) };
    setup.spawn(undo::keep_ready(handle.clone(), setup.disk()));
    setup.spawn(fetch::keep_whole(handle, setup.disk(), release));
    trust::attach(setup, transport, Pin(release.hash));
    Ok(())
}

/// The last applied block's height. `None` while the ledger is being reopened.
fn ledger_height(handle: &Handle) -> Option<u32> {
    handle.reader().map(|reader| reader.view().block().height)
}

/// The first view that `accept` takes and that the machine confirms, even if its entries are in doubt.
pub async fn machine_is_synced(handle: &Handle, accept: impl Fn(&View) -> bool) -> View {
    let mut found = None;
    let look = |_: &View| {
        let view = handle.board().read_unheld(handle.clock());
        found = Some(view).filter(|view| view.is_synced() && accept(view));
        found.is_some()
    };
    handle.wait_for(look).await;
    found.expect("the wait has ended")
}

/// The shown block would not tell: it stays on the old branch until the new one is verified.
async fn ledger_falls_below(handle: &Handle, height: u32) {
    let (mut rollbacks, mut reopened) = (handle.events(), handle.0.release.subscribe());
    loop {
        match ledger_height(handle) {
            Some(applied) if applied < height => return,
            Some(_) => tokio::select! {
                _ = rollbacks.recv() => {}
                _ = reopened.changed() => {}
            },
            None => tokio::time::sleep(SNAPSHOT_PATIENCE / 4).await,
        }
    }
}

/// The body of a call. The answer is the piece's bytes.
fn request(pin: Pin, piece: Piece) -> Bytes {
    postcard::to_stdvec(&(pin.0, piece)).expect("a vector takes any request").into()
}

/// One piece at a time, which keeps the disk free for the ledger. The machine paces the upload.
async fn serve(
    handle: Handle,
    disk: Arc<dyn Disk>,
    mut mailbox: Mailbox,
    digests: mpsc::Sender<Call>,
) {
    while let Some(mail) = mailbox.recv().await {
        let Mail::Call(call) = mail else { continue };
        if vouch::subject(&call).is_some() {
            let _ = digests.try_send(call);
            continue;
        }
        let Ok((pin, piece)) = postcard::from_bytes::<([u8; 32], Piece)>(&call.body) else {
            continue;
        };
        let Some(release) = handle.0.release.borrow().clone() else { continue };
        let disk = disk.clone();
        let read = move || match release.pin() == Pin(pin) {
            true => release.piece(piece),
            false => Ok(Undo::new(release, disk).piece(Pin(pin), piece)),
        };
        match blocking(read).await {
            Ok(Some(bytes)) => call.answer(bytes),
            Ok(None) => {}
            Err(error) => {
                tracing::warn!(%error, "cannot serve the release snapshot");
                handle.repair();
            }
        }
    }
}
