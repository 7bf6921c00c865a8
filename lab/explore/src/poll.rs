//! A poll, step by step. The network may change between any two steps, so splits have any length.
//!
//! No split leaves the node more backers than honest providers. An honest provider must be heard before the close only if
//! it is in reach at the first sending. Backers answer when they like, and publish an invalid branch when they like.

use kestrel_protocol::ProviderSet;

use crate::Claim;
use crate::node::{Close, Fault, Kind, Node, Provider, Rule, Word};
use crate::search::Model;
use crate::tree::{Block, ROOT};

// A provider's marks in the open poll.
const HAS_NONCE: u8 = 1;
const HAS_SPOKEN: u8 = 2;
const HAS_ANSWERED: u8 = 4;

#[derive(Clone, Copy, PartialEq, Eq, Hash)]
pub struct State {
    node: Node,
    is_open: bool,
}

pub struct Poll {
    pub rule: Rule,
    pub kinds: Vec<Kind>,
}

fn marked(mark: u8) -> impl Fn(&Provider) -> bool {
    move |it| it.marks & mark != 0
}

/// A sleep, a restart or a new roster ends a poll with no result.
fn void(mut node: Node) -> State {
    node.providers_mut().iter_mut().for_each(|it| it.marks = 0);
    State { node, is_open: false }
}

impl Poll {
    fn speak(&self, State { node, is_open }: State, provider: usize, tip: Block) -> State {
        let word = Word { tip, dissent: None, waives: false, with_headers: true, is_heard: true };
        let mut node = self.rule.hear(node, provider, word);
        node.providers_mut()[provider].marks |= if is_open { HAS_SPOKEN } else { 0 };
        State { node, is_open }
    }

    /// The nonces reach one side of a split. Its honest providers answer at once, which is when they know least.
    fn send(&self, mut state: State, side: ProviderSet) -> State {
        for provider in side.iter().map(usize::from) {
            match state.node.providers()[provider].kind {
                Kind::Liar => state.node.providers_mut()[provider].marks |= HAS_NONCE,
                _ => state = self.speak(state, provider, ROOT),
            }
        }
        state
    }

    /// The sets of providers that a sending may reach.
    fn sides(&self, node: &Node) -> Vec<ProviderSet> {
        let (count, liars) = (node.providers().len(), node.those(|it| it.kind == Kind::Liar));
        let subsets = (0..1u8 << count)
            .map(|bits| ProviderSet::from_iter((0..count as u8).filter(|id| bits >> id & 1 == 1)));
        let is_fair =
            |side: &ProviderSet| side.len() == count || side.len() <= 2 * side.without(liars).len();
        let shared = |side: ProviderSet| match self.rule.has(Fault::SharedNonce)
            && side.without(liars) != side
        {
            true => side.with(liars),
            false => side,
        };
        let old_flow = self.rule.has(Fault::OldSocket).then(|| liars.iter().take(1).collect());
        subsets.filter(is_fair).map(shared).chain(old_flow).collect()
    }
}

impl Model for Poll {
    type State = State;

    fn first(&self) -> State {
        void(Node::new(&self.kinds))
    }

    fn next(&self, state: &State, give: &mut dyn FnMut(State)) {
        let (rule, node) = (&self.rule, state.node);
        let mut give = |next: State| give(State { node: next.node.sorted(), ..next });
        for side in self.sides(&node) {
            if !state.is_open || rule.has(Fault::RepeatsCount) {
                give(self.send(State { node, is_open: true }, side));
            }
        }
        for (provider, it) in node.providers().iter().enumerate() {
            for &tip in rule.tree.tips.iter().filter(|tip| it.kind == Kind::Liar || **tip == ROOT) {
                let mut next = self.speak(*state, provider, tip);
                give(next);
                if marked(HAS_NONCE)(it) {
                    next.node.providers_mut()[provider].marks |= HAS_ANSWERED;
                    give(next);
                }
            }
            let mut silent = node;
            silent.providers_mut()[provider].is_heard = false;
            if rule.has(Fault::AnswersExpire) {
                silent.providers_mut()[provider].marks &= !HAS_SPOKEN;
            }
            (silent != node).then(|| give(State { node: rule.review(silent), ..*state }));
        }
        give(void(node));
        give(void(rule.wake(node)));
        if state.is_open {
            let (answered, spoke) =
                (node.those(marked(HAS_ANSWERED)), node.those(marked(HAS_SPOKEN)));
            give(void(rule.close(node, Close { answered, spoke })));
        }
    }

    fn broken(&self, state: &State) -> Option<Claim> {
        self.rule.tree.is_invalid(state.node.synced?).then_some(Claim::PollsOutlastSplits)
    }

    fn describe(&self, state: &State) -> String {
        let names = [(HAS_NONCE, " asked"), (HAS_SPOKEN, " spoke"), (HAS_ANSWERED, " answered")];
        let marks =
            |marks: u8| names.iter().filter(|it| marks & it.0 != 0).map(|it| it.1).collect();
        self.rule.describe(&state.node, marks) + if state.is_open { " | polling" } else { "" }
    }
}
