//! The history as CSV.

use std::collections::BTreeSet;

use serde::Serialize;

use crate::api::{Activity, Payee, State, Uncounted, Units};
use crate::base::{Asset, Destination, Error, Ledger, Result, utc};
use crate::wallet::{Report, Wallet};

/// Programs read columns by their places too, so a new one goes at the end.
#[rustfmt::skip]
const COLUMNS: [&str; 20] = [
    "id", "time", "kind", "tokens", "coin", "fee", "status", "depth", "height", "block", "txid", "to",
    "purpose", "address", "label", "claimed_tokens", "part_of", "output_tokens", "output_coin",
    "payee_paid_by",
];

/// Its fields are the [`COLUMNS`]. Only the label is free text, and it can't be a spreadsheet formula.
#[derive(Default, Serialize)]
struct Row {
    id: Option<u64>,
    time: String,
    kind: String,
    tokens: Option<String>,
    coin: Option<String>,
    fee: Option<String>,
    status: String,
    depth: Option<u32>,
    height: Option<u32>,
    block: Option<String>,
    txid: Option<String>,
    to: Option<String>,
    purpose: Option<String>,
    address: String,
    label: Option<String>,
    claimed_tokens: Option<String>,
    part_of: Option<u64>,
    output_tokens: Option<String>,
    output_coin: Option<String>,
    payee_paid_by: Option<String>,
}

impl Row {
    fn of(item: &Activity, fee: Option<Units>) -> Self {
        let tokens = item.moved(item.tokens);
        Self {
            id: Some(item.id),
            time: item.utc(),
            kind: item.kind.to_string(),
            tokens: in_tokens(tokens),
            coin: in_coin(item.moved(item.coin)),
            fee: in_coin(fee),
            status: item.state.to_string(),
            depth: item.depth,
            height: item.block.map(|block| block.height),
            block: item.block.map(|block| block.hash.to_string()),
            txid: item.txid.map(|txid| txid.to_string()),
            to: item.to.clone(),
            purpose: item.purpose.map(|purpose| purpose.to_string()),
            address: Vec::from_iter(item.received.iter().map(|it| it.address.as_str())).join(" "),
            label: item.caption().as_deref().map(as_text),
            claimed_tokens: in_tokens(item.claimed_tokens.filter(|_| tokens.is_none())),
            part_of: item.part_of,
            payee_paid_by: item.payee_paid_by.map(|txid| txid.to_string()),
            ..Self::default()
        }
    }

    /// It adds nothing to the sum of any column.
    fn without_item(kind: &str) -> Self {
        let [tokens, coin, fee] = ["0"; 3].map(|zero| Some(zero.into()));
        Self { kind: kind.into(), tokens, coin, fee, ..Self::default() }
    }
}

fn in_tokens(units: Option<Units>) -> Option<String> {
    units.map(|units| units.decimal(Asset::TOKEN))
}

fn in_coin(units: Option<Units>) -> Option<String> {
    units.map(|units| units.decimal(Asset::COIN))
}

impl Wallet {
    /// A CSV has no place to say that it is old, so it needs what a balance needs.
    pub fn current_csv(&self, ledger: &dyn Ledger) -> Result<String> {
        (ledger.is_synced() && self.facts().is_at(ledger)).then_some(()).ok_or(Error::Unsynced)?;
        self.csv()
    }

    /// One row for each item, oldest first, with amounts in whole tokens and coins. It is refused unless
    /// the history is whole. The amounts are what has moved on the chain, so the tokens sum to the token
    /// balance, and the coin less the fees to the coin balance. An unproved amount of tokens is left empty,
    /// and a last row then has the sum of all such amounts. Others take away what no balance counts.
    /// If it [stops](Report::export_end) at the last sure block, its last row names that height instead.
    pub fn csv(&self) -> Result<String> {
        let report = self.report();
        let end = report.export_end()?;
        let mut items = self.items(1..=self.activities.last_id())?;
        items.sort_by_key(|item| item.traded_at.unwrap_or(item.time));
        let mut rows = Vec::new();
        for item in &items {
            let last = end.unwrap_or(u32::MAX);
            let fee = report.mined_fees(item.id, last);
            if item.block.is_none_or(|block| block.height <= last) {
                rows.push(Row::of(item, fee));
                rows.extend(report.output_rows(item));
            } else if fee > Some(Units(0)) {
                // An offer that has ended since was open then, and had paid for its opening.
                let (state, (block, depth, txid)) = (State::Signed, Default::default());
                rows.push(Row::of(&Activity { state, block, depth, txid, ..item.clone() }, fee));
            }
        }
        if end.is_some() {
            let (kind, status) = ("cut".into(), "incomplete".into());
            rows.push(Row { kind, status, height: end, ..Row::default() });
            return Ok(write_csv(&COLUMNS, &rows));
        }
        let legs = || items.iter().map(|item| item.moved(item.tokens));
        if legs().any(|leg| leg.is_none()) {
            // A restored wallet reads some amounts from the ledger.
            let entries = report.history_entries().ok_or(Error::Unsynced)?;
            let total: i128 = entries.values().map(|entry| i128::from(entry.amount.0)).sum();
            let rest = Units(total - legs().flatten().map(|leg| leg.0).sum::<i128>());
            rows.push(Row { tokens: in_tokens(Some(rest)), ..Row::without_item("unknown") });
        }
        let Uncounted { tokens, coin } = report.uncounted();
        let unswept = (
            report.tokens_on(|it| report.is_on_deposit_key(it)),
            report.coin_on(|key| key.branch.is_deposit(), u32::MAX),
        );
        for (kind, (tokens, coin)) in [("uncounted", (tokens, coin)), ("unswept", unswept)] {
            if (tokens, coin) != (Units(0), Units(0)) {
                // Those tokens are the ledger's, which must be at the history's block.
                report.has_entries_at_tip().then_some(()).ok_or(Error::Unsynced)?;
                let (tokens, coin) =
                    (in_tokens(Some(Units(-tokens.0))), in_coin(Some(Units(-coin.0))));
                rows.push(Row { tokens, coin, ..Row::without_item(kind) });
            }
        }
        Ok(write_csv(&COLUMNS, &rows))
    }
}

