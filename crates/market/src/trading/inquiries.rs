//! Carries the book's [inquiries](Inquiry) to the providers. They outlast the order that began them.

use std::ops::Range;
use std::time::Duration;

use kestrel_protocol::Callee;

use super::Turn;
use crate::Inquiry;
use crate::limits::VETTING_TIMEOUT;

pub(super) struct OpenInquiry {
    inquiry: Inquiry,
    calls: Vec<u64>,
    answers: Vec<Vec<u8>>,
    deadline: Duration,
}

impl Turn<'_> {
    /// Asks what is due about the asks in `page`.
    pub fn vet(&mut self, page: Range<usize>) {
        let asked = (self.situation.roster.len(), self.seed());
        if let Some(inquiry) = self.gossip.vet(page, asked, self.ledger, self.now()) {
            self.inquire(inquiry);
        }
    }

    fn inquire(&mut self, inquiry: Inquiry) {
        let ask = |(provider, service, body)| self.ask(Callee::Provider(provider), service, body);
        let (calls, deadline) = (inquiry.calls().map(ask).collect(), self.now() + VETTING_TIMEOUT);
        self.has_reached(deadline);
        self.agenda.inquiries.push(OpenInquiry { inquiry, calls, answers: Vec::new(), deadline });
    }

    pub fn poll_inquiries(&mut self) {
        for mut open in std::mem::take(&mut self.agenda.inquiries) {
            open.answers.extend(self.answers(&mut open.calls));
            if !open.calls.is_empty() && !self.has_reached(open.deadline) {
                self.agenda.inquiries.push(open);
            } else if let Some(next) =
                self.gossip.conclude(open.inquiry, &open.answers, self.height())
            {
                self.inquire(next);
            }
        }
    }
}
