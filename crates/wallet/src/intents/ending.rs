//! An offer's *ending*: a cancellation that is signed with the offer, and whose lock time keeps it out
//! of every block until the offer's end. Providers hold it, and send it then.
//!
//! It spends only the offer's output and pays the whole [reserve](crate::plans::reserve), since nobody will be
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
use bitcoin::{OutPoint, Transaction, TxOut};
use kestrel_messages::Ending;
use serde::{Deserialize, Serialize};

use crate::base::{is_signed, value_of};
use crate::facts::{Made, Moved};
use crate::intents::{Activity, is_on_offer};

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
#[derive(Default)]
pub(crate) struct Endings {
    pub signed: BTreeMap<OutPoint, Presigned>,
    pub prompt: BTreeMap<OutPoint, Presigned>,
    /// A raised fee brings a dearer one, and a provider may send any.
    pub spares: BTreeMap<OutPoint, Vec<Presigned>>,
    pub spares_signed: usize,
    /// How many providers of the roster have taken each since the start. It is not saved.
    pub holders: BTreeMap<OutPoint, usize>,
    /// The seconds by which this computer's clock was last ahead of the providers'. It is not saved.
    pub clock_lead: i64,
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
    pub fn of(&self, lot: &OutPoint) -> impl Iterator<Item = &Presigned> {
        self.signed.get(lot).into_iter().chain(self.prompt.get(lot))
    }

    /// Takes a cancellation that is kept back, if it has the form of an ending.
    pub fn note_spare(&mut self, spare: &Presigned) {
        if Ending::is_form_of(&spare.tx) {
            self.spares.entry(spare.tx.input[0].previous_output).or_default().push(spare.clone());
            self.spares_signed += 1;
        }
    }

    pub fn get(&self, lot: &OutPoint) -> Option<Ending> {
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

    pub fn end_of(&self, item: &Activity) -> Option<u64> {
        item.offers.iter().find_map(|(lot, _)| Some(self.status(lot)?.0))
    }

    /// The outputs of an item's offers that have an ending and no prompt one.
    pub fn lots_without_prompt_ending<'a>(
        &'a self,
        item: &'a Activity,
    ) -> impl Iterator<Item = OutPoint> {
        let lots = item.offers.iter().map(|(lot, _)| *lot);
        lots.filter(move |lot| {
            item.state.is_none_or(is_on_offer)
                && self.signed.contains_key(lot)
                && !self.prompt.contains_key(lot)
        })
    }
}

/// A transaction that is signed, and not yet in the graph. A cancellation that is kept back so ties up nothing.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct Presigned {
    /// A cancellation's first input is the offer's output. For an offer with no reserve, another output follows.
    pub tx: Transaction,
    pub made: Made,
    pub moved: Moved,
}
