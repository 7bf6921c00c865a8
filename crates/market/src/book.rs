//! One listing for each ledger entry, within a fixed size.
//!
//! When the book is full, the listings with the fewest tokens behind each slot go. So to push out an
//! honest listing, a flooder must hold more tokens than it does for every slot in the book.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use bitcoin::{OutPoint, Transaction, Txid};
use kestrel_ledger::{LedgerHash, Owner, Tokens};
use kestrel_wallet::{Ledger, Network, Quote, Side, Terms, Wallet};

use crate::limits::{
    CLEAN_BLOCKS, DORMANT_BLOCKS, FORGIVEN_FAILURES, FORGIVEN_MISSES, IDS_PER_SUM, MISS_GAP,
    RESTAKE_TIME, SHUN_BLOCKS, SLOT_BYTES,
};
use crate::listing::{Flaw, MakerId, slots};
use crate::message::Claim;
use crate::row::Rate;
use crate::{Fill, Id, Listing, Source, Stall};

/// Ids fall into this many buckets by their first byte.
pub(crate) const BUCKETS: usize = 256;

pub(crate) struct Held {
    pub listing: Listing,
    /// A sheet's stall with the changes that its maker has told this node of, ahead of its next sheet.
    pub amended: Option<Box<Stall>>,
    pub id: Id,
    /// Tokens for each slot. It is zero while dormant.
    pub stake: u64,
    slots: u8,
    pub is_own: bool,
    /// Who signed it, if it is a sheet.
    signer: Option<Box<Owner>>,
    /// The key of the last sheet on this entry that had quotes.
    pub maker: Option<MakerId>,
    /// The height and the elapsed time at which its entry was found to have left the ledger.
    dormant_since: Option<(u32, Duration)>,
    /// When it came, in elapsed time.
    pub received: Duration,
    /// When its entry was last in this node's news.
    pub announced: Option<Duration>,
    failures: u8,
    shunned_until: u32,
    /// The purchase for which an offer is left out, if that is the cause. Its buyer can still undo it.
    purchase: Option<Box<Txid>>,
    misses: Misses,
}

/// How often in a row a maker has answered and not traded as listed, and when it last did.
#[derive(Clone, Copy, Default)]
struct Misses {
    count: u8,
    height: u32,
    time: Duration,
}

impl Held {
    /// A listing that has no place in the book yet.
    pub fn new(listing: Listing, id: Id, received: Duration) -> Self {
        Self {
            listing,
            amended: None,
            id,
            stake: 0,
            slots: 0,
            is_own: false,
            signer: None,
            maker: None,
            dormant_since: None,
            received,
            announced: None,
            failures: 0,
            shunned_until: 0,
            purchase: None,
            misses: Misses::default(),
        }
    }

    /// Until when a dormant sheet's maker is expected to list on another stake, unless that has passed.
    fn restaked_by(&self, now: Duration) -> Option<Duration> {
        Some(self.dormant_since?.1 + RESTAKE_TIME).filter(|until| now < *until)
    }

    /// What a sheet's maker offers, as far as this node knows.
    pub fn stall(&self) -> Option<&Stall> {
        let Listing::Sheet(sheet) = &self.listing else { return None };
        Some(self.amended.as_deref().unwrap_or(&sheet.stall))
    }

    pub fn claim(&self) -> Claim {
        Claim { outpoint: self.listing.outpoint(), stake: self.stake, slots: self.slots }
    }

    /// An upper bound on its listing's length.
    pub fn bytes(&self) -> usize {
        usize::from(self.slots) * SLOT_BYTES
    }
}

pub struct Book {
    network: Network,
    /// The providers' keys.
    roster: Vec<[u8; 32]>,
    /// Boxed, because a tree's nodes are half empty.
    held: BTreeMap<OutPoint, Box<Held>>,
    /// The listings that are not dormant.
    live: BTreeMap<Id, OutPoint>,
    dormant_sheets: BTreeMap<Id, OutPoint>,
    by_stake: BTreeSet<(u64, OutPoint)>,
    /// The rates of the listings in those two maps without the taken offers. In a rush, thousands of
    /// the best are taken, and every shortlist would have to pass them.
    by_rate: BTreeSet<(Rate, OutPoint)>,
    /// A provider has seen an offer taken, which it leaves out until this height.
    taken_until: u32,
    /// The offers that it leaves out for that reason.
    taken: BTreeSet<OutPoint>,
    /// This node's offers that it has refused or dropped for lack of room.
    left_out: BTreeSet<OutPoint>,
    free_slots: usize,
    height: u32,
    /// The ledger that bears out every standing listing, if that is known.
    checked: Option<LedgerHash>,
    version: u64,
}

