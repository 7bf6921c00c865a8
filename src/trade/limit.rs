//! `buy --rest` and `sell --rest`: limit orders.

use anyhow::Context as _;
use kestrel_market::api::{Order, Rest, Resting, RowKind, Side, Traded};
use kestrel_wallet::api::Units;
use kestrel_wallet::{Asset, utc};

use super::market::{Deal, Live, require_unlocked};
use super::order::{Consent, show_placed, unit_price, unlocked, warnings};
use super::text;
use crate::cli::Context;

pub fn run(
    deal: Deal,
    listing: Live,
    lots: Option<u32>,
    consent: &Consent,
    context: &Context,
) -> anyhow::Result<()> {
    let is_live = listing.live || deal.side == Side::Buy;
    let rest = Rest {
        kind: Some(if is_live { RowKind::Live } else { RowKind::Standing }),
        seconds: listing.seconds(),
        lots,
        allow_crossing: listing.allow_crossing,
    };
    let mut order = Order {
        tokens: deal.tokens,
        limit: Some(deal.price.context("a limit order needs --for")?),
        fee_rate: consent.fee_rate,
        rest: Some(rest),
        ..Order::default()
    };
    let (client, path) = (context.client()?, format!("/v1/market/{}", deal.verb()));
    let preview =
        consent.preview::<Traded>(&client, &path, &Order { dry_run: true, ..order.clone() });
    let describe = |preview: &Traded| describe(&deal, preview);
    if consent.dry_run {
        return consent.show(context, &preview?, |preview| (describe(preview), preview.key));
    }
    if is_live {
        require_unlocked(&client, preview.as_ref().ok().map(|it| &it.advice))?;
    }
    let mut key = None;
    if let Some(preview) = consent.review(preview, describe, |preview| &preview.advice)? {
        (key, order.max_fee, order.fee_rate) =
            (preview.key, preview.max_fee, Some(preview.fee_rate));
    }
    let placed: Traded = unlocked(&client, || consent.order(&client, &path, key, &order))?;
    show_placed(context, &placed, |placed| {
        let skipped = placed.skipped.iter().map(|cause| ("skipped", Some(cause.clone())));
        String::from_iter(placed.order.iter().map(text::item)) + &text::table(skipped)
    });
    Ok(())
}

fn describe(deal: &Deal, preview: &Traded) -> String {
    let coin = |units: Option<Units>| units.unwrap_or_default().named(Asset::COIN);
    let both = |tokens: Units, price| format!("{} for {}", tokens.named(Asset::TOKEN), coin(price));
    let listed = |Resting { kind, tokens, price, lots, ends, .. }| {
        let form = match (kind, lots) {
            (RowKind::Live, _) => "a live quote".into(),
            (_, 1) => "one standing lot".into(),
            _ => format!("{lots} standing lots"),
        };
        let until = ends.map_or("you cancel it".into(), |end| utc(end) + " if you order it now");
        format!("{}, as {form}, until {until}", both(tokens, Some(price)))
    };
    let (rest, nothing) = (preview.rest.filter(|rest| rest.tokens > Units(0)), || "nothing".into());
    let at_once = (preview.tokens > Units(0)).then(|| both(preview.tokens, preview.price));
    let fee = Units(preview.fee.unwrap_or_default().0 + rest.map_or(0, |rest| rest.fee.0));
    let lines = [
        (deal.verb(), Some(both(deal.tokens, deal.price) + ", or better")),
        ("limit", unit_price(&preview.advice)),
        ("at once", Some(at_once.unwrap_or_else(nothing))),
        ("the rest", Some(rest.map_or_else(nothing, listed))),
        ("fees", Some(format!("about {}, and at most {}", coin(Some(fee)), coin(preview.max_fee)))),
    ];
    let skipped = preview.skipped.iter().map(|cause| ("skipped", Some(cause.clone())));
    format!(
        "Preview of a limit order, at {}\n{}{}",
        text::block(preview.block),
        text::table(lines.into_iter().chain(skipped)),
        warnings(&preview.advice)
    )
}
