//! `kestrel offer ladder`: many live quotes in one step.

use kestrel_market::api::Side;
use kestrel_market::coins_each;
use kestrel_wallet::Asset;
use kestrel_wallet::api::{Ladder, Preview, Rung, Rungs, Units};

use super::market::Settings;
use super::order::{Consent, show_placed, warnings};
use super::text;
use crate::cli::Context;

const PATH: &str = "/v1/market/quotes/ladder";

#[derive(clap::Args)]
#[command(mut_arg("fee_rate", |arg| arg.hide(true).conflicts_with("rungs")))]
#[command(mut_arg("minutes", |arg| arg.help("How long the quotes last from now on, up to a day [default: 10]")))]
#[command(group(clap::ArgGroup::new("rungs").args(["sell", "buy", "clear"]).required(true).multiple(true)))]
pub struct Args {
    /// An ask: how many KST, and the base coin for all of them. Repeat it for each one
    #[arg(long, num_args = 2, value_names = ["KST", "COIN"])]
    sell: Vec<String>,
    /// A bid, in the same form
    #[arg(long, num_args = 2, value_names = ["KST", "COIN"])]
    buy: Vec<String>,
    /// End the ladder, and leave the wallet's other quotes
    #[arg(long, conflicts_with_all = ["sell", "buy"])]
    clear: bool,
    #[command(flatten)]
    settings: Settings,
    /// List at these prices even if the other side of the book has a better one
    #[arg(long)]
    allow_crossing: bool,
    #[command(flatten)]
    consent: Consent,
}

impl Args {
    pub fn run(self, context: &Context) -> anyhow::Result<()> {
        let (mut ladder, consent, client) = (self.ladder()?, &self.consent, context.client()?);
        let preview =
            consent.preview::<Preview>(&client, PATH, &Ladder { dry_run: true, ..ladder.clone() });
        let describe = |preview: &Preview| describe(&ladder.quotes) + &warnings(&preview.advice);
        if consent.dry_run {
            return consent.show(context, &preview?, |preview| (describe(preview), preview.key));
        }
        let agreed = consent.review(preview, describe, |preview| &preview.advice)?;
        let key = agreed.as_ref().and_then(|preview| preview.key);
        // With --yes nobody has read the preview, and a fill must not leave the old prices standing.
        ladder.fills = agreed.and_then(|preview| preview.fills).filter(|_| !consent.yes);
        show_placed(context, &consent.order(&client, PATH, key, &ladder)?, |Rungs { items }| {
            match items.is_empty() {
                true => "The wallet has no ladder now.".into(),
                false => items.iter().map(text::item).collect(),
            }
        });
        Ok(())
    }

    fn ladder(&self) -> anyhow::Result<Ladder> {
        let (mut quotes, settings) = (Vec::new(), &self.settings);
        for (side, words) in [(Side::Sell, &self.sell), (Side::Buy, &self.buy)] {
            for [tokens, price] in words.as_chunks().0 {
                let (tokens, price) =
                    (Units::parse(tokens, Asset::TOKEN)?, Units::parse(price, Asset::COIN)?);
                quotes.push(Rung { side, tokens, price, least: settings.least()? });
            }
        }
        Ok(Ladder {
            quotes,
            seconds: settings.minutes.map(|minutes| minutes * 60),
            least_fee_rate: settings.least_fee_rate,
            fee_budget: settings.fee_budget()?,
            allow_crossing: self.allow_crossing,
            ..Ladder::default()
        })
    }
}

fn describe(rungs: &[Rung]) -> String {
    let line = |rung: &Rung| {
        format!(
            "  {} {} for {}, at {} coin per KST\n",
            if rung.side == Side::Buy { "buy " } else { "sell" },
            rung.tokens.named(Asset::TOKEN),
            rung.price.named(Asset::COIN),
            coins_each(rung.price.0 as f64 / rung.tokens.0 as f64),
        )
    };
    match rungs.is_empty() {
        true => "This ends the wallet's ladder.\n".into(),
        false => {
            "These live quotes replace the wallet's ladder, whatever that has traded:\n".to_owned()
                + &String::from_iter(rungs.iter().map(line))
        }
    }
}
