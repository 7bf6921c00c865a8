//! Live swaps, for any amount, between two wallets that are both awake.
//!
//! ```text
//! maker                          taker
//! quote ────── Share ──────────► propose   (builds the swap, pays the fee, signs)
//! accept ◄───── PSBT ───────────
//!   (signs, sends) ─── tx ─────► complete  (optional: the chain tells it anyway)
//! ```
//!
//! Each side signs the whole transaction after checking it against its own terms, so neither
//! needs to trust the other or the channel. A maker that stalls holds a free option on the taker's
//! signature, which only a cancellation ends.

use bitcoin::sighash::SighashCache;
use bitcoin::{OutPoint, Psbt, Transaction, TxOut};
use kestrel_ledger::Tokens;
use serde::{Deserialize, Serialize};

use crate::activity::{Negotiation, Role};
use crate::api::{Kind, State};
use crate::check::{Net, is_signed};
use crate::draft::{Draft, Fee, input, output, value_of};
use crate::graph::Made;
use crate::keys::Branch;
use crate::limits::{MAX_COIN, MAX_SHARE_ITEMS};
use crate::order::{Item, amount, fee_rate};
use crate::record::Record;
use crate::{Error, Ledger, Wallet};

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Side {
    Buy,
    Sell,
}

/// A swap as one wallet sees it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Terms {
    pub side: Side,
    pub tokens: Tokens,
    /// Base units for all of the tokens.
    pub price: u64,
}

impl Terms {
    /// The same swap as the other wallet sees it.
    pub fn mirrored(self) -> Self {
        Self { side: if self.side == Side::Buy { Side::Sell } else { Side::Buy }, ..self }
    }

    fn net(&self) -> Result<Net, Error> {
        let tokens = i128::from(amount(self.tokens.0.into(), u64::MAX)?);
        let price = i128::from(amount(self.price.into(), MAX_COIN)?);
        Ok(match self.side {
            Side::Buy => Net { tokens, coin: -price },
            Side::Sell => Net { tokens: -tokens, coin: price },
        })
    }

    fn kind(&self) -> Kind {
        if self.side == Side::Buy { Kind::Buy } else { Kind::Sell }
    }
}

/// What the maker brings to a swap, and the outputs that it wants, each with its tokens.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Share {
    pub inputs: Vec<(OutPoint, TxOut)>,
    pub outputs: Vec<(TxOut, Tokens)>,
}

impl Wallet {
    /// As the maker: reserves coins for `terms`, in a new item that is `negotiating`.
    pub fn quote(
        &mut self,
        ledger: &dyn Ledger,
        time: u64,
        terms: Terms,
    ) -> Result<(u64, Share), Error> {
        terms.net()?;
        self.ready_to_sign(ledger)?;
        self.signer.as_ref().ok_or(Error::Locked)?;
        let (mut draft, mut coins) = (Draft::default(), self.funds().coin);
        coins.retain(|coin| coin.confirmed);
        self.add_token_leg(&mut draft, terms)?;
        let free = Fee { rate: 0, replaced: None };
        let left = if terms.side == Side::Buy {
            self.fund_coin(&mut draft, coins, terms.price, free)?.1
        } else {
            // The price is coin that the other side brings.
            draft.inputs.push((input(OutPoint::null()), output(terms.price, Default::default())));
            let left = self.fund_coin(&mut draft, coins, self.network.dust, free)?.1;
            draft.inputs.retain(|(input, _)| !input.previous_output.is_null());
            left + self.network.dust
        };
        let tokens =
            |vout| draft.amounts.iter().find(|(at, _)| *at == vout).map(|(_, tokens)| *tokens);
        let outputs = (0..)
            .zip(&draft.outputs)
            .map(|(vout, output)| (output.clone(), tokens(vout).unwrap_or_default()));
        let share = Share {
            inputs: draft
                .inputs
                .iter()
                .map(|(input, prevout)| (input.previous_output, prevout.clone()))
                .collect(),
            outputs: outputs
                .chain([(output(left, self.next_script(Branch::CoinChange)), Tokens::ZERO)])
                .collect(),
        };
        if share.inputs.len() > MAX_SHARE_ITEMS {
            return Err(Error::TooManyInputs);
        }
        for key in share
            .outputs
            .iter()
            .filter_map(|(output, _)| self.keys.owner(&output.script_pubkey))
            .collect::<Vec<_>>()
        {
            self.issue(key);
        }
        let id = self.open_activity(Some(terms.kind()), time, None);
        self.record(Record::Reserved {
            id,
            negotiation: Negotiation { terms, share: share.clone() },
        });
        self.restate();
        Ok((id, share))
    }

