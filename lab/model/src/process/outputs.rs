//! Carries out what the machine asks, and plays a provider's full node.

use kestrel_chain::BlockId;
use kestrel_index::Root;
use kestrel_messages::ration::Kind;
use kestrel_protocol::limits::SOURCE_POLL;
use kestrel_protocol::{
    Annex, CloseReason, Command, Event, Input, Job, Message, MonitorMessage, Output, RollbackCause,
    Service, Target,
};
use kestrel_scenario::{Host, RpcCall, RpcFailure, Seen};
use kestrel_wallet::query::{self, Answer, Query};
use rand::Rng;

use super::{Hardware, Process, Work, trace};
use crate::computer::{Context, Note};
use crate::cpu::{index_answer_cost, proving_cost, rpc_cost, table_cost};
use crate::engine::Nanos;
use crate::full_node;
use crate::market::FullNodeCall;
use crate::world::{MS, SECOND};

/// How long a provider takes to get a doubted block from its signers and hear its full node's word.
const DOUBT_TIME: Nanos = 400 * MS;
/// What a provider sends of a block within this time counts as copies of a new one.
const NEW_FOR: Nanos = 30 * SECOND;
/// The most that an erratic job is slowed.
const MAX_SLOWDOWN_BITS: u32 = 12;

impl Process {
    pub(super) fn carry_out(&mut self, output: Output, host: &mut Hardware, context: &mut Context) {
        let world = context.world;
        let is_source = |peer| self.source.is_some_and(|(source, _)| source == peer);
        match output {
            Output::Dial { peer, target: Target::Source, .. } => {
                self.source = Some((peer, context.now));
                host.sockets.later(context.now, Work::Input(Input::Connected { peer }), context);
                self.announce_tip(host, context);
            }
            Output::Dial { peer, target, tcp_only } => {
                host.sockets.dial(peer, target, tcp_only, context)
            }
            Output::Answer { peer } => {
                self.callers_served += 1;
                host.sockets.answer(peer, context);
                let done = self.cpu.answer(context.now, host.slowdown);
                host.sockets.later(done, Work::Input(Input::CaughtUp { peer }), context);
            }
            Output::Datagram { socket, to, bytes, .. } => {
                host.sockets.send_datagram(socket, to, bytes, context)
            }
            Output::CloseSocket(_) => {}
            Output::Brief(briefing) => {
                if let Some(responder) = &mut self.responder {
                    responder.brief(Some(*briefing));
                }
            }
            Output::Punch { to } => host.sockets.punch(to, context.now),
            Output::Send { peer, message: Message::Ping { .. }, .. } if is_source(peer) => {
                self.announce_tip(host, context);
                self.source_says(Message::Pong { arrived_us: 0 }, 0, host, context);
            }
            Output::Send { peer, message, confirm } if is_source(peer) => {
                let answer = |tip| full_node::answer(message, tip, &world.commons.catalogue);
                if let Some((message, cost)) = host.full_node.as_ref().and_then(answer) {
                    self.source_says(message, cost, host, context);
                }
                if confirm {
                    host.sockets.later(context.now, Work::Input(Input::Flushed { peer }), context);
                }
            }
            Output::Send { peer, message, confirm } => {
                if host.full_node.is_some() {
                    self.count_copy(&message, context);
                }
                if let Message::Monitor(MonitorMessage::Report(_)) = message {
                    context.note(Note::Reported);
                }
                host.sockets.send(peer, message, confirm, context);
            }
            Output::Close { peer } if is_source(peer) => self.source = None,
            Output::Close { peer } => host.sockets.close(peer, context),
            Output::Job(job @ (Job::Forget { .. } | Job::Pool { .. })) => {
                if matches!(job, Job::Pool { .. }) {
                    self.cpu.run(context.now, &job, host.slowdown, world.commons.runs());
                }
                self.jobs.run(job, world);
            }
            Output::Job(job) => {
                let luck = match world.erratic {
                    true => 1 << host.rng.random_range(0..MAX_SLOWDOWN_BITS),
                    false => 1,
                };
                let slowdown = host.slowdown * luck;
                let ends = self.cpu.run(context.now, &job, slowdown, world.commons.runs());
                host.sockets.later(ends, Work::Job(job), context);
            }
            Output::Status(status) => {
                if self.status.is_some_and(|old| old.target != status.target) {
                    self.marks.on_header(context.now);
                }
                if self.status.is_none_or(|old| old.target != status.target) {
                    annex_tip(status.target, host, context);
                }
                if world.traced == Some(context.id) {
                    trace("  ", &self.standings(), context);
                }
                self.jobs.show(status);
                self.stir_wallet();
                if self.status.is_none_or(|old| {
                    (old.reason, old.block, old.target)
                        != (status.reason, status.block, status.target)
                }) {
                    self.market.iter_mut().for_each(|market| market.stir());
                }
                self.status = Some(status);
            }
            Output::Event(Event::Swamped) => host.sockets.wire.on_swamped(context.now),
            Output::Event(event) => {
                let event = match &mut self.market {
                    Some(market) => {
                        let attendance =
                            self.status.map(|status| status.attendance).unwrap_or_default();
                        let now = host.now(self.started, context.now).elapsed;
                        market.on_event(event, world.carriers, attendance, now)
                    }
                    None => Some(event),
                };
                let Some(event) = event else { return };
                let event = self.offer_to_wallet(event, host.now(self.started, context.now), world);
                event.into_iter().for_each(|event| self.on_event(event, host, context));
            }
        }
    }

