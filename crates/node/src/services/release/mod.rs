//! The release snapshot: deciding whether to use it, serving it, fetching it when it is missing or
//! damaged, undoing it, and reproducing it.

pub mod audit;
mod fetch;
mod pieces;
mod race;
mod signatures;
mod standing;
mod trust;
mod undo;
mod verdict;
mod verify;
mod withheld;

use std::sync::Arc;

use bytes::Bytes;
use kestrel_protocol::Service;
use kestrel_store::{Disk, Piece, Pin, Undo};
use kestrel_wallet::Releases;

use crate::limits::SNAPSHOT_PATIENCE;
use crate::{Error, Handle, Mail, Mailbox, Setup, Transport, blocking};

pub use standing::Standing;
pub use trust::{Trust, with_noted_signatures};
pub use verdict::refuse_if_false;

/// It must run before the ledger is opened.
pub fn attach(setup: &mut Setup, transport: Arc<dyn Transport>) -> Result<Releases, Error> {
    let (handle, disk) = (setup.handle(), setup.disk());
    let trust = Trust::read(&*disk, handle.network())?;
    trust.pin().map_or(Ok(()), |pin| refuse_if_false(&*disk, pin))?;
    let standing = Standing::of(&trust);
    standing.warning().inspect(|warning| tracing::warn!("{warning}"));
    handle.0.release_standing.send_replace(standing);
    match trust.enforce(disk.clone()) {
        Ok(false) => {}
        Ok(true) => tracing::warn!(
            "the ledger may descend from a release that is unsigned, revoked or false, so the node goes on without it; the wallet is kept"
        ),
        // The owner of a failing disk still needs the wallet's words.
        Err(Error::Store(error @ kestrel_store::Error::Disk { .. })) => {
            tracing::error!(%error, "cannot check or clear away the folder's ledger, so the node goes on without it");
            setup.ledger_disk = Arc::new(withheld::Withheld);
        }
        Err(error) => return Err(error),
    }
    let disk = setup.ledger_disk.clone();
    if let Err(error) = trust.save(&*disk) {
        tracing::warn!(%error, "cannot note which releases are signed or revoked");
    }

    let (releases, mailbox) = (trust.releases(), setup.mailbox(Service::Snapshot));
    setup.spawn(serve(handle.clone(), disk.clone(), mailbox));
    setup.spawn(async move {
        signatures::complete(&handle, disk.clone(), trust).await;
        if let Standing::Signed(release, _) = handle.release_standing() {
            let mut standing = handle.0.release_standing.subscribe();
            let tend = async {
                tokio::join!(
                    undo::keep_ready(handle.clone(), disk.clone()),
                    fetch::keep_whole(handle.clone(), disk.clone(), release),
                    verify::run(handle, disk, transport, Pin(release.hash)),
                )
            };
            tokio::select! {
                _ = tend => {}
                _ = standing.wait_for(|it| it.pin().is_none()) => {}
            }
        }
    });
    Ok(releases)
}

/// The last applied block's height. `None` while the ledger is being reopened.
fn ledger_height(handle: &Handle) -> Option<u32> {
    handle.reader().map(|reader| reader.view().block().height)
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
async fn serve(handle: Handle, disk: Arc<dyn Disk>, mut mailbox: Mailbox) {
    while let Some(mail) = mailbox.recv().await {
        let Mail::Call(call) = mail else { continue };
        // A bare pin asks for that release's signatures.
        if let Ok(pin) = call.body[..].try_into() {
            let disk = disk.clone();
            if let Ok(noted) = blocking(move || disk.map(&trust::signed_note(Pin(pin)))).await {
                call.answer(noted);
            }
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
