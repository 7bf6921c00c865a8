//! The tap that applies a plot to everything that a machine sends.

use std::collections::VecDeque;
use std::sync::{Arc, Mutex, PoisonError};
use std::time::Duration;

use bytes::Bytes;
use ed25519_dalek::SigningKey;
use kestrel_chain::BlockId;
use kestrel_ledger::LedgerHash;
use kestrel_protocol::{
    Briefing, Command, Done, Event, Input, Machine, Message, NetworkId, Now, Output, PeerId, Piece,
    ProviderId, Rules, Service, Tap, Target, Word,
};
use kestrel_scenario::{Lie, Lying};

use crate::babble::Babbler;
use crate::claims::Claims;
use crate::contents::{Contents, chunk_of};
use crate::cover_up::{Records, Replayed, hides};
use crate::flood;
use crate::forgery::{Break, Forger};
use crate::headers::FalseBranch;
use crate::outages::FalseReports;
use crate::plot::Plot;
use crate::post::{Post, Waiter};
use crate::routers;
use crate::wallets::{self, Next};

/// A trickler's gap between pieces: just under the silence after which a node asks another peer.
const TRICKLE_GAP: Duration = Duration::from_millis(350);

/// How often a flooder refills the sockets that have drained.
const FLOOD_GAP: Duration = Duration::from_millis(10);

/// Changes a running liar's lies, from any thread. They hold from the machine's next input.
#[derive(Clone, Default)]
pub struct Switch(Arc<Mutex<Option<Option<Lying>>>>);

impl Switch {
    /// `None` makes the host honest.
    pub fn set(&self, lying: Option<Lying>) {
        *self.0.lock().unwrap_or_else(PoisonError::into_inner) = Some(lying);
    }

    fn take_change(&self) -> Option<Option<Lying>> {
        self.0.lock().unwrap_or_else(PoisonError::into_inner).take()
    }
}

/// Honest until its [`Switch`] says otherwise.
pub struct Liar {
    switch: Switch,
    plot: Option<Plot>,
    /// A provider's own full node, which is never lied to.
    source: Option<PeerId>,
    mark: u8,
    records: Option<Records>,
    broken: Option<Break>,
    post: Post,
    /// For its responder, with when each is due, and how many there have been.
    briefings: VecDeque<(Duration, Box<Briefing>)>,
    briefed: u64,
    reports: Option<FalseReports>,
    claims: Claims,
    contents: Contents,
    false_branch: Option<FalseBranch>,
    babbler: Option<Box<Babbler>>,
    flooded: u64,
    flood_at: Duration,
}

impl Liar {
    /// A provider gives its place in the roster and its key, to sign false statements with.
    pub fn new(network: NetworkId, mark: u8, signer: Option<(ProviderId, SigningKey)>) -> Self {
        Self {
            switch: Switch::default(),
            plot: None,
            source: None,
            mark,
            records: None,
            broken: None,
            post: Post::default(),
            briefings: VecDeque::new(),
            briefed: 0,
            reports: None,
            claims: Claims::new(network, signer),
            contents: Contents::new(mark),
            false_branch: None,
            babbler: None,
            flooded: 0,
            flood_at: Duration::ZERO,
        }
    }

    /// Lets it look up each block that its machine applies. A cover-up needs that for its hashes.
    pub fn consult(
        &mut self,
        records: impl Fn(BlockId) -> Option<Arc<Replayed>> + Send + Sync + 'static,
    ) {
        self.records = Some(Arc::new(records));
    }

    /// Lets it forge a proof. It must be able to look up every block from the span's first on.
    pub fn exploit(&mut self, broken: Break) {
        self.broken = Some(broken);
    }

    /// Lets a monitor sign false reports.
    pub fn report_as(&mut self, rules: Arc<Rules>, key: SigningKey) {
        self.reports = Some(FalseReports { rules, key });
    }

    pub fn switch(&self) -> Switch {
        self.switch.clone()
    }

