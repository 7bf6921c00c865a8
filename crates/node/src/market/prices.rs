//! The ticker and the candles. Blocks are read, and providers asked, only once somebody has looked, so a node
//! whose owner does not look pays nothing at a block or a wake.

use std::sync::Arc;
use std::time::Instant;

use axum::Json;
use axum::extract::rejection::QueryRejection;
use axum::extract::{Query, State};
use kestrel_chain::{BlockId, TokenBlock};
use kestrel_market::Trade;
use kestrel_market::message::{self, decode, encode};
use kestrel_market::prices::api::{Basis, Candles, Ticker};
use kestrel_market::prices::{
    Blocks, Hearsay, Interval, MAX_CANDLES, Pages, Prices, Question, Series,
};
use kestrel_protocol::{Callee, Service};
use kestrel_store::{Disk, map_with_retries, replace_file};
use kestrel_wallet::Ledger;
use serde::Deserialize;
use tokio::sync::{Mutex, Notify};
use tokio::time::{sleep, timeout};
use utoipa::IntoParams;
use utoipa_axum::router::OpenApiRouter;
use utoipa_axum::routes;

use super::Market;
use crate::limits::{
    CANDLES_PAGE, PRICE_PATIENCE, PRICE_PAUSE, PRICE_PROVIDERS, PRICE_READING, PRICE_SAVE_GAP,
};
use crate::wallet::{Refusal, Reply, bad_request};
use crate::{Call, blocking};

const FILE: &str = "prices.candles";

pub(super) struct Chartist {
    disk: Arc<dyn Disk>,
    known: Arc<Mutex<Known>>,
    /// Held while providers are asked, so that they get one question at a time.
    asking: Arc<Mutex<()>>,
    reading_is_due: Notify,
    save_is_due: Notify,
}

#[derive(Default)]
struct Known {
    /// None until the first look.
    pages: Option<Pages>,
    /// When the first page was filled that the file lacks.
    unsaved_since: Option<Instant>,
    hearsay: Hearsay,
}

impl Chartist {
    pub fn new(disk: Arc<dyn Disk>) -> Self {
        let (known, asking, reading_is_due, save_is_due) = Default::default();
        Self { disk, known, asking, reading_is_due, save_is_due }
    }

    /// The pages can be read or asked for again, so an unreadable file counts as none.
    fn load(&self) -> Pages {
        let bytes = map_with_retries(&*self.disk, FILE).ok();
        bytes.and_then(|bytes| Pages::from_bytes(&bytes)).unwrap_or_default()
    }
}

/// The node's own blocks, for one turn of reading.
struct Shelf<'a> {
    market: &'a Market,
    until: Instant,
}

impl Shelf<'_> {
    fn logged(&self, id: BlockId) -> Option<TokenBlock> {
        let handle = &self.market.0.handle;
        // No proof is the only guard: providers have agreed with the ledger that the node made of this one.
        let was_replayed = |block: &TokenBlock| {
            let replayed = handle.view().ledger.replayed(id.height).ok().flatten();
            replayed.is_some_and(|it| it.admits(block.marked().map(|tx| tx.txid())))
        };
        handle.reader()?.token_block(id).filter(|it| !it.rests_on_proof() || was_replayed(it))
    }
}

impl Blocks for Shelf<'_> {
    fn trades(&mut self, id: BlockId) -> Option<Vec<Trade>> {
        let block = self.logged(id).or_else(|| Some(self.market.0.swaps.source()?(id)?.into()))?;
        Some(Trade::all_in(block, self.market.0.purse.network().dust))
    }

    fn should_pause(&mut self) -> bool {
        Instant::now() >= self.until
    }
}

