//! `kestrel buy`: from the book at once, by a live quote, or by a limit order that does both.

use kestrel_wallet::Side;

use super::market::{Deal, Live, Price, Rows};
use super::order::Consent;
use crate::cli::Context;

#[derive(clap::Args)]
#[command(group = clap::ArgGroup::new("Listed").args(["live", "rest"]).multiple(true))]
#[command(mut_arg("minutes", |arg| arg.requires("Listed")))]
#[command(mut_arg("total", |arg| arg.help("The most base coin to pay for all of them, fees aside [default: what the preview shows]")))]
pub struct Args {
    /// How many KST to buy, at most
    #[arg(allow_negative_numbers = true)]
    tokens: String,
    #[command(flatten)]
    price: Price,
    /// Buy only from this row of `kestrel offer list --ids`
    #[arg(long, value_name = "ID")]
    row: Option<String>,
    /// If others get the previewed rows first, go on with any row within --for. --yes does so too
    #[arg(long, requires = "price", conflicts_with_all = ["row", "live"])]
    any_row: bool,
    /// By how many percent prices may worsen between the preview and the order [default: 0.5]
    #[arg(long, value_name = "PERCENT", conflicts_with_all = ["any_row", "live", "rest"])]
    tolerance: Option<f64>,
    #[command(flatten)]
    live: Live,
    #[command(flatten)]
    consent: Consent,
}

pub fn run(args: Args, context: &Context) -> anyhow::Result<()> {
    let deal = Deal::new(Side::Buy, &args.tokens, &args.price)?;
    if args.live.rest {
        return super::limit::run(deal, args.live, None, &args.consent, context);
    }
    let rows = Rows { row: args.row, any_row: args.any_row, tolerance: args.tolerance };
    match args.live.live {
        true => deal.quote(args.live, &args.consent, context),
        false => deal.trade(rows, &args.consent, context),
    }
}
