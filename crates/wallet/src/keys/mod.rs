//! The seed, the keys and their addresses, and all that touches private keys.

mod addresses;
mod backup_text;
mod custody;
mod deposits;
mod deriver;
mod descriptor;
mod handouts;
mod keychain;
mod psbts;
mod review;
mod ring;
mod seed;
mod signing;

pub(crate) use self::addresses::*;
pub use self::backup_text::*;
pub(crate) use self::custody::*;
pub use self::deposits::*;
pub(crate) use self::deriver::*;
pub(crate) use self::descriptor::*;
pub(crate) use self::handouts::*;
pub use self::keychain::*;
pub use self::psbts::*;
pub use self::review::*;
pub(crate) use self::ring::*;
pub use self::seed::*;
pub use self::signing::*;
