//! One swap of a market order. An order learns its rows and its makers' shares as it goes, so each of
//! its swaps is planned, checked and signed by itself. A preview funds the same [draft](Deal::draft).

use bitcoin::Psbt;
use kestrel_messages::tags::is_tag;

use crate::base::{
    Error, Fee, Ledger, MAX_COIN, MAX_QUERY_OUTPUTS, MAX_SHARE_INPUTS, Result, Side, Terms,
    require, spends, value_of,
};
use crate::facts::{Lineage, read_parents};
use crate::intents::{Item, Negotiation, Offer};
use crate::plans::{Checked, Draft, Funds, Permit, Share, Spendable};
use crate::storage::Record;
use crate::wallet::{FeeLimit, Ties, Wallet};

/// What a taker trades with.
#[derive(Clone, Copy)]
pub(crate) enum Deal<'a> {
    Offer(&'a Offer),
    /// A maker's share in a live quote, with the terms as the taker sees them.
    Live(Terms, &'a Share),
}

impl Deal<'_> {
    fn terms(&self) -> Terms {
        match *self {
            Self::Offer(&Offer { tokens, price, .. }) => Terms { side: Side::Buy, tokens, price },
            Self::Live(terms, _) => terms,
        }
    }

    /// What the taker may spend. A maker must be shown where that came from.
    fn funds(&self, wallet: &Wallet, ledger: &dyn Ledger) -> Result<Funds> {
        match self {
            Self::Offer(_) => Ok(wallet.purse().coins().for_trade()),
            Self::Live(..) => wallet.purse().swap_funds(ledger),
        }
    }

    /// The swap still without the coin that pays for it. If it `replaces` the swap of an item, it keeps
    /// that one's inputs and tag.
    pub fn draft(
        &self,
        wallet: &Wallet,
        ledger: &dyn Ledger,
        funds: &Funds,
        replaces: Option<u64>,
        fee: Fee,
    ) -> Result<Draft> {
        let purse = wallet.purse();
        let mut draft = match *self {
            Self::Offer(offer) if purse.purchase_of(offer).is_some() => {
                return Err(Error::TAKEN_ALREADY);
            }
            Self::Offer(offer) => {
                let mut draft = purse.draft_take(ledger, offer)?;
                if let Some(id) = replaces {
                    purse.spend(&mut draft, &purse.inputs_to_keep(id)?);
                }
                draft
            }
            Self::Live(terms, theirs) => {
                check_share(terms, theirs, fee)?;
                let given = if terms.side == Side::Sell { terms.tokens.0 } else { 0 };
                let inputs = match replaces {
                    Some(id) => inputs_in_place_of(wallet, id, terms, &funds.tokens)?,
                    None => purse.choose_tokens(&funds.tokens, given, fee.key_coin)?,
                };
                if terms.side == Side::Sell {
                    // A fork may have taken the tokens of an earlier version.
                    purse.choose_tokens(&inputs, given, None)?;
                }
                purse.draft_swap(terms, theirs, &inputs)
            }
        };
        replaces.into_iter().try_for_each(|id| purse.keep_tag(&mut draft, id))?;
        Ok(draft)
    }

    /// Refuses a funded swap with so many `inputs`, if a maker would. It asks providers about all of the
    /// taker's in one query.
    pub fn check_inputs(&self, inputs: usize) -> Result<()> {
        match self {
            Self::Live(_, theirs) if inputs - theirs.inputs.len() > MAX_QUERY_OUTPUTS => {
                Err(Error::TooManyInputs)
            }
            _ => Ok(()),
        }
    }
}

fn check_share(terms: Terms, theirs: &Share, fee: Fee) -> Result<()> {
    require(fee.rate >= theirs.least_fee_rate, "the other side wants a higher fee rate")?;
    // The taker pays for every byte.
    require(
        (1..=MAX_SHARE_INPUTS).contains(&theirs.inputs.len())
            && (1..=3).contains(&theirs.outputs.len()),
        "the other side brings too few or too many inputs or outputs",
    )?;
    require(theirs.tag.is_none_or(is_tag), "the other side's tag is malformed")?;
    let spent = || theirs.inputs.iter().map(|(_, prevout)| prevout);
    let paid = || theirs.outputs.iter().map(|(output, _)| output);
    require(
        spent().chain(paid()).all(|it| it.script_pubkey.is_p2tr() && it.value.to_sat() <= MAX_COIN),
        "the other side's inputs and outputs are not all native segwit with taproot",
    )?;
    // Checked here too, so that a greedy share is not mistaken for a lack of funds.
    let brought = i128::from(value_of(spent())) - i128::from(value_of(paid()));
    require(brought >= terms.net()?.coin, "the other side wants more than the price")
}

