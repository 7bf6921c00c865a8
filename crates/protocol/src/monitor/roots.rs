//! The monitors' own roots, which travel through the swarm with the statements.
//!
//! While a provider is away, every wallet needs them at each block, and monitors could not answer so many. A root
//! says what is true of one chain for ever, so it needs no nonce and no time.

use std::time::Duration;

use ed25519_dalek::{Signature, Signer, SigningKey};
use kestrel_chain::Chain;
use kestrel_index::Root;
use serde::{Deserialize, Serialize};

use super::{MonitorId, MonitorMessage};
use crate::limits::{
    KEPT_MONITORS_ROOTS, LAST_MONITOR_WAIT, MAX_LAG, MONITORS_NEEDED, SIGNATURE_EFFORT,
};
use crate::timing::Alarm;
use crate::{Machine, Message, PeerId, Rules};

/// Keeps these signatures apart from every other use of a monitor's key.
const DOMAIN: &[u8] = b"kestrel monitor's root 1\0";

/// A monitor's word that it has computed this root from the blocks.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct SignedRoot {
    pub monitor: MonitorId,
    pub root: Root,
    /// Ed25519's R and S.
    pub signature: [[u8; 32]; 2],
}

fn signed_bytes(root: Root, rules: &Rules) -> Vec<u8> {
    postcard::to_extend(&(rules.network, root), DOMAIN.to_vec()).expect("a vector takes any root")
}

impl SignedRoot {
    /// None unless the roster lists this key as a monitor's.
    pub fn new(root: Root, rules: &Rules, key: &SigningKey) -> Option<Self> {
        let monitor = rules.monitors.iter().position(|it| *it == key.verifying_key())?;
        let signature = key.sign(&signed_bytes(root, rules));
        let signature = [*signature.r_bytes(), *signature.s_bytes()];
        Some(Self { monitor: monitor as MonitorId, root, signature })
    }

    fn is_signed(&self, rules: &Rules) -> bool {
        let signature = Signature::from_components(self.signature[0], self.signature[1]);
        let key = rules.monitors.get(usize::from(self.monitor));
        key.is_some_and(|it| it.verify_strict(&signed_bytes(self.root, rules), &signature).is_ok())
    }
}

/// Whether the root's block may be the target's, or lie above it.
fn is_live(root: Root, target: &Chain) -> bool {
    root.block.height > target.height() || target.contains(root.block)
}

/// A node keeps the best few of each monitor, and searches the best that they agree on. So old roots that a relay
/// replays displace nothing. The root of the target's tip comes first, since higher ones may be of invalid blocks.
pub(crate) fn rank(root: Root, target: &Chain) -> impl Ord + use<> {
    (root.block == target.id(), recency(root, target))
}

fn recency(root: Root, target: &Chain) -> impl Ord + use<> {
    (is_live(root, target), root.block.height, root)
}

struct Held {
    root: Root,
    /// None if it has come only in a report, which can't be passed on.
    signed: Option<SignedRoot>,
    came_at: Duration,
}

/// What one monitor has said.
#[derive(Default)]
struct Word {
    held: Vec<Held>,
    /// When the node last had a root of its, or a report that it has none.
    heard_at: Option<Duration>,
}

impl Word {
    fn find(&self, root: Root) -> Option<&Held> {
        self.held.iter().find(|it| it.root == root)
    }

    fn has_room_for(&self, root: Root, target: &Chain) -> bool {
        let own = rank(root, target);
        self.held.iter().filter(|it| rank(it.root, target) > own).count() < KEPT_MONITORS_ROOTS
    }

    fn take(&mut self, now: Duration, root: Root, signed: Option<SignedRoot>, target: &Chain) {
        match self.held.iter_mut().find(|it| it.root == root) {
            Some(held) => held.signed = held.signed.or(signed),
            None => self.held.push(Held { root, signed, came_at: now }),
        }
        self.held.sort_by_key(|it| std::cmp::Reverse(rank(it.root, target)));
        self.held.truncate(KEPT_MONITORS_ROOTS);
    }

    /// Those that peers may need, the highest first. Only a root that is on the target outdates others.
    fn current(&self, target: &Chain) -> Vec<SignedRoot> {
        let mut roots = Vec::from_iter(self.held.iter().filter_map(|it| it.signed));
        roots.sort_by_key(|it| std::cmp::Reverse(recency(it.root, target)));
        let last = roots.iter().position(|it| target.contains(it.root.block));
        roots.truncate(last.map_or(roots.len(), |last| last + 1));
        roots
    }

