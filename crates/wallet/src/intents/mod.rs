//! What the owner has ordered, signed and withdrawn.

mod action;
mod activity;
mod batches;
mod course;
mod ending;
mod events;
mod labels;
mod limit_orders;
mod link;
mod offer;
mod postings;
mod requests;
mod voucher;

pub use self::action::*;
pub(crate) use self::activity::*;
pub(crate) use self::batches::*;
pub(crate) use self::course::*;
pub use self::ending::*;
pub(crate) use self::events::*;
pub(crate) use self::labels::*;
pub use self::limit_orders::*;
pub use self::link::qr_rows;
pub use self::offer::*;
pub use self::postings::*;
pub(crate) use self::requests::*;
pub use self::voucher::*;
