//! Takes over the files of earlier releases. No other module knows which release wrote what.
//!
//! | Release | What its files lack or have wrong |
//! |---|---|
//! | 5b2e521 | Rings of keys, findings of the search, the master fingerprint, quotes' settings, and whether an offer was live. Idempotency keys stand for addresses as they were typed |
//! | Up to 7457b59 | The chain on which a wallet was made, and the blocks from there to its first sync. Some strangers' payments read as offers |
//! | Up to a42652a4 | Writes have version 1, with records that have since been retired |
//! | Up to a72569ad | Whom an address was given to. After the last address, they gave paid ones to further payers |
//! | Up to 73fd7b9c | The certified block. Their items became final by depth alone |

use kestrel_search::Gap;

use crate::api::State;
use crate::base::FINAL_DEPTH;
use crate::intents::{Quota, Settings};
use crate::keys::{Branch, DerivedKeys, Handout, Handouts, KeyId};
use crate::storage::Record;
use crate::wallet::Wallet;

impl Wallet {
    /// Brings a file that has just been replayed up to date. It adds nothing to a current one.
    pub(crate) fn convert(&mut self, earlier: Option<&DerivedKeys>) {
        if !self.is_ringed {
            self.put_on_rings(earlier);
        }
        if self.facts().coverage().first.is_some() {
            self.handouts.iter_mut().for_each(Handouts::presume_copy);
            self.customers.is_resumed.get_or_insert(false);
        }
        self.keep_final_items();
        self.search_skipped_blocks();
        self.derive();
        self.unlist_invented_offers();
        self.upgrade_quotes();
    }

    /// An upgrade takes no item's state back, even while no block is known to be certified.
    fn keep_final_items(&mut self) {
        let items = (1..=self.activities.last_id()).filter_map(|id| self.activities.get(id).ok());
        let finals = items.filter(|item| item.state == Some(State::Final));
        let blocks = finals.filter_map(|item| self.graph.txs[&self.reader().assess(item).1?].block);
        // While the history is on an old chain, a final item may be mined again on one that nobody has certified.
        let blocks = blocks.filter(|&block| !self.facts().is_past_horizon(block));
        let highest = blocks.map(|block| block.height).max();
        self.finality.inherit(highest);
    }

    /// Any address that those releases gave out may be a payer's.
    pub(crate) fn replay_old_issue(&mut self, key: KeyId) {
        if let Some(kind) = key.branch.address_kind() {
            self.handouts[kind as usize].note(key.index, Handout::Fresh);
        }
    }

    /// If the address had an earlier payer, its deposits so far keep that payer's label.
    pub(crate) fn replay_old_handout(&mut self, key: KeyId) -> Option<()> {
        key.branch.address_kind().filter(|_| self.keys.is_in_ring(key))?;
        let is_again = key.index < self.keys.top(key.branch);
        self.resume_if_new();
        self.keys.mark_issued(key)?;
        self.replay_old_issue(key);
        if let Some(tip) = self.search.tip().filter(|_| is_again) {
            // The earlier payer's deposits were final, and a fork may put the next one's in any later block.
            self.labels.pass_on(self.keys.script(key), tip.height.saturating_sub(FINAL_DEPTH));
        }
        Some(())
    }

    /// `next` is set if the original had used up the ring.
    pub(crate) fn replay_old_takeover(&mut self, branch: Branch, next: Option<u64>) -> Option<()> {
        let kind = branch.address_kind()?;
        next.inspect(|_| self.handouts[kind as usize].resume(self.network.ring_keys));
        Some(())
    }

    /// Those releases let a copy go on after the last paid address, where the original's open invoices are.
    /// So only a wallet that had no past counts as resumed.
    fn resume_if_new(&mut self) {
        if self.is_new_to_its_signer() {
            self.handouts.iter_mut().for_each(|handouts| handouts.resume(0));
        }
    }

    /// Takes over a wallet of release 5b2e521. It may be an old copy of one that went past the ring.
    fn put_on_rings(&mut self, earlier: Option<&DerivedKeys>) {
        self.record(Record::Ringed);
        self.record(Record::ReachedFar);
        if let Some(earlier) = earlier {
            self.add_keys(|keys, branch| keys.lacking(branch, earlier));
        }
        self.derive();
        if self.search.first() > Some(self.network.genesis_height) {
            // That release believed the height of a restore.
            self.search.presume(Some(Gap::Unfound));
            self.rescan(0);
        } else {
            self.search.presume(self.reader().find_gap());
        }
    }

    /// Mends a file in which an earlier release counted blocks as searched that were not, or not for
    /// all the keys that count.
    fn search_skipped_blocks(&mut self) {
        if let Some(height) = self.search.skipped_unnoted() {
            self.rescan(height);
        }
        if self.keys.is_ring_unsearched || self.keys.lacks_watched_keys() {
            self.record(Record::RingSearched);
            self.rescan_all();
        }
    }

    /// Takes back the offers that earlier releases read into recoveries and strangers' payments.
    fn unlist_invented_offers(&mut self) {
        let openings: Vec<_> = self.activities.listed.keys().map(|lot| lot.txid).collect();
        openings.into_iter().for_each(|txid| self.unlist_if_foreign(txid));
    }

    /// Takes over the open quotes of release 5b2e521. Their makers agreed to no fees.
    fn upgrade_quotes(&mut self) {
        let old = (1..=self.activities.last_id()).filter_map(|id| {
            let negotiation = self.activities.get(id).ok()?.negotiation.as_ref()?;
            let is_old = self.activities.is_negotiating(id) && self.postings.of_item(id).is_none();
            Some((id, negotiation.quoted.filter(|_| is_old)?, negotiation.terms.tokens))
        });
        for (quote, quoted, tokens) in old.collect::<Vec<_>>() {
            let (quota, least) = (Quota { first_fill: 0, tokens }, quoted.least);
            let settings = Settings { quoted, quota, least, least_fee_rate: None, fee_budget: 0 };
            self.record(Record::Posted { quote, settings });
        }
    }
}
