//! Live swaps, for any part of a quote, between two wallets that are both awake.
//!
//! ```text
//! maker                          taker
//! share ────── Share ──────────► propose   (builds the swap, pays the fee, signs)
//! accept ◄───── PSBT ───────────
//!   (signs, sends) ─── tx ─────► complete  (optional: the chain tells it anyway)
//! ```
//!
//! Each side signs the whole transaction after checking it against its own terms, so neither
//! needs to trust the other or the channel. Each shows the other the unconfirmed ancestors of its
//! inputs. Anyone may ask for a share, so giving one records nothing. A maker that stalls holds a free option on the taker's signature, which only a
//! cancellation ends.
//!
//! A swap is laid out as the taking of a standing offer is, so that the chain shows its price:
//! output 0 pays the seller, and output 1 carries the buyer's tokens. The payment includes the coin
//! that carried the tokens, unless the seller needs that for its token change. A taker that sells with
//! too little base coin takes the fee out of output 0, and its change is then exactly the dust amount.

use bitcoin::psbt::raw::ProprietaryKey;
use bitcoin::sighash::SighashCache;
use bitcoin::{OutPoint, Psbt, Transaction, TxOut, Witness};
use kestrel_ledger::{Tokens, View};

use crate::api::State;
use crate::base::{
    Error, Fee, Ledger, MAX_PAYLOAD_BYTES, MAX_RELAYED_FEE_KVB, OUTPUT_VBYTES, Result, Side, Terms,
    coin, is_signed, require, spends, value_of,
};
use crate::facts::{Lineage, WithPending, attach_parents, detach_parents, read_parents};
use crate::intents::{Negotiation, Part, Role};
use crate::plans::{Checked, Draft, Funds, Share};
use crate::storage::Record;
use crate::wallet::{Deal, SwapProposal, Ties, Wallet};

/// What a taker will pay in fees for one swap.
#[derive(Clone, Copy, Debug, Default)]
pub struct FeeLimit {
    /// Base units for a virtual byte. The default is the providers' estimate.
    pub rate: Option<f64>,
    /// Base units in all.
    pub most: Option<u64>,
}

impl FeeLimit {
    pub(crate) fn check(&self, fee: u64) -> Result<()> {
        self.most.filter(|&most| fee > most).map_or(Ok(()), |most| {
            let (is, most) = (coin(fee), coin(most));
            Err(Error::Changed(format!("the fee would be {is}, and {most} was agreed")))
        })
    }
}

impl From<Option<f64>> for FeeLimit {
    fn from(rate: Option<f64>) -> Self {
        Self { rate, most: None }
    }
}

/// What a taker brings to a swap. Both sides ask providers about that before they sign.
#[derive(Clone, Debug)]
pub struct TakersInputs {
    pub outputs: Vec<(OutPoint, TxOut)>,
    pub least_fee_rate: u64,
    /// What the swap pays beyond that rate, and so towards the outputs' unconfirmed ancestors.
    pub surplus: u64,
}

impl TakersInputs {
    /// None if the proposal does not say what it spends.
    pub fn of(proposal: &Psbt, share: &Share) -> Option<Self> {
        let mut signed = proposal.unsigned_tx.clone();
        let prevouts = proposal.inputs.iter().map(|input| input.witness_utxo.clone());
        let prevouts: Vec<_> = prevouts.collect::<Option<_>>()?;
        let fee = value_of(&prevouts).saturating_sub(value_of(&signed.output));
        signed.input.iter_mut().for_each(|input| input.witness = Witness::from_slice(&[[0; 64]]));
        let surplus = fee.saturating_sub(Fee::at(share.least_fee_rate).of(signed.vsize() as u64));
        let outputs =
            spends(&signed).zip(prevouts).filter(|(from, _)| !share.spends(from)).collect();
        Some(Self { outputs, least_fee_rate: share.least_fee_rate, surplus })
    }
}

