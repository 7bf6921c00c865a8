//! The services that every node runs.

pub mod blame;

use crate::{Error, Setup};

pub fn attach(setup: &mut Setup) -> Result<(), Error> {
    blame::attach(setup);
    Ok(())
}