pub(super) fn write_csv(columns: &[&str], rows: &[impl Serialize]) -> String {
    let mut writer = ::csv::WriterBuilder::new().has_headers(false).from_writer(Vec::new());
    writer.write_record(columns).expect("memory takes every write");
    rows.iter().for_each(|row| writer.serialize(row).expect("a row has every column"));
    let bytes = writer.into_inner().expect("memory takes every write");
    String::from_utf8(bytes).expect("made of strings")
}

impl Report<'_> {
    /// None if the history is whole. It is the last sure height if only providers that are away or overdue have
    /// yet to vouch for later blocks, which may take days. Anything else that it lacks refuses the export.
    pub(super) fn export_end(&self) -> Result<Option<u32>> {
        let Some((from, why)) = self.incomplete() else { return Ok(None) };
        let coverage = self.coverage();
        let lasts = coverage.gap.is_some() || self.lacks_deposit_addresses();
        let is_at_rest = coverage.tip == Some(coverage.found) && !coverage.is_far_behind();
        if lasts && !coverage.is_rescanning {
            Err(Error::WrongState(format!("the history is not whole. {why}")))
        } else if is_at_rest && from > self.network.genesis_height && from > coverage.sure {
            Ok(Some(coverage.sure))
        } else {
            Err(Error::Rescanning(self.scanned().min(from.saturating_sub(1))))
        }
    }

    /// A row for each payee and each deposit, if an item's own row can't say who got how much.
    fn output_rows(&self, item: &Activity) -> Vec<Row> {
        let row = |kind, [tokens, claimed, coin]: [Option<Units>; 3]| Row {
            time: item.utc(),
            status: item.state.to_string(),
            txid: item.txid.map(|txid| txid.to_string()),
            claimed_tokens: in_tokens(claimed.filter(|_| item.moved(tokens).is_none())),
            part_of: Some(item.id),
            output_tokens: in_tokens(item.moved(tokens)),
            output_coin: in_coin(item.moved(coin)),
            ..Row::without_item(kind)
        };
        let payees = item.payees.iter().map(|Payee { to, amount }| {
            let (amount, zero) = (Some(*amount), Some(Units(0)));
            let amounts = match self.network.destination(to) {
                Ok(Destination::Tokens(_)) => [item.tokens.and(amount), amount, zero],
                _ => [zero, None, amount],
            };
            let label = self.labels_of([to].into_iter()).as_deref().map(as_text);
            Row { to: Some(to.clone()), label, ..row("payee", amounts) }
        });
        let deposits = item.received.iter().filter(|_| item.received.len() > 1).map(|it| Row {
            address: it.address.clone(),
            label: it.label.as_deref().map(as_text),
            ..row("deposit", [it.tokens, it.claimed_tokens, Some(it.coin)])
        });
        payees.chain(deposits).collect()
    }

    /// The fees of an item's transactions that are mined up to a height. None if they are part of its coin leg.
    fn mined_fees(&self, id: u64, last: u32) -> Option<Units> {
        let txs = self.activities.get(id).ok()?.txs.iter().map(|(txid, _)| &self.graph.txs[txid]);
        let mined = txs.filter(|known| known.block.is_some_and(|block| block.height <= last));
        let fees = mined.map(|known| self.fee(known));
        fees.sum::<Option<i128>>().map(Units)
    }
}

/// Puts an apostrophe before what a spreadsheet would take for a formula. In much of Europe
/// spreadsheets also begin a cell after each semicolon.
pub(super) fn as_text(label: &str) -> String {
    let guard = |part: &str| {
        let start = part.trim_start_matches(|c: char| c.is_whitespace() || c == '"');
        let is_formula = start.starts_with(['=', '+', '-', '@', '＝', '＋', '－', '＠']);
        format!("{}{part}", if is_formula { "'" } else { "" })
    };
    Vec::from_iter(label.split(';').map(guard)).join(";")
}

impl Activity {
    /// An amount of this item's, as far as it has moved on the chain.
    fn moved(&self, amount: Option<Units>) -> Option<Units> {
        let has_moved = matches!(self.state, State::Confirmed | State::Final);
        if has_moved { amount } else { Some(Units(0)) }
    }

    /// Its own label, or else those of the addresses that it pays.
    pub fn caption(&self) -> Option<String> {
        let paid = self.received.iter().filter_map(|deposit| deposit.label.as_deref());
        let labels = Vec::from_iter(BTreeSet::from_iter(paid.chain(self.to_label.as_deref())));
        self.label.clone().or_else(|| (!labels.is_empty()).then(|| labels.join(", ")))
    }

    /// The time of the item's trade, or else its own, as RFC 3339.
    pub fn utc(&self) -> String {
        utc(self.traded_at.unwrap_or(self.time))
    }
}
