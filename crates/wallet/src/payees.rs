//! A list of payees, as a spreadsheet saves or copies it.

use kestrel_ledger::trim_paste;

use crate::api::{Payee, Units};
use crate::{Asset, Error, Network};

const SEPARATORS: [char; 4] = [',', ';', '\t', ' '];

const TOKEN_UNITS: [&str; 3] = ["kst", "token", "tokens"];
const COIN_UNITS: [&str; 4] = ["coin", "coins", "ltc", "btc"];
/// What other wallets and accounts count in. Any other currency's code is recognised in brackets.
const OTHER_UNITS: &str = "mltc µltc μltc ultc mbtc µbtc μbtc ubtc sat sats satoshi satoshis msat lit \
    lits litoshi litoshis lites photons bits milli micro cents usd usdt eur gbp chf jpy cny dollars euros";

impl Network {
    /// Reads lines of an address and an amount in whole tokens or coins. Leading lines with no digit are headings.
    pub fn read_payees(&self, list: &str) -> Result<Vec<Payee>, Error> {
        let list = list.replace("\r\n", "\n");
        let lines = list.split(['\r', '\n']).map(|line| trim_paste(line.trim_matches(SEPARATORS)));
        let lines = lines.zip(1..).filter(|(line, _)| line.contains(char::is_alphanumeric));
        let (mut unit, mut payees) = (None, Vec::new());
        for (line, number) in lines {
            let located = |cause: Error| cause.within(&format!("line {number}"));
            if payees.is_empty() && !line.contains(|c: char| c.is_ascii_digit()) {
                unit = read_heading(line).map_err(located)?;
            } else {
                payees.push(self.read_payee(line, unit).map_err(located)?);
            }
        }
        Ok(payees)
    }

    fn read_payee(&self, line: &str, unit: Option<Asset>) -> Result<Payee, Error> {
        let bad = || Error::BadRequest("write an address and an amount, and nothing more".into());
        let (to, rest) = line.split_at(line.find(SEPARATORS).ok_or_else(bad)?);
        let asset = self.destination(to)?.asset();
        if let Some(unit) = unit.filter(|unit| *unit != asset) {
            return Err(Error::BadRequest(format!(
                "the heading names {}, but this address takes {}",
                unit.name, asset.name
            )));
        }
        let unpadded = rest.trim_start_matches(' ');
        let separator = unpadded.chars().next().filter(|c| SEPARATORS.contains(c)).unwrap_or(' ');
        let cells = unpadded.strip_prefix(separator).unwrap_or(unpadded);
        // In `ADDRESS ,5` the comma may part columns or begin decimals.
        let may_be_decimals = asset == Asset::COIN
            && (separator, rest.starts_with(' ')) == (',', true)
            && cells.bytes().all(|byte| byte.is_ascii_digit());
        let mut reader = csv::ReaderBuilder::new()
            .has_headers(false)
            .delimiter(separator as u8)
            .from_reader(cells.trim_start_matches(' ').as_bytes());
        let cells = reader.records().flatten().next().ok_or_else(bad)?;
        if may_be_decimals || cells.iter().skip(1).any(|cell| !cell.is_empty()) {
            return Err(bad());
        }
        Ok(Payee { to: trim_paste(to).into(), amount: Units::parse(&cells[0], asset)? })
    }
}

/// The one asset that a heading of columns names, if any. A title may name an asset for other reasons.
fn read_heading(heading: &str) -> Result<Option<Asset>, Error> {
    let lower = heading.to_lowercase();
    let words = Vec::from_iter(lower.split(|c: char| !c.is_alphabetic()));
    let is_code = |text: &&str| text.len() == 3 && text.bytes().all(|it| it.is_ascii_uppercase());
    let is_own = |code: &&str| {
        TOKEN_UNITS.iter().chain(&COIN_UNITS).any(|unit| unit.eq_ignore_ascii_case(code))
    };
    let mut codes = heading.split(['(', ')', '[', ']']).skip(1).step_by(2).filter(is_code);
    let other = (OTHER_UNITS.split(' ').find(|unit| words.contains(unit)))
        .or_else(|| codes.find(|code| !is_own(code)))
        .or_else(|| heading.matches(['$', '€', '£', '¥']).next());
    if let Some(other) = other {
        return Err(Error::BadRequest(format!(
            "the heading names the unit {other}; write the amounts in whole tokens or coins"
        )));
    }
    let has_columns = heading.contains([',', ';', '\t', '(', '[']);
    let names = |units: &[&str]| has_columns && units.iter().any(|unit| words.contains(unit));
    Ok(match (names(&TOKEN_UNITS), names(&COIN_UNITS)) {
        (true, false) => Some(Asset::TOKEN),
        (false, true) => Some(Asset::COIN),
        _ => None,
    })
}
