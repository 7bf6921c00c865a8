//! The offers whose outputs are gone. Those that a trader looks at are asked about once for each block.

use std::collections::BTreeMap;
use std::ops::Range;
use std::time::Duration;

use bitcoin::{OutPoint, TxOut};
use kestrel_messages::limits::MAX_QUERY_OUTPUTS;
use kestrel_messages::outspend::{Outspend, OutspendQuery, Purpose};
use kestrel_messages::query::{self, Answer, Query};
use kestrel_wallet::Side;

use crate::limits::LONGEST_VETTING_GAP;
use crate::{Gossip, Row, Source};

/// An offer's output as its seller signed it.
pub(super) type Lot = (OutPoint, TxOut);

#[derive(Default)]
pub(crate) struct Outputs(BTreeMap<OutPoint, Finding>);

struct Finding {
    output: TxOut,
    /// The height at which to ask again.
    due: u32,
    gone_since: Option<u32>,
}

impl Outputs {
    fn finding(&self, row: &Row<'_>) -> Option<&Finding> {
        let finding = self.0.get(&row.id.outpoint)?;
        (lot_of(row)?.1 == finding.output).then_some(finding)
    }

    pub fn hides(&self, row: &Row<'_>) -> bool {
        self.finding(row).is_some_and(|finding| finding.gone_since.is_some())
    }
}

pub(super) fn question(lots: &[Lot]) -> Vec<u8> {
    query::encode(&Query::Outspends(OutspendQuery { outputs: lots.into(), purpose: Purpose::Book }))
}

fn lot_of(row: &Row<'_>) -> Option<Lot> {
    let Source::Standing(offer) = row.source else { return None };
    Some((offer.outpoint, offer.prevout()))
}

impl Gossip {
    /// The outputs to ask about now, for the asks in `page` and those that are hidden among them.
    pub(super) fn take_unvetted(
        &mut self,
        page: Range<usize>,
        height: u32,
        now: Duration,
    ) -> Vec<Lot> {
        let (mut place, mut lots, taken) = (0, Vec::new(), self.book().taken_notes());
        for row in self.known_rows(Side::Sell, now) {
            if place >= page.end || lots.len() == MAX_QUERY_OUTPUTS {
                break;
            }
            if place >= page.start
                && !taken.hide(&row)
                && self.vetting.finding(&row).is_none_or(|old| old.due <= height)
            {
                lots.extend(lot_of(&row));
            }
            place += usize::from(!taken.hide(&row) && !self.vetting.hides(&row));
        }
        let Outputs(mut findings) = std::mem::take(&mut self.vetting);
        findings.retain(|outpoint, _| self.book().standing(outpoint).is_some());
        for (outpoint, output) in lots.iter().cloned() {
            let old = findings.get(&outpoint).filter(|old| old.output == output);
            let gone_since = old.and_then(|old| old.gone_since);
            // Each question about a hidden offer goes to every provider, and a fork gets less likely.
            let gap = gone_since.map_or(1, |since| height.saturating_sub(since));
            let due = height + gap.clamp(1, LONGEST_VETTING_GAP);
            findings.insert(outpoint, Finding { output, due, gone_since });
        }
        self.vetting = Outputs(findings);
        lots
    }

    /// Takes the answers about `lots` of some of the roster's `providers`. Gives the lots that they
    /// leave undecided: nobody has them, and no more than half of the roster has said so.
    pub(super) fn weigh_outputs(
        &mut self,
        lots: Vec<Lot>,
        answers: &[Vec<u8>],
        providers: usize,
        height: u32,
    ) -> Vec<Lot> {
        let answers =
            Vec::from_iter(answers.iter().filter_map(|body| match query::decode(body)? {
                Answer::Outspends(answer) => Some(answer.outputs),
                _ => None,
            }));
        let mut undecided = Vec::new();
        for (at, lot) in lots.into_iter().enumerate() {
            let finding = self.vetting.0.get_mut(&lot.0).filter(|finding| finding.output == lot.1);
            let Some(finding) = finding else { continue };
            let said = || answers.iter().filter_map(|answer| answer.get(at));
            if said().any(|outspend| *outspend != Outspend::Gone) {
                finding.gone_since = None;
            } else if 2 * said().count() > providers {
                finding.gone_since.get_or_insert(height);
            } else {
                undecided.push(lot);
            }
        }
        undecided
    }
}
