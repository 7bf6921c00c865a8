//! One lite node among scripted providers, with no delays.

use std::collections::{BTreeMap, VecDeque};
use std::net::SocketAddr;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use ed25519_dalek::Signer;
use kestrel_chain::Chain;
use kestrel_ledger::LedgerHash;
use kestrel_protocol::*;

use crate::proven::{ProvenLedger, ledger_at, past};
use crate::world::{Blocks, NETWORK, REVOKED_PIN, START, at, key, seen, true_ledger, welcome};

pub const TRUE_BUNDLE: &[u8] = b"true";

#[derive(Clone, Default)]
pub struct Script {
    pub tip: String,
    /// A block that it rejects.
    pub dissent: Option<String>,
    /// A block that it dissents from only because it lacks it.
    pub lacks: Option<String>,
    /// What it gives when it is asked for false dissents.
    pub false_dissents: Vec<Arc<Statement>>,
    pub wrong_ledger: bool,
    /// Its ledger goes wrong at this height, as that of a node does which takes a false proof there.
    pub wrong_from: Option<u32>,
    /// It started from a release at this height, and has past hashes only from there on.
    pub started_at: u32,
    /// Everyone once signed that release, though it is false, and the network file has revoked it since.
    pub has_revoked_release: bool,
    /// It has bundles only from this height on.
    pub pruned_below: u32,
    /// It signs no past hashes.
    pub shuns_disputes: bool,
    /// What it gives when it is asked for evidence of a false proof.
    pub evidence: Option<Bytes>,
    pub annex: Option<Annex>,
    /// It signs its tip without a ledger hash.
    pub replaying: bool,
    pub bad_bundles: bool,
    /// It neither answers nor sends, and its connections stay open.
    pub mute: bool,
    /// Dials to it are refused, or it hangs up on them.
    pub refuses: bool,
    /// It gives up its noes, as no real provider does.
    pub waives: bool,
    pub busy: bool,
    pub window_s: u8,
    /// No datagram reaches it.
    pub lacks_udp: bool,
    /// It has no place for the node.
    pub full: bool,
    /// It offers no blocks.
    pub rations: bool,
    /// It offers blocks, and answers no request for them.
    pub withholds: bool,
    /// It answers what it is asked, but its heartbeats and changes never arrive.
    pub is_unrelayed: bool,
    /// It speaks only through [`Bench::tease`], and never gives the header of its tip.
    pub teases: bool,
    /// It answers each request for headers with the last full batch of its own chain, or none, and names that block again.
    pub feigns_headers: bool,
    /// Its answers to nonces are lost.
    pub loses_answers: bool,
    pub dial_takes: Duration,
    pub answer_takes: Duration,
    /// It spends that time waiting for its full node, and signs only then.
    pub holds_nonces: bool,
    /// Its machine has hung since then, and its responder answers blocks' polls from the last briefing.
    pub hung_at: Option<Duration>,
    pub clock_error_s: i64,
    pub restarts: u32,
    pub rewinds: u32,
    /// It has the next roster, in which its place is one lower.
    pub has_newer_roster: bool,
}

