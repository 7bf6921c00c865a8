//! A node's questions by datagram: their sockets, nonces and repeats, and when a dial must stand in.
//!
//! A *sending* asks several hosts at one instant. It has a new socket, so that a firewall can't pass one host's open
//! flow and no other, and a nonce for each host, so that none can answer for its friends. Anyone can forge an
//! error or an unsigned reply, so nothing here ever counts against a host.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use kestrel_poll::ProviderSet;
use rand::Rng;
use rand::seq::{IteratorRandom, SliceRandom};

use crate::limits::{
    ANSWER_TRIES, BUSY_PROBE_LEAD, CROWDED_DIAL_AFTER, DIAL_AFTER, FIRST_DIALS, FIRST_DIALS_AFTER,
    MINORITY_DIAL_AFTER, QUESTION_REPEATS, REGISTRARS, ROUND_DEADLINE,
};
use crate::outbox::Outbox;
use crate::{
    Answer, Cookie, KnownBlocks, Listed, NetworkId, Output, ProviderId, Question, QuestionHash,
    Registration, SocketId, Tag,
};

/// The repeat that is spread most widely.
const SPARED_TURN: u8 = 3;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Purpose {
    /// The node has started, woken or come back online, and knows nothing of its line.
    Arrival,
    /// The cross-check waits for the answers.
    Round,
    /// The same, and the providers answer without asking their full nodes.
    Block,
    /// A provider is overdue. The dialler paces these, so only a busy provider's is repeated.
    Probe,
    /// A monitor times the providers, at its own pace too.
    Sounding,
    /// The monitors are asked for their reports.
    Reports,
}

/// What the counts of calls name each [`Purpose`].
pub(crate) const PURPOSES: [&str; Purpose::Reports as usize + 1] = [
    "datagram_arrival",
    "datagram_round",
    "datagram_block",
    "datagram_probe",
    "datagram_sounding",
    "datagram_reports",
];

impl Purpose {
    fn host(self, place: u8) -> Listed {
        if self == Self::Reports { Listed::Monitor(place) } else { Listed::Provider(place) }
    }

    fn insists(self) -> bool {
        !matches!(self, Self::Probe | Self::Sounding)
    }

    /// Whether a host that does not answer is dialled. Its UDP port may be closed.
    fn falls_back(self) -> bool {
        self != Self::Sounding
    }
}

/// How a provider's last answer came.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Way {
    Datagram,
    /// On a visit, while a datagram had none.
    Visit,
}

#[derive(Clone, Copy, Default)]
struct Experience {
    way: Option<Way>,
    /// It has been dialled beside a datagram or after one, and has answered neither.
    is_silent: bool,
    /// What its questions name.
    known: KnownBlocks,
}

/// A question that awaits its answer.
#[derive(Clone, Copy)]
pub(crate) struct Sent {
    pub to: Listed,
    pub purpose: Purpose,
    pub hash: QuestionHash,
    pub asked_at: Duration,
    /// The same, or when the question left that drew the cookie for this one. That cookie named its tag, so the
    /// host was in reach then.
    pub left_at: Duration,
    /// The driver has not had to put it off.
    pub is_prompt: bool,
    place: u8,
    tag: Tag,
    /// Counts the repeats, which go to the host's addresses in turn.
    turn: u8,
    may_retry: bool,
    /// Answers that may yet be checked. Each costs a signature.
    tries: u8,
}

struct Sending {
    purpose: Purpose,
    began: Duration,
    /// Places among the providers, or among the monitors.
    asked: ProviderSet,
    /// These have answered in neither way.
    awaited: ProviderSet,
    dialled: ProviderSet,
    /// These are dialled early if nothing comes, to see whether the line has only TCP.
    tests: ProviderSet,
    /// These are probably in a crowd, which dials would add to: they have sent a cookie, or were probed early.
    crowded: ProviderSet,
    /// These get only the repeat of the `SPARED_TURN`.
    spared: ProviderSet,
    has_reply: bool,
    questions: Vec<Sent>,
    turn: u8,
    repeats: usize,
    next_repeat: Duration,
    /// The providers that have answered, with the turn and the cookie of each. `None` once the node has chosen.
    registrars: Option<Vec<(ProviderId, u8, Cookie)>>,
}

