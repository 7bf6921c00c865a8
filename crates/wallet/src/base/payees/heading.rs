//! What the lines above a list's payees say of its columns.
//!
//! No list of other units is complete, so the amounts' column may have only words that are known to name none.

use kestrel_ledger::trim_paste;

use crate::base::{Asset, Error, Result, excerpt, on_line, split};

const TOKEN_UNITS: &str = "kst token tokens";
const COIN_UNITS: &str = "coin coins ltc btc litecoin litecoins bitcoin bitcoins";
const AMOUNT_WORDS: &str = "amount amounts amt value sum total quantity qty pay paid payment payout send \
    due owed net gross price salary wage wages bonus reward refund share balance base whole to in of or and \
    betrag summe menge montant somme importe cantidad monto valor quantia importo bedrag belopp kwota \
    tutar jumlah сумма 金额 金額 数量 금액";

const REMARKS: &str = "january february march april may june july august september october november \
    december final draft revised";

const ADDRESS_WORDS: &str = "address addr to payee recipient";
/// These may also begin a title.
const PAYEE_WORDS: &str =
    "wallet account destination receiver adresse adres dirección indirizzo empfänger";

/// A title that begins with one of these states the unit.
const UNIT_WORDS: &str = "unit units currency";
const NOTE_WORDS: &str = "name names label note notes memo comment comments description reference ref \
    invoice email payee recipient employee customer date id nom nombre notiz verwendungszweck";

/// These may stand beside those, as in `Invoice no.`
const NOTE_QUALIFIERS: &str = "no nr number first last full e mail order due payment";
/// A title is free text, so it is only searched for what other wallets and accounts count in.
const OTHER_UNITS: &str = "sats satoshi satoshis msat lits litoshi litoshis lites photons bits milli micro \
    thousands thousandths percent cents usd usdt usdc eur gbp chf jpy cny cad aud dollars euro euros \
    dollar pound pounds sterling yen yuan peso pesos franc francs rupee rupees ruble rubles roubles zloty krona kronor \
    krone kroner lira reais naira baht doge dogecoin ether \u{fffd}";

const OPENING_BRACKETS: [char; 10] = ['(', '[', '{', '【', '〔', '〖', '《', '〈', '「', '『'];
const CLOSING_BRACKETS: [char; 10] = [')', ']', '}', '】', '〕', '〗', '》', '〉', '」', '』'];

/// Which of the two assets some words name.
#[derive(Default)]
struct Named {
    tokens: bool,
    coin: bool,
    /// `KST or coin` allows both, where `KST coins` and `KST on Litecoin` mean one.
    is_choice: bool,
    ends_with_asset: bool,
    awaits_other_asset: bool,
}

impl Named {
    fn note(&mut self, word: &str) -> bool {
        let (is_tokens, is_coin) = (lists(TOKEN_UNITS, word), lists(COIN_UNITS, word));
        self.tokens |= is_tokens;
        self.coin |= is_coin;
        self.is_choice |= self.awaits_other_asset && (is_tokens || is_coin);
        self.awaits_other_asset = self.ends_with_asset && matches!(word, "or" | "and")
            || self.awaits_other_asset && matches!(word, "or" | "base" | "whole");
        self.ends_with_asset = is_tokens || is_coin;
        is_tokens || is_coin
    }

    fn read_unit(&mut self, text: &str) -> Result<(), String> {
        let is_known = |it: &String| self.note(it) || lists(AMOUNT_WORDS, it) || lists(REMARKS, it);
        words(text).iter().all(is_known).then_some(()).ok_or_else(|| text.into())
    }
}

#[derive(Default)]
pub(crate) struct Heading {
    /// Above the amounts. The first of these three that names an asset gives the unit.
    column: Named,
    /// In a title's brackets, or after its `in`.
    stated: Named,
    /// Anywhere in a title.
    mentioned: Named,
    /// Stated before the amounts' cell. Unless that cell gives the unit, this must agree with the titles.
    first_cell: Named,
    /// The number of the line that names the columns, and what parts them.
    line: usize,
    separator: char,
    /// The headings of the columns after the amounts.
    further: Vec<String>,
}

