//! An offer's *ending*: a cancellation that is signed with the offer, and whose lock time keeps it out
//! of every block until the offer's end. Providers hold it, and send it then.
//!
//! It spends only the offer's output and pays the whole [reserve](crate::reserve), since nobody will be
//! there to raise its fee. The wallet treats it as a transaction only once a block has it, or mempools have
//! it in place of a cancellation.
//!
//! Full nodes compare a lock time with the median time of 11 blocks, which is late. So the wallet also keeps
//! a *prompt* ending, which is the same without the lock time. Only the wallet holds that, and sends it
//! on time if its node is running.
//!
//! Each cancellation has a *spare*, which is an ending that is due at once and costs no more. Providers
//! hold that too, so the offer stays cancelled whatever becomes of this wallet.

use std::collections::BTreeMap;

use bitcoin::absolute::LockTime;
use bitcoin::secp256k1::constants::SCHNORR_SIGNATURE_SIZE;
use bitcoin::sighash::{SighashCache, TapSighashType};
use bitcoin::{OutPoint, Psbt, Transaction, TxOut, Txid};
use kestrel_ledger::find_nonce;
use kestrel_messages::{Cause, Ending};

use crate::activity::{Activity, Role, is_on_offer};
use crate::api::State;
use crate::check::{Gate, is_signed};
use crate::draft::value_of;
use crate::error::coin;
use crate::graph::Made;
use crate::limits::{CLOCK_TOLERANCE_SECONDS, OFFER_SECONDS, SPARE_BACKDATING_SECONDS};
use crate::order::Permit;
use crate::record::Record;
use crate::reserve::Presigned;
use crate::{Error, Ledger, Offer, Wallet, utc};

/// Whether the owner of `lot` has signed the whole of an ending, and that pays a fee which full nodes relay.
pub fn is_valid_ending(ending: &Ending, lot: TxOut) -> bool {
    let tx = ending.transaction();
    lot.value.to_sat().saturating_sub(value_of(&tx.output)) >= tx.vsize() as u64
        && lot.script_pubkey.is_p2tr()
        // A longer signature names its type, which may leave outputs open to change.
        && tx.input[0].witness.nth(0).is_some_and(|it| it.len() == SCHNORR_SIGNATURE_SIZE || it.ends_with(&[TapSighashType::All as u8]))
        && is_signed(&mut SighashCache::new(tx), 0, &[lot])
}

/// The endings that this wallet has signed, by their offers' outputs.
#[derive(Clone, Default)]
pub(crate) struct Endings {
    signed: BTreeMap<OutPoint, Presigned>,
    prompt: BTreeMap<OutPoint, Presigned>,
    /// A raised fee brings a dearer one, and a provider may send any.
    spares: BTreeMap<OutPoint, Vec<Presigned>>,
    spares_signed: usize,
    /// How many providers of the roster have taken each since the start. It is not saved.
    holders: BTreeMap<OutPoint, usize>,
    /// The seconds by which this computer's clock was last ahead of the providers'. It is not saved.
    clock_lead: i64,
    /// Of the last block. Endings with an earlier time are due. It is not saved.
    pub median_time: u32,
}

impl Endings {
    pub fn insert(&mut self, ending: Presigned) -> Option<()> {
        let is_prompt = ending.tx.lock_time == LockTime::ZERO;
        let endings = if is_prompt { &mut self.prompt } else { &mut self.signed };
        endings.insert(ending.tx.input.first()?.previous_output, ending);
        Some(())
    }

    pub fn is_prompt(&self, tx: &Transaction) -> bool {
        let prompt = tx.input.first().and_then(|input| self.prompt.get(&input.previous_output));
        prompt.is_some_and(|prompt| prompt.tx == *tx)
    }

    /// Both forms of the ending of the offer on `lot`.
    fn of(&self, lot: &OutPoint) -> impl Iterator<Item = &Presigned> {
        self.signed.get(lot).into_iter().chain(self.prompt.get(lot))
    }

    /// Takes a cancellation that is kept back, if it has the form of an ending.
    pub fn note_spare(&mut self, spare: &Presigned) {
        if Ending::is_form_of(&spare.tx) {
            self.spares.entry(spare.tx.input[0].previous_output).or_default().push(spare.clone());
            self.spares_signed += 1;
        }
    }