    fn tells(&self, lie: Lie) -> bool {
        self.plot.as_ref().is_some_and(|plot| plot.tells(lie))
    }

    fn plot_against(&self, peer: PeerId) -> Option<&Plot> {
        self.plot.as_ref().filter(|plot| plot.targets(peer))
    }

    /// What this liar says to a wallet's call, if not what an honest provider would.
    fn false_answer(&self, peer: PeerId, call: &[u8]) -> Option<Bytes> {
        self.claims.annexes.answer(self.plot_against(peer)?, call)
    }

    fn follow_switch(&mut self) {
        if let Some(lying) = self.switch.take_change() {
            self.plot = lying.map(Plot);
            self.claims.start_over();
            self.contents.start_over();
            self.false_branch = None;
            let means = self.broken.clone().zip(self.records.clone());
            let means = means.filter(|_| self.tells(Lie::ForgeProof));
            self.claims.forger =
                means.map(|(broken, records)| Forger::new(broken, self.mark, records));
            let babbles = self.plot.as_ref().filter(|plot| plot.tells(Lie::Babble));
            self.babbler = babbles.map(|plot| Box::new(self.claims.babbler(plot)));
        }
    }

    fn reached(&mut self, block: BlockId, ledger: LedgerHash) {
        self.claims.reached(block, ledger);
        self.babbler.iter_mut().for_each(|babbler| babbler.reached(block, ledger));
    }

    /// The babbler, if this peer is one that it babbles to.
    fn babbler_for(&mut self, peer: PeerId) -> Option<&mut Babbler> {
        let is_target = self.plot.as_ref()?.targets(peer) && self.source != Some(peer);
        self.babbler.as_deref_mut().filter(|_| is_target)
    }

    fn babble(&mut self, now: Now) {
        let (Some(plot), Some(babbler)) = (&self.plot, &mut self.babbler) else { return };
        while let Some((peer, message)) =
            babbler.poll(now, || self.post.peers().filter(|&peer| plot.targets(peer)).collect())
        {
            self.post.send(peer, message, None, now.elapsed, Duration::ZERO);
        }
    }

    fn watch(&mut self, done: &Done) {
        match done {
            Done::Applied { block, ledger, .. } => {
                self.reached(*block, *ledger);
                if let (Some(plot), Some(records)) = (&self.plot, &self.records)
                    && plot.tells(Lie::CoverUp)
                {
                    self.claims
                        .books
                        .enter(self.mark, records(*block).as_deref(), |leaf| hides(plot, leaf));
                }
            }
            Done::Rewound { tip, ledger, .. } => {
                self.reached(tip.id(), *ledger);
                self.claims.books.rewind(tip);
            }
            Done::Read { block, piece: Piece::Bundle, bytes: Some(wire) } => {
                if let Some(plot) = &self.plot {
                    self.contents.prepare(plot, *block, wire);
                }
            }
            _ => {}
        }
    }

    /// Keeps the false branch on top of the real tip.
    fn renew_false_branch(&mut self, now: Now) {
        if let (Some(plot), Some(tip)) = (&self.plot, self.claims.tip())
            && plot.tells(Lie::LowWorkHeaders)
            && self.false_branch.as_ref().is_none_or(|branch| branch.parent != tip)
        {
            self.false_branch = Some(FalseBranch::new(plot, tip, now.unix.as_secs() as u32));
        }
    }

    fn flood(&mut self, now: Now) {
        let (Some(plot), Some(tip)) = (&self.plot, self.claims.tip()) else { return };
        let victims = self.post.peers().filter(|&peer| plot.targets(peer));
        let idle: Vec<_> = victims.filter(|&peer| !self.post.is_busy(peer, now.elapsed)).collect();
        for peer in idle {
            self.flooded += 1;
            let message = flood::message(plot, tip, self.flooded, now.unix.as_millis() as u64);
            self.post.send(peer, message, Some(Waiter::Liar), now.elapsed, Duration::ZERO);
        }
    }

