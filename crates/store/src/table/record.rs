//! The fixed-size records in a table.
//!
//! Each is a fact and a signed weight. Weights add up from layer to layer, and a fact whose total
//! is zero is left out. So one merge serves every kind, and its result doesn't depend on how the
//! layers were grouped.

use std::cmp::Ordering;

use bitcoin::hashes::Hash;
use kestrel_chain::{OutPoint, Txid, outpoint_key, owner_key};
use kestrel_ledger::{Entry, Owner};
use zerocopy::big_endian::U64 as BigU64;
use zerocopy::little_endian::{I64, U32};
use zerocopy::{FromBytes, Immutable, IntoBytes, KnownLayout, Unaligned};

/// The parts of a table's body, in the order that they are written.
#[derive(Clone, Copy)]
pub enum Section {
    Rows,
    Balances,
    Postings,
    Headers,
    RowIndex,
    BalanceIndex,
}

pub const SECTIONS: usize = Section::BalanceIndex as usize + 1;

pub trait Record: FromBytes + IntoBytes + Immutable + Unaligned + Copy + 'static {
    const SECTION: Section;
    /// The weight is this many bytes at the record's end.
    const WEIGHT_BYTES: usize;

    /// What a row's creation or spending means for this section. `key` is that record's.
    fn of(key: u64, row: &Row) -> Self;

    /// Evenly spread. Records are sorted by it, and then by their fact.
    fn key(&self) -> u64;
    fn add_weight(&mut self, other: &Self);

    #[inline]
    fn fact(&self) -> &[u8] {
        &self.as_bytes()[..size_of::<Self>() - Self::WEIGHT_BYTES]
    }

    #[inline]
    fn is_void(&self) -> bool {
        self.as_bytes()[size_of::<Self>() - Self::WEIGHT_BYTES..].iter().all(|&byte| byte == 0)
    }

    /// The same fact with the opposite weight. Every weight is little-endian two's complement.
    fn negated(&self) -> Self {
        let (mut record, mut carry) = (*self, true);
        for byte in &mut record.as_mut_bytes()[size_of::<Self>() - Self::WEIGHT_BYTES..] {
            (*byte, carry) = (!*byte).overflowing_add(carry.into());
        }
        record
    }

    fn order(&self, other: &Self) -> Ordering {
        self.key().cmp(&other.key()).then_with(|| self.fact().cmp(other.fact()))
    }
}

/// A record that can be found by its key in one step.
pub trait Indexed: Record {
    const INDEX: Section;
}

#[inline]
pub fn entry_key(outpoint: &OutPoint) -> u64 {
    outpoint_key(outpoint.txid.as_byte_array(), outpoint.vout)
}

/// An entry that was created (weight 1) or spent (weight -1).
#[derive(Clone, Copy, FromBytes, IntoBytes, KnownLayout, Immutable, Unaligned)]
#[repr(C)]
pub struct Row {
    txid: [u8; 32],
    vout: U32,
    entry: [u8; Entry::BYTES],
    /// It guards the entry in a block's mapped rows, which have no pages.
    entry_sum: U32,
    pub weight: i8,
}

impl Row {
    #[inline]
    pub fn new(outpoint: &OutPoint, entry: &Entry, weight: i8) -> Row {
        let (txid, vout) = (outpoint.txid.to_byte_array(), outpoint.vout.into());
        let entry = entry.to_bytes();
        Row { txid, vout, entry, entry_sum: Row::sum(&entry).into(), weight }
    }

    /// The first two fields of the entry's fixed form, unchecked.
    #[inline]
    fn amount_and_owner(&self) -> (i64, &[u8; Owner::BYTES]) {
        let (amount, rest) = self.entry.split_first_chunk().expect("an entry has an amount");
        (i64::from_le_bytes(*amount), rest.first_chunk().expect("an entry has an owner"))
    }

    #[inline]
    pub fn owner_key(&self) -> u64 {
        owner_key(self.amount_and_owner().1)
    }

    #[inline]
    fn sum(entry: &[u8; Entry::BYTES]) -> u32 {
        twox_hash::XxHash3_64::oneshot(entry) as u32
    }

    /// Reads a byte of each cache line that the row lies on.
    #[inline]
    pub fn touch(&self) -> u8 {
        self.txid[0] ^ self.entry[8] ^ self.weight.cast_unsigned()
    }

    #[inline]
    pub fn outpoint(&self) -> OutPoint {
        OutPoint::new(Txid::from_byte_array(self.txid), self.vout.get())
    }

    #[inline]
    pub fn entry(&self) -> Option<Entry> {
        Entry::from_bytes(&self.entry).filter(|_| Row::sum(&self.entry) == self.entry_sum.get())
    }
}

impl Record for Row {
    const SECTION: Section = Section::Rows;
    const WEIGHT_BYTES: usize = 1;

    #[inline]
    fn of(_: u64, row: &Row) -> Row {
        *row
    }

    #[inline]
    fn key(&self) -> u64 {
        outpoint_key(&self.txid, self.vout.get())
    }

    fn add_weight(&mut self, other: &Self) {
        self.weight = self.weight.wrapping_add(other.weight);
    }
}

impl Indexed for Row {
    const INDEX: Section = Section::RowIndex;
}