impl Wallet {
    /// As the taker: whether the ledger and a share's parents bear out the tokens that it brings.
    /// If not, its maker may be a block ahead.
    pub fn sees_tokens_of(&self, ledger: &dyn Ledger, theirs: &Share) -> bool {
        let sum =
            |tokens: &mut dyn Iterator<Item = Tokens>| tokens.map(|it| u128::from(it.0)).sum();
        let brought = || -> Result<u128> {
            let foreign = read_parents(&self.graph, theirs.outpoints(), &theirs.parents)?;
            let lineage = Lineage::of(&self.graph, theirs.outpoints(), &foreign);
            let view = WithPending::new(&self.purse(), ledger, &lineage)?;
            Ok(sum(&mut theirs.outpoints().filter_map(|it| Some(view.entry(&it)?.amount))))
        };
        let owed = sum(&mut theirs.outputs.iter().map(|it| it.1).chain([theirs.terms.tokens]));
        theirs.terms.side == Side::Buy || brought().is_ok_and(|brought| brought >= owed)
    }

    /// As the taker: builds the swap around the maker's share, and signs it in a new item that is
    /// `signed`. The PSBT also carries the unconfirmed ancestors of this wallet's inputs.
    pub fn propose(
        &mut self,
        ledger: &dyn Ledger,
        time: u64,
        terms: Terms,
        theirs: &Share,
        fees: impl Into<FeeLimit>,
    ) -> Result<(u64, Psbt)> {
        self.propose_tied(ledger, (time, &Ties::default()), terms, theirs, fees.into())
    }

    /// As the taker: signs another version of a swap that its maker has not completed, for the same
    /// tokens. It spends all that the last version did, so at most one is mined and none needs cancelling.
    pub fn propose_again(
        &mut self,
        ledger: &dyn Ledger,
        id: u64,
        terms: Terms,
        theirs: &Share,
        fees: FeeLimit,
    ) -> Result<(u64, Psbt)> {
        let activity = self.activities.get(id)?;
        let is_alike =
            |it: &Negotiation| (it.terms.side, it.terms.tokens) == (terms.side, terms.tokens);
        let is_open = activity.negotiation.as_deref().is_some_and(is_alike)
            && self.reader().assess(activity).0 == State::Signed;
        if !is_open {
            return Err(Error::WrongState(format!(
                "item {id} is no swap that waits for its maker"
            )));
        }
        let order = self.limit_orders.order_of(id);
        let (time, ties) = (activity.time, Ties { replaces: Some(id), order, ..Ties::default() });
        self.propose_tied(ledger, (time, &ties), terms, theirs, fees)
    }

    /// As the taker: the unconfirmed outputs that it would bring to a swap around this share.
    /// A maker refuses the swap if providers lack any of them.
    pub fn unconfirmed_inputs(
        &self,
        ledger: &dyn Ledger,
        ties: &Ties,
        theirs: &Share,
        fees: FeeLimit,
    ) -> Result<TakersInputs> {
        let (draft, paid) = self.draft_as_taker(ledger, ties, theirs, fees)?;
        let least_fee_rate = theirs.least_fee_rate;
        let surplus =
            paid.saturating_sub(Fee::at(least_fee_rate).of(draft.vbytes() + OUTPUT_VBYTES));
        let inputs = draft.inputs.into_iter().map(|(input, from)| (input.previous_output, from));
        let is_unconfirmed = |at: &OutPoint| self.graph.open.contains(&at.txid);
        let outputs = inputs.filter(|(at, _)| !theirs.spends(at) && is_unconfirmed(at)).collect();
        Ok(TakersInputs { outputs, least_fee_rate, surplus })
    }

    /// As the taker: the input with the longest chain among those that it would bring to a swap. Its bond
    /// names that one, so that the maker can keep the swap on the same chain.
    pub fn likely_input(
        &self,
        ledger: &dyn Ledger,
        ties: &Ties,
        terms: Terms,
        fees: FeeLimit,
    ) -> Result<Option<OutPoint>> {
        let (purse, theirs) = (self.purse(), self.purse().usual_share(terms.mirrored()));
        let (draft, _) = self.draft_as_taker(ledger, ties, &theirs, fees)?;
        let own = draft.spends().filter(|from| !theirs.spends(from));
        Ok(own.max_by_key(|from| purse.view().get(from.txid).map(|parent| parent.cluster)))
    }

    /// The swap that the wallet would build around a share, and its fee.
    fn draft_as_taker(
        &self,
        ledger: &dyn Ledger,
        ties: &Ties,
        theirs: &Share,
        fees: FeeLimit,
    ) -> Result<(Draft, u64)> {
        let (fee, funds) = (self.tied_fee(ties, fees)?, self.purse().swap_funds(ledger)?);
        let deal = Deal::Live(theirs.terms.mirrored(), theirs);
        let mut draft = deal.draft(self, ledger, &funds, ties.replaces, fee)?;
        let (paid, _) = self.purse().fund_coin(&mut draft, funds.coin, 0, fee)?;
        Ok((draft, paid))
    }

