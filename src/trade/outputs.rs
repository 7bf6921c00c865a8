//! `kestrel outputs`: lists, splits and merges the wallet's outputs.

use bitcoin::OutPoint;
use kestrel_wallet::Asset;
use kestrel_wallet::api::{Holding, Merge, Options, Output, Outputs, Split};

use super::order::Consent;
use super::text;
use crate::cli::Context;

#[derive(clap::Args)]
pub struct Args {
    /// Without one, the outputs are listed
    #[command(subcommand)]
    command: Option<Command>,
}

#[derive(clap::Subcommand)]
enum Command {
    /// Show every output, with its tokens and base coin
    List,
    /// Divide an output of KST into nearly equal parts
    Split {
        /// How many outputs to make
        parts: u32,
        /// The output to divide [default: the largest]
        #[arg(value_parser = outpoint)]
        output: Option<OutPoint>,
        /// Divide base coin instead
        #[arg(long)]
        coin: bool,
        #[command(flatten)]
        consent: Consent,
    },
    /// Join outputs of KST into one
    Merge {
        /// The outputs to join [default: all that can be spent]
        #[arg(value_parser = outpoint)]
        outputs: Vec<OutPoint>,
        /// Join base coin instead
        #[arg(long)]
        coin: bool,
        #[command(flatten)]
        consent: Consent,
    },
}

fn outpoint(text: &str) -> Result<OutPoint, &'static str> {
    let parsed = kestrel_ledger::unpaste(text).parse();
    parsed.map_err(|_| "an output is written TXID:INDEX, as `kestrel outputs` lists it")
}

pub fn run(Args { command }: Args, context: &Context) -> anyhow::Result<()> {
    let asset = |coin| if coin { Holding::Coin } else { Holding::Tokens };
    match command.unwrap_or(Command::List) {
        Command::List => context.show(&context.client()?.get("/v1/wallet/outputs", &[])?, describe),
        Command::Split { parts, output, coin, consent } => {
            let body = |Options { fee_rate, dry_run, agreed }| Split {
                asset: asset(coin),
                parts,
                output,
                fee_rate,
                dry_run,
                agreed,
            };
            consent.place(context, "/v1/wallet/outputs/split", body)
        }
        Command::Merge { outputs, coin, consent } => {
            let body = |Options { fee_rate, dry_run, agreed }| Merge {
                asset: asset(coin),
                outputs: outputs.clone(),
                fee_rate,
                dry_run,
                agreed,
            };
            consent.place(context, "/v1/wallet/outputs/merge", body)
        }
    }
}

fn describe(Outputs { block, outputs, incomplete }: &Outputs) -> String {
    let row = |[output, tokens, coin, state, address]: [&str; 5]| {
        format!("{output:<68}  {tokens:>14}  {coin:>14}  {state:<22}  {address}\n")
    };
    let line = |Output { outpoint, address, label, tokens, coin, confirmed, state }: &Output| {
        let state = format!("{state}{}", if *confirmed { "" } else { ", unconfirmed" });
        row([
            &outpoint.to_string(),
            &tokens.decimal(Asset::TOKEN),
            &coin.decimal(Asset::COIN),
            &state,
            &text::labelled(address, label),
        ])
    };
    let lines: String = outputs.iter().map(line).collect();
    let doubt = incomplete.as_ref().map(|why| format!("\nThis list may be wrong. {why}"));
    let (head, doubt) =
        (row(["output", "KST", "coin", "state", "address"]), doubt.unwrap_or_default());
    format!("{head}{lines}at {}{doubt}", text::block(*block))
}
