//! Choosing the rows with which to fill a taker's order.

use std::collections::BTreeSet;
use std::time::Duration;

use bitcoin::OutPoint;
use kestrel_ledger::Tokens;
use kestrel_wallet::api::Units;
use kestrel_wallet::{Error, Intent, Ledger, Quote, Side, Terms, Wallet};

use crate::agreement::Agreement;
use crate::api::{Order, Tranche};
use crate::draw::Reach;
use crate::limits::{DRAWN_ROWS, LIVE_VBYTES, MAX_CHANGES, MAX_FILLS, STANDING_VBYTES};
use crate::row::better;
use crate::sizes::{Outlook, Sizes};
use crate::{Book, Coverage, Row, RowId, Source, Stall};

/// An order to trade up to an amount at once, and how far it has come.
#[derive(Clone, Debug)]
pub struct Wish {
    side: Side,
    tokens: Tokens,
    /// Base units for all of the tokens. Every fill must meet it pro rata, so their sum does too.
    limit: Option<u64>,
    agreed: Option<Agreement>,
    /// A second limit, beyond which a price is far from the market's.
    far_limit: Option<u64>,
    /// Whether the last choice found no row, and only because of `agreed` or `far_limit`.
    has_worsened: bool,
    only: Option<RowId>,
    /// In base units for 1,000 virtual bytes.
    fee_rate: u64,
    /// What a maker wants that names no rate of its own.
    usual_fee_rate: u64,
    left: Tokens,
    fills: usize,
    most_fills: usize,
    /// Whether what it has left after those lapses, as it does unless it is a limit order.
    lapses: bool,
    /// Whether the rows of the last choice could not finish it in the swaps that it has left.
    is_cramped: bool,
    /// The worst rate of those, as its maker sees it.
    worst: Option<Terms>,
    tried: BTreeSet<RowId>,
    /// The sheets whose makers are silent, keep changing, or have nothing within the limit.
    passed: BTreeSet<OutPoint>,
    /// The quotes that makers have named in place of listed ones, each alone in its stall.
    changed: Vec<(RowId, Stall)>,
    changes: usize,
    /// The lowest fee rate that would have let it use a row which was better than its next fill.
    wanted_fee_rate: Option<u64>,
}

/// One swap that would go towards a wish.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Fill {
    pub row: RowId,
    /// As the taker sees them.
    pub terms: Terms,
    pub source: Source,
}

impl Wish {
    /// Refuses an order that is malformed, or that the wallet could not sign now.
    pub fn new(
        wallet: &mut Wallet,
        ledger: &dyn Ledger,
        side: Side,
        order: &Order,
    ) -> Result<Self, Error> {
        if order.limit.is_none() && !order.dry_run {
            return Err(Error::BadRequest(
                "an order needs a `limit`; a dry run suggests one".into(),
            ));
        }
        let Terms { tokens, price, .. } =
            Terms::new(side, order.tokens, order.limit.unwrap_or(Units(1)))?;
        let agreed = |it: &Tranche| Terms::new(side.opposite(), it.tokens, it.price);
        let agreed = order.agreed.iter().map(agreed).collect::<Result<Vec<_>, _>>()?;
        if agreed.len() > MAX_FILLS {
            return Err(Error::BadRequest(format!("`agreed` has at most {MAX_FILLS} swaps")));
        }
        let agreed = Agreement::new(agreed);
        let left = agreed.as_ref().map_or(tokens, |agreed| tokens.min(agreed.tokens()));
        let far_limit = order.far_limit.map(|it| u64::try_from(it.0)).transpose();
        let far_limit =
            far_limit.map_err(|_| Error::BadAmount("`far_limit` is out of range".into()))?;
        let only = order.row.as_deref().map(str::parse).transpose()?;
        let fee_rate = wallet.fee_rate(order.fee_rate)?;
        wallet.ready_to_sign(ledger)?;
        wallet.check_has_keys()?;
        if !order.dry_run {
            wallet.check_unlocked()?;
        }
        let limit = order.limit.map(|_| price);
        Ok(Self {
            side,
            tokens,
            limit,
            agreed,
            far_limit,
            has_worsened: false,
            only,
            fee_rate,
            usual_fee_rate: wallet.usual_least_fee_rate(),
            left,
            fills: 0,
            most_fills: MAX_FILLS,
            lapses: true,
            is_cramped: false,
            worst: None,
            tried: BTreeSet::new(),
            passed: BTreeSet::new(),
            changed: Vec::new(),
            changes: 0,
            wanted_fee_rate: None,
        })
    }

