//! What a trader can order. A [`Proposal`] takes each order from its key to its signatures.

mod key;
#[path = "../../plans/overlay.rs"]
pub(crate) mod overlay;
#[path = "../../plans/permit.rs"]
mod permit;
pub(crate) mod preview;
mod proposal;
#[path = "../../plans/series.rs"]
pub(crate) mod series;
pub(crate) mod swap;

use bitcoin::{OutPoint, Transaction, Txid};
use serde::{Deserialize, Serialize};

pub(crate) use self::permit::Permit;
pub use self::proposal::Proposal;
use self::series::Series;
use crate::activity::Role;
use crate::api::{Agreed, Holding, Kind, Payee, Purpose, Units};
use crate::check::Checked;
use crate::graph::{Made, Moved};
use crate::limits::FEE_RATE_KVB;
use crate::network::tidy_address;
use crate::plan::Plan;
use crate::record::Record;
use crate::{Error, Offer, PreviewKey, Quoting, Wallet};

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Action {
    /// Without an amount, sends all that can be spent.
    Send {
        to: String,
        amount: Option<Units>,
    },
    /// Sets `tokens` apart and signs a standing offer of them, for `price` in all.
    Sell {
        tokens: Units,
        price: Units,
        /// Wallets keep the hash of each keyed action, so an offer with no end must encode as it always has.
        #[serde(skip_serializing_if = "Option::is_none")]
        seconds: Option<u32>,
    },
    Take(Offer),
    /// Recovers the largest detached entry that is old enough.
    Reattach,
    Cancel(u64),
    Bump(u64),
    /// Moves what lies outside the rings of keys into them.
    Migrate,
    /// Divides the named output, or else the largest, into nearly equal parts.
    Split {
        asset: Holding,
        output: Option<OutPoint>,
        parts: u32,
    },
    /// Joins the named outputs, or else all that can be spent.
    Merge {
        asset: Holding,
        outputs: Vec<OutPoint>,
    },
    /// Pays a [batch](crate::batch).
    SendMany(Vec<Payee>),
    /// As `Sell`, with only the tokens that the cancellation of the offer in item `id` returns.
    Resell {
        id: u64,
        tokens: Units,
        price: Units,
    },
    /// Its keys are saved with hashes of their own, and no outside signer gets it.
    #[serde(skip)]
    Quote(Box<Quoting>),
}

impl Action {
    /// The same however its address was pasted.
    pub(crate) fn tidied(&self) -> Self {
        match self {
            Self::Send { to, amount } => Self::Send { to: tidy_address(to), amount: *amount },
            Self::SendMany(payees) => {
                let tidy = |payee: &Payee| Payee { to: tidy_address(&payee.to), ..*payee };
                Self::SendMany(payees.iter().map(tidy).collect())
            }
            other => other.clone(),
        }
    }

    /// The addresses that a payment names.
    fn addresses(&self) -> Vec<&str> {
        match self {
            Self::Send { to, .. } => vec![to],
            Self::SendMany(payees) => payees.iter().map(|payee| payee.to.as_str()).collect(),
            _ => Vec::new(),
        }
    }

    /// What its new item is for if that stays within the wallet, and the item whose fee it raises.
    pub(crate) fn purpose(&self) -> Option<(Purpose, Option<u64>)> {
        match self {
            Self::Split { .. } => Some((Purpose::Split, None)),
            Self::Merge { .. } => Some((Purpose::Merge, None)),
            Self::Migrate => Some((Purpose::Migration, None)),
            Self::Bump(id) => Some((Purpose::Bump, Some(*id))),
            _ => None,
        }
    }

    /// Whether it gives or offers something to others.
    pub(crate) fn pays(&self) -> bool {
        matches!(self, Self::Send { .. } | Self::SendMany(_)) || self.is_trade()
    }

    /// The tokens and the price of the offer that it makes.
    pub fn offer(&self) -> Option<(Units, Units)> {
        match *self {
            Self::Sell { tokens, price, .. } | Self::Resell { tokens, price, .. } => {
                Some((tokens, price))
            }
            _ => None,
        }
    }

    pub fn is_trade(&self) -> bool {
        self.offer().is_some() || matches!(self, Self::Take(_))
    }

    /// Whether it acts on an earlier item, whose coins decide what it spends.
    pub fn is_amendment(&self) -> bool {
        matches!(self, Self::Cancel(_) | Self::Bump(_))
    }

    /// Whether its transaction may have the form of a cancellation.
    fn may_only_take_back(&self) -> bool {
        self.is_amendment() || matches!(self, Self::Merge { .. } | Self::Migrate)
    }
}

#[derive(Clone, Debug)]
pub struct Order {
    pub action: Action,
    /// Base units for a virtual byte.
    pub fee_rate: Option<f64>,
    pub dry_run: bool,
    /// Repeating an order with its key gives the first outcome's item, and does nothing more. A dry
    /// run shows what the order would do with this key.
    pub key: Option<String>,
    pub agreed: Agreed,
}

impl From<Action> for Order {
    fn from(action: Action) -> Self {
        Self { action, fee_rate: None, dry_run: false, key: None, agreed: Agreed::default() }
    }
}