    /// Queues what the plot makes of a briefing. That serves the few who have just asked, and so stands for one peer.
    fn brief(&mut self, now: Now, mut briefing: Box<Briefing>) {
        let mut due = now.elapsed;
        self.briefed += 1;
        if let Some(plot) = self.plot.as_ref().filter(|plot| plot.targets(PeerId(self.briefed))) {
            let false_tip = self.false_branch.as_ref().map(|branch| branch.tip);
            match &mut briefing.word {
                Some(Word::Claim(claim)) => self.claims.rewrite_word(plot, false_tip, claim),
                Some(Word::Report(report)) => {
                    self.reports.iter().for_each(|it| it.falsify(plot, report))
                }
                None => {}
            }
            for lie in plot.lies() {
                match lie {
                    // All but the first are told on connections, and silence makes the asker dial.
                    Lie::Silent | Lie::FalseAddress | Lie::ReplayStatements => briefing.word = None,
                    Lie::Slow { delay_ms } => due += Duration::from_millis(delay_ms.into()),
                    _ => {}
                }
            }
        }
        self.briefings.push_back((due, briefing));
    }

    /// Posts what the plot makes of one of the machine's messages. False if that is nothing.
    fn send(&mut self, now: Now, peer: PeerId, message: Message, waiter: Option<Waiter>) -> bool {
        let kept = match self.babbler_for(peer) {
            Some(babbler) => babbler.intercept(now, peer, message),
            None => Some(message),
        };
        let Some(mut message) = kept else { return false };
        let Some(plot) = self.plot.as_ref().filter(|plot| plot.targets(peer)) else {
            self.post.send(peer, message, waiter, now.elapsed, Duration::ZERO);
            return true;
        };
        routers::rewrite(plot, &mut message);
        self.reports.iter().for_each(|reports| reports.rewrite(plot, &mut message));
        if let Message::RunPart { run, index, chunk, chunks, bytes } = &mut message
            && let Some(part) =
                self.claims.forger.as_mut().and_then(|it| it.part(plot, *run, *index))
        {
            *bytes = chunk_of(&part, *chunk, *chunks);
        }
        let is_data = matches!(
            message,
            Message::Bundle { .. }
                | Message::Slice { .. }
                | Message::Outline { .. }
                | Message::RunPart { .. }
        );
        let is_swap = matches!(
            message,
            Message::Tell { service: Service::Market, .. }
                | Message::Ask { service: Service::Market, .. }
        );
        let (mut due, mut gap) = (now.elapsed, Duration::ZERO);
        for lie in plot.lies() {
            match lie {
                Lie::Silent => return false,
                Lie::Withhold if is_data => return false,
                Lie::DropSwaps if is_swap => return false,
                Lie::Trickle if is_data => gap = TRICKLE_GAP,
                Lie::Slow { delay_ms } => due += Duration::from_millis(delay_ms.into()),
                _ => {}
            }
        }
        let message = match (&self.false_branch, message) {
            (Some(branch), Message::Tip { .. }) => Some(branch.announcement()),
            (_, message) if is_data => Some(self.contents.rewrite(plot, message)),
            (branch, message) => {
                self.claims.rewrite(plot, branch.as_ref().map(|branch| branch.tip), message)
            }
        };
        message.map(|message| self.post.send(peer, message, waiter, due, gap)).is_some()
    }
}

