//! A market-making bot, over the HTTP API of a running node whose wallet is unlocked.
//!
//! ```sh
//! cargo run --example market_maker -- DATA_FOLDER --tokens 100 --price 2000000
//! ```
//!
//! It keeps one live quote on each side of a price, and leans against its own position: after it has
//! bought it lowers both, and after it has sold it raises them. Its quotes expire if it dies.

use std::path::PathBuf;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use clap::Parser;
use kestrel_market::api::{Quote, Side};
use kestrel_node::folder::{read_address, read_token};
use kestrel_wallet::api::{Activity, Balance, History, Kind, State, Units};
use serde::de::DeserializeOwned;
use serde_json::{Value, json};

const QUOTE_SECONDS: u32 = 120;

#[derive(Parser)]
struct Bot {
    /// The node's data folder
    folder: PathBuf,
    /// Tokens in each quote
    #[arg(long, value_parser = clap::value_parser!(u64).range(1..))]
    tokens: u64,
    /// What that many tokens are worth, in base units
    #[arg(long)]
    price: u64,
    /// How far each quote is from that, in hundredths of a percent
    #[arg(long, default_value_t = 100)]
    margin: u16,
}

fn main() {
    let (bot, mut start) = (Bot::parse(), None);
    loop {
        // The node may be restarting or out of sync. It has saved whatever it answered.
        if let Err(error) = bot.turn(&mut start) {
            eprintln!("{error:#}");
        }
        std::thread::sleep(Duration::from_secs(1));
    }
}

impl Bot {
    fn turn(&self, start: &mut Option<i128>) -> Result<()> {
        let Balance { tokens, .. } = self.call("/v1/wallet/balance", None)?;
        let held = tokens.total.0 + tokens.pending.0;
        let lots = (held - *start.get_or_insert(held)) as f64 / self.tokens as f64;
        let open: History = self.call("/v1/wallet/history?open=true&limit=1000", None)?;
        let [bid, ask] = [(Side::Buy, Kind::Buy, -1.0), (Side::Sell, Kind::Sell, 1.0)].map(
            |(side, kind, away)| {
                let price =
                    self.price as f64 * (1.0 + f64::from(self.margin) / 10_000.0 * (away - lots));
                let quote = open
                    .items
                    .iter()
                    .find(|item| (item.kind, item.state) == (kind, State::Negotiating));
                self.keep(quote, side, Units(price as i128), open.event)
            },
        );
        bid.and(ask)
    }

    /// Replaces a quote unless it is whole and at the right price.
    fn keep(&self, quote: Option<&Activity>, side: Side, price: Units, event: u64) -> Result<()> {
        let (tokens, size) =
            (self.tokens.into(), |leg: Option<Units>| leg.map(|leg| Units(leg.0.abs())));
        if let Some(quote) = quote {
            if (size(quote.tokens), size(quote.coin)) == (Some(tokens), Some(price)) {
                return Ok(());
            }
            // If a taker has just filled the rest, this leaves that swap alone.
            let path = format!("/v1/market/quotes/{}/withdraw", quote.id);
            self.call::<Activity>(&path, Some((format!("bot-withdraw-{}", quote.id), json!({}))))?;
        }
        let quote = Quote {
            side,
            tokens,
            price,
            least: None,
            seconds: Some(QUOTE_SECONDS),
            dry_run: false,
        };
        // Should the reply be lost, the same key makes the same quote and no second one.
        let key = format!("bot-{side:?}-{event}");
        let item: Activity = self.call("/v1/market/quotes", Some((key, json!(quote))))?;
        println!("quote {}: {side:?} {} for {}", item.id, tokens.0, price.0);
        Ok(())
    }

    /// A GET, or a POST with an idempotency key.
    fn call<T: DeserializeOwned>(&self, path: &str, post: Option<(String, Value)>) -> Result<T> {
        let address = read_address(&self.folder).context("no node is running there")?;
        let token = format!("Bearer {}", read_token(&self.folder).context("it has no API token")?);
        let config = ureq::Agent::config_builder().proxy(None).http_status_as_error(false);
        let agent = ureq::Agent::from(config.timeout_global(Some(Duration::from_secs(60))).build());
        let url = format!("http://{address}{path}");
        let mut reply = match post {
            Some((key, body)) => agent
                .post(url)
                .header("authorization", token)
                .header("idempotency-key", key)
                .send_json(body),
            None => agent.get(url).header("authorization", token).call(),
        }?;
        let body: Value = reply.body_mut().read_json()?;
        ensure!(reply.status().is_success(), "{path}: {}", body["message"]);
        Ok(serde_json::from_value(body)?)
    }
}