    fn get(&self, lot: &OutPoint) -> Option<Ending> {
        Ending::new(self.signed.get(lot)?.tx.clone())
    }

    pub fn fee(&self, lot: &OutPoint) -> Option<u64> {
        Some(self.signed.get(lot)?.made.fee)
    }

    /// The end of the offer on `lot`, and how many providers hold its ending.
    pub fn status(&self, lot: &OutPoint) -> Option<(u64, usize)> {
        Some((self.get(lot)?.time(), self.holders.get(lot).copied().unwrap_or(0)))
    }

    /// Gives a transaction from the chain as it was signed, if it is an ending. It would otherwise pass
    /// for another copy's.
    pub fn recognise(&self, tx: &Transaction) -> Option<(Transaction, Option<Made>)> {
        let lot = &tx.input.first()?.previous_output;
        let spares = self.spares.get(lot).into_iter().flatten();
        let mut signed = self.of(lot).chain(spares);
        let same = signed.find(|signed| signed.tx.compute_txid() == tx.compute_txid())?;
        Some((same.tx.clone(), Some(same.made.clone())))
    }
}

impl Wallet {
    /// The end of an offer that lasts `seconds` from `time`. Full nodes go by their own clocks, so it
    /// refuses if this computer's is wrong.
    pub fn end_after(&self, time: u64, seconds: u32) -> Result<u64, Error> {
        if !OFFER_SECONDS.contains(&seconds) {
            let days = OFFER_SECONDS.end() / 86_400;
            let why = format!("an offer can last from 1 second to {days} days");
            return Err(Error::BadRequest(why));
        }
        let wrong = |more: String| {
            Error::WrongState(format!("this computer's clock says {}{more}; set it", utc(time)))
        };
        let lead = self.endings.clock_lead;
        if lead.unsigned_abs() > CLOCK_TOLERANCE_SECONDS {
            let theirs = utc(time.saturating_add_signed(lead.saturating_neg()));
            return Err(wrong(format!(
                " and the providers' {theirs}, so the offer would not end on time"
            )));
        }
        let end = u32::try_from(time.saturating_add(seconds.into())).ok();
        let end = end.filter(|&end| Ending::is_end(LockTime::from_consensus(end)));
        end.map(u64::from).ok_or_else(|| wrong(String::new()))
    }

    /// Says by how many seconds this computer's clock is ahead of the providers'.
    pub fn set_clock_lead(&mut self, seconds: i64) {
        self.endings.clock_lead = seconds;
    }

    /// The endings that providers should hold: those of the offers that buyers can take, now or once
    /// they are mined, and the spares of those whose cancellations are not final.
    pub fn open_endings(&self) -> Vec<Ending> {
        let items = self.activities.unsettled.iter().filter_map(|&id| self.activities.get(id).ok());
        // A cancellation may be too cheap to be mined by the offer's end.
        let can_be_taken = |state| is_on_offer(state) || state == State::Cancelling;
        let open = items.filter(|item| item.state.is_some_and(can_be_taken));
        let ends = open.filter_map(|item| self.endings.get(&self.listing(item)?.0));
        let may_return =
            |lot: &OutPoint| !self.graph.txs[&lot.txid].dead && !self.is_gone_for_good(*lot);
        let lots = self.endings.spares.keys().filter(|lot| may_return(lot));
        let spares = lots.filter_map(|lot| self.spare_of(lot));
        ends.chain(spares.filter_map(|spare| Ending::new(spare.tx.clone()))).collect()
    }

    /// Providers send it while the ledger has the offer, so it must not outbid the cancellation.
    fn spare_of(&self, lot: &OutPoint) -> Option<&Presigned> {
        self.endings.spares.get(lot)?.iter().rfind(|it| it.made.fee <= self.most_for_spare(lot))
    }

