//! The transaction that each new order needs, with its coins chosen.

use bitcoin::{OutPoint, Psbt, ScriptBuf};
use kestrel_ledger::Tokens;
use kestrel_messages::tags::is_tag;

use crate::api::{Kind, Units};
use crate::base::{
    Destination, Error, Fee, INPUT_VBYTES, Ledger, MAX_COIN, MAX_INPUTS, Net, PreviewKey, Result,
    amount, output, rests_on,
};
use crate::intents::{Action, Item, Offer, Role};
use crate::keys::Branch;
use crate::plans::{Draft, Funded, Funds, Later, Purse};

pub(crate) struct Plan {
    pub item: Item,
    pub role: Role,
    pub funded: Funded,
    /// The least that the wallet may change by, before the fee.
    pub least: Net,
    /// For a split: the tokens and price of the offer on its first output.
    pub offer: Option<(Tokens, u64)>,
    /// When that offer ends, in Unix seconds.
    pub ends: Option<u64>,
    /// Whether it pays all that can be spent.
    pub is_sweep: bool,
    /// Other items that can't be mined if this is.
    pub stops: Vec<u64>,
    pub warnings: Vec<String>,
    pub later: Later,
}

impl Plan {
    /// A plan that may cost nothing but its fee.
    pub fn of(item: Item, role: Role, funded: Funded) -> Self {
        let (least, offer, is_sweep, stops, warnings, later) = Default::default();
        Self { item, role, funded, least, offer, ends: None, is_sweep, stops, warnings, later }
    }

    pub fn new(kind: Kind, to: Option<String>, funded: Funded, tokens: i128, coin: i128) -> Self {
        Self { least: Net { tokens, coin }, ..Self::of(Item::New { kind, to }, Role::Deal, funded) }
    }

    pub fn opens_item(&self) -> bool {
        matches!(self.item, Item::New { .. })
    }
}

/// Plans the first transaction of any action, at one fee rate.
pub(crate) struct Planner<'a> {
    purse: Purse<'a>,
    pub(super) ledger: &'a dyn Ledger,
    /// What the trader has named. An amendment's default depends on what it replaces.
    pub(super) rate: Option<u64>,
    pub(super) fee: Fee,
}
rests_on!(Planner.purse: Purse);

impl<'a> Planner<'a> {
    pub fn new(
        purse: Purse<'a>,
        ledger: &'a dyn Ledger,
        rate: Option<u64>,
        key_coin: Option<OutPoint>,
    ) -> Self {
        let fee = Fee { key_coin, ..Fee::at(rate.unwrap_or(purse.fee_estimate())) };
        Self { purse, ledger, rate, fee }
    }

    /// `time` is in Unix seconds.
    pub fn plan(&self, time: u64, action: &Action) -> Result<Plan> {
        let fee = self.fee;
        match action {
            Action::Send { to, amount } => match self.network.destination(to)? {
                Destination::Tokens(owner) => self.pay_tokens(owner, *amount),
                Destination::Coin(script) => self.pay_coin(script, to, *amount),
            },
            Action::SendMany(payees) => self.plan_batch(payees),
            Action::Sell { tokens, price, seconds } => {
                let ends = seconds.map(|seconds| self.end_after(time, seconds)).transpose()?;
                let lot = (amount(*tokens, u64::MAX)?, amount(*price, MAX_COIN)?);
                let (coins, plan) = (self.coins(), |funds| self.plan_sell(lot, ends, funds, fee));
                // An offer that is lost with the purchase of its tokens costs nothing, and nobody can have taken it.
                plan(coins.for_payment()).or_else(|_| plan(coins.for_trade()))
            }
            Action::Resell { id, tokens, price } => {
                let lot = (amount(*tokens, u64::MAX)?, amount(*price, MAX_COIN)?);
                let funds = self.returned_by_cancellation(*id)?;
                self.plan_sell(lot, self.end_to_keep(*id, time)?, funds, fee)
            }
            Action::Take(offer) => self.take(offer),
            Action::Reattach => self.plan_reattach(),
            Action::Cancel(id) => self.canceller().plan_cancel(*id, self.rate),
            Action::Migrate => self.plan_migrate(),
            Action::SweepDeposits => self.plan_sweep(),
            Action::Split { asset, output, parts } => self.plan_split(*asset, *output, *parts),
            Action::Merge { asset, outputs } => self.plan_merge(*asset, outputs),
            Action::Bump(id) => self.plan_bump(*id),
            Action::Quote(_) | Action::CancelOffers => {
                Err(Error::BadRequest("this order has no first transaction".into()))
            }
        }
    }

    fn pay_tokens(&self, to: kestrel_ledger::Owner, units: Option<Units>) -> Result<Plan> {
        let fee = self.fee;
        let funds = self.funds();
        let all = funds.tokens.iter().map(|output| output.tokens).sum::<u64>().max(1);
        let tokens = units.map_or(Ok(all), |units| amount(units, u64::MAX))?;
        let mut draft = Draft::default();
        draft.pay_tokens(self.network.carrier_for(&to), tokens);
        let carrier = draft.outputs[0].value.to_sat();
        self.fund_tokens(&mut draft, funds.tokens, tokens, fee.key_coin)?;
        let funded = self.fund(draft, funds.coin, fee)?;
        Ok(Plan::new(
            Kind::Send,
            Some(to.to_string()),
            funded,
            -i128::from(tokens),
            -i128::from(carrier),
        ))
    }