pub struct Bench {
    pub machine: Machine,
    pub providers: Vec<Script>,
    pub status: Option<Status>,
    pub rollbacks: Vec<RollbackCause>,
    pub now: Duration,
    /// The node's own replay gives wrong hashes until it is revalidated.
    pub corrupt: bool,
    pub clock_error_s: i64,
    pub heartbeat: Duration,
    /// The node's own network ends every dial at once, in this way.
    pub outage: Option<CloseReason>,
    /// A dial to a mute provider is tried again every second, as TCP does.
    pub retransmits: bool,
    /// It loses datagrams, and the first packets of dials to providers, which are sent again after a second.
    pub loss: Option<crate::udp::Loss>,
    pub relay_dials: usize,
    pub ledger: ProvenLedger,
    /// The statuses that named a block at which the node's ledger was false.
    pub false_statuses: usize,
    pub past_hashes_asked: usize,
    pub hearings_ended: usize,
    pub late_calls: Vec<u64>,
    /// The calls that have ended, and whether each had an answer.
    pub ended_calls: Vec<(u64, bool)>,
    pub clock_accepted: Option<Result<Duration, ClockRefusal>>,
    pub sent: Vec<Message>,
    /// When each provider was dialled, and whether by TCP alone.
    pub dialled: Vec<(Duration, ProviderId, bool)>,
    /// Providers name these too.
    pub more_relays: Vec<SocketAddr>,
    pub udp: crate::udp::Udp,
    pub monitor_links: BTreeMap<PeerId, MonitorId>,
    pub sent_to_monitors: Vec<(PeerId, Message)>,
    pub blocks: Blocks,
    applied: Chain,
    links: BTreeMap<PeerId, ProviderId>,
    inputs: VecDeque<Input>,
    /// The time in the last statement.
    pub signed: u64,
    pub records: Records,
    /// Dials to providers, and when each will succeed.
    dials: Vec<(Duration, PeerId, ProviderId)>,
    /// Answers that are on their way, and when each will come.
    answers: Vec<(Duration, Input)>,
    /// Where providers refer the node to, and the node's connection to that relay.
    relay: Option<(SocketAddr, Option<PeerId>)>,
}

impl Bench {
    /// A node at `a0` that has not run yet. Every provider is at `a1`.
    pub fn new(providers: u8) -> Self {
        let mut blocks = Blocks::new();
        blocks.has_udp = crate::HAS_UDP;
        Self {
            machine: blocks.machine(Role::Leaf, providers),
            providers: vec![Script { tip: "a1".into(), ..Script::default() }; providers.into()],
            status: None,
            rollbacks: Vec::new(),
            now: START,
            corrupt: false,
            clock_error_s: 0,
            heartbeat: limits::HEARTBEAT,
            outage: None,
            retransmits: false,
            loss: None,
            relay_dials: 0,
            ledger: ProvenLedger::default(),
            false_statuses: 0,
            past_hashes_asked: 0,
            hearings_ended: 0,
            late_calls: Vec::new(),
            ended_calls: Vec::new(),
            clock_accepted: None,
            sent: Vec::new(),
            dialled: Vec::new(),
            more_relays: Vec::new(),
            udp: Default::default(),
            monitor_links: BTreeMap::new(),
            sent_to_monitors: Vec::new(),
            dials: Vec::new(),
            answers: Vec::new(),
            relay: None,
            applied: blocks["a0"].clone(),
            blocks,
            links: BTreeMap::new(),
            inputs: VecDeque::new(),
            signed: 0,
            records: Records::default(),
        }
    }

    /// The same, long after the blocks were mined.
    pub fn starting_after(providers: u8, seconds: u64) -> Self {
        let now = START + Duration::from_secs(seconds);
        let bench = Self::new(providers);
        Self {
            machine: bench.blocks.machine_at(Role::Leaf, providers, at(now), Records::default()),
            now,
            ..bench
        }
    }

    /// Starts the node again from `a0`, with what it asked to have kept.
    pub fn restart(&mut self) {
        let (providers, records) = (self.providers.len() as u8, self.records.clone());
        self.machine = self.blocks.machine_at(Role::Leaf, providers, self.clocks(), records);
        (self.applied, self.status) = (self.blocks["a0"].clone(), None);
        self.links.clear();
        self.settle();
    }

    /// Starts the node again from where its ledger stands.
    pub fn resume(&mut self) {
        let mut resume = self.ledger.resume(&self.applied);
        let voted = self.records.votes.verified_height(|block| self.applied.contains(block));
        let height = voted.min(resume.verified.height());
        resume.verified = self.applied.ancestor(height).unwrap().clone();
        let kept = (resume, self.records.clone());
        let (providers, verifier) = (self.providers.len() as u8, Arc::new(DirectVerifier));
        self.machine = self.blocks.build(Role::Leaf, providers, self.clocks(), verifier, kept);
        (self.links, self.dials, self.answers) = Default::default();
        self.settle();
    }

