//! `kestrel offer list`: the book.

use kestrel_market::api::{Book, Row, RowKind};
use kestrel_market::coins_each;
use kestrel_wallet::Asset;

use super::text;
use crate::cli::Context;

#[derive(clap::Args)]
pub struct Args {
    /// Rows of each side to show
    #[arg(long, default_value_t = 20, value_parser = clap::value_parser!(u32).range(1..=1000))]
    limit: u32,
    /// Rows of each side to pass over
    #[arg(long, default_value_t = 0)]
    offset: u32,
    /// Show each row's id, for `buy --row` and `sell --now --row`
    #[arg(long)]
    ids: bool,
    /// Show each standing offer's text, for `offer take`
    #[arg(long)]
    texts: bool,
}

pub fn run(args: &Args, context: &Context) -> anyhow::Result<()> {
    let (limit, offset) = (args.limit.to_string(), args.offset.to_string());
    let book: Book =
        context.client()?.get("/v1/market/book", &[("limit", &limit), ("offset", &offset)])?;
    context.show(&book, |book| {
        let notes = [
            (!book.synced, "The node is not synced, so this may be out of date.\n"),
            (!book.complete, "The node is still fetching the book from its peers.\n"),
        ];
        let notes: String =
            notes.iter().filter(|(applies, _)| *applies).map(|(_, note)| *note).collect();
        format!(
            "The book at {}\n{notes}{}{}",
            text::block(book.block),
            side("Selling", &book.asks, book.ask_count, args),
            side("Buying", &book.bids, book.bid_count, args),
        )
    })
}

fn side(title: &str, rows: &[Row], count: usize, args: &Args) -> String {
    if rows.is_empty() {
        return format!("\n{title}: {}\n", if count == 0 { "nobody" } else { "no more rows" });
    }
    let line = |each: &str, tokens: &str, price: &str, how: &str| {
        format!("  {each:>16} {tokens:>18} {price:>16}  {how}\n")
    };
    let row = |row: &Row| {
        let how = match row.kind {
            RowKind::Standing => "whole lot".into(),
            RowKind::Live => format!("live, any part from {}", row.least.decimal(Asset::TOKEN)),
        };
        let id = if args.ids { format!("  {}", row.id) } else { String::new() };
        let rate =
            row.least_fee_rate.map_or(String::new(), |rate| format!(", fee rate {rate} or more"));
        let how = format!("{how}{rate}{}{id}", if row.own { " (yours)" } else { "" });
        line(
            &coins_each(row.unit_price),
            &row.tokens.decimal(Asset::TOKEN),
            &row.price.decimal(Asset::COIN),
            &how,
        ) + &row
            .offer
            .as_ref()
            .filter(|_| args.texts)
            .map_or(String::new(), |text| format!("    {text}\n"))
    };
    let rows: Vec<_> = rows.iter().map(row).collect();
    format!(
        "\n{title}, best first ({} of {count})\n{}{}",
        rows.len(),
        line("coin each", "KST", "coin in all", "how"),
        rows.concat()
    )
}
