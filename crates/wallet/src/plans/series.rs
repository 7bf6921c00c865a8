//! All that one order signs: its transactions, each planned and checked on top of the earlier ones.
//!
//! Planning a series changes nothing in the wallet, signing it changes nothing either, and recording it
//! can't fail. So an order is saved whole or not at all, and its preview needs nothing undone.

use bitcoin::{OutPoint, Psbt, ScriptBuf, Transaction};
use kestrel_ledger::find_nonce;

use crate::base::{Error, Net, Result, has_payload, spends};
use crate::facts::Parent;
use crate::intents::{Offer, Presigned};
use crate::keys::{Branch, KeyId, Ring};
use crate::plans::{Checked, Gate, Later, Pen, Plan, Purse, Spendable};

/// One transaction that has passed the gate, and the offer on its first output if it opens one.
pub(crate) struct Step {
    pub plan: Plan,
    pub checked: Checked,
    pub listing: Option<Listing>,
}

/// An offer without its signature. One that is to end is never signed without its ending.
pub(crate) struct Listing {
    pub offer: Offer,
    pub ending: Option<Checked>,
}

#[derive(Default)]
pub(crate) struct Series(Vec<Step>);

impl Series {
    /// A plan, and the transactions that it says are to follow. Those get the tag of `key`.
    pub fn of(gate: &Gate, mut plan: Plan, key: Option<&str>) -> Result<Self> {
        let (later, mut series) = (std::mem::take(&mut plan.later), Self::default());
        series.push(gate, plan)?;
        match later {
            Later::None => {}
            Later::Parts(parts) => parts.append_to(&mut series, gate, key)?,
            Later::Versions(versions) => versions.append_to(&mut series, gate)?,
        }
        Ok(series)
    }

    /// A saved plan with its saved offer and ending, checked again at the present block.
    pub fn of_saved(
        gate: &Gate,
        plan: Plan,
        listing: Option<(Offer, Option<Psbt>)>,
    ) -> Result<Self> {
        let checked = gate.check_plan(&plan)?;
        let gate = gate.after([&checked]);
        let listing = listing.map(|(offer, ending)| Listing::new(&gate, offer, ending));
        Ok(Self(vec![Step { plan, listing: listing.transpose()?, checked }]))
    }

    pub fn steps(&self) -> &[Step] {
        &self.0
    }

    pub fn first(&self) -> &Step {
        &self.0[0]
    }

    pub fn last(&self) -> &Step {
        &self.0[self.0.len() - 1]
    }

    pub fn fee(&self) -> u64 {
        self.0.iter().map(|step| step.plan.funded.fee).sum()
    }

    /// Adds a transaction, which may spend the outputs of the earlier ones.
    pub fn push(&mut self, gate: &Gate, mut plan: Plan) -> Result<()> {
        if !self.0.is_empty() {
            let change =
                plan.funded.change.then(|| self.change_script(gate, &plan.funded.psbt.unsigned_tx));
            self.give_own_keys(gate, &mut plan.funded.psbt, change)?;
        }
        let checked = gate.after(self.checked()).check_plan(&plan)?;
        self.0.push(Step { plan, checked, listing: None });
        let Step { plan, checked, .. } = self.last();
        let Some((tokens, price)) = plan.offer else { return Ok(()) };
        assert!(checked.moved.created.contains(&(0, tokens)), "an opening pays its offer first");
        let lot = (OutPoint::new(checked.txid, 0), &checked.psbt().unsigned_tx.output[0]);
        let payout = self.free_script(gate, Branch::CoinChange);
        let offer = Offer::new(gate.network, lot, tokens, price, &payout);
        // No chain holds both the sale and the ending, so those two may pay one key.
        let mut ending = plan.ends.map(|end| gate.draft_ending(&offer, end)).transpose()?;
        ending.iter_mut().try_for_each(|psbt| self.give_own_keys(gate, psbt, None))?;
        let listing = Listing::new(&gate.after(self.checked()), offer, ending)?;
        self.0.last_mut().expect("it was just added").listing = Some(listing);
        Ok(())
    }

    /// Adds a cancellation that rests on no other step, so that full nodes take it alone. It says whether
    /// they have no room for it after those steps, until a block mines its ancestors.
    pub fn push_apart(&mut self, gate: &Gate, mut plan: Plan) -> Result<bool> {
        let last = plan.funded.psbt.unsigned_tx.output.last().map(|it| &it.script_pubkey);
        let is_new = last == Some(&gate.keys.next_script(Branch::CoinChange));
        let change = is_new.then(|| self.free_script(gate, Branch::CoinChange));
        self.give_own_keys(gate, &mut plan.funded.psbt, change)?;
        let (checked, earlier) = (gate.check_plan(&plan)?, Vec::from_iter(self.checked()));
        let is_crowded_out = gate.would_be_crowded_out(&plan.funded.psbt.unsigned_tx, &earlier);
        self.0.push(Step { checked, plan, listing: None });
        Ok(is_crowded_out)
    }

