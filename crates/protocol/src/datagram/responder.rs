//! Answers a provider's or a monitor's questions.
//!
//! It stands apart from the [`Machine`](crate::Machine), so that a driver can give it a thread of its own. The
//! machine [briefs](Briefing) it, and one briefing serves any number of askers. An answer bears the briefing's
//! time, and not the responder's. It could otherwise pass for newer than a statement that has replaced it.

use std::collections::VecDeque;
use std::net::{IpAddr, SocketAddr};
use std::sync::Arc;
use std::time::Duration;

use ed25519_dalek::SigningKey;
use kestrel_chain::{BlockId, Chain};
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;

use super::shares::{CookieKey, GroupAllowances};
use super::{
    Answer, Datagram, Invitees, KnownBlocks, Question, QuestionHash, Remarks, Signed, Tag,
};
use crate::limits::{
    ANSWER_BURST, ANSWER_HEADERS, ANSWERS_PER_CALL_FOR_RELAYS, ANSWERS_PER_INVITATION,
    CALLS_FOR_RELAYS_BURST, COOKIE_PERCENT, DATAGRAM_BYTES, DATAGRAM_FRAMING_BYTES,
    INVITATION_INTERVAL, LEAST_BACKLOG, LEAST_INVITATION_BURST, LEAST_QUESTION_PLACES,
    LONGEST_BACKLOG, PROVEN_GROUP_PARTS, PROVIDER_MEMBERS, PROVIDER_REFERRALS, QUESTION_BYTES,
    QUESTION_PLACES_FOR, REGISTRATIONS_PER_TALLY, SOURCE_SILENCE, TALLY_INTERVAL, UNPROVEN_BURST,
    UNPROVEN_INTERVAL, USUAL_ANSWER_BYTES,
};
use crate::sync::tree::blocks_after;
use crate::{Allowance, Claim, LinkedHeaders, OutageReport, Rules};

/// What a host would sign, but for the nonce.
#[derive(Clone, Debug, PartialEq, Eq, serde::Serialize)]
pub enum Word {
    Claim(Claim),
    Report(OutageReport),
}

/// All that the responder needs of the machine. It replaces the last one.
#[derive(Clone, Debug)]
pub struct Briefing {
    pub rules: Arc<Rules>,
    /// Without one, questions get no answer.
    pub word: Option<Word>,
    /// The block that a provider's word names.
    pub tip: Option<Chain>,
    /// The elapsed time of the word.
    pub at: Duration,
    /// The word is new enough for a question that waits, if that came by this time.
    pub checked_at: Duration,
    /// The bytes a second that replies may take of the line.
    pub rate: u64,
    /// Askers get these in turn.
    pub referrals: Vec<SocketAddr>,
    pub invites: Option<Invitees>,
    pub wants_relays: bool,
    pub unfollowed: Option<BlockId>,
}

/// What the responder has met since it last told the machine.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Questioned {
    /// The new questions that wait for a briefing.
    pub waiting: u32,
    /// The questions that had no valid cookie.
    pub arrivals: u32,
    pub answered: u32,
    pub cookies: u32,
    /// The questions that got neither.
    pub shed: u32,
    /// What the replies took of the line.
    pub bytes: u64,
    /// Where nodes with proven addresses have asked to be called.
    pub registered: Vec<SocketAddr>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Asker {
    pub remote: SocketAddr,
    /// The host's own address that it asked, from which the reply must leave.
    pub local: Option<IpAddr>,
}

/// An answer's kind, tag and signature.
const ANSWER_FRAME_BYTES: usize = 1 + size_of::<Tag>() + ed25519_dalek::SIGNATURE_LENGTH;

fn size(value: &impl serde::Serialize) -> usize {
    postcard::serialize_with_flavor(value, postcard::ser_flavors::Size::default()).unwrap_or(0)
}

/// A datagram that has its place on the line. Signing is most of the work, so any thread may do that.
pub struct Reply {
    pub asker: Asker,
    content: Content,
}

enum Content {
    Cookie(Vec<u8>),
    Answer(Box<Draft>),
}

struct Draft {
    question: (Tag, QuestionHash),
    remarks: Remarks,
    word: Word,
    rules: Arc<Rules>,
    key: Arc<SigningKey>,
}

