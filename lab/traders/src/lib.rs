//! What the lab's traders order, and how their books are read. The runner does it through each node's
//! API, and the model by calling the same logic directly.

mod books;
mod moves;
mod receipts;
mod stock;
mod tending;

pub use books::{CLOSING_BLOCKS, Statement, delivery};
pub use moves::{Intent, Lot, Mover, READING, SPARE_COINS, agree, is_filled, reprice, terms};
pub use receipts::{all_receipts, cancel_receipts, item_receipt, keys_receipt};
pub use stock::{Stock, pay_out, purchased};
pub use tending::{Chore, Tending};
