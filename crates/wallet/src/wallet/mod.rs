//! The wallet's state, and the one path by which it changes: a record is applied, then saved.

mod addresses;
mod convert;
mod copies;
mod desk;
mod issue;
mod labels;
mod limit_order;
mod order;
mod outbox;
mod outside;
mod quote;
mod reports;
mod restate;
mod storing;
mod sync;

use std::collections::BTreeMap;

use kestrel_search::{OlderFindings, Search};

pub(crate) use self::copies::*;
pub use self::desk::*;
pub use self::issue::*;
pub(crate) use self::labels::*;
pub use self::limit_order::*;
pub use self::order::*;
pub use self::outbox::*;
pub use self::outside::*;
pub use self::quote::*;
pub use self::reports::*;
pub use self::sync::*;
use crate::api::{Change, Info};
use crate::base::{Error, Network, ProviderKey, Result, RunId};
use crate::facts::{Entries, Facts, Finality, Followed, Graph, Provenance, Verdicts};
use crate::history::{Listings, Memo, Reader};
use crate::intents::{
    Activities, Activity, Batches, Endings, Labels, LimitOrders, Part, Postings, Requests,
};
use crate::keys::{Custody, Customers, DerivedKeys, Handouts, KeyId, Keychain, Signer, Vault};
use crate::plans::{Canceller, Purse, Run, Waiting};
use crate::storage::{Record, encode_write};

/// Where a wallet's seed comes from, and so where its search of the chain begins.
#[derive(Clone, Copy, Debug)]
pub enum Origin {
    /// No block up to this height can hold anything for it.
    New { height: u32 },
    /// It may have been in use since the genesis. Nobody's word on that is taken, since too late
    /// a start would hide coin.
    Restored,
}

/// Each part owns its state. The wallet's own methods are the rules that span several of them.
pub struct Wallet {
    network: Network,
    custody: Custody,
    keys: Keychain,
    /// For each [`AddressKind`](crate::api::AddressKind).
    handouts: [Handouts; 2],
    customers: Customers,
    graph: Graph,
    entries: Entries,
    provenance: Provenance,
    followed: Followed,
    finality: Finality,
    activities: Activities,
    batches: Batches,
    labels: Labels,
    postings: Postings,
    limit_orders: LimitOrders,
    endings: Endings,
    requests: Requests,
    waiting: Waiting,
    copies: Copies,
    verdicts: Verdicts,
    outbox: Outbox,
    run: Run,
    memo: Memo,
    search: Search,
    older: OlderFindings,
    /// The graph's revision when gaps were last looked for, and how far most providers were behind.
    reviewed: Option<(u64, Option<u32>)>,
    /// False only until a file is [converted](crate::wallet::convert).
    is_ringed: bool,
    fee_rates: BTreeMap<ProviderKey, u64>,
    unsaved: Vec<Record>,
}

