//! `kestrel sell`: by a standing offer, to the book at once, by a live quote, or by a limit order.

use kestrel_wallet::Side;
use kestrel_wallet::api::{Options, Sell};

use super::market::{Deal, Live, Price, Rows};
use super::order::Consent;
use crate::cli::Context;

#[derive(clap::Args)]
#[command(mut_arg("total", |arg| arg.required_unless_present_any(["now", "each"])))]
pub struct Args {
    /// How many KST to sell. Without --now, --live or --rest they are one lot, which sells while you are offline too
    #[arg(allow_negative_numbers = true)]
    tokens: String,
    #[command(flatten)]
    price: Price,
    /// Sell at once to the best bids, for no less than --for or what the preview shows
    #[arg(long, conflicts_with_all = ["live", "rest", "minutes"])]
    now: bool,
    /// Sell only to this row of `kestrel offer list --ids`
    #[arg(long, value_name = "ID", requires = "now")]
    row: Option<String>,
    /// If others get the previewed rows first, go on with any row within --for. --yes does so too
    #[arg(long, requires_all = ["price", "now"], conflicts_with_all = ["row", "live"])]
    any_row: bool,
    /// By how many percent prices may worsen between the preview and the order [default: 0.5]
    #[arg(long, value_name = "PERCENT", requires = "now", conflicts_with = "any_row")]
    tolerance: Option<f64>,
    /// How many standing lots all of a limit order would make, up to 8 [default: 4, or fewer for a small order]
    #[arg(long, value_name = "COUNT", requires = "rest", conflicts_with_all = ["live", "now"])]
    lots: Option<u32>,
    #[command(flatten)]
    live: Live,
    #[command(flatten)]
    consent: Consent,
}

pub fn run(args: Args, context: &Context) -> anyhow::Result<()> {
    let deal = Deal::new(Side::Sell, &args.tokens, &args.price)?;
    if args.live.rest {
        return super::limit::run(deal, args.live, args.lots, &args.consent, context);
    }
    let rows = Rows { row: args.row, any_row: args.any_row, tolerance: args.tolerance };
    match deal.price.filter(|_| !args.now) {
        None => deal.trade(rows, &args.consent, context),
        Some(_) if args.live.live => deal.quote(args.live, &args.consent, context),
        Some(price) => args.consent.trade(
            context,
            "/v1/wallet/sell",
            |Options { fee_rate, dry_run, agreed }| Sell {
                tokens: deal.tokens,
                price,
                seconds: args.live.seconds(),
                replaces: None,
                allow_crossing: args.live.allow_crossing,
                fee_rate,
                dry_run,
                agreed,
            },
        ),
    }
}
