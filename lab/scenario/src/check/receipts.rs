//! Trading: a wallet never loses its keys, or an order or a cancellation that it has acknowledged.

use crate::{Millis, Receipt};

/// What one wallet has acknowledged, and when.
#[derive(Default)]
pub(super) struct Receipts(Vec<(Millis, Receipt)>);

impl Receipts {
    pub fn note(&mut self, at: Millis, receipts: &[Receipt]) {
        self.0.extend(receipts.iter().map(|&receipt| (at, receipt)));
    }

    /// Judges all that the wallet holds, by a call that was made at `sent`.
    pub fn check(&self, sent: Millis, held: &[Receipt]) -> Result<(), String> {
        let mut earlier = self.0.iter().filter(|(at, _)| *at < sent);
        let Some((at, lost)) = earlier.find(|(_, receipt)| !held.contains(receipt)) else {
            return Ok(());
        };
        let lost = match lost {
            Receipt::Keys { .. } => return Err("no longer has its keys".into()),
            Receipt::Item { id, .. } => format!("item {id}"),
            Receipt::Cancellation { id, .. } => format!("the cancellation of item {id}"),
        };
        Err(format!("has lost {lost}, which it acknowledged at {:.3} s", *at as f64 / 1000.0))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn what_was_acknowledged_before_a_call_must_be_in_its_reply() {
        let (keys, order) = (Receipt::Keys { digest: 1 }, Receipt::Item { id: 4, digest: 2 });
        let mut receipts = Receipts::default();
        receipts.note(0, &[keys]);
        receipts.note(50, &[order]);
        assert_eq!(receipts.check(50, &[keys]), Ok(()));
        assert_eq!(receipts.check(51, &[order, keys]), Ok(()));
        for (held, cause) in [
            ([keys, keys], "lost item 4"),
            ([keys, Receipt::Item { id: 4, digest: 3 }], "lost item 4"),
            ([Receipt::Keys { digest: 9 }, order], "its keys"),
        ] {
            assert!(receipts.check(51, &held).unwrap_err().contains(cause), "{held:?}");
        }
    }

    #[test]
    fn a_certain_cancellation_may_not_turn_into_a_race() {
        let cancellation = |certain| Receipt::Cancellation { id: 4, certain };
        let mut receipts = Receipts::default();
        receipts.note(50, &[cancellation(true)]);
        assert_eq!(receipts.check(51, &[cancellation(true)]), Ok(()));
        let verdict = receipts.check(51, &[cancellation(false)]);
        assert!(verdict.unwrap_err().contains("cancellation of item 4"));
    }
}
