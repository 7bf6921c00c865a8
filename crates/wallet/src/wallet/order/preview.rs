//! What a preview shows of an order, and whether that keeps to what its trader has agreed.

use std::collections::BTreeSet;

use crate::api::{Activity, Advice, Agreed, Preview, Units};
use crate::base::{Asset, Error, Ledger, MAX_ESTIMATE_KVB, Result, items, spends};
use crate::facts::{ancestry, txid_of};
use crate::intents::{Action, Item, Order};
use crate::plans::Series;
use crate::wallet::Wallet;

/// The figures and warnings of all that a tidied `action` would sign.
pub(crate) fn of_series(
    wallet: &Wallet,
    ledger: &dyn Ledger,
    action: &Action,
    series: &Series,
) -> Preview {
    let purse = wallet.purse();
    let (plan, fee) = (&series.first().plan, series.fee());
    // The later versions of a bumped list pay what their items already show.
    let shown =
        series.steps().iter().enumerate().filter(|(at, it)| *at == 0 || it.plan.opens_item());
    let legs = Vec::from_iter(shown.map(|(_, step)| step.legs()));
    let tokens = Units(legs.iter().map(|it| it.tokens).sum());
    let coin = Units(legs.iter().map(|it| it.coin).sum());
    let mut preview = Preview {
        fee_rate: plan.funded.rate as f64 / 1000.0,
        to: if let Item::New { to, .. } = &plan.item { to.clone() } else { None },
        advice: Advice::new(action.is_trade().then_some((tokens, coin)), plan.warnings.clone()),
        carriers: purse.carriers_for(&action.addresses()),
        ..Preview::new(ledger.block(), tokens, coin, fee.into())
    };
    let with_fee = |paid: i128| Units(paid + i128::from(fee));
    match (&plan.item, action) {
        (&Item::Old(id), _) => {
            preview.total_fee = fees_kept(wallet, id, series).map(with_fee);
            preview.agreed.total_fee = preview.total_fee;
        }
        (_, Action::Bump(id)) => preview.total_fee = purse.fees_with_children(*id).map(with_fee),
        (_, Action::SendMany(payees)) => preview.payees.clone_from(payees),
        _ if series.first().listing.as_ref().is_some_and(|it| it.ending.is_some()) => {
            preview.agreed.ending_fee = Some(purse.ending_fee().into())
        }
        _ => {}
    }
    preview.agreed.stops.clone_from(&plan.stops);
    for order in purse.orders_ended_by(&plan.funded.psbt.unsigned_tx) {
        preview.advice.warn(format!(
            "This takes away the coin that limit order {order} trades from, which ends any quote of \
             that order. Order again what you still want."
        ));
    }
    preview
}

/// What item `id` will have cost beside an amendment. None if one of those fees is unknown.
fn fees_kept(wallet: &Wallet, id: u64, amendment: &Series) -> Option<i128> {
    let (graph, tx) = (&wallet.graph, amendment.first().transaction());
    let counted =
        wallet.activities.get(id).into_iter().flat_map(|item| wallet.reader().counted(item));
    // A child brings back what the wallet no longer expects, such as another copy's removed opening.
    let revived = ancestry(graph, spends(tx).map(|from| from.txid)).into_iter();
    let revived = revived.filter(|txid| graph.txs[txid].activity == Some(id));
    let mut kept = BTreeSet::from_iter(counted.map(|it| txid_of(graph, it)).chain(revived));
    graph.evicted_by(spends(tx)).iter().for_each(|txid| _ = kept.remove(txid));
    kept.iter().map(|txid| wallet.reader().fee(&graph.txs[txid])).sum()
}