    pub fn sleep(&mut self, seconds: u64) {
        self.now += Duration::from_secs(seconds);
        self.give(Input::Woke);
    }

    /// Ends the provider's connections.
    pub fn hang_up(&mut self, provider: ProviderId) {
        self.end_connections(provider, CloseReason::Reset);
    }

    pub fn end_connections(&mut self, provider: ProviderId, reason: CloseReason) {
        let ended = self.links.extract_if(.., |_, other| *other == provider);
        self.inputs.extend(ended.map(|(peer, _)| Input::Closed { peer, reason }));
        self.settle();
    }

    /// The node's line drops for an instant, which ends every connection and every dial.
    pub fn drop_line(&mut self) {
        self.udp.flying.clear();
        let dials = self.dials.drain(..).map(|(_, peer, _)| peer);
        let ended = std::mem::take(&mut self.links).into_keys().chain(dials);
        self.inputs.extend(ended.map(|peer| Input::Closed { peer, reason: CloseReason::Local }));
        self.settle();
    }

    /// The node's network ends the dials that are under way, as a captive portal does.
    pub fn reset_dials(&mut self) {
        self.udp.flying.clear();
        let reason = CloseReason::Reset;
        self.inputs.extend(self.dials.drain(..).map(|(_, peer, _)| Input::Closed { peer, reason }));
        self.settle();
    }

    pub fn refer_to_relay(&mut self) {
        self.relay = Some((([11, 0, 0, 1], 7411).into(), None));
    }

    /// Starts the node with a referral to one relay, which admits it and then says nothing.
    pub fn meet_relay(&mut self) -> PeerId {
        self.refer_to_relay();
        self.wait(1);
        self.relay_link()
    }

    /// The connection to the relay that the node has dialled last.
    pub fn relay_link(&self) -> PeerId {
        self.relay.and_then(|(_, peer)| peer).expect("the node has dialled it")
    }

    /// A node that is synced at `a1`.
    pub fn synced(providers: u8) -> Self {
        let mut bench = Self::new(providers);
        bench.wait(1);
        assert_eq!(bench.shows(), Ok("a1"));
        bench
    }

    pub fn fork(&mut self, branch: &str, parent: &str, count: u32) {
        self.blocks.fork(branch, parent, count);
    }

    /// Adds one block, with the present time in its header.
    pub fn mine(&mut self, branch: &str, parent: &str) {
        self.blocks.fork_at(branch, parent, 1, self.now);
    }

    /// In one message, the provider signs a block that the node knows and then its own tip.
    pub fn tease(&mut self, provider: ProviderId) {
        let tip = std::mem::replace(&mut self.providers[usize::from(provider)].tip, "a1".into());
        let known = Arc::new(self.sign(provider, None));
        self.providers[usize::from(provider)].tip = tip;
        let unknown = Arc::new(self.sign(provider, None));
        self.relay(provider, Message::Statements(vec![known, unknown]));
    }

    /// The block that a client would be shown, or why none is.
    pub fn shows(&self) -> Result<&str, Reason> {
        let status = self.status.ok_or(Reason::Starting)?;
        match status.reason_at(self.now) {
            Reason::Current => Ok(self.blocks.name(status.block)),
            reason => Err(reason),
        }
    }

    pub fn standing(&self, provider: usize) -> Standing {
        self.machine.providers()[provider].standing
    }

    pub fn stuck_at(&self) -> Vec<Option<u32>> {
        self.machine.providers().iter().map(|report| report.stuck_at).collect()
    }

    /// Changes these providers, lets each speak, and runs the node until it rests.
    pub fn change(&mut self, providers: std::ops::Range<u8>, change: impl Fn(&mut Script)) {
        for provider in providers {
            change(&mut self.providers[usize::from(provider)]);
            self.speak(provider);
        }
        self.settle();
    }

