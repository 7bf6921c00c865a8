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
use rand::Rng;

use crate::check::CrossCheck;
use crate::datagram::is_bound;
use crate::limits::{
    ASK_DIRECTLY, DISSENT_AFTER, DOUBT_AFTER, DOUBTED_BLOCKS, HEARTBEAT, MAX_DISSENTS, MAX_LAG,
    MINER_CLOCK_SLACK, REPLAY_TAKES, SILENCE, SOURCE_SILENCE,
};
use crate::net::annexes::OwnAnnex;
use crate::net::census::Census;
use crate::net::downlink::Downlink;
use crate::net::kept_answers::KeptAnswers;
use crate::outbox::Outbox;
use crate::sync::headers::PeerHeaders;
use crate::sync::replay::{Replay, Rewind};
use crate::sync::tree::{Tree, blocks_after, distance, lead};
use crate::timing::Alarm;
use crate::{
    Claim, Dissent, Event, Ground, NetworkId, Nonce, PastHashes, PeerId, Presence, ProviderId,
    ProviderReport, Reason, RollbackCause, SignedPast, Standing, Statement,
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

/// What the signer reads and changes of the rest of the machine.
pub(crate) struct Context<'a> {
    pub out: &'a mut Outbox,
    pub network: NetworkId,
    pub tree: &'a Tree,
    pub target: &'a Chain,
    pub replay: &'a mut Replay,
    pub check: &'a mut CrossCheck,
    pub downlink: &'a Downlink,
    pub census: &'a Census,
    /// What the full node has announced, while it is connected.
    pub source: Option<&'a PeerHeaders>,
    /// The signer runs with every review, so it shares the review's alarm.
    pub alarm: &'a mut Alarm,
}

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
    boot: u32,
    rewinds: u32,
    last_time_ms: u64,
    /// What it would sign now.
    word: Option<Word>,
    /// A statement for everyone that has yet to be sent.
    unsent: Option<Arc<Statement>>,
    /// While the ledger trails the full node: when everyone is to be told so. An ordinary replay
    /// ends sooner, and costs the swarm no second statement.
    admit_at: Option<Duration>,
    /// What it last signed for everyone, and when.
    last: Option<(Arc<Statement>, Duration)>,
    pub annex: OwnAnnex,
    pub past: KeptAnswers,
    doubts: Vec<Doubt>,
    /// Blocks that the full node rejected, newest last.
    rejected: Vec<BlockId>,
    dissents: Vec<Dissent>,
    /// Its ledger is at the full node's tip, or on its way there from close by.
    ready: bool,
}

