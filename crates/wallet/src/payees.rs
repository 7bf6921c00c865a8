//! A list of payees, as a spreadsheet saves or copies it.

use kestrel_ledger::trim_paste;

use crate::api::{Payee, Units};
use crate::{Asset, Error, Network};

const SEPARATORS: [char; 4] = [',', ';', '\t', ' '];

impl Network {
    /// Reads lines of an address and an amount in whole tokens or coins. Leading lines with no digit are headings.
    pub fn read_payees(&self, list: &str) -> Result<Vec<Payee>, Error> {
        let list = list.replace("\r\n", "\n");
        let lines = list.split(['\r', '\n']).map(|line| trim_paste(line.trim_matches(SEPARATORS)));
        let lines = lines.zip(1..).filter(|(line, _)| line.contains(char::is_alphanumeric));
        let lines = lines.skip_while(|(line, _)| !line.contains(|c: char| c.is_ascii_digit()));
        let read = |(line, number)| {
            self.read_payee(line).map_err(|cause| cause.within(&format!("line {number}")))
        };
        lines.map(read).collect()
    }

    fn read_payee(&self, line: &str) -> Result<Payee, Error> {
        let bad = || Error::BadRequest("write an address and an amount, and nothing more".into());
        let (to, rest) = line.split_at(line.find(SEPARATORS).ok_or_else(bad)?);
        let asset = self.destination(to)?.asset();
        let unpadded = rest.trim_start_matches(' ');
        let separator = unpadded.chars().next().filter(|c| SEPARATORS.contains(c)).unwrap_or(' ');
        let amount = unpadded.strip_prefix(separator).unwrap_or(unpadded);
        // In `ADDRESS ,5` and `ADDRESS,1,5` the last comma may part columns or begin decimals.
        let may_be_decimals = asset == Asset::COIN
            && (separator, rest.starts_with(' ')) == (',', true)
            && amount.bytes().all(|byte| byte.is_ascii_digit());
        let amount = amount.trim_start_matches(' ');
        if may_be_decimals || !amount.starts_with('"') && amount.contains(separator) {
            return Err(bad());
        }
        Ok(Payee { to: trim_paste(to).into(), amount: Units::parse(amount, asset)? })
    }
}
