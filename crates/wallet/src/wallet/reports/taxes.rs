//! The CSV for tax tools: what was sent, received and paid in fees, by the times of the blocks.

use jiff::civil::Date;
use jiff::tz::Offset;
use serde::Serialize;

use super::export::{as_text, write_csv};
use crate::api::{Activity, State, TaxPeriod, Units};
use crate::base::{Asset, Error, Ledger, Result};
use crate::wallet::{Report, Wallet};

#[rustfmt::skip]
const COLUMNS: [&str; 10] = [
    "Date", "Sent Amount", "Sent Currency", "Received Amount", "Received Currency", "Fee Amount",
    "Fee Currency", "Tag", "Description", "TxHash",
];

/// An amount and its currency. Both are empty for none.
type Sum = (String, &'static str);

/// Its fields are the [`COLUMNS`].
#[derive(Default, Serialize)]
struct Row {
    date: String,
    sent: Sum,
    received: Sum,
    fee: Sum,
    tag: &'static str,
    description: String,
    txid: String,
}

fn day(text: &Option<String>, default: Date) -> Result<Date> {
    let Some(text) = text.as_deref().map(str::trim) else { return Ok(default) };
    // A shorter year could as well be the day.
    let has_year = text.bytes().take_while(u8::is_ascii_digit).count() == 4;
    let day = Date::strptime("%Y-%m-%d", text).ok().filter(|_| has_year);
    day.ok_or_else(|| Error::BadRequest("a day is written as in 2026-12-31".into()))
}

/// The last day that no block above `height` can be dated on. Each is later than the median of the eleven before it.
fn last_day_before(ledger: &dyn Ledger, height: u32) -> Option<Date> {
    let headers = (height.saturating_sub(10)..=height).filter_map(|it| ledger.header(it));
    let time = jiff::Timestamp::from_second(headers.map(|it| it.time).min()?.into()).ok()?;
    Offset::UTC.to_datetime(time).date().yesterday().ok()
}

impl TaxPeriod {
    /// The mined transactions of those days, oldest first. It is refused as the other CSV is, and also
    /// where that would stop within those days, since it has no place to say so.
    pub fn csv(&self, wallet: &Wallet, ledger: &dyn Ledger) -> Result<String> {
        let (report, days) =
            (wallet.report(), day(&self.from, Date::MIN)?..=day(&self.to, Date::MAX)?);
        if days.is_empty() {
            return Err(Error::BadRequest("the period ends before it begins".into()));
        }
        (ledger.is_synced() && report.is_at(ledger)).then_some(()).ok_or(Error::Unsynced)?;
        if let Some(end) = report.export_end()? {
            let last = last_day_before(ledger, end).ok_or(Error::Rescanning(end))?;
            if *days.end() > last {
                return Err(Error::WrongState(format!(
                    "the history is sure only up to block {end}, since some providers have not vouched \
                     for later ones; `--to {last}` exports the days before it"
                )));
            }
        }
        let mut rows = Vec::new();
        for item in wallet.items(1..=report.activities.last_id())? {
            let deal = item.txid.filter(|_| matches!(item.state, State::Confirmed | State::Final));
            let own = Vec::from_iter(report.activities.get(item.id)?.txs.iter().map(|it| it.0));
            // An offer's sale is its buyer's transaction.
            for txid in own.iter().copied().chain(deal.filter(|deal| !own.contains(deal))) {
                let known = &report.graph.txs[&txid];
                let Some(block) = known.block else { continue };
                let time = jiff::Timestamp::from_second(report.graph.blocks[&block].time.into());
                let time = Offset::UTC.to_datetime(time.expect("a block's time has 32 bits"));
                if days.contains(&time.date()) {
                    // An unknown fee is part of the coin.
                    let fee = report.fee(known).filter(|_| own.contains(&txid)).unwrap_or(0);
                    let date = time.strftime("%Y-%m-%d %H:%M:%S UTC").to_string();
                    let row =
                        |part| (block, Row { date: date.clone(), txid: txid.to_string(), ..part });
                    rows.extend(
                        self.parts(&report, (&item, deal == Some(txid)), fee)?.into_iter().map(row),
                    );
                }
            }
        }
        rows.sort_by_key(|(block, _)| block.height);
        Ok(write_csv(&COLUMNS, &Vec::from_iter(rows.into_iter().map(|(_, row)| row))))
    }

    /// A row has at most one amount in each direction. A transaction that is not its item's deal only costs a fee.
    fn parts(
        &self,
        report: &Report,
        (item, is_deal): (&Activity, bool),
        fee: i128,
    ) -> Result<Vec<Row>> {
        let sum = |units: i128, asset: Asset| match units {
            ..=0 => Sum::default(),
            _ if asset == Asset::TOKEN => (Units(units).decimal(asset), "KST"),
            _ => (Units(units).decimal(asset), report.network.coin_symbol()),
        };
        let unknown = |what: &str| Error::WrongState(format!("item {} {what}", item.id));
        let mut description = format!("{} (item {})", item.kind, item.id);
        let (tokens, coin) = match (item.tokens, item.claimed_tokens, item.coin) {
            _ if !is_deal => (0, 0),
            (Some(tokens), _, Some(coin)) => (tokens.0, coin.0),
            (None, Some(claim), Some(coin)) if self.claims => {
                description += ", whose KST is claimed and not proved";
                (claim.0, coin.0)
            }
            (None, Some(_), Some(_)) => {
                return Err(unknown(
                    "has an amount of KST that can't be proved; `--claims` takes what its transaction claims",
                ));
            }
            _ => return Err(unknown("has an unknown amount; export the days before and after it")),
        };
        description.extend(item.caption().map(|label| as_text(&format!(": {label}"))));
        let fee = sum(fee, Asset::COIN);
        let [sent, received] = [-1, 1].map(|sign| {
            let sums = [sum(sign * tokens, Asset::TOKEN), sum(sign * coin, Asset::COIN)];
            Vec::from_iter(sums.into_iter().filter(|it| !it.0.is_empty()))
        });
        if sent.is_empty() && received.is_empty() {
            // Tax tools take no row that has only a fee.
            let cost = Row { sent: fee, tag: "cost", description, ..Row::default() };
            return Ok(Vec::from_iter(Some(cost).filter(|it| !it.sent.0.is_empty())));
        }
        let nth = |sums: &[Sum], at: usize| sums.get(at).cloned().unwrap_or_default();
        let fees = [fee];
        let row = |at| Row {
            sent: nth(&sent, at),
            received: nth(&received, at),
            fee: nth(&fees, at),
            description: description.clone(),
            ..Row::default()
        };
        Ok((0..sent.len().max(received.len())).map(row).collect())
    }
}
