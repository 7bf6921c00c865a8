//! What has been checked of a block that is not in the log yet.

use std::sync::Arc;

use bytes::Bytes;
use kestrel_chain::{BundleError, Outline, Pool, Slice, ThinSlice};
use kestrel_protocol::Form;

use crate::prepared::Prepared;

#[derive(Default)]
pub struct Held {
    pub whole: Option<Arc<Prepared>>,
    pub outline: Option<Outline>,
    /// One place for each slice that the outline proves.
    pub slices: Vec<Option<HeldSlice>>,
    /// The block is applied, so it is held for the log's sake and not the machine's.
    pub applied: bool,
    /// A peer has asked for one of its slices.
    pub relayed: bool,
}

impl Held {
    pub fn is_thin(&self) -> bool {
        self.whole.is_none()
            && self.slices.iter().any(|slice| matches!(slice, Some(HeldSlice::Thin(..))))
    }
}

#[derive(Clone)]
pub enum HeldSlice {
    Plain(Slice),
    /// With the pool that it was checked against.
    Thin(Arc<ThinSlice>, Arc<Pool>),
}

impl HeldSlice {
    pub fn thin(
        outline: &Outline,
        mark: u8,
        index: usize,
        wire: Bytes,
        pool: &Arc<Pool>,
    ) -> Result<Self, BundleError> {
        let thin = ThinSlice::verify(outline.header(), outline, mark, index, wire, pool)?;
        Ok(Self::Thin(Arc::new(thin), pool.clone()))
    }

    pub fn plain_len(&self) -> usize {
        match self {
            Self::Plain(slice) => slice.plain_len(),
            Self::Thin(thin, _) => thin.plain_len(),
        }
    }

    /// None if the pool has been damaged since the check.
    pub fn full(&self) -> Option<Slice> {
        match self {
            Self::Plain(slice) => Some(slice.clone()),
            Self::Thin(thin, pool) => thin.fill(pool),
        }
    }

    /// The bytes for a peer. A thin slice is made against `pool`.
    pub fn read(&self, form: Form, pool: &Arc<Pool>) -> Option<Bytes> {
        match (form, self) {
            (Form::Plain, _) => Some(self.full()?.wire()),
            (Form::Thin, Self::Thin(thin, own)) if Arc::ptr_eq(own, pool) => thin.pass_on(pool),
            (Form::Thin, _) => Some(self.full()?.thin(pool)),
        }
    }
}
