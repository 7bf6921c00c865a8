//! Cancelling. An item may have several versions, and each is a [threat](crate::view::Threat) on the
//! chains that can still mine it. One transaction usually answers them all.
//!
//! The owner previews and orders the first cancellation, which saves the wish. From then on
//! [`reconcile`](crate::Wallet::reconcile) answers whatever threat is left or comes back.

mod draft;
mod ordered;
#[path = "answers.rs"]
mod reconcile;
