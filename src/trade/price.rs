//! `kestrel price`: the ticker, the candles and the latest swaps. Every price is for one token.

use anyhow::Context as _;
use kestrel_market::api::{Trade, Trades};
use kestrel_market::coins_each;
use kestrel_market::prices::api::{Basis, Candle, Candles, Ticker};
use kestrel_market::prices::{MAX_CANDLES, Trust};
use kestrel_wallet::api::Units;
use kestrel_wallet::{Asset, utc};
use serde::de::DeserializeOwned;

use super::text;
use crate::cli::{Client, Context, table};

/// How often an incomplete reply is asked for again. The node works at it during each call.
const TRIES: usize = 30;

#[derive(clap::Args)]
#[command(group = clap::ArgGroup::new("List").args(["candles", "trades"]))]
pub struct Args {
    /// Show the price's history, in candles of this length
    #[arg(long, value_name = "INTERVAL", value_parser = ["1m", "5m", "15m", "1h", "4h", "1d", "1w"])]
    candles: Option<String>,
    /// Show the latest swaps
    #[arg(long)]
    trades: bool,
    /// How many candles or swaps to show
    #[arg(long, default_value_t = 30, requires = "List")]
    #[arg(value_parser = clap::value_parser!(u32).range(1..=i64::from(MAX_CANDLES)))]
    limit: u32,
    /// Go on from where an earlier list ended, as its last line says
    #[arg(long, value_name = "PLACE", requires = "List")]
    before: Option<String>,
    /// Also show the price in a currency, given what one base coin is worth in it, as in `--rate 85.20 EUR`
    #[arg(long, num_args = 2, value_names = ["WORTH", "CURRENCY"], conflicts_with = "List")]
    rate: Option<Vec<String>>,
}

pub fn run(args: &Args, context: &Context) -> anyhow::Result<()> {
    let limit = args.limit.to_string();
    let mut query = vec![("limit", limit.as_str())];
    query.extend(args.before.as_deref().map(|before| ("before", before)));
    if let Some(interval) = &args.candles {
        query.push(("interval", interval));
        let reply = whole(&context.client()?, "candles", &query, |it: &Candles| &it.basis)?;
        context.show(&reply, candles)
    } else if args.trades {
        context.show(&context.client()?.get("/v1/market/trades", &query)?, trades)
    } else {
        let rate = args.rate.as_deref().map(Rate::read).transpose()?;
        let reply = whole(&context.client()?, "ticker", &[], |it: &Ticker| &it.basis)?;
        context.show(&reply, |it| ticker(it, rate.as_ref()))
    }
}

fn whole<T: DeserializeOwned>(
    client: &Client,
    route: &str,
    query: &[(&str, &str)],
    basis: impl Fn(&T) -> &Basis,
) -> anyhow::Result<T> {
    let get = || client.get(&format!("/v1/market/{route}"), query);
    let is_last = |reply: &T| basis(reply).complete || !basis(reply).synced;
    let mut replies = std::iter::repeat_with(get).take(TRIES);
    replies.find(|reply| reply.as_ref().map_or(true, is_last)).unwrap_or_else(get)
}

/// What one base unit is worth in a currency, on the trader's word.
struct Rate(f64, String);

impl Rate {
    fn read(words: &[String]) -> anyhow::Result<Self> {
        let worth = Units::parse(&words[0], Asset::COIN).ok().filter(|it| it.0 > 0);
        let worth = worth.context("--rate takes what one base coin is worth, such as 85.20 EUR")?;
        Ok(Self(worth.0 as f64 / 1e16, words[1].clone()))
    }

    /// To four significant digits, and at least to the cent.
    fn of(&self, unit_price: f64) -> String {
        let worth = unit_price * self.0;
        let decimals = (3.0 - worth.log10().floor()).clamp(2.0, 30.0) as usize;
        format!(", or {worth:.decimals$} {} at your rate", self.1)
    }
}

