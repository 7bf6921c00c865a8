//! What has become of each intent. All of it is worked out from the facts and the intents.

mod ancestors;
mod fills;
mod gaps;
mod items;
mod legs;
mod line;
mod quotes;
mod sending;
mod spares;
mod status;
mod stuck;
mod versions;
mod view;

use std::sync::OnceLock;

pub(crate) use self::ancestors::*;
pub(crate) use self::fills::*;
pub use self::items::*;
pub(crate) use self::line::*;
pub use self::quotes::*;
pub use self::status::*;
pub(crate) use self::view::*;
use crate::base::rests_on;
use crate::facts::Facts;
use crate::intents::{Activities, Activity, Batches, Endings, LimitOrders, Postings, Requests};

/// What is worked out when it is first read, and dropped whenever a fact or an intent changes.
#[derive(Default)]
pub(crate) struct Memo {
    view: OnceLock<View>,
    tips: OnceLock<Tips>,
}

impl Memo {
    pub fn clear(&mut self) {
        *self = Self::default();
    }
}

/// Reads items: their states, their versions and what they move.
#[derive(Clone, Copy)]
pub(crate) struct Reader<'a> {
    pub facts: Facts<'a>,
    pub activities: &'a Activities,
    pub batches: &'a Batches,
    pub endings: &'a Endings,
    pub requests: &'a Requests,
    pub memo: &'a Memo,
}
rests_on!(Reader.facts: Facts);

/// Reads what each quote and limit order has left.
#[derive(Clone, Copy)]
pub(crate) struct Listings<'a> {
    pub reader: Reader<'a>,
    pub postings: &'a Postings,
    pub limit_orders: &'a LimitOrders,
}
rests_on!(Listings.reader: Reader);

impl<'a> Reader<'a> {
    pub fn view(&self) -> &'a View {
        self.memo
            .view
            .get_or_init(|| View::of(self.graph, self.verdicts, self.activities, self.keys))
    }

    pub fn read(&self, item: &'a Activity) -> ItemView<'a> {
        ItemView { item, items: self.activities, graph: self.graph, view: self.view() }
    }
}