impl Tap for Liar {
    fn handle(&mut self, machine: &mut Machine, now: Now, input: Input) {
        self.follow_switch();
        if let Input::Received { peer, message } = &input
            && let Some(babbler) = self.babbler_for(*peer)
        {
            babbler.hear(now, *peer, message);
        }
        match &input {
            // A forger's own machine would otherwise stop serving the run.
            Input::Received { message: Message::HasFalseProof { .. }, .. }
                if self.tells(Lie::ForgeProof) =>
            {
                return;
            }
            &Input::Received {
                peer,
                message: Message::Ask { service: Service::Wallet, ref body, .. },
            } if self.plot_against(peer).is_some_and(|plot| wallets::ignores(plot, body)) => {
                return;
            }
            Input::Connected { peer } | Input::Accepted { peer, .. }
                if self.source != Some(*peer) =>
            {
                self.post.open(*peer);
            }
            Input::Closed { peer, .. } => self.post.close(*peer),
            Input::Flushed { peer } if self.post.flushed(*peer) == Some(Waiter::Liar) => return,
            Input::Done(done) => self.watch(done),
            &Input::Command(Command::Annex { block, annex }) => {
                return self.claims.annexes.hold(block, annex);
            }
            Input::Command(Command::Answer { peer: wallets::ITSELF, body, .. }) => {
                return self.claims.annexes.answered(body.as_deref());
            }
            &Input::Command(Command::Answer { peer, call, body: Some(ref body) }) => {
                let plot = self.plot_against(peer);
                if let body @ Some(_) = plot.and_then(|plot| wallets::alter(plot, body)) {
                    return machine
                        .handle(now, Input::Command(Command::Answer { peer, call, body }));
                }
            }
            Input::Received { peer, message: Message::GetHeaders { want, .. } } => {
                if let Some(branch) = self.false_branch.as_ref().filter(|it| it.tip == *want) {
                    return self.post.send(
                        *peer,
                        branch.headers(),
                        None,
                        now.elapsed,
                        Duration::ZERO,
                    );
                }
            }
            _ => {}
        }
        self.renew_false_branch(now);
        machine.handle(now, input);
    }

    fn poll(&mut self, machine: &mut Machine, now: Now) -> Option<Output> {
        if self.tells(Lie::Flood) && self.flood_at <= now.elapsed {
            self.flood_at = now.elapsed + FLOOD_GAP;
            self.flood(now);
        }
        match self.claims.annexes.poll(self.plot.as_ref()) {
            Some(Next::Sign(command)) => machine.handle(now, Input::Command(command)),
            Some(Next::Ask(event)) => return Some(Output::Event(event)),
            None => {}
        }
        loop {
            self.babble(now);
            if let Some(output) = self.post.poll(now.elapsed) {
                return Some(output);
            }
            if let Some((_, briefing)) = self.briefings.pop_front_if(|(due, _)| *due <= now.elapsed)
            {
                return Some(Output::Brief(briefing));
            }
            let output = machine.poll()?;
            match output {
                Output::Brief(briefing) => {
                    self.brief(now, briefing);
                    continue;
                }
                Output::Send { peer, message, confirm } if self.source != Some(peer) => {
                    let waiter = confirm.then_some(Waiter::Machine);
                    if !self.send(now, peer, message, waiter) && confirm {
                        machine.handle(now, Input::Flushed { peer });
                    }
                    continue;
                }
                Output::Dial { peer, target: Target::Source, .. } => self.source = Some(peer),
                Output::Event(Event::Asked {
                    peer,
                    call,
                    service: Service::Wallet,
                    ref body,
                    ..
                }) if let Some(lie) = self.false_answer(peer, body) => {
                    let body = Some(lie);
                    machine.handle(now, Input::Command(Command::Answer { peer, call, body }));
                    continue;
                }
                Output::Punch { .. } if self.tells(Lie::FalseIntroductions) => continue,
                Output::Job(ref job) => self.contents.watch(job),
                Output::Close { peer } => self.post.close(peer),
                _ => {}
            }
            return Some(output);
        }
    }

    fn deadline(&self, machine: &Machine) -> Duration {
        let flood_at = self.tells(Lie::Flood).then_some(self.flood_at);
        let babble_at = self.babbler.as_ref().and_then(|babbler| babbler.deadline());
        [self.post.next_due(), self.briefings.front().map(|(due, _)| *due), flood_at, babble_at]
            .into_iter()
            .flatten()
            .fold(machine.deadline(), Ord::min)
    }
}
