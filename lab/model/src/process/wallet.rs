//! Drives the wallet that a node has in a home world.

use kestrel_protocol::{Input, Now};
use kestrel_scenario::{Host, Seen};

use super::{Hardware, Process};
use crate::computer::{Context, Note};
use crate::engine::{NEVER, Nanos};

impl Process {
    pub(super) fn wallet_due(&self) -> Nanos {
        let wallet = self.wallet.as_ref().filter(|_| self.status.is_some());
        wallet.map_or(NEVER, |wallet| self.at(wallet.deadline()))
    }

    /// Runs the wallet if it is due, and returns whether it was.
    pub(super) fn run_wallet(
        &mut self,
        now: Now,
        host: &mut Hardware,
        context: &mut Context,
    ) -> bool {
        let wallet = self.wallet.as_mut().filter(|it| it.deadline() <= now.elapsed);
        let (Some(wallet), Some(status), Host::Node(node)) = (wallet, self.status, host.who) else {
            return false;
        };
        let (machine, file) = (&self.machine, &mut host.wallet_file);
        let (calls, balance) = wallet.poll((now.elapsed, status), machine, file, context.world);
        if let Some(balance) = balance {
            context.note(Note::Seen(Seen::WalletBalance { node, balance }));
            if wallet.is_whole_at(status.block) {
                self.note_caught_up(node, status.block.height, context);
            }
        }
        calls.into_iter().for_each(|call| self.handle(Input::Command(call), host, context));
        true
    }
}
