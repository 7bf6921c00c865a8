//! The services that every node runs.

pub mod blame;
pub mod roster;

use crate::{Error, Setup};

pub fn attach(setup: &mut Setup) -> Result<(), Error> {
    blame::attach(setup);
    roster::attach(setup);
    crate::wallet::attach(setup)?;
    Ok(())
}
