//! Picks from the events what an owner wants to be told, and puts it in words.
//!
//! An item has a notice if its [phase](Phase) differs from the one at the reader's place. The owner's
//! news is also shown without moving that place, so its readers may have heard of any phase since.

use std::collections::BTreeMap;

use crate::api::{
    Activity, Change, Cursor, Happening, Kind, News, Notice, Purpose, Remedy, State, Units,
};
use crate::base::Asset;
use crate::intents::{Phase, Turn};
use crate::wallet::Wallet;

/// How far back the news goes from a restore, and for a reader with no place in the events.
const RECENT_SECONDS: u64 = 7 * 86_400;
const EXPIRED: &str =
    "The wallet no longer has every event since you last looked, so check the history.";

/// What has become of an item since a reader's place.
#[derive(Clone, Copy, PartialEq)]
enum Story {
    /// It is mined without the owner's doing.
    Arrived,
    Unnamed,
    /// What was unnamed has turned out to open or cancel another copy's offer.
    Offered,
    Undone,
    /// It had failed or was cancelled, and may be mined after all.
    Revived {
        had_failed: bool,
    },
    Stuck,
    Failed {
        was_open: bool,
    },
    RanOut,
    /// The reader may have heard of a setback, and the item has since ended in this phase.
    Settled(Phase),
}

/// An item's events since a reader's place.
#[derive(Clone, Copy)]
struct Passage {
    /// All of them as one.
    turn: Turn,
    /// The last phase that it has left in them, other than its present one.
    left: Option<Phase>,
    /// How many of the kept events come before the first.
    start: usize,
}

impl Wallet {
    /// Every notice since an event, for a reader whose place moves whenever it is told. `time` is in Unix seconds.
    pub fn news(&self, after: Option<Cursor>, time: u64) -> News {
        let news = self.report_news(after, usize::MAX, time, |id, it| self.story(id, it.turn));
        match after.filter(|_| news.cursor != self.cursor()) {
            // The others wait behind a notice that is held back, or they would come twice.
            Some(cursor) => News { notices: Vec::new(), cursor, ..news },
            None => news,
        }
    }

    /// The newest `limit` notices since the event that the owner has marked as seen, and as many older
    /// warnings, which the next mark would clear unread.
    pub fn unseen_news(&self, seen: Option<Cursor>, limit: usize, time: u64) -> News {
        self.report_news(seen, limit, time, |id, Passage { turn, left, .. }| {
            let whole = self.story(id, turn);
            match left.and_then(|before| self.story(id, Turn { before, ..turn })) {
                // The owner has seen it mined, and must hear that it no longer is, whatever came after.
                _ if matches!(whole, Some(Story::Undone)) => whole,
                // It must not read as a second deposit to one who never heard of its undoing.
                Some(Story::Arrived) if turn.before == Phase::Mined => {
                    Some(Story::Settled(Phase::Mined))
                }
                story => story.or(whole),
            }
        })
    }

    fn report_news(
        &self,
        after: Option<Cursor>,
        limit: usize,
        time: u64,
        story: impl Fn(u64, Passage) -> Option<Story>,
    ) -> News {
        let log = &self.activities.events;
        let read = after.and_then(|it| log.check_cursor(it).and(log.count_to(it.number)).ok());
        let is_recent = |story, item: &Activity| {
            let end = match (read, story) {
                (None, _) => time,
                // A restore finds the wallet's whole past.
                (_, Story::Arrived | Story::Unnamed | Story::Offered) => {
                    log.renumbered_at().min(time)
                }
                _ => 0,
            };
            item.traded_at.unwrap_or(item.time) >= end.saturating_sub(RECENT_SECONDS)
        };
        let (mut notices, mut more, mut told_to) = (Vec::new(), false, log.kept.len());
        // An item can cost much to read, so what the records can rule out is ruled out first.
        for (id, passage) in self.passages(read) {
            let Some(story) = story(id, passage) else { continue };
            let has_room = notices.len() < limit.saturating_mul(2);
            if more && !(has_room && self.may_warn(id, story)) {
                continue;
            }
            let told = self.with_item(id, story).filter(|(story, item)| is_recent(*story, item));
            match told.map(|(story, item)| notice(story, item)) {
                // No phase changes if its block returns, so the reader's place must stay before it.
                Some(it) if self.is_set_aside(&it.item) => told_to = told_to.min(passage.start),
                Some(it) if notices.len() < limit || has_room && is_warning(it.what) => {
                    notices.push(it)
                }
                left_out => more |= left_out.is_some(),
            }
        }
        let expired = (after.is_some() && read.is_none()).then(|| EXPIRED.into());
        let incomplete = self.reader().incomplete().map(|(_, why)| why).or(expired);
        News { notices, more, incomplete, cursor: log.cursor_after(told_to) }
    }

