//! One node among providers, with no clock. Any timer may fire at any step and any message may be lost, so the
//! search covers every pattern of splits and delays. A poll takes one step, in which all that are heard answer, which
//! is the worst case for safety. [`crate::poll`] takes a poll apart.

use std::cell::Cell;

use crate::claims::{self, Claim, HAS_OBJECTED};
use crate::node::{Close, Fault, Kind, Node, Rule, Word};
use crate::search::Model;
use crate::tree::{Block, bit, each};

/// What else may happen. Each makes the search much larger.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Extra {
    /// Statements may name a dissent.
    Dissents,
    /// Statements and headers may come apart, statements may come late, and liars may waive.
    Gaps,
    /// A restart loses every header above the shown block.
    Restarts,
    /// Any liar may be barred at any step. The count that leads there is left out.
    Bars,
}

pub struct World {
    pub rule: Rule,
    pub kinds: Vec<Kind>,
    pub extras: &'static [Extra],
    /// How many states a claim has asked something of, so that none holds only because it never applies.
    pub shown_invalid: Cell<usize>,
    pub owed_sync: Cell<usize>,
}

impl World {
    fn has(&self, extra: Extra) -> bool {
        self.extras.contains(&extra)
    }

    /// Every statement that the provider could sign next, by every route.
    fn words(&self, node: &Node, provider: usize, mut give: impl FnMut(Word)) {
        let (tree, it, gaps) = (&self.rule.tree, node.providers()[provider], self.has(Extra::Gaps));
        let may_sign = |tip: &Block| {
            let is_same = it.signed.is_none_or(|last| last == *tip);
            let is_better = it.signed.is_some_and(|last| tree.work(*tip) > tree.work(last));
            let is_valid = (tree.invalid | tree.made_up) & bit(*tip) == 0;
            match it.kind {
                Kind::Honest => is_valid && (is_same || is_better),
                Kind::Frozen => is_valid && is_same,
                Kind::Dead => false,
                Kind::Liar => true,
            }
        };
        let may_waive = match it.kind {
            Kind::Liar => gaps,
            kind => kind == Kind::Frozen && self.rule.has(Fault::FrozenProvidersWaive),
        };
        for tip in tree.tips.iter().copied().filter(may_sign) {
            // It may name the first block that it lacks of a branch, or the first invalid block.
            let mut dissents = 0;
            for &other in tree.tips.iter().filter(|_| self.has(Extra::Dissents)) {
                if it.kind == Kind::Liar || tree.work(other) > tree.work(tip) {
                    let lacked = tree.chain(other) & !tree.chain(tip);
                    let named = each(lacked).take(1).chain(each(lacked & tree.invalid).take(1));
                    dissents |= named.fold(0, |set, it| set | bit(it));
                }
            }
            let routes = [(true, true), (false, true), (true, false), (false, false)];
            for &(with_headers, is_heard) in &routes[..if gaps { 4 } else { 1 }] {
                let word = Word { tip, dissent: None, waives: false, with_headers, is_heard };
                give(word);
                each(dissents).for_each(|block| give(Word { dissent: Some(block), ..word }));
                may_waive.then(|| give(Word { waives: true, ..word }));
            }
        }
    }

    /// Marks a truthful provider that is heard without a heavier invalid branch, which most of the roster don't back,
    /// or at a tip that the node lacks.
    fn mark_lack(&self, node: &mut Node, provider: usize) {
        let (tree, it) = (&self.rule.tree, node.providers()[provider]);
        let invalid_work = each(node.headers & tree.invalid).map(|it| tree.work(it)).max();
        let lacks = invalid_work > it.signed.map(|it| tree.work(it))
            && !claims::is_invalid_certified(tree, node);
        if it.kind != Kind::Liar && it.is_heard {
            let it = &mut node.providers_mut()[provider];
            it.marks |= if lacks { HAS_OBJECTED } else { 0 };
            it.heard_unproven = it.signed.filter(|_| it.signed != it.placed);
        }
    }

    fn hear(&self, node: Node, provider: usize, word: Word) -> Node {
        let mut node = self.rule.hear(node, provider, word);
        let it = &mut node.providers_mut()[provider];
        if it.kind != Kind::Liar && word.dissent.is_some_and(|it| self.rule.tree.is_invalid(it)) {
            it.marks |= HAS_OBJECTED;
        }
        if word.is_heard {
            self.mark_lack(&mut node, provider);
        }
        node
    }

    fn poll(&self, node: Node) -> Node {
        let heard = node.those(|it| it.is_heard);
        let mut node = self.rule.close(node, Close { answered: heard, spoke: heard });
        heard.iter().for_each(|provider| self.mark_lack(&mut node, provider.into()));
        node
    }

    /// A provider's tip stands for it once the node has the header.
    fn unmark_proved(mut node: Node) -> Node {
        let headers = node.headers;
        for it in node.providers_mut() {
            it.heard_unproven.take_if(|tip| headers & bit(*tip) != 0);
        }
        node
    }

    /// An objection is settled once its block has been shown while its provider was silent.
    fn settle(&self, mut node: Node) -> Node {
        if node.synced.is_some_and(|it| self.rule.tree.is_invalid(it)) {
            node.providers_mut().iter_mut().filter(|it| !it.is_heard).for_each(|it| it.marks = 0);
        }
        node
    }
}

impl Model for World {
    type State = Node;

    fn first(&self) -> Node {
        Node::new(&self.kinds)
    }

    fn next(&self, node: &Node, give: &mut dyn FnMut(Node)) {
        let (rule, node) = (&self.rule, self.settle(*node));
        let mut give = |next: Node| give(Self::unmark_proved(next).sorted());
        for (provider, it) in node.providers().iter().enumerate() {
            if provider > 0 && *it == node.providers()[provider - 1] {
                continue;
            }
            self.words(&node, provider, |word| give(self.hear(node, provider, word)));
            let mut changed = node;
            if it.is_heard {
                changed.providers_mut()[provider].is_heard = false;
                give(rule.review(changed));
            }
            if self.has(Extra::Bars) && it.kind == Kind::Liar && !it.is_barred {
                changed = node;
                changed.providers_mut()[provider].is_barred = true;
                give(rule.review(changed));
            }
        }
        for &tip in rule.tree.tips.iter().filter(|_| self.has(Extra::Gaps)) {
            let mut told = node;
            told.headers |= rule.tree.chain(tip) & !rule.tree.made_up;
            (told != node).then(|| give(rule.review(told)));
        }
        give(self.poll(node));
        give(rule.wake(node));
        give(rule.restart(node, !self.has(Extra::Restarts)));
    }

    fn broken(&self, node: &Node) -> Option<Claim> {
        let tree = &self.rule.tree;
        if node.synced.is_some_and(|it| tree.is_invalid(it)) {
            self.shown_invalid.update(|it| it + 1);
        }
        claims::wrong_answer(&self.rule, node).or_else(|| {
            let (best, claim) = claims::due(tree, node)?;
            self.owed_sync.update(|it| it + 1);
            let may_poll = node.wants_poll && claim != Claim::MajoritySyncs;
            let synced = if may_poll { self.poll(*node).synced } else { node.synced };
            synced.is_none_or(|it| tree.distance(it, best) > 2).then_some(claim)
        })
    }

    fn describe(&self, node: &Node) -> String {
        self.rule.describe(node, |marks| if marks == 0 { "" } else { " objected" }.into())
    }
}
