//! `kestrel receive`: addresses to be paid at.

use clap::builder::{PossibleValuesParser, TypedValueParser};
use kestrel_wallet::api::{AddressKind, Addresses, Receive};

use crate::cli::Context;

#[derive(clap::Args)]
pub struct Args {
    /// Give new addresses even if the last ones are still unpaid
    #[arg(long)]
    fresh: bool,
    /// Renew only this address, so that the other kind is not used up
    #[arg(long, requires = "fresh", ignore_case = true, value_parser = kind_parser())]
    only: Option<AddressKind>,
    /// Label the new addresses, for example with the payer's name
    #[arg(long, requires = "fresh", value_name = "TEXT")]
    label: Option<String>,
    /// Also give addresses that a restored wallet withholds, since no earlier invoice is still open
    #[arg(long, requires = "fresh")]
    reclaim: bool,
}

fn kind_parser() -> impl TypedValueParser<Value = AddressKind> {
    let names = [clap::builder::PossibleValue::new("token").alias("kst"), "coin".into()];
    PossibleValuesParser::new(names).map(|name| match name.eq_ignore_ascii_case("coin") {
        true => AddressKind::Coin,
        false => AddressKind::Token,
    })
}

pub fn run(Args { fresh, only, label, reclaim }: Args, context: &Context) -> anyhow::Result<()> {
    let request = Receive { fresh, only, label, reclaim };
    let addresses: Addresses = context.client()?.post("/v1/wallet/receive", &request)?;
    context.show(&addresses, |to| {
        let lines = [("KST      ", &to.token_address), ("base coin", &to.coin_address)];
        let lines = lines.iter().filter(|(_, address)| !address.is_empty());
        let mut text =
            Vec::from_iter(lines.map(|(kind, address)| format!("{kind}  {address}"))).join("\n");
        let kinds = [(AddressKind::Token, to.token_reused), (AddressKind::Coin, to.coin_reused)];
        for (kind, _) in kinds.into_iter().filter(|&(_, is_reused)| is_reused) {
            text += &format!(
                "\nThe wallet has used all its {} addresses, so this one has been paid before.",
                kind.name()
            );
        }
        text
    })
}
