//! What most providers last said of each open transaction. They may lie, so a verdict only chooses
//! among conflicting transactions, and ends none.

use std::collections::BTreeMap;

use bitcoin::Txid;
use kestrel_messages::{Cause, Refusal, Verdict};

use crate::base::MAX_REASON_CHARS;

#[derive(Default)]
pub(crate) struct Verdicts {
    last: BTreeMap<Txid, Verdict>,
    /// The causes of those in the wallet's file. An acceptance has none.
    saved: BTreeMap<Txid, Option<Cause>>,
    /// How often more has changed than the words.
    pub changes: u64,
}

impl Verdicts {
    pub fn refusal(&self, txid: Txid) -> Option<&Refusal> {
        match self.last.get(&txid)? {
            Verdict::Refused(refusal) => Some(refusal),
            Verdict::Accepted | Verdict::Unanswered => None,
        }
    }

    pub fn cause(&self, txid: Txid) -> Option<Cause> {
        self.refusal(txid).map(|refusal| refusal.cause)
    }

    pub fn is_refused(&self, txid: Txid) -> bool {
        self.refusal(txid).is_some()
    }

    pub fn end_refusal(&mut self, txid: Txid) {
        if self.is_refused(txid) {
            self.last.remove(&txid);
        }
        if self.has_saved_refusal(txid) {
            self.saved.remove(&txid);
        }
    }

    pub fn has_saved_refusal(&self, txid: Txid) -> bool {
        self.saved.get(&txid).is_some_and(Option::is_some)
    }

    pub fn is_accepted(&self, txid: Txid) -> bool {
        self.last.get(&txid) == Some(&Verdict::Accepted)
    }

    /// Whether the wallet has tried to send a transaction, and has never had an answer.
    pub fn is_unanswered(&self, txid: Txid) -> bool {
        self.last.get(&txid) == Some(&Verdict::Unanswered)
    }

    /// Says whether more has changed than the words. Silence leaves an earlier answer standing.
    pub fn note(&mut self, txid: Txid, mut verdict: Verdict) -> bool {
        let gist = |verdicts: &Self| {
            let refusal = verdicts.refusal(txid).map(|it| (it.cause, it.fee_to_beat));
            (verdicts.is_accepted(txid), refusal)
        };
        let before = gist(self);
        if let Verdict::Refused(Refusal { reason, .. }) = &mut verdict {
            let plain = reason.chars().filter(|c| c.is_ascii_graphic() || *c == ' ');
            *reason = plain.take(MAX_REASON_CHARS).collect();
        }
        if verdict != Verdict::Unanswered || !self.last.contains_key(&txid) {
            self.last.insert(txid, verdict);
        }
        let is_news = before != gist(self);
        self.changes += u64::from(is_news);
        is_news
    }

    pub fn load(&mut self, txid: Txid, refusal: Option<(Cause, String)>) {
        // Saving a verdict loads it too, and the file has no fee.
        let fee_to_beat = self.refusal(txid).and_then(|refusal| refusal.fee_to_beat);
        let refusal = refusal.map(|(cause, reason)| Refusal { cause, reason, fee_to_beat });
        self.last.insert(txid, refusal.map_or(Verdict::Accepted, Verdict::Refused));
        self.saved.insert(txid, self.cause(txid));
    }

    /// Whether there is a verdict that the file lacks.
    pub fn is_unsaved(&self, txid: Txid) -> bool {
        let is_answered = self.is_accepted(txid) || self.is_refused(txid);
        is_answered && self.saved.get(&txid) != Some(&self.cause(txid))
    }

    /// Forgets the verdicts on what is mined or dead, unless a restart would bring them back.
    pub fn retain(&mut self, is_open: impl Fn(&Txid) -> bool) {
        self.last.retain(|txid, _| is_open(txid) || self.saved.contains_key(txid));
    }
}
