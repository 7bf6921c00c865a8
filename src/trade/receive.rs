//! `kestrel receive`: addresses to be paid at.

use clap::ArgGroup;
use clap::builder::{PossibleValuesParser, TypedValueParser};
use kestrel_wallet::api::{AddressKind, Addresses, Receive};

use crate::cli::Context;

#[derive(clap::Args)]
#[command(group = ArgGroup::new("payer").multiple(true))]
pub struct Args {
    /// Give addresses for one payer, which nobody has had or will get
    #[arg(long, group = "payer")]
    fresh: bool,
    /// Give the addresses at this index, from 1 to 499, for one payer
    #[arg(long, group = "payer")]
    index: Option<u32>,
    /// Give only this kind, so that the other is not used up
    #[arg(long, ignore_case = true, value_parser = kind_parser())]
    only: Option<AddressKind>,
    /// Label the payer's addresses, for example with a name
    #[arg(long, requires = "payer", value_name = "TEXT")]
    label: Option<String>,
    /// Tell a restored or copied wallet the first index that no other copy has given out
    #[arg(long, value_name = "INDEX")]
    resume_from: Option<u32>,
}

fn kind_parser() -> impl TypedValueParser<Value = AddressKind> {
    let names = [clap::builder::PossibleValue::new("token").alias("kst"), "coin".into()];
    PossibleValuesParser::new(names).map(|name| match name.eq_ignore_ascii_case("coin") {
        true => AddressKind::Coin,
        false => AddressKind::Token,
    })
}

pub fn run(args: Args, context: &Context) -> anyhow::Result<()> {
    let Args { fresh, index, only, label, resume_from } = args;
    let request = Receive { fresh, index, only, label, resume_from };
    let addresses: Addresses = context.client()?.post("/v1/wallet/receive", &request)?;
    context.show(&addresses, |to| {
        let kinds = [
            (AddressKind::Token, "KST      ", &to.token_address, to.token_index, to.token_reused),
            (AddressKind::Coin, "base coin", &to.coin_address, to.coin_index, to.coin_reused),
        ];
        let (mut lines, mut notes) = (Vec::new(), Vec::new());
        for (kind, heading, address, at, is_reused) in kinds {
            let (name, Some(at)) = (kind.name(), at) else { continue };
            lines.push(format!("{heading}  {address}"));
            if fresh && only.is_none_or(|only| only == kind) {
                notes.push(format!("The {name} address has index {at}."));
            }
            if is_reused {
                notes.push(format!("The {name} address has been paid before."));
            }
        }
        [lines, notes].concat().join("\n")
    })
}