impl Reply {
    /// Its bytes, which cost one signature at most.
    pub fn finish(self) -> Vec<u8> {
        let Draft { question, remarks, word, rules, key } = match self.content {
            Content::Cookie(bytes) => return bytes,
            Content::Answer(draft) => *draft,
        };
        Answer::encode(question, &remarks, |nonce| match word {
            Word::Claim(claim) => {
                Signed::Statement(Claim { nonce: Some(nonce), ..claim }.sign(&rules.network, &key))
            }
            Word::Report(report) => {
                Signed::Report(OutageReport { nonce, ..report }.sign(&rules, &key))
            }
        })
    }
}

struct Pending {
    asker: Asker,
    question: (Tag, QuestionHash),
    known: KnownBlocks,
    is_proven: bool,
    came_at: Duration,
}

/// The headers from the highest of the `known` blocks that is on the tip's branch, if they are few.
pub fn lacked_headers(tip: &Chain, known: KnownBlocks) -> LinkedHeaders {
    let lowest = tip.height().saturating_sub(ANSWER_HEADERS as u32);
    let near = known.into_iter().flatten().filter(|it| it.height >= lowest && tip.contains(*it));
    near.max_by_key(|it| it.height).map_or_else(LinkedHeaders::default, |parent| {
        let lacked = blocks_after(tip, parent.height, ANSWER_HEADERS);
        LinkedHeaders::new(Some(parent.hash), lacked.into_iter().map(Chain::header))
    })
}

/// The questions of proven addresses, or of the others. Oldest first.
struct Lane {
    /// These wait for a briefing.
    held: VecDeque<Pending>,
    /// These wait for the line and the processor.
    ready: VecDeque<Pending>,
    shares: GroupAllowances,
}

impl Lane {
    fn new(secret: u64) -> Self {
        Self { held: VecDeque::new(), ready: VecDeque::new(), shares: GroupAllowances::new(secret) }
    }

    fn len(&self) -> usize {
        self.held.len() + self.ready.len()
    }
}

pub struct Responder {
    key: Arc<SigningKey>,
    cookie_key: CookieKey,
    briefing: Option<Briefing>,
    word_bytes: usize,
    proven: Lane,
    unproven: Lane,
    cookies: VecDeque<(Asker, Vec<u8>)>,
    cookie_allowance: Allowance,
    invitations: Allowance,
    calls_for_relays: Allowance,
    referred: usize,
    /// When the line will have sent all the replies so far.
    free_at: Duration,
    tally: Questioned,
    told_at: Duration,
}

impl Responder {
    /// `seed` must be secret. Nothing is answered before the first briefing.
    pub fn new(key: SigningKey, seed: [u8; 32]) -> Self {
        let mut rng = ChaCha8Rng::from_seed(seed);
        Self {
            key: key.into(),
            cookie_key: CookieKey(rng.random()),
            briefing: None,
            word_bytes: 0,
            proven: Lane::new(rng.random()),
            unproven: Lane::new(rng.random()),
            cookies: VecDeque::new(),
            cookie_allowance: Allowance::default(),
            invitations: Allowance::default(),
            calls_for_relays: Allowance::default(),
            referred: 0,
            free_at: Duration::ZERO,
            tally: Questioned::default(),
            told_at: Duration::ZERO,
        }
    }

    /// `None` says that the machine has stopped.
    pub fn brief(&mut self, briefing: Option<Briefing>) {
        let checked_at = briefing.as_ref().map_or(Duration::MAX, |it| it.checked_at);
        for Lane { held, ready, .. } in [&mut self.proven, &mut self.unproven] {
            ready.extend(held.drain(..held.partition_point(|it| it.came_at <= checked_at)));
        }
        self.word_bytes = briefing.iter().flat_map(|it| &it.word).map(size).sum();
        self.briefing = briefing;
    }

    pub fn receive(&mut self, now: Duration, asker: Asker, bytes: &[u8]) {
        let (ip, registered) = (asker.remote.ip(), &mut self.tally.registered);
        match Datagram::decode(bytes) {
            Some(Datagram::Question(question)) => self.on_question(now, asker, &question, bytes),
            Some(Datagram::Registration(it))
                if registered.len() < REGISTRATIONS_PER_TALLY
                    && self.cookie_key.proves(now, ip, it.cookie)
                    && self.unproven.shares.of(ip).take(
                        now,
                        1,
                        UNPROVEN_BURST,
                        UNPROVEN_INTERVAL,
                    ) =>
            {
                registered.push(SocketAddr::new(ip, it.port));
            }
            _ => {}
        }
    }

