//! Checking a release against itself.

use kestrel_ledger::Tokens;
use twox_hash::XxHash3_128;

use crate::error::Result;
use crate::table::{Balance, Merge, Posting, Record, Row, Table};

/// Whether each row is a live entry, the rows hold the supply, the balances and postings are those
/// of the rows, and the table is well formed.
pub fn check(table: &Table, supply: Option<Tokens>) -> Result<bool> {
    // What the rows give and the other sections lack. A sum needs no sort, and so no memory.
    let (mut balances, mut postings) = (0u128, 0u128);
    let (mut tokens, mut are_live) = (0u128, true);
    for_each(table, |row: &Row| {
        let key = row.owner_key();
        let balance = Balance::of(key, row);
        are_live &= row.weight == 1 && row.entry().is_some();
        tokens += weight(&balance);
        balances = balances.wrapping_add(fingerprint(&balance));
        postings = postings.wrapping_add(fingerprint(&Posting::of(key, row)));
    })?;
    for_each(table, |it: &Balance| balances = balances.wrapping_sub(fingerprint(it)))?;
    for_each(table, |it: &Posting| postings = postings.wrapping_sub(fingerprint(it)))?;
    Ok(are_live
        && (balances, postings) == (0, 0)
        && supply.is_none_or(|it| tokens == it.0.into())
        && table.is_well_formed()?)
}

fn for_each<R: Record>(table: &Table, mut visit: impl FnMut(&R)) -> Result<()> {
    let mut records = Merge::<R>::new(&[table], None)?;
    while let Some((record, _)) = records.next()? {
        visit(record);
    }
    Ok(())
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
