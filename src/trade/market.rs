//! What `buy` and `sell` share: trading with the book at once, and posting a live quote. Changing
//! a quote is here too.

use anyhow::{Context as _, bail, ensure};
use kestrel_market::api::{Fill, Order, Quote, RowKind, Side, Traded};
use kestrel_wallet::Asset;
use kestrel_wallet::api::{Activity, Advice, Info, Preview, Requote, Units};
use kestrel_wallet::limits::OFFER_SECONDS;

use super::order::{Consent, show_placed, unit_price, unlocked, warnings};
use super::text;
use crate::cli::{Client, Context};

const USUAL_MINUTES: u32 = 10;

#[derive(clap::Args)]
#[command(group = clap::ArgGroup::new("QuoteOnly").args(["least", "least_fee_rate", "fee_budget"])
    .multiple(true).requires("live").conflicts_with("rest"))]
pub struct Live {
    /// Post a live quote, of which others may trade any part while this node is online and unlocked
    #[arg(long, conflicts_with = "row", requires = "price")]
    pub live: bool,
    /// Make it a limit order: trade what the book has within --for, and leave the rest in the book
    #[arg(long, conflicts_with_all = ["row", "any_row"], requires = "price")]
    pub rest: bool,
    /// List at this price even if the other side of the book has a better one
    #[arg(long)]
    pub allow_crossing: bool,
    #[command(flatten)]
    settings: Settings,
}

impl Live {
    pub fn seconds(&self) -> Option<u32> {
        self.settings.minutes.map(|minutes| minutes * 60)
    }
}

/// Which rows a trade at once may use.
pub struct Rows {
    pub row: Option<String>,
    pub any_row: bool,
    pub tolerance: Option<f64>,
}

/// A price, for the whole amount or for one token.
#[derive(clap::Args)]
#[group(id = "price", multiple = false)]
pub struct Price {
    /// Base coin for all of them, fees aside, such as 0.015
    #[arg(long = "for", value_name = "COIN")]
    total: Option<String>,
    /// Base coin for one KST, as the page, `kestrel price` and `kestrel offer list` show prices
    #[arg(long, value_name = "COIN")]
    each: Option<String>,
    #[arg(long = "price", hide = true, value_name = "COIN", value_parser = refuse_price)]
    price_flag: Option<String>,
}

impl Price {
    /// For all of `tokens`.
    fn of(&self, tokens: Units) -> anyhow::Result<Option<Units>> {
        let read = |text: &Option<String>| text.as_ref().map(|it| Units::parse(it, Asset::COIN));
        let each = read(&self.each).transpose()?.map(|it| Units(it.0.saturating_mul(tokens.0)));
        Ok(read(&self.total).transpose()?.or(each))
    }
}

/// Told only that the flag is unknown, a trader would give the price of one token to `--for`.
fn refuse_price(_: &str) -> Result<String, &'static str> {
    Err(
        "--price could mean one token or all of them; give --for with the base coin for the whole amount, or --each with that for one token",
    )
}

/// How a live quote trades.
#[derive(clap::Args)]
pub struct Settings {
    /// The smallest part to trade, in KST
    #[arg(long, value_name = "KST")]
    least: Option<String>,
    /// How long it is listed: up to a day if it is live, and otherwise up to a year [default: 10 for a live quote, a day for the live rest of a limit order, and otherwise until it is cancelled]
    #[arg(long, value_parser = clap::value_parser!(u32).range(1..=i64::from(OFFER_SECONDS.end() / 60)))]
    pub minutes: Option<u32>,
    /// The least that takers must pay, in base units for a virtual byte [default: half the providers' estimate]
    #[arg(long, value_name = "RATE", value_parser = kestrel_wallet::typed::fee_rate)]
    pub least_fee_rate: Option<f64>,
    /// The most base coin to spend on splitting the stock, so that many can trade in one block, and on cancelling refused swaps [default: what the preview shows]
    #[arg(long, value_name = "COIN")]
    fee_budget: Option<String>,
}

impl Settings {
    pub fn least(&self) -> anyhow::Result<Option<Units>> {
        Ok(self.least.as_ref().map(|least| Units::parse(least, Asset::TOKEN)).transpose()?)
    }

    pub fn fee_budget(&self) -> anyhow::Result<Option<Units>> {
        Ok(self.fee_budget.as_ref().map(|budget| Units::parse(budget, Asset::COIN)).transpose()?)
    }
}