    fn on_question(&mut self, now: Duration, asker: Asker, question: &Question, bytes: &[u8]) {
        let briefing = self.briefing.as_ref().filter(|it| it.rules.network == question.network);
        let Some(briefing) = briefing else { return };
        // A report is of use only if it is newer than its question.
        let waits = question.waits || !matches!(briefing.word, Some(Word::Claim(_)));
        let ip = asker.remote.ip();
        let is_proven = question.cookie.is_some_and(|it| self.cookie_key.proves(now, ip, it));
        self.tally.arrivals += u32::from(!is_proven);
        if !self.admits(now, ip, is_proven) {
            return self.turn_away(now, asker, question.tag(), is_proven);
        }
        let lane = if is_proven { &mut self.proven } else { &mut self.unproven };
        let queue = if waits { &mut lane.held } else { &mut lane.ready };
        let (known, question) = (question.known, (question.tag(), QuestionHash::of(bytes)));
        queue.push_back(Pending { asker, question, known, is_proven, came_at: now });
        self.tally.waiting += u32::from(waits);
    }

    fn admits(&mut self, now: Duration, ip: IpAddr, is_proven: bool) -> bool {
        let each = self.time_to_send(USUAL_ANSWER_BYTES);
        let fitting = |time: Duration| time.div_duration_f32(each) as usize;
        let places = fitting(QUESTION_PLACES_FOR).max(LEAST_QUESTION_PLACES);
        let backlog = fitting(LONGEST_BACKLOG).max(LEAST_BACKLOG);
        let answer_size = self.answer_size();
        let (proven, unproven) = (&mut self.proven, &mut self.unproven);
        if is_proven {
            // One group may have the whole line while nobody else wants it.
            let (burst, interval) = (places as u32 / PROVEN_GROUP_PARTS, each * PROVEN_GROUP_PARTS);
            let is_modest = proven.shares.of(ip).take(now, 1, burst, interval);
            let is_quiet = proven.len() < places / 2 && proven.ready.len() < backlog;
            return proven.len() < places && (is_modest || is_quiet);
        }
        // The address may be forged, and an answer is larger than its question.
        unproven.len() < places
            && proven.ready.len() + unproven.ready.len() < backlog
            && unproven.shares.of(ip).take(now, answer_size, UNPROVEN_BURST, UNPROVEN_INTERVAL)
    }

    fn turn_away(&mut self, now: Duration, asker: Asker, tag: Tag, is_proven: bool) {
        let bytes = 1 + 2 * size_of::<Tag>();
        let interval = self.time_to_send(bytes) * 100 / COOKIE_PERCENT;
        let burst = (QUESTION_PLACES_FOR.div_duration_f32(interval) as u32).max(1);
        if is_proven || !self.cookie_allowance.take(now, 1, burst, interval) {
            return self.tally.shed += 1;
        }
        let cookie = self.cookie_key.cookie(now, asker.remote.ip());
        self.cookies.push_back((asker, Datagram::encode_cookie(tag, cookie)));
    }

    fn time_to_send(&self, bytes: usize) -> Duration {
        let rate = self.briefing.as_ref().map_or(u64::MAX, |it| it.rate.max(1));
        let nanos = (bytes + DATAGRAM_FRAMING_BYTES) as u64 * 1_000_000_000 / rate;
        Duration::from_nanos(nanos.max(1))
    }

    /// The next reply to send.
    pub fn poll(&mut self, now: Duration) -> Option<Reply> {
        let reply = match self.cookies.pop_front() {
            Some((asker, bytes)) => {
                self.tally.cookies += 1;
                Reply { asker, content: Content::Cookie(bytes) }
            }
            None => self.answer_next(now)?,
        };
        let bytes = match &reply.content {
            Content::Cookie(bytes) => bytes.len(),
            Content::Answer(it) => self.answer_bytes(&it.remarks),
        };
        self.free_at = self.free_at.max(now) + self.time_to_send(bytes);
        self.tally.bytes += (bytes + DATAGRAM_FRAMING_BYTES) as u64;
        Some(reply)
    }