    /// When it stops holding back a root that it has not signed, and that others had at `seconded_at`. Roots of
    /// different blocks can't be compared, so it does so for good if it has signed another that is as high.
    fn yields_at(
        &self,
        (root, seconded_at): (Root, Duration),
        online_since: Duration,
        target: &Chain,
    ) -> Option<Duration> {
        let live = self.held.iter().filter(|it| is_live(it.root, target));
        match live.map(|it| it.root.block.height).max() {
            Some(own) if own >= root.block.height => None,
            Some(own) if own.saturating_add(MAX_LAG) >= root.block.height => {
                Some(seconded_at.max(online_since) + LAST_MONITOR_WAIT)
            }
            _ if self.heard_at >= Some(online_since) => Some(Duration::ZERO),
            _ => Some(online_since + LAST_MONITOR_WAIT),
        }
    }
}

/// The last few roots of each monitor, and what they come to.
#[derive(Default)]
pub(crate) struct Roots {
    /// In the roster's order.
    words: Vec<Word>,
    /// The best that two have signed and that no other holds back.
    pub agreed: Option<Root>,
    /// The best that all have signed.
    pub unanimous: Option<Root>,
}

impl Roots {
    pub fn new(monitors: usize) -> Self {
        Self { words: (0..monitors).map(|_| Word::default()).collect(), ..Self::default() }
    }

    /// Takes the root of a checked report.
    pub fn on_report(&mut self, now: Duration, monitor: MonitorId, root: Option<Root>, at: &Chain) {
        let Some(word) = self.words.get_mut(usize::from(monitor)) else { return };
        word.heard_at = Some(now);
        root.into_iter().for_each(|root| word.take(now, root, None, at));
    }

    /// Returns whether what they come to has changed.
    pub fn review(
        &mut self,
        now: Duration,
        online_since: Duration,
        target: &Chain,
        alarm: &mut Alarm,
    ) -> bool {
        let (mut agreed, mut unanimous) = (Vec::new(), Vec::new());
        for &Held { root, .. } in self.words.iter().flat_map(|it| &it.held) {
            let mut times = Vec::from_iter(self.words.iter().filter_map(|it| it.find(root)));
            times.sort_by_key(|it| it.came_at);
            let Some(second) = times.get(MONITORS_NEEDED - 1) else { continue };
            let mut others = self.words.iter().filter(|it| it.find(root).is_none());
            let has_yielded = |word: &Word| {
                let due = word.yields_at((root, second.came_at), online_since, target);
                due.is_some_and(|due| alarm.reached(now, due))
            };
            // Beside the root of a made-up block, an honest monitor would look behind.
            let is_agreed = target.contains(root.block) && others.all(has_yielded);
            let is_unanimous = times.len() == self.words.len();
            agreed.extend((is_agreed || is_unanimous).then_some(root));
            unanimous.extend(is_unanimous.then_some(root));
        }
        let best = |roots: Vec<Root>| {
            roots.into_iter().filter(|it| is_live(*it, target)).max_by_key(|it| rank(*it, target))
        };
        let before = (self.agreed, self.unanimous);
        (self.agreed, self.unanimous) = (best(agreed), best(unanimous));
        before != (self.agreed, self.unanimous)
    }

    /// Whether enough monitors are known to have a root of about this height. Only those could end a wallet's wait.
    pub fn keep_up_with(&self, height: u32) -> bool {
        let is_recent = |it: &Held| it.root.block.height >= height.saturating_sub(MAX_LAG);
        self.words.iter().filter(|it| it.held.iter().any(is_recent)).count() >= MONITORS_NEEDED
    }

    /// The current ones of each monitor, for a peer that subscribes.
    pub fn held(&self, target: &Chain) -> Option<Message> {
        let roots = Vec::from_iter(self.words.iter().flat_map(|it| it.current(target)));
        (!roots.is_empty()).then_some(Message::Monitor(MonitorMessage::Roots(roots)))
    }
}

impl Machine {
    pub(super) fn on_monitors_roots(&mut self, from: PeerId, roots: &[SignedRoot]) {
        let now = self.out.now;
        for &signed @ SignedRoot { monitor, root, .. } in roots {
            // The node may ignore monitors, or the peer's network file may list more of them.
            let Some(word) = self.monitors_roots.words.get_mut(usize::from(monitor)) else {
                continue;
            };
            if word.find(root).is_none_or(|held| held.signed.is_none()) {
                let Some(peer) = self.peers.get(&from) else { return };
                if !word.has_room_for(root, &self.target)
                    || !self.effort.take(now, peer, SIGNATURE_EFFORT)
                {
                    continue;
                }
                if !signed.is_signed(&self.rules) {
                    return self.refuse_statement(from);
                }
                word.take(now, root, Some(signed), &self.target);
                if self.host.is_some()
                    && let Some(at) = word.current(&self.target).iter().position(|it| *it == signed)
                {
                    self.gossip.on_root(now, signed, at == 0);
                }
                self.alarms.review.ring();
            }
            if word.heard_at.replace(now) < Some(self.check.online_since()) {
                self.alarms.review.ring();
            }
        }
    }
}