    /// Adds the tokens that this wallet gives, or the output for those that it gets.
    fn add_token_leg(&self, draft: &mut Draft, terms: Terms) -> Result<(), Error> {
        if terms.side == Side::Buy {
            draft.pay_tokens(self.carrier(Branch::TokenChange), terms.tokens.0);
            return Ok(());
        }
        // The buyer must find these in its own ledger, and takes none straight from a recovery.
        let mut held = self.funds().tokens;
        held.retain(|output| output.confirmed && !output.recovered);
        self.fund_tokens(draft, held, terms.tokens.0)
    }

    /// As the taker: builds the swap around the maker's share, and signs it in a new item that is
    /// `signed`. `fee_rate` is in base units for a virtual byte.
    pub fn propose(
        &mut self,
        ledger: &dyn Ledger,
        time: u64,
        terms: Terms,
        theirs: &Share,
        rate: Option<f64>,
    ) -> Result<(u64, Psbt), Error> {
        let least = terms.net()?;
        let rate = rate.map_or(Ok(self.fee_estimate()), fee_rate)?;
        self.ready_to_sign(ledger)?;
        let mut all = theirs
            .inputs
            .iter()
            .map(|(_, prevout)| prevout)
            .chain(theirs.outputs.iter().map(|(output, _)| output));
        let plain =
            all.all(|output| output.script_pubkey.is_p2tr() && output.value.to_sat() <= MAX_COIN);
        if !plain {
            return Err(Error::unsafe_because(
                "the other side's inputs and outputs are not all native segwit with taproot",
            ));
        }
        // The taker pays for every byte.
        if !(1..=MAX_SHARE_ITEMS).contains(&theirs.inputs.len()) || theirs.outputs.len() > 2 {
            return Err(Error::unsafe_because(
                "the other side brings no inputs, or too many inputs or outputs",
            ));
        }
        let mut draft = Draft::default();
        draft.inputs.extend(
            theirs.inputs.iter().map(|(outpoint, prevout)| (input(*outpoint), prevout.clone())),
        );
        for (output, tokens) in &theirs.outputs {
            match tokens {
                Tokens(0) => draft.outputs.push(output.clone()),
                Tokens(tokens) => draft.pay_tokens(output.clone(), *tokens),
            }
        }
        self.add_token_leg(&mut draft, terms)?;
        let funded = self.fund(draft, self.funds().coin, Fee { rate, replaced: None })?;
        let least = Net { coin: least.coin - i128::from(funded.fee), ..least };
        let own = |outpoint: &OutPoint| theirs.inputs.iter().all(|(its, _)| its != outpoint);
        let checked = self.check(ledger, funded.psbt, own, least)?;
        // Without an input of its own, the taker would sign nothing and the maker could change anything.
        if checked.prevouts.len() == theirs.inputs.len() {
            return Err(Error::unsafe_because(
                "the other side's share needs nothing from this wallet",
            ));
        }
        let made =
            Made { prevouts: checked.prevouts.clone(), fee: funded.fee, change: funded.change };
        let id = self.commit(
            ledger,
            time,
            Item::New { kind: terms.kind(), to: None },
            Role::Deal,
            &checked,
            made,
        )?;
        self.record(Record::Reserved {
            id,
            negotiation: Negotiation { terms, share: Share::default() },
        });
        self.restate();
        let mut psbt = checked.psbt().clone();
        let signed = &self.graph.txs[&psbt.unsigned_tx.compute_txid()].tx;
        for (input, signed) in psbt.inputs.iter_mut().zip(&signed.input) {
            input.final_script_witness =
                Some(signed.witness.clone()).filter(|witness| !witness.is_empty());
        }
        Ok((id, psbt))
    }