    /// As the taker: spends a coin last until it is mined, because a maker says that others have filled
    /// its chain. Says whether that is news.
    pub fn note_full_chain(&mut self, coin: OutPoint) -> bool {
        self.run.on_full_chains.retain(|noted| self.graph.open.contains(&noted.txid));
        self.graph.open.contains(&coin.txid) && self.run.on_full_chains.insert(coin)
    }

    /// As [`Wallet::propose`], for a swap of a market order.
    pub fn propose_tied(
        &mut self,
        ledger: &dyn Ledger,
        (time, ties): (u64, &Ties),
        terms: Terms,
        theirs: &Share,
        fees: FeeLimit,
    ) -> Result<(u64, Psbt)> {
        let proposal = SwapProposal::new(self, ledger, Deal::Live(terms, theirs), ties, fees)?;
        let (mut psbt, parents) = proposal.for_maker();
        let id = proposal.sign(time)?;
        let signed = &self.graph.txs[&psbt.unsigned_tx.compute_txid()].tx;
        for (input, signed) in psbt.inputs.iter_mut().zip(&signed.input) {
            input.final_script_witness =
                Some(signed.witness.clone()).filter(|witness| !witness.is_empty());
        }
        attach_basis(&mut psbt, parents, ledger);
        Ok((id, psbt))
    }

    /// As the taker: brings a proposal's parents and block up to date. A fork may have returned the
    /// transactions that its tokens came in to the mempools, and the maker must then be shown them.
    pub fn update_proposal(&self, ledger: &dyn Ledger, proposal: &mut Psbt) {
        let own = spends(&proposal.unsigned_tx).filter(|from| self.facts().own_key(from).is_some());
        if let Ok(parents) = Lineage::of(&self.graph, own, &[]).to_show() {
            attach_basis(proposal, parents, ledger);
        }
    }

    /// The height to which the last reorganisation led, or 0.
    pub fn reorganised_at(&self) -> u32 {
        self.activities.events.last_reorganisation().map_or(0, |(_, to)| to.height)
    }

    /// As the maker: the swap that it has already signed for this proposal, if any.
    pub fn accepted(&self, proposal: &Psbt) -> Option<Transaction> {
        let known = self.graph.txs.get(&proposal.unsigned_tx.compute_txid())?;
        let is_live = self.activities.get(known.activity?).ok()?.negotiation.is_some();
        (is_live && known.is_complete()).then(|| known.tx.clone())
    }

    /// As the maker: signs a proposal built around `share`, which must be one that this wallet gave,
    /// and queues it for the providers. The same proposal again gives the same result.
    ///
    /// A share is a promise, so its terms hold even if the quote has since been changed or has ended.
    /// The caller decides for how long.
    pub fn accept(
        &mut self,
        ledger: &dyn Ledger,
        time: u64,
        share: &Share,
        mut proposal: Psbt,
    ) -> Result<Transaction> {
        if let Some(signed) = self.accepted(&proposal) {
            return Ok(signed);
        }
        let permit = self.permit(ledger)?;
        let (quote, terms) = (share.quote, share.terms);
        // The taker has signed, so a chain that has filled since the share was given is no excuse.
        let Funds { coin, tokens } = self.purse().coins_within(usize::MAX).for_swap();
        let free = coin.iter().chain(&tokens).filter(|free| share.spends(&free.outpoint));
        if free.count() < share.inputs.len() || self.room_for(share) < terms.tokens {
            return Err(Error::Changed("the share has gone to another swap".into()));
        }
        let theirs =
            proposal.proprietary.get(&block_key()).and_then(|it| postcard::from_bytes(it).ok());
        let is_behind = theirs.is_some_and(|block| ledger.contains(block) != Some(true));
        let parents = detach_parents(&mut proposal);
        let foreign = read_parents(&self.graph, spends(&proposal.unsigned_tx), &parents)?;
        let checked = self.purse().gate(ledger).check_signed(
            proposal,
            foreign,
            |it| share.spends(it),
            terms.net()?,
        );
        // The taker's tokens may have come in a block that this node has yet to see.
        let checked = checked.map_err(|error| if is_behind { Error::Unsynced } else { error })?;
        self.check_shape(share, &checked)?;
        self.listings().check_line(
            self.limit_orders.order_of(quote),
            &checked.psbt().unsigned_tx,
            terms.tokens,
        )?;
        let fill = checked.sign(&self.pen(permit)?, 0, false)?;
        let signed = fill.tx.clone();
        fully_signed(&signed, &checked.prevouts)?;
        let fee = value_of(&checked.prevouts) - value_of(&signed.output);
        let at = |rate| Fee::at(rate).of(signed.vsize() as u64);
        require(fee >= at(share.least_fee_rate), "its fee is too low")?;
        require(fee <= at(MAX_RELAYED_FEE_KVB), "its fee is higher than full nodes take")?;

        let item = self.listings().item_for_fill(self.postings.posted(quote)?, terms);
        let id = self.item_for(time, &item);
        self.enter_swap(id, fill, checked.foreign);
        // The quote shrinks in the same write as the signature, so no crash can fill it twice.
        self.record(Record::Attached { id, quote, part: Part::Fill });
        self.postings.note_filled(quote, ledger.block());
        self.shrink_if_withdrawn(quote, terms.tokens);
        self.record(Record::Agreed { id, negotiation: Negotiation { terms, quoted: None } });
        self.restate();
        Ok(signed)
    }

