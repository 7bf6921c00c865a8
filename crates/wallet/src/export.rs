//! The history as CSV.

use std::collections::BTreeSet;

use crate::api::{Activity, State, Uncounted, Units};
use crate::reach::Reach;
use crate::{Asset, Error, Ledger, Wallet};

impl Wallet {
    /// A CSV has no place to say that it is old, so it needs what a balance needs.
    pub fn current_csv(&self, ledger: &dyn Ledger) -> Result<String, Error> {
        (ledger.is_synced() && self.is_at(ledger)).then_some(()).ok_or(Error::Unsynced)?;
        self.csv()
    }

    /// One row for each item but a limit order's own, oldest first, with amounts in whole tokens and coins. It is refused
    /// unless the history is whole. The amounts are what has moved on the chain, so the tokens sum to
    /// the token balance, and the coin less the fees to the coin balance. An unknown amount of tokens is
    /// left empty, and a last row then has the sum of all such amounts. Another takes away what no balance counts.
    /// Only the labels are free text, and none can be a spreadsheet formula.
    pub fn csv(&self) -> Result<String, Error> {
        if let Some((from, why)) = self.incomplete() {
            let coverage = self.coverage();
            return Err(match coverage.gap.filter(|_| !coverage.is_rescanning) {
                Some(_) => Error::WrongState(format!("the history is not whole. {why}")),
                None => Error::Rescanning(self.scanned().min(from.saturating_sub(1))),
            });
        }
        let mut writer = ::csv::Writer::from_writer(Vec::new());
        let mut row =
            |cells: &[String]| writer.write_record(cells).expect("memory takes every write");
        row(&[
            "id", "time", "kind", "tokens", "coin", "fee", "status", "depth", "height", "block",
            "txid", "to", "purpose", "address", "label",
        ]
        .map(String::from));
        let (mut known_tokens, mut has_unknown) = (0, false);
        let items = (1..).map_while(|id| self.activity(id).ok());
        for item in items.filter(|item| item.order.is_none()) {
            let cell = |value: Option<String>| value.unwrap_or_default();
            let amount =
                |units: Option<Units>, asset| cell(units.map(|units| units.decimal(asset)));
            let has_moved = matches!(item.state, State::Confirmed | State::Final);
            let moved = |leg| if has_moved { leg } else { Some(Units(0)) };
            known_tokens += moved(item.tokens).map_or(0, |tokens| tokens.0);
            has_unknown |= moved(item.tokens).is_none();
            row(&[
                item.id.to_string(),
                item.utc(),
                item.kind.to_string(),
                amount(moved(item.tokens), Asset::TOKEN),
                amount(moved(item.coin), Asset::COIN),
                amount(self.mined_fees(item.id), Asset::COIN),
                item.state.to_string(),
                cell(item.depth.map(|depth| depth.to_string())),
                cell(item.block.map(|block| block.height.to_string())),
                cell(item.block.map(|block| block.hash.to_string())),
                cell(item.txid.map(|txid| txid.to_string())),
                cell(item.to.clone()),
                cell(item.purpose.map(|purpose| purpose.to_string())),
                Vec::from_iter(item.received.iter().map(|it| it.address.as_str())).join(" "),
                as_text(&item.caption().unwrap_or_default()),
            ]);
        }
        if has_unknown {
            // A restored wallet reads some amounts from the ledger.
            let entries = self.history_entries().ok_or(Error::Unsynced)?;
            let total: i128 = entries.values().map(|entry| i128::from(entry.amount.0)).sum();
            let rest = Units(total - known_tokens).decimal(Asset::TOKEN);
            row(&["", "", "unknown", &rest, "0", "0", "", "", "", "", "", "", "", "", ""]
                .map(String::from));
        }
        let Uncounted { tokens, coin } = Reach::of(self).uncounted();
        if (tokens, coin) != (Units(0), Units(0)) {
            // The uncounted tokens are the ledger's, which must be at the history's block.
            self.has_entries_at_tip().then_some(()).ok_or(Error::Unsynced)?;
            let (tokens, coin) =
                (Units(-tokens.0).decimal(Asset::TOKEN), Units(-coin.0).decimal(Asset::COIN));
            row(&["", "", "uncounted", &tokens, &coin, "0", "", "", "", "", "", "", "", "", ""]
                .map(String::from));
        }
        let bytes = writer.into_inner().expect("memory takes every write");
        Ok(String::from_utf8(bytes).expect("made of strings"))
    }

    /// The fees of an item's transactions that are on the chain. None if they are part of its coin leg.
    fn mined_fees(&self, id: u64) -> Option<Units> {
        let txs = self.activities.get(id).ok()?.txs.iter().map(|(txid, _)| &self.graph.txs[txid]);
        let fees = txs.filter(|known| known.block.is_some()).map(|known| self.fee(known));
        fees.sum::<Option<i128>>().map(Units)
    }
}

/// Puts an apostrophe before what a spreadsheet would take for a formula. In much of Europe
/// spreadsheets also begin a cell after each semicolon.
fn as_text(label: &str) -> String {
    let guard = |part: &str| {
        let start = part.trim_start_matches(|c: char| c.is_whitespace() || c == '"');
        let is_formula = start.starts_with(['=', '+', '-', '@', '＝', '＋', '－', '＠']);
        format!("{}{part}", if is_formula { "'" } else { "" })
    };
    Vec::from_iter(label.split(';').map(guard)).join(";")
}

impl Activity {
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

/// Unix seconds as RFC 3339.
pub fn utc(time: u64) -> String {
    let time = i64::try_from(time).ok().and_then(|time| jiff::Timestamp::from_second(time).ok());
    time.map(|time| time.to_string()).unwrap_or_default()
}
