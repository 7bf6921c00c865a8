//! Amounts as people write them.

use crate::api::Units;
use crate::base::{Error, FEE_RATE_KVB, Flaw, Number, Result, refusal};

/// How people count one of the two things that a wallet holds.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Asset {
    pub name: &'static str,
    decimals: u8,
}

impl Asset {
    pub const TOKEN: Self = Self { name: "KST", decimals: 0 };
    pub const COIN: Self = Self { name: "coin", decimals: 8 };
}

impl Units {
    /// The amount in whole tokens or coins, with no needless zeros.
    pub fn decimal(self, asset: Asset) -> String {
        let places = usize::from(asset.decimals);
        let digits = format!("{:0>1$}", self.0.unsigned_abs(), places + 1);
        let (whole, fraction) = digits.split_at(digits.len() - places);
        let sign = if self.0 < 0 { "-" } else { "" };
        match fraction.trim_end_matches('0') {
            "" => format!("{sign}{whole}"),
            fraction => format!("{sign}{whole}.{fraction}"),
        }
    }

    /// The same, with the asset's name.
    pub fn named(self, asset: Asset) -> String {
        format!("{} {}", self.decimal(asset), asset.name)
    }

    /// Reads whole tokens or coins as people type them: `1234.5`, `1,234.5`, `1.234,5`, `1 234,5`,
    /// with or without the asset's name after. It never guesses what `1,234` means, and never rounds.
    pub fn parse(text: &str, asset: Asset) -> Result<Self> {
        let Asset { name: unit, decimals } = asset;
        let bad = |cause: &str| refusal(text, cause);
        let number = Number::read(text, unit).map_err(|flaw| match flaw {
            Flaw::NotANumber => bad(&format!("is not an amount of {unit}")),
            Flaw::OddSeparators => {
                bad("has spaces or separators in odd places; write it like 1234.5")
            }
        })?;
        if number.doubtful_mark.is_some() {
            return Err(bad(&number.two_ways(decimals >= 3)));
        }
        Self::from_digits(text, (&number.whole, &number.fraction), asset)
    }

    /// The amount with these digits on each side of its decimal mark. Errors quote `text`.
    pub(crate) fn from_digits(
        text: &str,
        (whole, fraction): (&str, &str),
        asset: Asset,
    ) -> Result<Self> {
        let Asset { name: unit, decimals } = asset;
        let bad = |cause: &str| refusal(text, cause);
        let (fraction, places) = (fraction.trim_end_matches('0'), usize::from(decimals));
        if fraction.len() > places {
            return Err(bad(&format!("is too fine: {unit} has {decimals} decimal places")));
        }
        let units = format!("0{whole}{fraction:0<places$}").parse::<u64>();
        units.map(Self::from).map_err(|_| bad("is more than there can be"))
    }
}

/// As much of a bad value as an error repeats.
pub(crate) fn excerpt(text: &str) -> String {
    format!("{:.40}", text.trim())
}

pub(crate) fn amount(Units(units): Units, most: u64) -> Result<u64> {
    match u64::try_from(units) {
        Ok(units) if (1..=most).contains(&units) => Ok(units),
        _ if units <= 0 => Err(Error::BadAmount("an amount must be more than zero".into())),
        _ => Err(Error::BadAmount(format!("{units} units is more than there can be"))),
    }
}

/// From base units for a virtual byte to the same for 1,000.
pub(crate) fn per_kvb(per_vbyte: f64) -> Result<u64> {
    let (rate, (low, high)) = ((per_vbyte * 1000.0).round() as u64, FEE_RATE_KVB.into_inner());
    FEE_RATE_KVB.contains(&rate).then_some(rate).ok_or_else(|| {
        Error::BadAmount(format!(
            "a fee rate is {} to {} base units for a virtual byte",
            low / 1000,
            high / 1000
        ))
    })
}

/// Unix seconds as RFC 3339.
pub fn utc(time: u64) -> String {
    let time = i64::try_from(time).ok().and_then(|time| jiff::Timestamp::from_second(time).ok());
    time.map(|time| time.to_string()).unwrap_or_default()
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;

    use super::*;

    fn kst(decimals: u8) -> Asset {
        Asset { decimals, ..Asset::TOKEN }
    }

    #[test]
    fn an_error_repeats_only_the_start_of_a_long_value() {
        let error = Units::parse(&"é".repeat(1000), kst(2)).unwrap_err().to_string();
        assert_eq!(error.matches('é').count(), 40);
    }

    #[test]
    fn amounts_are_read_as_people_type_them() {
        let forms = [
            "1234.5",
            "1,234.5",
            "1.234,50",
            "1 234,5",
            "1'234.5",
            "+1_234.500 kst",
            "\"1234.5KST\"\r\n",
            "1\u{a0}234.5",
            "1 234.500 00",
        ];
        for text in forms {
            assert_eq!(Units::parse(text, kst(2)), Ok(Units(123_450)), "{text}");
        }
        for (text, units) in
            [(".5", 500), ("0,125", 125), ("7.", 7_000), ("1,000,000", 1_000_000_000)]
        {
            assert_eq!(Units::parse(text, kst(3)), Ok(Units(units)), "{text}");
        }
    }

    #[test]
    fn a_doubtful_amount_is_refused_with_its_cause() {
        let cases = [
            ("1,234", "two ways"),
            ("1.234", "two ways"),
            ("1.2345", "too fine"),
            ("1,23,4", "odd places"),
            ("1.2.3", "odd places"),
            ("1 5", "odd places"),
            ("1\u{202f}5", "odd places"),
            ("1'5", "odd places"),
            ("1_5", "odd places"),
            ("1, 5", "odd places"),
            ("0.1 5", "odd places"),
            ("12 3456", "odd places"),
            ("1 234,567.5", "odd places"),
            ("100\n200", "not an amount"),
            ("100\t200", "not an amount"),
            ("-5", "not an amount"),
            ("1e3", "not an amount"),
            ("5 BTC", "not an amount"),
            (".", "not an amount"),
            ("99999999999999999999", "more than there can be"),
        ];
        for (text, cause) in cases {
            assert!(Units::parse(text, kst(3)).unwrap_err().to_string().contains(cause), "{text}");
        }
    }

    proptest! {
        #[test]
        fn what_is_shown_is_read_back_or_refused(units: u64, decimals in 0..=18u8) {
            let shown = Units::from(units >> (units % 64)).decimal(kst(decimals));
            match Units::parse(&shown, kst(decimals)) {
                Ok(read) => prop_assert_eq!(read, Units::from(units >> (units % 64))),
                Err(error) => prop_assert!(error.to_string().contains("two ways")),
            }
        }
    }
}
