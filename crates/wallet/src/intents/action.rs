//! What a trader can order.

use bitcoin::OutPoint;
use serde::{Deserialize, Serialize};

use crate::api::{Agreed, Holding, Kind, Ladder, Payee, Purpose, Quote, Requote, Units};
use crate::base::tidy_address;
use crate::intents::Offer;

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
    /// Pays a [batch](crate::plans::batch).
    SendMany(Vec<Payee>),
    /// As `Sell`, with only the tokens that the cancellation of the offer in item `id` returns.
    Resell {
        id: u64,
        tokens: Units,
        price: Units,
    },
    /// Cancels every standing offer from its own reserve, even while the node is not synced.
    CancelOffers,
    /// Moves final deposits from the deposit keys into the rings.
    SweepDeposits,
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
    pub(crate) fn addresses(&self) -> Vec<&str> {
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
            Self::SweepDeposits => Some((Purpose::Sweep, None)),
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
    pub(crate) fn may_only_take_back(&self) -> bool {
        self.is_amendment()
            || matches!(self, Self::Merge { .. } | Self::Migrate | Self::SweepDeposits)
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

/// The item that a transaction will belong to.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) enum Item {
    New { kind: Kind, to: Option<String> },
    Old(u64),
}

#[derive(Clone, Debug)]
pub enum Quoting {
    Post(Quote),
    /// With the quote's item.
    Change(u64, Requote),
    Ladder(Ladder),
    /// The quote of one item that a restart has paused, or else all.
    Resume(Option<u64>),
}