impl Heading {
    /// Of the numbered `lines`, the last that has columns names them, and the others are titles. The
    /// payees' lines begin with `indent` empty cells, and `is_spaced` says that only spaces part theirs.
    pub fn read(lines: &[(&str, usize)], indent: usize, is_spaced: bool) -> Result<Self> {
        let mut heading = Self::default();
        let columns = lines.iter().rev().find_map(|&(line, at)| Some((columns(line, indent)?, at)));
        let spaced = || {
            lines
                .last()
                .filter(|_| is_spaced)
                .and_then(|&(line, at)| Some((spaced_columns(line)?, at)))
        };
        let columns = columns.or_else(spaced);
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
        // A title with a comma may have passed for the columns' line.
        if let Some(((_, cells), at)) = spaced().filter(|(_, at)| *at != heading.line) {
            Named::default().read_unit(&cells[1]).map_err(|unit| other_unit(at, &unit))?;
        }
        Ok(heading)
    }

    pub fn require_unit(&self, asset: Asset) -> Result<()> {
        Self::require_first_named(&[&self.column, &self.stated, &self.mentioned], asset)?;
        Self::require_first_named(&[&self.column, &self.first_cell], asset)
    }

    fn require_first_named(places: &[&Named], asset: Asset) -> Result<()> {
        let Some(named) = places.iter().find(|it| it.tokens || it.coin) else { return Ok(()) };
        let unit = if named.tokens { Asset::TOKEN } else { Asset::COIN };
        let cause = match named.tokens && named.coin {
            true if named.is_choice => return Ok(()),
            false if unit == asset => return Ok(()),
            true => "the heading names both assets; put the unit above the amounts, as in `address,amount (KST)`".into(),
            false => format!("the heading names {}, but this address takes {}", unit.name, asset.name),
        };
        Err(Error::BadRequest(cause))
    }

    /// Whether a cell in a column after the amounts can be ignored. Any other might give their unit.
    pub fn is_note(&self, separator: char, column: usize, cell: &str) -> bool {
        let cell = trim_paste(cell).to_lowercase();
        separator == self.separator
            && self.further.get(column).is_some_and(|heading| names_notes(heading))
            && !(is_other_unit(&cell) || lists(TOKEN_UNITS, &cell) || lists(COIN_UNITS, &cell))
    }

    /// The same holds for a heading with no cells under it, as in `Amount, mLTC`.
    pub fn require_only_notes(&self) -> Result<()> {
        let other = self.further.iter().find(|it| !words(it).is_empty() && !names_notes(it));
        other.map_or(Ok(()), |unit| Err(other_unit(self.line, unit)))
    }

    /// What stands before the amounts' cell is read as a title, since `Payouts in mLTC, net` is one.
    fn read_columns(&mut self, cells: &[String]) -> Result<(), String> {
        self.further = cells[2..].to_vec();
        // `Address (Litecoin)` must not outrank a title.
        let stated = std::mem::take(&mut self.stated);
        self.read_title(&cells[0])?;
        self.first_cell = std::mem::replace(&mut self.stated, stated);
        self.column.read_unit(&cells[1])
    }