impl Market {
    /// Reads blocks for a moment if the node is synced, and then runs `work`.
    async fn with_prices<T: Send + 'static>(
        &self,
        work: impl FnOnce(Prices) -> T + Send + 'static,
    ) -> T {
        let (market, mut known) = (self.clone(), self.0.chartist.known.clone().lock_owned().await);
        blocking(move || {
            let (chartist, Known { pages, unsaved_since, hearsay }) =
                (&market.0.chartist, &mut *known);
            let pages = pages.get_or_insert_with(|| chartist.load());
            market.0.purse.with_ledger(|ledger| {
                let mut shelf = Shelf { market: &market, until: Instant::now() + PRICE_READING };
                let progress = ledger.is_synced().then(|| pages.read(ledger, &mut shelf));
                if progress.is_some_and(|it| it.has_filled_page) {
                    unsaved_since.get_or_insert_with(Instant::now);
                }
                if progress.is_some_and(|it| !it.is_done) {
                    chartist.reading_is_due.notify_one();
                }
                let is_done = progress.is_some_and(|it| it.is_done);
                if unsaved_since.take_if(|it| is_done || it.elapsed() >= PRICE_SAVE_GAP).is_some() {
                    chartist.save_is_due.notify_one();
                }
                let unread_from = (!is_done).then(|| market.held_from(ledger.block().height));
                work(Prices { ledger, pages, hearsay, unread_from })
            })
        })
        .await
    }

    /// A provider has every block, in its full node.
    fn held_from(&self, tip: u32) -> u32 {
        let reader = self.0.handle.reader().filter(|_| self.0.swaps.source().is_none());
        reader.map_or(0, |reader| reader.held_from(tip))
    }

    /// Goes on with what a look has begun, before the blocks leave the log.
    pub(super) async fn keep_reading_prices(self) {
        loop {
            self.0.chartist.reading_is_due.notified().await;
            sleep(PRICE_PAUSE).await;
            self.with_prices(|_| ()).await;
        }
    }

    pub(super) async fn keep_prices_saved(self) {
        let Chartist { disk, known, save_is_due, .. } = &self.0.chartist;
        loop {
            save_is_due.notified().await;
            let (disk, known) = (disk.clone(), known.clone().lock_owned().await);
            let save = blocking(move || {
                let bytes = known.pages.as_ref().map(Pages::to_bytes);
                drop(known);
                bytes.map_or(Ok(()), |bytes| replace_file(&*disk, FILE, &bytes))
            });
            if let Err(error) = save.await {
                tracing::debug!(%error, "cannot save the candles");
            }
        }
    }

    pub(super) async fn give_candles(self, call: Call, question: Question) {
        if let Some(answer) = self.with_prices(|prices| prices.answer(question)).await {
            call.answer(encode(&answer).into());
        }
    }

    /// Gives what `read` makes of the prices, after a short wait for any answers that it needs from providers.
    async fn look_at_prices<T: Send + 'static>(
        &self,
        read: impl Fn(Prices) -> Series<T> + Copy + Send + 'static,
        basis: fn(&mut T) -> &mut Basis,
    ) -> T {
        let Series { mut reply, questions } = self.with_prices(read).await;
        if questions.is_empty() || !basis(&mut reply).synced {
            return reply;
        }
        let turn = self.0.chartist.asking.clone().lock_owned();
        let asked = timeout(PRICE_PATIENCE, async {
            // The task outlives this call, and a later call finds its answers.
            tokio::spawn(self.clone().ask_for_candles(questions, turn.await)).await
        });
        let has_asked = asked.await.is_ok();
        let mut reply = self.with_prices(read).await.reply;
        basis(&mut reply).complete &= has_asked;
        reply
    }

    async fn ask_for_candles(self, questions: Vec<Question>, _turn: impl Send) -> Option<()> {
        let (handle, known) = (&self.0.handle, &self.0.chartist.known);
        let report = handle.report().await.filter(|_| self.0.swaps.source().is_none())?;
        let able = report.providers.iter().filter(|it| it.is_current && !it.busy);
        let mut providers = Vec::from_iter(able.map(|it| it.provider));
        let first =
            usize::from(crate::platform::random::<1>().ok()?[0]).checked_rem(providers.len())?;
        providers.rotate_left(first);
        for question in questions {
            let now = handle.clock().elapsed();
            if !known.lock().await.hearsay.is_due(&question, now) {
                continue;
            }
            known.lock().await.hearsay.asking(&question, now);
            for &provider in providers.iter().take(PRICE_PROVIDERS) {
                let call = encode(&message::Call::Candles(question.clone()));
                let body =
                    handle.ask(Callee::Provider(provider), Service::Market, call.into()).await;
                let Some(answer) = body.and_then(|body| decode(&body)) else { continue };
                let hearsay = &mut known.lock().await.hearsay;
                hearsay.hear(&question, &report.roster.get(provider)?.name, answer);
                if hearsay.is_answered(&question) {
                    break;
                }
            }
        }
        Some(())
    }
}

pub(super) fn routes() -> OpenApiRouter<Market> {
    OpenApiRouter::new().routes(routes!(ticker)).routes(routes!(candles))
}

/// The last price, the last 24 hours, and the best prices in the book.
#[utoipa::path(get, path = "/v1/market/ticker", tag = "market", security(("token" = [])),
    responses((status = OK, body = Ticker), Refusal))]
async fn ticker(State(market): State<Market>) -> Reply<Ticker> {
    let prices = market.look_at_prices(|prices| prices.ticker(), |it| &mut it.basis);
    let (ticker, ()) = tokio::join!(prices, market.look(1));
    let book = market.page(0..1).await;
    let [bid, ask] = [book.bids, book.asks].map(|rows| rows.first().map(|row| row.unit_price));
    Ok(Json(Ticker { bid, ask, ..ticker }))
}

#[derive(Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
#[serde(deny_unknown_fields)]
struct Span {
    /// `1h` unless given. Candles of under an hour reach back three days.
    #[param(inline)]
    interval: Option<Interval>,
    /// 200 unless given, and at most 1,000.
    limit: Option<u32>,
    /// Only the candles that begin before this time, in Unix seconds.
    before: Option<u64>,
}

/// Prices and volumes by minute, hour, day or week.
///
/// Each candle says whether the node has verified it. For blocks that it lacks, the node asks a provider.
#[utoipa::path(get, path = "/v1/market/candles", tag = "market", params(Span), security(("token" = [])),
    responses((status = OK, body = Candles), Refusal))]
async fn candles(
    State(market): State<Market>,
    span: Result<Query<Span>, QueryRejection>,
) -> Reply<Candles> {
    let Query(Span { interval, limit, before }) = span.map_err(bad_request)?;
    let (interval, limit) = (interval.unwrap_or(Interval::Hour), limit.unwrap_or(CANDLES_PAGE));
    if !(1..=MAX_CANDLES).contains(&limit) {
        return Err(bad_request(format!("limit must be from 1 to {MAX_CANDLES}")));
    }
    let read = move |prices: Prices| prices.candles(interval, limit, before);
    Ok(Json(market.look_at_prices(read, |it| &mut it.basis).await))
}
