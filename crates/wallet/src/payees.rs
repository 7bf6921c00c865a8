//! A list of payees, as a spreadsheet saves or copies it.

use kestrel_ledger::trim_paste;

use crate::api::{Payee, Units};
use crate::{Asset, Destination, Error, Network};

const SEPARATORS: [char; 4] = [',', ';', '\t', ' '];

impl Network {
    /// Reads lines of an address and an amount in whole tokens or coins. A first line with no digit is a heading.
    pub fn read_payees(&self, list: &str) -> Result<Vec<Payee>, Error> {
        let list = list.replace("\r\n", "\n");
        let lines = list.split(['\r', '\n']).map(|line| trim_paste(line.trim_matches(SEPARATORS)));
        let mut lines = lines.zip(1..).filter(|(line, _)| !line.is_empty()).peekable();
        lines.next_if(|(line, _)| !line.contains(|c: char| c.is_ascii_digit()));
        let read = |(line, number)| {
            self.read_payee(line).map_err(|cause| cause.within(&format!("line {number}")))
        };
        lines.map(read).collect()
    }

    fn read_payee(&self, line: &str) -> Result<Payee, Error> {
        let bad = || Error::BadRequest("write an address and an amount, and nothing more".into());
        let (to, rest) = line.split_at(line.find(SEPARATORS).ok_or_else(bad)?);
        let amount = rest.trim_start_matches(SEPARATORS);
        // In `ADDRESS,1,5` the 5 may as well be a third column as a decimal.
        let separator =
            rest[..rest.len() - amount.len()].chars().find(|&c| c != ' ').unwrap_or(' ');
        if !amount.starts_with('"') && amount.contains(separator) {
            return Err(bad());
        }
        let asset = match self.destination(to)? {
            Destination::Tokens(_) => Asset::TOKEN,
            Destination::Coin(_) => Asset::COIN,
        };
        Ok(Payee { to: trim_paste(to).into(), amount: Units::parse(amount, asset)? })
    }
}
