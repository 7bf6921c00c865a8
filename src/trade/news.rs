//! `kestrel news`, and what `status` and `stop` say of the wallet.

use std::sync::mpsc;
use std::time::Duration;

use kestrel_market::api::OpenQuotes;
use kestrel_wallet::api::{Activity, Info, Kind, News, Notice, Seen};
use kestrel_wallet::utc;
use serde::de::DeserializeOwned;

use super::text;
use crate::cli::Context;

/// `status` and `stop` must work beside a wallet that is slow or stuck, and so wait no longer for it.
const PATIENCE: Duration = Duration::from_secs(2);
const RESUME: &str = "unlock the wallet if it has a passphrase, and run `kestrel offer resume`";

#[derive(clap::Args)]
pub struct Args {
    /// Do not mark it as seen, so that the page and the next call show it again
    #[arg(long)]
    keep: bool,
}

pub fn run(args: &Args, context: &Context) -> anyhow::Result<()> {
    let client = context.client()?;
    // This waits a moment for the search, which the news does not.
    client.get_text("/v1/wallet/history", &[("limit", "1")])?;
    let news: News = client.get("/v1/wallet/news", &[])?;
    context.show(&news, describe)?;
    if !args.keep {
        client.post::<News>("/v1/wallet/news/seen", &Seen { cursor: news.cursor })?;
    }
    Ok(())
}

fn describe(News { notices, more, incomplete, .. }: &News) -> String {
    let line = |Notice { text, item, .. }: &Notice| {
        let time = utc(item.traded_at.unwrap_or(item.time));
        format!("{time}  {}\n", text::labelled(text, &item.caption()))
    };
    let mut lines = String::from_iter(notices.iter().map(line));
    if notices.is_empty() {
        lines += "Nothing new since you last looked.\n";
    }
    if *more {
        lines += "`kestrel history` has the older ones.\n";
    }
    lines.extend(incomplete.iter().map(|why| format!("There may be more. {why}")));
    lines
}

/// None if there is no wallet, or it does not answer soon.
fn glance<T: DeserializeOwned + Send + 'static>(
    context: &Context,
    path: &'static str,
) -> Option<T> {
    let ((sender, reply), client) = (mpsc::channel(), context.client().ok()?);
    std::thread::spawn(move || sender.send(client.get(path, &[]).ok()));
    reply.recv_timeout(PATIENCE).ok()?
}

/// The wallet's live quotes, which a stop pauses.
pub fn open_quotes(context: &Context) -> Vec<Activity> {
    glance(context, "/v1/market/quotes").map_or(Vec::new(), |OpenQuotes { items, .. }| items)
}

/// Such as `2 bids and 1 live ask`.
fn counted(quotes: &[Activity]) -> Option<String> {
    let bids = quotes.iter().filter(|quote| quote.kind == Kind::Buy).count();
    let counts =
        [(bids, "bid"), (quotes.len() - bids, "live ask")].into_iter().filter(|it| it.0 > 0);
    let words =
        counts.map(|(count, noun)| format!("{count} {noun}{}", if count == 1 { "" } else { "s" }));
    words.reduce(|bids, asks| format!("{bids} and {asks}"))
}

pub fn stop_warning(quotes: &[Activity]) -> Option<String> {
    Some(format!(
        "warning: this has paused your {}. To list paused quotes again, start the node, {RESUME}. Standing \
         offers stay on sale.",
        counted(quotes)?
    ))
}

/// What needs the owner, a line for each.
pub fn status_lines(context: &Context) -> Vec<String> {
    let Some(News { notices, more, .. }) = glance(context, "/v1/wallet/news") else {
        return Vec::new();
    };
    let mut paused = open_quotes(context);
    paused.retain(|quote| quote.live.as_ref().is_some_and(|live| live.needs_resume));
    let news = notices.first().map(|newest| {
        let others = match (notices.len() - 1, more) {
            (0, _) => String::new(),
            (count, false) => format!(" and {count} more"),
            (count, true) => format!(" and over {count} more"),
        };
        format!("new: {}{others}; see `kestrel news`", newest.text.trim_end_matches('.'))
    });
    let warning = |quotes| format!("warning: a restart has paused your {quotes}; {RESUME}");
    let stuck = glance(context, "/v1/wallet").map_or(Vec::new(), |Info { stuck, .. }| stuck);
    let stuck = stuck
        .iter()
        .map(|id| format!("warning: item {id} is stuck; `kestrel history {id}` says what to do"));
    news.into_iter().chain(counted(&paused).map(warning)).chain(stuck).collect()
}
