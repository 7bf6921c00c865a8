//! `kestrel history`, and `bump` and `cancel`, which amend its items.

use kestrel_wallet::Asset;
use kestrel_wallet::api::History;

use super::order::Consent;
use super::text;
use crate::cli::{self, Context};

#[derive(clap::Args)]
pub struct Args {
    /// Show one item in full, with an offer's text
    #[arg(conflicts_with_all = ["csv", "open", "limit", "before"])]
    id: Option<u64>,
    /// Print the whole history as CSV
    #[arg(long, conflicts_with_all = ["open", "limit", "before", "json"])]
    csv: bool,
    /// Print what was sent, received and paid in fees, as CSV for tax tools
    #[arg(long, conflicts_with_all = ["id", "csv", "open", "parts", "limit", "before", "json"])]
    tax: bool,
    /// The first day of that, such as 2026-01-01, in UTC
    #[arg(long, value_name = "DAY", requires = "tax", conflicts_with_all = ["id", "csv"])]
    from: Option<String>,
    /// Its last day
    #[arg(long, value_name = "DAY", requires = "tax", conflicts_with_all = ["id", "csv"])]
    to: Option<String>,
    /// Take the claim where an amount of KST can't be proved, as after a restore
    #[arg(long, requires = "tax", conflicts_with_all = ["id", "csv"])]
    claims: bool,
    /// Only what is not yet final, conflicted or cancelled
    #[arg(long)]
    open: bool,
    /// Also list the swaps, lots and quotes of limit orders, as --json always does
    #[arg(long, conflicts_with_all = ["id", "csv"])]
    parts: bool,
    /// How many items, from the newest
    #[arg(long, default_value_t = 50, value_parser = clap::value_parser!(u32).range(1..))]
    limit: u32,
    /// Only items with lower ids
    #[arg(long, value_name = "ID")]
    before: Option<u64>,
}

pub fn run(args: Args, context: &Context) -> anyhow::Result<()> {
    let client = context.client()?;
    if args.csv {
        return cli::print(client.get_text("/v1/wallet/history.csv", &[])?.trim_end());
    }
    if args.tax {
        let claims = Some(args.claims.to_string());
        let query = [("from", &args.from), ("to", &args.to), ("claims", &claims)];
        let query =
            Vec::from_iter(query.into_iter().filter_map(|(name, it)| Some((name, it.as_deref()?))));
        return cli::print(client.get_text("/v1/wallet/tax.csv", &query)?.trim_end());
    }
    if let Some(id) = args.id {
        return context.show(&client.get(&format!("/v1/wallet/history/{id}"), &[])?, text::item);
    }
    let (open, limit, before) = (
        args.open.to_string(),
        args.limit.to_string(),
        args.before.unwrap_or(u64::MAX).to_string(),
    );
    let fold = (!args.parts && !context.json).to_string();
    let query = [("open", &*open), ("limit", &limit), ("before", &before), ("fold", &fold)];
    context.show(&client.get("/v1/wallet/history", &query)?, describe)
}

fn describe(history: &History) -> String {
    let History { block, incomplete_from, incomplete, unknown, items, next, .. } = history;
    let row = |[id, time, kind, tokens, coin, fee, state]: [&str; 7]| {
        format!("{id:>5}  {time:<20}  {kind:<8}  {tokens:>16}  {coin:>18}  {fee:>10}  {state}\n")
    };
    let mut lines = row(["id", "time", "kind", "tokens", "coin", "fee", "state"]);
    for item in items {
        let [tokens, coin, fee] = text::listed_figures(item);
        let (tokens, coin) =
            (text::tokens(tokens, item.claimed_tokens), text::change(coin, Asset::COIN));
        let fee = fee.map_or("?".into(), |fee| fee.decimal(Asset::COIN));
        lines += &row([
            &item.id.to_string(),
            &item.utc(),
            &text::kind(item),
            &tokens,
            &coin,
            &fee,
            &text::labelled(&text::state(item), &item.caption()),
        ]);
    }
    lines.extend(next.map(|id| format!("older items: --before {id}\n")));
    let partial = |(from, why)| format!("Items from block {from} on may be missing. {why}\n");
    lines.extend(incomplete_from.zip(incomplete.as_ref()).map(partial));
    lines.extend(unknown.iter().filter(|_| incomplete.is_none()).map(|why| format!("{why}\n")));
    lines.extend(block.map(|block| format!("as of {}", text::block(block))));
    lines
}

#[derive(clap::Args)]
pub struct Amend {
    /// The item's id in `kestrel history`
    id: u64,
    #[command(flatten)]
    consent: Consent,
}

impl Amend {
    /// `verb` is `bump` or `cancel`.
    pub fn run(self, verb: &str, context: &Context) -> anyhow::Result<()> {
        let path = format!("/v1/wallet/history/{}/{verb}", self.id);
        self.consent.place(context, &path, |options| options)
    }
}
