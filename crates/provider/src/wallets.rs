//! Answers wallets: relays their transactions, and serves lookups, filters, proofs and a fee rate.

use std::sync::{Arc, Mutex};
use std::time::{Duration, Instant};

use kestrel_chain::{BlockHash, BlockId};
use kestrel_messages::filter::{self, Indexed};
use kestrel_messages::limits::{
    MAX_QUERY_BLOCKS, MAX_QUERY_ENDINGS, MAX_QUERY_OUTPUTS, REPLY_BYTES, STAND_IN_RATE,
    WAITING_STAND_INS,
};
use kestrel_messages::lookup::Lookup;
use kestrel_messages::outspend::{OutspendQuery, Purpose};
use kestrel_messages::query::{self, Answer, Query};
use kestrel_messages::{
    Addendum, Ancestors, Annex, Digest, Ending, Excerpt, Refusal, RelayedTags, Submission,
    highest_tips,
};
use kestrel_network::SigningKey;
use kestrel_node::fair::{Tasks, Turns};
use kestrel_node::{Handle, Mail, Market, Setup, blocking};
use kestrel_protocol::limits::HEARTBEAT;
use kestrel_protocol::{Origin, Reason, Service};
use tokio::time::{sleep, timeout, timeout_at};

use crate::cache::Cache;
use crate::endings::Endings;
use crate::index::{Chain, Index, OlderIndex, Tries};
use crate::limits::{
    CACHED_BLOCKS, CACHED_FILTERS, FEE_LIFETIME, FEE_PATIENCE, FEE_TARGET_BLOCKS, INDEXING_BUDGET,
    PARALLEL_BOOK_CHECKS, PARALLEL_INDEXING, PARALLEL_LOOKUPS, PARALLEL_STAND_INS, PARALLEL_STEPS,
    PARALLEL_SUBMISSIONS, WAITING_WALLET_CALLS, WALLET_CALL_BYTES,
};
use crate::{BaseNode, RpcError};

pub fn attach(
    setup: &mut Setup,
    base: BaseNode,
    index: Arc<Index>,
    older: Arc<OlderIndex>,
    endings: Endings,
    key: SigningKey,
) {
    let (handle, mut mailbox) = (setup.handle(), setup.mailbox(Service::Wallet));
    let desk = Arc::new(Desk {
        market: setup.market(),
        relayed: Mutex::default(),
        base,
        tries: Tries::attach(setup, index.clone(), older.clone()),
        index,
        older,
        endings,
        key,
        mark: handle.network().mark,
        blocks: Cache::new(CACHED_BLOCKS),
        filters: Cache::new(CACHED_FILTERS),
        stale_tips: Cache::new(1),
        fee_rate: Default::default(),
        indexing: Turns::new(PARALLEL_INDEXING),
        checking: Turns::new(PARALLEL_BOOK_CHECKS),
        submitting: Turns::new(PARALLEL_SUBMISSIONS),
        looking_up: Turns::new(PARALLEL_LOOKUPS),
        standing_in: Turns::new(PARALLEL_STAND_INS),
        stepping: Turns::new(PARALLEL_STEPS),
        handle,
    });
    setup.spawn(Caller { desk: desk.clone(), origin: Origin::own(0) }.annex_tips());
    // Searches have their own queue, so that no flood of them delays a swap. So have steps, on
    // which the provider's say depends, and the books' checks, which a busy market never stops sending.
    let [searches, submissions, steps, checks] = [(); 4].map(|()| Tasks::new(WAITING_WALLET_CALLS));
    let stand_ins = Tasks::new(WAITING_STAND_INS);
    setup.spawn(async move {
        while let Some(mail) = mailbox.recv().await {
            let Mail::Call(mut call) = mail else { continue };
            let weight = call.body.len().div_ceil(WALLET_CALL_BYTES);
            let Some(query) = query::decode::<Query>(&std::mem::take(&mut call.body)) else {
                continue;
            };
            let queue = match query {
                Query::Outspends(OutspendQuery { purpose: Purpose::Book, .. }) => &checks,
                Query::Submit(_) | Query::Outspends(_) => &submissions,
                _ if query.is_for_stand_in() => &stand_ins,
                Query::Step { .. } => &steps,
                _ => &searches,
            };
            let caller = Caller { desk: desk.clone(), origin: call.origin };
            queue.spawn(call.origin, weight, async move {
                let turn = match query.is_for_stand_in() {
                    true => Some(caller.desk.standing_in.take(caller.origin).await),
                    false => None,
                };
                let Some(answer) = caller.answer(query).await else { return };
                let body = query::encode(&answer);
                let share = (body.len() * PARALLEL_STAND_INS) as f64 / STAND_IN_RATE as f64;
                call.answer(body.into());
                if turn.is_some() {
                    sleep(Duration::from_secs_f64(share)).await;
                }
            });
        }
    });
}

