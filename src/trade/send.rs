//! `kestrel send` and `send-many`: payments of tokens or base coin.

use std::path::PathBuf;

use anyhow::ensure;
use kestrel_wallet::api::{Options, Send, SendMany, Units};

use super::order::Consent;
use super::{link, secret};
use crate::cli::{Context, parse};

#[derive(clap::Args)]
pub struct Args {
    /// A token address (kst1...) is paid in KST, and a base-coin address in base coin. It may be a payment link
    address: String,
    /// Whole tokens or coins, such as 250 or 0.015, or `all` [default: the link's amount]
    #[arg(allow_negative_numbers = true)]
    amount: Option<String>,
    #[command(flatten)]
    consent: Consent,
}

pub fn run(Args { address, amount, consent }: Args, context: &Context) -> anyhow::Result<()> {
    ensure!(
        address.contains(char::is_alphabetic) && !address.trim().eq_ignore_ascii_case("all"),
        "the address comes first, and then the amount"
    );
    let link = link::read(&context.client()?, &address)?;
    ensure!(amount.is_some() || link.amount.is_some(), "give the amount after the address");
    let all = amount.as_ref().is_some_and(|amount| amount.trim().eq_ignore_ascii_case("all"));
    let amount = amount.filter(|_| !all).map(|amount| Units::parse(&amount, link.asset.asset()));
    let amount = amount.transpose()?;
    eprint!("{}", link::claims(&link));
    consent.place(context, "/v1/wallet/send", |Options { fee_rate, dry_run, agreed }| Send {
        to: address.clone(),
        amount,
        all,
        fee_rate,
        dry_run,
        agreed,
    })
}

#[derive(clap::Args)]
pub struct Many {
    /// A file with an address and an amount on each line, such as a CSV, or - for standard input
    #[arg(value_parser = parse::path())]
    file: PathBuf,
    #[command(flatten)]
    consent: Consent,
}

pub fn many(Many { file, consent }: Many, context: &Context) -> anyhow::Result<()> {
    // Addresses and amounts are ASCII, so a spreadsheet's code page can spoil only headings and notes.
    let list = kestrel_os::text::decode_lossy(&secret::read_bytes(&file)?).into_owned();
    consent.place(context, "/v1/wallet/send-many", |Options { fee_rate, dry_run, agreed }| {
        SendMany { payees: None, list: Some(list.to_string()), fee_rate, dry_run, agreed }
    })
}
