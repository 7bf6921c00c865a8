//! `kestrel reattach`: recovers tokens whose output was spent as plain coin.

pub use super::order::Consent as Args;
use crate::cli::Context;

pub fn run(consent: Args, context: &Context) -> anyhow::Result<()> {
    consent.place(context, "/v1/wallet/reattach", |options| options)
}