struct Filter {
    bytes: Vec<u8>,
    hash: filter::FilterHash,
    /// The block before its own.
    parent: BlockHash,
}

struct Desk {
    handle: Handle,
    market: Market,
    base: BaseNode,
    index: Arc<Index>,
    older: Arc<OlderIndex>,
    endings: Endings,
    tries: Arc<Tries>,
    key: SigningKey,
    mark: u8,
    blocks: Cache<Arc<Indexed>>,
    filters: Cache<Arc<Filter>>,
    /// By the full node's tip. It reads its whole block index for them, so it is asked once for each.
    stale_tips: Cache<Vec<BlockId>>,
    relayed: Mutex<RelayedTags>,
    fee_rate: tokio::sync::Mutex<Option<(Instant, Option<u64>)>>,
    indexing: Turns,
    checking: Turns,
    submitting: Turns,
    looking_up: Turns,
    standing_in: Turns,
    stepping: Turns,
}

/// What has come of a submission's last transaction.
enum Relayed {
    Taken,
    Mined,
    Refused(Refusal),
}

impl Desk {
    /// Gives the full node those of a submission's transactions that would replace only what it names.
    fn relay(&self, submission: Submission) -> Option<Relayed> {
        let relayed = || self.relayed.lock().expect("no holder panics");
        let transactions = submission.decode()?;
        let versions = relayed().versions_of(&transactions);
        let mut refusals = submission.replaces.check(&transactions, &versions, &self.base)?;
        let all = submission.transactions.into_iter().zip(&transactions).zip(&refusals);
        let (raw, sent): (Vec<_>, Vec<_>) =
            all.filter_map(|(both, refusal)| refusal.is_none().then_some(both)).unzip();
        let mut verdicts = self.base.send_transactions(&raw).ok()?;
        let taken = sent.iter().zip(&verdicts).filter(|(_, verdict)| verdict.is_ok());
        taken.for_each(|(tx, _)| relayed().note(tx));
        if let Some(refusal) = refusals.pop()? {
            return Some(Relayed::Refused(refusal));
        }
        match verdicts.pop()? {
            Ok(_) => Some(Relayed::Taken),
            Err(error) if error.is_already_mined() => Some(Relayed::Mined),
            Err(RpcError::Refused { message, .. }) => {
                Some(Relayed::Refused(Refusal::of(&message, sent.last()?.vsize() as u64)))
            }
            Err(_) => None,
        }
    }

    /// The index that has the block at this height, and the chain that it covers.
    fn index_for(&self, height: u32) -> (&Index, Box<dyn Chain + '_>) {
        match height < self.handle.network().genesis.block.height {
            true => (&self.older.index, Box::new(&*self.older)),
            false => (&self.index, Box::new(self.handle.view().ledger)),
        }
    }
}

/// The desk, as it works for one call.
struct Caller {
    desk: Arc<Desk>,
    origin: Origin,
}