impl Order {
    /// Records what the chain will not tell of its items, of which the first may be new.
    pub(crate) fn describe(&self, wallet: &mut Wallet, ids: &[u64], is_new: bool) {
        if let Some((purpose, raises)) = self.action.purpose().filter(|_| is_new) {
            wallet.record(Record::Purposed { id: ids[0], purpose, raises });
        }
        if let Action::SendMany(payees) = self.action.tidied() {
            wallet.record_payees(ids, &payees);
        }
    }

    /// The last step of an order that has made or changed item `id`.
    pub(crate) fn conclude(&self, wallet: &mut Wallet, id: u64) -> u64 {
        if let Action::Cancel(_) = self.action {
            wallet.stop_orders_of(&[id]);
        }
        wallet.restate();
        self.bind_key(wallet, id)
    }
}

/// The item that a transaction will belong to.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) enum Item {
    New { kind: Kind, to: Option<String> },
    Old(u64),
}

impl Wallet {
    /// Gives a plan its order's tag. A bare key does not fix an offer's price, so the opening then has a
    /// second tag that does. Otherwise offers at two prices could be signed for one output.
    pub(crate) fn tag_plan(
        &self,
        plan: &mut Plan,
        key: Option<&str>,
        coin: Option<OutPoint>,
    ) -> Result<(), Error> {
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

    /// Signs a plan that needs no preview, and gives its item.
    pub(crate) fn carry_out(
        &mut self,
        permit: Permit,
        time: u64,
        plan: Plan,
    ) -> Result<u64, Error> {
        let series = Series::of(self, permit.ledger(), plan, None)?;
        Ok(series.sign(self, permit)?.record(self, time)[0])
    }

    pub fn check_unlocked(&self) -> Result<(), Error> {
        self.custody.signer().map(drop)
    }

    /// The rate that a trader named for a virtual byte or else the estimate, for 1,000 virtual bytes.
    pub fn fee_rate(&self, named: Option<f64>) -> Result<u64, Error> {
        named.map_or(Ok(self.fee_estimate()), fee_rate)
    }

    /// The item in which the wallet has taken an offer, unless that has failed or was called off.
    /// Another copy's purchase counts once it is mined.
    pub(crate) fn purchase_of(&self, offer: &Offer) -> Option<u64> {
        let is_foreign = self.own_key(&offer.outpoint).is_none();
        let mut takes = self.graph.spenders(&offer.outpoint).filter(|(txid, known)| {
            (known.made.is_some() || is_foreign && known.block.is_some() && self.spends_own(known))
                && !known.dead
                && !self.is_all_own(known)
                && (known.block.is_some() || !self.view().is_withdrawn(*txid))
        });
        takes.find_map(|(_, known)| known.activity)
    }

    /// Signs a checked transaction, records it with its item, and queues it for after the save.
    pub(crate) fn commit(
        &mut self,
        (permit, time): (Permit, u64),
        item: Item,
        role: Role,
        checked: &Checked,
        made: Made,
    ) -> Result<u64, Error> {
        let tx = self.sign(permit, checked)?;
        let id = self.item_for(time, &item);
        let txid = self.enter(id, role, tx, made, checked.moved.clone());
        if !checked.foreign.is_empty() {
            let parents = checked.foreign.iter().map(|parent| parent.tx.clone()).collect();
            self.record(Record::Descended { txid, parents });
        }
        Ok(id)
    }

    /// The id of the item for a transaction that has just been signed.
    pub(crate) fn item_for(&mut self, time: u64, item: &Item) -> u64 {
        match *item {
            Item::New { kind, ref to } => self.open_activity(Some(kind), time, to.clone()),
            Item::Old(id) if self.is_negotiating(id) => {
                self.record(Record::Dated { id, time });
                id
            }
            Item::Old(id) => id,
        }
    }

    /// Records a signed transaction with its item, and queues it for after the save.
    pub(crate) fn enter(
        &mut self,
        id: u64,
        role: Role,
        tx: Transaction,
        made: Made,
        moved: Moved,
    ) -> Txid {
        let txid = tx.compute_txid();
        self.issue_paid_keys(&tx);
        self.record(Record::Transaction { tx, made: Some(made) });
        self.record(Record::Moved { txid, moved });
        self.record(Record::Linked { id, txid, role });
        // It may supersede what other items rest on.
        self.unsettle_open();
        self.outbox.push(txid);
        txid
    }

    pub(crate) fn issue_paid_keys(&mut self, tx: &Transaction) {
        for output in &tx.output {
            if let Some(key) = self.keys.owner(&output.script_pubkey) {
                self.issue(key);
            }
        }
    }
}

pub(crate) fn amount(Units(units): Units, most: u64) -> Result<u64, Error> {
    match u64::try_from(units) {
        Ok(units) if (1..=most).contains(&units) => Ok(units),
        _ if units <= 0 => Err(Error::BadAmount("an amount must be more than zero".into())),
        _ => Err(Error::BadAmount(format!("{units} units is more than there can be"))),
    }
}

/// From base units for a virtual byte to the same for 1,000.
pub(crate) fn fee_rate(per_vbyte: f64) -> Result<u64, Error> {
    let (rate, (low, high)) = ((per_vbyte * 1000.0).round() as u64, FEE_RATE_KVB.into_inner());
    FEE_RATE_KVB.contains(&rate).then_some(rate).ok_or_else(|| {
        Error::BadAmount(format!(
            "a fee rate is {} to {} base units for a virtual byte",
            low / 1000,
            high / 1000
        ))
    })
}