    /// The best fill from a row that has not been tried. The fee counts, so that a crumb at a fine
    /// rate does not win. It is greedy, and may miss a better mix of whole lots.
    pub fn next(&mut self, book: &Book, now: Duration) -> Option<Fill> {
        self.next_among(book.rows(self.side.opposite(), now), Reach::NEAR_TIE, |_| None).pop()
    }

    /// The same, unless the best is a standing offer and some within `reach` of it have a `place` in a
    /// draw. It then gives the first few of those, of which the order is to take one.
    pub(crate) fn next_among(
        &mut self,
        rows: Vec<Row<'_>>,
        reach: Reach,
        place: impl Fn(&Row<'_>) -> Option<u64>,
    ) -> Vec<Fill> {
        let listed = rows.into_iter().filter(|row| self.is_new(row.id));
        let rows = listed.chain(self.changed.iter().map(|(id, stall)| changed_row(*id, stall)));
        let rows: Vec<_> = rows.filter(|row| self.fit(row, self.left).is_some()).collect();
        let fits: Vec<_> =
            rows.iter().filter_map(|row| Some((*row, self.agreed_fit(row)?))).collect();
        let has_worse = fits.len() < rows.len();
        let (cheap, dear): (Vec<_>, Vec<_>) =
            fits.into_iter().partition(|(row, _)| self.fee_rate_for(row) <= Some(self.fee_rate));
        let mut best = cheap.iter().min_by(|a, b| better(self.with_fee(&a.1), self.with_fee(&b.1)));
        let (mut plan, is_whole) = (None, |fit: &(Row, (Terms, u64))| fit.1.0.tokens == self.left);
        if self.lapses && best.is_some_and(|best| !is_whole(best)) {
            let usable = rows.iter().filter(|row| {
                self.fee_rate_for(row) <= Some(self.fee_rate)
                    && self.keeps_to(self.far_limit, row.rate)
                    && self.agreed.as_ref().is_none_or(|it| it.room_at(row.rate) >= row.least)
            });
            let sizes = Sizes::new(usable, self.left, self.most_fills - self.fills);
            let mut ranked = Vec::from_iter(&cheap);
            ranked.sort_by(|a, b| better(self.with_fee(&a.1), self.with_fee(&b.1)));
            let fills =
                Vec::from_iter(ranked.iter().map(|(row, (terms, _))| (row.id, terms.tokens)));
            if let Some((place, outlook)) = sizes.choose(&fills) {
                (best, plan) = (Some(ranked[place]), Some((sizes, outlook)));
            }
        }
        self.is_cramped = plan.as_ref().is_some_and(|(_, outlook)| outlook.is_cramped);
        let missed =
            dear.iter().filter(|it| best.is_none_or(|best| better(it.1.0, best.1.0).is_lt()));
        let wanted = missed.filter_map(|(row, _)| self.fee_rate_for(row));
        self.wanted_fee_rate = wanted.chain(self.wanted_fee_rate).min();
        self.has_worsened = best.is_none() && (self.has_worsened || has_worse);
        let Some(best) = best else { return Vec::new() };
        let mut offers = Vec::from_iter(cheap.iter().filter(|(row, (terms, _))| {
            // Another amount could leave a rest that no lot fits. In a crowd that is the lesser risk,
            // if the best would leave a rest too.
            let suits =
                terms.tokens == best.1.0.tokens || reach.is_wide() && best.1.0.tokens < self.left;
            let gets_as_far = |(sizes, outlook): &(Sizes, Outlook)| {
                sizes.gets_as_far(row.id, terms.tokens, *outlook)
            };
            suits
                && row.id.quote.or(best.0.id.quote).is_none()
                && place(row).is_some()
                && plan.as_ref().is_none_or(gets_as_far)
        }));
        offers.sort_by(|a, b| better(a.0.rate, b.0.rate));
        let near = offers.into_iter().enumerate().filter(|(rank, (row, fit))| {
            reach.covers(best.0.rate, *rank, row.rate)
                && reach.covers(self.with_fee(&best.1), *rank, self.with_fee(fit))
        });
        let mut drawn = Vec::from_iter(near.map(|(_, offer)| offer));
        drawn.sort_by_cached_key(|(row, _)| place(row));
        drawn.truncate(DRAWN_ROWS);
        drawn.extend(drawn.is_empty().then_some(best));
        let fills = Vec::from_iter(drawn.into_iter().map(|(row, (terms, _))| row.fill(*terms)));
        self.tried.insert(fills[0].row);
        self.changed.retain(|(id, _)| *id != fills[0].row);
        fills
    }

    /// The least fee rate that a live row's maker wants.
    fn fee_rate_for(&self, row: &Row<'_>) -> Option<u64> {
        row.id.quote.map(|_| row.least_fee_rate().unwrap_or(self.usual_fee_rate))
    }

    /// Takes another of the drawn offers than the `first`, which thus remains to be tried.
    pub(crate) fn substitute(&mut self, first: &Fill, chosen: &Fill) {
        self.tried.remove(&first.row);
        self.tried.insert(chosen.row);
    }

    /// For a limit order, which goes on after so many swaps and so takes the best rows whatever their size.
    pub(crate) fn resting(self, most_fills: usize) -> Self {
        Self { most_fills, lapses: false, ..self }
    }

    /// Whether a row that the node has yet to hear of could finish it, where those of the last choice can't.
    pub(crate) fn may_be_finished_beyond(&self, known: Coverage) -> bool {
        self.is_cramped
            && matches!(known, Coverage::UpTo(rate) if self.allows(rate.part(self.left)))
    }

    pub(crate) fn most_fills(&self) -> usize {
        self.most_fills
    }

    pub(crate) fn is_filled(&self) -> bool {
        self.left == Tokens::ZERO
    }

    /// The fills that the untried rows would give if swaps and time were unlimited, with their likely fees.
    pub(crate) fn further(&self, book: &Book, now: Duration) -> Vec<(Fill, u64)> {
        let mut wish = self.clone().resting(usize::MAX);
        let mut rows = book.sorted_rows(self.side.opposite(), now);
        rows.retain(|row| self.is_new(row.id) && self.fee_rate_for(row) <= Some(self.fee_rate));
        let take = |row: &Row<'_>| {
            let (terms, fee) = wish.fit(row, wish.left)?;
            wish.left.0 -= terms.tokens.0;
            Some((row.fill(terms), fee))
        };
        rows.iter().filter_map(take).collect()
    }

