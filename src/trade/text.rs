//! Amounts and history items in words.

use kestrel_chain::BlockId;
use kestrel_wallet::api::{
    Activity, Deposit, LimitOrder, LiveQuote, Payee, Refused, RefusedPart, State, Stuck, Units,
};
use kestrel_wallet::limits::FINAL_DEPTH;
use kestrel_wallet::{Asset, Side, utc};

/// A leg of a trade, with its sign.
pub fn change(units: Option<Units>, asset: Asset) -> String {
    match units {
        Some(units) => format!("{}{}", if units.0 > 0 { "+" } else { "" }, units.named(asset)),
        None => format!("? {}", asset.name),
    }
}

/// A leg of tokens, or else what is claimed for it.
pub fn tokens(proved: Option<Units>, claimed: Option<Units>) -> String {
    match (proved, claimed) {
        (None, Some(_)) => format!("? (claims {})", change(claimed, Asset::TOKEN)),
        _ => change(proved, Asset::TOKEN),
    }
}

pub fn block(block: BlockId) -> String {
    format!("block {block}")
}

pub fn kind(item: &Activity) -> String {
    item.purpose.map_or(item.kind.to_string(), |purpose| purpose.to_string())
}

/// An item's tokens, coin and fee. For a limit order, the first two are what was ordered.
fn figures(item: &Activity) -> [Option<Units>; 3] {
    let Some(order) = &item.order else { return [item.tokens, item.coin, item.fee] };
    order_figures(order, order.tokens, Some(order.limit))
}

/// The same for a column, in which whatever reads as mined must be what has moved.
pub fn listed_figures(item: &Activity) -> [Option<Units>; 3] {
    match (&item.order, item.state) {
        (Some(order), State::Confirmed | State::Final) => {
            order_figures(order, order.traded, order.price)
        }
        _ => figures(item),
    }
}

fn order_figures(order: &LimitOrder, tokens: Units, price: Option<Units>) -> [Option<Units>; 3] {
    let sign = if order.side == Side::Buy { 1 } else { -1 };
    [Some(Units(sign * tokens.0)), price.map(|price| Units(-sign * price.0)), order.fee]
}

const CANCELLATION_REFUSED: &str = ", but providers refuse the cancellation, so it may go through";

fn order_state(item: &Activity, order: &LimitOrder) -> String {
    let state = match item.state {
        State::Negotiating => "open".into(),
        State::Cancelled if item.ran_out => "ran out".into(),
        state => state.to_string(),
    };
    let traded = match (order.traded, order.price) {
        (Units(0), _) => "nothing traded".into(),
        (tokens, None) => format!("{} traded", tokens.named(Asset::TOKEN)),
        (tokens, Some(price)) => {
            format!("{} traded for {}", tokens.named(Asset::TOKEN), price.named(Asset::COIN))
        }
    };
    let pause = item.paused.as_ref().map(|why| format!(", but paused because {why}"));
    let refusal = item.refusal.as_ref().map(|_| CANCELLATION_REFUSED.into());
    let stuck = item.stuck.map(|it| format!(", but {}", stuck(it)));
    format!("{state}, {traded}{}", stuck.or(refusal).or(pause).unwrap_or_default())
}

fn stuck(Stuck { blocks, remedy, item, fee_rate }: Stuck) -> String {
    let rate = fee_rate.map_or(String::new(), |rate| format!(" --fee-rate {rate}"));
    format!("stuck for {blocks} blocks; run `kestrel {} {item}{rate}`", remedy.verb())
}

fn end(ends: Option<u64>, held_by: Option<usize>) -> Option<String> {
    let holders = match held_by? {
        0 => "no provider has yet said that it holds the cancellation".into(),
        1 => "1 provider holds the cancellation".into(),
        count => format!("{count} providers hold the cancellation"),
    };
    Some(format!("{}, or about 7 blocks later if this node is off; {holders}", utc(ends?)))
}

fn item_list(ids: &[u64]) -> Option<String> {
    ids.iter().map(|id| format!("item {id}")).reduce(|all, one| all + ", " + &one)
}

