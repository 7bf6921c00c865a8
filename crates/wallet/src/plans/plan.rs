//! The transaction that each new order needs, with its coins chosen.

use bitcoin::{OutPoint, ScriptBuf, TxOut};
use kestrel_ledger::Tokens;

use crate::activity::Role;
use crate::api::{Kind, Units};
use crate::batch::Later;
use crate::check::Net;
use crate::coins::{Coins, Funds};
use crate::draft::{Draft, Fee, Funded, INPUT_VBYTES, output};
use crate::error::coin;
use crate::keys::Branch;
use crate::limits::{MAX_COIN, MAX_INPUTS};
use crate::order::{Item, amount};
use crate::{Action, Destination, Error, Ledger, Network, Offer, Wallet};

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
}

impl Network {
    pub(crate) fn coin_payment(&self, script: ScriptBuf, units: Units) -> Result<TxOut, Error> {
        let (value, least) = (amount(units, MAX_COIN)?, self.dust_for(&script));
        (value >= least).then(|| output(value, script)).ok_or_else(|| {
            Error::BadAmount(format!("full nodes relay no payment of under {}", coin(least)))
        })
    }
}

/// Plans the first transaction of any action, at one fee rate.
pub(crate) struct Planner<'a> {
    wallet: &'a Wallet,
    ledger: &'a dyn Ledger,
    /// What the trader has named. An amendment's default depends on what it replaces.
    rate: Option<u64>,
    fee: Fee,
}

impl<'a> Planner<'a> {
    pub fn new(
        wallet: &'a Wallet,
        ledger: &'a dyn Ledger,
        rate: Option<u64>,
        key_coin: Option<OutPoint>,
    ) -> Self {
        let fee = Fee { key_coin, ..Fee::at(rate.unwrap_or(wallet.fee_estimate())) };
        Self { wallet, ledger, rate, fee }
    }

    /// `time` is in Unix seconds.
    pub fn plan(&self, time: u64, action: &Action) -> Result<Plan, Error> {
        let Self { wallet, ledger, rate, fee } = *self;
        match action {
            Action::Send { to, amount } => match wallet.network.destination(to)? {
                Destination::Tokens(owner) => self.pay_tokens(owner, *amount),
                Destination::Coin(script) => self.pay_coin(script, to, *amount),
            },
            Action::SendMany(payees) => wallet.plan_batch(payees, fee),
            Action::Sell { tokens, price, seconds } => {
                let ends = seconds.map(|seconds| wallet.end_after(time, seconds)).transpose()?;
                let lot = (amount(*tokens, u64::MAX)?, amount(*price, MAX_COIN)?);
                let (coins, plan) =
                    (Coins::of(wallet), |funds| wallet.plan_sell(lot, ends, funds, fee));
                // An offer that is lost with the purchase of its tokens costs nothing, and nobody can have taken it.
                plan(coins.for_payment()).or_else(|_| plan(coins.for_trade()))
            }
            Action::Resell { id, tokens, price } => {
                let lot = (amount(*tokens, u64::MAX)?, amount(*price, MAX_COIN)?);
                wallet.plan_sell(lot, None, wallet.returned_by_cancellation(*id)?, fee)
            }
            Action::Take(offer) => self.take(offer),
            Action::Reattach => wallet.plan_reattach(ledger, fee),
            Action::Cancel(id) => wallet.plan_cancel(*id, rate),
            Action::Migrate => wallet.plan_migrate(fee),
            Action::Split { asset, output, parts } => {
                wallet.plan_split(*asset, *output, *parts, fee)
            }
            Action::Merge { asset, outputs } => wallet.plan_merge(*asset, outputs, fee),
            Action::Bump(id) => wallet.plan_bump(ledger, *id, rate),
            Action::Quote(_) => Err(Error::BadRequest("a quote has no transaction".into())),
        }
    }

