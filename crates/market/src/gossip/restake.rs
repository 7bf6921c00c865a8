//! The sheets whose stakes a block has just spent. Their makers list again within a moment, and an
//! order waits for that if such a sheet had its best row.
//!
//! A node that follows the book has those sheets, dormant. For one that is only now fetching it,
//! carriers still give them for that moment. It can't check their signatures, since its ledger no
//! longer has the owners. So they never enter its book, and cause one wait in a block at most.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use kestrel_protocol::PeerId;
use kestrel_wallet::Ledger;

use super::Gossip;
use crate::book::Held;
use crate::limits::{HAVE_IDS, RESTAKE_TIME, UNSTAKED_SHEETS};
use crate::listing::{Flaw, slots};
use crate::message::Note;
use crate::{Id, Listing};

/// The sheets that peers have given, and whose stakes the ledger lacks. They outlast a round of
/// comparisons, as do the best rows that they may have come with.
pub(super) struct Unstaked {
    /// The first of them sets this, so that a liar can't prolong the wait.
    pub until: Duration,
    sheets: BTreeMap<Id, Held>,
}

impl Gossip {
    /// The sheets whose makers have yet to list on another stake, each with the time until which that
    /// is expected.
    pub(crate) fn restaking(&self, now: Duration) -> Vec<(&Held, Duration)> {
        let heard = self.unstaked.iter().filter(|it| now < it.until);
        let heard = heard.flat_map(|it| it.sheets.values().map(|held| (held, it.until)));
        let mut recent: Vec<_> = self.book.unstaked(now).chain(heard).collect();
        if !recent.is_empty() {
            let key = |held: &Held| held.stall().map(|stall| stall.key);
            let listed: BTreeSet<_> = self.book.all().map(key).collect();
            recent.retain(|(held, _)| !listed.contains(&key(held)));
        }
        recent
    }

    /// A comparison leaves them out, since its sums are of the listings that stand.
    pub(super) fn name_unstaked(&mut self, peer: PeerId, now: Duration) {
        let ids: Vec<_> = self.book.unstaked(now).map(|(held, _)| held.id).take(HAVE_IDS).collect();
        if !ids.is_empty() {
            self.tell(peer, Note::Have { height: self.height(), ids });
        }
    }

    pub(super) fn admit_from_peer(
        &mut self,
        listing: Listing,
        ledger: &dyn Ledger,
        now: Duration,
    ) -> Result<bool, Flaw> {
        if !self.has_compared()
            && matches!(&listing, Listing::Sheet(sheet) if sheet.stall.is_sound())
            && self
                .book
                .kept_at(&listing.outpoint())
                .is_none_or(|kept| kept.rank() < listing.rank())
            && listing.backing(ledger, self.book.roster()).is_none()
        {
            let begin = || Unstaked { until: now + RESTAKE_TIME, sheets: BTreeMap::new() };
            let (sheets, (id, bytes)) =
                (&mut self.unstaked.get_or_insert_with(begin).sheets, listing.measure());
            if sheets.len() < UNSTAKED_SHEETS && slots(bytes).is_some() {
                sheets.insert(id, Held::new(listing.clone(), id, now));
            }
        }
        self.book.admit(listing, false, ledger, now)
    }
}