impl Wallet {
    fn facts(&self) -> Facts<'_> {
        let Self { network, keys, graph, entries, provenance, followed, finality, .. } = self;
        let Self { search, older, verdicts, fee_rates, .. } = self;
        Facts {
            network,
            keys,
            graph,
            entries,
            provenance,
            followed,
            finality,
            search,
            older,
            verdicts,
            fee_rates,
        }
    }

    fn reader(&self) -> Reader<'_> {
        let Self { activities, batches, endings, requests, memo, .. } = self;
        Reader { facts: self.facts(), activities, batches, endings, requests, memo }
    }

    fn listings(&self) -> Listings<'_> {
        Listings {
            reader: self.reader(),
            postings: &self.postings,
            limit_orders: &self.limit_orders,
        }
    }

    fn purse(&self) -> Purse<'_> {
        let Self { waiting, run, .. } = self;
        Purse { listings: self.listings(), waiting, run, has_seed: self.vault().is_ok() }
    }

    fn canceller(&self) -> Canceller<'_> {
        self.purse().canceller()
    }

    fn maker(&self) -> Maker<'_> {
        Maker { purse: self.purse() }
    }

    fn report(&self) -> Report<'_> {
        let (Self { labels, custody, .. }, shared) = (self, SharedStock::default());
        Report { maker: self.maker(), labels, custody, shared }
    }

    pub fn derived_keys(&self) -> DerivedKeys {
        self.keys.derived()
    }

    /// Saves memory in a program that holds many copies of one wallet, as a simulation does.
    pub fn share_keys_with(&mut self, copy: &Self) {
        self.keys.share_with(&copy.keys);
    }

    /// Hands `write` what has changed, if anything has. It must add the bytes to the file in one
    /// atomic step and sync them. If it fails, drop this wallet and open the file again: what the
    /// trader was told had failed must not be saved and sent later.
    pub fn save<E>(&mut self, write: impl FnOnce(&[u8]) -> Result<(), E>) -> Result<(), E> {
        if self.graph.placed_between(self.search.saved_front(), self.search.front()).count() > 0 {
            // The amounts in those blocks are known now, and must still be after a restart.
            self.record_search(true);
        }
        self.record_search(!self.unsaved.is_empty());
        if !self.unsaved.is_empty() {
            self.keep_entries();
            self.finality.unsaved().into_iter().for_each(|it| self.record(Record::Certified(it)));
            write(&encode_write(&self.unsaved))?;
            self.unsaved = Vec::new();
        }
        Ok(())
    }

    fn record(&mut self, record: Record) {
        self.apply(record.clone()).expect("the wallet's own records refer to what it holds");
        let moved = match record {
            Record::Mined { txid, .. } => vec![txid],
            Record::Placed { block, .. } => self.graph.blocks[&block].txids.clone(),
            _ => Vec::new(),
        };
        moved.into_iter().for_each(|txid| self.graph.recount(txid, &self.keys));
        self.unsaved.push(record);
    }

    /// It leaves the coins uncounted. None if the record refers to something that no earlier one made.
    fn apply(&mut self, record: Record) -> Option<()> {
        if !self.is_only_of_quotes(&record) {
            self.memo.clear();
        }
        match record {
            Record::Born(_) | Record::Watched { .. } => return None,
            Record::WordsBackedUp => self.custody.mark_words_backed_up(),
            Record::Extended => self.custody.note_extension(),
            Record::Renumbered { base } => self.activities.events.renumber(base)?,
            Record::Derived { branch, keys } => self.keys.extend(branch, &keys),
            Record::HandedOut(key) => self.replay_old_handout(key)?,
            Record::TookOver { branch, next, .. } => self.replay_old_takeover(branch, next)?,
            Record::Gave { kind, index, handout } => {
                (index < self.network.ring_keys).then_some(())?;
                self.handouts[kind as usize].note(index, handout)
            }
            Record::Resumed { kind, from } => self.handouts[kind as usize].resume(from),
            Record::GaveDeposit { index, is_chosen } => (index < self.keys.deposit_count())
                .then(|| self.customers.note(index, is_chosen))?,
            Record::ResumedDeposits { from } => self.customers.resume(from),
            Record::EarlierPayers { script, payers } => self.labels.set_earlier(script, payers),
            Record::Accounts(accounts) => self.keys.accounts = Some(*accounts),
            Record::LookedFurther => self.keys.has_looked_further = true,
            Record::RingSearched => self.keys.is_ring_unsearched = false,
            Record::Issued(key) => {
                self.keys.mark_issued(key)?;
                self.replay_old_issue(key)
            }
            Record::Transaction { tx, made } => {
                let (tx, made) = self.endings.recognise(&tx).unwrap_or((tx, made));
                let fits = made.as_ref().is_none_or(|made| made.prevouts.len() == tx.input.len());
                let known = self.graph.txs.len();
                fits.then(|| self.graph.insert(tx, made))?;
                self.graph.date(known, self.search.tip().map_or(0, |tip| tip.height));
            }
            Record::Moved { txid, moved } if self.provenance.repeats_suspect(txid, &moved) => {}
            Record::Replayed { txid } => self.provenance.note_amounts(txid),
            Record::Moved { txid, moved } => {
                self.graph.note_replay(txid, moved, self.keys.extent())?;
                self.provenance.note_amounts(txid);
            }
            Record::Releases(releases) => self.begin_era(releases),
            Record::Doubted { txid } => self.graph.txs.get_mut(&txid)?.moved = None,
            Record::Mined { block, time, txid, proof } => {
                let known = self.graph.txs.get(&txid)?;
                self.keys.mark_paid(&known.tx, block.height >= self.network.genesis_height);
                self.note_unreplayed(txid);
                self.graph.unexplained.extend(self.facts().is_unexplained(txid).then_some(txid));
                self.verdicts.end_refusal(txid);
                self.graph.note_mined(block, time, txid, proof);
                self.hide_suspect_amounts(txid);
            }
            Record::Placed { block, on_chain } => {
                self.graph.place(block, on_chain);
                let txids = self.graph.blocks[&block].txids.clone();
                txids.into_iter().for_each(|txid| self.hide_suspect_amounts(txid));
            }
            Record::Followed(position) => self.search.load_position(position),
            Record::Weighed(work) => self.search.load_work(bitcoin::Work::from_le_bytes(work)),
            Record::Reviewed(findings) => self.search.load_findings(findings, self.graph.txs.len()),
            Record::Completed(completeness) => self.search.load_completeness(completeness),
            Record::Searched(change) => self.search.load_searched(change),
            Record::Sure(sure) => self.search.load_sure(sure),
            Record::Enrolled(providers) => self.search.load_enrolled(providers),
            Record::SearchedOlder(findings) => self.older = findings,
            Record::Read { .. } | Record::Resealed => {}
            Record::Certified(certified) => self.finality.load(certified),
            Record::Held(change) => self.entries.load(change),
            Record::Dated { id, time } => self.activities.fill(id, time)?,
            Record::Purposed { id, purpose, raises } => {
                self.activities.set_purpose(id, purpose, raises)?
            }
            Record::ReachedFar => self.keys.keep_far_keys(),
            Record::Ringed => self.is_ringed = true,
            Record::Opened { kind, time, to } => {
                self.activities.open(Activity::new(kind, time, to))
            }
            Record::Linked { id, txid, role } => {
                self.graph.txs.get_mut(&txid)?.activity = Some(id);
                let txs = &mut self.activities.edit(id)?.txs;
                txs.retain(|(other, _)| *other != txid);
                // Most items never get a second.
                txs.reserve_exact(1);
                txs.push((txid, role));
            }
            Record::Listed { id, outpoint, offer } => {
                self.graph.output(&outpoint)?;
                self.activities.list(id, outpoint, offer)?;
                self.note_cancellations(id, &outpoint)?;
            }
            Record::Unlisted { id } => {
                for txid in self.activities.unlist(id)? {
                    self.graph.txs.get_mut(&txid)?.activity = None;
                }
            }
            Record::Agreed { id, negotiation } => {
                let item = self.activities.edit(id)?;
                item.was_quoted |= negotiation.quoted.is_some();
                item.negotiation = Some(negotiation.into());
            }
            Record::Abandoned { id } => self.activities.edit(id)?.abandoned = true,
            Record::CalledOff { id } => self.activities.edit(id)?.call_off(&self.graph),
            Record::Fingerprint(master) => self.keys.fingerprint = Some(master),
            Record::Posted { quote, settings } => {
                self.activities.edit(quote)?;
                self.postings.post(quote, settings, self.graph.txs.len());
            }
            Record::Attached { id, quote, part } => {
                let item = self.activities.edit(id)?;
                item.quote = (!matches!(part, Part::Rung)).then_some(quote);
                item.is_restock |= matches!(part, Part::Split);
                self.postings.attach(quote, id, part)?;
                if let Some(order) = self.limit_orders.order_of(quote) {
                    self.limit_orders.join(order, id)?;
                }
            }
            Record::Ordered { order, mandate, root } => {
                self.graph.output(&root).and(self.activities.edit(order))?;
                self.limit_orders.open(order, mandate, root);
            }
            Record::Joined { order, part } => self.limit_orders.join(order, part)?,
            Record::Capped { order, daily_fees } => {
                self.limit_orders.all.get_mut(&order)?.daily_fees = Some(daily_fees);
            }
            Record::Stopped { order } => self.limit_orders.stop(order),
            Record::RanOut { order } => _ = self.limit_orders.ran_out.insert(order),
            Record::Ending(ending) => self.endings.insert(*ending)?,
            Record::Staked(stake) => self.postings.stake = stake,
            Record::Retractable(retraction) => self.postings.retraction = Some(retraction),
            Record::Serial(serial) => self.postings.serial = serial,
            Record::Withdrawn { quote } => self.postings.end(quote),
            Record::Descended { txid, parents } => self.graph.add_foreign(txid, parents)?,
            Record::Uprooted { txid, block } => self.graph.uproot(txid, block)?,
            Record::Proven { block, outpoint, proof } => {
                // Release 0.5.0 also kept the proof of tokens that were sent to a coin address.
                if crate::intents::shows_base_coin(&proof, outpoint) {
                    self.graph.keep_coin_proof(block, outpoint, proof)
                }
            }
            Record::Answered { txid, refusal } => self.verdicts.load(txid, refusal),
            Record::RefusalEnded { txid } => self.verdicts.end_refusal(txid),
            Record::SignedAhead { id, cancellation } => {
                self.endings.note_spare(&cancellation);
                self.activities.edit(id)?.presigned.push(*cancellation)
            }
            Record::Swept { id } => self.activities.edit(id)?.is_sweep = true,
            Record::Stocked { id, is_live } => self.activities.note_stocked(id, is_live)?,
            Record::Keyed { key, request, id } => {
                let signs_later = self.postings.get(id).is_some() || self.limit_orders.contains(id);
                self.requests.insert(key, request, id, signs_later)
            }
            Record::Copied => {
                self.copies.note_copy();
                self.handouts.iter_mut().for_each(Handouts::note_copy);
                self.customers.is_resumed = Some(false);
                self.limit_orders.stop_all();
                self.postings.retraction = None;
            }
            Record::OnlyCopy { height } => self.copies.declare(height, self.graph.txs.len()),
            Record::BareKeysAllowed => self.copies.allow_bare_keys(),
            Record::Prepared(prepared) => self.waiting.push(*prepared),
            Record::Unprepared(number) => self.waiting.remove(number)?,
            Record::Batched(batch) => self.batches.insert(batch),
            Record::ListKey { first, key } => self.batches.note_key(first, key),
            Record::Merged { id, into, role } => {
                for txid in self.activities.merge(id, into, role)? {
                    self.graph.txs.get_mut(&txid)?.activity = Some(into);
                }
            }
            Record::Logged { count, hash } => {
                self.activities.events.start_after(count, hash);
                self.postings.changes = 0;
            }
            Record::Compacted { .. } => self.postings.changes = 0,
            Record::Labelled { subject, text } => self.labels.set(subject, text),
            Record::MadeOn(trail) => self.search.made_on = trail,
            Record::Changed { id, state, block } => {
                let turn = self.activities.set_state(id, state)?;
                self.announce(Change::Activity { id, state, block, item: None }, turn);
            }
            Record::Remarked { id, remark } => {
                self.activities.edit(id)?.course.remark = Some(remark)
            }
            Record::SetAside(blocks) => self.graph.set_aside = blocks,
            Record::Reorganised { from, to } => {
                self.activities.note_fork();
                self.graph.note_fork(from, self.search.trail().to_vec());
                self.announce(Change::Reorganisation { from, to }, Default::default());
            }
        }
        Some(())
    }

    /// Whether a record bears on no transaction. One call may make such records for every quote and
    /// every limit order, and must not have the view made anew for each.
    fn is_only_of_quotes(&self, record: &Record) -> bool {
        match *record {
            Record::Changed { id, .. } | Record::Abandoned { id } | Record::Agreed { id, .. } => {
                self.activities.is(id, |item| item.txs.is_empty())
            }
            Record::Posted { .. } | Record::Withdrawn { .. } | Record::Stopped { .. } => true,
            _ => false,
        }
    }

    /// Notes a key that one of the wallet's transactions pays. Receiving addresses are [handed out](crate::keys::handouts).
    fn issue(&mut self, key: KeyId) {
        if key.branch.address_kind().is_none() && !self.keys.is_issued(key) {
            self.record(Record::Issued(key));
        }
    }

    pub fn network(&self) -> &Network {
        &self.network
    }

    /// Opening it is slow, so a driver does that elsewhere and then calls [`Wallet::unlock`].
    pub fn vault(&self) -> Result<&Vault> {
        self.custody.vault()
    }

    /// Whether it has a seed, and a passphrase guards that.
    pub fn is_encrypted(&self) -> bool {
        self.custody.is_encrypted()
    }

    /// Notes for good that the owner has the seed's words.
    pub fn mark_words_backed_up(&mut self) {
        if !self.custody.words_backed_up() {
            self.record(Record::WordsBackedUp);
        }
    }

    pub fn unlock(&mut self, signer: Signer) -> Result<()> {
        if !self.keys.belongs_to(&signer) {
            return Err(Error::BadFile("its seed does not match its public keys".into()));
        }
        if self.keys.fingerprint.is_none() {
            self.record(Record::Fingerprint(signer.fingerprint));
        }
        if let (None, Some(accounts)) = (self.keys.accounts, signer.public_keys().accounts) {
            self.record(Record::Accounts(accounts.into()));
        }
        if signer.has_extension && !self.custody.has_extension() {
            self.record(Record::Extended);
        }
        self.custody.unlock(signer);
        Ok(())
    }

    /// The private keys, for the wallet that replaces this one after a failed save.
    pub fn into_signer(self) -> Option<Signer> {
        self.custody.into_signer()
    }

    /// Forgets the private keys, unless no passphrase guards them anyway.
    pub fn lock(&mut self) {
        self.custody.lock();
    }

    pub fn info(&self) -> Info {
        let report = self.report();
        Info {
            watch_only: self.vault().is_err(),
            encrypted: self.is_encrypted(),
            locked: self.custody.is_locked(),
            locks_at: None,
            held: false,
            words_backed_up: self.custody.words_backed_up(),
            has_extension: self.custody.has_extension(),
            restored: report.coverage().first.is_some(),
            other_copy: self.sign_of_other_copy(),
            takes_bare_keys: self.takes_bare_keys(),
            block: self.search.tip(),
            scanned: self.search.searched(),
            rescanning_from: self.search.rescanning_from(),
            gaps: report.gaps(),
            fee_rate: report.fee_estimate() as f64 / 1000.0,
            descriptors: self.keys.descriptors(self.network.coin_type),
            offers_without_reserve: report.offers_without_reserve(),
            stuck: self.activities.stuck.iter().flatten().map(|(id, _)| *id).collect(),
            old_descriptors: self.keys.accounts.is_none(),
            deposit_addresses: self.keys.deposit_count(),
            descriptor_range: [0, self.network.ring_keys - 1],
        }
    }

    /// Names the node's present run. The wallet has no randomness of its own, and needs this to tell
    /// its orders from equal ones that another copy places on the same coins.
    pub fn set_run(&mut self, run: RunId) {
        self.run.id = run;
    }
}
