//! `kestrel sell`: a standing offer.

use kestrel_wallet::Asset;
use kestrel_wallet::api::{Sell, Units};

use super::order::Consent;
use crate::cli::Context;

#[derive(clap::Args)]
pub struct Args {
    /// How many KST to offer, as one lot
    #[arg(allow_negative_numbers = true)]
    tokens: String,
    /// Base coin for the whole lot, such as 0.015
    #[arg(long = "for", alias = "price", value_name = "COIN")]
    price: String,
    #[command(flatten)]
    consent: Consent,
}

pub fn run(args: Args, context: &Context) -> anyhow::Result<()> {
    let (tokens, price) =
        (Units::parse(&args.tokens, Asset::TOKEN)?, Units::parse(&args.price, Asset::COIN)?);
    args.consent.place(context, "/v1/wallet/sell", |fee_rate, dry_run| Sell {
        tokens,
        price,
        fee_rate,
        dry_run,
    })
}
