//! A market-making bot, over the HTTP API of a running node whose wallet is unlocked.
//!
//! ```sh
//! cargo run --example market_maker -- DATA_FOLDER --tokens 100 --price 2000000
//! ```
//!
//! It keeps one live quote on each side of a price, and leans against its own position: after it has
//! bought it lowers both, and after it has sold it raises them. It changes each quote with one call,
//! and the node keeps its stock in enough outputs. Its quotes expire if it dies. It labels them, and
//! leaves its owner's other quotes alone.

use std::collections::{BTreeMap, BTreeSet};
use std::path::PathBuf;
use std::time::{Duration, SystemTime, UNIX_EPOCH};

use anyhow::{Context, Result, ensure};
use clap::Parser;
use kestrel_market::api::{Quote, Side, Withdrawn};
use kestrel_node::folder::{read_address, read_token};
use kestrel_wallet::api::{Activity, History, Kind, Outputs, Preview, Requote, State, Units};
use serde::de::DeserializeOwned;
use serde_json::{Value, json};

const QUOTE_SECONDS: u32 = 120;
const LABEL: &str = "market_maker";

#[derive(Parser)]
struct Bot {
    /// The node's data folder
    folder: PathBuf,
    /// Tokens in each quote
    #[arg(long, value_parser = clap::value_parser!(u64).range(1..))]
    #[arg(
        required = false,
        required_unless_present = "stop",
        default_value_if("stop", "true", "1")
    )]
    tokens: u64,
    /// What that many tokens are worth, in base units
    #[arg(
        long,
        required = false,
        required_unless_present = "stop",
        default_value_if("stop", "true", "1")
    )]
    price: u64,
    /// How far each quote is from that, in hundredths of a percent
    #[arg(long, default_value_t = 100)]
    margin: u16,
    /// The least that takers must pay, in base units for a virtual byte
    #[arg(long)]
    least_fee_rate: Option<f64>,
    /// Withdraw all of the wallet's quotes, and stop
    #[arg(long)]
    stop: bool,
}

fn main() -> Result<()> {
    let (bot, mut position) = (Bot::parse(), Position::default());
    if bot.stop {
        // Once this has answered, the node signs nothing more for them.
        let Withdrawn { items } =
            bot.call("/v1/market/quotes/withdraw", Some((None, json!({}))))?;
        println!("withdrew {} quotes", items.len());
        return Ok(());
    }
    loop {
        // The node may be restarting or out of sync. It has saved whatever it answered.
        if let Err(error) = bot.turn(&mut position) {
            eprintln!("{error:#}");
        }
        std::thread::sleep(Duration::from_secs(1));
    }
}

/// What its quotes have traded since the bot started. The balance would not tell, as deposits move it too.
#[derive(Default)]
struct Position {
    quotes: BTreeSet<u64>,
    /// The tokens of each swap, by its item.
    swaps: BTreeMap<u64, i128>,
    /// Their sum at the first turn.
    start: Option<i128>,
}

impl Position {
    fn update(&mut self, bot: &Bot) -> Result<i128> {
        let History { items, .. } =
            bot.call("/v1/wallet/history?by_trade=true&limit=1000", None)?;
        for item in
            items.iter().filter(|item| item.quote.is_some_and(|it| self.quotes.contains(&it)))
        {
            let has_traded =
                !matches!(item.state, State::Negotiating | State::Cancelled | State::Conflicted);
            let tokens = item.tokens.filter(|_| has_traded).map_or(0, |tokens| tokens.0);
            self.swaps.insert(item.id, tokens);
        }
        self.swaps.retain(|_, tokens| *tokens != 0);
        let sum = self.swaps.values().sum();
        Ok(sum - *self.start.get_or_insert(sum))
    }
}