impl Sending {
    /// When each host that is still to be dialled is due.
    fn dials(&self) -> impl Iterator<Item = (u8, Duration)> {
        let answered = self.asked.len() - self.awaited.len();
        let may_lack_udp = self.purpose == Purpose::Arrival && !self.has_reply;
        let asks_all = matches!(self.purpose, Purpose::Arrival | Purpose::Block);
        let due = self.awaited.without(self.dialled).iter().filter(|_| self.purpose.falls_back());
        due.map(move |place| {
            let wait = match () {
                _ if self.is_early_probe(place) => BUSY_PROBE_LEAD + DIAL_AFTER,
                _ if self.crowded.contains(place) => CROWDED_DIAL_AFTER,
                _ if may_lack_udp && (self.tests.contains(place) || answered > 0) => {
                    FIRST_DIALS_AFTER
                }
                _ if asks_all && 2 * answered <= self.asked.len() => MINORITY_DIAL_AFTER,
                _ => DIAL_AFTER,
            };
            (place, self.began + wait)
        })
    }

    fn is_early_probe(&self, place: u8) -> bool {
        self.purpose == Purpose::Probe && self.crowded.contains(place)
    }

    fn plan_repeat(&mut self, rng: &mut impl Rng) {
        let turn = usize::from(self.turn);
        let Some(&after) = QUESTION_REPEATS.get(turn).filter(|_| turn < self.repeats) else {
            return self.next_repeat = Duration::MAX;
        };
        // A fleet must not repeat in step. The last repeat must leave its answer time to count.
        let gap = after - turn.checked_sub(1).map_or(Duration::ZERO, |last| QUESTION_REPEATS[last]);
        self.next_repeat = self.began + after - gap.mul_f64(rng.random_range(0.0..0.5));
    }

    /// When the node chooses among the providers that have answered. The quickest alone may all be liars.
    fn registers_at(&self) -> Duration {
        match &self.registrars {
            Some(_) if self.awaited.is_empty() => self.began,
            Some(answered) if !answered.is_empty() => self.began + QUESTION_REPEATS[0],
            _ => Duration::MAX,
        }
    }

    fn ends_at(&self) -> Duration {
        if self.questions.is_empty() { self.began } else { self.began + ROUND_DEADLINE }
    }

    fn deadline(&self) -> Duration {
        let repeat = if self.awaited.is_empty() { Duration::MAX } else { self.next_repeat };
        let soonest = repeat.min(self.registers_at()).min(self.ends_at());
        self.dials().fold(soonest, |soonest, (_, due)| soonest.min(due))
    }
}

pub(crate) struct Sendings {
    /// Without it the node makes no sending.
    pub has_udp: bool,
    network: NetworkId,
    open: BTreeMap<SocketId, Sending>,
    sockets: u64,
    providers: Vec<Experience>,
    cookies: BTreeMap<Listed, Cookie>,
    dials: VecDeque<(Listed, Purpose)>,
    due: Duration,
    /// By their [`Purpose`].
    pub questions_sent: [u32; PURPOSES.len()],
}

impl Sendings {
    pub fn new(has_udp: bool, network: NetworkId, providers: usize) -> Self {
        Self {
            has_udp,
            network,
            open: BTreeMap::new(),
            sockets: 0,
            providers: vec![Experience::default(); providers],
            cookies: BTreeMap::new(),
            dials: VecDeque::new(),
            due: Duration::MAX,
            questions_sent: Default::default(),
        }
    }

    pub fn way(&self, provider: ProviderId) -> Option<Way> {
        self.providers[usize::from(provider)].way
    }

    pub fn is_silent(&self, provider: ProviderId) -> bool {
        self.providers[usize::from(provider)].is_silent
    }

    /// Whether some provider's last answer was a datagram.
    pub fn do_work(&self) -> bool {
        self.providers.iter().any(|it| it.way == Some(Way::Datagram))
    }

    /// Whether a datagram is unlikely to be answered, so that a dial should leave with it.
    pub fn needs_dial(&self, provider: ProviderId) -> bool {
        let Experience { way, is_silent, .. } = self.providers[usize::from(provider)];
        !self.has_udp || is_silent || way == Some(Way::Visit)
    }

