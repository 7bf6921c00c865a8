//! `kestrel reattach`: recovers tokens whose output was spent as plain coin.

use kestrel_wallet::api::Options;

pub use super::order::Consent as Args;
use crate::cli::Context;

pub fn run(consent: Args, context: &Context) -> anyhow::Result<()> {
    consent.place(context, "/v1/wallet/reattach", |fee_rate, dry_run| Options { fee_rate, dry_run })
}
