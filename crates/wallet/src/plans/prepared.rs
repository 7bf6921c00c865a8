//! What the wallet saves of an order while that is with its signer.

use bitcoin::{Psbt, Transaction};
use serde::{Deserialize, Serialize};

use crate::api::{Payee, Units, UnsignedOrder};
use crate::base::{Net, Network, PreviewKey};
use crate::intents::{Action, Item, Offer, Order, Role, short_hash};
use crate::plans::{Footing, Funded, Plan, Step};

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct Prepared {
    pub time: u64,
    action: SavedAction,
    fee_rate: Option<f64>,
    pub(super) key: Option<String>,
    pub may_cross: bool,
    /// The tokens and the coin of its preview.
    legs: [Units; 2],
    item: Item,
    role: Role,
    psbt: SavedPsbt,
    fee: u64,
    rate: u64,
    change: bool,
    least: Net,
    is_sweep: bool,
    stops: Vec<u64>,
    pub(super) footing: Footing,
    /// It has no signature yet.
    pub offer: Option<Offer>,
    ending: Option<SavedPsbt>,
}

impl Prepared {
    pub fn new(
        time: u64,
        (order, may_cross): (&Order, bool),
        step: &Step,
        footing: Footing,
    ) -> Self {
        let (Step { plan, checked, listing }, legs) = (step, step.legs());
        let Plan { role, funded: Funded { fee, rate, change, .. }, least, is_sweep, .. } = *plan;
        let ending = listing.as_ref().and_then(|listing| listing.ending.as_ref());
        Self {
            time,
            action: SavedAction(order.action.tidied()),
            fee_rate: order.fee_rate,
            key: order.key.clone(),
            may_cross,
            legs: [legs.tokens, legs.coin].map(Units),
            item: plan.item.clone(),
            role,
            psbt: SavedPsbt(checked.psbt().clone()),
            fee,
            rate,
            change,
            least,
            is_sweep,
            stops: plan.stops.clone(),
            footing,
            offer: listing.as_ref().map(|listing| listing.offer.clone()),
            ending: ending.map(|ending| SavedPsbt(ending.psbt().clone())),
        }
    }

    pub fn order(&self) -> Order {
        Order { fee_rate: self.fee_rate, key: self.key.clone(), ..self.action.0.clone().into() }
    }

    /// Whether an order with its key is a repeat. A key that names a coin holds at any fee.
    pub(crate) fn is_for(&self, order: &Order) -> bool {
        self.subject() == subject_of(&order.action)
            && (self.fee_rate == order.fee_rate
                || PreviewKey::binding_of(self.key.as_deref()).is_some())
    }

    pub fn subject(&self) -> Subject {
        subject_of(&self.action.0)
    }

    /// The plan of its transaction, without the offer that rests on that.
    pub fn plan(&self) -> Plan {
        let Self { fee, rate, change, least, is_sweep, .. } = *self;
        let funded = Funded { psbt: self.psbt.0.clone(), fee, rate, change };
        Plan {
            least,
            is_sweep,
            stops: self.stops.clone(),
            ..Plan::of(self.item.clone(), self.role, funded)
        }
    }

    pub(crate) fn transaction(&self) -> &Transaction {
        &self.psbt.0.unsigned_tx
    }

    pub fn ending(&self) -> Option<Psbt> {
        self.ending.clone().map(|ending| ending.0)
    }

    /// All that its signer must sign.
    pub fn psbts(&self, network: &Network) -> Vec<Psbt> {
        let offer = self.offer.as_ref().map(|offer| offer.psbt(network, self.transaction()));
        [self.psbt.0.clone()].into_iter().chain(offer).chain(self.ending()).collect()
    }

    /// Whom it pays. A payment of all that can be spent has the amount 0.
    pub fn payees(&self) -> Vec<Payee> {
        match self.action.0.tidied() {
            Action::Send { to, amount } => vec![Payee { to, amount: amount.unwrap_or(Units(0)) }],
            Action::SendMany(payees) => payees,
            _ => Vec::new(),
        }
    }

    pub fn describe(
        &self,
        unsigned: u64,
        psbts: Vec<String>,
        carriers: Units,
        stale: Option<String>,
    ) -> UnsignedOrder {
        let (action, title) = match self.action.0 {
            Action::Send { .. } => ("send", "payment".into()),
            Action::SendMany(ref payees) => {
                ("send-many", format!("payment to a list of {}", payees.len()))
            }
            Action::Sell { .. } | Action::Resell { .. } => ("sell", "offer".into()),
            Action::Take(_) => ("take", "purchase".into()),
            Action::Reattach => ("reattach", "recovery".into()),
            Action::Cancel(id) => ("cancel", format!("cancellation of item {id}")),
            Action::Bump(id) => ("bump", format!("higher fee for item {id}")),
            Action::Migrate => ("migrate", "migration".into()),
            Action::SweepDeposits => ("sweep", "sweep of deposits".into()),
            Action::Split { .. } => ("split", "split".into()),
            Action::Merge { .. } => ("merge", "merge".into()),
            Action::Quote(_) => ("quote", "quote".into()),
            Action::CancelOffers => ("cancel", "cancellation of all offers".into()),
        };
        let to = if let Item::New { to, .. } = &self.item { to.clone() } else { None };
        let (time, [tokens, coin], fee) = (self.time, self.legs, self.fee.into());
        let action = action.into();
        UnsignedOrder {
            unsigned,
            time,
            title,
            action,
            tokens,
            coin,
            carriers,
            fee,
            payees: if to.is_none() { self.payees() } else { Vec::new() },
            to,
            psbts,
            stale,
        }
    }
}

/// A hash of what is ordered, at whatever fee.
pub(crate) type Subject = [u8; 16];

pub(crate) fn subject_of(action: &Action) -> Subject {
    short_hash(&Vec::from(SavedAction(action.tidied())))
}

/// It is saved as BIP174's bytes, which no upgrade of a library changes.
#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(into = "Vec<u8>", try_from = "Vec<u8>")]
struct SavedPsbt(Psbt);

impl From<SavedPsbt> for Vec<u8> {
    fn from(SavedPsbt(psbt): SavedPsbt) -> Self {
        psbt.serialize()
    }
}

impl TryFrom<Vec<u8>> for SavedPsbt {
    type Error = bitcoin::psbt::Error;

    fn try_from(bytes: Vec<u8>) -> Result<Self, Self::Error> {
        Psbt::deserialize(&bytes).map(Self)
    }
}

/// An offer with no end encodes without its last field, so a `None` follows every action.
#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(into = "Vec<u8>", try_from = "Vec<u8>")]
struct SavedAction(Action);

impl From<SavedAction> for Vec<u8> {
    fn from(SavedAction(action): SavedAction) -> Self {
        postcard::to_stdvec(&(action, None::<u32>)).expect("plain data always encodes")
    }
}

impl TryFrom<Vec<u8>> for SavedAction {
    type Error = postcard::Error;

    fn try_from(bytes: Vec<u8>) -> Result<Self, Self::Error> {
        postcard::from_bytes(&bytes).map(Self)
    }
}