/// The inputs of an earlier swap, and more of the `free` tokens if this one sells more.
fn inputs_in_place_of(
    wallet: &Wallet,
    id: u64,
    terms: Terms,
    free: &[Spendable],
) -> Result<Vec<Spendable>> {
    let mut inputs = wallet.purse().inputs_to_keep(id)?;
    let earlier = wallet.activities.get(id)?.negotiation.as_deref();
    if terms.side == Side::Sell && earlier.is_some_and(|old| old.terms.tokens < terms.tokens) {
        let mut free = free.to_vec();
        free.retain(|output| inputs.iter().all(|kept| kept.outpoint != output.outpoint));
        let short = terms.tokens.0.saturating_sub(inputs.iter().map(|kept| kept.tokens).sum());
        inputs.extend(wallet.purse().choose_tokens(&free, short, None)?);
    }
    Ok(inputs)
}

/// A swap that is checked and unsigned. Like a [`Proposal`](crate::wallet::Proposal), it holds the wallet.
pub(crate) struct SwapProposal<'a> {
    wallet: &'a mut Wallet,
    permit: Permit<'a>,
    deal: Deal<'a>,
    item: Item,
    checked: Checked,
    /// What the taker pays, and whether the last output is its change.
    paid: (u64, bool),
    /// The unconfirmed ancestors of the taker's inputs, if a maker must be shown them.
    parents: Vec<Vec<u8>>,
}

impl<'a> SwapProposal<'a> {
    pub fn new(
        wallet: &'a mut Wallet,
        ledger: &'a dyn Ledger,
        deal: Deal<'a>,
        ties: &Ties,
        fees: FeeLimit,
    ) -> Result<Self> {
        let (terms, least) = (deal.terms(), deal.terms().net());
        let permit = wallet.permit(ledger)?;
        if matches!(deal, Deal::Offer(offer) if wallet.reader().purchase_of(offer).is_some()) {
            // Its key's coin is spent too, and that refusal would end the order.
            return Err(Error::TAKEN_ALREADY);
        }
        let (fee, funds) = (wallet.tied_fee(ties, fees)?, deal.funds(wallet, ledger)?);
        let draft = deal.draft(wallet, ledger, &funds, ties.replaces, fee)?;
        let mut funded = wallet.purse().fund(draft, funds.coin, fee)?;
        ties.check(&funded.psbt.unsigned_tx)?;
        wallet.listings().check_line(ties.order, &funded.psbt.unsigned_tx, terms.tokens)?;
        wallet.purse().tag(&mut funded.psbt, wallet.key_to_tag(ties).as_deref(), fee.key_coin)?;
        deal.check_inputs(funded.psbt.inputs.len())?;
        fees.check(funded.fee)?;
        let (gate, least) = (wallet.purse().gate(ledger), least?.after_fee(funded.fee));
        let (checked, parents) = match deal {
            Deal::Offer(_) => (gate.check(funded.psbt, Vec::new(), |_| true, least)?, Vec::new()),
            Deal::Live(_, theirs) => {
                let own = spends(&funded.psbt.unsigned_tx).filter(|from| !theirs.spends(from));
                let parents = Lineage::of(&wallet.graph, own, &[]).to_show()?;
                let foreign = read_parents(&wallet.graph, theirs.outpoints(), &theirs.parents)?;
                let checked = gate.check(funded.psbt, foreign, |it| !theirs.spends(it), least)?;
                // Without an input of its own, the taker would sign nothing and the maker could change anything.
                require(
                    checked.prevouts.len() > theirs.inputs.len(),
                    "the other side's share needs nothing from this wallet",
                )?;
                (checked, parents)
            }
        };
        let (item, paid) = (wallet.tied_item(ties, terms.kind()), (funded.fee, funded.change));
        Ok(Self { wallet, permit, deal, item, checked, paid, parents })
    }

    /// The unsigned swap, and the parents that go with it.
    pub fn for_maker(&self) -> (Psbt, Vec<Vec<u8>>) {
        (self.checked.psbt().clone(), self.parents.clone())
    }

    /// Signs and records it, and gives its item.
    pub fn sign(self, time: u64) -> Result<u64> {
        let Self { wallet, permit, deal, item, checked, paid, .. } = self;
        let signed = checked.sign(&wallet.pen(permit)?, paid.0, paid.1)?;
        let id = wallet.item_for(time, &item);
        wallet.enter_swap(id, signed, checked.foreign);
        match deal {
            Deal::Offer(_) => drop(wallet.reconcile_with(permit, &[id], None)),
            Deal::Live(terms, _) => {
                let negotiation = Negotiation { terms, quoted: None };
                wallet.record(Record::Agreed { id, negotiation });
            }
        }
        wallet.restate();
        Ok(id)
    }
}
