//! Answers wallets: relays their transactions, and serves the index, blocks and proofs.

use std::collections::BTreeMap;
use std::sync::{Arc, Mutex};
use std::time::Instant;

use bitcoin::Txid;
use bytes::Bytes;
use kestrel_chain::{BlockHash, BlockId, Header};
use kestrel_index::{Fingerprint, Name};
use kestrel_messages::limits::{MAX_QUERY_ENDINGS, MAX_QUERY_OUTPUTS, REPLY_BYTES};
use kestrel_messages::outspend::{OutspendQuery, Purpose};
use kestrel_messages::query::{self, Answer, Query, header_heights};
use kestrel_messages::ration::Kind;
use kestrel_messages::{
    Ancestors, Cause, Ending, Indexed, Mempool, Refusal, RelayedTags, Submission, Wanted,
    highest_tips,
};
use kestrel_node::fair::{Tasks, Turns};
use kestrel_node::{Handle, Mail, Market, Setup, blocking};
use kestrel_protocol::{Origin, Reason, Service};
use tokio::time::sleep;

use crate::cache::Cache;
use crate::endings::Endings;
use crate::index::{Pieces, is_on};
use crate::limits::{
    ANCESTOR_POLL, ANCESTOR_WAIT, ANCESTORS_BUDGET, CACHED_BLOCKS, NAMED_BLOCKS,
    PARALLEL_BLOCK_READS, PARALLEL_BOOK_CHECKS, PARALLEL_LOOKUPS, PARALLEL_SUBMISSIONS,
    WAITING_WALLET_CALLS, WALLET_CALL_BYTES,
};
use crate::ration::Ration;
use crate::{BaseNode, RpcError};

pub fn attach(setup: &mut Setup, base: BaseNode, pieces: Arc<Pieces>, endings: Endings) {
    let (handle, mut mailbox) = (setup.handle(), setup.mailbox(Service::Wallet));
    let desk = Arc::new(Desk {
        market: setup.market(),
        relayed: Mutex::default(),
        base,
        pieces,
        endings,
        blocks: Cache::new(CACHED_BLOCKS),
        stale_tips: Cache::new(1),
        reading: Turns::new(PARALLEL_BLOCK_READS),
        opening: Turns::new(PARALLEL_LOOKUPS),
        gathering: Turns::new(PARALLEL_LOOKUPS),
        checking: Turns::new(PARALLEL_BOOK_CHECKS),
        submitting: Turns::new(PARALLEL_SUBMISSIONS),
        handle,
    });
    // Searches have their own queue, so that no flood of them delays a swap. So have the books' checks,
    // which a busy market never stops sending.
    let [searches, submissions, checks] = [(); 3].map(|()| Tasks::new(WAITING_WALLET_CALLS));
    let upload_rate = desk.handle.config().upload_rate;
    setup.spawn(async move {
        let ration = Ration::new(upload_rate);
        while let Some(mail) = mailbox.recv().await {
            let Mail::Call(mut call) = mail else { continue };
            let (origin, weight) = (call.origin, call.body.len().div_ceil(WALLET_CALL_BYTES));
            let Some(query) = query::decode::<Query>(&std::mem::take(&mut call.body)) else {
                continue;
            };
            let queue = match query {
                Query::Outspends(OutspendQuery { purpose: Purpose::Book, .. }) => &checks,
                Query::Submit(_) | Query::Outspends(_) => &submissions,
                _ => &searches,
            };
            let (rationed, caller) =
                (Kind::of(&query, call.is_member), Caller { desk: desk.clone(), origin });
            let answer = async move {
                let Some(answer) = caller.answer(query).await else { return 0 };
                let body = query::encode(&answer);
                let bytes = body.len();
                call.answer(body.into());
                bytes
            };
            match rationed {
                Some(kind) => ration.spawn(kind, origin, weight, answer),
                None => queue.spawn(origin, weight, async move { _ = answer.await }),
            }
        }
    });
}

struct Desk {
    handle: Handle,
    market: Market,
    base: BaseNode,
    pieces: Arc<Pieces>,
    endings: Endings,
    blocks: Cache<Arc<Indexed>>,
    /// By the full node's tip. It reads its whole block index for them, so it is asked once for each.
    stale_tips: Cache<Vec<BlockId>>,
    relayed: Mutex<RelayedTags>,
    reading: Turns,
    opening: Turns,
    gathering: Turns,
    checking: Turns,
    submitting: Turns,
}

/// What has come of a submission's last transaction.
enum Relayed {
    Taken,
    Mined,
    Refused(Refusal),
    /// The full node has taken an ancestor, and does not hold it yet. With `privatebroadcast`, Bitcoin
    /// Core holds a transaction only once a peer has sent it back.
    Early,
}