/// The preview of an order that item `id` has already carried out. It shows that item's figures, since
/// those are what the order gives.
pub(super) fn of_repeat(
    wallet: &Wallet,
    ledger: &dyn Ledger,
    id: u64,
    order: &Order,
) -> Result<Preview> {
    if sums_of(wallet, &wallet.activity(id)?).contains(&None) {
        return Err(Error::AlreadyPlaced(id));
    }
    let mut advice = Advice::default();
    advice.warn_of_repeat(&[id]);
    Ok(Preview {
        fee_rate: wallet.fee_rate(order.fee_rate)? as f64 / 1000.0,
        advice,
        key: Some(wallet.preview_key(order.key.as_deref(), None, &())),
        ..of_item(wallet, ledger, id)?
    })
}

pub(super) fn of_item(wallet: &Wallet, ledger: &dyn Ledger, id: u64) -> Result<Preview> {
    let item = wallet.activity(id)?;
    let [tokens, coin, fee] = sums_of(wallet, &item).map(Option::unwrap_or_default);
    Ok(Preview { to: item.to, ..Preview::new(ledger.block(), tokens, coin, fee) })
}

/// The tokens, coin and fee of an item and of the rest of its batch.
fn sums_of(wallet: &Wallet, first: &Activity) -> [Option<Units>; 3] {
    let rest = Vec::from_iter(first.batch.iter().skip(1).flat_map(|&id| wallet.activity(id)));
    let sum = |figure: &dyn Fn(&Activity) -> Option<Units>| {
        let figures = rest.iter().chain([first]).map(|item| Some(figure(item)?.0));
        figures.sum::<Option<_>>().map(Units)
    };
    let tokens = sum(&|item| item.tokens.or(item.claimed_tokens));
    [tokens, sum(&|item| item.coin), sum(&|item| wallet.fee_if_mined(item))]
}

impl Agreed {
    /// Refuses an order that would now be worse for the trader than what was agreed. A sweep names no
    /// amount, so it must also pay no less than its preview did.
    pub(crate) fn allows(&self, now: &Preview, is_sweep: bool) -> Result<()> {
        let changed = |what: &str, is: Units, was: Units, asset| {
            let (is, was) = (is.named(asset), was.named(asset));
            Err(Error::Changed(format!("{what} would now be {is}, and {was} was agreed")))
        };
        if let Some(fee) = self.fee.filter(|&fee| now.fee > fee) {
            return changed("the fee", now.fee, fee, Asset::COIN);
        }
        if let Some((is, was)) = now.agreed.ending_fee.zip(self.ending_fee)
            && is > was
        {
            return changed("the fee of the offer's ending", is, was, Asset::COIN);
        }
        match (now.agreed.total_fee, self.total_fee) {
            (Some(is), Some(was)) if is > was => {
                return changed("the item's fees", is, was, Asset::COIN);
            }
            (None, Some(_)) => {
                let why = "the fee would now come on top of the item's, and not in its place";
                return Err(Error::Changed(why.into()));
            }
            _ => {}
        }
        for (is, was, asset) in
            [(now.tokens, self.tokens, Asset::TOKEN), (now.coin, self.coin, Asset::COIN)]
        {
            if let Some(was) = was.filter(|&was| is < was || is_sweep && is != was) {
                return changed("the amount", is, was, asset);
            }
        }
        let more: Vec<_> =
            now.agreed.stops.iter().copied().filter(|id| !self.stops.contains(id)).collect();
        match more.is_empty() {
            true => Ok(()),
            false => Err(Error::Changed(format!("this would also stop {}", items(&more)))),
        }
    }
}

impl Wallet {
    /// Tells the preview of an order that pays `fee_rate` if the wallet's cap has left that too low.
    pub fn weigh_fee_rate(&self, fee_rate: f64, advice: &mut Advice) {
        let is_above = |rate: &u64| *rate as f64 / 1000.0 > fee_rate;
        let Some(asked) = self.facts().rate_beyond_cap().filter(is_above) else { return };
        advice.underpays = self.fee_rates.values().all(is_above);
        advice.warn(format!(
            "Fee warning: most providers ask {} units a virtual byte, and this order pays {fee_rate}, so it \
             may not be mined. The node pays over {} only if you name the rate.",
            asked as f64 / 1000.0,
            MAX_ESTIMATE_KVB / 1000,
        ));
    }
}
