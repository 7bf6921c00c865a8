//! Why a quote or an offer is not on the book, in words for its owner.

use std::cell::OnceCell;
use std::collections::{BTreeMap, BTreeSet};

use bitcoin::OutPoint;
use kestrel_ledger::Tokens;

use crate::api::{LiveQuote, State};
use crate::base::MAX_QUOTES;
use crate::intents::{Quoted, Settings};
use crate::plans::Funds;
use crate::wallet::{Maker, NO_STAKE, Report, Wallet};

const RESTARTED: &str = "the node has restarted, and the quote is listed again only when you resume \
    it, on the page or with `kestrel offer resume`";

const SUSPENDED: &str = "the node has restarted, or you have stopped a swap of its order, and the \
    quote is listed again only when you resume it, on the page or with `kestrel offer resume`";

const CROSSED: &str = "a failed swap has brought it back, and its price crosses another listing of \
    yours; change or withdraw either";

const ABOVE_OWN_OFFER: &str = "it bids more than an offer of yours asks, and that offer's sale or \
    cancellation is not mined; if the offer stays open, change or withdraw either";

const NO_FUNDS: &str = "too little of what it trades is free, or that waits for a block";
const SHARED_STOCK: &str = "your quotes that takers would choose first need all that is free";
const CHEAP_PARENT: &str =
    "what it trades comes from a transaction with a low fee, which has to be mined first";

/// The stock and each quote's share of it, worked out once for all the items of a reply.
#[derive(Default)]
pub(crate) struct SharedStock {
    has_stake: OnceCell<bool>,
    funds: OnceCell<Funds>,
    allotted: OnceCell<BTreeMap<u64, Tokens>>,
}

impl Wallet {
    /// Names the standing offers that the book has no room for, for the history to show.
    pub fn set_left_out(&mut self, offers: BTreeSet<OutPoint>) {
        self.postings.left_out = offers;
    }

    /// Says why takers can't find or reach the quotes, for the history to show.
    pub fn set_obstacle(&mut self, obstacle: Option<&'static str>) {
        self.postings.obstacle = obstacle;
    }
}

impl Report<'_> {
    /// Why takers can't trade with an open quote or find an offer, or a refused fill is not cancelled.
    pub fn pause_of(&self, id: u64) -> Option<&'static str> {
        let Some(posted) = self.open_quote(id) else {
            return self.pause_of_fill(id).or_else(|| self.pause_of_offer(id));
        };
        let Settings { quoted: Quoted { least, .. }, quota, .. } = posted.settings;
        if self.custody.is_locked() {
            Some("the wallet is locked")
        } else if self.postings.needs_resume(id) {
            Some(self.limit_orders.order_of(id).map_or(RESTARTED, |_| SUSPENDED))
        } else if !self.postings.is_synced || !self.has_entries_at_tip() {
            Some("the node is not synced")
        } else if self.coverage().is_far_behind() {
            Some("the wallet is still searching the chain")
        } else if self.is_beyond_limit(id) {
            Some("a failed swap has brought back an older quote, and only 64 can be listed")
        } else if let Some(why) = self.pause_for_row(id).or(self.postings.obstacle) {
            Some(why)
        } else if !self.shared.has_stake.get_or_init(|| self.stake(None).is_some()) {
            Some(NO_STAKE)
        } else if self.crosses_written_off_offer(posted.settings.quoted.rate) {
            Some(ABOVE_OWN_OFFER)
        } else if self.is_paused_for_crossing(posted) {
            Some(CROSSED)
        } else {
            let least = least.min(self.tally(posted, quota).left());
            let is_short = |stock: &Funds| self.tradable(posted, stock) < least;
            let stock = self.shared.funds.get_or_init(|| self.likely_stock());
            self.shortage(&posted.settings, stock, is_short)
                .or_else(|| (self.allotted_to(id)? < least).then_some(SHARED_STOCK))
        }
    }

    /// How much of an open quote takers can find in the book.
    pub fn listed_of(&self, id: u64) -> Tokens {
        let is_paused = self.pause_of(id).is_some();
        (!is_paused).then(|| self.allotted_to(id)).flatten().unwrap_or_default()
    }

    fn allotted_to(&self, id: u64) -> Option<Tokens> {
        let stock = self.shared.funds.get_or_init(|| self.likely_stock());
        let open = self.negotiating().take(MAX_QUOTES).map(|(quote, _)| quote);
        let allotted = self.shared.allotted.get_or_init(|| self.allot(open, stock));
        allotted.get(&self.postings.of_item(id)?).copied()
    }

    fn pause_of_offer(&self, id: u64) -> Option<&'static str> {
        let item = self.activities.get(id).ok().filter(|it| it.state == Some(State::Signed))?;
        let is_left_out = self.postings.left_out.contains(&self.listing(item)?.0);
        is_left_out.then_some("the book is full, and only a buyer who has its text can take it")
    }

    /// The settings of an item, if it is an open quote.
    pub fn live_quote(&self, id: u64) -> Option<LiveQuote> {
        let posted = self.open_quote(id)?;
        Some(LiveQuote {
            least: posted.settings.quoted.least.0.into(),
            least_fee_rate: self.least_fee_rate(&posted.settings) as f64 / 1000.0,
            fee_budget: self.fee_budget_left(posted).into(),
            needs_resume: self.postings.needs_resume(id),
            in_ladder: self.postings.of_item(id).is_some_and(|quote| self.postings.is_rung(quote)),
        })
    }
}

impl Maker<'_> {
    /// Why a quote has too little of the stock to trade from, if it has.
    pub fn shortage(
        &self,
        settings: &Settings,
        stock: &Funds,
        is_short: impl Fn(&Funds) -> bool,
    ) -> Option<&'static str> {
        is_short(&self.without_cheap_parents(settings, stock))
            .then(|| if is_short(stock) { NO_FUNDS } else { CHEAP_PARENT })
    }
}
