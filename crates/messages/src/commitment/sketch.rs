//! A short list of where a subtree has hits. Nearly all of a wallet's keys have none, and a sketch
//! proves that in fewer bytes than a path to a leaf does.

use serde::de::Error;
use serde::{Deserialize, Deserializer, Serialize};

use super::{Fingerprints, Place, meets};
use crate::lookup::Fingerprint;

/// A subtree's fingerprints are cut into this many equal *cells*.
const CELLS: u64 = 512;
/// A sketch of more entries would cost more than the hash that halves it.
const SKETCH_ENTRIES: usize = 48;

/// The cells that hold a hit, each less the one before.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Sketch(
    #[serde(serialize_with = "crate::rice::serialize", deserialize_with = "read_steps")]
    pub(super) Vec<u64>,
);

impl Sketch {
    /// `fingerprints` must be sorted. None if they are too many, or the place too narrow to cut.
    pub(super) fn of(
        place: Place,
        fingerprints: impl ExactSizeIterator<Item = Fingerprint>,
    ) -> Option<Self> {
        let (start, width) = grid(place).filter(|_| fingerprints.len() <= SKETCH_ENTRIES)?;
        let mut cells = Vec::from_iter(fingerprints.map(|it| (it - start) / width));
        cells.dedup();
        Some(Self(crate::rice::steps(&cells)))
    }

    /// The cells that hold a hit and meet what was `asked`, in order. None if the sketch is malformed.
    pub(super) fn narrow(&self, place: Place, asked: &[Fingerprints]) -> Option<Vec<Fingerprints>> {
        let ((start, width), mut cell, mut met) = (grid(place)?, 0u64, Vec::new());
        for &step in &self.0 {
            cell = cell.checked_add(step).filter(|&cell| cell < CELLS)?;
            let range = start + cell * width..=start + (cell + 1) * width - 1;
            met.extend(meets(asked, range.clone()).then_some(range));
        }
        Some(met)
    }
}

fn read_steps<'de, D: Deserializer<'de>>(deserializer: D) -> Result<Vec<u64>, D::Error> {
    let steps = crate::rice::deserialize(deserializer)?;
    (steps.len() <= SKETCH_ENTRIES)
        .then_some(steps)
        .ok_or_else(|| Error::custom("malformed sketch"))
}

/// A place's first fingerprint, and how many lie in each of its cells.
fn grid(place: Place) -> Option<(Fingerprint, u64)> {
    let (start, end) = place.fingerprints().into_inner();
    Some((start, (end + 1 - start) / CELLS)).filter(|&(_, width)| width > 0)
}
