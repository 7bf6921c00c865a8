//! Asks a provider about a block that its statements lack, once for the whole fleet.
//!
//! Each node asks the peer that brought it the header, so only the few nodes that had the header from
//! a provider make a visit. The answer is signed over the block, so a relay can only withhold it.

use std::collections::BTreeMap;
use std::time::Duration;

use ed25519_dalek::{Signature, Signer, SigningKey, VerifyingKey};
use kestrel_chain::BlockId;
use serde::{Deserialize, Serialize};

use crate::filter::FilterHash;
use crate::limits::{RELAY_TRIES, VOUCHER_PAUSE, VOUCHER_TIME};
use crate::query::{Answer, Query, Recipient, Request};
use crate::relay::{Action, Situation};
use crate::{Annex, ProviderKey};

/// Keeps these signatures apart from every other use of a provider's key.
const DOMAIN: &[u8] = b"kestrel addendum 1\0";

/// A provider's signed digest of a block that its full node holds. It says nothing about validity.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Addendum {
    pub digest: FilterHash,
    /// Ed25519's R and S.
    pub signature: [[u8; 32]; 2],
}

fn signed_bytes(network: &[u8; 32], annex: Annex) -> Vec<u8> {
    postcard::to_extend(&annex, [DOMAIN, network].concat()).expect("a vector takes any annex")
}

impl Addendum {
    pub fn sign(network: &[u8; 32], annex: Annex, key: &SigningKey) -> Self {
        let signature = key.sign(&signed_bytes(network, annex));
        Self { digest: annex.digest, signature: [*signature.r_bytes(), *signature.s_bytes()] }
    }

    pub fn is_signed(&self, network: &[u8; 32], provider: &ProviderKey, block: BlockId) -> bool {
        let bytes = signed_bytes(network, Annex { block, digest: self.digest });
        let signature = Signature::from_components(self.signature[0], self.signature[1]);
        VerifyingKey::from_bytes(provider)
            .is_ok_and(|key| key.verify_strict(&bytes, &signature).is_ok())
    }
}

/// The addenda that a node is fetching or holds, for the blocks at its tip and for its waypoints.
#[derive(Default)]
pub(crate) struct Addenda(BTreeMap<(ProviderKey, BlockId), Inquiry>);

#[derive(Default)]
struct Inquiry {
    /// Each call, and when it is told that there is no addendum yet.
    callers: Vec<(u64, Duration)>,
    open: Vec<(u64, Recipient)>,
    /// Those that have refused, or sent a forgery.
    failed: Vec<Recipient>,
    /// How often a relay has given none. Each time another is asked, since relays may wait in a circle.
    turn: usize,
    answers: Vec<(Recipient, Option<Answer>)>,
    addendum: Option<Addendum>,
    /// While a request is this new, nobody else is asked.
    next_try: Duration,
    /// The provider has just given none, and is not asked again before this time.
    paused_until: Duration,
}

impl Addenda {
    pub fn asked(&mut self, call: u64, provider: ProviderKey, block: BlockId, now: Duration) {
        self.0.entry((provider, block)).or_default().callers.push((call, now + VOUCHER_TIME));
    }

    /// Takes the answer to one of its own requests, and ignores any other.
    pub fn answer(&mut self, id: u64, answer: Option<&Answer>) {
        for Inquiry { open, answers, .. } in self.0.values_mut() {
            let ended = open.extract_if(.., |(request, _)| *request == id);
            answers.extend(ended.map(|(_, from)| {
                (from, answer.filter(|it| matches!(it, Answer::Addendum(_))).cloned())
            }));
        }
    }

    /// The providers whose addenda give this annex.
    pub fn signers_of(&self, annex: Annex) -> impl Iterator<Item = ProviderKey> {
        self.0.iter().filter_map(move |(&(provider, block), inquiry)| {
            (Annex { block, digest: inquiry.addendum?.digest } == annex).then_some(provider)
        })
    }

    pub fn deadline(&self) -> Option<Duration> {
        self.0.values().filter_map(|inquiry| Some(inquiry.callers.first()?.1)).min()
    }

    pub fn poll(
        &mut self,
        situation: &Situation,
        last_request: &mut u64,
        actions: &mut Vec<Action>,
    ) {
        let now = situation.now;
        self.0.retain(|&(provider, block), inquiry| {
            // Callers can't make up work, since the node asks only about blocks that it follows itself.
            let is_known = (situation.tips.contains(&block)
                || situation.waypoints.contains(&block))
                && situation.roster.contains(&provider);
            inquiry.read_answers(now, |it| it.is_signed(&situation.network, &provider, block));
            let is_settled = !is_known || inquiry.addendum.is_some() || now < inquiry.paused_until;
            let answer = Some(Answer::Addendum(inquiry.addendum));
            let ended = inquiry.callers.extract_if(.., |(_, until)| is_settled || *until <= now);
            actions.extend(ended.map(|(call, _)| Action::Reply { call, answer: answer.clone() }));
            if let Some(to) = inquiry.next_recipient(provider, situation) {
                *last_request += 1;
                inquiry.open.push((*last_request, to));
                inquiry.next_try = now + VOUCHER_TIME;
                let query = Query::Addendum { provider, block };
                actions.push(Action::Ask(Request { id: *last_request, to, query }));
            }
            is_known
        });
    }
}

impl Inquiry {
    fn read_answers(&mut self, now: Duration, is_signed: impl Fn(&Addendum) -> bool) {
        for answered in std::mem::take(&mut self.answers) {
            self.next_try = now;
            match answered {
                (_, Some(Answer::Addendum(Some(it)))) if is_signed(&it) => self.addendum = Some(it),
                (Recipient::Provider(_), _) | (_, Some(Answer::Addendum(None))) => {
                    (self.paused_until, self.turn) = (now + VOUCHER_PAUSE, self.turn + 1);
                }
                (relay, _) => self.failed.push(relay),
            }
        }
    }

    fn next_recipient(&self, provider: ProviderKey, situation: &Situation) -> Option<Recipient> {
        (!self.callers.is_empty() && situation.now >= self.next_try).then_some(())?;
        let is_unasked = |it: &Recipient| {
            !self.failed.contains(it) && self.open.iter().all(|(_, other)| other != it)
        };
        let sources = situation.sources.iter().copied().take(RELAY_TRIES as usize);
        let count = sources.len();
        let source = sources.cycle().skip(self.turn % count.max(1)).take(count).find(is_unasked);
        let relay = source.filter(|it| matches!(it, Recipient::Relay(_)));
        relay.or(Some(Recipient::Provider(provider)).filter(is_unasked))
    }
}
