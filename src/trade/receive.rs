//! `kestrel receive`: addresses to be paid at.

use kestrel_wallet::api::{Addresses, Receive};

use crate::cli::Context;

#[derive(clap::Args)]
pub struct Args {
    /// Give new addresses even if the last ones are still unpaid
    #[arg(long)]
    fresh: bool,
}

pub fn run(Args { fresh }: Args, context: &Context) -> anyhow::Result<()> {
    let addresses: Addresses = context.client()?.post("/v1/wallet/receive", &Receive { fresh })?;
    context.show(&addresses, |to| {
        format!("KST        {}\nbase coin  {}", to.token_address, to.coin_address)
    })
}
