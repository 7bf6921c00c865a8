//! Carries the book's inquiries to the providers.

use std::collections::BTreeSet;
use std::time::Duration;

use kestrel_market::limits::VETTING_TIMEOUT;
use kestrel_market::{Gossip, Inquiry};
use kestrel_protocol::{Callee, Command};

use super::{Commands, VETTING_CALL};

#[derive(Default)]
pub struct Inquiries {
    pub unsent: Vec<Inquiry>,
    open: Vec<Open>,
    last_call: u64,
}

struct Open {
    inquiry: Inquiry,
    awaited: BTreeSet<u64>,
    answers: Vec<Vec<u8>>,
    deadline: Duration,
}

impl Inquiries {
    pub(super) fn answered(&mut self, call: u64, body: Option<Vec<u8>>) {
        if let Some(open) = self.open.iter_mut().find(|open| open.awaited.contains(&call)) {
            open.awaited.remove(&call);
            open.answers.extend(body);
        }
    }

    /// Does what is due, and says when to call again.
    pub(super) fn poll(
        &mut self,
        gossip: &mut Gossip,
        height: u32,
        now: Duration,
        commands: &mut Commands,
    ) -> Duration {
        let over = self.open.extract_if(.., |open| open.awaited.is_empty() || open.deadline <= now);
        self.unsent.extend(
            over.filter_map(|open| gossip.conclude(open.inquiry, &open.answers, height, now)),
        );
        for inquiry in self.unsent.drain(..) {
            let mut awaited = BTreeSet::new();
            for (provider, service, body) in inquiry.calls() {
                self.last_call += 1;
                awaited.insert(self.last_call);
                let (call, to) = (self.last_call | VETTING_CALL, Callee::Provider(provider));
                commands.push((0, Command::Ask { call, to, service, body: body.into() }));
            }
            let deadline = now + VETTING_TIMEOUT;
            self.open.push(Open { inquiry, awaited, answers: Vec::new(), deadline });
        }
        self.open.iter().map(|open| open.deadline).min().unwrap_or(Duration::MAX)
    }
}
