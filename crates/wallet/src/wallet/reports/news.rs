//! Picks from the events what an owner wants to be told, and puts it in words.

use std::collections::BTreeMap;

use crate::api::{Activity, Change, Cursor, Happening, Kind, News, Notice, Remedy, State, Units};
use crate::base::Asset;
use crate::wallet::Wallet;

/// How far back the news goes for a reader with no place in the events, as after an upgrade or a restore.
const RECENT_SECONDS: u64 = 7 * 86_400;
const EXPIRED: &str =
    "The wallet no longer has every event since you last looked, so check the history.";

/// An item's events around a reader's place.
#[derive(Default)]
struct Course {
    /// As the reader knows it, and as it is.
    before: Option<State>,
    now: Option<State>,
    /// An event since has repeated its state, as one does when its kind has become known.
    is_repeated: bool,
    last_event: usize,
}

fn is_mined(state: Option<State>) -> bool {
    matches!(state, Some(State::Confirmed | State::Final))
}

impl Wallet {
    /// The newest `limit` notices since an event. `time` is in Unix seconds.
    pub fn news(&self, after: Option<Cursor>, limit: usize, time: u64) -> News {
        let log = &self.activities.events;
        let read = after.and_then(|it| log.check_cursor(it).and(log.count_to(it.number)).ok());
        let since = if read.is_some() { 0 } else { time.saturating_sub(RECENT_SECONDS) };
        let notices = self.courses(read.unwrap_or(0)).filter_map(|(id, it)| self.notice(id, &it));
        let mut notices = notices.filter(|it| it.item.traded_at.unwrap_or(it.item.time) >= since);
        let expired = (after.is_some() && read.is_none()).then(|| EXPIRED.into());
        News {
            notices: notices.by_ref().take(limit).collect(),
            more: notices.next().is_some(),
            incomplete: self.reader().incomplete().map(|(_, why)| why).or(expired),
            cursor: self.cursor(),
        }
    }

    /// Those of the items with an event after the first `read` that are kept, the latest first.
    fn courses(&self, read: usize) -> impl Iterator<Item = (u64, Course)> {
        let events = self.activities.events.kept.iter().enumerate();
        let states = events.filter_map(|(at, (change, _))| match *change {
            Change::Activity { id, state, .. } => Some((at, id, state)),
            Change::Reorganisation { .. } => None,
        });
        let mut courses = BTreeMap::<u64, Course>::new();
        for (at, id, _) in states.clone().filter(|(at, ..)| *at >= read) {
            courses.entry(id).or_default().last_event = at;
        }
        for (at, id, state) in states {
            let Some(course) = courses.get_mut(&id) else { continue };
            course.is_repeated |= course.now.replace(state) == Some(state) && at >= read;
            if at < read {
                course.before = Some(state);
            }
        }
        let mut courses = Vec::from_iter(courses);
        courses.sort_by_key(|(_, course)| course.last_event);
        courses.into_iter().rev()
    }

    fn notice(&self, id: u64, course: &Course) -> Option<Notice> {
        let saved = self.activities.get(id).ok()?;
        let is_part = self.limit_orders.order_of(id).is_some();
        let is_fill =
            is_part || saved.was_quoted || saved.quote.is_some() || !saved.offers.is_empty();
        let is_upkeep = saved.is_restock || saved.purpose.is_some() || saved.merged_into.is_some();
        let is_stuck = self.activities.stuck.as_ref().is_some_and(|it| it.contains_key(&id));
        // Whoever has heard of a failure may order again, and so must hear that it no longer holds.
        let had_failed = course.before == Some(State::Conflicted) && !is_part;
        let is_undone = is_mined(course.before) || had_failed;
        // An item can cost much to read, so what the records can rule out is ruled out first.
        let may_be_news = match course.now? {
            _ if is_upkeep || saved.kind == Some(Kind::Order) => false,
            _ if is_stuck => true,
            State::Confirmed | State::Final => {
                (saved.kind.is_none() || is_fill)
                    && (!is_mined(course.before) || course.is_repeated)
            }
            State::Reorged => is_undone,
            // A limit order makes up for its own failures.
            State::Conflicted => {
                course.before != course.now && (!is_part || is_mined(course.before))
            }
            State::Cancelled => course.before != course.now && !saved.offers.is_empty(),
            _ => false,
        };
        let item = may_be_news.then(|| self.activity(id).ok())??;
        let what = match (course.now?, item.kind) {
            (State::Reorged, _) if is_undone => Happening::Undone,
            _ if is_stuck => Happening::Stuck,
            (State::Conflicted, _) => item.payee_paid_by.is_none().then_some(Happening::Failed)?,
            (State::Cancelled, _) => item.ran_out.then_some(Happening::RanOut)?,
            (_, Kind::Receive) => Happening::Received,
            (_, Kind::Buy) => Happening::Bought,
            (_, Kind::Sell) => Happening::Sold,
            (_, Kind::Unknown) => Happening::Mined,
            _ => Happening::Spent,
        };
        Some(Notice { what, text: text(what, &item, had_failed), item })
    }
}

fn text(what: Happening, item: &Activity, had_failed: bool) -> String {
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
    let subject = match item.kind {
        Kind::Receive => format!("deposit of {sum}"),
        Kind::Buy => format!("purchase of {tokens}"),
        Kind::Sell => format!("sale of {tokens}"),
        _ if pays_others => format!("payment of {sum}"),
        _ => "payment".into(),
    };
    let caveat =
        if is_mined(Some(item.state)) && !item.certified { ", not yet certified" } else { "" };
    let clause = match what {
        Happening::Received => format!("Received {sum}"),
        Happening::Bought => format!("Bought {tokens} for {coin}"),
        Happening::Sold => format!("Sold {tokens} for {coin}"),
        Happening::Spent if pays_others => {
            format!("Another copy of this wallet, or other software, has made a {subject}")
        }
        Happening::Spent => {
            "Another copy of this wallet, or other software, has spent from it".into()
        }
        Happening::Mined => "A transaction is mined whose amounts are not known yet".into(),
        Happening::Undone if had_failed => {
            format!("After a reorganisation, the failed {subject} may yet be mined")
        }
        Happening::Undone => {
            format!("A reorganisation has undone the {subject}, which may be mined again")
        }
        Happening::Failed => format!("The {subject} has failed, as another transaction came first"),
        Happening::Stuck => {
            let part = if item.state == State::Cancelling { "cancellation of the " } else { "" };
            let remedy = match item.stuck.map(|it| (it.remedy, it.item)) {
                Some((Remedy::Bump, it)) if it == id => "; raise its fee".into(),
                Some((Remedy::Bump, it)) => format!("; raise the fee of item {it}"),
                Some((Remedy::Cancel, it)) if it == id => "; cancel it".into(),
                Some((Remedy::Cancel, it)) => format!("; cancel item {it}"),
                None => String::new(),
            };
            format!("The {part}{subject} is stuck{remedy}")
        }
        Happening::RanOut => format!("The offer of {tokens} has run out unsold"),
    };
    format!("{clause} (item {id}{caveat}).")
}
