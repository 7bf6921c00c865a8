//! Drives the wallet that a node has in a home world, and the service that fetches and relays the index.

use std::time::Duration;

use kestrel_protocol::{Event, Input, Now};
use kestrel_scenario::{Host, Seen};
use kestrel_worker::wallet::Outlook;

use super::{Hardware, Process};
use crate::computer::{Context, Note};
use crate::engine::{NEVER, Nanos};
use crate::wallets::RelayService;
use crate::world::World;

impl Process {
    pub(super) fn open_relay(&mut self, host: &Hardware, context: &Context) {
        let is_monitor = matches!(host.who, Host::Monitor(_)) && context.world.wallets.is_some();
        if self.relay.is_none() && (is_monitor || self.wallet.is_some()) {
            let draw = context.world.draw("relaying", context.id, host.sockets.run());
            let seed = u64::from_le_bytes(*draw.first_chunk().expect("32 bytes"));
            self.relay = Some(Box::new(RelayService::new(seed, is_monitor)));
        }
    }

    /// The ledger, its target or a provider has changed.
    pub(super) fn stir_wallet(&mut self) {
        self.wallet.iter_mut().for_each(|wallet| wallet.stir());
        self.relay.iter_mut().for_each(|relay| relay.stir());
    }

    /// Takes an event that is for the wallet or the service, and gives any other back.
    pub(super) fn offer_to_wallet(
        &mut self,
        event: Event,
        now: Now,
        world: &World,
    ) -> Option<Event> {
        let Some((relay, common)) = self.relay.as_mut().zip(world.wallets.as_ref()) else {
            return Some(event);
        };
        match (relay.on_event(event, now.elapsed, common)?, &mut self.wallet) {
            (Event::ProvidersChanged, _) => self.stir_wallet(),
            (Event::Answered { call, body }, Some(wallet)) => {
                wallet.answer(call, body.and_then(|body| common.answers.decode(&body)))
            }
            (Event::Late { call }, Some(wallet)) => wallet.late(call),
            (other, _) => return Some(other),
        }
        None
    }

    fn wallet_deadline(&self) -> Option<Duration> {
        let relay = self.relay.as_ref().filter(|_| self.status.is_some())?.deadline();
        Some(self.wallet.as_ref().map_or(relay, |wallet| wallet.deadline().min(relay)))
    }

    pub(super) fn wallet_due(&self) -> Nanos {
        self.wallet_deadline().map_or(NEVER, |deadline| self.at(deadline))
    }

    /// Runs the service and the wallet if they are due, and returns whether either was.
    pub(super) fn run_wallet(
        &mut self,
        now: Now,
        host: &mut Hardware,
        context: &mut Context,
    ) -> bool {
        let (now, world) = (now.elapsed, context.world);
        if self.wallet_deadline().is_none_or(|deadline| deadline > now) {
            return false;
        }
        let (Some(relay), Some(status), Some(common)) =
            (&mut self.relay, self.status, &world.wallets)
        else {
            return false;
        };
        let roster: Vec<_> = world.rules.roster.iter().map(|key| key.to_bytes()).collect();
        let outlook = Outlook { now, roster: &roster, frontier: &self.machine.frontier() };
        let (mut commands, mut wallet) = (Vec::new(), self.wallet.as_mut());
        if relay.deadline() <= now {
            let reply = |call, answer| wallet.as_mut().expect("it has asked").answer(call, answer);
            commands = relay.poll(&outlook, common, reply);
        }
        if let (Some(wallet), Host::Node(node)) =
            (wallet.filter(|it| it.deadline() <= now), host.who)
        {
            let file = &mut host.wallet_file;
            let (calls, balance) =
                wallet.poll((&outlook, status), (&self.machine, relay), file, world);
            commands.extend(calls);
            if let Some(balance) = balance {
                context.note(Note::Seen(Seen::WalletBalance { node, balance }));
                if wallet.is_whole_at(status.block) {
                    self.note_caught_up(node, status.block.height, context);
                }
            }
        }
        commands.into_iter().for_each(|it| self.handle(Input::Command(it), host, context));
        true
    }
}
