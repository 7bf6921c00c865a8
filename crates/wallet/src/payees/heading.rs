//! What the lines above a list's payees say of its columns.
//!
//! No list of other units is complete, so the amounts' column may have only words that are known to name none.

use kestrel_ledger::trim_paste;

use super::{on_line, split};
use crate::amount::excerpt;
use crate::{Asset, Error};

const TOKEN_UNITS: &str = "kst token tokens";
const COIN_UNITS: &str = "coin coins ltc btc litecoin litecoins bitcoin bitcoins";
const AMOUNT_WORDS: &str = "amount amounts amt value sum total quantity qty pay paid payment payout send \
    due owed net gross price salary wage wages bonus reward refund share balance base whole to in of or and \
    betrag summe menge montant somme importe cantidad monto valor quantia importo bedrag belopp kwota \
    tutar jumlah сумма 金额 金額 数量 금액";
const REMARKS: &str = "january february march april may june july august september october november \
    december final draft revised";
const ADDRESS_WORDS: &str = "address addr to payee recipient";
const NOTE_WORDS: &str = "name names label note notes memo comment comments description reference ref \
    invoice email payee recipient employee customer date id nom nombre notiz verwendungszweck";
/// These may stand beside those, as in `Invoice no.`
const NOTE_QUALIFIERS: &str = "no nr number first last full e mail order due payment";
/// A title is free text, so it is only searched for what other wallets and accounts count in.
const OTHER_UNITS: &str = "sats satoshi satoshis msat lits litoshi litoshis lites photons bits milli micro \
    thousands thousandths cents usd usdt usdc eur gbp chf jpy cny cad aud dollars euro euros $ € £ ¥ \u{fffd}";

/// Which of the two assets some words name.
#[derive(Default)]
struct Named {
    tokens: bool,
    coin: bool,
}

impl Named {
    fn note(&mut self, word: &str) -> bool {
        let (is_tokens, is_coin) = (lists(TOKEN_UNITS, word), lists(COIN_UNITS, word));
        self.tokens |= is_tokens;
        self.coin |= is_coin;
        is_tokens || is_coin
    }
}

#[derive(Default)]
pub(super) struct Heading {
    /// Where a unit stands.
    stated: Named,
    /// Anywhere in a title. That may be the unit, unless one is stated.
    mentioned: Named,
    /// The number of the line that names the columns, and what parts them.
    line: usize,
    separator: char,
    /// The headings of the columns after the amounts.
    further: Vec<String>,
}

impl Heading {
    /// Of the numbered `lines`, the last that has columns names them, and the others are titles. The
    /// payees' lines begin with `indent` empty cells.
    pub fn read(lines: &[(&str, usize)], indent: usize) -> Result<Self, Error> {
        let mut heading = Self::default();
        let columns = lines.iter().rev().find_map(|&(line, at)| Some((columns(line, indent)?, at)));
        for &(line, number) in lines {
            match &columns {
                // A cell with a line break hides its second half from the column's check.
                _ if line.matches('"').count() % 2 == 1 => Err(line.into()),
                Some(((separator, cells), at)) if *at == number => {
                    (heading.line, heading.separator) = (number, *separator);
                    heading.read_columns(cells)
                }
                _ => heading.read_title(line),
            }
            .map_err(|unit| other_unit(number, &unit))?;
        }
        Ok(heading)
    }

    pub fn require_unit(&self, asset: Asset) -> Result<(), Error> {
        let named = match self.stated {
            Named { tokens: false, coin: false } => &self.mentioned,
            _ => &self.stated,
        };
        let unit = match (named.tokens, named.coin) {
            (true, false) => Asset::TOKEN,
            (false, true) => Asset::COIN,
            _ => asset,
        };
        let cause =
            || format!("the heading names {}, but this address takes {}", unit.name, asset.name);
        (unit == asset).then_some(()).ok_or_else(|| Error::BadRequest(cause()))
    }

    /// Whether a cell in a column after the amounts can be ignored. Any other might give their unit.
    pub fn is_note(&self, separator: char, column: usize, cell: &str) -> bool {
        let cell = trim_paste(cell).to_lowercase();
        separator == self.separator
            && self.further.get(column).is_some_and(|heading| names_notes(heading))
            && !(is_other_unit(&cell) || lists(TOKEN_UNITS, &cell) || lists(COIN_UNITS, &cell))
    }

