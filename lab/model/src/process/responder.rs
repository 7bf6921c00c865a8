//! Drives a provider's or a monitor's responder. It has a thread of its own, so only the line holds it back.

use kestrel_protocol::{Asker, Input};
use kestrel_scenario::Host;

use super::{Hardware, Process};
use crate::computer::{Context, Note};
use crate::engine::{NEVER, Nanos};
use crate::sockets::UdpEnd;

impl Process {
    pub(super) fn on_question(
        &mut self,
        from: UdpEnd,
        bytes: &[u8],
        host: &mut Hardware,
        context: &Context,
    ) {
        let now = host.now(self.started, context.now).elapsed;
        if let Some(responder) = &mut self.responder {
            let remote = host.sockets.note_asker(from, context);
            responder.receive(now, Asker { remote, local: None }, bytes);
        }
    }

    /// Returns whether the machine has had an input.
    pub(super) fn run_responder(&mut self, host: &mut Hardware, context: &mut Context) -> bool {
        let now = host.now(self.started, context.now).elapsed;
        let Some(responder) = &mut self.responder else { return false };
        while let Some(reply) = responder.poll(now) {
            host.sockets.reply(reply.asker.remote, reply.finish(), context);
        }
        let Some(tally) = responder.poll_tally(now) else { return false };
        if let Host::Monitor(_) = host.who {
            (0..tally.answered).for_each(|_| context.note(Note::Reported));
        }
        self.handle(Input::Questioned(Box::new(tally)), host, context);
        true
    }

    pub(super) fn responder_due(&self) -> Nanos {
        self.responder.as_ref().map_or(NEVER, |responder| self.at(responder.deadline()))
    }
}