    /// The endings that providers may have sent, if mempools keep out this cancellation for a conflict.
    /// One that pays less does not count, since the owner then still lacks what was ordered.
    pub(crate) fn stand_ins(&self, cancellation: Txid) -> Vec<&Presigned> {
        let find = || {
            self.verdicts.cause(cancellation).filter(|cause| *cause == Cause::Conflict)?;
            self.view().get(cancellation).filter(|open| !open.is_withdrawn)?;
            let lot = self.graph.txs[&cancellation].spends().next()?;
            let last = self.last_cancellation(&lot);
            let (_, made) = last.filter(|(tx, _)| tx.compute_txid() == cancellation)?;
            let is_due =
                |it: &&Presigned| it.tx.lock_time.to_consensus_u32() < self.endings.median_time;
            let ending = self.endings.signed.get(&lot).filter(is_due);
            let signed = ending.into_iter().chain(self.spare_of(&lot));
            Some(Vec::from_iter(signed.filter(|it| {
                it.made.fee + it.tx.vsize() as u64 > made.fee
                    && !self.graph.txs.contains_key(&it.tx.compute_txid())
            })))
        };
        find().unwrap_or_default()
    }

    /// Makes a [stand-in](Wallet::stand_ins) that providers accept the cancellation of its offer.
    pub(crate) fn adopt_stand_in(&mut self, txid: Txid) -> Option<()> {
        let (id, Presigned { tx, made, moved }) = self.graph.open.iter().find_map(|refused| {
            let found =
                self.stand_ins(*refused).into_iter().find(|it| it.tx.compute_txid() == txid);
            self.graph.txs[refused].activity.zip(found.cloned())
        })?;
        self.enter(id, Role::Cancel, tx, made, moved);
        Some(())
    }

    /// How many spares the wallet has signed. A raised fee brings one, and no event.
    pub fn spares_signed(&self) -> usize {
        self.endings.spares_signed
    }

    /// The item of the offer on `lot`, if that stands.
    pub fn item_on_offer(&self, lot: &OutPoint) -> Option<u64> {
        let id = *self.activities.listed.get(lot)?;
        self.activities.get(id).ok()?.state.is_some_and(is_on_offer).then_some(id)
    }

    /// Says how many providers hold each ending, for the history to show.
    pub fn set_ending_holders(&mut self, holders: BTreeMap<OutPoint, usize>) {
        self.endings.holders = holders;
    }

    /// Whether an item is an offer that its ending has cancelled.
    pub(crate) fn has_run_out(&self, item: &Activity) -> bool {
        let mut endings = item.offers.iter().flat_map(|(lot, _)| self.endings.of(lot));
        item.state == Some(State::Cancelled)
            && endings.any(|ending| Some(ending.tx.compute_txid()) == self.state_of(item).1)
    }

    pub(crate) fn end_of(&self, item: &Activity) -> Option<u64> {
        item.offers.iter().find_map(|(lot, _)| Some(self.endings.status(lot)?.0))
    }

    /// What a seller must know of `count` new offers.
    pub(crate) fn offer_warning(&self, ends: Option<u64>, count: u64) -> String {
        let reserve = coin(count * self.network.reserve_in(self.offer_output().value.to_sat()));
        let holds = match count {
            1 => format!("The offer holds {reserve}"),
            _ => format!("Together the {count} offers hold {reserve}"),
        };
        match ends.map(utc) {
            None => format!(
                "An offer's signature never expires. It is listed for all, and anyone can take it at \
                 this price until you cancel it, which takes a transaction and a fee. {holds} for that \
                 fee, and what is not used comes back to you when it ends."
            ),
            Some(end) => format!(
                "An offer is listed for all. It is cancelled at {end}, or by providers about 7 blocks \
                 later if your node is off or has no keys, and anyone can take it at this price until that is mined. {holds}, \
                 nearly all of which pays for that cancellation. A sale returns it."
            ),
        }
    }

    /// The fee of a new offer's ending.
    pub(crate) fn ending_fee(&self) -> u64 {
        self.offer_output().value.to_sat() - 2 * self.network.dust
    }

    /// The ending of a new offer, whose opening the wallet need not hold yet.
    pub(crate) fn draft_ending(&self, offer: &Offer, end: u64) -> Result<Psbt, Error> {
        let draft =
            self.draft_to_self(vec![(self.input(offer.outpoint), offer.prevout())], offer.tokens.0);
        let paid = self.pay_from_reserve_to(offer.payout().script_pubkey.clone(), draft, u64::MAX);
        let (psbt, _) = paid.ok_or(Error::BadOffer("it has no reserve"))?;
        self.locked_until(psbt, end.try_into().map_err(Error::unsafe_because)?)
    }