    fn pay_coin(&self, script: ScriptBuf, to: &str, units: Option<Units>) -> Result<Plan> {
        let fee = self.fee;
        let mut coins = self.funds().coin;
        let mut draft = Draft { outputs: vec![output(0, script.clone())], ..Draft::default() };
        let (value, funded) = if let Some(units) = units {
            draft.outputs[0] = self.network.coin_payment(script, units)?;
            (draft.outputs[0].value.to_sat(), self.fund(draft, coins, fee)?)
        } else {
            coins.retain(|coin| {
                coin.value > fee.of(INPUT_VBYTES) || Some(coin.outpoint) == fee.key_coin
            });
            if coins.len() > MAX_INPUTS {
                return Err(Error::TooManyInputs);
            }
            self.spend(&mut draft, &coins);
            self.fund_from_payment(draft, fee)?
        };
        let to = Some(kestrel_ledger::unpaste(to));
        let plan = Plan::new(Kind::Send, to, funded, 0, -i128::from(value));
        Ok(Plan { is_sweep: units.is_none(), ..plan })
    }

    fn take(&self, offer: &Offer) -> Result<Plan> {
        let draft = self.draft_take(self.ledger, offer)?;
        let funded = self.fund(draft, self.coins().for_trade().coin, self.fee)?;
        Ok(Plan::new(Kind::Buy, None, funded, offer.tokens.0.into(), -i128::from(offer.price)))
    }
}

impl Purse<'_> {
    pub fn plan_sell(
        &self,
        (tokens, price): (u64, u64),
        ends: Option<u64>,
        funds: Funds,
        fee: Fee,
    ) -> Result<Plan> {
        let mut draft = Draft::default();
        draft.pay_tokens(self.offer_output(), tokens);
        self.fund_tokens(&mut draft, funds.tokens, tokens, fee.key_coin)?;
        let funded = self.fund(draft, funds.coin, fee)?;
        let plan = Plan::new(Kind::Sell, None, funded, 0, 0);
        let (offer, warnings) = (Some((Tokens(tokens), price)), vec![self.offer_warning(ends, 1)]);
        Ok(Plan { role: Role::Split, offer, ends, warnings, ..plan })
    }

    /// The purchase of an offer, still without this wallet's coin.
    pub fn draft_take(&self, ledger: &dyn Ledger, offer: &Offer) -> Result<Draft> {
        if self.own_key(&offer.outpoint).is_some() {
            return Err(Error::BadOffer("it is this wallet's own; cancel it instead"));
        }
        offer.verify(self.network, ledger)?;
        if self.graph.mined_spender(&offer.outpoint).is_some() {
            return Err(Error::BadOffer("its output has been spent"));
        }
        let mut draft = Draft {
            inputs: vec![(offer.input(self.network), offer.prevout())],
            outputs: vec![offer.payout()],
            ..Draft::default()
        };
        draft.pay_tokens(self.carrier(Branch::TokenChange), offer.tokens.0);
        Ok(draft)
    }

    /// Tags an order's transaction before it is signed. One with no key that takes another's place keeps
    /// the tag that it has. If the key has a `coin`, the order is refused unless it spends that coin.
    pub fn tag(&self, psbt: &mut Psbt, key: Option<&str>, coin: Option<OutPoint>) -> Result<()> {
        match key {
            Some(key) => self.put_tag(psbt, &self.tagger(key), coin),
            None if self.tagged_input(&psbt.unsigned_tx).is_some() => Ok(()),
            None => {
                let place = (self.run.id, self.activities.last_id(), self.waiting.newest());
                self.put_tag(psbt, &self.tagger(&format!("\0{place:?}")), None)
            }
        }
    }

    /// Gives a new version of an item the tag of the earlier ones, whose inputs it spends.
    pub fn keep_tag(&self, draft: &mut Draft, id: u64) -> Result<()> {
        let versions = self.activities.get(id)?.versions(self.graph, Role::Deal);
        let tagged =
            versions.flat_map(|(_, known)| &known.tx.input).filter(|it| is_tag(it.sequence));
        for old in tagged.filter(|it| self.own_key(&it.previous_output).is_some()) {
            let new =
                draft.inputs.iter_mut().find(|it| it.0.previous_output == old.previous_output);
            new.into_iter().for_each(|(new, _)| new.sequence = old.sequence);
        }
        Ok(())
    }

    /// Gives a plan its order's tag. A bare key does not fix an offer's price, so the opening then has a
    /// second tag that does. Otherwise offers at two prices could be signed for one output.
    pub fn tag_plan(
        &self,
        plan: &mut Plan,
        key: Option<&str>,
        coin: Option<OutPoint>,
    ) -> Result<()> {
        let (psbt, is_new) = (&mut plan.funded.psbt, matches!(plan.item, Item::New { .. }));
        if is_new || key.is_some() {
            self.tag(psbt, key, coin)?;
        }
        match plan.offer {
            Some((_, price))
                if is_new && key.is_some() && PreviewKey::binding_of(key).is_none() =>
            {
                self.put_tag(psbt, &self.tagger(&format!("\0{price}")), None)
            }
            _ => Ok(()),
        }
    }
}
