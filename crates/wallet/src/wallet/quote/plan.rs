//! One plan for posting, changing and laddering quotes, which is previewed, compared with the book and placed.

use kestrel_ledger::Tokens;

use crate::api::{Advice, Preview, Units};
use crate::base::{Error, Ledger, Result, Terms};
use crate::history::{Listings, Relisting};
use crate::intents::{Part, Settings};
use crate::storage::Record;
use crate::wallet::{SHARED_STOCK_WARNING, Wallet};

/// A change of the wallet's quotes that nothing in the wallet speaks against.
pub(crate) struct QuotePlan {
    pub scope: Scope,
    /// In the book's order, each with the quote that it changes.
    pub quotes: Vec<(Option<u64>, Settings)>,
}

#[derive(Clone, Copy, PartialEq)]
pub(crate) enum Scope {
    Post,
    /// With whether it names a new end.
    Change(bool),
    /// The rungs that it does not change end.
    Ladder,
    Resume,
}

impl QuotePlan {
    fn replaces(&self, listings: &Listings, quote: u64) -> bool {
        self.scope == Scope::Ladder && listings.postings.is_rung(quote) || self.changes(quote)
    }

    fn changes(&self, quote: u64) -> bool {
        self.quotes.iter().any(|it| it.0 == Some(quote))
    }

    /// Decides what of it backs off and what it lists anew. A quote that is only renewed counts as new,
    /// unless a refusal would also keep another of the plan's prices from moving away from takers.
    pub fn listed(&self, listings: &Listings) -> Relisting {
        let mut listed = listings.listed_without(|quote| self.replaces(listings, quote));
        let replaced = listings.postings.running().filter(|(it, _)| self.replaces(listings, *it));
        let mut standing = Vec::from_iter(replaced.filter_map(|(quote, _)| {
            let (rate, left) = listings.standing(quote)?;
            Some((quote, rate, left.0))
        }));
        let retreats = standing.iter().any(|(quote, rate, _)| {
            let new = self.quotes.iter().find(|it| it.0 == Some(*quote));
            new.is_none_or(|(_, new)| new.quoted.rate.cmp_for_taker(*rate).is_gt())
        });
        // A rung may stand for any old one that takers liked no less. The best rungs, which have fewest such, go first.
        for new @ (quote, settings) in &self.quotes {
            let (all, rate, mut stood) = (rest(listings, new).tokens.0, settings.quoted.rate, 0);
            for (old, old_rate, left) in &mut standing {
                let backs_off =
                    retreats && rate.side == old_rate.side && rate.cmp_for_taker(*old_rate).is_ge()
                        || *quote == Some(*old) && listings.gives_nothing_new(*old, settings);
                let drawn = if backs_off { (all - stood).min(*left) } else { 0 };
                (stood, *left) = (stood + drawn, *left - drawn);
            }
            let part = |tokens| (tokens > 0).then(|| settings.quoted.rate.part(Tokens(tokens)));
            listed.eased.extend(part(stood));
            listed.added.extend(part(all - stood));
        }
        listed
    }

    /// What it would do if all that is left of its quotes were taken.
    pub fn preview(&self, wallet: &Wallet, ledger: &dyn Ledger, time: u64) -> Result<Preview> {
        let (maker, mut warnings, mut fee_budget) = (wallet.maker(), Vec::new(), None);
        let posted = self.quotes.first().and_then(|it| maker.postings.get(it.0?));
        let (spent, fills) = match self.scope {
            Scope::Resume => {
                return Err(Error::BadRequest("resuming a quote has no dry run".into()));
            }
            Scope::Ladder => (maker.spent_on_ladder(), Some(maker.postings.fills_of_rungs())),
            _ => posted.map_or((0, None), |it| (maker.spent_of_budget(it), Some(it.fills.len()))),
        };
        let (mut tokens, mut coin) = (Units(0), Units(0));
        for side in self.quotes.chunk_by(|a, b| a.1.quoted.rate.side == b.1.quoted.rate.side) {
            let (rests, (quote, best)) =
                (Vec::from_iter(side.iter().map(|it| rest(&maker, it))), &side[0]);
            for terms in &rests {
                let net = terms.net()?;
                (tokens.0, coin.0) = (tokens.0 + net.tokens, coin.0 + net.coin);
            }
            let others = maker.quotes(time).filter(|it| !self.replaces(&maker, it.id));
            let all = others.map(|it| it.rate.part(it.most)).chain(rests.iter().copied());
            let first = match self.scope {
                Scope::Post => wallet.shared_stock_warning(time, rests[0]),
                Scope::Ladder => {
                    maker.exceed_stock(rests[0].side, all).then(|| SHARED_STOCK_WARNING.into())
                }
                _ => (quote.filter(|&quote| !maker.postings.is_active(quote)))
                    .map(|_| "A restart has paused this quote, and the change resumes it.".into()),
            };
            let budget = *fee_budget.insert(best.fee_budget.saturating_sub(spent));
            let own = maker.warnings_of(ledger, best, rests[0].tokens, budget)?;
            let new = first.into_iter().chain(own).filter(|it| !warnings.contains(it));
            warnings.extend(Vec::from_iter(new));
        }
        Ok(Preview {
            advice: Advice::new((self.scope != Scope::Ladder).then_some((tokens, coin)), warnings),
            fee_budget: fee_budget.map(Units::from),
            fills,
            ..Preview::new(ledger.block(), tokens, coin, Units(0))
        })
    }

    /// Makes the change in one write, which also resumes its quotes. It gives one of the items that it has
    /// changed, or else 0.
    pub fn place(self, wallet: &mut Wallet, time: u64) -> Result<u64> {
        let (listings, is_change) = (wallet.listings(), matches!(self.scope, Scope::Change(_)));
        // Unlocking lists the old price again, so a maker must be able to back off before that.
        let backs_off = |(quote, new): &(Option<u64>, Settings)| {
            is_change && quote.is_some_and(|quote| listings.gives_nothing_new(quote, new))
        };
        if !self.quotes.iter().all(backs_off) {
            wallet.check_unlocked()?;
        }
        let mut dropped = wallet.running_quotes();
        dropped.retain(|&quote| self.replaces(&listings, quote) && !self.changes(quote));
        dropped.iter().for_each(|&quote| wallet.close_quote(quote));
        let mut id = dropped.pop().unwrap_or(0);
        wallet.postings.placings += 1;
        for (quote, settings) in self.quotes {
            let kind = Some(settings.quoted.rate.kind());
            id = quote.unwrap_or_else(|| wallet.open_activity(kind, time, None));
            if self.scope != Scope::Change(false) {
                wallet.postings.session.deadlines.remove(&id);
            }
            if wallet.postings.get(id).is_none_or(|posted| posted.settings != settings) {
                wallet.record(Record::Posted { quote: id, settings });
            }
            wallet.postings.session.active.insert(id);
            if quote.is_none() && self.scope == Scope::Ladder {
                wallet.record(Record::Attached { id, quote: id, part: Part::Rung });
            }
        }
        wallet.restate();
        Ok(if is_change { wallet.postings.posted(id)?.item } else { id })
    }
}

/// The terms for what is left of a quote under its new settings.
fn rest(listings: &Listings, (quote, new): &(Option<u64>, Settings)) -> Terms {
    let posted = quote.and_then(|quote| listings.postings.get(quote));
    new.quoted.rate.part(posted.map_or(new.quota.tokens, |it| listings.tally(it, new.quota).left()))
}
