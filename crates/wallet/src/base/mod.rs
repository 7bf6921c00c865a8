//! The words that every layer uses: amounts, terms, networks, errors and limits.

mod amount;
mod error;
pub mod limits;
mod network;
mod payees;
mod preview_key;
mod steps;
mod terms;
mod transaction;
pub mod typed;

pub use self::amount::*;
pub use self::error::*;
pub use self::limits::*;
pub use self::network::*;
pub(crate) use self::payees::*;
pub use self::preview_key::*;
pub use self::steps::*;
pub use self::terms::*;
pub(crate) use self::transaction::*;
pub use self::typed::*;
pub(crate) use kestrel_messages::{ProviderKey, Tagged};
pub(crate) use kestrel_search::Ledger;

/// For the largest maps, where a tree's lookups would take most of a start. It keeps the order of
/// insertion, so nothing depends on a hash.
pub(crate) type Table<K, V> = indexmap::IndexMap<K, V, foldhash::fast::FixedState>;

/// Lets a type that borrows some of the wallet also read all that the one in its `field` does.
macro_rules! rests_on {
    ($upper:ident.$field:ident: $lower:ident) => {
        impl<'a> std::ops::Deref for $upper<'a> {
            type Target = $lower<'a>;

            fn deref(&self) -> &Self::Target {
                &self.$field
            }
        }
    };
}
pub(crate) use rests_on;