    /// Makes a spare of a cancellation that spends nothing but its offer's output. All spares of an output
    /// have one time, so that a provider takes a dearer one in place of the first.
    pub(crate) fn draft_spare(&self, ledger: &dyn Ledger, psbt: Psbt) -> Option<Psbt> {
        let time = match self.endings.spares.get(&psbt.unsigned_tx.input.first()?.previous_output) {
            Some(earlier) => earlier.first()?.tx.lock_time.to_consensus_u32(),
            None => ledger.recent_chain()?.median_time().checked_sub(SPARE_BACKDATING_SECONDS)?,
        };
        self.locked_until(psbt, time).ok().filter(|psbt| Ending::is_form_of(&psbt.unsigned_tx))
    }

    fn locked_until(&self, mut psbt: Psbt, time: u32) -> Result<Psbt, Error> {
        psbt.unsigned_tx.lock_time = LockTime::from_consensus(time);
        find_nonce(&mut psbt.unsigned_tx, self.network.mark).map_err(Error::unsafe_because)?;
        Ok(psbt)
    }

    /// The outputs of an item's offers that have an ending and no prompt one.
    fn lots_without_prompt_ending<'a>(
        &'a self,
        item: &'a Activity,
    ) -> impl Iterator<Item = OutPoint> {
        let lots = item.offers.iter().map(|(lot, _)| *lot);
        lots.filter(move |lot| {
            item.state.is_none_or(is_on_offer)
                && self.endings.signed.contains_key(lot)
                && !self.endings.prompt.contains_key(lot)
        })
    }

    pub(crate) fn lacks_prompt_ending(&self, item: &Activity) -> bool {
        self.check_unlocked().is_ok() && self.lots_without_prompt_ending(item).next().is_some()
    }

    /// The wallet may well be locked by the offer's end. If the gate refuses, a later call tries again.
    pub(crate) fn presign_prompt_ending(&mut self, permit: Permit, id: u64) {
        let Ok(item) = self.activities.get(id) else { return };
        for lot in Vec::from_iter(self.lots_without_prompt_ending(item)) {
            let psbt = self.unsigned_copy(&self.endings.signed[&lot].tx);
            if let Some(Ok(psbt)) = psbt.map(|psbt| self.locked_until(psbt, 0)) {
                let _ = self.enter_ending(permit, psbt);
            }
        }
    }

    /// The open offers that this wallet can end on time, each with that time by this computer's clock.
    pub fn offers_to_end(&self) -> Vec<(u64, (OutPoint, TxOut))> {
        let is_fast = self.endings.clock_lead > CLOCK_TOLERANCE_SECONDS as i64;
        let lead = if is_fast { self.endings.clock_lead.unsigned_abs() } else { 0 };
        let items = self.activities.unsettled.iter().flat_map(|&id| self.activities.get(id));
        let lots =
            items.filter(|item| item.state.is_some_and(is_on_offer)).flat_map(|it| &it.offers);
        let lots = lots.map(|(lot, _)| *lot).filter(|lot| self.entries.contains_key(lot));
        let end = |lot| {
            let (time, _) = self.endings.prompt.get(&lot).and(self.endings.status(&lot))?;
            Some((time.saturating_add(lead), (lot, self.graph.output(&lot)?.clone())))
        };
        lots.filter_map(end).collect()
    }

    /// Sends the prompt ending of one of those, and gives its item.
    pub fn end_offer(&mut self, lot: &OutPoint) -> Option<u64> {
        let id = self.item_on_offer(lot)?;
        let Presigned { tx, made, moved } = self.endings.prompt.get(lot)?.clone();
        self.enter(id, Role::Cancel, tx, made, moved);
        self.restate();
        Some(id)
    }

    /// Checks, signs and keeps an ending.
    fn enter_ending(&mut self, permit: Permit, psbt: Psbt) -> Result<(), Error> {
        let checked = Gate::new(self, permit.ledger()).check_kept_back(psbt)?;
        let ending = Presigned::of(permit, checked, &self.keys, self.custody.signer()?)?;
        self.issue_paid_keys(&ending.tx);
        self.record(Record::Ending(ending.into()));
        Ok(())
    }
}