    /// These providers give up their noes from their next statement on.
    pub fn waive(&mut self, providers: std::ops::Range<u8>) {
        providers.for_each(|provider| self.providers[usize::from(provider)].waives = true);
    }

    pub fn reach(&mut self, providers: std::ops::Range<u8>, tip: &str) {
        self.change(providers, |script| script.tip = tip.into());
    }

    /// Lets time pass, with heartbeats.
    pub fn wait(&mut self, seconds: u64) {
        self.wait_tenths(10 * seconds);
    }

    pub fn wait_tenths(&mut self, tenths: u64) {
        self.settle();
        for _ in 0..tenths {
            self.now += Duration::from_millis(100);
            self.inputs.push_back(Input::Tick);
            if self.now.as_millis().is_multiple_of(self.heartbeat.as_millis()) {
                (0..self.providers.len() as u8).for_each(|provider| self.speak(provider));
            }
            self.settle();
        }
    }

    pub fn block(&self, name: &str) -> Chain {
        self.blocks[name].clone()
    }

    pub fn fall_back_to(&mut self, name: &str) {
        self.fall_back_with(name, None);
    }

    pub fn fall_back_with(&mut self, name: &str, proven: Option<kestrel_ledger::Proven>) {
        self.applied = self.blocks[name].clone();
        let (tip, ledger) = (self.applied.clone(), true_ledger(self.applied.id()));
        self.give(Input::Done(Done::Rewound { held_to: tip.height(), tip, ledger, proven }));
    }

    pub fn give(&mut self, input: Input) {
        self.inputs.push_back(input);
        self.settle();
    }

    /// Sends a message over one provider's connection, as any relay could.
    pub fn relay(&mut self, through: ProviderId, message: Message) {
        self.send(through, message);
        self.settle();
    }

    /// Names a block without signing it or serving its bundle.
    pub fn announce(&mut self, through: ProviderId, name: &str) {
        self.relay(through, Message::Tip { tip: self.blocks[name].id(), headers: Vec::new() });
    }

    pub fn sign(&mut self, provider: ProviderId, nonce: Option<Nonce>) -> Statement {
        let script = &self.providers[usize::from(provider)];
        let block = self.blocks[&script.tip].id();
        let ledger = ledger_at(block, script.wrong_from);
        let ledger = if script.wrong_ledger { LedgerHash([0xee; 32]) } else { ledger };
        let ledger = Some(ledger).filter(|_| !script.replaying);
        let named = [(&script.lacks, Ground::Lacking), (&script.dissent, Ground::Rejected)];
        let dissents = Vec::from_iter(named.into_iter().filter_map(|(name, ground)| {
            Some(Dissent::new(self.blocks[name.as_ref()?].id(), ground))
        }));
        let (annex, boot, waives) = (script.annex, 1 + script.restarts, script.waives);
        let Script { busy, window_s, rewinds, .. } = *script;
        // A datagram and the visit after it must not push the clock ahead.
        let clock = at(self.now).unix.as_millis() as u64;
        let is_shared = nonce.is_some() && self.blocks.has_udp && self.signed == clock;
        self.signed = clock.max(self.signed + u64::from(!is_shared));
        let time_ms = self.signed.saturating_add_signed(1_000 * script.clock_error_s);
        let place = provider - u8::from(script.has_newer_roster);
        let plain = Claim::new(place, (block, ledger), time_ms, boot);
        Claim { dissents, nonce, annex, waives, busy, window_s, rewinds, ..plain }
            .sign(&NETWORK, &key(provider))
    }

    fn send(&mut self, provider: ProviderId, message: Message) {
        for (&peer, _) in self.links.iter().filter(|(_, other)| **other == provider) {
            let input = Input::Received { peer, message: message.clone() };
            // A connection keeps its order, and a node hangs up on a host that speaks before its `Welcome`.
            let welcome = self.answers.iter().find(|(_, it)| {
                matches!(it, Input::Received { peer: to, message: Message::Welcome(_) } if *to == peer)
            });
            match welcome {
                Some(&(at, _)) => self.answers.push((at, input)),
                None => self.inputs.push_back(input),
            }
        }
    }