    /// When the newest sending began that awaits this provider, and will repeat its question.
    pub fn awaits_since(&self, provider: ProviderId) -> Option<Duration> {
        let insisting = self.open.values().filter(|it| it.purpose.insists());
        let mut awaiting =
            insisting.filter(|it| it.purpose != Purpose::Reports && it.awaited.contains(provider));
        awaiting.next_back().map(|it| it.began)
    }

    /// When the newest arrival began that has yet to hear everyone.
    pub fn arriving_since(&self) -> Option<Duration> {
        let mut arrivals = self.open.values().filter(|it| it.purpose == Purpose::Arrival);
        arrivals.next_back().filter(|it| !it.awaited.is_empty()).map(|it| it.began)
    }

    /// The provider's questions name these blocks from now on.
    pub fn note_known(&mut self, provider: ProviderId, known: KnownBlocks) {
        self.providers[usize::from(provider)].known = known;
    }

    /// `dialled` are those of the providers that the node dials at this same instant.
    pub fn begin(
        &mut self,
        out: &mut Outbox,
        purpose: Purpose,
        asked: ProviderSet,
        dialled: ProviderSet,
    ) {
        self.sockets += 1;
        dialled.iter().for_each(|provider| self.providers[usize::from(provider)].is_silent = true);
        let mut sending = Sending {
            purpose,
            began: out.now,
            asked,
            awaited: asked,
            dialled,
            tests: asked.iter().choose_multiple(&mut out.rng, FIRST_DIALS).into_iter().collect(),
            crowded: ProviderSet::default(),
            spared: ProviderSet::default(),
            has_reply: false,
            questions: Vec::new(),
            turn: 0,
            repeats: if purpose.insists() { QUESTION_REPEATS.len() } else { 0 },
            next_repeat: Duration::MAX,
            registrars: (purpose == Purpose::Arrival).then(Vec::new),
        };
        sending.plan_repeat(&mut out.rng);
        let socket = SocketId(self.sockets);
        // The first to answer names the node's first relays, so a fleet must not favour one provider.
        let mut places = Vec::from_iter(asked.iter());
        places.shuffle(&mut out.rng);
        sending
            .questions
            .extend(places.into_iter().map(|place| self.ask(out, socket, purpose, place, 0)));
        self.open.insert(socket, sending);
        self.due = Duration::ZERO;
    }

    /// The probe that has just begun is early for these providers. It spends that time on one repeat, so that
    /// fewer dials meet a full line and none is late.
    pub fn expect_crowds(&mut self, out: &mut Outbox, providers: ProviderSet) {
        let Some(sending) = self.open.values_mut().next_back() else { return };
        (sending.crowded, sending.spared) = (providers, sending.asked.without(providers));
        if sending.spared != sending.asked {
            sending.next_repeat = out.now + out.rng.random_range(DIAL_AFTER..BUSY_PROBE_LEAD);
        }
    }

    /// A large fleet has the question that has just begun at one instant, and its copies crowd each other out. So it
    /// gets one repeat, at a random time, before any dial. A probe can't wait for that, since a node that lacks the
    /// one honest provider's word may be showing a stale block.
    pub fn spread(&mut self, out: &mut Outbox) {
        let Some(sending) = self.open.values_mut().next_back() else { return };
        let spread = CROWDED_DIAL_AFTER - DIAL_AFTER - QUESTION_REPEATS[0];
        sending.next_repeat = out.now + DIAL_AFTER + spread.mul_f64(out.rng.random());
        (sending.crowded, sending.repeats) = (sending.asked, 1);
    }

    /// Gives these providers only one repeat of the sending that has just begun, and puts off the dials to the
    /// `backers`. A large fleet's questions take over half of what a provider can answer, so more would only keep
    /// one that is overloaded from being heard.
    pub fn spare(&mut self, down: ProviderSet, backers: ProviderSet) {
        let Some(sending) = self.open.values_mut().next_back() else { return };
        (sending.spared, sending.crowded) = (down.with(backers), backers);
    }

