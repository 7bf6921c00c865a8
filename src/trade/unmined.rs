//! `kestrel unmined`: a payment that no block has yet.

use kestrel_wallet::api::Unmined;

use super::text;
use crate::cli::Context;

#[derive(clap::Args)]
pub struct Args {
    /// The transaction's id, from its payer
    txid: String,
}

pub fn run(Args { txid }: Args, context: &Context) -> anyhow::Result<()> {
    context.show(&context.client()?.get("/v1/wallet/unmined", &[("txid", &txid)])?, describe)
}

fn describe(Unmined { unverified, warning, answered, held_by, item, .. }: &Unmined) -> String {
    let holders =
        format!("Providers that say they have it: {held_by} of the {answered} that answered.");
    match (item, unverified.as_deref()) {
        (Some(id), _) => {
            format!("The history already has this transaction. See `kestrel history {id}`.")
        }
        (_, None) if *held_by == 0 => holders,
        (_, None) => {
            format!("No provider can show what it pays, as with a payment out of MWEB.\n{holders}")
        }
        (_, Some([])) => format!("It pays nothing to this wallet.\n{holders}"),
        (_, Some(claims)) => {
            let claims = text::table(claims.iter().map(|it| ("claims", Some(text::deposit(it)))));
            format!("{warning}\n{claims}{holders}")
        }
    }
}
