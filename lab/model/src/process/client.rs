//! What a process shows to those who use it and measure it.

use kestrel_protocol::{Callee, Command, Input, Now, ProviderId, Service, State, Terms};
use kestrel_scenario::{self as scenario, Hash, Host, Reply, Seen};
use kestrel_worker::wallet::Shown;

use super::{Hardware, Process, Work};
use crate::computer::{Context, Note};
use crate::oracle::hash_of;
use crate::storage::{Jobs, NoFigures};
use crate::trader::Errand;

impl Process {
    pub(super) fn run_errand(
        &mut self,
        errand: Errand,
        host: &mut Hardware,
        context: &mut Context,
    ) {
        let elapsed = host.now(self.started, context.now).elapsed;
        let synced = self.status.is_some_and(|it| it.reason_at(elapsed).state() == State::Synced);
        let (Jobs::Own(own), Some(trader), Host::Node(node)) =
            (&mut self.jobs, &mut host.trader, host.who)
        else {
            return;
        };
        let view = own.shown.as_ref().unwrap_or(own.worker.store().view()).clone();
        let is_synced = || synced;
        let ledger = Shown::new(view, context.world.coin.genesis_height, &is_synced)
            .with_certified(self.status.and_then(|it| it.certified));
        let parcels = trader.run(errand, node, &mut own.wallet, &ledger, context);
        let mut calls = Vec::new();
        match &mut self.market {
            Some(market) => market.submit(parcels, elapsed),
            // In a world with no market, providers accept everything, so nobody reads their answers.
            None => {
                for parcel in parcels {
                    let body = bytes::Bytes::from(kestrel_messages::query::encode(&parcel.query()));
                    for to in (0..context.world.keys.len() as ProviderId).map(Callee::Provider) {
                        trader.last_call += 1;
                        let (call, body) = (trader.last_call, body.clone());
                        calls.push(Command::Ask {
                            call,
                            to,
                            service: Service::Wallet,
                            body,
                            terms: Terms::SMALL,
                        });
                    }
                }
            }
        }
        self.repair_if(ledger.is_damaged(), host, context);
        calls.into_iter().for_each(|call| self.handle(Input::Command(call), host, context));
    }

    /// Has the store fall back, if a read has found damage.
    pub(super) fn repair_if(&mut self, is_damaged: bool, host: &Hardware, context: &mut Context) {
        if let Jobs::Own(own) = &mut self.jobs
            && let Some(done) = is_damaged.then(|| own.worker.repair(&mut own.wallet)).flatten()
        {
            self.handle(Input::Done(done), host, context);
        }
    }

    /// Records a reply whenever a client would see a new state or a newly confirmed block.
    pub(super) fn reply(&mut self, now: Now, host: &mut Hardware, context: &mut Context) {
        let Some(status) = self.status else { return };
        let mut state = status.reason_at(now.elapsed).state();
        let says = Some((state, (state == State::Synced).then_some(status.block)));
        if std::mem::replace(&mut self.replied, says) == says {
            return;
        }
        let Host::Node(node) = host.who else { return };
        let figures = match self.jobs.figures(status.block, context.world) {
            Ok(figures) => Some(figures),
            Err(NoFigures::NoView) if state == State::Synced => {
                let cause = format!("it is synced at {}, of which it has no view", status.block);
                return context.note(Note::Seen(Seen::Died { host: host.who, cause }));
            }
            Err(NoFigures::NoView) => None,
            Err(NoFigures::Damaged(done)) => {
                if let Some(done) = done {
                    self.handle(Input::Done(done), host, context);
                    self.tick_at = context.now;
                    self.replied = None;
                }
                state = State::Unsynced;
                None
            }
        };
        if state == State::Synced {
            if host.trader.is_some() {
                host.sockets.later(context.now, Work::Errand(Errand::Review), context);
            }
            if self.wallet.is_none() {
                self.note_caught_up(node, status.block.height, context);
            }
            let marks = std::mem::take(&mut self.marks);
            context.note(Note::Ready { node, block: status.block, marks: Box::new(marks) });
        }
        let reply = Reply {
            // The director knows when time zero was, and fills this in.
            sent: 0,
            state: match state {
                State::Synced => scenario::State::Synced,
                State::Unsynced => scenario::State::Unsynced,
                State::Conflict => scenario::State::Conflict,
            },
            confirmed: state == State::Synced,
            figures,
        };
        context.note(Note::Seen(Seen::Reply { node, reply }));
        if let Some(block) = status.certified.filter(|_| state == State::Synced) {
            let hash = crate::oracle::hash_of;
            let (shown, certified) = (hash(status.block.hash), (hash(block.hash), block.height));
            context.note(Note::Seen(Seen::Certified { node, shown, certified }));
        }
    }

    /// Records what the node has received since it started or woke, the first time that it is ready.
    pub(super) fn note_caught_up(&mut self, node: u32, height: u32, context: &mut Context) {
        if let Some((from, received)) = self.returned.take() {
            let (bytes, blocks) =
                (self.counters.bytes_received - received, height.saturating_sub(from));
            context.note(Note::Seen(Seen::CaughtUp { node, bytes, blocks }));
        }
    }

    /// Records a node's counters, or a provider's copies.
    pub fn count(&mut self, who: Host, context: &mut Context) {
        match who {
            Host::Node(node) => {
                context.note(Note::Seen(Seen::Counters { node, counters: self.counters }));
            }
            Host::Monitor(_) => {}
            Host::Provider(provider) => {
                // Its own count, which real runs report, goes on for as long as a block is sliced.
                let copies = self.machine.stats().most_copies_percent as f64 / 100.0;
                context.note(Note::Seen(Seen::Copies { provider, block: Hash::default(), copies }));
                for (&block, &bytes) in &self.sent {
                    let copy =
                        context.world.commons.catalogue.get(block).map_or(1, |it| it.wire.len());
                    let (block, copies) = (hash_of(block.hash), bytes as f64 / copy as f64);
                    context.note(Note::Seen(Seen::Copies { provider, block, copies }));
                }
            }
        }
    }
}