    /// The same holds for a heading with no cells under it, as in `Amount, mLTC`.
    pub fn require_only_notes(&self) -> Result<(), Error> {
        let other = self.further.iter().find(|it| !words(it).is_empty() && !names_notes(it));
        other.map_or(Ok(()), |unit| Err(other_unit(self.line, unit)))
    }

    /// Takes the cells from that of the amounts on.
    fn read_columns(&mut self, cells: &[String]) -> Result<(), String> {
        self.further = cells[1..].to_vec();
        self.read_unit(&cells[0])
    }

    fn read_unit(&mut self, text: &str) -> Result<(), String> {
        let is_known =
            |it: &String| self.stated.note(it) || lists(AMOUNT_WORDS, it) || lists(REMARKS, it);
        words(text).iter().all(is_known).then_some(()).ok_or_else(|| text.into())
    }

    /// A title states its unit in brackets, after `in`, or last.
    fn read_title(&mut self, title: &str) -> Result<(), String> {
        for word in words(title) {
            self.mentioned.note(&word);
        }
        let mut depth = 0usize;
        for part in title.split_inclusive(['(', '[', ')', ']']) {
            if depth > 0 {
                self.read_unit(part.trim_end_matches(['(', '[', ')', ']']))?;
            }
            depth = if part.ends_with(['(', '[']) { depth + 1 } else { depth.saturating_sub(1) };
        }
        let words = Vec::from_iter(title.split(parts_words).filter(|word| !word.is_empty()));
        if let Some(last) = words.last() {
            self.stated.note(&last.to_lowercase());
        }
        for (at, &word) in words.iter().enumerate() {
            let small = word.to_lowercase();
            let is_code = word.len() == 3 && word.bytes().all(|it| it.is_ascii_uppercase());
            let follows_in = at > 0 && words[at - 1].eq_ignore_ascii_case("in") && small != "whole";
            if is_other_unit(&small)
                || follows_in && !self.stated.note(&small)
                || is_code && !lists(TOKEN_UNITS, &small) && !lists(COIN_UNITS, &small)
            {
                return Err(word.into());
            }
        }
        Ok(())
    }
}

fn other_unit(line: usize, unit: &str) -> Error {
    let cause = format!(
        "{:?} in the heading may name another unit; write the amounts in whole tokens or coins, under the heading `address,amount` or none",
        excerpt(unit)
    );
    on_line(line, Error::BadRequest(cause))
}

fn is_other_unit(word: &str) -> bool {
    let is_prefixed =
        |unit| word.strip_suffix(unit).is_some_and(|it: &str| !it.is_empty() && !it.contains(' '));
    COIN_UNITS.split(' ').any(is_prefixed) && !lists(COIN_UNITS, word) || lists(OTHER_UNITS, word)
}

/// Every word counts, since `currency_id` and `Asset Name` are no notes.
fn names_notes(heading: &str) -> bool {
    let words = words(heading);
    words.iter().any(|word| lists(NOTE_WORDS, word))
        && words.iter().all(|word| lists(NOTE_WORDS, word) || lists(NOTE_QUALIFIERS, word))
}

/// A line's separator and its cells from that of the amounts on, if it has that one.
fn columns(line: &str, indent: usize) -> Option<(char, Vec<String>)> {
    let separator = ['\t', ';', ','].into_iter().find(|&mark| line.contains(mark));
    let cells = match separator {
        Some(separator) => split(line, separator).into_iter().skip(indent + 1).collect(),
        None => {
            let (first, rest) = trim_paste(line).split_once(' ')?;
            lists(ADDRESS_WORDS, &first.to_lowercase()).then(|| vec![rest.to_owned()])?
        }
    };
    (!words(cells.first()?).is_empty()).then_some((separator.unwrap_or(' '), cells))
}

/// In small letters. A capital begins a word, as in `amountUSD` but not `LiteCoin`, and a currency's sign is one.
fn words(cell: &str) -> Vec<String> {
    let mut words = Vec::new();
    for run in trim_paste(cell).split(parts_words) {
        let is_one_word = lists(COIN_UNITS, &run.to_lowercase());
        let letters = Vec::from_iter(run.chars());
        let parts = letters.chunk_by(|a, b| is_one_word || !(a.is_lowercase() && b.is_uppercase()));
        words.extend(parts.map(|part| String::from_iter(part).to_lowercase()));
    }
    words
}

fn parts_words(c: char) -> bool {
    c.is_whitespace() || c.is_ascii_punctuation() && !matches!(c, '$' | '%')
}

fn lists(list: &str, word: &str) -> bool {
    list.split(' ').any(|listed| listed == word)
}
