//! Amounts and history items in words.

use kestrel_chain::BlockId;
use kestrel_wallet::Asset;
use kestrel_wallet::api::{Activity, LiveQuote, RefusedPart, State, Units};
use kestrel_wallet::limits::FINAL_DEPTH;

/// A leg of a trade, with its sign.
pub fn change(units: Option<Units>, asset: Asset) -> String {
    match units {
        Some(units) => format!("{}{}", if units.0 > 0 { "+" } else { "" }, units.named(asset)),
        None => format!("? {}", asset.name),
    }
}

pub fn block(block: BlockId) -> String {
    format!("block {block}")
}

pub fn kind(item: &Activity) -> String {
    item.purpose.map_or(item.kind.to_string(), |purpose| purpose.to_string())
}

pub fn state(item: &Activity) -> String {
    match (item.state, item.depth, &item.offer) {
        (State::Confirmed, Some(depth), _) => format!("confirmed, depth {depth} of {FINAL_DEPTH}"),
        (State::Final, Some(depth), _) => format!("final, depth {depth}"),
        (State::Negotiating, ..) => match &item.paused {
            Some(why) => format!("negotiating, but paused because {why}"),
            None => "negotiating, open to takers".into(),
        },
        (state, ..) if let Some(why) = &item.paused => format!("{state}, but {why}"),
        (state, ..) if let Some(refusal) = &item.refusal => match refusal.of {
            RefusedPart::Order => format!("{state}, but refused by providers"),
            RefusedPart::Bump => {
                format!("{state} at its earlier fee; providers refuse the higher one")
            }
            RefusedPart::Cancellation => {
                format!("{state}, but providers refuse the cancellation, so it may go through")
            }
        },
        (State::Signed, _, Some(offer)) if offer.open => "signed, open to buyers".into(),
        (State::Signed, _, Some(_)) => "signed, open to buyers after the next block".into(),
        (state, ..) => state.to_string(),
    }
}

/// All there is to know of one item.
pub fn item(item: &Activity) -> String {
    let lines = [
        ("state", Some(state(item))),
        ("tokens", Some(change(item.tokens, Asset::TOKEN))),
        ("coin", Some(change(item.coin, Asset::COIN))),
        ("fee", item.fee.map(|fee| fee.named(Asset::COIN))),
        ("to", item.to.clone()),
        ("raises", item.raises.map(|id| format!("the fee of item {id}"))),
        (
            "raised by",
            item.raised_by
                .iter()
                .map(|id| format!("item {id}"))
                .reduce(|all, one| all + ", " + &one),
        ),
        (
            "quote",
            item.quote.filter(|&quote| quote != item.id).map(|quote| format!("item {quote}")),
        ),
        ("takers", item.live.as_ref().map(takers)),
        (
            "budget",
            item.live.as_ref().map(|it| {
                it.fee_budget.named(Asset::COIN)
                    + " for splitting its stock and cancelling refused swaps"
            }),
        ),
        ("txid", item.txid.map(|txid| txid.to_string())),
        ("in", item.block.map(block)),
        ("refusal", item.refusal.as_ref().map(|refusal| refusal.reason.clone())),
        (
            "offer",
            item.offer
                .as_ref()
                .filter(|_| item.state == State::Signed)
                .and_then(|offer| offer.text.clone()),
        ),
    ];
    format!("{} {}, {}\n{}", kind(item), item.id, item.utc(), table(lines))
}

fn takers(LiveQuote { least, least_fee_rate, .. }: &LiveQuote) -> String {
    format!(
        "trade at least {}, at a fee rate of at least {least_fee_rate}",
        least.named(Asset::TOKEN)
    )
}

/// Labelled lines, without those that have no value.
pub fn table<'a>(lines: impl IntoIterator<Item = (&'a str, Option<String>)>) -> String {
    lines
        .into_iter()
        .filter_map(|(label, value)| Some(format!("  {label:<10} {}\n", value?)))
        .collect()
}
