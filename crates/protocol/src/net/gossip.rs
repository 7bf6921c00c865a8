//! Passes the providers' statements and the monitors' roots on to the peers that subscribe.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use super::peer::Kind;
use super::peers::Peers;
use crate::limits::{
    ASK_DIRECTLY, CHANGE_BURST, CHANGE_DELAY, CHANGE_GAP, CHANGE_INTERVAL, HEARTBEAT_DELAY,
};
use crate::outbox::Outbox;
use crate::timing::{Alarm, Allowance};
use crate::{Feed, Message, MonitorId, MonitorMessage, SignedRoot, Statement};

/// The last statement of one provider that is fit to pass on.
#[derive(Clone, Default)]
struct Outgoing {
    statement: Option<Arc<Statement>>,
    /// The least feed that has yet to get it, among relays and among leaves.
    owed_to: [Option<Feed>; 2],
    changes: Allowance,
}

pub(crate) struct Gossip {
    outgoing: Vec<Outgoing>,
    /// The roots that relays, and leaves, have yet to get: each monitor's highest, and one other.
    owed_roots: [BTreeMap<(MonitorId, bool), SignedRoot>; 2],
    root_changes: BTreeMap<MonitorId, Allowance>,
    /// When relays, and leaves, were last sent a batch, and when their next is due.
    sent_at: [Duration; 2],
    due: [Alarm; 2],
}

impl Gossip {
    pub fn new(providers: usize) -> Self {
        Self {
            outgoing: vec![Outgoing::default(); providers],
            owed_roots: Default::default(),
            root_changes: BTreeMap::new(),
            sent_at: Default::default(),
            due: Default::default(),
        }
    }

    /// Statements of one block and ledger hash are put together, which shortens their encoding.
    fn batch(&self, include: impl Fn(&Outgoing) -> bool) -> Option<Message> {
        let included = self.outgoing.iter().filter(|outgoing| include(outgoing));
        let mut batch: Vec<_> =
            included.filter_map(|outgoing| outgoing.statement.clone()).collect();
        batch.sort_by_key(|statement| (statement.claim.block, statement.claim.ledger));
        (!batch.is_empty()).then_some(Message::Statements(batch))
    }

    /// The last statement of every provider.
    pub fn held(&self) -> Option<Message> {
        self.batch(|_| true)
    }

    /// Takes a provider's latest statement. `is_awaited` says that this node is in a round.
    pub fn on_statement(&mut self, now: Duration, latest: Arc<Statement>, is_awaited: bool) {
        let outgoing = &mut self.outgoing[usize::from(latest.claim.provider)];
        let (new, is_answer) = (&latest.claim, latest.claim.nonce.is_some());
        let is_change = outgoing.statement.as_ref().map(|old| {
            let old = &old.claim;
            (old.block, old.ledger, &old.dissents, old.annex, old.busy)
                != (new.block, new.ledger, &new.dissents, new.annex, new.busy)
        });
        let ends_silence = outgoing.statement.as_ref().is_some_and(|old| {
            Duration::from_millis(new.time_ms.saturating_sub(old.claim.time_ms)) > ASK_DIRECTLY
        });
        // Every node that starts gets answers to its own nonces. Were those passed on, each start
        // would flood the swarm. The first word after a silence spares the peers a visit, though.
        if is_answer && is_change != Some(true) && !ends_silence {
            outgoing.statement.get_or_insert(latest);
            return;
        }
        outgoing.statement = Some(latest);
        // A relay's peers wait for the same statements as it does.
        let hurry = (is_change != Some(false) || ends_silence || is_awaited)
            && outgoing.changes.take(now, 1, CHANGE_BURST, CHANGE_INTERVAL);
        let least = if hurry { Feed::Changes } else { Feed::Everything };
        for owed in &mut outgoing.owed_to {
            *owed = Some(owed.map_or(least, |owed| owed.min(least)));
        }
        self.plan_batches(now, hurry);
    }

    /// Takes a monitor's new root. One that signs many is passed on as seldom as such a provider.
    pub fn on_root(&mut self, now: Duration, signed: SignedRoot, is_highest: bool) {
        let changes = self.root_changes.entry(signed.monitor).or_default();
        let hurry = changes.take(now, 1, CHANGE_BURST, CHANGE_INTERVAL);
        self.owed_roots
            .iter_mut()
            .for_each(|owed| _ = owed.insert((signed.monitor, is_highest), signed));
        self.plan_batches(now, hurry);
    }

    fn plan_batches(&mut self, now: Duration, hurry: bool) {
        for (class, due) in self.due.iter_mut().enumerate() {
            due.set(match hurry {
                true => (now + CHANGE_DELAY[class]).max(self.sent_at[class] + CHANGE_GAP),
                false => now + HEARTBEAT_DELAY[class],
            });
        }
    }

    /// When to call [`Gossip::run`].
    pub fn deadline(&self) -> Duration {
        self.due[0].at().min(self.due[1].at())
    }

    /// Sends the batches that are due.
    pub fn run(&mut self, out: &mut Outbox, peers: &Peers) {
        for class in 0..2 {
            if !self.due[class].take(out.now) {
                continue;
            }
            let roots = Vec::from_iter(std::mem::take(&mut self.owed_roots[class]).into_values());
            let roots =
                (!roots.is_empty()).then_some(Message::Monitor(MonitorMessage::Roots(roots)));
            for feed in [Feed::Changes, Feed::Everything] {
                let is_owed = |outgoing: &Outgoing| {
                    outgoing.owed_to[class].is_some_and(|least| least <= feed)
                };
                for batch in self.batch(is_owed).into_iter().chain(roots.clone()) {
                    let bytes = batch.wire_len();
                    let peers = peers.iter().filter(|(_, peer)| {
                        usize::from(peer.kind == Kind::Leaf) == class && peer.subscription == feed
                    });
                    peers.for_each(|(&id, _)| out.send_measured(id, batch.clone(), bytes, false));
                    self.sent_at[class] = out.now;
                }
            }
            self.outgoing.iter_mut().for_each(|outgoing| outgoing.owed_to[class] = None);
        }
    }

    /// A provider's members get its own statements at once, whatever they subscribe to.
    pub fn on_own_statement(&mut self, out: &mut Outbox, peers: &Peers, statement: Arc<Statement>) {
        let provider = statement.claim.provider;
        self.outgoing[usize::from(provider)].statement = Some(statement.clone());
        let batch = Message::Statements(vec![statement]);
        for (&id, _) in peers.iter().filter(|(_, peer)| peer.is_member() && peer.dialled.is_none())
        {
            out.send(id, batch.clone());
        }
    }
}
