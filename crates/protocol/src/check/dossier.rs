//! Gives the verdict its rows, and keeps the notes and the bars up to date.

use std::time::Duration;

use kestrel_chain::Chain;
use kestrel_poll::ProviderSet;

use super::objections::Presumption;
use super::roster::Roster;
use super::verdict::{Ballots, Expiry, Facts, Row, Verdict};
use super::watch::Watch;
use crate::limits::{FAR_GRACE, MAX_LAG, MINER_CLOCK_SLACK};
use crate::sync::tree::Tree;
use crate::timing::Alarm;
use crate::{Ground, Now, ProviderId};

/// What one review's verdicts read beside the roster.
#[derive(Clone, Copy)]
pub(super) struct Dossier<'a> {
    pub now: Now,
    pub tree: &'a Tree,
    pub shown: &'a Chain,
    pub won: Option<&'a Chain>,
    /// As [`Roster::voting`].
    pub heard: ProviderSet,
    /// When the newest tip round began.
    pub online_since: Duration,
}

impl Dossier<'_> {
    fn row<'a>(&'a self, provider: ProviderId, watch: &'a Watch) -> Row<'a> {
        let notes = watch.notes();
        let is_heard = self.heard.contains(provider);
        let claim = watch.objections.as_ref().and_then(|it| it.claim);
        let row = Row {
            notes,
            claim: claim.map(|it| it.redated(self.now.unix.as_secs(), self.tree.heaviest())),
            is_heard,
            is_blamed: watch.blamed.is_some(),
            is_barred: watch.bar.is_in_force(),
            discounts_lacking: watch.false_dissents.discount(Ground::Lacking),
            discounts_rejected: watch.false_dissents.discount(Ground::Rejected),
            ..Row::BLANK
        };
        // A relay could pass off any old statement as the last word of a provider whose notes are lost.
        if watch.objections.as_ref().is_some_and(|it| it.lost_by.is_some()) && watch.heard.is_none()
        {
            return row;
        }
        let last = watch.last_tip();
        let tip = watch.tip.as_ref().or_else(|| self.tree.find(last?.0));
        // A dissent needs no header, so it can take back blocks of an earlier tip.
        let backs = tip.and_then(|tip| match notes.first_on(tip, 0) {
            Some(noted) => tip.ancestor(noted.height - 1),
            None => Some(tip),
        });
        Row {
            backs,
            work: last.map(|(_, work)| work),
            is_unplaced: watch.has_unknown_side(self.now.elapsed, self.online_since),
            deep_fork: watch.deep_fork.as_ref().and_then(|it| it.shared),
            waives: is_heard && watch.waives(),
            ..row
        }
    }

    pub fn read<T>(&self, roster: &Roster, read: impl FnOnce(Facts) -> T) -> T {
        let rows = Vec::from_iter(roster.iter().map(|(provider, watch)| self.row(provider, watch)));
        let Self { tree, shown, won, .. } = *self;
        let (branches, expiry) = (tree.tips(), Expiry::RULE);
        read(Facts {
            branches,
            rows: &rows,
            approved: roster.approved,
            shown,
            won,
            poll: None,
            expiry,
        })
    }

    pub fn verdict(&self, roster: &Roster, poll: Option<&Ballots>) -> Verdict {
        self.read(roster, |facts| Facts { poll, ..facts }.verdict())
    }

    /// Notes what the providers that have just spoken lacked when they signed, and what those lack now that have
    /// spoken in a poll that is open.
    pub fn note_lacks(&self, roster: &mut Roster, polled: ProviderSet) {
        let heaviest = self.tree.heaviest();
        roster.known_tips.follow(self.now.elapsed, self.tree);
        for provider in roster.ids() {
            let has_spoken = roster[provider].take_speech(self.now.elapsed);
            self.note_unproven(roster, provider);
            let watch = &mut roster[provider];
            if !(has_spoken || polled.contains(provider) && !watch.is_unplaced()) {
                continue;
            }
            if watch.waives() {
                watch.objections.iter_mut().for_each(|it| it.notes.erase_lacks(|_| true));
            } else if watch.tip.as_ref().is_some_and(|tip| tip.work() < heaviest.work()) {
                let signed_by = watch.signed_by().filter(|_| !polled.contains(provider));
                let known = roster.known_tips.at(signed_by.unwrap_or(Duration::MAX), self.tree);
                let lacks = self.read(roster, |facts| facts.lacks_among(provider, &known));
                roster[provider].add_lacks(lacks, heaviest);
            }
        }
    }

    fn note_unproven(&self, roster: &mut Roster, provider: ProviderId) {
        if roster[provider].notes().unproven.is_some_and(|it| self.tree.find(it.tip).is_some()) {
            let proved =
                |facts: Facts| facts.proved(provider).map(|(it, lacks)| (it.clone(), lacks));
            if let Some((tip, lacks)) = self.read(roster, proved) {
                roster[provider].on_proved(&tip, lacks, self.tree.heaviest());
            }
        }
        roster[provider].note_unproven(self.now, self.tree);
    }

    /// Takes the providers that have missed a tip round to lack what the node may have heard them lack, if it has
    /// lost its notes of them. Those matter no more once it has heard most of the roster agree.
    pub fn presume_lacks(&self, roster: &mut Roster, is_agreed: bool) {
        for provider in roster.ids() {
            let Some(objections) = &mut roster[provider].objections else { continue };
            objections.lost_by.take_if(|_| is_agreed);
            let Some(lost_by) = objections.lost_by else { continue };
            let presumed = self.read(roster, |facts| Presumption::new(&facts, lost_by));
            let objections = roster[provider].objections.get_or_insert_default();
            objections.notes.add_lacks(presumed.lacks, self.tree.heaviest());
            presumed.sides.into_iter().for_each(|(at, side)| objections.notes.keep_side(at, side));
            objections.lost_by.take_if(|_| presumed.is_spent);
        }
    }

    /// Keeps each provider's sides with its notes. If the shown block stands, it erases those that are settled, and
    /// `earlier` is the height up to which the node had shown that branch before this review.
    pub fn tend_notes(&self, roster: &mut Roster, earlier: Option<u32>) {
        let noted = roster.those(|watch| !watch.notes().is_empty());
        if noted.is_empty() {
            return;
        }
        let changes = self.read(roster, |facts| {
            let settled =
                |provider| earlier.map(|it| facts.settled(provider, it)).unwrap_or_default();
            Vec::from_iter(noted.iter().map(|id| (id, facts.sides(id), settled(id))))
        });
        for (provider, sides, settled) in changes {
            let objections = roster[provider].objections.get_or_insert_default();
            sides.into_iter().for_each(|(lacked, side)| objections.notes.keep_side(lacked, side));
            objections.settle(&settled);
        }
    }

    /// Counts the node's wait towards the bars of the providers that obstruct this verdict, and ends its wait for
    /// the others. Returns whether any has been barred.
    pub fn count(&self, roster: &mut Roster, verdict: Option<&Verdict>, alarm: &mut Alarm) -> bool {
        let heaviest = self.tree.heaviest();
        let obstructions = verdict.map_or(&[][..], |it| &it.obstructions);
        let chosen = verdict.and_then(|it| heaviest.fork_point(it.chosen.as_ref()?));
        let is_held = chosen.is_none_or(|it| it.height() + MAX_LAG < heaviest.height());
        let online_unix = self.now.unix.saturating_sub(self.now.elapsed - self.online_since);
        let mut has_barred = false;
        roster.headers.follow(self.now.elapsed, heaviest);
        for provider in roster.ids() {
            let watch = &roster[provider];
            // A provider answers for a no that it has said since the node came online. A new block dates a no as a
            // nonce does. Any other may have been withdrawn long ago.
            let obstruction = obstructions.iter().find(|it| it.provider == provider).filter(|it| {
                let is_new = heaviest.ancestor(it.block.height).is_some_and(|block| {
                    Duration::from_secs(block.header().time.into()) + MINER_CLOCK_SLACK
                        > online_unix
                });
                is_new || watch.is_heard_on_arrival(self.online_since)
            });
            // A no that has expired costs no wait. It still completes a count, or a hold until then would bar nobody.
            let obstruction = obstruction.filter(|_| is_held || watch.bar.is_half_earned());
            let lacks_since = obstruction.and_then(|it| roster.headers.outweighed(it.side.work));
            let is_slow = lacks_since.is_some_and(|since| self.now.elapsed >= since + FAR_GRACE);
            let watch = &mut roster[provider];
            if watch.bar.observe(self.now.elapsed, obstruction, is_slow, heaviest, alarm) {
                has_barred |= watch.bar.is_in_force();
                // It gets another call for its headers before the next block counts.
                watch.failed_to_prove &= watch.bar.is_in_force();
            }
        }
        has_barred
    }
}
