//! An offer's *reserve*: base coin on its output that pays for its cancellation.
//!
//! A cancellation that spends nothing else is valid on every chain on which the offer is, so no race
//! or fork can take its fee away. One that must pay more than the reserve adds a coin, and can be
//! lost with that coin. Mempools may drop either. So the wallet also signs one that pays from the reserve
//! alone, and keeps it back as a [spare](crate::intents::ending).

use bitcoin::absolute::LockTime;
use bitcoin::{Psbt, ScriptBuf, TxOut};
use kestrel_messages::Ending;

use crate::base::{
    CANCELLATION_VBYTES, CLOCK_TOLERANCE_SECONDS, Error, Fee, OFFER_SECONDS, RESERVE_ESTIMATES,
    RESERVE_RATE_KVB, Result, coin, output, utc,
};
use crate::intents::{Offer, Role};
use crate::keys::Branch;
use crate::plans::{Draft, Funds, Purse};

impl Purse<'_> {
    /// The output for a new offer. Its reserve covers a cancellation's fee and least change.
    pub fn offer_output(&self) -> TxOut {
        let (least, most) = RESERVE_RATE_KVB.into_inner();
        let rate = (self.fee_estimate() * RESERVE_ESTIMATES).clamp(least, most);
        let reserve = Fee::at(rate).of(CANCELLATION_VBYTES) + self.network.dust;
        output(self.network.dust + reserve, self.keys.next_script(Branch::Offer))
    }

    /// Keeps only the tokens that the cancellation of the offer in item `id` returns.
    pub fn returned_by_cancellation(&self, id: u64) -> Result<Funds> {
        let item = self.activities.get(id)?;
        let cancellation =
            self.read(item).version(Role::Cancel).filter(|_| !item.offers.is_empty());
        let (txid, _) = cancellation.ok_or_else(|| {
            Error::WrongState(format!("item {id} is no offer that you have cancelled"))
        })?;
        let mut funds = self.coins().for_trade();
        funds.tokens.retain(|output| output.outpoint.txid == txid);
        Some(funds).filter(|funds| !funds.tokens.is_empty()).ok_or_else(|| {
            Error::WrongState(format!(
                "the tokens of item {id} are in a later item, or wait until its cancellation is mined"
            ))
        })
    }

    /// The end of the offer in item `id`, which its replacement must not outlast.
    pub fn end_to_keep(&self, id: u64, time: u64) -> Result<Option<u64>> {
        match self.endings.end_of(self.activities.get(id)?) {
            Some(end) if end <= time => Err(Error::WrongState(format!(
                "the offer of item {id} has reached its end; sell its tokens anew"
            ))),
            end => Ok(end),
        }
    }

    pub fn pay_from_reserve_to(
        &self,
        change: ScriptBuf,
        draft: Draft,
        most: u64,
    ) -> Option<(Psbt, u64)> {
        let ((_, lot), dust) = (draft.inputs.first()?, self.network.dust);
        let fee = lot.value.to_sat().checked_sub(2 * dust)?.min(most);
        let change = output(lot.value.to_sat() - dust - fee, change);
        let draft = Some(draft).filter(|draft| !draft.amounts.is_empty())?;
        Some((draft.finish(Some(change), self.network.mark).ok()?, fee))
    }

    /// The end of an offer that lasts `seconds` from `time`. Full nodes go by their own clocks, so it
    /// refuses if this computer's is wrong.
    pub fn end_after(&self, time: u64, seconds: u32) -> Result<u64> {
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

    /// What a seller must know of `count` new offers.
    pub fn offer_warning(&self, ends: Option<u64>, count: u64) -> String {
        let reserve = coin(count * self.network.reserve_in(self.offer_output().value.to_sat()));
        let holds = match count {
            1 => format!("The offer holds {reserve}"),
            _ => format!("Together the {count} offers hold {reserve}"),
        };
        match ends {
            None => format!(
                "An offer's signature never expires. It is listed for all, and anyone can take it at \
                 this price until you cancel it, which takes a transaction and a fee. {holds} for that \
                 fee, and what is not used comes back to you when it ends."
            ),
            Some(_) => format!(
                "An offer is listed for all. It is cancelled when its time is up, counted from when you \
                 order it, or by providers about 7 blocks later if your node is off or has no keys. Anyone \
                 can take it at this price until that is mined. {holds}, \
                 nearly all of which pays for that cancellation. A sale returns it."
            ),
        }
    }

    /// The fee of a new offer's ending.
    pub fn ending_fee(&self) -> u64 {
        self.offer_output().value.to_sat() - 2 * self.network.dust
    }

    /// The ending of a new offer, whose opening the wallet need not hold yet.
    pub fn draft_ending(&self, offer: &Offer, end: u64) -> Result<Psbt> {
        let draft = self.draft_to_self(
            vec![(self.network.input(offer.outpoint), offer.prevout())],
            offer.tokens.0,
        );
        let paid = self.pay_from_reserve_to(offer.payout().script_pubkey.clone(), draft, u64::MAX);
        let (psbt, _) = paid.ok_or(Error::BadOffer("it has no reserve"))?;
        self.network.locked_until(psbt, end.try_into().map_err(Error::unsafe_because)?)
    }
}