    fn read_title(&mut self, title: &str) -> Result<(), String> {
        let title = String::from_iter(title.chars().map(narrow));
        let is_bracket = |c| OPENING_BRACKETS.contains(&c) || CLOSING_BRACKETS.contains(&c);
        let mut depth = 0usize;
        for part in title.split_inclusive(is_bracket) {
            if depth > 0 {
                self.stated.read_unit(part.trim_end_matches(is_bracket))?;
            }
            depth =
                if part.ends_with(OPENING_BRACKETS) { depth + 1 } else { depth.saturating_sub(1) };
        }
        let all = words(&title);
        if all.windows(2).any(|pair| pair[0] == "base" && lists("unit units", &pair[1])) {
            return Err(title);
        }
        if let Some((_, unit)) = all.split_first().filter(|(first, _)| lists(UNIT_WORDS, first)) {
            self.stated.read_unit(&unit.join(" "))?;
        }
        let mut follows_in = false;
        for word in title.split(parts_words).filter(|word| !word.is_empty()) {
            let (small, parts) = (word.to_lowercase(), words(word));
            let is_code = word.len() == 3 && word.bytes().all(|it| it.is_ascii_uppercase());
            // `Sat` is a day.
            if is_other_unit(&small)
                || word == "sat"
                || parts.iter().any(|part| !self.mentioned.note(part) && is_other_unit(part))
                || follows_in && small != "whole" && !self.stated.note(&small)
                || is_code
                    && ![TOKEN_UNITS, COIN_UNITS, AMOUNT_WORDS].iter().any(|it| lists(it, &small))
            {
                return Err(word.into());
            }
            follows_in = small == "in" || follows_in && small == "whole";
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
    COIN_UNITS.split(' ').chain(["kst"]).any(is_prefixed) && !lists(COIN_UNITS, word)
        || lists(OTHER_UNITS, word)
        || word.contains(
            |c| matches!(c, '$' | '¢'..='¥' | '฿' | '₠'..='\u{20cf}' | '￠' | '￡' | '￥' | '￦'),
        )
}

/// Every word counts, since `currency_id` and `Asset Name` are no notes.
fn names_notes(heading: &str) -> bool {
    let words = words(heading);
    words.iter().any(|word| lists(NOTE_WORDS, word))
        && words.iter().all(|word| lists(NOTE_WORDS, word) || lists(NOTE_QUALIFIERS, word))
}

/// A line's separator and its cells, if it has one for the amounts. Those before that one are joined.
fn columns(line: &str, indent: usize) -> Option<(char, Vec<String>)> {
    let separator = ['\t', ';', ','].into_iter().find(|&mark| line.contains(mark));
    let cells = match separator {
        Some(separator) => {
            let cells = split(line, separator);
            let (before, rest) = cells.split_at_checked(indent + 1)?;
            [&[before.join(" ")], rest].concat()
        }
        None => {
            let (first, rest) = trim_paste(line).split_once(' ')?;
            lists(ADDRESS_WORDS, &first.to_lowercase()).then(|| vec![first.into(), rest.into()])?
        }
    };
    (!words(cells.get(1)?).is_empty()).then_some((separator.unwrap_or(' '), cells))
}

/// The same for the line above payees whose cells only spaces part. One with no sign of columns is a title.
fn spaced_columns(line: &str) -> Option<(char, Vec<String>)> {
    let line = trim_paste(line).replace(|c: char| c.is_whitespace() || c == '|', " ");
    let names_payee = |(first, _): &(&str, _)| {
        [PAYEE_WORDS, ADDRESS_WORDS].iter().any(|it| lists(it, &first.to_lowercase()))
    };
    let (first, rest) = line.split_once("  ").or(line.split_once(' ').filter(names_payee))?;
    let rest =
        rest.split_whitespace().skip_while(|word| lists(ADDRESS_WORDS, &word.to_lowercase()));
    Some((' ', vec![first.into(), Vec::from_iter(rest).join(" ")]))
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

/// East Asian keyboards type wide forms of the ASCII characters.
fn narrow(c: char) -> char {
    match c {
        '！'..='～' => char::from(b'!' + (c as u32 - '！' as u32) as u8),
        _ => c,
    }
}

fn parts_words(c: char) -> bool {
    let is_wide_mark = matches!(c, '«' | '»' | '‒'..='‧' | '‹' | '›' | '、'..='〟' | '（'..='／' | '：' | '［' | '］');
    is_wide_mark || c.is_whitespace() || c.is_ascii_punctuation() && !matches!(c, '$' | '%')
}

fn lists(list: &str, word: &str) -> bool {
    list.split(' ').any(|listed| listed == word)
}
