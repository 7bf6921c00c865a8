//! `kestrel lab faucet`

use std::net::SocketAddr;

use anyhow::Context as _;
use kestrel_basechain::{Client, Credentials};
use kestrel_ledger::Address;
use kestrel_traffic::Payment;
use serde_json::json;

use crate::cli::{Context, parse};

const TOKEN_UNITS: u64 = 10_000;
const COIN_SATS: u64 = 100_000_000;

#[derive(clap::Args)]
pub struct Args {
    /// A simulated full node on this machine
    #[arg(long, value_name = "IP:PORT", value_parser = parse::socket_address)]
    rpc: SocketAddr,
    /// Token addresses get KST, and base-coin addresses get base coin
    #[arg(required = true)]
    addresses: Vec<String>,
}

fn payment(text: &str) -> anyhow::Result<Payment> {
    if let Ok(coin) = text.trim().parse::<bitcoin::Address<_>>() {
        let script = coin.assume_checked().script_pubkey();
        return Ok(Payment { script, sats: COIN_SATS, tokens: 0 });
    }
    let address: Address = text.parse().with_context(|| format!("cannot pay {text:?}"))?;
    Ok(Payment { script: address.owner().script().into(), sats: 0, tokens: TOKEN_UNITS })
}

pub fn run(args: Args, context: &Context) -> anyhow::Result<()> {
    let payments: Vec<_> =
        args.addresses.iter().map(|text| payment(text)).collect::<Result<_, _>>()?;
    let txid = Client::new(args.rpc, &Credentials::default()).faucet(&payments)?;
    context.show(&json!({ "txid": txid }), |_| {
        format!("Paid in {txid}. It shows with the next block.")
    })
}