    fn ask(
        &mut self,
        out: &mut Outbox,
        socket: SocketId,
        purpose: Purpose,
        place: u8,
        turn: u8,
    ) -> Sent {
        let to = purpose.host(place);
        let question = Question {
            network: self.network,
            nonce: out.rng.random(),
            cookie: self.cookies.get(&to).copied(),
            waits: purpose != Purpose::Block,
            known: match to {
                Listed::Provider(provider) => self.providers[usize::from(provider)].known,
                Listed::Monitor(_) => KnownBlocks::default(),
            },
        };
        let bytes = question.encode();
        let hash = QuestionHash::of(&bytes);
        // A monitor's soundings have no repeats, and must try every address all the same.
        let turn = if purpose == Purpose::Sounding { socket.0 as u8 } else { turn };
        out.queue.push_back(Output::Datagram { socket, to, turn, bytes });
        let count = &mut self.questions_sent[purpose as usize];
        *count = count.wrapping_add(1);
        Sent {
            to,
            purpose,
            hash,
            asked_at: out.now,
            left_at: out.now,
            is_prompt: true,
            place,
            tag: question.tag(),
            turn,
            may_retry: true,
            tries: ANSWER_TRIES,
        }
    }

    /// The driver could not send at once. If `is_lost`, it never will.
    pub fn on_held_up(&mut self, socket: SocketId, to: Listed, is_lost: bool) {
        let Some(sending) = self.open.get_mut(&socket) else { return };
        let (Listed::Provider(place) | Listed::Monitor(place)) = to;
        sending.questions.iter_mut().for_each(|it| it.is_prompt &= it.to != to);
        let is_undialled = sending.awaited.without(sending.dialled).contains(place);
        // An early dial would be dropped as needless, since its provider still counts as heard.
        if is_lost && is_undialled && sending.purpose.falls_back() && !sending.is_early_probe(place)
        {
            sending.dialled.insert(place);
            self.dials.push_back((to, sending.purpose));
            self.due = Duration::ZERO;
        }
    }

    pub fn on_cookie(&mut self, out: &mut Outbox, socket: SocketId, tag: Tag, cookie: Cookie) {
        let Some(mut sending) = self.open.remove(&socket) else { return };
        if let Some(first) = sending.questions.iter_mut().find(|it| it.tag == tag) {
            self.cookies.insert(first.to, cookie);
            // The node may be showing a stale block until a probe is answered, so that dial can't wait.
            if sending.purpose != Purpose::Probe {
                sending.crowded.insert(first.place);
            }
            sending.has_reply = true;
            if std::mem::take(&mut first.may_retry) {
                let Sent { left_at, is_prompt, .. } = *first;
                let retry = self.ask(out, socket, first.purpose, first.place, first.turn);
                sending.questions.push(Sent { left_at, is_prompt, may_retry: false, ..retry });
            }
        }
        self.open.insert(socket, sending);
        self.due = Duration::ZERO;
    }

    /// The question that an answer names, if its signature is worth checking.
    pub fn question(&mut self, socket: SocketId, tag: Tag) -> Option<Sent> {
        let sent = self.open.get_mut(&socket)?.questions.iter_mut().find(|it| it.tag == tag)?;
        sent.tries = sent.tries.checked_sub(1)?;
        Some(*sent)
    }

    /// Takes a checked answer. `port` is where the node would be called.
    pub fn on_answer(
        &mut self,
        out: &mut Outbox,
        socket: SocketId,
        sent: &Sent,
        answer: &Answer,
        port: Option<u16>,
    ) {
        let Some(sending) = self.open.get_mut(&socket) else { return };
        // Only an answer to the first question counts as a yes, and it may be overtaken.
        sending.questions.retain(|it| it.to != sent.to || it.left_at < sent.left_at);
        sending.has_reply = true;
        let (is_news, cookie) = (sending.awaited.remove(sent.place), answer.remarks.cookie);
        self.cookies.insert(sent.to, cookie);
        self.due = Duration::ZERO;
        let Listed::Provider(provider) = sent.to else { return };
        if is_news {
            match (answer.remarks.wants_relays, &mut sending.registrars) {
                (true, _) => register(out, socket, (provider, sent.turn, cookie), port),
                (false, Some(answered)) => answered.push((provider, sent.turn, cookie)),
                (false, None) => {}
            }
        }
        let experience = &mut self.providers[usize::from(provider)];
        (experience.way, experience.is_silent) = (Some(Way::Datagram), false);
        self.end_waits(provider, sent.asked_at);
    }

    /// A provider has answered a visit's nonce of `asked_at`.
    pub fn on_visit_answered(&mut self, provider: ProviderId, asked_at: Duration) {
        let experience = &mut self.providers[usize::from(provider)];
        if std::mem::take(&mut experience.is_silent) {
            experience.way = Some(Way::Visit);
        }
        self.end_waits(provider, asked_at);
    }