impl Caller {
    /// Runs slow work in the caller's turn. The turn lasts as long as the work, even if the call is dropped.
    async fn in_turn<T: Send + 'static>(
        &self,
        turns: &Turns,
        work: impl FnOnce(&Desk) -> T + Send + 'static,
    ) -> T {
        let (turn, desk) = (turns.take(self.origin).await, self.desk.clone());
        blocking(move || (work(&desk), turn).0).await
    }

    async fn answer(&self, query: Query) -> Option<Answer> {
        match query {
            Query::Submit(submission) => self.submit(submission).await,
            Query::Keep(endings) => self.keep(endings).await,
            Query::Outspends(query) => self.outspends(query).await,
            Query::Hashes(blocks) => {
                let oldest = blocks.first().copied();
                let hashes: Vec<_> = self.filters(blocks).await.iter().map(|it| it.hash).collect();
                if let Some(block) = oldest.filter(|_| hashes.is_empty())
                    && let Some(first) = self.pruned_below(block).await
                {
                    return Some(Answer::Pruned { first });
                }
                Some(Answer::Hashes { hashes, fee_rate: self.fee_rate().await })
            }
            Query::Excerpt { annex, depth } => {
                self.excerpt(annex, depth).await.map(Answer::Excerpt)
            }
            Query::Addendum { block, .. } => Some(Answer::Addendum(self.addendum(block).await)),
            Query::Filters(blocks) => {
                let mut bytes = 0;
                let filters =
                    self.filters(blocks).await.into_iter().map(|filter| filter.bytes.clone());
                let fits = |filter: &Vec<u8>| {
                    let room = bytes < REPLY_BYTES;
                    bytes += filter.len();
                    room
                };
                Some(Answer::Filters(filters.take_while(fits).collect()))
            }
            Query::Proofs { height, hash, fingerprints, from } => {
                let own = || Some(self.desk.index_for(height).1.block_at(height)?.hash);
                let block = self.block(hash.or_else(own)?).await?;
                let prove = move |_: &Desk| block.prove(&fingerprints, from);
                Some(self.in_turn(&self.desk.indexing, prove).await)
            }
            Query::Opening(commitment, lookup) => {
                let open = move |desk: &Desk| {
                    desk.tries.open(commitment, &lookup, &desk.handle.view().ledger)
                };
                self.in_turn(&self.desk.looking_up, open).await.map(Answer::Opening)
            }
            Query::Step { step, .. } => {
                let step = move |desk: &Desk| desk.tries.step(step, &desk.handle.view().ledger);
                self.in_turn(&self.desk.stepping, step).await.map(Answer::Step)
            }
            Query::Block(hash) => Some(Answer::Block(self.block(hash).await?.stripped().into())),
            Query::Lookup(lookup) => self.look_up(lookup).await,
            Query::Headers { last } => {
                let read = move |desk: &Desk| desk.older.headers(&desk.base, last);
                self.in_turn(&self.desk.indexing, read).await.map(Answer::Headers)
            }
            Query::Ancestors { wanted, block } => {
                self.ancestors(Ancestors::new(&wanted, block)).await
            }
            Query::Unmined(txid) => self.unmined(txid).await,
            Query::Coinbase(hash) => Some(Answer::Coinbase(self.block(hash).await?.coinbase())),
            Query::StaleTips => self.stale_tips().await.map(Answer::StaleTips),
        }
    }

    async fn ancestors(&self, mut ancestors: Ancestors) -> Option<Answer> {
        let started = Instant::now();
        let is_on_chain =
            |it: BlockId| self.desk.handle.view().ledger.block_at(it.height) == Some(it);
        while let Some(next) = ancestors.next_block(is_on_chain) {
            let block = self.block(next.hash).await?;
            let read = move |_: &Desk| {
                ancestors.read(&block);
                ancestors
            };
            ancestors = self.in_turn(&self.desk.indexing, read).await;
            // The answer names the next block, from which the wallet asks again.
            if started.elapsed() > INDEXING_BUDGET {
                break;
            }
        }
        Some(ancestors.answer())
    }

    async fn look_up(&self, lookup: Lookup) -> Option<Answer> {
        let index = self.desk.index_for(lookup.first).0;
        let (mut changes, deadline) = (index.changes(), Instant::now() + INDEXING_BUDGET);
        // The index is a moment behind after each block, and after a start.
        while lookup.first >= index.floor()
            && !index.is_ready_for(&lookup, &self.desk.index_for(lookup.first).1)
            && timeout_at(deadline.into(), changes.changed()).await.is_ok()
        {}
        if lookup.first < index.floor() {
            return Some(Answer::Pruned { first: index.floor() });
        }
        let look_up = move |desk: &Desk| {
            let (index, chain) = desk.index_for(lookup.first);
            index.look_up(&lookup, &chain)
        };
        let listing = self.in_turn(&self.desk.looking_up, look_up).await?;
        Some(Answer::Listing { listing, fee_rate: self.fee_rate().await })
    }

    /// A full node that is still downloading the chain lacks coins that exist, and has some that are spent.
    fn can_judge(&self) -> bool {
        self.desk.handle.view().reason != Reason::NoFullNode
    }

    /// None if the full node gave no verdict, so that the wallet tries again.
    async fn submit(&self, submission: Submission) -> Option<Answer> {
        let last = submission.transactions.last()?.clone();
        match self.in_turn(&self.desk.submitting, move |desk| desk.relay(submission)).await? {
            Relayed::Taken => {
                self.desk.market.note_taken(&last).await;
                Some(Answer::Accepted)
            }
            Relayed::Mined => Some(Answer::Accepted),
            Relayed::Refused(refusal) => self.can_judge().then_some(Answer::Rejected(refusal)),
        }
    }

    /// An ending is refused until the full node has the offer's opening, and the seller then tries again.
    async fn keep(&self, endings: Vec<Vec<u8>>) -> Option<Answer> {
        let endings = Some(endings).filter(|endings| endings.len() <= MAX_QUERY_ENDINGS)?;
        let endings: Vec<_> =
            endings.iter().map(|raw| Ending::decode(raw)).collect::<Option<_>>()?;
        let lots = Vec::from_iter(endings.iter().map(Ending::lot));
        let listed = self.desk.market.outputs_of_offers(lots.clone()).await;
        let check = move |desk: &Desk| {
            // A cancellation may have overtaken the ending that stands in for it.
            let outputs = desk.base.recent_outputs(&lots).ok()?.into_iter().zip(listed);
            let valid = endings.into_iter().zip(outputs).map(|(ending, (found, listed))| {
                kestrel_market::is_valid_ending(&ending, found.or(listed)?).then_some(ending)
            });
            Some(valid.collect())
        };
        let endings = self.in_turn(&self.desk.indexing, check).await?;
        self.desk.endings.keep(endings).await.map(Answer::Kept)
    }

    async fn outspends(&self, query: OutspendQuery) -> Option<Answer> {
        if query.outputs.len() > MAX_QUERY_OUTPUTS || !self.can_judge() {
            return None;
        }
        let turns = match query.purpose {
            Purpose::Swap { .. } => &self.desk.submitting,
            Purpose::Book => &self.desk.checking,
        };
        let look_up = move |desk: &Desk| desk.base.outspends(&query);
        self.in_turn(turns, look_up).await.ok().map(Answer::Outspends)
    }

    /// The filters of as many of `blocks` as the full node has and the time allows.
    async fn filters(&self, blocks: Vec<BlockHash>) -> Vec<Arc<Filter>> {
        let started = Instant::now();
        let mut blocks = blocks.into_iter();
        self.series(|_| blocks.next().filter(|_| started.elapsed() <= INDEXING_BUDGET)).await
    }

    /// The digest for a block, and the filters that it names. It is whole however long that takes,
    /// or None. Nodes keep a provider's first digest for a block, and nobody could serve a short one.
    async fn digest(&self, block: BlockId) -> Option<(Digest, Vec<Arc<Filter>>)> {
        // No search begins below the genesis.
        let genesis = self.desk.handle.network().genesis.block.height;
        let length = MAX_QUERY_BLOCKS.min(block.height.saturating_sub(genesis) as usize + 1);
        let mut depths = 0..length;
        let filters = self
            .series(|last| depths.next().map(|_| last.map_or(block.hash, |it| it.parent)))
            .await;
        let missing = filters.last()?.parent;
        let is_whole = filters.len() == length || self.pruned_below(missing).await.is_some();
        is_whole.then(|| (Digest(filters.iter().map(|filter| filter.hash).collect()), filters))
    }

    async fn excerpt(&self, annex: Annex, depth: u8) -> Option<Excerpt> {
        let (digest, filters) = self.digest(annex.block).await?;
        let filter = filters.get(usize::from(depth))?.bytes.clone().into();
        (digest.hash() == annex.digest).then_some(Excerpt { digest, filter })
    }

    /// A full node may hold a block that is not its tip: one that it is checking, or has not chosen.
    async fn addendum(&self, block: BlockId) -> Option<Addendum> {
        let (digest, _) = self.digest(block).await?;
        let (network, annex) =
            (self.desk.handle.network().id(), Annex { block, digest: digest.hash() });
        Some(Addendum::sign(&network, annex, &self.desk.key))
    }

    /// Gives the machine an annex for each tip of the full node. It gives it again now and then,
    /// since the full node may have failed, and a new roster brings a new machine.
    async fn annex_tips(self) {
        let handle = &self.desk.handle;
        loop {
            let block = handle.view().target;
            let (digest, fee_rate) = tokio::join!(self.digest(block), self.fee_rate());
            let index =
                self.desk.tries.commitment(block.height).map(|it| (it.first, it.last, it.hash));
            if let Some((digest, _)) = digest {
                handle
                    .annex(
                        block,
                        kestrel_protocol::Annex { digest: digest.hash(), fee_rate, index },
                    )
                    .await;
            }
            let _ = timeout(HEARTBEAT, handle.wait_for(|view| view.target != block)).await.is_ok();
        }
    }

    /// `next` names each block, given the filter before.
    async fn series(
        &self,
        mut next: impl FnMut(Option<&Arc<Filter>>) -> Option<BlockHash>,
    ) -> Vec<Arc<Filter>> {
        let mut filters = Vec::new();
        while filters.len() < MAX_QUERY_BLOCKS
            && let Some(block) = next(filters.last())
            && let Some(filter) = self.filter(block).await
        {
            filters.push(filter);
        }
        filters
    }

    async fn filter(&self, block: BlockHash) -> Option<Arc<Filter>> {
        if let Some(filter) = self.desk.filters.peek(block) {
            return Some(filter);
        }
        let indexed = self.block(block).await?;
        let make = async {
            let (bytes, parent) = (indexed.filter().to_vec(), indexed.parent());
            Some(Arc::new(Filter { hash: filter::hash(&bytes), bytes, parent }))
        };
        self.desk.filters.get(block, make).await
    }

    async fn block(&self, hash: BlockHash) -> Option<Arc<Indexed>> {
        let index = move |desk: &Desk| {
            Indexed::new(&desk.base.raw_block(hash).ok()?, desk.mark).map(Arc::new)
        };
        self.cached(&self.desk.blocks, hash, index).await
    }

    async fn unmined(&self, txid: bitcoin::Txid) -> Option<Answer> {
        let read = move |desk: &Desk| {
            let shown = |tx: bitcoin::Transaction| match tx.compute_txid() == txid {
                true => bitcoin::consensus::serialize(&tx),
                false => Vec::new(),
            };
            Some(desk.base.unmined(txid).ok()?.map(shown))
        };
        self.in_turn(&self.desk.indexing, read).await.map(Answer::Unmined)
    }

    async fn stale_tips(&self) -> Option<Vec<BlockId>> {
        let read = |desk: &Desk| desk.base.stale_tips().ok().map(highest_tips);
        let tip = self.desk.handle.view().target;
        self.cached(&self.desk.stale_tips, tip.hash, read).await
    }

    async fn cached<T: Clone + Send + Sync + 'static>(
        &self,
        cache: &Cache<T>,
        hash: BlockHash,
        make: impl FnOnce(&Desk) -> Option<T> + Send + 'static,
    ) -> Option<T> {
        if let Some(made) = cache.peek(hash) {
            return Some(made);
        }
        // The turn comes first. Otherwise the first to ask for a block could keep all who share its
        // making behind a long queue of its own.
        let (turn, desk) = (self.desk.indexing.take(self.origin).await, self.desk.clone());
        cache.get(hash, async { blocking(move || (make(&desk), turn).0).await }).await
    }

    async fn pruned_below(&self, block: BlockHash) -> Option<u32> {
        self.in_turn(&self.desk.indexing, move |desk| desk.base.pruned_below(block)).await.ok()?
    }

    async fn fee_rate(&self) -> Option<u64> {
        let mut last = self.desk.fee_rate.lock().await;
        if last.is_none_or(|(at, _)| at.elapsed() > FEE_LIFETIME) {
            let base = self.desk.base.clone();
            let estimate = blocking(move || base.estimate_fee(FEE_TARGET_BLOCKS).ok().flatten());
            let rate = timeout(FEE_PATIENCE, estimate).await;
            *last = Some((Instant::now(), rate.unwrap_or(last.and_then(|(_, rate)| rate))));
        }
        last.and_then(|(_, rate)| rate)
    }
}