    /// As the maker: signs the taker's proposal if it meets the quote and lacks only this wallet's
    /// signatures, and queues it for the providers. The same proposal again gives the same result.
    pub fn accept(
        &mut self,
        ledger: &dyn Ledger,
        id: u64,
        psbt: Psbt,
    ) -> Result<Transaction, Error> {
        let activity = self.activities.get(id)?;
        let txid = psbt.unsigned_tx.compute_txid();
        if activity.txs.contains(&(txid, Role::Deal)) {
            return Ok(self.graph.txs[&txid].tx.clone());
        }
        let negotiation =
            activity.negotiation.clone().filter(|_| activity.state == Some(State::Negotiating));
        let Negotiation { terms, share } =
            *negotiation.ok_or_else(|| Error::WrongState(format!("item {id} is no open quote")))?;
        self.ready_to_sign(ledger)?;
        let quoted = |outpoint: &OutPoint| share.inputs.iter().any(|(its, _)| its == outpoint);
        let checked = self.check(ledger, psbt, quoted, terms.net()?)?;
        let signed = self.sign(ledger, &checked)?;
        let spends_own = signed.input.iter().any(|input| quoted(&input.previous_output));
        if !spends_own || value_of(&checked.prevouts) <= value_of(&signed.output) {
            return Err(Error::unsafe_because("it pays no fee, or uses nothing from the quote"));
        }
        fully_signed(&signed, &checked.prevouts)?;
        let made = Made { prevouts: checked.prevouts.clone(), fee: 0, change: false };
        self.commit(ledger, 0, Item::Old(id), Role::Deal, &checked, made)?;
        self.restate();
        Ok(signed)
    }

    /// As the taker: takes the maker's signatures, so that this wallet can send the swap too.
    pub fn complete(&mut self, id: u64, signed: Transaction) -> Result<(), Error> {
        let txid = signed.compute_txid();
        let proposed = self.activities.get(id)?.txs.contains(&(txid, Role::Deal));
        let made =
            self.graph.txs.get(&txid).and_then(|known| known.made.as_ref()).filter(|_| proposed);
        fully_signed(
            &signed,
            &made
                .ok_or_else(|| Error::unsafe_because("it is not the swap that was proposed"))?
                .prevouts,
        )?;
        if !self.graph.txs[&txid].is_complete() {
            self.record(Record::Transaction { tx: signed, made: None });
            self.outbox.queue.push_back(txid);
            self.activities.recheck_unsettled();
            self.restate();
        }
        Ok(())
    }

    /// Ends a negotiation and frees its coins. Once something is signed, only a cancellation can.
    pub fn abandon(&mut self, id: u64) -> Result<(), Error> {
        let activity = self.activities.get(id)?;
        if !activity.txs.is_empty() {
            return Err(Error::WrongState(format!("item {id} is signed; cancel it instead")));
        }
        if !activity.abandoned {
            self.record(Record::Abandoned { id });
            self.restate();
        }
        Ok(())
    }
}

fn fully_signed(signed: &Transaction, prevouts: &[TxOut]) -> Result<(), Error> {
    let mut hasher = SighashCache::new(signed);
    let all = (0..signed.input.len()).all(|index| is_signed(&mut hasher, index, prevouts));
    all.then_some(())
        .ok_or_else(|| Error::unsafe_because("the other side's signature is missing or wrong"))
}
