//! Chooses the few peers that push statements to this node.
//!
//! Taking them from every peer would cost a third as much as the blocks. When statements are
//! overdue, the node takes them from all for a moment, and keeps those that brought news.

use std::time::Duration;

use kestrel_chain::BlockId;

use super::peer::Kind;
use super::peers::Peers;
use crate::check::roster::Roster;
use crate::limits::{FULL_FEEDS, HEARTBEAT_OVERDUE, STATEMENTS_OVERDUE, WIDE_FOR};
use crate::outbox::Outbox;
use crate::timing::Alarm;
use crate::{Feed, Message};

pub(crate) struct PeerFeed {
    subscribed: Feed,
    /// Statements that it was the first to bring, since the feeds were last widened.
    news: u16,
}

impl Default for PeerFeed {
    fn default() -> Self {
        Self { subscribed: Feed::Nothing, news: 0 }
    }
}

impl PeerFeed {
    pub fn brought_news(&mut self) {
        self.news = self.news.saturating_add(1);
    }
}

#[derive(Default)]
pub(crate) struct Feeds {
    /// How many peers push statements while none is overdue.
    count: usize,
    wide_until: Option<Duration>,
    /// A block that waits for statements, and when they are overdue if they are not yet.
    unconfirmed: Option<(BlockId, Option<Duration>)>,
    /// Heartbeats up to this time have been missed already.
    missed_until: Duration,
    alarm: Alarm,
}

/// Which statements are late.
#[derive(PartialEq, Eq)]
pub(crate) enum Overdue {
    Block,
    Heartbeat,
}

impl Feeds {
    pub fn new(count: usize) -> Self {
        Self { count, ..Self::default() }
    }

    /// When to call [`Feeds::run`], if no input comes first.
    pub fn deadline(&self) -> Duration {
        self.alarm.at()
    }

    /// The node has gained or lost a supplier, or has begun or ceased to relay.
    pub fn on_peers_changed(&mut self) {
        self.alarm.ring();
    }

    /// Widens the feeds if statements are overdue, and sets `alarm` for when they next could be.
    /// `unconfirmed` is the target, if only a statement is lacking for it to be replayed or shown.
    pub fn watch(
        &mut self,
        now: Duration,
        unconfirmed: Option<BlockId>,
        roster: &Roster,
        peers: &mut Peers,
        alarm: &mut Alarm,
    ) -> Option<Overdue> {
        let known = self.unconfirmed.filter(|(block, _)| Some(*block) == unconfirmed);
        self.unconfirmed =
            known.or(unconfirmed.map(|block| (block, Some(now + STATEMENTS_OVERDUE))));
        let due = self
            .unconfirmed
            .as_mut()
            .and_then(|(_, due)| due.take_if(|at| alarm.reached(now, *at)));

        let credible = roster.iter().filter(|(_, watch)| watch.blamed.is_none());
        let heard = credible.filter_map(|(_, watch)| watch.heard);
        let oldest = heard.filter(|heard| *heard > self.missed_until).min();
        let missed = oldest.is_some_and(|heard| alarm.reached(now, heard + HEARTBEAT_OVERDUE));
        if missed {
            self.missed_until = now + WIDE_FOR - HEARTBEAT_OVERDUE;
        }
        let overdue = due.map(|_| Overdue::Block).or(missed.then_some(Overdue::Heartbeat))?;
        self.wide_until = Some(now + WIDE_FOR);
        peers.values_mut().for_each(|peer| peer.feed.news = 0);
        self.alarm.ring();
        Some(overdue)
    }

    /// Tells each supplier whose feed should change.
    pub fn run(&mut self, out: &mut Outbox, peers: &mut Peers, is_relay: bool) {
        self.alarm = Alarm::silent();
        let narrowing = self.wide_until.take_if(|until| self.alarm.reached(out.now, *until));
        // An overloaded node is late with the statements that it has, and more copies would make it later.
        let wide = self.wide_until.is_some() && !out.lateness.is_overloaded();
        let members = peers.iter_mut().filter(|(_, peer)| peer.is_member() && peer.supplies());
        let mut ranked: Vec<_> = members.collect();
        ranked.sort_by_key(|(_, peer)| {
            let news = if narrowing.is_some() { peer.feed.news } else { 0 };
            let at_source = peer.kind == Kind::Provider;
            std::cmp::Reverse((news, at_source, peer.dialled.is_some(), peer.feed.subscribed))
        });
        for (rank, (&id, peer)) in ranked.into_iter().enumerate() {
            let feed = match rank {
                _ if wide || rank < FULL_FEEDS[usize::from(!is_relay)] => Feed::Everything,
                _ if rank < self.count => Feed::Changes,
                _ => Feed::Nothing,
            };
            if std::mem::replace(&mut peer.feed.subscribed, feed) != feed {
                out.send(id, Message::Subscribe(feed));
            }
        }
    }
}
