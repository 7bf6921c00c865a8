//! Two traders who keep the demo's market alive, so that a visitor finds offers, bids and prices.

use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result};
use kestrel_traffic::Payment;
use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};
use serde_json::{Value, json};
use tokio::task::JoinSet;
use tokio::time::sleep;

use crate::company::Company;
use crate::desk::Desk;
use crate::traders::{LOT_PRICE_SATS, LOT_TOKENS};

const MAKER: u32 = 3;
const TAKER: u32 = 4;

/// Each has this many outputs of each asset, so that no order waits for the last one's change.
const OUTPUTS: usize = 16;
const OUTPUT_TOKENS: u64 = 4_000;
const OUTPUT_SATS: u64 = 50_000_000;

const ROUND: Duration = Duration::from_secs(3);
const QUOTE_S: u32 = 45;
/// What the maker keeps open: quotes on each side, and standing offers.
const QUOTES: usize = 4;
const STANDING_OFFERS: usize = 3;
/// The middle price of a token, in base units, and the share by which it strays.
const USUAL_PRICE: f64 = (LOT_PRICE_SATS / LOT_TOKENS) as f64;
const STRAY: f64 = 0.03;
/// The share by which the taker's limit is worse than the middle price.
const SLACK: f64 = 0.02;

/// They trade until the result is dropped.
pub async fn start(company: &Company) -> Result<JoinSet<()>> {
    let chain = company.chain.as_ref().context("there is no base chain")?;
    let (maker, taker) = (Desk::at(&company.stage, MAKER)?, Desk::at(&company.stage, TAKER)?);
    for desk in [&maker, &taker] {
        desk.new_wallet().await?;
        let [tokens, coin] = desk.scripts().await?;
        let tokens = Payment { script: tokens, sats: 0, tokens: OUTPUT_TOKENS };
        let coin = Payment { script: coin, sats: OUTPUT_SATS, tokens: 0 };
        let payments = [vec![tokens; OUTPUTS], vec![coin; OUTPUTS]].concat();
        chain.call(move |client| client.faucet(&payments)).await?;
    }
    Ok(JoinSet::from_iter([trade(maker, taker)]))
}

/// An order that fails, as in a reorganisation or when a visitor was quicker, is simply not made.
async fn trade(maker: Arc<Desk>, taker: Arc<Desk>) {
    let mut rng = SmallRng::seed_from_u64(crate::clock::unix_ms());
    let mut drift = 0.0_f64;
    loop {
        drift = (drift + rng.random_range(-STRAY..STRAY) / 10.0).clamp(-STRAY, STRAY);
        let lot = |tokens: u64, margin: f64| {
            let unit = (USUAL_PRICE * (1.0 + drift + margin)).round() as u64;
            (tokens.to_string(), (unit * tokens).to_string())
        };
        let open = maker.call("/history?open=true", None).await.ok().flatten().unwrap_or_default();
        for (side, sign) in [("sell", 1.0), ("buy", -1.0)] {
            if count(&open, side, "negotiating") < QUOTES {
                let (tokens, price) =
                    lot(10 * rng.random_range(20..90), sign * rng.random_range(0.002..0.01));
                let quote =
                    json!({ "side": side, "tokens": tokens, "price": price, "seconds": QUOTE_S });
                let _ = maker.request("/v1/market/quotes", Some(quote)).await;
            }
        }
        if count(&open, "sell", "signed") < STANDING_OFFERS {
            // Above any limit of the taker's, so that these are left for visitors.
            let margin = STRAY - drift + SLACK * rng.random_range(1.1..2.0);
            let (tokens, price) = lot(50 * rng.random_range(2..12), margin);
            let _ = maker.call("/sell", Some(json!({ "tokens": tokens, "price": price }))).await;
        }
        sleep(ROUND).await;
        let (side, slack) = if rng.random() { ("buy", SLACK) } else { ("sell", -SLACK) };
        let (tokens, limit) = lot(rng.random_range(10..150), slack);
        let order = json!({ "tokens": tokens, "limit": limit });
        let _ = taker.request(&format!("/v1/market/{side}"), Some(order)).await;
    }
}

fn count(history: &Value, kind: &str, state: &str) -> usize {
    let items = history["items"].as_array().into_iter().flatten();
    items.filter(|item| item["kind"] == kind && item["state"] == state).count()
}
