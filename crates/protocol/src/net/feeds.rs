//! Chooses the few peers that push statements to this node.
//!
//! Taking them from every peer would cost a third as much as the blocks. When statements are
//! overdue, the node takes them from all for a moment, and keeps those that brought news.

use std::time::Duration;

use kestrel_chain::BlockId;

use super::peer::Kind;
use crate::limits::{FEEDS, FULL_FEEDS, HEARTBEAT_OVERDUE, STATEMENTS_OVERDUE, WIDE_FOR};
use crate::{Feed, Machine, Message};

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
    wide_until: Option<Duration>,
    /// A replayed block that waits for statements, and when they are overdue if they are not yet.
    unconfirmed: Option<(BlockId, Option<Duration>)>,
    /// Heartbeats up to this time have been missed already.
    missed_until: Duration,
    /// Whether any peer pushes statements to this node.
    pub is_fed: bool,
}

impl Machine {
    /// Widens the feeds if statements are overdue. It runs with the review, under that alarm.
    pub(crate) fn watch_feeds(&mut self) {
        if self.signer.is_some() {
            return;
        }
        let (now, feeds, alarm) = (self.out.now, &mut self.feeds, &mut self.alarms.review);
        let waits = self.replay.tip == self.target && *self.check.shown() != self.target;
        let known = feeds.unconfirmed.filter(|(block, _)| *block == self.target.id());
        let fresh = (self.target.id(), Some(now + STATEMENTS_OVERDUE));
        feeds.unconfirmed = waits.then(|| known.unwrap_or(fresh));
        let due = feeds
            .unconfirmed
            .as_mut()
            .and_then(|(_, due)| due.take_if(|at| alarm.reached(now, *at)));

        let credible = self.check.roster.iter().filter(|(_, watch)| watch.blamed.is_none());
        let heard = credible.filter_map(|(_, watch)| watch.heard);
        let oldest = heard.filter(|heard| *heard > feeds.missed_until).min();
        let missed = oldest.is_some_and(|heard| alarm.reached(now, heard + HEARTBEAT_OVERDUE));
        if missed {
            feeds.missed_until = now + WIDE_FOR - HEARTBEAT_OVERDUE;
        }
        if due.is_none() && !missed {
            return;
        }
        feeds.wide_until = Some(now + WIDE_FOR);
        self.peers.values_mut().for_each(|peer| peer.feed.news = 0);
        self.alarms.feeds.ring();
        // The block may be one that only this leaf was shown. Providers must hear of it to dissent.
        if due.is_some() && self.host.is_none() {
            self.tell_tip(&self.check.shown().clone());
        }
    }

    pub(crate) fn choose_feeds(&mut self) {
        let now = self.out.now;
        let narrowing =
            self.feeds.wide_until.take_if(|until| self.alarms.feeds.reached(now, *until));
        let wide = self.feeds.wide_until.is_some();
        // A provider hears each of the others at first hand.
        if self.signer.is_some() {
            return;
        }
        let members = self.peers.iter_mut().filter(|(_, peer)| peer.is_member() && peer.supplies());
        let mut ranked: Vec<_> = members.collect();
        if std::mem::replace(&mut self.feeds.is_fed, !ranked.is_empty()) != self.feeds.is_fed {
            self.alarms.review.ring();
        }
        ranked.sort_by_key(|(_, peer)| {
            let news = if narrowing.is_some() { peer.feed.news } else { 0 };
            let at_source = peer.kind == Kind::Provider;
            std::cmp::Reverse((news, at_source, peer.dialled.is_some(), peer.feed.subscribed))
        });
        for (rank, (&id, peer)) in ranked.into_iter().enumerate() {
            let feed = match rank {
                _ if wide || rank < FULL_FEEDS[usize::from(self.host.is_none())] => {
                    Feed::Everything
                }
                _ if rank < FEEDS => Feed::Changes,
                _ => Feed::Nothing,
            };
            if std::mem::replace(&mut peer.feed.subscribed, feed) != feed {
                self.out.send(id, Message::Subscribe(feed));
            }
        }
    }
}