    fn checked(&self) -> impl Iterator<Item = &Checked> {
        self.0.iter().map(|step| &step.checked)
    }

    /// Every planner takes the wallet's next keys, which stay the next until the series is recorded. So
    /// this moves a transaction's new outputs past the keys that the earlier steps pay. Its last output
    /// goes to `change`, if that is given.
    fn give_own_keys(
        &self,
        purse: &Purse,
        psbt: &mut Psbt,
        change: Option<ScriptBuf>,
    ) -> Result<()> {
        let tx = &mut psbt.unsigned_tx;
        for branch in [Branch::TokenChange, Branch::Offer] {
            let (next, free) = (purse.keys.next_script(branch), self.free_script(purse, branch));
            let new = tx.output.iter_mut().filter(|output| output.script_pubkey == next);
            new.for_each(|output| output.script_pubkey = free.clone());
        }
        if let Some((output, script)) = tx.output.last_mut().zip(change) {
            output.script_pubkey = script;
        }
        if has_payload(tx) {
            find_nonce(tx, purse.network.mark).map_err(Error::unsafe_because)?;
        }
        Ok(())
    }

    fn ring(&self, purse: &Purse, branch: Branch) -> Ring {
        purse.keys.ring_after(branch, self.0.iter().flat_map(Step::paid_scripts))
    }

    fn free_script(&self, purse: &Purse, branch: Branch) -> ScriptBuf {
        purse.keys.script(KeyId { branch, index: self.ring(purse, branch).next() })
    }

    /// As [`Purse::change_script`], for a transaction that may rest on some of the steps.
    fn change_script(&self, purse: &Purse, tx: &Transaction) -> ScriptBuf {
        let earlier =
            Vec::from_iter(self.0.iter().map(|step| Parent::from(step.transaction().clone())));
        purse.change_among(&self.ring(purse, Branch::CoinChange), spends(tx), &earlier)
    }

    pub fn sign(self, pen: &Pen) -> Result<Signed> {
        let sign = |Step { plan, checked, listing }| {
            let signed = checked.sign(pen, plan.funded.fee, plan.funded.change)?;
            Ok((plan, signed, listing.map(|it| it.sign(pen)).transpose()?))
        };
        self.0.into_iter().map(sign).collect::<Result<_, _>>().map(Signed)
    }
}

impl Step {
    pub fn transaction(&self) -> &Transaction {
        &self.checked.psbt().unsigned_tx
    }

    /// One of its outputs, as the next step would spend it. None unless that is the wallet's.
    pub fn output(&self, purse: &Purse, vout: usize) -> Option<Spendable> {
        let output = self.transaction().output.get(vout)?;
        let key = purse.keys.owner(&output.script_pubkey)?;
        let outpoint = OutPoint::new(self.checked.txid, vout as u32);
        let tokens = self.checked.tokens_on(outpoint.vout).0;
        Some(Spendable::unconfirmed(outpoint, key, output.value.to_sat(), tokens))
    }

    /// Its last output, if that is its change in base coin.
    pub fn change(&self, purse: &Purse) -> Option<Spendable> {
        let last = self.transaction().output.len() - 1;
        self.output(purse, last).filter(|_| self.plan.funded.change)
    }

    /// What its preview shows, before the fee. For an opening, that is what the offer trades.
    pub fn legs(&self) -> Net {
        let Net { tokens, coin } = self.checked.net;
        match &self.listing {
            Some(Listing { offer, .. }) => {
                Net { tokens: -i128::from(offer.tokens.0), coin: offer.price.into() }
            }
            None => Net { tokens, coin: coin + i128::from(self.plan.funded.fee) },
        }
    }

    /// Those that its transaction, its offer and its ending pay.
    pub fn paid_scripts(&self) -> impl Iterator<Item = ScriptBuf> {
        let ending = self.listing.iter().flat_map(|listing| &listing.ending);
        let transactions = [&self.checked].into_iter().chain(ending);
        let outputs = transactions.flat_map(|it| it.psbt().unsigned_tx.output.iter().cloned());
        let payout = self.listing.iter().map(|listing| listing.offer.payout());
        outputs.chain(payout).map(|output| output.script_pubkey)
    }
}

impl Listing {
    pub fn new(gate: &Gate, offer: Offer, ending: Option<Psbt>) -> Result<Self> {
        Ok(Self { offer, ending: ending.map(|psbt| gate.check_kept_back(psbt)).transpose()? })
    }

    pub fn sign(self, pen: &Pen) -> Result<SignedListing> {
        let key = pen.facts.keys.owner(&self.offer.prevout().script_pubkey);
        let offer = key.and_then(|key| self.offer.signed_by(pen.facts.network, pen.signer, key));
        let offer = offer.ok_or_else(|| Error::unsafe_because("the offer has no signature"))?;
        Ok((offer, self.ending.map(|it| it.sign_ahead(pen, true)).transpose()?))
    }
}

/// An offer and its ending.
pub(crate) type SignedListing = (Offer, Option<Presigned>);

pub(crate) struct Signed(pub Vec<(Plan, Presigned, Option<SignedListing>)>);