impl Desk {
    /// Gives the full node those of a submission's transactions that would replace only what it names.
    fn relay(&self, submission: &Submission) -> Option<Relayed> {
        let relayed = || self.relayed.lock().expect("no holder panics");
        let transactions = submission.decode()?;
        let versions = relayed().versions_of(&transactions, &submission.replaces);
        let mut refusals = submission.replaces.check(&transactions, &versions, &self.base)?;
        let all = submission.transactions.iter().cloned().zip(&transactions).zip(&refusals);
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
                let refusal = Refusal::of(&message, sent.last()?.vsize() as u64);
                let is_early = refusal.cause == Cause::Other
                    && self.lacks_any(verdicts.into_iter().flatten().collect())?;
                Some(if is_early { Relayed::Early } else { Relayed::Refused(refusal) })
            }
            Err(_) => None,
        }
    }

    fn lacks_any(&self, taken: Vec<Txid>) -> Option<bool> {
        Some(!taken.is_empty() && taken.len() > self.base.held(taken)?.len())
    }

    /// The block at this height. No ledger has those below the genesis, and no fork can replace them.
    fn block_at(&self, height: u32) -> Option<BlockHash> {
        match self.is_before_genesis(height) {
            true => self.base.hashes([height]).ok()?.pop()?,
            false => Some(self.handle.view().ledger.header(height).ok()??.block_hash()),
        }
    }

    fn older_headers(&self, last: u32) -> Option<Vec<Header>> {
        self.is_before_genesis(last).then_some(())?;
        let hashes = self.base.hashes(header_heights(last)).ok()?;
        self.base.headers(hashes.into_iter().collect::<Option<Vec<_>>>()?).ok()
    }

    fn is_before_genesis(&self, height: u32) -> bool {
        height < self.handle.network().genesis.block.height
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
            Query::Objects(wanted) => self.objects(wanted).await,
            Query::Opening(request) => {
                let open = move |desk: &Desk| desk.pieces.read(|it| it.opening(&request))?;
                self.in_turn(&self.desk.opening, open).await.map(Answer::Opening)
            }
            Query::Proofs { height, hash, fingerprints, from } => {
                self.proofs(height, hash, fingerprints, from).await
            }
            Query::Block(hash) => match self.block(hash).await {
                Some(block) => Some(Answer::Block(block.stripped().into())),
                None => self.pruned(hash).await,
            },
            Query::Headers { last } => {
                let read = move |desk: &Desk| desk.older_headers(last);
                self.in_turn(&self.desk.reading, read).await.map(Answer::Headers)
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
        let is_on_chain = |it: BlockId| is_on(&self.desk.handle.view().ledger, it);
        while let Some(next) = ancestors.next_block(is_on_chain) {
            let block = self.block(next.hash).await?;
            let read = move |_: &Desk| {
                ancestors.read(&block);
                ancestors
            };
            ancestors = self.in_turn(&self.desk.reading, read).await;
            // The answer names the next block, from which the wallet asks again.
            if started.elapsed() > ANCESTORS_BUDGET {
                break;
            }
        }
        Some(ancestors.answer())
    }

    async fn objects(&self, wanted: Wanted) -> Option<Answer> {
        let named = wanted.names.iter().filter(|name| matches!(name, Name::Block(_)));
        let mut blocks = BTreeMap::<Name, Bytes>::new();
        for &name in named.take(NAMED_BLOCKS) {
            if blocks.values().map(Bytes::len).sum::<usize>() < REPLY_BYTES
                && let Name::Block(id) = name
                && let Some(block) = self.block(id.hash).await
            {
                blocks.insert(name, block.stripped().into());
            }
        }
        let gather = move |desk: &Desk| {
            wanted.answer(|name| {
                blocks.remove(name).or_else(|| desk.pieces.read(|it| it.object(name))?)
            })
        };
        self.in_turn(&self.desk.gathering, gather).await
    }

    async fn proofs(
        &self,
        height: u32,
        hash: Option<BlockHash>,
        fingerprints: Vec<Fingerprint>,
        from: u32,
    ) -> Option<Answer> {
        let hash = match hash {
            Some(hash) => hash,
            None => self.in_turn(&self.desk.reading, move |desk| desk.block_at(height)).await?,
        };
        let Some(block) = self.block(hash).await else { return self.pruned(hash).await };
        Some(self.in_turn(&self.desk.reading, move |_| block.prove(&fingerprints, from)).await)
    }

    /// A full node that is still downloading the chain lacks coins that exist, and has some that are spent.
    fn can_judge(&self) -> bool {
        self.desk.handle.view().reason != Reason::NoFullNode
    }

    /// None if the full node gave no verdict, so that the wallet tries again.
    async fn submit(&self, submission: Submission) -> Option<Answer> {
        let last = submission.transactions.last()?.clone();
        let (submission, began) = (Arc::new(submission), Instant::now());
        let relayed = loop {
            let submission = submission.clone();
            match self.in_turn(&self.desk.submitting, move |desk| desk.relay(&submission)).await? {
                Relayed::Early if began.elapsed() < ANCESTOR_WAIT => sleep(ANCESTOR_POLL).await,
                relayed => break relayed,
            }
        };
        match relayed {
            Relayed::Early => None,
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
        let endings = self.in_turn(&self.desk.reading, check).await?;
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
        let look_up = move |desk: &Desk| {
            desk.base.outspends(&query).map(|it| desk.endings.correct(&query, it))
        };
        self.in_turn(turns, look_up).await.ok().map(Answer::Outspends)
    }

    async fn block(&self, hash: BlockHash) -> Option<Arc<Indexed>> {
        let read = move |desk: &Desk| Indexed::new(&desk.base.raw_block(hash).ok()?).map(Arc::new);
        self.cached(&self.desk.blocks, hash, read).await
    }

    async fn unmined(&self, txid: Txid) -> Option<Answer> {
        let read = move |desk: &Desk| {
            let shown = |tx: bitcoin::Transaction| match tx.compute_txid() == txid {
                true => bitcoin::consensus::serialize(&tx),
                false => Vec::new(),
            };
            Some(desk.base.unmined(txid).ok()?.map(shown))
        };
        self.in_turn(&self.desk.reading, read).await.map(Answer::Unmined)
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
        let (turn, desk) = (self.desk.reading.take(self.origin).await, self.desk.clone());
        cache.get(hash, async { blocking(move || (make(&desk), turn).0).await }).await
    }

    /// The answer about a block that the full node does not give.
    async fn pruned(&self, block: BlockHash) -> Option<Answer> {
        let first = self.in_turn(&self.desk.reading, move |desk| desk.base.pruned_below(block));
        first.await.ok()?.map(|first| Answer::Pruned { first })
    }
}
