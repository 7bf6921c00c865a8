//! Trading: a wallet never loses its keys, or an order that it has acknowledged.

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
        match earlier.find(|(_, receipt)| !held.contains(receipt)) {
            None => Ok(()),
            Some((_, Receipt::Keys { .. })) => Err("no longer has its keys".into()),
            Some((at, Receipt::Item { id, .. })) => Err(format!(
                "has lost item {id}, which it acknowledged at {:.3} s",
                *at as f64 / 1000.0
            )),
        }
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
}