    fn pay_tokens(&self, to: kestrel_ledger::Owner, units: Option<Units>) -> Result<Plan, Error> {
        let Self { wallet, fee, .. } = *self;
        let funds = wallet.funds();
        let all = funds.tokens.iter().map(|output| output.tokens).sum::<u64>().max(1);
        let tokens = units.map_or(Ok(all), |units| amount(units, u64::MAX))?;
        let mut draft = Draft::default();
        draft.pay_tokens(wallet.carrier_for(&to), tokens);
        let carrier = draft.outputs[0].value.to_sat();
        wallet.fund_tokens(&mut draft, funds.tokens, tokens, fee.key_coin)?;
        let funded = wallet.fund(draft, funds.coin, fee)?;
        Ok(Plan::new(
            Kind::Send,
            Some(to.to_string()),
            funded,
            -i128::from(tokens),
            -i128::from(carrier),
        ))
    }

    fn pay_coin(&self, script: ScriptBuf, to: &str, units: Option<Units>) -> Result<Plan, Error> {
        let Self { wallet, fee, .. } = *self;
        let mut coins = wallet.funds().coin;
        let mut draft = Draft { outputs: vec![output(0, script.clone())], ..Draft::default() };
        let (value, funded) = if let Some(units) = units {
            draft.outputs[0] = wallet.network.coin_payment(script, units)?;
            (draft.outputs[0].value.to_sat(), wallet.fund(draft, coins, fee)?)
        } else {
            coins.retain(|coin| {
                coin.value > fee.of(INPUT_VBYTES) || Some(coin.outpoint) == fee.key_coin
            });
            if coins.len() > MAX_INPUTS {
                return Err(Error::TooManyInputs);
            }
            wallet.spend(&mut draft, &coins);
            wallet.fund_from_payment(draft, fee)?
        };
        let to = Some(kestrel_ledger::unpaste(to));
        let plan = Plan::new(Kind::Send, to, funded, 0, -i128::from(value));
        Ok(Plan { is_sweep: units.is_none(), ..plan })
    }

    fn take(&self, offer: &Offer) -> Result<Plan, Error> {
        let Self { wallet, ledger, fee, .. } = *self;
        let funded = wallet.fund(
            wallet.draft_take(ledger, offer)?,
            Coins::of(wallet).for_trade().coin,
            fee,
        )?;
        Ok(Plan::new(Kind::Buy, None, funded, offer.tokens.0.into(), -i128::from(offer.price)))
    }
}

impl Wallet {
    pub(crate) fn carrier_for(&self, to: &kestrel_ledger::Owner) -> TxOut {
        output(self.network.dust_for(to.script()).max(self.network.dust), to.script().into())
    }

    pub(crate) fn plan_sell(
        &self,
        (tokens, price): (u64, u64),
        ends: Option<u64>,
        funds: Funds,
        fee: Fee,
    ) -> Result<Plan, Error> {
        let mut draft = Draft::default();
        draft.pay_tokens(self.offer_output(), tokens);
        self.fund_tokens(&mut draft, funds.tokens, tokens, fee.key_coin)?;
        let funded = self.fund(draft, funds.coin, fee)?;
        let plan = Plan::new(Kind::Sell, None, funded, 0, 0);
        let (offer, warnings) = (Some((Tokens(tokens), price)), vec![self.offer_warning(ends, 1)]);
        Ok(Plan { role: Role::Split, offer, ends, warnings, ..plan })
    }

    /// The purchase of an offer, still without this wallet's coin.
    pub(crate) fn draft_take(&self, ledger: &dyn Ledger, offer: &Offer) -> Result<Draft, Error> {
        if self.own_key(&offer.outpoint).is_some() {
            return Err(Error::BadOffer("it is this wallet's own; cancel it instead"));
        }
        offer.verify(&self.network, ledger)?;
        if self.graph.mined_spender(&offer.outpoint).is_some() {
            return Err(Error::BadOffer("its output has been spent"));
        }
        let mut draft = Draft {
            inputs: vec![(offer.input(&self.network), offer.prevout())],
            outputs: vec![offer.payout()],
            ..Draft::default()
        };
        draft.pay_tokens(self.carrier(Branch::TokenChange), offer.tokens.0);
        Ok(draft)
    }
}
