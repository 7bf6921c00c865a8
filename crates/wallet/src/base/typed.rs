//! Numbers as people type them. Every interface reads them here, so that all agree on each spelling.

use kestrel_ledger::{trim_paste, unpaste};

use crate::base::{Error, Result};

/// Base units for a virtual byte, such as `2` or `1,5`.
pub fn fee_rate(text: &str) -> Result<f64> {
    let bad = || Error::BadAmount("a fee rate is a number, such as 2 or 1.5".into());
    let number = Number::read(text, "").map_err(|_| bad())?;
    // The node itself writes rates such as 1.004, and the smaller reading is the safe one.
    if number.doubtful_mark == Some(',') {
        return Err(refusal(text, &number.two_ways(true)));
    }
    let rate = format!("0{}.{}0", number.whole, number.fraction).parse().ok();
    rate.filter(|rate: &f64| rate.is_finite()).ok_or_else(bad)
}

/// A block's height, such as `850000` or `850,000`.
pub fn height(text: &str) -> Result<u32> {
    let digits = match Number::read(text, "") {
        // No height has decimals, so this mark can only set off thousands.
        Ok(Number { whole, fraction, doubtful_mark: Some(_) }) => Some(whole + &fraction),
        Ok(Number { whole, fraction, .. }) => fraction.is_empty().then_some(whole),
        Err(_) => None,
    };
    let height = digits.and_then(|digits| digits.parse().ok());
    height.ok_or_else(|| refusal(text, "is not the height of a block, such as 850000"))
}

/// A long text without the blanks, line breaks and quoting marks that mail and chat add.
pub(crate) fn unwrapped(text: &str) -> String {
    unpaste(&String::from_iter(
        text.split(['\r', '\n']).map(|line| line.trim_start_matches(['>', ' '])),
    ))
}

/// The digits on each side of a number's decimal mark.
pub(crate) struct Number {
    pub whole: String,
    pub fraction: String,
    /// The decimal mark, if it could as well set off thousands, as in `1,234`.
    pub doubtful_mark: Option<char>,
}

pub(crate) enum Flaw {
    NotANumber,
    OddSeparators,
}

impl Number {
    /// Reads `1234.5`, `1,234.5`, `1.234,5`, `1 234,5` and `1'234.5`, with or without `unit` after.
    pub fn read(text: &str, unit: &str) -> Result<Self, Flaw> {
        let lower = trim_paste(text).to_lowercase();
        let number = trim_paste(lower.strip_suffix(&unit.to_lowercase()).unwrap_or(&lower));
        let number = number.strip_prefix('+').unwrap_or(number).replace(is_spacer, " ");
        if !number.chars().all(|c| matches!(c, '0'..='9' | '.' | ',' | ' '))
            || !number.contains(|c: char| c.is_ascii_digit())
        {
            return Err(Flaw::NotANumber);
        }
        // The last mark is the decimal one, unless it is repeated.
        let last = number.chars().rfind(|c| matches!(c, '.' | ','));
        let point = last.filter(|&mark| number.matches(mark).count() == 1);
        let (whole, fraction) =
            point.and_then(|point| number.split_once(point)).unwrap_or((&number, ""));

        let separator = whole.chars().find(|c| !c.is_ascii_digit());
        let groups: Vec<&str> = whole.split(separator.unwrap_or(' ')).collect();
        let is_triple =
            |group: &&str| group.len() == 3 && group.bytes().all(|byte| byte.is_ascii_digit());
        let could_lead = (1..=3).contains(&groups[0].len()) && !groups[0].starts_with('0');
        let places: Vec<&str> = fraction.split(' ').collect();
        if (separator.is_some() && !(could_lead && groups[1..].iter().all(is_triple)))
            || !places[..places.len() - 1].iter().all(is_triple)
        {
            return Err(Flaw::OddSeparators);
        }
        if let ([whole, last], Some(mark @ ('.' | ',')), "") = (&groups[..], separator, fraction) {
            // In `1.250,` the comma may only end a clause, and so says nothing of the point.
            let (whole, fraction) = (whole.to_string(), last.to_string());
            return Ok(Self { whole, fraction, doubtful_mark: Some(mark) });
        }
        let is_doubtful = separator.is_none() && could_lead && fraction.len() == 3;
        Ok(Self {
            whole: groups.concat(),
            fraction: places.concat(),
            doubtful_mark: point.filter(|_| is_doubtful),
        })
    }

    /// Says how to write each reading of a number with a doubtful mark.
    pub fn two_ways(&self, may_be_small: bool) -> String {
        let Self { whole, fraction, .. } = self;
        let small = if may_be_small { format!(" or {whole}.{fraction}0") } else { String::new() };
        format!("can be read two ways; write {whole}{fraction}{small}")
    }
}

/// What sets off thousands and is never a decimal mark. A tab or a line break parts two numbers.
fn is_spacer(c: char) -> bool {
    (c.is_whitespace() && !c.is_control()) || matches!(c, '_' | '\'' | '\u{2019}')
}

pub(crate) fn refusal(text: &str, cause: &str) -> Error {
    Error::BadAmount(format!("{:?} {cause}", crate::base::excerpt(text)))
}

/// A text as one line that can neither command a terminal nor reorder what stands beside it.
pub(crate) fn one_line(text: &str) -> String {
    let is_control =
        |c: char| c.is_control() || matches!(c, '\u{2028}'..='\u{202e}' | '\u{2066}'..='\u{2069}');
    Vec::from_iter(text.split(is_control).filter(|part| !part.is_empty())).join(" ").trim().into()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_fee_rate_takes_either_decimal_mark() {
        for (text, rate) in
            [("1,5", 1.5), (" 1.5\r\n", 1.5), ("2", 2.0), ("1.004", 1.004), ("1 500", 1_500.0)]
        {
            assert_eq!(fee_rate(text), Ok(rate), "{text}");
        }
        assert!(fee_rate("1,500").unwrap_err().to_string().contains("write 1500 or 1.5000"));
        for text in ["1 5", "NaN", "inf", "-1", "", &"9".repeat(400)] {
            assert!(fee_rate(text).unwrap_err().to_string().contains("is a number"), "{text}");
        }
    }

    #[test]
    fn a_mark_at_the_end_does_not_settle_what_the_other_one_means() {
        for text in ["1.250,", "1,250."] {
            let refusal = crate::api::Units::parse(text, crate::base::Asset::COIN).unwrap_err();
            assert!(refusal.to_string().contains("two ways"), "{text}");
        }
    }

    #[test]
    fn a_height_may_have_its_thousands_set_off() {
        for text in ["850000", "850,000", "850.000", "850\u{202f}000", " +850000\n"] {
            assert_eq!(height(text), Ok(850_000), "{text}");
        }
        for text in ["85 0000", "8.5", "-1", "", "4294967296"] {
            assert!(height(text).is_err(), "{text}");
        }
    }
}