impl Book {
    pub fn new(network: Network, slots: usize) -> Self {
        let (held, live, dormant_sheets, by_stake, by_rate, taken_until, taken) =
            Default::default();
        Self {
            network,
            roster: Vec::new(),
            held,
            live,
            dormant_sheets,
            by_stake,
            by_rate,
            taken_until,
            taken,
            left_out: BTreeSet::new(),
            free_slots: slots,
            height: 0,
            checked: None,
            version: 0,
        }
    }

    pub(crate) fn network(&self) -> &Network {
        &self.network
    }

    /// Names the providers, whose notes of taken offers it keeps.
    pub fn set_roster(&mut self, keys: Vec<[u8; 32]>) {
        self.version += u64::from(self.roster != keys);
        self.roster = keys;
    }

    pub(crate) fn roster(&self) -> &[[u8; 32]] {
        &self.roster
    }

    /// Whether a listing is in the book, or has the stake for a place in it.
    pub(crate) fn has_room_for(&self, listing: &Listing, ledger: &dyn Ledger) -> bool {
        let (tokens, slots) =
            (listing.backing(ledger, &self.roster).map(|it| it.tokens), slots(listing.measure().1));
        tokens.zip(slots).is_none_or(|(tokens, slots)| {
            self.room_for(listing.outpoint(), (tokens.0 / slots as u64).max(1), slots).is_some()
        })
    }

    /// The same for a listing that a peer has only described.
    pub(crate) fn would_hold(&self, Claim { outpoint, stake, slots }: Claim) -> bool {
        self.room_for(outpoint, stake, slots.into()).is_some()
    }

    pub(crate) fn left_out(&self) -> impl Iterator<Item = &OutPoint> {
        self.left_out.iter()
    }

    /// The traders' listings that stand at the last block checked.
    pub fn listings(&self) -> usize {
        self.live.len() - self.taken_notes().notes.len()
    }

    /// Whether it holds nothing at all, dormant listings included.
    pub fn is_empty(&self) -> bool {
        self.held.is_empty()
    }

    /// Rises whenever a trader might see something else.
    pub fn version(&self) -> u64 {
        self.version
    }

    pub fn at(&self, outpoint: &OutPoint) -> Option<&Listing> {
        self.standing(outpoint).map(|held| &held.listing)
    }

    pub fn get(&self, id: &Id) -> Option<&Listing> {
        self.at(self.live.get(id)?)
    }

    pub(crate) fn standing(&self, outpoint: &OutPoint) -> Option<&Held> {
        self.held.get(outpoint).map(Box::as_ref).filter(|held| held.dormant_since.is_none())
    }

    pub(crate) fn all(&self) -> impl Iterator<Item = &Held> {
        self.held.values().map(Box::as_ref).filter(|held| held.dormant_since.is_none())
    }

    /// The listings to show to this node's trader.
    pub(crate) fn shown(&self) -> impl Iterator<Item = &Held> {
        self.all().filter(|held| held.shunned_until <= self.height)
    }

    /// The listings of one side to give to peers, with the best rate first. A sheet comes once for each
    /// of its rates, and also for a moment after it has lost its stake.
    pub(crate) fn by_rate(
        &self,
        side: Side,
        now: Duration,
    ) -> impl Iterator<Item = (Terms, &Held)> {
        let held = self.rates(side).map(|(rate, outpoint)| (rate, self.held[&outpoint].as_ref()));
        held.filter(|(_, held)| held.shunned_until <= self.height).filter(move |(_, held)| {
            held.dormant_since.is_none() || held.restaked_by(now).is_some()
        })
    }

    /// The rates behind those, with a few that are left out there. It needs no look-ups.
    pub(crate) fn rates(&self, side: Side) -> impl Iterator<Item = (Terms, OutPoint)> {
        let price = if side == Side::Sell { 0 } else { u64::MAX };
        let first = (Rate(Terms { side, tokens: Tokens(1), price }), OutPoint::null());
        let rates = self.by_rate.range(first..).take_while(move |(rate, _)| rate.0.side == side);
        rates.map(|(rate, outpoint)| (rate.0, *outpoint))
    }

    /// What the book has on an entry, even if that is dormant.
    pub(crate) fn kept(&self, outpoint: &OutPoint) -> Option<&Held> {
        self.held.get(outpoint).map(Box::as_ref)
    }