    fn is_new(&self, row: RowId) -> bool {
        !self.tried.contains(&row) && !self.passed.contains(&row.outpoint)
    }

    /// Lets the order try a row again.
    pub(crate) fn put_back(&mut self, fill: &Fill) {
        self.tried.remove(&fill.row);
        self.passed.remove(&fill.row.outpoint);
    }

    /// Leaves out every row of a fill's listing.
    pub(crate) fn pass_over(&mut self, fill: &Fill) {
        self.passed.insert(fill.row.outpoint);
        self.changed.retain(|(id, _)| id.outpoint != fill.row.outpoint);
    }

    /// Keeps an order for one row on that row, whose id changes when its maker lists on another stake.
    pub(crate) fn track_row(&mut self, book: &Book) {
        self.only =
            self.only.map(|row| if self.tried.is_empty() { book.present_id(row) } else { row });
    }

    /// The tokens that it still wants, if it is a purchase from whichever rows are best.
    pub(crate) fn open_purchase(&self) -> Option<Tokens> {
        let goes_on = self.left > Tokens::ZERO && self.fills < self.most_fills;
        (goes_on && self.side == Side::Buy && self.only.is_none()).then_some(self.left)
    }

    /// Whether a row that the node has yet to hear of could be a better choice than `fill`.
    pub fn may_be_beaten(&self, fill: Option<&Fill>, known: Coverage) -> bool {
        let rate = match known {
            _ if self.left == Tokens::ZERO || self.fills == self.most_fills => return false,
            Coverage::Whole => return false,
            _ if self.only.is_some() => return fill.is_none() && self.tried.is_empty(),
            Coverage::Unknown => return true,
            Coverage::UpTo(rate) => rate,
        };
        // At best, such a row has all that is wanted at that rate, for the smaller kind of fee.
        let unseen = rate.part(self.left);
        let is_better = |fill: &Fill| {
            let chosen = (fill.terms.mirrored(), self.fee(fill.row.quote.is_some()));
            better(self.with_fee(&(unseen, self.fee(false))), self.with_fee(&chosen)).is_lt()
        };
        self.allows(unseen) && fill.is_none_or(is_better)
    }

