//! What a wallet's replies vouch for.

use kestrel_scenario::Receipt;
use kestrel_wallet::api::{Activity, Info, State};

/// All that a wallet holds.
pub fn all_receipts(info: &Info, items: &[Activity]) -> Vec<Receipt> {
    let cancellations = items.iter().flat_map(cancellation_receipts);
    items.iter().map(item_receipt).chain(cancellations).chain([keys_receipt(info)]).collect()
}

/// Accepting a call to cancel an item is an acknowledgement, whatever state the reply gives.
pub fn cancel_receipts(item: &Activity) -> Vec<Receipt> {
    let raced = Receipt::Cancellation { id: item.id, certain: false };
    cancellation_receipts(item).chain([raced]).collect()
}

pub fn keys_receipt(info: &Info) -> Receipt {
    Receipt::Keys { digest: digest(&info.descriptors.join(" ")) }
}

/// Covers what never changes in an item, so that a later order can't pass for one that was lost.
pub fn item_receipt(item: &Activity) -> Receipt {
    let offer = item.offer.as_ref().map(|offer| &offer.text);
    Receipt::Item { id: item.id, digest: digest(&format!("{} {} {offer:?}", item.kind, item.time)) }
}

/// The cancellations that an item in this state honours.
fn cancellation_receipts(item: &Activity) -> impl Iterator<Item = Receipt> + use<> {
    let kinds: &[bool] = match item.state {
        State::Negotiating | State::Signed | State::Pending | State::Reorged => &[],
        // With no transaction there is no race, and no reorganisation can undo it.
        State::Cancelled if item.txid.is_none() => &[true, false],
        State::Cancelling | State::Cancelled => &[false],
        State::Confirmed | State::Final | State::Conflicted => &[false],
    };
    let id = item.id;
    kinds.iter().map(move |&certain| Receipt::Cancellation { id, certain })
}

fn digest(text: &str) -> u64 {
    u64::from_le_bytes(*blake3::hash(text.as_bytes()).as_bytes().first_chunk().expect("32 bytes"))
}