    fn on_event(&mut self, event: Event, host: &mut Hardware, context: &mut Context) {
        let query = match &event {
            Event::Asked { service: Service::Wallet, body, .. } if host.full_node.is_some() => {
                query::decode::<Query>(body)
            }
            _ => None,
        };
        let (at, command) = match event {
            Event::Blamed(blame) => {
                let (provider, evidence) = (blame.provider.into(), blame.evidence.to_string());
                context.note(Note::Seen(Seen::Blamed { by: host.who, provider, evidence }));
                host.records.blame.retain(|old| old.provider != blame.provider);
                return host.records.blame.push(*blame);
            }
            Event::ConflictCounted(record) => {
                host.records.conflicts.retain(|old| old.provider != record.provider);
                return host.records.conflicts.push(*record);
            }
            Event::Voted(record) => return host.records.votes = *record,
            Event::ClockOffset(offset) => return host.records.clock = offset,
            Event::KnownRelays(relays) => return host.records.relays = relays.into(),
            Event::RolledBack { cause, .. } => {
                if let (Host::Node(node), RollbackCause::Proofs) = (host.who, cause) {
                    context.note(Note::Seen(Seen::DroppedProofs { node }));
                }
                return self.counters.rollbacks += 1;
            }
            Event::Asked { peer, call, .. }
                if self.market.is_some()
                    && let Some(query @ (Query::Submit(_) | Query::Outspends(_))) = query =>
            {
                let call = FullNodeCall { run: host.sockets.run(), peer, call, query };
                return context.note(Note::FullNode(Box::new(call)));
            }
            Event::Asked { peer, call, .. } if let Some(Query::Submit(submission)) = query => {
                context.note(Note::Submitted(submission.transactions));
                let body = Some(query::encode(&Answer::Accepted).into());
                (context.now + rpc_cost(0), Command::Answer { peer, call, body })
            }
            Event::Asked { peer, call, service: Service::Wallet, is_member, body, .. }
                if let Some((tip, wallets)) =
                    host.full_node.as_ref().zip(context.world.wallets.as_ref()) =>
            {
                let kind = query.as_ref().and_then(|query| Kind::of(query, is_member));
                let mut body =
                    query.and_then(|it| wallets.answers.get((it, body), tip, context.world));
                let mut at = context.now + rpc_cost(0);
                if let Some((kind, bytes)) = kind.zip(body.as_ref().map(|it| it.len())) {
                    match self.ration.get_or_insert_default().turn(kind, bytes, context.now) {
                        Some(turn) => at = turn + index_answer_cost(kind, bytes) * host.slowdown,
                        None => body = None,
                    }
                }
                (at, Command::Answer { peer, call, body })
            }
            Event::Asked { peer, call, .. } => {
                (context.now, Command::Answer { peer, call, body: None })
            }
            Event::Doubt { blocks, .. } if !host.lenient => {
                let catalogue = &context.world.commons.catalogue;
                let invalid =
                    blocks.iter().find_map(|block| catalogue.get(block.id())?.invalid_from);
                let Some(block) = invalid else { return };
                (context.now + DOUBT_TIME, Command::Dissent { block })
            }
            Event::Prove(extent) => {
                self.proving += 1;
                let Some(extent) = extent else { return };
                let runs = context.world.commons.runs();
                let run = host.full_node.as_ref().and_then(|tip| runs.best(tip, extent));
                let front = run.filter(|(id, _)| id.proven).map(|(_, run)| run.front.clone());
                let takes = proving_cost(front.as_ref().map_or(0, |it| it.len()), runs.proofs);
                let work = Work::Proven(self.proving, Command::Proven { extent, front });
                return host.sockets.later(context.now + takes * host.slowdown, work, context);
            }
            _ => return,
        };
        host.sockets.later(at, Work::Input(Input::Command(command)), context);
    }