    /// For each item, its events after the first `read` that are kept. The latest come first.
    fn passages(&self, read: Option<usize>) -> impl Iterator<Item = (u64, Passage)> {
        let mut passages = BTreeMap::<u64, (usize, Passage)>::new();
        let events = self.activities.events.kept.iter().enumerate().skip(read.unwrap_or(0));
        for (at, (change, _, turn)) in events {
            let Change::Activity { id, .. } = *change else { continue };
            // A reader with no place has heard nothing.
            let first =
                Passage { turn: read.map_or(Turn::default(), |_| *turn), left: None, start: at };
            let (last, all) = passages.entry(id).or_insert((at, first));
            (*last, all.turn.is_stuck) = (at, all.turn.is_stuck || turn.is_stuck);
            if self.activities.is(id, |it| it.course.phase != turn.before) {
                all.left = Some(turn.before);
            }
        }
        let mut passages = Vec::from_iter(passages);
        passages.sort_by_key(|(_, (last, _))| *last);
        passages.into_iter().rev().map(|(id, (_, passage))| (id, passage))
    }

    /// Whether an item's phase is mined only because no other block has taken the place of its own yet.
    fn is_set_aside(&self, item: &Activity) -> bool {
        let phase = self.activities.get(item.id).map(|it| it.course.phase);
        !self.graph.set_aside.is_empty()
            && matches!(phase, Ok(Phase::Mined | Phase::Unnamed))
            && !matches!(item.state, State::Confirmed | State::Final)
    }

    /// False if the records show that the notice would be no [warning](is_warning).
    fn may_warn(&self, id: u64, story: Story) -> bool {
        match story {
            Story::Arrived => self.activities.is(id, |it| {
                let spends_own = |txid| self.facts().spends_own(&self.graph.txs[txid]);
                it.kind.is_none() && it.txs.iter().any(|(txid, _)| spends_own(txid))
            }),
            Story::Unnamed | Story::Settled(_) | Story::RanOut => false,
            _ => true,
        }
    }

    fn story(&self, id: u64, Turn { before, is_stuck }: Turn) -> Option<Story> {
        use Phase::*;
        let saved = self.activities.get(id).ok()?;
        // A limit order's parts speak for it, as a parent does for the child that raises its fee.
        if saved.kind == Some(Kind::Order) || saved.raises.is_some() || saved.merged_into.is_some()
        {
            return None;
        }
        let is_part = self.limit_orders.order_of(id).is_some();
        let is_fill =
            is_part || saved.was_quoted || saved.quote.is_some() || !saved.offers.is_empty();
        let is_ordered = saved.is_restock || saved.kind.is_some() && !is_fill;
        let is_stuck = (is_stuck || before == Open)
            && self.activities.stuck.as_ref().is_some_and(|it| it.contains_key(&id));
        Some(match (before, saved.course.phase) {
            (Unnamed | Mined, Troubled | Cancelled) if self.reader().has_lost_block(saved) => {
                Story::Undone
            }
            (Unnamed, Troubled | Cancelled) => Story::Offered,
            // Whoever has heard of an end may order again, and so must hear that it no longer holds.
            (Failed | Cancelled, Troubled) => Story::Revived { had_failed: before == Failed },
            (_, Open | Troubled) => is_stuck.then_some(Story::Stuck)?,
            (_, now) if now == before => return None,
            (_, Unnamed) => Story::Unnamed,
            (_, Mined) if is_ordered => (before != Open).then_some(Story::Settled(Mined))?,
            (_, Mined) => Story::Arrived,
            // A limit order and a quote make up for their own failures.
            (Open, Failed) if is_part || saved.is_restock => return None,
            (_, Failed) => Story::Failed { was_open: before == Open },
            (_, Cancelled) if self.reader().has_run_out(saved) => Story::RanOut,
            (_, Cancelled) => (before == Troubled).then_some(Story::Settled(Cancelled))?,
        })
    }

    /// None if the item shows that there is nothing to tell after all.
    fn with_item(&self, id: u64, story: Story) -> Option<(Story, Activity)> {
        let (saved, item) = (self.activities.get(id).ok()?, self.activity(id).ok()?);
        match story {
            // The event that names it is yet to come.
            Story::Unnamed if item.kind != Kind::Unknown => None,
            Story::Failed { was_open } if item.payee_paid_by.is_some() => {
                (!was_open).then_some((Story::Settled(Phase::Failed), item))
            }
            _ if item.kind == Kind::Unknown && saved.course.is_named => {
                Some((story, self.as_once_named(item)?))
            }
            _ => Some((story, item)),
        }
    }

    /// An item whose block is being searched again. The first search has found all its inputs that are the wallet's.
    fn as_once_named(&self, item: Activity) -> Option<Activity> {
        let report = self.report();
        let txid = report.shown_deal(self.activities.get(item.id).ok()?)?;
        if report.spends_own(&self.graph.txs[&txid]) {
            return Some(item);
        }
        let received = report.deposits(txid, Kind::Receive);
        let coin = Some(Units(received.iter().map(|deposit| deposit.coin.0).sum()));
        Some(Activity { kind: Kind::Receive, coin, received, ..item })
    }
}

fn is_warning(what: Happening) -> bool {
    matches!(what, Happening::Spent | Happening::Undone | Happening::Failed | Happening::Stuck)
}

