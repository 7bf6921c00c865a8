//! A thin slice that has been verified, and is kept as it came.

use bitcoin::block::Header;
use bytes::Bytes;
use twox_hash::XxHash3_64;

use crate::hash::Hash;
use crate::list::List;
use crate::section::{self, Pooled, Section};
use crate::slice::Place;
use crate::{BundleError, Outline, Pool, Slice};

/// A whole branch of these waits in a fraction of the memory of its slices, and a relay passes them
/// on unchanged. The check needs only the txids of the pool's transactions, not their bytes.
pub struct ThinSlice {
    place: Place,
    /// Without the branch.
    section: Bytes,
    wire: Bytes,
    root: Hash,
    plain_len: usize,
    /// The txids that the check had to hash, in order.
    hashed: Vec<Hash>,
    /// Of all its txids. It shows that the pool gives the same leaves the second time.
    ids_sum: u64,
}

fn ids_sum(list: &List) -> u64 {
    XxHash3_64::oneshot(list.ids().as_flattened())
}

impl ThinSlice {
    /// Checks a peer's bytes against a header and its outline. After a [`BundleError::Miss`], ask
    /// for the full slice.
    pub fn verify(
        header: &Header,
        outline: &Outline,
        mark: u8,
        index: usize,
        wire: Bytes,
        pool: &Pool,
    ) -> Result<Self, BundleError> {
        let check = || {
            let (place, section) = Place::read(header, outline, index, &wire)?;
            let mut list = section::read_all(&section, place.leaves().len(), Pooled::Ids(pool))?;
            let due: Vec<_> = list.unhashed().collect();
            list.hash();
            let root = place.check(&list, mark)?;
            let hashed = due.into_iter().map(|at| list.ids()[at]).collect();
            let (plain_len, ids_sum) = (list.leaf_bytes(), ids_sum(&list));
            Ok(Self { place, section, wire, root, plain_len, hashed, ids_sum })
        };
        // A short id may name another transaction here than at an honest sender, and then any check
        // of the contents can fail. A liar gains nothing: the full slice convicts it.
        check().map_err(|error| match error {
            BundleError::Malformed | BundleError::WrongSlices => error,
            _ => BundleError::Miss,
        })
    }

    /// The slice in full. None unless `pool` still gives what it gave to [`ThinSlice::verify`].
    pub fn fill(&self, pool: &Pool) -> Option<Slice> {
        let list = self.read_again(Pooled::Whole(pool))?;
        Some(Slice::new(self.place.clone(), Section::new(list, self.root, None)))
    }

    fn read_again(&self, pooled: Pooled) -> Option<List> {
        let mut list = section::read_all(&self.section, self.place.leaves().len(), pooled).ok()?;
        list.name(&self.hashed);
        (ids_sum(&list) == self.ids_sum).then_some(list)
    }

    /// As [`Slice::plain_len`].
    pub fn plain_len(&self) -> usize {
        self.plain_len
    }

    /// The bytes for a peer with the same `pool`: those that came, unless their sender spelt out
    /// leaves that it holds. One sender with an empty pool must not fatten the whole swarm's copies.
    pub fn pass_on(&self, pool: &Pool) -> Option<Bytes> {
        match section::is_thinnest(&self.section, &self.read_again(Pooled::Ids(pool))?, pool) {
            true => Some(self.wire.clone()),
            false => Some(self.fill(pool)?.thin(pool)),
        }
    }
}
