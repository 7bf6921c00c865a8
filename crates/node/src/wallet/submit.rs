//! Carries a [`Submitter`]'s calls to the providers, and its verdicts to the wallet.

use kestrel_messages::Submitter;
use kestrel_protocol::{Attendance, Callee, Service};
use kestrel_wallet::Parcel;
use tokio::sync::mpsc;
use tokio::task::JoinSet;
use tokio::time::sleep;

use super::Purse;
use crate::calls::Calls;

impl Purse {
    /// Waits for every current provider's answer. Those that gave a verdict first may all be lying.
    pub(crate) async fn finish_sending(&self) {
        let _ = self.0.is_sending.subscribe().wait_for(|is_sending| !is_sending).await;
    }
}

pub(super) async fn run(purse: Purse, mut parcels: mpsc::UnboundedReceiver<Parcel>) {
    let (mut submitter, mut calls) = (Submitter::default(), Calls::default());
    // One task at a time keeps the verdicts in order, and a busy wallet holds up no call.
    let mut telling = JoinSet::new();
    let now = || purse.0.handle.clock().elapsed();
    // A node that is stopping can't wait for a provider to recover.
    let attendance = || match purse.0.handle.view().attendance {
        attendance if !purse.0.handle.is_closing() => attendance,
        attendance => Attendance { busy: Default::default(), ..attendance },
    };
    loop {
        for call in submitter.poll(now(), attendance()) {
            let purse = purse.clone();
            calls.spawn(call.id, async move {
                let to = Callee::Provider(call.provider);
                purse.0.handle.ask(to, Service::Wallet, call.body).await
            });
        }
        if telling.is_empty() && submitter.has_verdicts() {
            let (purse, verdicts) = (purse.clone(), submitter.take_verdicts());
            telling.spawn(async move {
                let told = purse.with(|wallet, _| {
                    wallet.take_verdicts(verdicts);
                    Ok(())
                });
                // A wallet that could not save is opened again, and then sends everything anew.
                let _ = told.await;
                purse.0.verdicts.send_replace(());
            });
        }
        purse.0.is_sending.send_replace(submitter.awaits(attendance().current));
        let pause = submitter.deadline().map(|due| due.saturating_sub(now()));
        tokio::select! {
            parcel = parcels.recv() => {
                let Some(parcel) = parcel else { return };
                let (query, providers) = (parcel.query(), purse.providers().len());
                submitter.add((parcel.txid, &query), parcel.pace, providers, now());
            }
            ended = calls.ended() => {
                for (call, body) in ended {
                    submitter.answered(call, body.as_deref(), attendance(), now());
                }
            }
            Some(_) = telling.join_next() => {}
            () = sleep(pause.unwrap_or_default()), if pause.is_some() => {}
        }
    }
}
