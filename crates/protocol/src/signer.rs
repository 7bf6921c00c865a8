//! The provider's role: follow its own full node, sign what it replays, and dissent.
//!
//! Its word on which chain is valid comes from the full node and needs no ledger. So it goes on
//! signing while it replays, without a ledger hash. Were it silent then, the liars would be the
//! majority just when a reorganisation keeps the honest providers busy.

use std::sync::Arc;
use std::time::Duration;

use ed25519_dalek::SigningKey;
use kestrel_chain::{BlockId, Chain};
use kestrel_ledger::LedgerHash;

use crate::limits::{
    ASK_DIRECTLY, DISSENT_AFTER, DOUBT_AFTER, DOUBTED_BLOCKS, HEARTBEAT, MAX_DISSENTS, MAX_LAG,
    REPLAY_TAKES, SOURCE_SILENCE,
};
use crate::net::annexes::OwnAnnex;
use crate::outbox::Outbox;
use crate::sync::replay::Rewind;
use crate::sync::tree::{blocks_after, distance};
use crate::{
    Claim, Event, Machine, NetworkId, Nonce, PastHashes, PeerId, ProviderId, Reason, RollbackCause,
    SignedPast, Statement,
};

/// A heavier branch that the full node has not followed.
struct Doubt {
    /// Its first block that the full node's chain lacks.
    first: BlockId,
    since: Duration,
    /// A try fails if nobody has signed the branch yet, or a call is lost, so the tries go on at doubling intervals.
    report_at: Duration,
}

/// A block of the full node's, and the ledger hash after it if the replay has got there.
type Word = (BlockId, Option<LedgerHash>);

pub(crate) struct Signer {
    pub id: ProviderId,
    key: Box<SigningKey>,
    pub source: Option<PeerId>,
    /// When the full node last named its tip.
    source_heard_at: Option<Duration>,
    /// It has not since this process was last paused.
    woke: bool,
    /// The last of the full node's tips whose header is known.
    pub source_tip: Option<Chain>,
    /// Its clock is the wall clock at this elapsed time, and elapsed time from then on.
    started: (Duration, Duration),
    last_time_ms: u64,
    /// What it would sign now.
    word: Option<Word>,
    /// While the ledger trails the full node: when everyone is to be told so. An ordinary replay
    /// ends sooner, and costs the swarm no second statement.
    admit_at: Option<Duration>,
    /// What it last signed for everyone, and when.
    last: Option<(Arc<Statement>, Duration)>,
    pub annex: OwnAnnex,
    doubts: Vec<Doubt>,
    /// Blocks that the full node rejected, newest last.
    rejected: Vec<BlockId>,
    dissents: Vec<BlockId>,
    /// Its ledger is at the full node's tip, or on its way there from close by.
    ready: bool,
}

impl Signer {
    pub fn new(id: ProviderId, key: Box<SigningKey>, out: &Outbox) -> Self {
        Self {
            id,
            key,
            source: None,
            source_heard_at: None,
            woke: false,
            source_tip: None,
            started: (out.now, out.unix),
            last_time_ms: 0,
            word: None,
            admit_at: None,
            last: None,
            annex: OwnAnnex::default(),
            doubts: Vec::new(),
            rejected: Vec::new(),
            dissents: Vec::new(),
            ready: false,
        }
    }

    pub fn on_rejected(&mut self, block: BlockId) {
        self.rejected.retain(|other| *other != block);
        if self.rejected.len() == 4 * MAX_DISSENTS {
            self.rejected.remove(0);
        }
        self.rejected.push(block);
    }

    /// It signs nothing until the full node has named its tip again.
    pub fn on_source_lost(&mut self) {
        (self.source, self.word, self.ready) = (None, None, false);
        self.source_heard_at = None;
        self.doubts.clear();
    }

    pub fn on_source_tip(&mut self, now: Duration) {
        (self.source_heard_at, self.woke) = (Some(now), false);
    }

    pub fn on_wake(&mut self) {
        self.woke = true;
    }

    pub fn sign_past(&self, network: &NetworkId, past: PastHashes) -> SignedPast {
        past.sign(network, &self.key)
    }
}

