//! `kestrel offer cancel-all`: signed cancellations that need no provider.

use kestrel_wallet::Asset;
use kestrel_wallet::api::{CancelOffers, Cancellations, Preview};

use super::order::{confirm, show_placed, unlocked, warnings};
use crate::cli::Context;

const PATH: &str = "/v1/wallet/cancellations";

#[derive(clap::Args)]
pub struct Args {
    /// Show the preview, and sign nothing
    #[arg(long)]
    dry_run: bool,
    /// Sign without asking
    #[arg(long, short)]
    yes: bool,
}

pub fn run(Args { dry_run, yes }: Args, context: &Context) -> anyhow::Result<()> {
    let client = context.client()?;
    let preview: Preview =
        client.post(PATH, &CancelOffers { dry_run: true, ..Default::default() })?;
    if dry_run {
        return context.show(&preview, describe);
    }
    let signed: Cancellations = if preview.fee.0 == 0 {
        eprint!("{}", warnings(&preview.advice));
        client.get(PATH, &[])?
    } else {
        confirm(&describe(&preview), yes)?;
        let order = CancelOffers { dry_run: false, agreed: preview.agreed };
        unlocked(&client, || client.post(PATH, &order))?
    };
    if !signed.cancellations.is_empty() {
        eprintln!("Give each line to any full node's `sendrawtransaction`, in this order.");
    }
    show_placed(context, &signed, lines);
    Ok(())
}

fn describe(preview: &Preview) -> String {
    format!(
        "{}The fees come to at most {}.\n",
        warnings(&preview.advice),
        preview.fee.named(Asset::COIN)
    )
}

fn lines(signed: &Cancellations) -> String {
    let all = signed.cancellations.iter().flat_map(|it| it.parents.iter().chain([&it.transaction]));
    let mut seen = std::collections::BTreeSet::new();
    all.filter(|line| seen.insert(*line)).map(|line| format!("{line}\n")).collect()
}
