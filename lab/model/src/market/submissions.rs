//! Sends a wallet's transactions to every provider once, and tells the wallet what most of them say.

use std::collections::BTreeMap;
use std::time::Duration;

use bytes::Bytes;
use kestrel_chain::Txid;
use kestrel_protocol::{Callee, Command, ProviderId, Service};
use kestrel_wallet::query::{self, Answer};
use kestrel_wallet::{Parcel, Wallet};

#[derive(Default)]
pub struct Submissions {
    /// Each with the elapsed time from which it may go.
    queued: Vec<(Duration, Parcel)>,
    last_call: u64,
    calls: BTreeMap<u64, Txid>,
    /// How many providers have accepted each transaction, and why others have not.
    tallies: BTreeMap<Txid, (usize, Vec<String>)>,
    untold: Vec<(Txid, Option<String>)>,
}

impl Submissions {
    pub fn add(&mut self, parcels: Vec<Parcel>, from: Duration) {
        self.queued.extend(parcels.into_iter().map(|parcel| (from, parcel)));
    }

    pub fn deadline(&self) -> Option<Duration> {
        self.queued.iter().map(|(from, _)| *from).min()
    }

    /// `mark` is set in the number of each call.
    pub fn poll(&mut self, now: Duration, providers: ProviderId, mark: u64) -> Vec<Command> {
        let mut commands = Vec::new();
        for (_, parcel) in self.queued.extract_if(.., |(from, _)| *from <= now) {
            let body: Bytes = query::encode(&parcel.query()).into();
            self.tallies.remove(&parcel.txid);
            for to in (0..providers).map(Callee::Provider) {
                self.last_call += 1;
                self.calls.insert(self.last_call, parcel.txid);
                let (call, body) = (self.last_call | mark, body.clone());
                commands.push(Command::Ask { call, to, service: Service::Wallet, body });
            }
        }
        commands
    }

    /// Returns whether the wallet has something to be told.
    pub fn answered(&mut self, call: u64, body: Option<Vec<u8>>) -> bool {
        let Some(txid) = self.calls.remove(&call) else { return false };
        let verdict = |(accepted, refusals): &(usize, Vec<String>)| {
            (*accepted + refusals.len() > 0).then(|| refusals.get(*accepted).cloned())
        };
        let tally = self.tallies.entry(txid).or_default();
        let before = verdict(tally).map(|refusal| refusal.is_some());
        match body.and_then(|body| query::decode(&body)) {
            Some(Answer::Accepted) => tally.0 += 1,
            Some(Answer::Rejected(reason)) => tally.1.push(reason),
            _ => {}
        }
        let tipped = verdict(tally).filter(|refusal| Some(refusal.is_some()) != before);
        self.untold.extend(tipped.map(|refusal| (txid, refusal)));
        !self.untold.is_empty()
    }

    pub fn tell(&mut self, wallet: &mut Wallet) {
        self.untold
            .drain(..)
            .for_each(|(txid, refusal)| wallet.submitted(txid, refusal.as_deref()));
    }
}
