//! `report.json`.
use crate::{Summary, Timeline};

/// Prints as a short table.
#[derive(Debug, serde::Serialize)]
pub struct Report {}

impl Report {
    pub fn new(_timeline: &Timeline, _summary: &Summary) -> Report {
        todo!()
    }
    /// Whether every promise held. Missed speed limits do not count.
    pub fn passed(&self) -> bool {
        todo!()
    }
    /// Writes `report.json` into `dir`.
    pub fn write(&self, _dir: &std::path::Path) -> std::io::Result<()> {
        todo!()
    }
}

impl std::fmt::Display for Report {
    fn fmt(&self, _f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        todo!()
    }
}