#[derive(clap::Args)]
#[command(mut_arg("fee_rate", |arg| arg.hide(true).conflicts_with("id")))]
#[command(mut_arg("minutes", |arg| arg.help("How long the quote lasts from now on")))]
#[command(mut_arg("total", |arg| arg.required_unless_present("each")))]
pub struct Change {
    /// The quote's id in `kestrel history`
    id: u64,
    /// How many KST to trade from now on, whatever has been filled
    #[arg(allow_negative_numbers = true)]
    tokens: String,
    #[command(flatten)]
    price: Price,
    /// Change only the rate, to that of these amounts, and trade no more than is left
    #[arg(long)]
    rate_only: bool,
    /// List at this price even if the other side of the book has a better one
    #[arg(long)]
    allow_crossing: bool,
    #[command(flatten)]
    settings: Settings,
    #[command(flatten)]
    consent: Consent,
}

impl Change {
    pub fn run(self, context: &Context) -> anyhow::Result<()> {
        let Self { id, settings, consent, .. } = &self;
        let tokens = Units::parse(&self.tokens, Asset::TOKEN)?;
        let mut change = Requote {
            price: self.price.of(tokens)?.context("a change needs --for or --each")?,
            per: Some(tokens),
            tokens: Some(tokens).filter(|_| !self.rate_only),
            least: settings.least()?,
            seconds: settings.minutes.map(|minutes| minutes * 60),
            least_fee_rate: settings.least_fee_rate,
            fee_budget: settings.fee_budget()?,
            allow_crossing: self.allow_crossing,
            ..Requote::default()
        };
        let (client, path) = (context.client()?, format!("/v1/market/quotes/{id}/change"));
        let preview = consent.preview::<Preview>(
            &client,
            &path,
            &Requote { dry_run: true, ..change.clone() },
        );
        let describe = |preview: &Preview| describe_quote(preview, "");
        if consent.dry_run {
            return consent.show(context, &preview?, |preview| (describe(preview), preview.key));
        }
        let agreed = consent.review(preview, describe, |preview| &preview.advice)?;
        let key = agreed.as_ref().and_then(|preview| preview.key);
        change.fills = agreed.and_then(|preview| preview.fills);
        show_placed(context, &consent.order(&client, &path, key, &change)?, text::item);
        Ok(())
    }
}

/// A repeat posts nothing, and so passes.
pub fn require_unlocked(client: &Client, advice: Option<&Advice>) -> anyhow::Result<()> {
    if advice.is_some_and(|advice| advice.already_placed) {
        return Ok(());
    }
    let Info { locked, held, .. } = client.get("/v1/wallet", &[])?;
    if locked || held {
        bail!("a live quote needs the wallet to stay unlocked; run `kestrel wallet unlock` first");
    }
    Ok(())
}

fn describe_quote(preview: &Preview, lasting: &str) -> String {
    format!(
        "A live quote to {} up to {} for {}, or any part at {}{lasting}. Takers pay the fees.\n{}",
        if preview.tokens.0 > 0 { "buy" } else { "sell" },
        Units(preview.tokens.0.abs()).named(Asset::TOKEN),
        Units(preview.coin.0.abs()).named(Asset::COIN),
        unit_price(&preview.advice).unwrap_or_default(),
        warnings(&preview.advice),
    )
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
    pub side: Side,
    pub tokens: Units,
    pub price: Option<Units>,
}

impl Deal {
    pub fn new(side: Side, tokens: &str, price: &Price) -> anyhow::Result<Self> {
        let tokens = Units::parse(tokens, Asset::TOKEN)?;
        Ok(Self { side, tokens, price: price.of(tokens)? })
    }

