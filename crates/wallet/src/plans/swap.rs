//! The layout of a live swap, from the share that its maker brings.

use bitcoin::{OutPoint, Sequence, TxIn, TxOut};
use kestrel_ledger::Tokens;
use serde::{Deserialize, Serialize};

use crate::base::{Error, Result, Side, Terms, output};
use crate::intents::Quota;
use crate::keys::Branch;
use crate::plans::{Draft, Purse, Spendable};

/// What the maker brings to a swap, and the outputs that it wants.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Share {
    /// The quote's number.
    pub quote: u64,
    /// As the maker sees them.
    pub terms: Terms,
    pub inputs: Vec<(OutPoint, TxOut)>,
    /// Each with its tokens: what the maker trades for, and then its change.
    pub outputs: Vec<(TxOut, Tokens)>,
    /// In base units for 1,000 virtual bytes. A swap that lingers is a free option for the taker.
    pub least_fee_rate: u64,
    /// The inputs' unconfirmed ancestors, parents first, in the base chain's encoding.
    pub parents: Vec<Vec<u8>>,
    /// If the quote has an idempotency key, its tag for the first of the inputs that has no time lock.
    pub tag: Option<Sequence>,
    /// The quota that the share was given under. The maker keeps it to itself.
    #[serde(skip)]
    pub quota: Quota,
}

impl Share {
    pub fn outpoints(&self) -> impl Iterator<Item = OutPoint> {
        self.inputs.iter().map(|(outpoint, _)| *outpoint)
    }

    pub fn spends(&self, outpoint: &OutPoint) -> bool {
        self.outpoints().any(|its| its == *outpoint)
    }
}

impl Purse<'_> {
    /// The share of a maker that has one input, and change.
    pub fn usual_share(&self, terms: Terms) -> Share {
        let (dust, any) =
            (self.network.dust, |value| output(value, self.keys.next_script(Branch::Coin)));
        let (brought, outputs) = match terms.side {
            Side::Sell => (dust, [(any(terms.price), Tokens::ZERO), (any(dust), Tokens(1))]),
            Side::Buy => {
                (terms.price + 2 * dust, [(any(dust), terms.tokens), (any(dust), Tokens::ZERO)])
            }
        };
        let (inputs, (parents, quota)) =
            (vec![(OutPoint::null(), any(brought))], Default::default());
        Share {
            quote: 0,
            terms,
            inputs,
            outputs: outputs.into(),
            least_fee_rate: 0,
            parents,
            tag: None,
            quota,
        }
    }

    pub fn inputs_to_keep(&self, id: u64) -> Result<Vec<Spendable>> {
        let (_, newest) = self.newest_version(id)?;
        let own = Vec::from_iter(newest.spends().filter_map(|outpoint| {
            Some(Spendable {
                outpoint,
                key: self.own_key(&outpoint)?,
                value: self.graph.output(&outpoint)?.value.to_sat(),
                tokens: self.amount_on(&outpoint).unwrap_or_default().0,
                recovered: self.entries.get(&outpoint).is_some_and(|it| it.recovered.is_some()),
                confirmed: !self.graph.open.contains(&outpoint.txid),
                chain: 0,
                is_promised: false,
                may_be_spent: false,
            })
        }));
        // A refused swap does not hold its coins, so another order may have taken them since.
        let mut spenders = own.iter().flat_map(|coin| self.graph.spenders(&coin.outpoint));
        let is_gone = spenders.any(|(_, spender)| {
            spender.block.is_some() || !spender.dead && spender.order > newest.order
        });
        let item = self.activities.get(id)?;
        if is_gone || item.abandoned || item.is_cancel_asked(self.graph) {
            return Err(Error::WrongState(format!(
                "another transaction has spent the coins of item {id}"
            )));
        }
        Ok(own)
    }

    /// A share's inputs as the swap must have them.
    fn inputs_in(&self, share: &Share) -> Vec<(TxIn, TxOut)> {
        let free = self.network.first_without_lock(share.outpoints());
        let input = |from: OutPoint| match share.tag.filter(|_| Some(from) == free) {
            Some(sequence) => TxIn { sequence, ..self.network.input(from) },
            None => self.network.input(from),
        };
        share.inputs.iter().map(|(from, prevout)| (input(*from), prevout.clone())).collect()
    }

    /// This wallet's inputs, the output that it trades for, and a seller's token change.
    pub fn leg(&self, terms: Terms, inputs: &[Spendable]) -> Draft {
        let mut draft = Draft::default();
        if terms.side == Side::Buy {
            self.spend(&mut draft, inputs);
            draft.pay_tokens(self.carrier(Branch::TokenChange), terms.tokens.0);
        } else {
            let payout = self.change_script(inputs.iter().map(|input| input.outpoint));
            draft.outputs.push(output(terms.price, payout));
            self.give_tokens(&mut draft, inputs, terms.tokens.0);
            if draft.amounts.is_empty() {
                draft.outputs[0].value += bitcoin::Amount::from_sat(self.network.dust);
            }
        }
        draft
    }

    /// Both sides' inputs and outputs, still without the taker's coin.
    pub fn draft_swap(&self, terms: Terms, theirs: &Share, own: &[Spendable]) -> Draft {
        let ours = self.leg(terms, own);
        let mut legs = [theirs.outputs.clone(), ours.payments().collect()];
        if terms.side == Side::Sell {
            legs.reverse();
        }
        let [seller, buyer] = &legs;
        let inputs = [self.inputs_in(theirs), ours.inputs].concat();
        let mut draft =
            Draft { inputs, has_proceeds: terms.side == Side::Sell, ..Draft::default() };
        for (output, tokens) in [&seller[..1], &buyer[..1], &seller[1..], &buyer[1..]].concat() {
            match tokens {
                Tokens(0) => draft.outputs.push(output),
                Tokens(tokens) => draft.pay_tokens(output, tokens),
            }
        }
        draft
    }
}
