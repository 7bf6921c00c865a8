//! Hashing the records of a whole ledger, and checking the ledger against itself.

use kestrel_ledger::Tokens;
use twox_hash::XxHash3_128;

use crate::error::Result;
use crate::table::{Balance, Merge, Posting, Record, Row, Table};

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Survey {
    /// A hash of all rows, balances and postings.
    pub digest: [u8; 32],
    /// Whether each row is a live entry, the rows hold the supply, the balances and postings are those
    /// of the rows, and each table is well formed. Only a false release can make this untrue.
    pub is_consistent: bool,
}

pub fn digest(tables: &[&Table]) -> Result<[u8; 32]> {
    Ok(survey_records(tables, None)?.digest)
}

pub fn survey(tables: &[&Table], supply: Option<Tokens>) -> Result<Survey> {
    let mut survey = survey_records(tables, supply)?;
    for table in tables {
        survey.is_consistent &= table.is_well_formed()?;
    }
    Ok(survey)
}

fn survey_records(tables: &[&Table], supply: Option<Tokens>) -> Result<Survey> {
    // What the rows give and the other sections lack. A sum needs no sort, and so no memory.
    let (mut balances, mut postings) = (0u128, 0u128);
    let (mut tokens, mut are_live) = (0u128, true);
    let sections = [
        section(tables, |row: &Row| {
            let key = row.owner_key();
            let balance = Balance::of(key, row);
            are_live &= row.weight == 1 && row.entry().is_some();
            tokens += weight(&balance);
            balances = balances.wrapping_add(fingerprint(&balance));
            postings = postings.wrapping_add(fingerprint(&Posting::of(key, row)));
        })?,
        section(tables, |it: &Balance| balances = balances.wrapping_sub(fingerprint(it)))?,
        section(tables, |it: &Posting| postings = postings.wrapping_sub(fingerprint(it)))?,
    ];
    let is_consistent =
        are_live && (balances, postings) == (0, 0) && supply.is_none_or(|it| tokens == it.0.into());
    Ok(Survey { digest: blake3::hash(sections.as_flattened()).into(), is_consistent })
}

fn section<R: Record>(tables: &[&Table], mut visit: impl FnMut(&R)) -> Result<[u8; 32]> {
    let (mut records, mut hasher) = (Merge::<R>::new(tables, None)?, blake3::Hasher::new());
    while let Some((record, _)) = records.next()? {
        hasher.update(record.as_bytes());
        visit(record);
    }
    Ok(hasher.finalize().into())
}

/// No weight in a whole ledger is negative.
fn weight<R: Record>(record: &R) -> u128 {
    let bytes = &record.as_bytes()[size_of::<R>() - R::WEIGHT_BYTES..];
    bytes.iter().rfold(0, |weight, &byte| weight << 8 | u128::from(byte))
}

/// Adds up as the records of one fact do. It need not resist a forger, who could as well forge a row.
fn fingerprint<R: Record>(record: &R) -> u128 {
    XxHash3_128::oneshot(record.fact()).wrapping_mul(weight(record))
}