    /// Without a price, the trader agrees to the one in the preview, and the order keeps to its bound.
    pub fn trade(
        self,
        Rows { row, any_row, tolerance }: Rows,
        consent: &Consent,
        context: &Context,
    ) -> anyhow::Result<()> {
        ensure!(
            self.price.is_some() || consent.dry_run || !consent.yes,
            "with --yes, name your limit with --for or --each; --dry-run shows what the book offers"
        );
        let (client, path) = (context.client()?, format!("/v1/market/{}", self.verb()));
        let mut order = Order {
            tokens: self.tokens,
            limit: self.price,
            row,
            tolerance,
            fee_rate: consent.fee_rate,
            dry_run: true,
            ..Order::default()
        };
        let preview = consent.preview::<Traded>(&client, &path, &order);
        // With --yes nobody reads the preview, and what is agreed is the limit.
        let keeps_to_preview = !consent.yes && !any_row;
        let describe = |preview: &Traded| {
            let bound = preview.bound.filter(|_| keeps_to_preview);
            self.describe(&Traded { bound, ..preview.clone() }, "Preview")
        };
        if consent.dry_run {
            return consent.show(context, &preview?, |preview| (describe(preview), preview.key));
        }
        let guarded = preview.as_ref().ok().filter(|_| consent.guards_price());
        order.far_limit = guarded.and_then(|preview| preview.far_limit);
        let mut key = None;
        if let Some(preview) = consent.review(preview, describe, |preview| &preview.advice)? {
            key = preview.key;
            (order.limit, order.max_fee) = (Some(preview.limit), preview.max_fee);
            order.fee_rate = Some(preview.fee_rate);
            order.agreed = if keeps_to_preview { preview.agreed } else { Vec::new() };
        }
        order.dry_run = false;
        let traded: Traded = unlocked(&client, || consent.order(&client, &path, key, &order))?;
        show_placed(context, &traded, |traded| self.describe(traded, "Signed"));
        ensure!(traded.tokens > Units(0), "no swap went through");
        Ok(())
    }

    pub fn quote(self, live: Live, consent: &Consent, context: &Context) -> anyhow::Result<()> {
        let price = self.price.context("a live quote needs --for")?;
        ensure!(
            consent.fee_rate.is_none(),
            "takers pay a live quote's fees, so --live takes no --fee-rate"
        );
        let minutes = live.settings.minutes.unwrap_or(USUAL_MINUTES);
        let mut quote = Quote {
            least: live.settings.least()?,
            seconds: Some(minutes * 60),
            least_fee_rate: live.settings.least_fee_rate,
            fee_budget: live.settings.fee_budget()?,
            allow_crossing: live.allow_crossing,
            ..Quote::new(self.side, self.tokens, price)
        };
        let describe =
            |preview: &Preview| describe_quote(preview, &format!(", for {minutes} minutes"));
        let (client, path) = (context.client()?, "/v1/market/quotes");
        let preview =
            consent.preview::<Preview>(&client, path, &Quote { dry_run: true, ..quote.clone() });
        if consent.dry_run {
            let preview = preview?;
            quote.fee_budget = preview.fee_budget;
            let shown = QuotePreview { quote: &quote, advice: &preview.advice };
            return consent.show(context, &shown, |_| (describe(&preview), preview.key));
        }
        require_unlocked(&client, preview.as_ref().ok().map(|it| &it.advice))?;
        let mut key = None;
        if let Some(preview) = consent.review(preview, describe, |preview| &preview.advice)? {
            key = preview.key;
            quote.fee_budget = preview.fee_budget;
        }
        let item: Activity = consent.order(&client, path, key, &quote)?;
        show_placed(context, &item, text::item);
        Ok(())
    }

    pub fn verb(&self) -> &'static str {
        if self.side == Side::Buy { "buy" } else { "sell" }
    }

    fn describe(&self, traded: &Traded, title: &str) -> String {
        let tokens = |units: Units| units.named(Asset::TOKEN);
        let coin = |units: Option<Units>| {
            units.map_or("an unknown amount".into(), |units| units.named(Asset::COIN))
        };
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
            (
                if self.side == Side::Buy { "at most" } else { "at least" },
                (traded.bound.filter(|bound| Some(*bound) != traded.price))
                    .map(|bound| format!("{}, if prices move meanwhile", coin(Some(bound)))),
            ),
            ("price", unit_price(&traded.advice)),
            ("fees", Some(fees)),
            (
                "limit",
                self.price
                    .map(|it| format!("{} for {}, pro rata", coin(Some(it)), tokens(self.tokens))),
            ),
        ];
        let skipped = traded.skipped.iter().map(|cause| ("skipped", Some(cause.clone())));
        let lines =
            text::table(totals.into_iter().chain(traded.fills.iter().map(fill)).chain(skipped));
        format!("{title}, at {}\n{lines}{}", text::block(traded.block), warnings(&traded.advice))
    }
}
