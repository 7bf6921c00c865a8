//! A list of payees, as a spreadsheet saves or copies it.

mod heading;

use kestrel_ledger::trim_paste;

pub(crate) use self::heading::*;
use crate::api::{Payee, Units};
use crate::base::{Asset, Error, Network, Result, refusal};

const SEPARATORS: [char; 4] = [',', ';', '\t', ' '];
/// No address is shorter.
const LEAST_ADDRESS_CHARS: usize = 25;

type ReadAmount = fn(&str, Asset) -> Result<Units>;

impl Network {
    /// Reads lines of an address and an amount in whole tokens or coins. Leading lines with no digit are headings.
    pub fn read_payees(&self, list: &str) -> Result<Vec<Payee>> {
        self.read_list(list, read_exact_amount)
    }

    fn read_list(&self, list: &str, read_amount: ReadAmount) -> Result<Vec<Payee>> {
        let list = list.replace("\r\n", "\n");
        let lines = list.split(['\r', '\n']).zip(1..);
        if let Some((_, number)) = lines.clone().find(|(line, _)| ends_within_cell(line)) {
            let cause = "a quoted cell has a line break or no end, so its rest could pass for a payee; put it on one line";
            return Err(on_line(number, Error::BadRequest(cause.into())));
        }
        let lines = Vec::from_iter(lines.filter(|(line, _)| line.contains(char::is_alphanumeric)));
        let has_digit = |(line, _): &(&str, _)| line.contains(|c: char| c.is_ascii_digit());
        let (top, rows) = lines.split_at(lines.iter().position(has_digit).unwrap_or(lines.len()));
        let Some(&(first, first_number)) = rows.first() else { return Ok(Vec::new()) };
        if first.split(SEPARATORS).all(|word| word.len() < LEAST_ADDRESS_CHARS) {
            let cause = "it has no whole address; if it is a title, remove it or its digits";
            return Err(on_line(first_number, Error::BadRequest(cause.into())));
        }
        let lead = first.trim_matches(SEPARATORS).split(SEPARATORS).next().unwrap_or_default();
        if !self.holds_address(lead) && self.holds_address(first) {
            let cause =
                "each line must begin with its address, so move any names to a later column";
            return Err(on_line(first_number, Error::BadRequest(cause.into())));
        }
        let indent = first.chars().take_while(|c| SEPARATORS.contains(c)).filter(|&c| c != ' ');
        let rest = first.trim_matches(SEPARATORS).trim_start_matches(|c| !SEPARATORS.contains(&c));
        let is_spaced = !rest.trim_start_matches(' ').starts_with(SEPARATORS);
        let heading = Heading::read(top, indent.count(), is_spaced)?;
        let read = |&(line, number): &(&str, _)| {
            let line = trim_paste(line.trim_matches(SEPARATORS));
            self.read_payee(line, &heading, read_amount).map_err(|cause| on_line(number, cause))
        };
        let payees = rows.iter().map(read).collect::<Result<_, _>>()?;
        heading.require_only_notes().map(|()| payees)
    }

    /// The same without the headings or doubts about rounding, only to recognise an order that has been placed.
    pub fn read_paid_list(&self, list: &str) -> Result<Vec<Payee>> {
        let top = list.split(|c: char| c.is_ascii_digit()).next().unwrap_or_default();
        self.read_list(&list[top.rfind(['\r', '\n']).unwrap_or(0)..], read_amount)
    }