    fn end_waits(&mut self, provider: ProviderId, asked_at: Duration) {
        for sending in self.open.values_mut().filter(|it| it.purpose != Purpose::Reports) {
            if sending.began <= asked_at && sending.awaited.remove(provider) {
                self.due = Duration::ZERO;
            }
        }
    }

    pub fn deadline(&self) -> Duration {
        self.due
    }

    /// Does what is due. `port` is where the node would be called.
    pub fn run(&mut self, out: &mut Outbox, port: Option<u16>) {
        self.due = Duration::MAX;
        for (socket, mut sending) in std::mem::take(&mut self.open) {
            let (now, purpose) = (out.now, sending.purpose);
            if now >= sending.registers_at() {
                let answered = sending.registrars.take().into_iter().flatten();
                let chosen = answered.choose_multiple(&mut out.rng, REGISTRARS);
                chosen.into_iter().for_each(|registrar| register(out, socket, registrar, port));
            }
            let due = sending.dials().filter(|(_, due)| now >= *due);
            let due = ProviderSet::from_iter(due.map(|(place, _)| place));
            self.dials.extend(due.iter().map(|place| (purpose.host(place), purpose)));
            sending.dialled = sending.dialled.with(due);
            if now >= sending.ends_at() {
                out.queue.push_back(Output::CloseSocket(socket));
                continue;
            }
            if now >= sending.next_repeat {
                sending.turn += 1;
                sending.plan_repeat(&mut out.rng);
                let spared =
                    if sending.turn == SPARED_TURN { Default::default() } else { sending.spared };
                let repeats = sending
                    .awaited
                    .without(spared)
                    .iter()
                    .map(|place| self.ask(out, socket, purpose, place, sending.turn));
                sending.questions.extend(repeats);
            }
            self.due = self.due.min(sending.deadline());
            self.open.insert(socket, sending);
        }
    }

    /// The next host that must be dialled, because it has not answered in time. A probe's provider may be
    /// heard by now, and is then not silent.
    pub fn poll_dial(
        &mut self,
        is_heard: impl Fn(ProviderId) -> bool,
    ) -> Option<(Listed, Purpose)> {
        let (host, purpose) = self.dials.pop_front()?;
        if let Listed::Provider(provider) = host
            && !(purpose == Purpose::Probe && is_heard(provider))
        {
            self.providers[usize::from(provider)].is_silent = true;
        }
        Some((host, purpose))
    }

    /// Relays have brought its word after a silence, so a fleet need not dial it beside its next datagrams.
    pub fn on_returned(&mut self, provider: ProviderId) {
        self.providers[usize::from(provider)].is_silent = false;
    }

    /// The silence so far was the node's own.
    pub fn forget_silence(&mut self) {
        self.providers.iter_mut().for_each(|it| it.is_silent = false);
    }

    /// After a sleep, an answer to an earlier nonce may be of any age. A cookie would show the node's old address.
    pub fn void(&mut self, out: &mut Outbox) {
        out.queue.extend(std::mem::take(&mut self.open).into_keys().map(Output::CloseSocket));
        self.dials.clear();
        self.cookies.clear();
        self.forget_silence();
    }

    /// What one network did to datagrams says nothing of the next.
    pub fn on_moved(&mut self) {
        self.providers.iter_mut().for_each(|it| _ = it.way.take_if(|way| *way == Way::Visit));
    }

    /// `former` has each provider's place in the last roster.
    pub fn change_roster(&mut self, out: &mut Outbox, former: &[Option<ProviderId>]) {
        self.void(out);
        let kept = |place: &Option<_>| place.map(|it| self.providers[usize::from(it)]);
        self.providers = former.iter().map(|place| kept(place).unwrap_or_default()).collect();
    }
}

fn register(
    out: &mut Outbox,
    socket: SocketId,
    (provider, turn, cookie): (ProviderId, u8, Cookie),
    port: Option<u16>,
) {
    if let Some(port) = port {
        let (to, bytes) = (Listed::Provider(provider), Registration { cookie, port }.encode());
        out.queue.push_back(Output::Datagram { socket, to, turn, bytes });
    }
}