    pub(crate) fn kept_at(&self, outpoint: &OutPoint) -> Option<&Listing> {
        self.kept(outpoint).map(|held| &held.listing)
    }

    /// A listing that this node may have named to a peer.
    pub(crate) fn named(&self, id: &Id) -> Option<&Listing> {
        self.kept_at(self.live.get(id).or_else(|| self.dormant_sheets.get(id))?)
    }

    /// The sheets whose stakes have just left the ledger, each with the time by which its maker
    /// should have listed on another.
    pub(crate) fn unstaked(&self, now: Duration) -> impl Iterator<Item = (&Held, Duration)> {
        let sheets = self.dormant_sheets.values().map(|outpoint| self.held[outpoint].as_ref());
        let shown = sheets.filter(|held| held.shunned_until <= self.height);
        shown.filter_map(move |held| Some((held, held.restaked_by(now)?)))
    }

    /// Takes a listing if it is good, outranks its entry's present one, and has the stake for a
    /// place. Says whether it did. The signature is checked last, so junk costs one look-up.
    pub(crate) fn admit(
        &mut self,
        listing: Listing,
        is_own: bool,
        ledger: &dyn Ledger,
        now: Duration,
    ) -> Result<bool, Flaw> {
        let (outpoint, (id, bytes)) = (listing.outpoint(), listing.measure());
        let slots = slots(bytes).ok_or(Flaw::Forged)?;
        if let Some(held) = self.held.get_mut(&outpoint) {
            held.is_own |= is_own;
            let is_outranked = match (held.dormant_since, &held.listing) {
                (None, _) => (held.listing.rank(), held.id) >= (listing.rank(), id),
                // Anyone can give an old sheet another proof, which its signature does not cover.
                (Some(_), Listing::Sheet(_)) => held.listing.rank() > listing.rank(),
                (Some(_), _) => false,
            };
            if is_outranked {
                return Ok(false);
            }
        }
        if listing.has_expired(ledger.block().height) {
            return Err(Flaw::Stale);
        }
        let Some(entry) = listing.backing(ledger, &self.roster) else {
            return self.withdraw_dormant(listing, id);
        };
        let stake = (entry.tokens.0 / slots as u64).max(1);
        let Some(evicted) = self.room_for(outpoint, stake, slots) else {
            self.leave_out(&listing, is_own);
            return Ok(false);
        };
        listing.verify(entry.owner.as_ref(), &self.network)?;

        self.checked.take_if(|checked| Some(*checked) != ledger.ledger_hash());
        let old = self.remove(&outpoint);
        let was_left_out = self.left_out.remove(&outpoint);
        for outpoint in &evicted {
            self.remove(outpoint).into_iter().for_each(|it| self.leave_out(&it.listing, it.is_own));
        }
        let (announced, failures, shunned_until) = old
            .as_ref()
            .map_or((None, 0, 0), |old| (old.announced, old.failures, old.shunned_until));
        let misses = old.as_ref().map(|old| old.misses).unwrap_or_default();
        let is_forgiven = matches!(listing, Listing::Sheet(_)) && failures <= FORGIVEN_FAILURES;
        self.insert(Box::new(Held {
            signer: entry.owner.filter(|_| matches!(listing, Listing::Sheet(_))).map(Box::new),
            maker: listing.maker().or(old.as_ref().and_then(|old| old.maker)),
            stake,
            slots: slots as u8,
            purchase: old.as_ref().and_then(|old| old.purchase.clone()),
            is_own: is_own || was_left_out || old.is_some_and(|old| old.is_own),
            announced,
            failures,
            misses,
            shunned_until: if is_forgiven { 0 } else { shunned_until },
            ..Held::new(listing, id, now)
        }));
        Ok(true)
    }

    fn leave_out(&mut self, listing: &Listing, is_own: bool) {
        if is_own && matches!(listing, Listing::Offer { .. }) {
            self.left_out.insert(listing.outpoint());
        }
    }