    fn read_payee(&self, line: &str, heading: &Heading, read_amount: ReadAmount) -> Result<Payee> {
        let bad = || {
            Error::BadRequest("write an address and an amount, and nothing more but in columns with a heading such as `name` or `note`".into())
        };
        let (to, rest) = line.split_at(line.find(SEPARATORS).ok_or_else(bad)?);
        if to.ends_with(':') && self.holds_address(to) {
            let cause = "put a space, a comma or a tab after the address, and no colon";
            return Err(Error::BadRequest(cause.into()));
        }
        let asset = self.destination(to)?.asset();
        heading.require_unit(asset)?;
        let unpadded = rest.trim_start_matches(' ');
        let separator = unpadded.chars().next().filter(|c| SEPARATORS.contains(c)).unwrap_or(' ');
        let text = unpadded.strip_prefix(separator).unwrap_or(unpadded).trim_start_matches(' ');
        let cells = split(text, separator);
        let (amount, others) = cells.split_first().ok_or_else(bad)?;
        if separator == ' ' && matches!(others, [unit] if unit.eq_ignore_ascii_case("KST")) {
            let cause = "write the amount with no unit, since the address says what is paid";
            return Err(Error::BadRequest(cause.into()));
        }
        let mut others = others.iter().enumerate().filter(|(_, cell)| !cell.is_empty()).peekable();
        let may_go_on = matches!(separator, ',' | ' ')
            && text.starts_with(amount.as_str())
            && !amount.contains('.')
            && others.peek().is_some_and(|(at, cell)| {
                *at == 0 && cell.trim_start().starts_with(char::is_numeric) && !is_date(cell)
            });
        if amount.trim().is_empty()
            || !others.all(|(at, cell)| heading.is_note(separator, at, cell))
        {
            return Err(bad());
        }
        // In `ADDRESS ,5` the comma may part columns or begin decimals.
        let may_be_decimals = asset == Asset::COIN
            && (separator, rest.starts_with(' ')) == (',', true)
            && text.bytes().all(|byte| byte.is_ascii_digit());
        if may_go_on || may_be_decimals || has_stray_quotes(text, amount) {
            return Err(refusal(text, "can be read two ways; write the amount like 1234.5"));
        }
        Ok(Payee { to: trim_paste(to).into(), amount: read_amount(amount, asset)? })
    }
}

/// No amount's second half has three groups of digits with the same mark between them.
fn is_date(cell: &str) -> bool {
    let groups = |mark| cell.trim().split(mark).filter(|it| it.starts_with(char::is_numeric));
    ['-', '/', '.'].into_iter().any(|mark| groups(mark).count() >= 3)
}

pub(crate) fn on_line(number: usize, cause: Error) -> Error {
    cause.within(&format!("line {number}"))
}

pub(crate) fn split(line: &str, separator: char) -> Vec<String> {
    let mut reader = csv::ReaderBuilder::new();
    let mut reader =
        reader.has_headers(false).delimiter(separator as u8).from_reader(line.as_bytes());
    let record = reader.records().flatten().next().unwrap_or_default();
    record.iter().map(String::from).collect()
}

fn ends_within_cell(line: &str) -> bool {
    let separator = line.chars().find(|c| matches!(c, ',' | ';' | '\t')).unwrap_or(',');
    line.contains('"') && split(&format!("{line}\n"), separator).iter().any(|it| it.ends_with('\n'))
}

/// Whether quotation marks stand within the first `cell` of `text`. Dropping those of `"",25` gives 0.25.
fn has_stray_quotes(text: &str, cell: &str) -> bool {
    let inner = trim_paste(cell);
    !text.strip_prefix('"').unwrap_or(text).starts_with(cell)
        || inner.starts_with([',', '.']) && !cell.trim_start().starts_with(inner)
}

/// A spreadsheet pads or rounds to the digits that it shows, which are three or more. If the last is
/// not padding, and is worth more than the smallest unit, then further ones may have been lost.
fn read_exact_amount(cell: &str, asset: Asset) -> Result<Units> {
    let amount = read_amount(cell, asset)?;
    let shown = cell.split_once("E-").map_or("", |(digits, _)| digits);
    let digits = shown.matches(|c: char| c.is_ascii_digit()).count();
    if digits >= 3 && !shown.ends_with('0') && amount.0 % 10 == 0 {
        let full = amount.decimal(asset);
        let cause = format!(
            "may have been rounded by a spreadsheet; show the column with every decimal place, or write {full} if that is exact"
        );
        return Err(refusal(cell, &cause));
    }
    Ok(amount)
}

/// Spreadsheets write small numbers as `5.00E-05`.
fn read_amount(cell: &str, asset: Asset) -> Result<Units> {
    let scientific = trim_paste(cell).split_once(['e', 'E']).and_then(|(digits, exponent)| {
        let (first, rest) = digits.split_once(['.', ',']).unwrap_or((digits, ""));
        let is_digits = first.len() == 1 && format!("{first}{rest}").parse::<u128>().is_ok();
        Some((format!("{first}{rest}"), exponent.parse::<i8>().ok().filter(|_| is_digits)?))
    });
    match scientific {
        None => Units::parse(cell, asset),
        Some((_, 0..)) => Err(refusal(cell, "has been rounded by a spreadsheet; write it in full")),
        Some((digits, exponent)) => {
            let zeros = "0".repeat(usize::from(exponent.unsigned_abs()) - 1);
            Units::from_digits(cell, ("0", &(zeros + &digits)), asset)
        }
    }
}