impl Machine {
    fn announced_by_source(&self) -> Option<BlockId> {
        self.peers.get(&self.signer.as_ref()?.source?)?.headers.announced
    }

    /// The full node's tip, or the best header on the way to it.
    pub(crate) fn source_target(&mut self) -> Chain {
        let known = self.announced_by_source().and_then(|tip| self.tree.find(tip));
        let Some(signer) = &mut self.signer else { return self.target.clone() };
        let on_the_way = signer.source.and_then(|id| self.peers.get(&id)?.headers.reached.as_ref());
        let on_the_way = on_the_way.filter(|reached| reached.work() > self.replay.tip.work());
        signer.source_tip = known.or(on_the_way).cloned().or(signer.source_tip.take());
        signer.source_tip.clone().unwrap_or_else(|| self.replay.tip.clone())
    }

    /// A new statement of an old tip would keep nodes synced on it. So the link to a full node that
    /// hangs is closed, along with whatever old news it still holds.
    pub(crate) fn drop_silent_source(&mut self) {
        let heard = self.signer.as_ref().and_then(|it| it.source.zip(it.source_heard_at));
        if let Some((source, at)) = heard
            && self.alarms.review.reached(self.out.now, at + SOURCE_SILENCE)
        {
            self.close(source);
        }
    }

    /// Signs if there is news or a heartbeat is due, and gives a provider's reason.
    pub(crate) fn review_source(&mut self) -> Reason {
        self.drop_silent_source();
        let Some(announced) = self.announced_by_source() else { return Reason::NoFullNode };
        let (tip, target) = (self.replay.tip.clone(), &self.target);
        // Unlike a lite node, a provider follows its full node backwards too.
        if tip != *target && tip.contains(target.id()) {
            let why = Rewind::Rollback(RollbackCause::Reorganisation);
            self.replay.rewind(&mut self.out, why, target);
        }
        let arrived = tip.id() == announced && !self.replay.is_rewinding();
        let near = distance(self.check.shown(), target) <= MAX_LAG
            && announced.height <= self.check.shown().height() + MAX_LAG;
        let has_header = target.id() == announced;
        if arrived {
            self.check.show_own_tip(tip);
        }
        if has_header {
            self.review_doubts();
        }
        let heartbeat = self.heartbeat();
        let Some(signer) = &mut self.signer else { return Reason::NoFullNode };
        let (now, alarm) = (self.out.now, &mut self.alarms.review);
        signer.admit_at = (!arrived).then(|| signer.admit_at.unwrap_or(now + REPLAY_TAKES));
        let is_slow = signer.admit_at.is_some_and(|at| alarm.reached(now, at));
        // A tip whose header is slow to come may be on a fork of any depth.
        signer.ready = arrived || signer.ready && near && (has_header || !is_slow);
        if arrived {
            signer.word = Some((announced, Some(self.check.ledger_hash())));
        } else if !has_header {
            signer.word.take_if(|_| !signer.ready);
        } else if is_slow || !signer.ready || !signer.dissents.is_empty() {
            // A dissent is weighed against its signer's tip, so that must not be an old one.
            signer.word = Some((announced, None));
        }

        let has_news = (arrived || is_slow) && !signer.annex.is_awaited(now, alarm, announced);
        let due = match &signer.last {
            Some((last, at)) => {
                let Claim { block, ledger, annex, .. } = last.claim;
                has_news && (Some((block, ledger)), annex) != (signer.word, signer.annex.of(block))
                    || last.claim.dissents != signer.dissents
                    || alarm.reached(now, *at + heartbeat)
            }
            None => has_news,
        };
        let (ready, woke) = (signer.ready, signer.woke);
        if due && let Some(statement) = self.sign(None) {
            let statement = Arc::new(statement);
            self.signer.iter_mut().for_each(|signer| signer.last = Some((statement.clone(), now)));
            self.alarms.review.set(now + heartbeat);
            self.on_own_statement(statement);
        }
        match ready {
            true if woke => Reason::Starting,
            true => Reason::Current,
            false if self.replay.is_faulty() => Reason::LocalFault,
            false => Reason::CatchingUp,
        }
    }