/// A change in an owner's balance, modulo 2^64. The true total fits, so the sum is exact.
#[derive(Clone, Copy, FromBytes, IntoBytes, KnownLayout, Immutable, Unaligned)]
#[repr(C)]
pub struct Balance {
    pub owner: [u8; Owner::BYTES],
    pub change: I64,
}

impl Record for Balance {
    const SECTION: Section = Section::Balances;
    const WEIGHT_BYTES: usize = 8;

    #[inline]
    fn of(_: u64, row: &Row) -> Balance {
        let (amount, owner) = row.amount_and_owner();
        Balance { owner: *owner, change: amount.wrapping_mul(row.weight.into()).into() }
    }

    #[inline]
    fn key(&self) -> u64 {
        owner_key(&self.owner)
    }

    fn add_weight(&mut self, other: &Self) {
        self.change = self.change.get().wrapping_add(other.change.get()).into();
    }
}

impl Indexed for Balance {
    const INDEX: Section = Section::BalanceIndex;
}

/// A hint that an owner has an entry. Keys can collide, so the entry itself has the last word.
#[derive(Clone, Copy, FromBytes, IntoBytes, KnownLayout, Immutable, Unaligned)]
#[repr(C)]
pub struct Posting {
    pub owner_key: BigU64,
    pub entry_key: BigU64,
    weight: i8,
}

impl Posting {
    /// A place among the postings to search for.
    pub fn at(owner: &Owner, entry_key: u64) -> Posting {
        Posting {
            owner_key: owner_key(owner.as_bytes()).into(),
            entry_key: entry_key.into(),
            weight: 0,
        }
    }
}

impl Record for Posting {
    const SECTION: Section = Section::Postings;
    const WEIGHT_BYTES: usize = 1;

    #[inline]
    fn of(key: u64, row: &Row) -> Posting {
        Posting { owner_key: key.into(), entry_key: row.key().into(), weight: row.weight }
    }

    #[inline]
    fn key(&self) -> u64 {
        self.owner_key.get()
    }

    fn add_weight(&mut self, other: &Self) {
        self.weight = self.weight.wrapping_add(other.weight);
    }
}

/// The records whose keys fall in one range. A search for an absent key seldom goes further.
#[derive(
    Clone, Copy, Default, PartialEq, FromBytes, IntoBytes, KnownLayout, Immutable, Unaligned,
)]
#[repr(C)]
pub struct Bucket {
    pub first: U32,
    /// It stops at 255. Only the first records have tags.
    pub count: u8,
    pub tags: [u8; Bucket::TAGS],
}

impl Bucket {
    pub const TAGS: usize = 11;
    const MEAN_RECORDS: usize = 5;

    /// The index of the records with these keys, which must be in order.
    pub fn index(keys: impl ExactSizeIterator<Item = u64>) -> impl Iterator<Item = Bucket> {
        let buckets = keys.len().div_ceil(Bucket::MEAN_RECORDS);
        let (mut keys, mut position) = (keys.peekable(), 0u32);
        (0..buckets).map(move |number| {
            let mut bucket = Bucket { first: position.into(), ..Bucket::default() };
            while let Some(key) = keys.next_if(|&key| Bucket::number(key, buckets) == number) {
                if let Some(tag) = bucket.tags.get_mut(usize::from(bucket.count)) {
                    *tag = Bucket::tag(key);
                }
                bucket.count = bucket.count.saturating_add(1);
                position += 1;
            }
            bucket
        })
    }

    /// Rises with the key, so that buckets and records have one order.
    #[inline]
    pub fn number(key: u64, buckets: usize) -> usize {
        ((u128::from(key) * buckets as u128) >> 64) as usize
    }

    #[inline]
    pub fn tag(key: u64) -> u8 {
        key as u8
    }

    #[inline]
    pub fn is_crowded(&self) -> bool {
        usize::from(self.count) > Bucket::TAGS
    }

    /// False only if no record here has this key.
    #[inline]
    pub fn may_have(&self, key: u64) -> bool {
        // Without an early exit, the compiler compares the tags as a vector.
        let bytes: [u8; size_of::<Bucket>()] = zerocopy::transmute!(*self);
        let is_tag = |at| at >= std::mem::offset_of!(Bucket, tags);
        let has_tag = (0..bytes.len())
            .fold(false, |any, at| any | is_tag(at) & (bytes[at] == Bucket::tag(key)));
        has_tag | self.is_crowded()
    }

    /// The position of the first record with this key's tag, or else of the first without a tag.
    #[inline]
    pub fn likeliest(&self, key: u64) -> usize {
        self.first.get() as usize
            + (self.matches(key).trailing_zeros() as usize / 8).min(Bucket::TAGS)
    }

    /// Bit `8 * n + 7` is set if record `n` has this key's tag, and seldom otherwise.
    #[inline]
    pub fn matches(&self, key: u64) -> u128 {
        const ONES: u128 = u128::MAX / 0xff;
        let tags = u128::from_le_bytes(zerocopy::transmute!(*self))
            >> (8 * std::mem::offset_of!(Bucket, tags));
        let differences = tags ^ (ONES * u128::from(Bucket::tag(key)));
        let zeros = differences.wrapping_sub(ONES) & !differences & (ONES << 7);
        zeros & ((1 << (8 * usize::from(self.count).min(Bucket::TAGS))) - 1)
    }
}