    /// Takes the withdrawal of a dormant sheet, whose signer the book still knows. A fork that brings
    /// the stake back then lists nothing, even if the maker has stopped.
    fn withdraw_dormant(&mut self, withdrawal: Listing, id: Id) -> Result<bool, Flaw> {
        let outpoint = withdrawal.outpoint();
        let held = self.held.get(&outpoint).filter(|held| {
            held.dormant_since.is_some()
                && matches!(&withdrawal, Listing::Sheet(sheet) if sheet.stall == Stall::default())
                && held.listing.maker().is_some()
                && held.listing.rank() < withdrawal.rank()
                && withdrawal.measure().1 <= held.bytes()
        });
        let signer = held.and_then(|held| held.signer.as_ref()).ok_or(Flaw::Stale)?;
        // On the sender's chain the entry may have another owner.
        withdrawal.verify(Some(signer), &self.network).map_err(|_| Flaw::Stale)?;
        let old = self.remove(&outpoint).expect("it was just found");
        self.insert(Box::new(Held { listing: withdrawal, amended: None, id, ..*old }));
        Ok(true)
    }

    /// The listings that must go. None if that would take one with more stake.
    fn room_for(&self, outpoint: OutPoint, stake: u64, slots: usize) -> Option<Vec<OutPoint>> {
        let taken_by =
            |outpoint| self.held.get(&outpoint).map_or(0, |held| usize::from(held.slots));
        let (mut free, mut evicted) = (self.free_slots + taken_by(outpoint), Vec::new());
        let mut lesser =
            self.by_stake.range(..(stake, outpoint)).filter(|(_, its)| *its != outpoint);
        while free < slots {
            let &(_, next) = lesser.next()?;
            free += taken_by(next);
            evicted.push(next);
        }
        Some(evicted)
    }

    fn insert(&mut self, held: Box<Held>) {
        let outpoint = held.listing.outpoint();
        let ids = match held.dormant_since {
            None => Some(&mut self.live),
            Some(_) => held.stall().map(|_| &mut self.dormant_sheets),
        };
        if let Some(ids) = ids {
            ids.insert(held.id, outpoint);
            self.by_rate.extend(held.listing.rates().into_iter().map(|rate| (rate, outpoint)));
        }
        self.by_stake.insert((held.stake, outpoint));
        self.free_slots -= usize::from(held.slots);
        self.held.insert(outpoint, held);
        self.version += 1;
    }

    fn remove(&mut self, outpoint: &OutPoint) -> Option<Box<Held>> {
        let held = self.held.remove(outpoint)?;
        self.live.remove(&held.id);
        self.dormant_sheets.remove(&held.id);
        held.listing
            .rates()
            .into_iter()
            .for_each(|rate| _ = self.by_rate.remove(&(rate, *outpoint)));
        self.by_stake.remove(&(held.stake, *outpoint));
        self.free_slots += usize::from(held.slots);
        self.version += 1;
        Some(held)
    }

    /// Checks the listings against another block. It passes over a standing offer only if the ledger
    /// says that its entry is as it was, so no missed block or reorganisation can leave the book wrong.
    pub(crate) fn follow(&mut self, ledger: &dyn Ledger, now: Duration) {
        // A chain that has gone back may return an entry in any block up to its former height.
        let highest = self.height.max(ledger.block().height);
        self.height = ledger.block().height;
        self.version += 1;
        self.left_out.retain(|lot| ledger.entry(lot).is_some());
        let checked = std::mem::replace(&mut self.checked, ledger.ledger_hash());
        let touched = checked.and_then(|it| ledger.touched_since(it)).map(BTreeSet::from_iter);
        let changes: Vec<_> = (self.held.iter())
            .filter_map(|(outpoint, held)| {
                let has_expired = held.listing.has_expired(self.height);
                if matches!(held.listing, Listing::Offer { .. })
                    && !has_expired
                    && held.dormant_since.is_none()
                    && touched.as_ref().is_some_and(|touched| !touched.contains(outpoint))
                {
                    return None;
                }
                let entry =
                    (!has_expired).then(|| held.listing.backing(ledger, &self.roster)).flatten();
                let given_up = |(since, _)| entry.is_none() && since + DORMANT_BLOCKS < self.height;
                let keep = !has_expired && !held.dormant_since.is_some_and(given_up);
                (!keep || entry.is_some() == held.dormant_since.is_some())
                    .then_some((*outpoint, entry, keep))
            })
            .collect();
        for (outpoint, entry, keep) in changes {
            if let Some(mut held) = self.remove(&outpoint).filter(|_| keep) {
                held.stake = entry
                    .as_ref()
                    .map_or(0, |entry| (entry.tokens.0 / u64::from(held.slots)).max(1));
                held.dormant_since = entry.is_none().then_some((highest, now));
                self.insert(held);
            }
        }
        let is_due = |outpoint: &OutPoint| {
            self.held.get(outpoint).is_none_or(|held| held.shunned_until <= self.height)
        };
        for outpoint in Vec::from_iter(self.taken.extract_if(.., is_due)) {
            self.remove(&outpoint).into_iter().for_each(|held| self.insert(held));
        }
    }

