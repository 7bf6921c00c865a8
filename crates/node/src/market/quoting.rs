//! The one path of every order that posts or changes live quotes: look up its key, plan, check and save.

use axum::Json;
use kestrel_wallet::api::{Activity, Advice, Preview};
use kestrel_wallet::{Error, Ledger, PreviewKey, Relisting, Side, Wallet};
use serde_json::Value;

use super::Market;
use crate::api::with_key;
use crate::wallet::Reply;

/// The ledger and the Unix time at which an order is worked out.
pub(super) type Moment<'a> = (&'a dyn Ledger, u64);

/// The items of an order's quotes.
pub(super) type Placed = Result<Vec<Activity>, Error>;

/// What every such order comes with.
pub(super) struct Call {
    pub key: Option<String>,
    pub is_dry_run: bool,
    pub allows_crossing: bool,
}

/// What differs between the kinds of order.
pub(super) trait Quoting: Clone + Send + Sync + 'static {
    /// Whether `key` has placed this order. It refuses the key of another.
    fn is_placed(&self, wallet: &Wallet, key: &str) -> Result<bool, Error>;
    /// It refuses an order that has a fault of its own.
    fn plan(&self, wallet: &mut Wallet, at: Moment) -> Result<Relisting, Error>;
    fn preview(&self, wallet: &mut Wallet, at: Moment) -> Result<Preview, Error>;
    /// It changes nothing if the order is placed.
    fn place(&self, wallet: &mut Wallet, at: Moment, key: Option<&str>) -> Placed;
}

enum Outcome {
    Placed(Vec<Activity>),
    Preview(Box<Preview>),
}

/// None if the order is placed.
fn plan(
    order: &impl Quoting,
    wallet: &mut Wallet,
    at: Moment,
    key: Option<&str>,
) -> Result<Option<Relisting>, Error> {
    if key.and_then(|key| key.parse().ok()).is_some_and(|key: PreviewKey| key.names_coin()) {
        return Err(Error::KeyReused);
    }
    let is_placed = key.map_or(Ok(false), |key| order.is_placed(wallet, key))?;
    (!is_placed).then(|| order.plan(wallet, at)).transpose()
}

impl Market {
    /// `reply` gives the reply for the items of a placed order.
    pub(super) async fn quote(
        &self,
        order: impl Quoting,
        Call { key, is_dry_run, allows_crossing }: Call,
        reply: fn(Vec<Activity>) -> Value,
    ) -> Reply<Value> {
        let purse = &self.0.purse;
        let (draft, given, run, time) = (order.clone(), key.clone(), purse.run(), purse.time());
        let planned = purse.reply_to_order(key.clone(), move |wallet, ledger| {
            given.iter().try_for_each(|key| wallet.require_verifiable_key(key, run))?;
            plan(&draft, wallet, (ledger, time), given.as_deref())
        });
        let Json(planned) = planned.await?;
        // Backing off is often urgent, and so waits for neither a provider nor the book.
        let weighed = planned.as_ref().filter(|listed| is_dry_run || !listed.added.is_empty());
        if weighed.is_some() && !is_dry_run {
            self.hear_provider().await?;
        }
        let rows = match weighed.filter(|_| is_dry_run || !allows_crossing) {
            Some(listed) => self.rows_against(listed).await,
            None => self.rows_at_hand().await,
        };
        // The wallet may have changed meanwhile.
        let (given, time) = (key.clone(), purse.time());
        let outcome = purse.reply_to_order(key.clone(), move |wallet, ledger| {
            let (at, key) = ((ledger, time), given.as_deref());
            match plan(&order, wallet, at, key)? {
                Some(listed) if is_dry_run => {
                    let mut preview = order.preview(wallet, at)?;
                    rows.advise(wallet, &listed, &mut preview);
                    return Ok(Outcome::Preview(preview.into()));
                }
                Some(listed) if !allows_crossing => rows.admit(wallet, &listed)?,
                _ => {}
            }
            let items = order.place(wallet, at, key)?;
            Ok(match is_dry_run {
                true => Outcome::Preview(Preview::of_posted(ledger.block(), &items).into()),
                false => Outcome::Placed(items),
            })
        });
        Ok(Json(match outcome.await?.0 {
            Outcome::Placed(items) => reply(items),
            Outcome::Preview(mut preview) => {
                purse.issue_key(&mut preview.key);
                if let Some(listed) = planned {
                    self.advise_on_best(&listed, &mut preview.advice).await;
                }
                with_key(&preview, key.as_deref())
            }
        }))
    }

    /// Weighs the order's best ask and its best bid against the market.
    async fn advise_on_best(&self, listed: &Relisting, advice: &mut Advice) {
        for side in [Side::Sell, Side::Buy] {
            let priced = listed.added.iter().chain(&listed.eased).filter(|it| it.side == side);
            let Some(best) = priced.min_by(|a, b| a.cmp_for_taker(**b)) else { continue };
            let mut own = Advice::new(Some((best.tokens.0.into(), best.price.into())), Vec::new());
            self.advise(side, best.tokens.0.into(), &mut own).await;
            advice.far_price |= own.far_price;
            own.warnings.into_iter().for_each(|warning| advice.warn(warning));
        }
    }
}