fn notice(story: Story, item: Activity) -> Notice {
    let what = match (story, item.kind) {
        (Story::Arrived, Kind::Receive) => Happening::Received,
        (Story::Arrived, Kind::Buy) => Happening::Bought,
        (Story::Arrived, Kind::Sell) => Happening::Sold,
        (Story::Arrived | Story::Offered, _) => Happening::Spent,
        (Story::Unnamed | Story::Settled(_), _) => Happening::Mined,
        (Story::Undone | Story::Revived { .. }, _) => Happening::Undone,
        (Story::Stuck, _) => Happening::Stuck,
        (Story::Failed { .. }, _) => Happening::Failed,
        (Story::RanOut, _) => Happening::RanOut,
    };
    Notice { what, text: text(story, &item), item }
}

fn text(story: Story, item: &Activity) -> String {
    let size = |leg: Option<Units>, asset: Asset| {
        leg.map_or(format!("an unknown amount of {}", asset.name), |it| {
            Units(it.0.abs()).named(asset)
        })
    };
    let (id, tokens, coin) =
        (item.id, size(item.tokens, Asset::TOKEN), size(item.coin, Asset::COIN));
    // The coin that only carries tokens is not worth a word.
    let has_plain_coin = match item.kind {
        Kind::Send => item.coin.is_none_or(|coin| -coin.0 > item.carriers.0),
        _ => item.received.iter().any(|it| it.tokens == Some(Units(0))),
    };
    let pays_others = item.kind == Kind::Send && [item.tokens, item.coin] != [Some(Units(0)); 2];
    let sum = match item.tokens {
        Some(Units(0)) => coin.clone(),
        _ if has_plain_coin => format!("{tokens} and {coin}"),
        _ => tokens.clone(),
    };
    let subject = match (item.kind, item.purpose) {
        (_, Some(Purpose::Split)) => "split".into(),
        (_, Some(Purpose::Merge)) => "merge".into(),
        (_, Some(Purpose::Migration)) => "move into the rings".into(),
        (_, Some(Purpose::Sweep)) => "sweep".into(),
        (Kind::Receive, _) => format!("deposit of {sum}"),
        (Kind::Buy, _) => format!("purchase of {tokens}"),
        (Kind::Sell, _) => format!("sale of {tokens}"),
        (Kind::Unknown, _) => "transaction".into(),
        _ if pays_others => format!("payment of {sum}"),
        _ => "payment".into(),
    };
    let remedy = match item.stuck.map(|it| (it.remedy, it.item)) {
        Some((Remedy::Bump, it)) if it == id => "; raise its fee".into(),
        Some((Remedy::Bump, it)) => format!("; raise the fee of item {it}"),
        Some((Remedy::Cancel, it)) if it == id => "; cancel it".into(),
        Some((Remedy::Cancel, it)) => format!("; cancel item {it}"),
        None => String::new(),
    };
    let and_stuck = item.stuck.map_or(String::new(), |_| format!(" but is stuck{remedy}"));
    let clause = match story {
        Story::Arrived if item.kind == Kind::Receive => format!("Received {sum}"),
        Story::Arrived if item.kind == Kind::Buy => format!("Bought {tokens} for {coin}"),
        Story::Arrived if item.kind == Kind::Sell => format!("Sold {tokens} for {coin}"),
        Story::Arrived if pays_others => {
            format!("Another copy of this wallet, or other software, has made a {subject}")
        }
        Story::Arrived | Story::Offered => {
            "Another copy of this wallet, or other software, has spent from it".into()
        }
        Story::Unnamed => "A transaction is mined whose amounts are not known yet".into(),
        Story::Undone => {
            let prospect = match item.state {
                State::Cancelled => "is cancelled",
                State::Cancelling => "is being cancelled",
                _ => "may be mined again",
            };
            format!("A reorganisation has undone the {subject}, which {prospect}{and_stuck}")
        }
        Story::Revived { had_failed } => {
            let ended = if had_failed { "failed" } else { "cancelled" };
            format!("After a reorganisation, the {ended} {subject} may yet be mined{and_stuck}")
        }
        Story::Failed { .. } => {
            format!("The {subject} has failed, as another transaction came first")
        }
        Story::Stuck => {
            let part = if item.state == State::Cancelling { "cancellation of the " } else { "" };
            format!("The {part}{subject} is stuck{remedy}")
        }
        Story::RanOut => format!("The offer of {tokens} has run out unsold"),
        Story::Settled(phase) => match item.payee_paid_by {
            Some(other) => {
                format!("The {subject} is replaced by item {other}, which pays the same")
            }
            None if phase == Phase::Cancelled => format!("The {subject} is cancelled"),
            None => format!("The {subject} is mined after all"),
        },
    };
    let has_block = matches!(story, Story::Arrived | Story::Unnamed) || item.block.is_some();
    let caveat = if has_block && !item.certified { ", not yet certified" } else { "" };
    format!("{clause} (item {id}{caveat}).")
}