    /// Marks the wallet's listings, whoever sent them: another copy of the wallet may have, or this
    /// one before a restore. A sheet may stand on a coin that this copy has not found, or has spent.
    ///
    /// It also shows again the offers that the wallet has bought, and has then left open after all.
    pub fn mark_own(&mut self, wallet: &Wallet) {
        let undone = self.purchases().filter(|(offer, swap)| wallet.has_left_open(offer, *swap));
        self.reopen(Vec::from_iter(undone.map(|(offer, _)| offer)));
        for (outpoint, held) in self.held.iter_mut().filter(|(_, held)| !held.is_own) {
            held.is_own = match &held.signer {
                Some(signer) => wallet.has_key_of(signer),
                None => wallet.has_entry(outpoint),
            };
            self.version += u64::from(held.is_own);
        }
    }

    pub(crate) fn keep_only_own(&mut self) {
        let others: Vec<_> =
            self.held.iter().filter(|(_, held)| !held.is_own).map(|(at, _)| *at).collect();
        others.iter().for_each(|outpoint| drop(self.remove(outpoint)));
    }

    /// Leaves a row's listing out of this node's rows for a time, and longer if the maker `stalled`
    /// after this node had signed. It is still passed on, since there is no proof.
    pub fn shun(&mut self, fill: &Fill, stalled: bool) {
        let Some(held) = self.held.get_mut(&fill.row.outpoint) else { return };
        let has_moved = matches!((&held.listing, &fill.source), (Listing::Sheet(new), Source::Live(old))
            if (new.stall.key, &new.stall.routes) != (old.key, &old.routes));
        if held.shunned_until + CLEAN_BLOCKS < self.height {
            held.failures = 0;
        }
        if stalled || !has_moved {
            // No order starts on a hidden row, so further failures belong to the one that hid it.
            let is_new = held.shunned_until <= self.height;
            let (weight, before) = (if stalled { FORGIVEN_FAILURES + 1 } else { 1 }, held.failures);
            held.failures = if is_new { (before + weight).min(10) } else { before.max(weight) };
            held.shunned_until = self.height + (SHUN_BLOCKS << (held.failures - 1));
            held.purchase = None;
            self.version += 1;
        }
    }

    /// Leaves out the offers whose outputs this provider's full node does not have as they were signed,
    /// until a transaction that has taken them should have been mined.
    /// Says whether that is news of any.
    pub fn note_taken(&mut self, outputs: impl IntoIterator<Item = OutPoint>) -> bool {
        let before = self.taken.len();
        for outpoint in outputs {
            let held = self.held.get_mut(&outpoint);
            if let Some(held) = held.filter(|held| matches!(held.listing, Listing::Offer { .. })) {
                self.taken_until = self.height + SHUN_BLOCKS;
                held.shunned_until = held.shunned_until.max(self.taken_until);
                for rate in held.listing.rates() {
                    self.by_rate.remove(&(rate, outpoint));
                }
                self.taken.insert(outpoint);
                self.version += 1;
            }
        }
        self.taken.len() > before
    }

    /// The same for a transaction that this provider's full node has accepted.
    pub(crate) fn note_accepted(&mut self, tx: &Transaction) -> bool {
        for input in &tx.input {
            if let Some(held) = self.held.get_mut(&input.previous_output)
                && let Listing::Offer { offer, .. } = &held.listing
            {
                let is_bought = offer.input(&self.network).witness == input.witness;
                held.purchase = is_bought.then(|| tx.compute_txid().into());
            }
        }
        self.note_taken(tx.input.iter().map(|it| it.previous_output))
    }

    /// Leaves out an offer that this node's wallet has bought with `swap`.
    pub(crate) fn note_purchase(&mut self, fill: &Fill, swap: Txid) {
        self.shun(fill, false);
        self.held.entry(fill.row.outpoint).and_modify(|held| held.purchase = Some(swap.into()));
    }

    /// The offers that are left out for an unmined purchase, each with that purchase.
    pub fn purchases(&self) -> impl Iterator<Item = (OutPoint, Txid)> {
        let hidden = self.all().filter(|held| held.shunned_until > self.height);
        hidden.filter_map(|held| Some((held.listing.outpoint(), *held.purchase.as_deref()?)))
    }

