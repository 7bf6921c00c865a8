//! `kestrel send`: a payment of tokens or base coin.

use anyhow::ensure;
use kestrel_ledger::unpaste;
use kestrel_wallet::Asset;
use kestrel_wallet::api::{Options, Send, Units};

use super::order::Consent;
use crate::cli::Context;

#[derive(clap::Args)]
pub struct Args {
    /// A token address (kst1...) is paid in KST, and a base-coin address in base coin
    address: String,
    /// Whole tokens or coins, such as 250 or 0.015, or `all`
    #[arg(allow_negative_numbers = true)]
    amount: String,
    #[command(flatten)]
    consent: Consent,
}

pub fn run(Args { address, amount, consent }: Args, context: &Context) -> anyhow::Result<()> {
    let tokens = unpaste(&address).to_lowercase().starts_with("kst1");
    ensure!(
        address.contains(char::is_alphabetic) && !address.trim().eq_ignore_ascii_case("all"),
        "the address comes first, and then the amount"
    );
    let all = amount.trim().eq_ignore_ascii_case("all");
    let amount = (!all)
        .then(|| Units::parse(&amount, if tokens { Asset::TOKEN } else { Asset::COIN }))
        .transpose()?;
    consent.place(context, "/v1/wallet/send", |Options { fee_rate, dry_run, agreed }| Send {
        to: address.clone(),
        amount,
        all,
        fee_rate,
        dry_run,
        agreed,
    })
}
