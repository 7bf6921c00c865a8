//! The records in the wallet's file, and backups of that.

pub mod backup;
pub mod compaction;
mod convert;
mod record;
mod resealing;

pub(crate) use self::convert::*;
pub(crate) use self::record::*;
pub use self::resealing::*;