    /// Shows those of them again whose purchases are undone.
    pub fn reopen(&mut self, offers: Vec<OutPoint>) {
        for outpoint in offers {
            if self.held.get(&outpoint).is_some_and(|held| held.purchase.is_some())
                && let Some(held) = self.remove(&outpoint)
            {
                self.taken.remove(&outpoint);
                self.insert(Held { shunned_until: 0, failures: 0, purchase: None, ..*held }.into());
            }
        }
    }

    pub(crate) fn taken(&self) -> &BTreeSet<OutPoint> {
        &self.taken
    }

    pub(crate) fn has_taken(&self) -> bool {
        self.height < self.taken_until
    }

    /// Leaves out a sheet that its maker says is out of date, until a newer one comes. That is no
    /// failure, since honest makers change their quotes all the time.
    pub fn await_renewal(&mut self, fill: &Fill) {
        let until = self.height + SHUN_BLOCKS;
        if let Some(held) = self.unrenewed(fill) {
            held.shunned_until = held.shunned_until.max(until);
            self.version += 1;
        }
    }

    /// Shows what a maker has named in place of the quote in `fill`, if anything, until a newer sheet comes.
    pub(crate) fn amend(&mut self, fill: &Fill, quote: Option<Quote>, now: Duration) {
        if let Some(held) = self.unrenewed(fill)
            && let Some(mut stall) = held.stall().cloned()
        {
            let age = now.saturating_sub(held.received).as_secs() as u32;
            let replaced = [fill.row.quote, quote.map(|quote| quote.id)];
            stall.quotes.retain(|it| !replaced.contains(&Some(it.id)));
            stall
                .quotes
                .extend(quote.map(|it| Quote { seconds: it.seconds.saturating_add(age), ..it }));
            held.amended = Some(stall.into());
            self.version += 1;
        }
    }

    /// The sheet from which a fill was chosen, unless a newer one has come.
    fn unrenewed(&mut self, fill: &Fill) -> Option<&mut Held> {
        let Source::Live(stall) = &fill.source else { return None };
        self.held
            .get_mut(&fill.row.outpoint)
            .map(Box::as_mut)
            .filter(|it| it.stall() == Some(stall))
    }

    /// Notes that a maker did not trade as listed. An honest one does that now and then, but one that
    /// never trades is shunned in the end, however often it renews its sheet.
    pub(crate) fn note_miss(&mut self, fill: &Fill, time: Duration) {
        let Some(Held { misses, .. }) = self.held.get_mut(&fill.row.outpoint).map(Box::as_mut)
        else {
            return;
        };
        let earlier = if misses.height + CLEAN_BLOCKS < self.height { 0 } else { misses.count };
        // Orders that were placed together miss together.
        if earlier == 0 || misses.time + MISS_GAP <= time {
            *misses = Misses { count: earlier.saturating_add(1), height: self.height, time };
            if misses.count > FORGIVEN_MISSES {
                self.shun(fill, true);
            }
        }
    }

    pub(crate) fn note_trade(&mut self, fill: &Fill) {
        self.held.entry(fill.row.outpoint).and_modify(|held| held.misses = Misses::default());
    }

    pub(crate) fn note_announced(&mut self, outpoint: &OutPoint, now: Duration) {
        if let Some(held) = self.held.get_mut(outpoint) {
            held.announced = Some(now);
        }
    }

    /// A summary that differs between two books wherever they do.
    pub(crate) fn summary(&self) -> Vec<u64> {
        self.sums((self.listings() / IDS_PER_SUM).next_power_of_two().min(BUCKETS))
    }

    fn sums(&self, count: usize) -> Vec<u64> {
        let mut sums = vec![0; count];
        for Id(id) in self.live.keys() {
            sums[usize::from(id[0]) % count] ^=
                u64::from_le_bytes(*id.last_chunk().expect("12 bytes"));
        }
        sums
    }

    /// Up to `most` ids that a book with this summary may lack, from id `from` on and round again.
    pub(crate) fn differences(&self, summary: &[u64], from: Id, most: usize) -> Option<Vec<Id>> {
        let count = Some(summary.len()).filter(|count| (1..=BUCKETS).contains(count))?;
        let own = self.sums(count);
        let differs = |Id(id): &Id| {
            let bucket = usize::from(id[0]) % count;
            own[bucket] != summary[bucket]
        };
        let ids = self.live.range(from..).chain(self.live.range(..from)).map(|(id, _)| *id);
        Some(ids.filter(differs).take(most).collect())
    }
}
