//! `kestrel pair`: gives a phone a scoped token of its own, by way of a QR code.

use kestrel_node::api::{Grant, Pairing, Scope};

use crate::access::Terms;
use crate::cli::Context;
use crate::trade::link::draw;

#[derive(clap::Args)]
pub struct Args {
    /// Your name for the device, by which `kestrel access revoke` ends its token
    name: String,
    #[command(subcommand)]
    more: Option<More>,
}

#[derive(clap::Subcommand)]
enum More {
    /// Let it trade within two prices. Without this it can only read
    Trade(Terms),
}

pub fn run(Args { name, more }: Args, context: &Context) -> anyhow::Result<()> {
    let (scope, bounds, can) = match more {
        None => (Scope::Read, None, "read"),
        Some(More::Trade(terms)) => (Scope::Trade, Some(terms.into()), "read and trade"),
    };
    let grant = Grant { name, scope, bounds };
    let pairing: Pairing = context.client()?.post("/v1/tokens/pair", &grant)?;
    context.show(&pairing, |Pairing { link, qr, fingerprint, seconds }| {
        format!(
            "{}{link}\n\n\
             Scan this within {} minutes. The first device that opens it can {can}, so show it to no other.\n\
             If the browser warns of the certificate, view that, and go on only if its SHA-256 fingerprint is\n\n  \
             {fingerprint}\n\n\
             `kestrel access revoke {}` ends the pairing.",
            draw(qr),
            seconds / 60,
            grant.name
        )
    })
}