    /// The release that a provider says it started from. Everyone has signed a true one, and a false one
    /// has the signatures of those who tell the same lie.
    fn release_of(&self, provider: ProviderId) -> Message {
        let script = &self.providers[usize::from(provider)];
        let block = self.blocks[&script.tip].ancestor(script.started_at).unwrap().id();
        let pin = if script.has_revoked_release { REVOKED_PIN } else { [7; 32] };
        let ledger = ledger_at(block, script.wrong_from);
        let bytes = SignedRelease::signed_bytes(&NETWORK, block, &pin, ledger);
        let signatures = self.providers.iter().zip(0..).map(|(other, id)| {
            let agrees = ledger == true_ledger(block)
                || other.wrong_from == script.wrong_from
                || script.has_revoked_release;
            let signature = key(if agrees { id } else { provider }).sign(&bytes);
            (
                NodeKey(key(id).verifying_key().to_bytes()),
                [*signature.r_bytes(), *signature.s_bytes()],
            )
        });
        Message::Release(Box::new(SignedRelease {
            block,
            pin,
            ledger,
            signatures: signatures.collect(),
        }))
    }

    pub fn referrals(&self) -> Vec<SocketAddr> {
        self.relay.iter().map(|(address, _)| *address).chain(self.more_relays.clone()).collect()
    }

    fn holds(&self, script: &Script) -> Message {
        let to = self.blocks[if script.rations { "a0" } else { &script.tip }].id();
        Message::Holds { from: 0, to }
    }

    fn speak(&mut self, provider: ProviderId) {
        let script = &self.providers[usize::from(provider)];
        if !script.mute && !script.is_unrelayed && !script.teases {
            let holds = self.holds(script);
            let statement = Arc::new(self.sign(provider, None));
            self.send(provider, Message::Statements(vec![statement]));
            self.send(provider, holds);
        }
    }

    fn clocks(&self) -> Now {
        let (now, error) = (at(self.now), Duration::from_secs(self.clock_error_s.unsigned_abs()));
        let unix = if self.clock_error_s < 0 { now.unix - error } else { now.unix + error };
        Now { unix, ..now }
    }

    fn settle(&mut self) {
        loop {
            for (at, _, provider) in self.dials.iter_mut().filter(|_| self.retransmits) {
                if *at <= self.now && self.providers[usize::from(*provider)].mute {
                    *at = self.now + Duration::from_secs(1);
                }
            }
            for (_, peer, provider) in self.dials.extract_if(.., |(at, ..)| *at <= self.now) {
                self.links.insert(peer, provider);
                self.inputs.push_back(Input::Connected { peer });
            }
            let answers = self.answer_datagrams();
            self.answers.extend(answers);
            self.inputs
                .extend(self.answers.extract_if(.., |(at, _)| *at <= self.now).map(|it| it.1));
            let now = self.clocks();
            while let Some(input) = self.inputs.pop_front() {
                self.machine.handle(now, input);
            }
            match self.machine.poll() {
                Some(output) => self.carry_out(output),
                None => return,
            }
        }
    }

