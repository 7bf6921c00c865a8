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
const ADDRESS_WORDS: &str = "address addr to payee recipient";
const NOTE_WORDS: &str = "name names label note notes memo comment comments description reference ref \
    invoice email payee recipient employee customer date id nom nombre notiz verwendungszweck";
/// A title is free text, so it is only searched for what other wallets and accounts count in.
const OTHER_UNITS: &str = "sats satoshi satoshis msat lits litoshi litoshis lites photons bits milli micro \
    thousands thousandths cents usd usdt usdc eur gbp chf jpy cny cad aud dollars euro euros $ € £ ¥ \u{fffd}";

#[derive(Default)]
pub(super) struct Heading {
    names_tokens: bool,
    names_coin: bool,
    /// For each column after the amounts, whether it holds only notes.
    notes: Vec<bool>,
}

impl Heading {
    /// Of the numbered `lines`, the last that has columns names them, and the others are titles. The
    /// payees' lines begin with `indent` empty cells.
    pub fn read(lines: &[(&str, usize)], indent: usize) -> Result<Self, Error> {
        let mut heading = Self::default();
        let columns = lines.iter().rev().find_map(|&(line, at)| Some((columns(line, indent)?, at)));
        for &(line, number) in lines {
            match &columns {
                Some((cells, at)) if *at == number => heading.read_columns(cells),
                _ => heading.read_title(line),
            }
            .map_err(|unit| {
                on_line(number, Error::BadRequest(format!(
                    "{:?} in the heading may name another unit; write the amounts in whole tokens or coins, under the heading `address,amount` or none",
                    excerpt(&unit)
                )))
            })?;
        }
        Ok(heading)
    }

    pub fn require_unit(&self, asset: Asset) -> Result<(), Error> {
        let unit = match (self.names_tokens, self.names_coin) {
            (true, false) => Asset::TOKEN,
            (false, true) => Asset::COIN,
            _ => asset,
        };
        let cause =
            || format!("the heading names {}, but this address takes {}", unit.name, asset.name);
        (unit == asset).then_some(()).ok_or_else(|| Error::BadRequest(cause()))
    }

    /// Any other column after the amounts might give their unit.
    pub fn is_note(&self, column: usize) -> bool {
        self.notes.get(column) == Some(&true)
    }

    /// Takes the cells from that of the amounts on.
    fn read_columns(&mut self, cells: &[String]) -> Result<(), String> {
        let is_note = |cell: &String| words(cell).iter().any(|word| lists(NOTE_WORDS, word));
        self.notes = cells[1..].iter().map(is_note).collect();
        let is_known =
            words(&cells[0]).iter().all(|it| self.note_unit(it) || lists(AMOUNT_WORDS, it));
        is_known.then_some(()).ok_or_else(|| cells[0].clone())
    }

    /// A title may name an asset for other reasons, so only one in brackets is its unit.
    fn read_title(&mut self, title: &str) -> Result<(), String> {
        for bracketed in title.split(['(', ')', '[', ']']).skip(1).step_by(2) {
            let is_code =
                bracketed.len() == 3 && bracketed.bytes().all(|it| it.is_ascii_uppercase());
            if !self.note_unit(&bracketed.to_lowercase()) && is_code {
                return Err(bracketed.into());
            }
        }
        let is_other = |word: &&str| {
            let has_prefix =
                !lists(COIN_UNITS, word) && COIN_UNITS.split(' ').any(|it| word.ends_with(it));
            has_prefix || lists(OTHER_UNITS, word)
        };
        title.to_lowercase().split(parts_words).find(is_other).map_or(Ok(()), |it| Err(it.into()))
    }

    fn note_unit(&mut self, word: &str) -> bool {
        let (is_tokens, is_coin) = (lists(TOKEN_UNITS, word), lists(COIN_UNITS, word));
        self.names_tokens |= is_tokens;
        self.names_coin |= is_coin;
        is_tokens || is_coin
    }
}

/// A line's cells from that of the amounts on, if it has that one.
fn columns(line: &str, indent: usize) -> Option<Vec<String>> {
    let cells = match ['\t', ';', ','].into_iter().find(|&mark| line.contains(mark)) {
        Some(separator) => split(line, separator).into_iter().skip(indent + 1).collect(),
        None => {
            let (first, rest) = trim_paste(line).split_once(' ')?;
            lists(ADDRESS_WORDS, &first.to_lowercase()).then(|| vec![rest.to_owned()])?
        }
    };
    Some(cells).filter(|cells: &Vec<_>| cells.first().is_some_and(|cell| !words(cell).is_empty()))
}

/// In small letters. A capital begins a word, as in `amountUSD`, and a currency's sign is one.
fn words(cell: &str) -> Vec<String> {
    let mut spaced = String::new();
    for c in trim_paste(cell).chars() {
        if c.is_uppercase() && spaced.ends_with(char::is_lowercase) {
            spaced.push(' ');
        }
        spaced.push(c);
    }
    spaced.split(parts_words).filter(|word| !word.is_empty()).map(str::to_lowercase).collect()
}

fn parts_words(c: char) -> bool {
    c.is_whitespace() || c.is_ascii_punctuation() && !matches!(c, '$' | '%')
}

fn lists(list: &str, word: &str) -> bool {
    list.split(' ').any(|listed| listed == word)
}