    fn with_fee(&self, &(terms, fee): &(Terms, u64)) -> Terms {
        match self.side {
            Side::Buy => Terms { price: terms.price.saturating_add(fee), ..terms },
            Side::Sell => Terms { price: terms.price.saturating_sub(fee), ..terms },
        }
    }

    fn fee(&self, is_live: bool) -> u64 {
        let vbytes = if is_live { LIVE_VBYTES } else { STANDING_VBYTES };
        self.fee_rate.saturating_mul(vbytes).div_ceil(1000)
    }

    /// Whether a maker's terms keep to the order's limit.
    fn allows(&self, terms: Terms) -> bool {
        self.keeps_to(self.limit, terms)
    }

    fn keeps_to(&self, limit: Option<u64>, terms: Terms) -> bool {
        let limit = limit.map(|price| Terms { tokens: self.tokens, price, ..terms });
        limit.is_none_or(|limit| better(terms, limit).is_le())
    }

    /// As [`Wish::fit`], trimmed to what the trader has agreed to.
    fn agreed_fit(&self, row: &Row<'_>) -> Option<(Terms, u64)> {
        let agreed = self.agreed.as_ref();
        let room = agreed.map_or(self.left, |agreed| self.left.min(agreed.room_at(row.rate)));
        self.fit(row, room).filter(|&(terms, _)| {
            self.keeps_to(self.far_limit, terms) && agreed.is_none_or(|it| it.allows(terms))
        })
    }