    fn count_copy(&mut self, message: &Message, context: &Context) {
        if let Message::Bundle { block, bytes, .. }
        | Message::Outline { block, bytes }
        | Message::Slice { block, bytes, .. } = message
            && let Some(mined) = context.world.commons.catalogue.get(*block)
            && mined.published.is_some_and(|published| context.now < published + NEW_FOR)
        {
            *self.sent.entry(*block).or_default() += bytes.len();
        }
    }

    /// Tells a provider's machine where its full node stands.
    pub fn announce_tip(&mut self, host: &mut Hardware, context: &mut Context) {
        if let Some(tip) = &host.full_node {
            self.poll_at = context.now + SOURCE_POLL.as_nanos() as Nanos;
            self.source_says(full_node::announcement(tip), rpc_cost(0), host, context);
        }
    }

    fn source_says(
        &mut self,
        message: Message,
        cost: Nanos,
        host: &Hardware,
        context: &mut Context,
    ) {
        let Some((peer, free_at)) = self.source else { return };
        let at = context.now.max(free_at) + cost;
        self.source = Some((peer, at));
        let (call, block) = match message {
            Message::Bundle { block, .. } | Message::NotHeld { block } => {
                (RpcCall::Block, Some(block))
            }
            Message::Headers { .. } => (RpcCall::Header, None),
            _ => (RpcCall::Tip, None),
        };
        // As in the provider's driver, any failure but the refusal of a block closes the link.
        let input = match (self.rpc_fault.as_mut().and_then(|fault| fault.strike(call)), block) {
            (None, _) => Input::Received { peer, message },
            (Some(RpcFailure::Refused), Some(block)) => {
                Input::Received { peer, message: Message::NotHeld { block } }
            }
            (Some(_), _) => {
                self.source = None;
                Input::Closed { peer, reason: CloseReason::Reset }
            }
        };
        host.sockets.later(at, Work::Input(input), context);
    }
}

/// A provider makes the table of each new tip, and gives its machine the annex. Where no node has a
/// wallet in use, nobody opens the root, so the model spares itself the index. A monitor indexes the tip too,
/// from a full node that the model leaves out.
fn annex_tip(block: BlockId, host: &mut Hardware, context: &mut Context) {
    let world = context.world;
    let is_monitor = matches!(host.who, Host::Monitor(_));
    let mined =
        (is_monitor || host.full_node.is_some()).then(|| world.commons.catalogue.get(block));
    let Some(mined) = mined.flatten() else { return };
    let root = match &world.wallets {
        Some(wallets) => wallets.answers.root(block, world),
        None => Some(Root { first: world.coin.genesis_height, block, hash: [0; 32] }),
    };
    let command = match root {
        _ if !is_monitor => Command::Annex { block, annex: Annex::new(None, root, false) },
        Some(root) => Command::Indexed(root),
        None => return,
    };
    let at = context.now + table_cost(mined.raw.len()) * host.slowdown;
    host.sockets.later(at, Work::Input(Input::Command(command)), context);
}