pub fn state(item: &Activity) -> String {
    if let Some(order) = &item.order {
        return order_state(item, order);
    }
    let caveat = if item.certified { "" } else { ", not certified" };
    match (item.state, item.depth, &item.offer) {
        (State::Confirmed, Some(depth @ FINAL_DEPTH..), _) => {
            format!("confirmed, depth {depth}, without {FINAL_DEPTH} certified blocks on top")
        }
        (State::Confirmed, Some(depth), _) => {
            format!("confirmed, depth {depth} of {FINAL_DEPTH}{caveat}")
        }
        (State::Final, Some(depth), _) => format!("final, depth {depth}{caveat}"),
        (State::Negotiating, ..) => match &item.paused {
            Some(why) => format!("negotiating, but paused because {why}"),
            None => "negotiating, open to takers".into(),
        },
        _ if item.payee_paid_by.is_some() => "replaced, payee paid".into(),
        (State::Conflicted, ..) if let Some(why) = &item.paused => format!("conflicted: {why}"),
        (state, ..) if let Some(it) = item.stuck => format!("{state}, but {}", stuck(it)),
        (state, ..) if let Some(why) = &item.paused => format!("{state}, but {why}"),
        (state, ..) if let Some(refusal) = &item.refusal => match refusal.of {
            RefusedPart::Order => format!("{state}, but refused by providers"),
            RefusedPart::Bump => {
                format!("{state} at its earlier fee; providers refuse the higher one")
            }
            RefusedPart::Cancellation => {
                format!("{state}{CANCELLATION_REFUSED}")
            }
        },
        (State::Signed, _, Some(offer)) if offer.open => "signed, open to buyers".into(),
        (State::Signed, _, Some(_)) => "signed, open to buyers after the next block".into(),
        (state, ..) => state.to_string(),
    }
}

/// All there is to know of one item.
pub fn item(item: &Activity) -> String {
    let ([tokens, coin, fee], order) = (figures(item), item.order.as_deref());
    let some = |tokens: Units| (tokens > Units(0)).then(|| tokens.named(Asset::TOKEN));
    let open_offer = item.offer.as_ref().filter(|_| item.state == State::Signed);
    let lines = [
        ("state", Some(state(item))),
        ("tokens", Some(self::tokens(tokens, item.claimed_tokens))),
        ("coin", Some(change(coin, Asset::COIN))),
        ("fee", fee.map(|fee| fee.named(Asset::COIN))),
        ("fee if mined", item.fee_if_mined.map(|fee| fee.named(Asset::COIN))),
        ("listed", order.and_then(|order| some(order.listed))),
        ("off the book", order.and_then(|order| some(Units(order.resting.0 - order.listed.0)))),
        ("unplaced", order.and_then(|order| some(order.unplaced))),
        ("ends", order.and_then(|it| end(it.ends, it.end_held_by).or(it.ends.map(utc)))),
        ("ends", open_offer.and_then(|offer| end(offer.ends, offer.end_held_by))),
        ("parts", order.and_then(|order| item_list(&order.parts))),
        ("batch", item_list(&item.batch).filter(|_| item.batch.len() > 1)),
        ("part of", item.part_of.map(|order| format!("order {order}"))),
        ("to", item.to.as_ref().map(|to| labelled(to, &item.to_label))),
        ("label", item.label.clone()),
        ("raises", item.raises.map(|id| format!("the fee of item {id}"))),
        ("raised by", item_list(&item.raised_by)),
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
        ("paid by", item.payee_paid_by.map(|txid| txid.to_string())),
        ("in", item.block.map(block)),
        ("refusal", item.refusal.as_ref().map(|refusal| refusal.reason.clone())),
        ("to outbid", item.refusal.as_ref().and_then(|refusal| outbidding(item.id, refusal))),
        ("offer", open_offer.and_then(|offer| offer.text.clone())),
    ];
    let deposits = item.received.iter().map(|it| ("received", Some(deposit(it))));
    let lines = table(lines.into_iter().chain(deposits)) + &payees(&item.payees);
    format!("{} {}, {}\n{lines}", kind(item), item.id, item.utc())
}

fn outbidding(id: u64, refusal: &Refused) -> Option<String> {
    let remedy = refusal.fee_rate_needed.map_or(String::new(), |rate| {
        format!("; `kestrel cancel {id} --fee-rate {rate}` previews a cancellation that does")
    });
    Some(format!("over {} in fees, providers say{remedy}", refusal.fee_to_beat?.named(Asset::COIN)))
}

pub fn payees(payees: &[Payee]) -> String {
    table(payees.iter().map(|Payee { to, amount }| {
        let asset = if to.starts_with("kst1") { Asset::TOKEN } else { Asset::COIN };
        ("pays", Some(format!("{to}  {}", amount.named(asset))))
    }))
}

pub fn deposit(Deposit { address, label, tokens, claimed_tokens, coin, .. }: &Deposit) -> String {
    let amount = match tokens {
        Some(Units(0)) => change(Some(*coin), Asset::COIN),
        _ => self::tokens(*tokens, *claimed_tokens),
    };
    format!("{amount} at {}", labelled(address, label))
}

pub fn labelled(text: &str, label: &Option<String>) -> String {
    label.as_ref().map_or(text.into(), |label| format!("{text}  \"{label}\""))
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
