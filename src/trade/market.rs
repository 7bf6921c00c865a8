//! What `buy` and `sell` share: trading with the book at once, and posting a live quote.

use anyhow::{Context as _, bail, ensure};
use kestrel_market::api::{Fill, Order, Quote, RowKind, Side, Traded};
use kestrel_wallet::Asset;
use kestrel_wallet::api::{Activity, Advice, Info, Preview, Units};

use super::order::{Consent, unit_price, unlocked, warnings};
use super::text;
use crate::cli::Context;

const USUAL_MINUTES: u32 = 10;

#[derive(clap::Args)]
pub struct Live {
    /// Post a live quote, of which others may trade any part while this node is online and unlocked
    #[arg(long, conflicts_with_all = ["fee_rate", "row"], requires = "price")]
    pub live: bool,
    /// The smallest part to trade, in KST
    #[arg(long, value_name = "KST", requires = "live")]
    least: Option<String>,
    /// How long the quote lasts [default: 10]
    #[arg(long, requires = "live", value_parser = clap::value_parser!(u32).range(1..=1440))]
    minutes: Option<u32>,
}

/// What a dry run of a live quote prints as JSON.
#[derive(serde::Serialize)]
struct QuotePreview<'a> {
    #[serde(flatten)]
    quote: &'a Quote,
    #[serde(flatten)]
    advice: &'a Advice,
}

/// A trade, with its amounts read.
pub struct Deal {
    side: Side,
    pub tokens: Units,
    pub price: Option<Units>,
}

impl Deal {
    pub fn new(side: Side, tokens: &str, price: Option<&str>) -> anyhow::Result<Self> {
        let price = price.map(|price| Units::parse(price, Asset::COIN)).transpose()?;
        Ok(Self { side, tokens: Units::parse(tokens, Asset::TOKEN)?, price })
    }

    /// Without a price, the trader agrees to the one in the preview, and the order keeps to that.
    pub fn trade(
        self,
        row: Option<String>,
        consent: &Consent,
        context: &Context,
    ) -> anyhow::Result<()> {
        ensure!(
            self.price.is_some() || consent.dry_run || !consent.yes,
            "with --yes, name your limit with --for; --dry-run shows what the book offers"
        );
        let (client, path) = (context.client()?, format!("/v1/market/{}", self.verb()));
        let mut order = Order {
            tokens: self.tokens,
            limit: self.price,
            row,
            fee_rate: consent.fee_rate,
            max_fee: None,
            dry_run: true,
        };
        let preview = client.post::<Traded>(&path, &order);
        let describe = |preview: &Traded| self.describe(preview, "Preview");
        if consent.dry_run {
            return context.show(&preview?, describe);
        }
        if let Some(preview) = consent.review(preview, describe, |preview| &preview.advice)? {
            (order.limit, order.max_fee) = (Some(preview.limit), Some(preview.max_fee));
            order.fee_rate = Some(preview.fee_rate);
        }
        order.dry_run = false;
        let traded: Traded =
            unlocked(&client, || client.order(&path, consent.key.as_deref(), &order))?;
        context.show(&traded, |traded| self.describe(traded, "Signed"))?;
        ensure!(
            traded.tokens > Units(0),
            "no swap went through; `kestrel history` shows how it ends"
        );
        Ok(())
    }

    pub fn quote(self, live: Live, consent: &Consent, context: &Context) -> anyhow::Result<()> {
        let price = self.price.context("a live quote needs --for")?;
        let least = live.least.map(|least| Units::parse(&least, Asset::TOKEN)).transpose()?;
        let minutes = live.minutes.unwrap_or(USUAL_MINUTES);
        let quote = Quote {
            side: self.side,
            tokens: self.tokens,
            price,
            least,
            seconds: Some(minutes * 60),
            dry_run: false,
        };
        let describe = |preview: &Preview| {
            format!(
                "A live quote to {} up to {} for {}, or any part at {}, for {minutes} minutes. \
                 Takers pay the fees.\n{}",
                self.verb(),
                self.tokens.named(Asset::TOKEN),
                price.named(Asset::COIN),
                unit_price(&preview.advice).unwrap_or_default(),
                warnings(&preview.advice),
            )
        };
        let (client, path) = (context.client()?, "/v1/market/quotes");
        let preview = client.post::<Preview>(path, &Quote { dry_run: true, ..quote.clone() });
        if consent.dry_run {
            let preview = preview?;
            let shown = QuotePreview { quote: &quote, advice: &preview.advice };
            return context.show(&shown, |_| describe(&preview));
        }
        if client.get::<Info>("/v1/wallet", &[])?.locked {
            bail!(
                "a live quote needs the wallet to stay unlocked; run `kestrel wallet unlock` first"
            );
        }
        consent.review(preview, describe, |preview| &preview.advice)?;
        let item: Activity = client.order(path, consent.key.as_deref(), &quote)?;
        context.show(&item, text::item)
    }

    fn verb(&self) -> &'static str {
        if self.side == Side::Buy { "buy" } else { "sell" }
    }

    fn describe(&self, traded: &Traded, title: &str) -> String {
        let (tokens, coin) =
            (|units: Units| units.named(Asset::TOKEN), |units: Units| units.named(Asset::COIN));
        let fill = |fill: &Fill| {
            let how = match (&fill.item, fill.kind) {
                (Some(item), _) => format!("item {}, {}", item.id, text::state(item)),
                (None, Some(RowKind::Live)) => "a live quote".into(),
                (None, _) => "a standing offer".into(),
            };
            ("swap", Some(format!("{} for {}: {how}", tokens(fill.tokens), coin(fill.price))))
        };
        let short = (traded.tokens < self.tokens)
            .then(|| format!(", of the {} asked for", tokens(self.tokens)));
        let fees = match traded.max_fee > traded.fee {
            true => format!("about {}, and at most {}", coin(traded.fee), coin(traded.max_fee)),
            false => coin(traded.fee),
        };
        let totals = [
            (self.verb(), Some(tokens(traded.tokens) + &short.unwrap_or_default())),
            ("for", Some(coin(traded.price))),
            ("price", unit_price(&traded.advice)),
            ("fees", Some(fees)),
            (
                "limit",
                Some(format!("{} for {}, pro rata", coin(traded.limit), tokens(self.tokens))),
            ),
        ];
        let skipped = traded.skipped.iter().map(|cause| ("skipped", Some(cause.clone())));
        let lines =
            text::table(totals.into_iter().chain(traded.fills.iter().map(fill)).chain(skipped));
        format!("{title}, at {}\n{lines}{}", text::block(traded.block), warnings(&traded.advice))
    }
}