    /// Says so if the order ended short because the rows that are left are worse than its preview allowed.
    pub fn worsening(&self) -> Option<&'static str> {
        self.has_worsened.then_some(match self.agreed {
            Some(_) => "what is left in the book is worse than was agreed",
            None => "what is left in the book is far from the market's price",
        })
    }

    /// Takes the quote that a maker has named in place of the one in `fill`, to be weighed against
    /// the other rows. False if it does not fit the order.
    pub fn follow(&mut self, fill: &Fill, quote: Quote) -> bool {
        let Source::Live(stall) = &fill.source else { return false };
        let id = RowId { quote: Some(quote.id), ..fill.row };
        let stall = Stall { quotes: vec![quote], ..stall.clone() };
        self.changes += 1;
        // In place of a quote that has ended, a maker names its best.
        let is_best = id != fill.row;
        if self.changes > MAX_CHANGES || is_best && !self.allows(quote.rate) {
            self.passed.insert(id.outpoint);
            return false;
        }
        let fits = self.agreed_fit(&changed_row(id, &stall)).is_some();
        self.tried.insert(id);
        self.changed.retain(|(its, _)| *its != id);
        self.changed.extend(fits.then_some((id, stall)));
        fits
    }

    /// Lets the order go back to the row of a swap that it has made, for what that may have `left`.
    pub(crate) fn revisit(&mut self, fill: &Fill, left: Quote) {
        if let Source::Live(stall) = &fill.source {
            self.changed.push((fill.row, Stall { quotes: vec![left], ..stall.clone() }));
        }
    }

    /// Whether the order may still choose the row of this quote in the sheet of `fill`.
    pub(crate) fn is_untried(&self, fill: &Fill, quote: &Quote, book: &Book) -> bool {
        let listed = book.standing(&fill.row.outpoint).and_then(|it| it.stall()?.quote(quote.id));
        listed.is_some() && self.is_new(RowId { quote: Some(quote.id), ..fill.row })
    }

    /// The maker's terms for as much of the row as is `wanted`, and the fee.
    fn fit(&self, row: &Row<'_>, wanted: Tokens) -> Option<(Terms, u64)> {
        let terms = row.rate.part(row.most.min(wanted));
        let fits = self.fills < self.most_fills
            && row.least <= wanted
            && !row.is_own
            && terms.price > 0
            && self.only.is_none_or(|only| only == row.id)
            && self.allows(terms);
        fits.then(|| (terms, self.fee(row.id.quote.is_some())))
    }

    /// The worst terms that the order allows for the tokens of a fill.
    pub fn worst_for(&self, fill: &Fill) -> Terms {
        let whole = |price| Terms { side: self.side, tokens: self.tokens, price };
        let tighter = if self.side == Side::Buy { u64::min } else { u64::max };
        let limit = self.limit.into_iter().chain(self.far_limit).reduce(tighter);
        let limit = limit.filter(|_| self.agreed.is_none());
        limit.map_or(fill.terms, |price| whole(price).part(fill.terms.tokens))
    }

    /// Counts a fill that was signed, or in a dry run would be.
    pub fn filled(&mut self, fill: &Fill) {
        self.left.0 -= fill.terms.tokens.0;
        self.fills += 1;
        self.agreed.iter_mut().for_each(|agreed| agreed.count(fill.terms.mirrored()));
        self.worst =
            self.worst.into_iter().chain([fill.terms.mirrored()]).max_by(|a, b| better(*a, *b));
    }

    /// The order's limit or, if it named none, the tightest that allows the fills so far.
    pub fn limit(&self) -> u64 {
        self.limit.or(self.worst.map(|worst| worst.part(self.tokens).price)).unwrap_or(0)
    }

    /// The fee rate that a maker wanted, if the order passed over a better row for lack of it.
    pub fn wanted_fee_rate(&self) -> Option<u64> {
        self.wanted_fee_rate
    }
}

fn changed_row(id: RowId, stall: &Stall) -> Row<'_> {
    let Quote { rate, least, most, .. } = stall.quotes[0];
    Row { id, rate, least, most, is_own: false, source: Source::Live(stall) }
}

impl Row<'_> {
    /// A swap on `terms`, which are as the maker sees them.
    fn fill(&self, terms: Terms) -> Fill {
        let source = match self.source {
            Source::Standing(offer) => Source::Standing(offer.clone()),
            Source::Live(stall) => Source::Live(stall.clone()),
        };
        Fill { row: self.id, terms: terms.mirrored(), source }
    }

    /// What its maker wants takers to pay, in base units for 1,000 virtual bytes.
    pub(crate) fn least_fee_rate(&self) -> Option<u64> {
        let Source::Live(stall) = self.source else { return None };
        stall.quote(self.id.quote?)?.least_fee_rate
    }
}

impl Fill {
    pub fn intent(&self) -> Intent {
        match &self.source {
            Source::Standing(offer) => Intent::Take(offer.clone()),
            Source::Live(_) => Intent::Live(self.terms),
        }
    }
}