fn ticker(ticker: &Ticker, rate: Option<&Rate>) -> String {
    let Ticker { basis, last, day, .. } = ticker;
    let each = |price: f64| {
        format!(
            "{} coin per KST{}",
            coins_each(price),
            rate.map_or(String::new(), |it| it.of(price))
        )
    };
    let headline = match last {
        Some(last) => {
            format!(
                "{}{}\n  last swap  {}",
                each(last.unit_price),
                doubt(last.state),
                utc(last.time.into())
            )
        }
        None => "The node knows of no last swap.".into(),
    };
    let volume = match (day.trades, day.tokens.zip(day.coin)) {
        (Some(0), _) => "no swaps".into(),
        (Some(count), Some((tokens, coin))) => format!(
            "{count} swap{} of {} for {}",
            if count == 1 { "" } else { "s" },
            tokens.named(Asset::TOKEN),
            coin.named(Asset::COIN),
        ),
        _ => String::new(),
    };
    let row = |price: Option<f64>| Some(price.map_or("none known".into(), each));
    let lines = text::table([
        ("24 hours", Some(format!("{volume}{}", doubt(day.state)).trim().into())),
        ("change", ticker.change_percent.map(|percent| format!("{percent:+.2}%"))),
        ("high", day.high.map(each)),
        ("low", day.low.map(each)),
        ("best bid", row(ticker.bid)),
        ("best ask", row(ticker.ask)),
    ]);
    format!("{headline}\n{lines}{}", notes(basis, day.state))
}

fn doubt(trust: Trust) -> &'static str {
    match trust {
        Trust::Verified => "",
        Trust::Unverified => " (unverified)",
        Trust::Unknown => " (unknown)",
    }
}

fn notes(basis: &Basis, worst: Trust) -> String {
    let providers = basis.reported_by.join(" and ");
    let notes = [
        (true, format!("As of {}.", text::block(basis.block))),
        (!basis.synced, "The node is not synced, so this may be out of date.".into()),
        (
            !providers.is_empty(),
            format!(
                "What is unverified is the word of {providers}, for blocks that this node lacks."
            ),
        ),
        (
            worst == Trust::Unknown,
            match basis.complete {
                true => {
                    "What is unknown is in blocks that neither this node nor a provider has given."
                        .into()
                }
                false => "What is unknown has yet to be read, so ask again.".into(),
            },
        ),
    ];
    notes.into_iter().filter(|(applies, _)| *applies).map(|(_, note)| note + "\n").collect()
}

fn candles(Candles { basis, candles, total, next, .. }: &Candles) -> String {
    let titles = ["from", "open", "high", "low", "close", "KST", "swaps", ""].map(String::from);
    let row = |candle: &Candle| {
        let [open, high, low, close] = [candle.open, candle.high, candle.low, candle.close]
            .map(|price| price.map_or("-".into(), coins_each));
        let tokens = candle.tokens.map_or("?".into(), |it| it.decimal(Asset::TOKEN));
        let swaps = candle.trades.map_or("?".into(), |it| it.to_string());
        [utc(candle.time), open, high, low, close, tokens, swaps, doubt(candle.state).trim().into()]
    };
    let rows = table([titles].into_iter().chain(candles.iter().map(row)));
    format!("In coin per KST, oldest first\n{rows}\n{}{}", notes(basis, total.state), older(next))
}

fn trades(Trades { block, trades, lacks_below, next, .. }: &Trades) -> String {
    let titles = ["time", "block", "coin per KST", "KST", "coin in all"].map(String::from);
    let row = |trade: &Trade| {
        let (time, height) = (utc(trade.time.into()), trade.block.height.to_string());
        let (tokens, price) =
            (trade.tokens.decimal(Asset::TOKEN), trade.price.decimal(Asset::COIN));
        [time, height, coins_each(trade.unit_price), tokens, price]
    };
    let rows = match trades.is_empty() {
        true => "No swaps in the blocks that were read.".into(),
        false => table([titles].into_iter().chain(trades.iter().map(row))),
    };
    let lack = lacks_below.map(|height| format!("The node lacks the blocks below {height}.\n"));
    format!("{rows}\nAs of {}.\n{}{}", text::block(*block), lack.unwrap_or_default(), older(next))
}

fn older(next: &Option<impl std::fmt::Display>) -> String {
    next.as_ref().map_or(String::new(), |next| format!("For older ones, add --before {next}"))
}
