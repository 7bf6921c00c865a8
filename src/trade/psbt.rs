//! `kestrel psbt`: a watch-only wallet's unsigned orders, and the files that carry them to a signer and back.

use std::path::Path;

use anyhow::Context as _;
use bitcoin::Psbt;
use bitcoin::hex::DisplayHex;
use kestrel_wallet::api::{Activity, SignedOrder, Texts, UnsignedOrder, UnsignedOrders};
use kestrel_wallet::{Asset, Error, read_psbts, utc};

use super::order::show_placed;
use super::{secret, text};
use crate::cli::Context;

#[derive(clap::Subcommand)]
pub enum Command {
    /// Show the orders that wait for their signatures
    List,
    /// Write an unsigned order's PSBTs to files in this folder
    Save {
        /// The order's number in `kestrel psbt list`
        number: u64,
    },
    /// Place an order with its signed PSBTs
    Submit {
        /// The files with all of one order's PSBTs, `-` for standard input, or the PSBTs themselves
        #[arg(required = true)]
        psbts: Vec<String>,
        /// Refuse them unless they are of this unsigned order
        #[arg(long, value_name = "NUMBER")]
        order: Option<u64>,
        /// List an offer even if the other side of the book now has a better price
        #[arg(long)]
        allow_crossing: bool,
    },
    /// Forget an unsigned order. A PSBT that is already signed stays valid until one of its coins is spent
    Discard {
        /// The order's number in `kestrel psbt list`
        number: u64,
    },
}

pub fn run(command: Command, context: &Context) -> anyhow::Result<()> {
    let client = context.client()?;
    let list = || client.get::<UnsignedOrders>("/v1/wallet/unsigned", &[]);
    match command {
        Command::List => context.show(&list()?, describe_all),
        Command::Save { number } => {
            let order = list()?.orders.into_iter().find(|order| order.unsigned == number);
            hand_out(&order.ok_or(Error::NoUnsignedOrder(number))?, context)
        }
        Command::Submit { psbts, order, allow_crossing } => {
            // A text that mail has broken into lines arrives as several arguments.
            let pasted = psbts.join("\n");
            let psbts = match read_psbts(&pasted) {
                Err(_) if !pasted.contains("cHNidP8") => psbts
                    .iter()
                    .map(|file| read(file.as_ref()))
                    .collect::<Result<Vec<_>, _>>()?
                    .concat(),
                read => read?,
            };
            let psbts = Texts::List(psbts.iter().map(Psbt::to_string).collect());
            let item: Activity = client
                .post("/v1/wallet/signed", &SignedOrder { psbts, unsigned: order, allow_crossing })
                .map_err(|error| super::order::with_doubt(error, "submit the same PSBTs again"))?;
            show_placed(context, &item, text::item);
            Ok(())
        }
        Command::Discard { number } => context.show(
            &client.post(&format!("/v1/wallet/unsigned/{number}/discard"), &())?,
            describe_all,
        ),
    }
}

/// The PSBTs in a file, which may be binary or any text.
pub(super) fn read(file: &Path) -> anyhow::Result<Vec<Psbt>> {
    let bytes = secret::read_bytes(file)?;
    let psbts = match bytes.starts_with(b"psbt\xff") {
        true => read_psbts(&bytes.to_lower_hex_string()),
        false => read_psbts(&kestrel_os::text::decode_lossy(&bytes)),
    };
    psbts.with_context(|| format!("cannot read {}", file.display()))
}

/// Writes PSBTs in base64, one to a line. It overwrites nothing, and takes a file that already has just these.
pub(super) fn write(file: &Path, psbts: &[Psbt]) -> anyhow::Result<()> {
    let text: String = psbts.iter().map(|psbt| format!("{psbt}\n")).collect();
    if !std::fs::read(file).is_ok_and(|present| present == text.as_bytes()) {
        kestrel_network::write_private(file, &text, false)?;
    }
    Ok(())
}

/// Shows an unsigned order. Its PSBTs are in the JSON, or else go to files.
pub(super) fn hand_out(order: &UnsignedOrder, context: &Context) -> anyhow::Result<()> {
    let (number, psbts) = (order.unsigned, read_psbts(&order.psbts.join("\n"))?);
    // The txid keeps the files of two wallets apart.
    let txid = psbts[0].unsigned_tx.compute_txid().to_string();
    let stems =
        Vec::from_iter((1..=psbts.len()).map(|part| format!("order-{number}-{txid:.6}-{part}")));
    for (stem, psbt) in stems.iter().zip(psbts).filter(|_| !context.json) {
        write(format!("{stem}.psbt").as_ref(), &[psbt]).with_context(|| {
            format!("the order waits, and `kestrel psbt save {number}` writes its files")
        })?;
    }
    let files = |ending| String::from_iter(stems.iter().map(|stem| format!(" {stem}{ending}")));
    context.show(order, |order| {
        format!(
            "{}Nothing is placed yet. Take the files to your signer, and bring the signed ones back:\n  kestrel signer sign --keys FILE{}\n  kestrel psbt submit{}",
            describe(order), files(".psbt"), files(".signed.psbt")
        )
    })
}

fn describe(order: &UnsignedOrder) -> String {
    let lines = text::table([
        ("ordered", Some(utc(order.time))),
        ("tokens", Some(text::change(Some(order.tokens), Asset::TOKEN))),
        ("coin", Some(text::change(Some(order.coin), Asset::COIN))),
        ("fee", Some(order.fee.named(Asset::COIN))),
        ("to", order.to.clone()),
        ("stale", order.stale.clone()),
    ]);
    let payees = text::payees(&order.payees);
    format!("unsigned order {}: {}\n{payees}{lines}", order.unsigned, order.title)
}

fn describe_all(UnsignedOrders { orders }: &UnsignedOrders) -> String {
    match orders.is_empty() {
        true => "No order waits for a signature.".into(),
        false => orders.iter().map(describe).collect(),
    }
}
