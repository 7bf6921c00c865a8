//! Keeps a provider's or a monitor's responder told what to sign.

use std::net::SocketAddr;
use std::time::Duration;

use super::admission::Seat;
use super::peer::Kind;
use super::uplink::Uplink;
use crate::limits::{
    DATAGRAM_FRAMING_BYTES, MOST_BRIEFED_REFERRALS, PROVIDER_REFERRALS, QUESTION_BYTES,
    SHARED_UPLINK_PERCENT, SOURCE_POLL, VISITS_CLAIM_PARTS,
};
use crate::signer::Signer;
use crate::{Briefing, Claim, Invitees, Machine, Output, Questioned, Word};

#[derive(Default)]
pub(crate) struct Briefer {
    /// The questions that have begun to wait since the last briefing that served any.
    waiting: usize,
    /// The last briefing's claim without its time, and when that was given.
    last: Option<(Option<Claim>, Duration)>,
    referrals: Vec<SocketAddr>,
}

impl Machine {
    /// Paces what is sent by another upload cap. The door, the responder, the places and what visitors get keep to the first one, so a
    /// few callers can stand for a large fleet without slowing the members, whose number no fleet changes.
    pub fn raise_upload_cap(&mut self, rate: u64) {
        self.out.callers_rate.get_or_insert(self.out.uplink.rate());
        self.out.uplink = Uplink::new(Some(rate));
    }

    pub(crate) fn on_questioned(&mut self, tally: Questioned) {
        let Questioned { waiting, arrivals, answered, cookies, shed, bytes, registered } = tally;
        self.stats.questions_answered += u64::from(answered);
        self.stats.cookies_sent += u64::from(cookies);
        self.stats.questions_shed += u64::from(shed);
        self.out.count_replies(bytes);
        self.census.count(self.out.now, arrivals);
        let each = (QUESTION_BYTES + DATAGRAM_FRAMING_BYTES) as u64;
        self.count_inflow(u64::from(answered + cookies + shed) * each);
        if self.monitor.is_some() {
            self.stats.monitor_reports += u64::from(answered);
            if waiting > 0 {
                self.brief_on_outages();
            }
            return;
        }
        registered.into_iter().for_each(|address| self.directory.on_listener(address));
        if waiting > 0 {
            self.briefer.waiting += waiting as usize;
            self.nonces.want_check();
        }
    }

    pub(crate) fn brief_on_outages(&mut self) {
        let word = self.outage_report(Default::default()).map(Word::Report);
        self.send_briefing(word, self.out.now);
    }

    /// The full node has named its tip in reply to a ping of `checked_at`, for which questions may be waiting.
    pub(super) fn brief_on_tip(&mut self, checked_at: Duration, serves_waiting: bool) {
        let has_word = |it: &Signer| serves_waiting || !it.is_holding_back(self.out.now);
        if !self.sendings.has_udp || !self.signer.as_deref().is_some_and(has_word) {
            return;
        }
        let claim = self.sign(Signer::claim_for_askers).flatten();
        let (now, briefer) = (self.out.now, &mut self.briefer);
        let timeless = claim.clone().map(|claim| Claim { time_ms: 0, ..claim });
        let is_fresh = |(last, at): &(_, _)| *last == timeless && now < *at + SOURCE_POLL / 2;
        if briefer.last.as_ref().is_some_and(is_fresh) && !serves_waiting {
            return;
        }
        if serves_waiting {
            let askers = std::mem::take(&mut briefer.waiting)
                .clamp(1, MOST_BRIEFED_REFERRALS / PROVIDER_REFERRALS);
            briefer.referrals.clear();
            for _ in 0..askers {
                let is_new = |address| !briefer.referrals.contains(&address);
                let drawn = self.directory.refer(&mut self.out.rng, Kind::Leaf, is_new);
                briefer.referrals.extend(drawn);
            }
        }
        briefer.last = Some((timeless, now));
        self.send_briefing(claim.map(Word::Claim), checked_at);
    }

    fn send_briefing(&mut self, word: Option<Word>, checked_at: Duration) {
        let shared =
            self.out.callers_rate.unwrap_or(self.out.uplink.rate()) * SHARED_UPLINK_PERCENT / 100;
        let is_provider = self.signer.is_some();
        let tip = match &word {
            Some(Word::Claim(claim)) => self.tree.find(claim.block).cloned(),
            _ => None,
        };
        let briefing = Briefing {
            rules: self.rules.clone(),
            word,
            tip,
            at: self.out.now,
            checked_at,
            rate: shared - self.out.visit_rate().min(shared / VISITS_CLAIM_PARTS),
            referrals: self.briefer.referrals.clone(),
            invites: self.invitees(),
            wants_relays: is_provider && self.directory.is_short(),
            unfollowed: self.unfollowed().map(|tip| tip.id()).filter(|_| is_provider),
        };
        self.out.queue.push_back(Output::Brief(Box::new(briefing)));
    }

    fn invitees(&self) -> Option<Invitees> {
        let members = self.host.as_ref()?;
        let has_evidence = self.check.proofs().evidence().is_some() && !self.knows_many_relays();
        if members.free_places(Seat::Leaf) > 0 || has_evidence {
            return Some(Invitees::Anyone);
        }
        (members.free_places(Seat::Guest) > 0).then_some(Invitees::Relays)
    }
}
