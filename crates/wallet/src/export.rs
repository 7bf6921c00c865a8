//! The history as CSV.

use crate::api::{Activity, Units};
use crate::{Asset, Wallet};

impl Wallet {
    /// One row for each item, oldest first, with amounts in whole tokens and coins. An unknown amount is left empty.
    /// No cell holds text from another party, so none can be a spreadsheet formula.
    pub fn csv(&self) -> String {
        let mut writer = ::csv::Writer::from_writer(Vec::new());
        let mut row =
            |cells: &[String]| writer.write_record(cells).expect("memory takes every write");
        row(&[
            "id", "time", "kind", "tokens", "coin", "fee", "status", "depth", "height", "block",
            "txid", "to",
        ]
        .map(String::from));
        for item in (1..).map_while(|id| self.activity(id).ok()) {
            let cell = |value: Option<String>| value.unwrap_or_default();
            let amount =
                |units: Option<Units>, asset| cell(units.map(|units| units.decimal(asset)));
            row(&[
                item.id.to_string(),
                item.utc(),
                item.kind.to_string(),
                amount(item.tokens, Asset::TOKEN),
                amount(item.coin, Asset::COIN),
                amount(item.fee, Asset::COIN),
                item.state.to_string(),
                cell(item.depth.map(|depth| depth.to_string())),
                cell(item.block.map(|block| block.height.to_string())),
                cell(item.block.map(|block| block.hash.to_string())),
                cell(item.txid.map(|txid| txid.to_string())),
                cell(item.to.clone()),
            ]);
        }
        String::from_utf8(writer.into_inner().expect("memory takes every write"))
            .expect("made of strings")
    }
}

impl Activity {
    /// The item's time, as RFC 3339.
    pub fn utc(&self) -> String {
        utc(self.time)
    }
}

/// Unix seconds as RFC 3339.
pub fn utc(time: u64) -> String {
    let time = i64::try_from(time).ok().and_then(|time| jiff::Timestamp::from_second(time).ok());
    time.map(|time| time.to_string()).unwrap_or_default()
}