    fn carry_out(&mut self, output: Output) {
        if let (&Output::Dial { peer, .. }, Some(reason)) = (&output, self.outage) {
            return self.inputs.push_back(Input::Closed { peer, reason });
        }
        match output {
            Output::Dial { peer, target: Target::Monitor(monitor), .. } => {
                self.monitor_links.insert(peer, monitor);
                self.inputs.push_back(Input::Connected { peer });
            }
            Output::Send { peer, message, .. } if self.monitor_links.contains_key(&peer) => {
                self.sent_to_monitors.push((peer, message));
            }
            Output::Dial {
                peer,
                target: Target::Provider(provider) | Target::Sounding { provider, .. },
                tcp_only,
            } => {
                self.dialled.push((self.now, provider, tcp_only));
                let lost = (0..60).take_while(|_| self.loses_round_trip()).count();
                let leaves_at = Duration::from_secs(lost as u64) + self.now;
                let script = &self.providers[usize::from(provider)];
                if script.refuses {
                    self.inputs.push_back(Input::Closed { peer, reason: CloseReason::Refused });
                } else if !script.mute {
                    self.dials.push((leaves_at + script.dial_takes, peer, provider));
                } else if self.retransmits {
                    self.dials.push((self.now, peer, provider));
                }
            }
            Output::Dial { peer, target, .. } => {
                let (_, link) = self.relay.as_mut().unwrap_or_else(|| panic!("dialled {target:?}"));
                *link = Some(peer);
                self.relay_dials += 1;
                let message = welcome(Admission::Admitted, Vec::new());
                self.inputs.extend([Input::Connected { peer }, Input::Received { peer, message }]);
            }
            Output::Close { peer } => {
                self.links.remove(&peer);
                self.dials.retain(|(_, other, _)| *other != peer);
            }
            Output::Send { peer, message, .. } => {
                self.sent.push(message.clone());
                let Some(&provider) = self.links.get(&peer) else { return };
                let at = self.now + self.providers[usize::from(provider)].answer_takes;
                let replies = self.reply(provider, message).into_iter();
                self.answers.extend(replies.map(|message| (at, Input::Received { peer, message })));
            }
            Output::Job(job) => {
                let done = self.run(job);
                self.inputs.extend(done.map(Input::Done));
            }
            Output::Status(status) => {
                let is_false = self.ledger.hash(status.block) != true_ledger(status.block);
                self.false_statuses += usize::from(is_false);
                self.status = Some(status);
            }
            Output::Event(Event::Late { call }) => self.late_calls.push(call),
            Output::Event(Event::Answered { call, body }) => {
                self.ended_calls.push((call, body.is_some()))
            }
            Output::Event(Event::HearingEnded { .. }) => self.hearings_ended += 1,
            Output::Event(Event::RolledBack { cause, .. }) => self.rollbacks.push(cause),
            Output::Event(Event::ConflictCounted(record)) => self.records.conflicts.push(*record),
            Output::Event(Event::ClockOffset(offset)) => self.records.clock = offset,
            Output::Event(Event::ClockAccepted(outcome)) => self.clock_accepted = Some(outcome),
            Output::Event(Event::KnownRelays(relays)) => self.records.relays = relays.into(),
            Output::Event(Event::Voted(record)) => self.records.votes = *record,
            Output::Datagram { socket, to, bytes, .. } => {
                let held_up = self.send_datagram(socket, to, &bytes);
                self.inputs.extend(held_up);
            }
            Output::CloseSocket(_) | Output::Brief(_) => {}
            Output::Answer { .. } | Output::Punch { .. } | Output::Event(_) => {}
        }
    }

