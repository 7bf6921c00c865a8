//! The services that every node runs.

pub mod archive;
pub mod blame;
pub mod clock_offset;
pub mod known_relays;
pub mod release;
pub mod roster;

use std::sync::Arc;

use crate::{Error, Setup, Transport};

pub fn attach(setup: &mut Setup, transport: Arc<dyn Transport>) -> Result<(), Error> {
    setup.open_routes(crate::page::routes());
    blame::attach(setup);
    clock_offset::attach(setup);
    known_relays::attach(setup);
    roster::attach(setup, transport.clone())?;
    let releases = release::attach(setup, transport)?;
    let purse = crate::wallet::attach(setup, releases)?;
    setup.market = Some(crate::market::attach(setup, purse)?);
    Ok(())
}
