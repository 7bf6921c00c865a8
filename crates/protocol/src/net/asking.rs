//! Joins a node's sendings to the rest of the machine, and checks the answers.

use std::net::SocketAddr;
use std::time::Duration;

use super::address::canonical;
use super::dialler::is_heard;
use super::peer::Errand;
use super::reach::{Report, Reporter, Via};
use super::sendings::{Purpose, Sent};
use crate::limits::SOURCE_SILENCE;
use crate::{
    Datagram, Event, Ground, Invitees, Listed, Machine, ProviderId, Remarks, Signed, SocketId,
    Statement, Target,
};

impl Machine {
    pub(crate) fn tend_sendings(&mut self) {
        // A node that is still dialable is still listed.
        let port = self.reach.outside_port().filter(|_| !self.reach.profile().reach.is_dialable());
        self.sendings.run(&mut self.out, port);
        let (now, roster) = (self.out.now, &self.check.roster);
        let has_word = |provider| is_heard(roster, now, provider);
        let dials = Vec::from_iter(std::iter::from_fn(|| self.sendings.poll_dial(has_word)));
        for (host, purpose) in dials {
            match host {
                Listed::Provider(provider)
                    if purpose == Purpose::Probe && is_heard(&self.check.roster, now, provider) =>
                {
                    self.dialler.spare_follow_up(now, provider)
                }
                Listed::Provider(provider) if purpose == Purpose::Probe => {
                    self.dialler.follow_up(provider, Errand::Listen)
                }
                Listed::Provider(provider) => self.dialler.stand_in(provider, errand(purpose)),
                Listed::Monitor(monitor) => self.query(Target::Monitor(monitor)),
            }
        }
    }

    pub(crate) fn on_datagram(&mut self, socket: SocketId, from: SocketAddr, bytes: &[u8]) {
        let mut answer = match Datagram::decode(bytes) {
            Some(Datagram::Answer(answer)) => answer,
            Some(Datagram::Cookie { tag, cookie }) => {
                return self.sendings.on_cookie(&mut self.out, socket, tag, cookie);
            }
            _ => return,
        };
        let Some(sent) = self.sendings.question(socket, answer.tag) else { return };
        let nonce = answer.nonce(sent.hash);
        let is_signed = match (sent.to, &mut answer.signed) {
            (Listed::Provider(provider), Signed::Statement(statement)) => {
                statement.claim.nonce = Some(nonce);
                statement.claim.provider == provider
                    && self.verifier.is_signed(&self.rules, statement)
            }
            (Listed::Monitor(monitor), Signed::Report(report)) => {
                report.answers(nonce, monitor, &self.rules)
            }
            _ => false,
        };
        // It may be anyone's, so it says nothing of the host. If that has another roster, a visit finds it out.
        if !is_signed {
            return;
        }
        // A provider that has restarted lists nobody, and hears from the relays when they anchor its clock again.
        let is_worth_calling =
            sent.purpose == Purpose::Arrival || self.reach.profile().reach.is_dialable();
        let port = self.reach.outside_port().filter(|_| is_worth_calling);
        self.sendings.on_answer(&mut self.out, socket, &sent, &answer, port);
        self.out.event(Event::Replied { host: sent.to, from });
        match (sent.to, answer.signed) {
            (Listed::Provider(provider), Signed::Statement(statement)) => {
                let (tip, headers) = (statement.claim.block, &answer.remarks.headers);
                self.follow(|it, cx| it.on_answer(cx, tip, headers));
                self.take_remarks(socket, provider, &sent, &answer.remarks, &statement);
                self.take_statement(provider, &sent, answer.remarks.held_ms, statement);
            }
            (Listed::Monitor(monitor), Signed::Report(signed)) => {
                self.stats.monitor_reports += 1;
                self.on_monitors_report(monitor, sent.asked_at, signed.report);
            }
            _ => {}
        }
    }

    fn take_statement(
        &mut self,
        provider: ProviderId,
        sent: &Sent,
        held_ms: i32,
        statement: Statement,
    ) {
        let (now, held) = (self.out.now, Duration::from_millis(held_ms.unsigned_abs().into()));
        let signed_from = match held_ms < 0 {
            true => sent.asked_at.saturating_sub(held.min(SOURCE_SILENCE)),
            false => now.min(sent.asked_at + held),
        };
        self.dialler.on_answered(now, &statement.claim);
        if sent.is_prompt {
            self.check.on_first_try(provider, sent.left_at);
        }
        self.take_annex(&statement, None);
        self.check.on_answer(now, sent.left_at, signed_from, statement);
        self.on_sounding_answered(provider, sent.asked_at);
        self.act_on_check();
    }

    fn take_remarks(
        &mut self,
        socket: SocketId,
        provider: ProviderId,
        sent: &Sent,
        remarks: &Remarks,
        statement: &Statement,
    ) {
        if remarks.roster_number > self.rules.roster_number {
            self.out.event(Event::NewerRoster(provider));
        }
        if sent.purpose == Purpose::Sounding {
            return;
        }
        self.dialler.book.learn(&remarks.referrals);
        if sent.purpose == Purpose::Arrival {
            let (by, via) = (Reporter::Provider(provider), Via::Datagram(socket));
            self.reach.on_report(Report { by, via, seen: canonical(remarks.seen) });
        }
        let is_invited = remarks.invites == Some(Invitees::Anyone)
            || remarks.invites.is_some() && self.reach.profile().relays;
        let would_stay = self.peers.member_provider(provider).is_none()
            && self.check.roster[provider].blamed.is_none();
        // Only headers show that providers are frozen, and relays may hide them.
        let lacked = statement.claim.dissents.iter().filter(|it| it.ground == Ground::Lacking);
        let mut named = lacked.map(|it| it.block()).chain(remarks.unfollowed);
        let has_headers = named.any(|block| self.tree.find(block).is_none());
        // A probe shows that relays are not bringing the news, so the first to name a tip is asked for it at once.
        let (tip, mut watches) = (statement.claim.block, self.check.roster.iter());
        let has_new_tip = sent.purpose == Purpose::Probe
            && self.tree.find(tip).is_none()
            && !watches.any(|(_, it)| it.latest.as_ref().is_some_and(|it| it.claim.block == tip));
        if is_invited && would_stay || has_headers || has_new_tip {
            self.dialler.follow_up(provider, errand(sent.purpose));
        }
    }
}

fn errand(purpose: Purpose) -> Errand {
    if purpose == Purpose::Arrival { Errand::Join } else { Errand::Listen }
}