impl Signer {
    pub fn new(id: ProviderId, key: Box<SigningKey>, out: &mut Outbox) -> Self {
        Self {
            id,
            key,
            source: None,
            source_heard_at: None,
            woke: false,
            source_tip: None,
            started: (out.now, out.unix),
            boot: out.rng.random_range(1..=u32::MAX),
            rewinds: 0,
            last_time_ms: 0,
            word: None,
            unsent: None,
            admit_at: None,
            last: None,
            annex: OwnAnnex::default(),
            past: KeptAnswers::default(),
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

    /// It signs at once under that place. Its clock runs on, so the nodes' anchors hold.
    pub fn move_to(&mut self, id: ProviderId) {
        (self.id, self.last, self.unsent) = (id, None, None);
        self.past.forget();
    }

    /// The blocks that it replays again may get other hashes, so nodes must hear it on those afresh.
    pub fn on_rewound(&mut self) {
        self.rewinds = self.rewinds.wrapping_add(1);
        self.past.forget();
    }

    pub fn on_wake(&mut self) {
        self.woke = true;
    }

    /// Nodes age blocks by the providers' clocks, so one that was wrong at the start must not stay wrong. A new
    /// boot tells them that their anchors no longer hold.
    fn follow_system_clock(&mut self, out: &mut Outbox) {
        let (started_at, wall_clock) = self.started;
        if (wall_clock + (out.now - started_at)).abs_diff(out.unix) > MINER_CLOCK_SLACK {
            self.started = (out.now, out.unix);
            (self.boot, self.last_time_ms) = (out.rng.random_range(1..=u32::MAX), 0);
        }
    }

    pub fn sign_past(&self, network: &NetworkId, past: PastHashes) -> SignedPast {
        past.sign(network, &self.key)
    }

    /// A provider sends itself no nonce, so the cross-check never hears it, and must not count it among
    /// the providers that audit its replay. While it signs, its standing is its `pace`.
    pub fn standing(&self, pace: Standing) -> Standing {
        if self.word.is_some() && !self.woke { pace } else { Standing::Silent }
    }

    pub fn report_itself(&self, now: Duration, pace: Standing, report: &mut ProviderReport) {
        report.standing = self.standing(pace);
        report.is_current = report.standing == Standing::Current;
        report.up_to_date = report.is_current;
        report.heard_at = self.last.as_ref().map(|(_, at)| *at).filter(|at| now < *at + SILENCE);
        if report.heard_at.is_some() {
            report.presence = Presence::Present;
        }
        report.heard_ms_ago = self.last.as_ref().map(|(_, at)| (now - *at).as_millis() as u64);
    }

    pub fn poll_statement(&mut self) -> Option<Arc<Statement>> {
        self.unsent.take()
    }

    /// The full node's tip, or the best header on the way to it.
    pub fn target(&mut self, cx: &mut Context) -> Chain {
        let known = cx.source.and_then(|it| cx.tree.find(it.announced?));
        let on_the_way = cx.source.and_then(|it| it.reached.as_ref());
        let on_the_way = on_the_way.filter(|reached| reached.work() > cx.replay.tip.work());
        self.source_tip = known.or(on_the_way).cloned().or(self.source_tip.take());
        self.source_tip.clone().unwrap_or_else(|| cx.replay.tip.clone())
    }

    /// A new statement of an old tip would keep nodes synced on it. So the link to a full node that
    /// hangs must be closed, along with whatever old news it still holds.
    pub fn silent_source(&mut self, cx: &mut Context) -> Option<PeerId> {
        let (source, at) = self.source.zip(self.source_heard_at)?;
        cx.alarm.reached(cx.out.now, at + SOURCE_SILENCE).then_some(source)
    }

    /// The link to the full node, once that has named its tip.
    pub fn live_source(&self) -> Option<PeerId> {
        self.source.filter(|_| self.source_heard_at.is_some())
    }

    /// Whether the full node has just named a tip whose header is still on its way. Until that comes,
    /// the provider cannot tell how far its last word is from the truth.
    pub fn awaits_header(&mut self, cx: &mut Context) -> bool {
        let announced = cx.source.and_then(|it| it.announced);
        announced.is_some_and(|tip| tip != cx.target.id()) && self.admit_at > Some(cx.out.now)
    }

    /// Signs if there is news or a heartbeat is due, and gives a provider's reason.
    pub fn review(&mut self, cx: &mut Context) -> Reason {
        self.follow_system_clock(cx.out);
        let Some(announced) = cx.source.and_then(|it| it.announced) else {
            return Reason::NoFullNode;
        };
        let (tip, target) = (cx.replay.tip.clone(), cx.target);
        // Unlike a lite node, a provider follows its full node backwards too.
        if tip != *target && tip.contains(target.id()) {
            let why = Rewind::Rollback(RollbackCause::Reorganisation);
            cx.replay.rewind(cx.out, why, target);
        }
        let arrived = tip.id() == announced && !cx.replay.is_rewinding();
        let near = distance(cx.check.shown(), target) <= MAX_LAG
            && announced.height <= cx.check.shown().height() + MAX_LAG;
        let has_header = target.id() == announced;
        if arrived {
            cx.check.show_own_tip(tip);
        }
        if has_header {
            self.review_doubts(cx);
        }
        let heartbeat = self.heartbeat(cx);
        let (now, alarm) = (cx.out.now, &mut *cx.alarm);
        self.admit_at = (!arrived).then(|| self.admit_at.unwrap_or(now + REPLAY_TAKES));
        let is_slow = self.admit_at.is_some_and(|at| alarm.reached(now, at));
        // A tip whose header is slow to come may be on a fork of any depth.
        self.ready = arrived || self.ready && near && (has_header || !is_slow);
        if arrived {
            self.word = Some((announced, Some(cx.check.ledger_hash())));
        } else if !has_header {
            self.word.take_if(|_| !self.ready);
        } else if is_slow || !self.ready || !self.dissents.is_empty() {
            // A dissent is weighed against its signer's tip, so that must not be an old one.
            self.word = Some((announced, None));
        }

        let has_news = (arrived || is_slow) && !self.annex.is_awaited(now, alarm, announced);
        let due = match &self.last {
            Some((last, at)) => {
                let Claim { block, ledger, annex, .. } = last.claim;
                has_news && (Some((block, ledger)), annex) != (self.word, self.annex.of(block))
                    || last.claim.dissents != self.dissents
                    || last.claim.busy == alarm.reached(now, cx.downlink.busy_until())
                    || alarm.reached(now, *at + heartbeat)
            }
            None => has_news,
        };
        if due && let Some(claim) = self.claim(cx, true) {
            let statement = Arc::new(claim.sign(&cx.network, &self.key));
            self.last = Some((statement.clone(), now));
            cx.alarm.set(now + heartbeat);
            self.unsent = Some(statement);
        }
        match self.ready {
            true if self.woke => Reason::Starting,
            true => Reason::Current,
            false if cx.replay.is_faulty() => Reason::LocalFault,
            false => Reason::CatchingUp,
        }
    }

    /// How long it may go without signing. While most of the roster is not with it, nodes hold
    /// rounds, and each needs a new statement to show that the node is not the one cut off.
    fn heartbeat(&self, cx: &Context) -> Duration {
        let (now, roster) = (cx.out.now, &cx.check.roster);
        let with_it = roster.iter().filter(|(provider, watch)| {
            self.id == *provider
                || watch.has_signed(cx.target.id())
                    && watch.heard.is_some_and(|heard| now < heard + ASK_DIRECTLY)
        });
        if roster.is_majority(with_it.count()) { HEARTBEAT } else { HEARTBEAT / 2 }
    }

    /// The answer to a node's nonce: its word, as of now.
    pub fn sign_nonce(&mut self, cx: &mut Context, nonce: Nonce) -> Option<Statement> {
        let claim = self.claim_for_askers(cx).filter(|_| !is_bound(&nonce))?;
        Some(Claim { nonce: Some(nonce), ..claim }.sign(&cx.network, &self.key))
    }

    /// Whether its word lacks a ledger hash, and it may yet spare the swarm that statement.
    pub fn is_holding_back(&self, now: Duration) -> bool {
        matches!(self.word, Some((_, None))) && self.admit_at > Some(now)
    }

    pub fn claim_for_askers(&mut self, cx: &mut Context) -> Option<Claim> {
        // Only a word that everyone was told is sure to be replaced when it changes.
        if self.is_holding_back(cx.out.now) {
            self.admit_at = Some(cx.out.now);
            cx.alarm.ring();
        }
        self.claim(cx, false)
    }

    fn claim(&mut self, cx: &Context, is_for_everyone: bool) -> Option<Claim> {
        let (block, ledger) = self.word?;
        let (started_at, wall_clock) = self.started;
        let clock = (wall_clock + (cx.out.now - started_at)).as_millis() as u64;
        // Answers to nonces may share an instant, or a storm of them would push the clock ahead.
        self.last_time_ms = clock.max(self.last_time_ms + u64::from(is_for_everyone));
        Some(Claim {
            dissents: self.dissents.clone(),
            annex: self.annex.of(block),
            busy: cx.downlink.is_busy(cx.out.now),
            window_s: cx.census.window_s(cx.out.now),
            rewinds: self.rewinds,
            ..Claim::new(self.id, (block, ledger), self.last_time_ms, self.boot)
        })
    }

    /// Dissents from each heavier branch that the full node rejected, or has had time to follow.
    fn review_doubts(&mut self, cx: &mut Context) {
        let (now, own, alarm) = (cx.out.now, cx.target, &mut *cx.alarm);
        let earlier = std::mem::take(&mut self.doubts);
        self.dissents.clear();
        // A rejected block of equal work could still win a tie.
        for branch in cx.tree.tips().iter().filter(|branch| branch.work() >= own.work()) {
            // Of a fork below the headers in memory, only the blocks beside those are surely foreign.
            let beside = own.root_height().min(branch.height().saturating_sub(1));
            let fork = branch.fork_point(own).map(Chain::height);
            let fork = fork.unwrap_or(beside.max(branch.root_height()));
            let Some(first) = branch.ancestor(fork + 1).map(Chain::id) else { continue };
            let rejected = self.rejected.iter().filter(|block| branch.contains(**block));
            if let Some(&rejected) = rejected.filter(|block| !own.contains(**block)).min() {
                self.dissents.push(Dissent::new(rejected, Ground::Rejected));
                continue;
            }
            if branch.work() == own.work() || self.doubts.iter().any(|doubt| doubt.first == first) {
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
                    cx.check.roster.iter().filter(|(_, watch)| watch.tip.iter().any(on_branch));
                // The full node judges none of the blocks until they outweigh its own chain.
                let level = branch.height() - lead(branch, own, branch.height() - fork);
                let blocks = blocks_after(branch, fork, (level - fork) as usize + DOUBTED_BLOCKS);
                cx.out.event(Event::Doubt {
                    blocks: blocks.into_iter().cloned().collect(),
                    signers: signers.map(|(provider, _)| provider).collect(),
                });
            }
            if alarm.reached(now, since + DISSENT_AFTER) {
                self.dissents.push(Dissent::new(first, Ground::Lacking));
            }
            self.doubts.push(Doubt { first, since, report_at });
        }
        self.dissents.dedup();
        self.dissents.truncate(MAX_DISSENTS);
    }
}