    fn answer_next(&mut self, now: Duration) -> Option<Reply> {
        while self.free_at <= now + ANSWER_BURST {
            let next = self.proven.ready.pop_front().or_else(|| self.unproven.ready.pop_front())?;
            match self.answer(now, &next) {
                Some(draft) => {
                    self.tally.answered += 1;
                    return Some(Reply {
                        asker: next.asker,
                        content: Content::Answer(draft.into()),
                    });
                }
                None => self.tally.shed += 1,
            }
        }
        None
    }

    /// How many questions' bytes an answer has at most. The signature and the remarks are about as long as one.
    fn answer_size(&self) -> u32 {
        1 + self.word_bytes.div_ceil(QUESTION_BYTES) as u32
    }

    fn answer_bytes(&self, remarks: &Remarks) -> usize {
        ANSWER_FRAME_BYTES + self.word_bytes + size(remarks)
    }

    fn answer(&mut self, now: Duration, pending: &Pending) -> Option<Draft> {
        let Pending { asker: Asker { remote, .. }, question, known, is_proven, came_at } = *pending;
        // A machine that hangs must fall silent, and nobody waits for so old a question.
        let briefing =
            self.briefing.as_ref().filter(|it| now < it.at.min(came_at) + SOURCE_SILENCE)?;
        let Briefing { rules, word, at, referrals, .. } = briefing;
        let word = word
            .clone()
            .filter(|_| self.answer_size() as usize * QUESTION_BYTES <= DATAGRAM_BYTES)?;
        self.referred = (self.referred + PROVIDER_REFERRALS) % referrals.len().max(1);
        let (earlier, later) = referrals.split_at(self.referred);
        let usable = later.iter().chain(earlier).filter(|it| it.is_ipv4() || remote.is_ipv6());
        // A thin line has fewer places to fill, and less room for the visits.
        let interval =
            INVITATION_INTERVAL.max(self.time_to_send(USUAL_ANSWER_BYTES) * ANSWERS_PER_INVITATION);
        let burst = 2 * PROVIDER_MEMBERS as u32;
        let burst = ((INVITATION_INTERVAL * burst).div_duration_f32(interval) as u32)
            .max(LEAST_INVITATION_BURST);
        // Each brings a registration and a call back, and a provider that can't dial out stays short for good.
        let each = self.time_to_send(USUAL_ANSWER_BYTES) * ANSWERS_PER_CALL_FOR_RELAYS;
        let wants_relays = briefing.wants_relays
            && self.calls_for_relays.take(now, 1, CALLS_FOR_RELAYS_BURST, each);
        let mut remarks = Remarks {
            roster_number: rules.roster_number,
            // Rounded down, so that the word never passes for newer than it is.
            held_ms: (at.as_nanos() as i128 - came_at.as_nanos() as i128).div_euclid(1_000_000)
                as i32,
            seen: remote,
            cookie: self.cookie_key.cookie(now, remote.ip()),
            referrals: usable.take(PROVIDER_REFERRALS).copied().collect(),
            // One free place must not draw a whole crowd.
            invites: briefing.invites.filter(|_| self.invitations.take(now, 1, burst, interval)),
            wants_relays,
            unfollowed: briefing.unfollowed,
            headers: briefing
                .tip
                .as_ref()
                .map(|tip| lacked_headers(tip, known))
                .unwrap_or_default(),
        };
        // Headers must add nothing to what a forged address can draw.
        let room = if is_proven { DATAGRAM_BYTES } else { 2 * QUESTION_BYTES - 1 };
        if self.answer_bytes(&remarks) > room {
            remarks.headers = LinkedHeaders::default();
        }
        Some(Draft { question, remarks, word, rules: rules.clone(), key: self.key.clone() })
    }

    /// What to give the machine as [`Input::Questioned`](crate::Input::Questioned).
    pub fn poll_tally(&mut self, now: Duration) -> Option<Questioned> {
        (now >= self.tally_due()).then(|| {
            self.told_at = now;
            std::mem::take(&mut self.tally)
        })
    }

    fn tally_due(&self) -> Duration {
        if self.tally == Questioned::default() {
            Duration::MAX
        } else {
            self.told_at + TALLY_INTERVAL
        }
    }

    /// When to poll for replies and for the tally again, if nothing comes first.
    pub fn deadline(&self) -> Duration {
        let is_idle = self.proven.ready.is_empty() && self.unproven.ready.is_empty();
        let has_room_at = self.free_at.saturating_sub(ANSWER_BURST);
        self.tally_due().min(if is_idle { Duration::MAX } else { has_room_at })
    }
}
