//! Altering a table and making its hashes fit, as a builder's bad memory would.

use kestrel_store::Pin;

/// A table ends with its footer's hash, the footer's length, a version and a magic.
const TRAILER_BYTES: usize = 48;
const PAGE_BYTES: usize = 4096;
const SUM_BYTES: usize = 16;

/// Replaces the first of each pair with the second in a table's footer, and gives the new pin.
pub fn reseal(table: &mut [u8], swaps: &[(Vec<u8>, Vec<u8>)]) -> Pin {
    let start = footer_start(table);
    let (rest, trailer) = table.split_at_mut(table.len() - TRAILER_BYTES);
    let footer = &mut rest[start..];
    for (old, new) in swaps {
        let places = 0..footer.len().saturating_sub(old.len() - 1);
        for at in Vec::from_iter(places.filter(|&at| footer[at..].starts_with(old))) {
            footer[at..][..new.len()].copy_from_slice(new);
        }
    }
    let pin = Pin(blake3::hash(footer).into());
    trailer[..32].copy_from_slice(&pin.0);
    pin
}

/// Faults in a release that leave every record as it is.
#[derive(Clone, Copy, Debug)]
pub enum Flaw {
    BalanceIndex,
    RowIndex,
    OldHeader,
    PostingOrder,
}

impl Flaw {
    pub const ALL: [Flaw; 4] =
        [Flaw::BalanceIndex, Flaw::RowIndex, Flaw::OldHeader, Flaw::PostingOrder];

    /// Gives the new pin.
    pub fn put_in(self, table: &mut [u8]) -> Pin {
        use kestrel_chain::{BlockId, Checkpoint};
        type Hash = [u8; 32];
        type Span = (Hash, Option<(BlockId, Hash)>, Checkpoint, Hash, Vec<Checkpoint>);

        let end = footer_start(table);
        let (_kind, body_bytes, old_sums, contents): (u8, usize, Vec<[u8; SUM_BYTES]>, Vec<u8>) =
            postcard::from_bytes(&table[end..]).unwrap();
        let (_, sections): (Span, [(usize, usize); 6]) = postcard::from_bytes(&contents).unwrap();
        let [_, _, postings, headers, row_index, balance_index] = sections.map(|it| it.0);
        let (body, sums) = table[..end].split_at_mut(body_bytes);
        match self {
            // A bucket's first tag is its sixth byte.
            Flaw::BalanceIndex => body[balance_index + 5] ^= 0x80,
            Flaw::RowIndex => body[row_index + 5] ^= 0x80,
            // This is in the Merkle root, which recoveries rest on.
            Flaw::OldHeader => body[headers + 40] ^= 1,
            Flaw::PostingOrder => body[postings..][..2 * 17].rotate_left(17),
        }
        sums.copy_from_slice(&sums_of(body));
        let swap = (old_sums.concat(), sums_of(sums));
        reseal(table, &[swap])
    }
}

fn sums_of(pages: &[u8]) -> Vec<u8> {
    let sum = |page| blake3::hash(page).as_bytes()[..SUM_BYTES].to_vec();
    pages.chunks(PAGE_BYTES).flat_map(sum).collect()
}

fn footer_start(table: &[u8]) -> usize {
    let (rest, trailer) = table.split_at(table.len() - TRAILER_BYTES);
    rest.len() - u32::from_le_bytes(trailer[32..36].try_into().unwrap()) as usize
}