impl Bot {
    fn turn(&self, position: &mut Position) -> Result<()> {
        let mut open: History = self.call("/v1/wallet/history?open=true&limit=1000", None)?;
        open.items.retain(|item| item.label.as_deref() == Some(LABEL));
        let new = open.items.iter().map(|item| item.quote.unwrap_or(item.id));
        position.quotes.extend(new);
        let lots = position.update(self)? as f64 / self.tokens as f64;
        let [bid, ask] = [(Side::Buy, Kind::Buy, -1.0), (Side::Sell, Kind::Sell, 1.0)].map(
            |(side, kind, away)| {
                let price =
                    self.price as f64 * (1.0 + f64::from(self.margin) / 10_000.0 * (away - lots));
                let quote = open
                    .items
                    .iter()
                    .find(|item| (item.kind, item.state) == (kind, State::Negotiating));
                self.keep(quote, side, Units(price as i128))
            },
        );
        bid.and(ask)
    }

    /// Tops a quote up and re-prices it, unless it is listed, whole, at the right price and not about to expire.
    fn keep(&self, quote: Option<&Activity>, side: Side, price: Units) -> Result<()> {
        let (tokens, seconds) = (self.tokens.into(), Some(QUOTE_SECONDS));
        let size = |leg: Option<Units>| leg.map(|leg| Units(leg.0.abs()));
        let soon =
            SystemTime::now().duration_since(UNIX_EPOCH)?.as_secs() + u64::from(QUOTE_SECONDS / 2);
        let item: Activity = match quote {
            Some(quote)
                if (size(quote.tokens), size(quote.coin)) == (Some(tokens), Some(price))
                    && quote.expires > Some(soon) =>
            {
                if !quote.live.as_ref().is_some_and(|live| live.needs_resume) {
                    return Ok(());
                }
                // The node has restarted. A quote that needs a change is resumed by that.
                self.call(
                    &format!("/v1/market/quotes/{}/resume", quote.id),
                    Some((None, json!({}))),
                )?
            }
            // A swap that is under way completes at the old price, and takers never find the quote gone.
            Some(quote) => {
                let change = Requote { price, tokens: Some(tokens), seconds, ..Requote::default() };
                self.call(
                    &format!("/v1/market/quotes/{}/change", quote.id),
                    Some((None, json!(change))),
                )?
            }
            None => {
                let least_fee_rate = self.least_fee_rate;
                let quote = Quote { seconds, least_fee_rate, ..Quote::new(side, tokens, price) };
                let dry_run = json!(Quote { dry_run: true, ..quote.clone() });
                let Preview { key, .. } = self.call("/v1/market/quotes", Some((None, dry_run)))?;
                // Should the reply be lost, the preview's key gives the same quote and no second one.
                let post =
                    || self.call("/v1/market/quotes", Some((key.map(String::from), json!(quote))));
                let item: Activity = post().or_else(|_| post())?;
                let label = json!({ "item": item.id, "label": LABEL });
                self.call::<Value>("/v1/wallet/labels", Some((None, label)))?;
                item
            }
        };
        let Outputs { outputs, .. } = self.call("/v1/wallet/outputs", None)?;
        println!(
            "quote {}: {side:?} {} for {}, with {} outputs",
            item.id,
            tokens.0,
            price.0,
            outputs.len()
        );
        Ok(())
    }

    /// A GET, or a POST that may have an idempotency key.
    fn call<T: DeserializeOwned>(
        &self,
        path: &str,
        post: Option<(Option<String>, Value)>,
    ) -> Result<T> {
        let address = read_address(&self.folder).context("no node is running there")?;
        let token = format!("Bearer {}", read_token(&self.folder).context("it has no API token")?);
        let config = ureq::Agent::config_builder().proxy(None).http_status_as_error(false);
        let agent = ureq::Agent::from(config.timeout_global(Some(Duration::from_secs(60))).build());
        let url = format!("http://{address}{path}");
        let mut reply = match post {
            Some((key, body)) => {
                let request = agent.post(url).header("authorization", token);
                key.into_iter()
                    .fold(request, |it, key| it.header("idempotency-key", key))
                    .send_json(body)
            }
            None => agent.get(url).header("authorization", token).call(),
        }?;
        let body: Value = reply.body_mut().read_json()?;
        ensure!(reply.status().is_success(), "{path}: {}", body["message"]);
        Ok(serde_json::from_value(body)?)
    }
}