    /// How long it may go without signing. While most of the roster is not with it, nodes hold
    /// rounds, and each needs a new statement to show that the node is not the one cut off.
    fn heartbeat(&self) -> Duration {
        let (now, roster) = (self.out.now, &self.check.roster);
        let with_it = roster.iter().filter(|(provider, watch)| {
            self.signer.as_ref().is_some_and(|signer| signer.id == *provider)
                || watch.has_signed(self.target.id())
                    && watch.heard.is_some_and(|heard| now < heard + ASK_DIRECTLY)
        });
        if roster.is_majority(with_it.count()) { HEARTBEAT } else { HEARTBEAT / 2 }
    }

    /// The answer to a node's nonce: its word, as of now.
    pub(crate) fn sign_nonce(&mut self, nonce: Nonce) -> Option<Statement> {
        let signer = self.signer.as_mut()?;
        // Only a word that everyone was told is sure to be replaced when it changes.
        if matches!(signer.word, Some((_, None))) && signer.admit_at > Some(self.out.now) {
            signer.admit_at = Some(self.out.now);
            self.alarms.review.ring();
        }
        self.sign(Some(nonce))
    }

    fn sign(&mut self, nonce: Option<Nonce>) -> Option<Statement> {
        let signer = self.signer.as_mut()?;
        let (block, ledger) = signer.word?;
        let (started_at, wall_clock) = signer.started;
        let clock = (wall_clock + (self.out.now - started_at)).as_millis() as u64;
        // Answers to nonces may share an instant, or a storm of them would push the clock ahead.
        signer.last_time_ms = clock.max(signer.last_time_ms + u64::from(nonce.is_none()));
        let (provider, time_ms, dissents) =
            (signer.id, signer.last_time_ms, signer.dissents.clone());
        let annex = signer.annex.of(block);
        let claim = Claim { provider, block, ledger, time_ms, dissents, nonce, annex };
        Some(claim.sign(&self.rules.network, &signer.key))
    }

    /// Dissents from each heavier branch that the full node rejected, or has had time to follow.
    fn review_doubts(&mut self) {
        let Some(signer) = &mut self.signer else { return };
        let (now, own, alarm) = (self.out.now, &self.target, &mut self.alarms.review);
        let earlier = std::mem::take(&mut signer.doubts);
        signer.dissents.clear();
        // A rejected block of equal work could still win a tie.
        for branch in self.tree.tips().iter().filter(|branch| branch.work() >= own.work()) {
            // Of a fork below the headers in memory, only the blocks beside those are surely foreign.
            let beside = own.root_height().min(branch.height().saturating_sub(1));
            let fork = branch.fork_point(own).map(Chain::height);
            let fork = fork.unwrap_or(beside.max(branch.root_height()));
            let Some(first) = branch.ancestor(fork + 1).map(Chain::id) else { continue };
            let rejected = signer.rejected.iter().filter(|block| branch.contains(**block)).min();
            if let Some(&rejected) = rejected.filter(|block| !own.contains(**block)) {
                signer.dissents.push(rejected);
                continue;
            }
            if branch.work() == own.work() || signer.doubts.iter().any(|doubt| doubt.first == first)
            {
                continue;
            }
            let known = earlier.iter().find(|doubt| doubt.first == first);
            let (since, mut report_at) =
                known.map_or((now, now + DOUBT_AFTER), |doubt| (doubt.since, doubt.report_at));
            if alarm.reached(now, report_at) {
                report_at = now + (now - since);
                alarm.set(report_at);
                let on_branch = |tip: &Chain| tip.contains(first);
                let signers =
                    self.check.roster.iter().filter(|(_, watch)| watch.tip.iter().any(on_branch));
                let blocks = blocks_after(branch, fork, DOUBTED_BLOCKS);
                self.out.event(Event::Doubt {
                    blocks: blocks.into_iter().cloned().collect(),
                    signers: signers.map(|(provider, _)| provider).collect(),
                });
            }
            if alarm.reached(now, since + DISSENT_AFTER) {
                signer.dissents.push(first);
            }
            signer.doubts.push(Doubt { first, since, report_at });
        }
        signer.dissents.dedup();
        signer.dissents.truncate(MAX_DISSENTS);
    }
}