    fn reply(&mut self, provider: ProviderId, message: Message) -> Vec<Message> {
        let script = self.providers[usize::from(provider)].clone();
        let tip = self.blocks[&script.tip].clone();
        match message {
            _ if script.mute || script.hung_at.is_some() => vec![],
            Message::Hello(hello) => {
                let held = if script.holds_nonces { script.answer_takes } else { Duration::ZERO };
                let before = (self.now, self.signed);
                self.now += held;
                let nonce = hello.nonce.filter(|_| !script.loses_answers);
                let fresh = nonce.map(|nonce| self.sign(provider, Some(nonce)));
                if script.holds_nonces {
                    (self.now, self.signed) = before;
                }
                let welcome = Welcome {
                    held_ms: held.as_millis() as u32,
                    also_at: None,
                    runs: None,
                    seen: seen(),
                    roster_number: script.has_newer_roster.into(),
                    admission: if script.full { Admission::Visitor } else { Admission::Needed },
                    fresh,
                    referrals: self.referrals(),
                };
                vec![Message::Welcome(Box::new(welcome)), self.holds(&script)]
            }
            Message::GetHeaders { .. } if script.teases => vec![],
            Message::GetHeaders { want, .. } if script.feigns_headers => {
                let start = tip.height().checked_sub(limits::MAX_HEADERS as u32);
                let start = start.and_then(|height| tip.ancestor(height)).unwrap_or(&tip);
                let known = self.blocks.headers(tip.id(), &[start.id()]);
                vec![known, Message::Tip { tip: want, headers: Vec::new() }]
            }
            Message::GetHeaders { want, locator } => vec![self.blocks.headers(want, &locator)],
            Message::GetBundle { .. } | Message::GetSlices { .. } if script.withholds => vec![],
            Message::GetBundle { block, .. }
                if tip.contains(block) && block.height >= script.pruned_below =>
            {
                let bytes =
                    Bytes::from_static(if script.bad_bundles { b"false" } else { TRUE_BUNDLE });
                vec![Message::Bundle { block, part: 0, parts: 1, bytes }]
            }
            Message::GetBundle { block, .. } => vec![Message::NotHeld { block }],
            Message::GetPastHashes(_) if script.shuns_disputes => vec![],
            Message::GetPastHashes(asked) => {
                self.past_hashes_asked += 1;
                let past = PastHashes::new(
                    provider,
                    &past(
                        &tip,
                        asked.within(Heights { from: script.started_at, to: u32::MAX }),
                        script.wrong_from,
                    ),
                );
                let signed = past.map(|past| Box::new(past.sign(&NETWORK, &key(provider))));
                let release = (script.started_at > asked.from).then(|| self.release_of(provider));
                release.into_iter().chain([Message::PastHashes { asked, signed }]).collect()
            }
            Message::GetFalseDissents(_) => vec![Message::FalseDissents(script.false_dissents)],
            Message::GetFalseProof => Vec::from_iter(script.evidence.map(Message::FalseProof)),
            Message::Echo(nonce) => vec![Message::Echo(nonce)],
            Message::GetSlices { block, .. } => vec![Message::NoSlices { block }],
            _ => vec![],
        }
    }

    fn run(&mut self, job: Job) -> Option<Done> {
        let revalidates = matches!(job, Job::Revalidate { .. });
        Some(match job {
            Job::CheckBundle { from, block, parts } => {
                let verdict = if parts[0] == TRUE_BUNDLE {
                    Verdict::Good { slices: 1 }
                } else {
                    Verdict::Bad
                };
                Done::Checked { from, block: block.id(), piece: Piece::Bundle, verdict }
            }
            Job::Apply { block } => {
                assert_eq!(block.parent(), Some(&self.applied));
                // The node's copy may lack old ancestors, which a ledger has.
                self.applied = self.blocks.child(&self.applied, block.header());
                let ledger = if self.corrupt {
                    LedgerHash([0xbb; 32])
                } else {
                    self.ledger.hash(block.id())
                };
                let proven = self.ledger.proven(&self.applied);
                Done::Applied { block: block.id(), ledger, held_from: 1, proven }
            }
            Job::Rewind { toward } | Job::Revalidate { toward } => {
                let fork = self.applied.fork_point(&toward).unwrap();
                let held_to = fork.height();
                self.applied = if revalidates { &self.blocks["a0"] } else { fork }.clone();
                self.corrupt &= !revalidates;
                Done::Rewound {
                    tip: self.applied.clone(),
                    ledger: true_ledger(self.applied.id()),
                    held_to,
                    proven: None,
                }
            }
            Job::ReadLandmarks { every } => {
                let whole = &self.blocks[self.blocks.name(self.applied.id())];
                let heights = (0..=whole.height()).step_by(every as usize);
                Done::Landmarks(
                    heights.map(|it| whole.ancestor(it).unwrap().checkpoint()).collect(),
                )
            }
            Job::FindFork { tip } => {
                let whole = &self.blocks[self.blocks.name(self.applied.id())];
                Done::ForkFound { height: whole.fork_point(&tip).map(Chain::height), tip }
            }
            job => return self.ledger.run(job, &mut self.applied),
        })
    }
}