    /// The right totals are not enough. Paid in crumbs or to the wrong branch they are of little
    /// use, and a transaction that full nodes won't relay can be kept for later.
    fn check_shape(&self, share: &Share, checked: &Checked) -> Result<()> {
        let tx = &checked.psbt().unsigned_tx;
        let spent = tx.input.iter().filter(|input| share.spends(&input.previous_output));
        let has_tag = |tag| {
            spent.clone().any(|it| {
                it.sequence == tag
                    && Some(it.previous_output)
                        == self.network.first_without_lock(share.outpoints())
            })
        };
        require(share.tag.is_none_or(has_tag), "it lacks the tag that this wallet asked for")?;
        let own =
            (0..).zip(&tx.output).filter(|(_, to)| self.keys.owner(&to.script_pubkey).is_some());
        let paid = own.map(|(vout, to)| (to.clone(), checked.tokens_on(vout)));
        require(
            spent.count() == share.inputs.len() && paid.eq(share.outputs.iter().cloned()),
            "it does not have the inputs and outputs that this wallet asked for",
        )?;
        let others: Vec<_> = tx.output.iter().filter(|to| !to.script_pubkey.is_p2tr()).collect();
        let is_payload = |to: &TxOut| {
            to.script_pubkey.is_op_return() && to.script_pubkey.len() <= MAX_PAYLOAD_BYTES
        };
        require(matches!(others[..], [only] if is_payload(only)), "full nodes might not relay it")
    }

    /// As the taker: takes the maker's signatures, so that this wallet can send the swap too.
    pub fn complete(&mut self, id: u64, signed: Transaction) -> Result<()> {
        let txid = signed.compute_txid();
        let proposed = self.activities.get(id)?.txs.contains(&(txid, Role::Deal));
        let made = self.graph.txs.get(&txid).and_then(|known| known.made.as_ref());
        let made = made.filter(|_| proposed);
        let made =
            made.ok_or_else(|| Error::unsafe_because("it is not the swap that was proposed"))?;
        fully_signed(&signed, &made.prevouts)?;
        if !self.graph.txs[&txid].is_complete() {
            self.record(Record::Transaction { tx: signed, made: None });
            self.outbox.push(txid);
            self.restate_unsettled();
        }
        Ok(())
    }
}

/// Tells the maker what a proposal rests on: the taker's unconfirmed parents, and its block.
fn attach_basis(proposal: &mut Psbt, parents: Vec<Vec<u8>>, ledger: &dyn Ledger) {
    let block = postcard::to_stdvec(&ledger.block()).expect("plain data always encodes");
    proposal.proprietary = [(block_key(), block)].into();
    attach_parents(proposal, parents);
}

/// The field of a proposal that names the block at which its taker checked it (BIP174).
fn block_key() -> ProprietaryKey {
    ProprietaryKey { prefix: b"KST block".into(), subtype: 0, key: Vec::new() }
}

fn fully_signed(signed: &Transaction, prevouts: &[TxOut]) -> Result<()> {
    let mut hasher = SighashCache::new(signed);
    let all = (0..signed.input.len()).all(|index| is_signed(&mut hasher, index, prevouts));
    require(all, "the other side's signature is missing or wrong")
}
