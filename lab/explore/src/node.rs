//! One node's knowledge, small enough to hash, and how it puts that to the product's verdict.
//!
//! The notes and every decision come from [`kestrel_protocol::vote`]. Only the order of the calls is written here
//! again, after the machine's review, since the machine's clocks and connections would leave no search finite.

use std::cell::RefCell;

use indexmap::IndexSet;
use kestrel_chain::{BlockId, Chain};
use kestrel_protocol::vote::{
    Answer, Ballots, Claimed, Expiry, Facts, Fate, Notes, Row, Verdict, narrow,
};
use kestrel_protocol::{Dissent, Ground, ProviderId, ProviderSet};
use serde::Serialize;

use crate::tree::{Block, Blocks, ROOT, Tree, bit, each};

pub const MOST_PROVIDERS: usize = 7;

/// These stand for 102 blocks and a twentieth.
pub const EXPIRY: Expiry = Expiry { lead: 5, ratio: 3 };

/// A fault that a search must find. Each spoils what the verdict is told or what is done with its answer, as a bug would.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize)]
pub enum Fault {
    /// One backer is counted twice.
    HalfCertifies,
    /// One answer is counted twice.
    TiePasses,
    LostBackersCount,
    NoLead,
    NotesAreNotSaved,
    OnlyFirstLackIsNoted,
    DissentNeedsHeaders,
    UnplacedTipIsOutworked,
    UnprovenTipIsSilence,
    /// A header that comes after its provider is lost brings no lacks.
    LateHeaderNotesNothing,
    UnprovenTipNeverExpires,
    /// Blocks that were mined before a made-up tip was named can't be told from later ones.
    ClaimHasNoDate,
    FrozenProvidersWaive,
    IgnoresHeavierHeaders,
    NoBrake,
    BrakeMayUnsync,
    NoBar,
    NobodyIsOutworked,
    /// One backer answers for its friends.
    SharedNonce,
    /// The answer to a repeat can be a yes.
    RepeatsCount,
    /// A firewall passes the flow that a backer keeps open, and no other.
    OldSocket,
    /// A provider's word is forgotten before the poll closes.
    AnswersExpire,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub enum Kind {
    /// It signs valid tips, each with more work than the last.
    Honest,
    /// It is truthful, and its full node stays at one valid tip.
    Frozen,
    /// It says nothing.
    Dead,
    /// It signs any tip, any dissent and the waiver.
    Liar,
}

/// Providers of one kind are interchangeable, so a state keeps them sorted.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Provider {
    pub kind: Kind,
    /// The tip in its last statement.
    pub signed: Option<Block>,
    /// The last of its tips whose header the node has checked.
    pub placed: Option<Block>,
    pub is_heard: bool,
    pub is_barred: bool,
    waives: bool,
    /// The place of its notes in [`Rule::notes`].
    notes: u32,
    /// It has been heard at a tip that the node has yet to place, and so to take notes of.
    has_spoken: bool,
    /// The highest of the unplaced tips that it has named since it was last heard at a placed one.
    claimed: Option<u32>,
    /// What a model records of it. The node never reads this.
    pub marks: u8,
    /// The same: it was last heard at this tip, whose header has yet to come.
    pub heard_unproven: Option<Block>,
}

#[derive(Clone, Copy, PartialEq, Eq, Hash)]
pub struct Node {
    providers: [Provider; MOST_PROVIDERS],
    count: u8,
    pub headers: Blocks,
    /// A tip round has ended since the last start or wake.
    pub knows_tip: bool,
    shown: Block,
    won: Option<Block>,
    /// The block that it confirms.
    pub synced: Option<Block>,
    /// The highest ancestor of that block which it calls certified.
    pub certified: Option<Block>,
    pub wants_poll: bool,
}

impl Node {
    pub fn new(kinds: &[Kind]) -> Self {
        let blank = Provider {
            kind: Kind::Dead,
            signed: None,
            placed: None,
            is_heard: false,
            is_barred: false,
            waives: false,
            notes: 0,
            has_spoken: false,
            claimed: None,
            marks: 0,
            heard_unproven: None,
        };
        let mut providers = [blank; MOST_PROVIDERS];
        (0..).zip(kinds).for_each(|(place, kind)| providers[place].kind = *kind);
        Self {
            providers,
            count: kinds.len() as u8,
            headers: bit(ROOT),
            knows_tip: false,
            shown: ROOT,
            won: None,
            synced: None,
            certified: None,
            wants_poll: false,
        }
    }

    pub fn providers(&self) -> &[Provider] {
        &self.providers[..self.count.into()]
    }

    pub fn providers_mut(&mut self) -> &mut [Provider] {
        &mut self.providers[..self.count.into()]
    }

    pub fn count(&self, fits: impl Fn(&Provider) -> bool) -> usize {
        self.providers().iter().filter(|it| fits(it)).count()
    }

    pub fn those(&self, fits: impl Fn(&Provider) -> bool) -> ProviderSet {
        (0..).zip(self.providers()).filter(|(_, it)| fits(it)).map(|(id, _)| id).collect()
    }

    pub fn sorted(mut self) -> Self {
        self.providers_mut().sort_unstable();
        self
    }
}

#[derive(Clone, Copy)]
pub struct Word {
    pub tip: Block,
    pub dissent: Option<Block>,
    pub waives: bool,
    pub with_headers: bool,
    /// Otherwise a relay has brought it late.
    pub is_heard: bool,
}

/// The providers that have answered a poll's first sending, and all that have spoken while it was open.
#[derive(Clone, Copy)]
pub struct Close {
    pub answered: ProviderSet,
    pub spoke: ProviderSet,
}

pub struct Rule {
    pub tree: Tree,
    pub fault: Option<Fault>,
    /// Every list of notes that has come up.
    notes: RefCell<IndexSet<Notes>>,
}

/// A node, with what the verdict borrows of it.
struct Sitting<'a> {
    rule: &'a Rule,
    node: Node,
    notes: Vec<Notes>,
    branches: Vec<Chain>,
}

impl Rule {
    pub fn new(tree: Tree, fault: Option<Fault>) -> Self {
        Self { tree, fault, notes: RefCell::new(IndexSet::from([Notes::default()])) }
    }

    pub fn has(&self, fault: Fault) -> bool {
        self.fault == Some(fault)
    }

    /// Takes a statement, and reviews.
    pub fn hear(&self, mut node: Node, provider: usize, word: Word) -> Node {
        node.headers |= if word.with_headers { self.tree.chain(word.tip) } else { 0 };
        node.headers &= !self.tree.made_up;
        let it = &mut node.providers[provider];
        (it.signed, it.waives) = (Some(word.tip), word.waives);
        it.is_heard |= word.is_heard;
        it.has_spoken |= word.is_heard;
        let mut sitting = self.open(node);
        let has_header = node.headers & bit(word.tip) != 0;
        if let Some(block) = word.dissent
            && (has_header || !self.has(Fault::DissentNeedsHeaders))
        {
            let dissent = Dissent::new(self.tree.header(block).id(), Ground::Rejected);
            sitting.notes[provider].add_dissent(dissent);
        }
        sitting.review(None)
    }

    pub fn review(&self, node: Node) -> Node {
        self.open(node).review(None)
    }

    /// Closes a poll, which also ends a tip round. Whoever has missed it is silent.
    pub fn close(&self, mut node: Node, close: Close) -> Node {
        for (id, it) in (0..).zip(node.providers_mut()) {
            it.is_heard = close.spoke.contains(id);
            it.has_spoken = it.is_heard;
        }
        node.knows_tip = true;
        self.open(node).review(Some(close))
    }

    pub fn wake(&self, mut node: Node) -> Node {
        (node.knows_tip, node.won) = (false, None);
        node.providers_mut()
            .iter_mut()
            .for_each(|it| (it.is_heard, it.has_spoken) = (false, false));
        self.review(node)
    }

    /// `keeps_headers` leaves out that only the ledger's are on disk.
    pub fn restart(&self, mut node: Node, keeps_headers: bool) -> Node {
        if !keeps_headers {
            node.headers = self.tree.chain(node.shown);
        }
        for it in node.providers_mut() {
            let mut kept = self.notes.borrow_mut();
            let notes = kept[it.notes as usize].clone();
            it.notes = if self.has(Fault::NotesAreNotSaved) {
                0
            } else {
                kept.insert_full(notes).0 as u32
            };
            it.waives = false;
        }
        self.wake(node)
    }

    fn open(&self, node: Node) -> Sitting<'_> {
        let kept = self.notes.borrow();
        let notes = node.providers().iter().map(|it| kept[it.notes as usize].clone()).collect();
        let ends = self.tree.ends(node.headers).into_iter();
        Sitting {
            rule: self,
            node,
            notes,
            branches: ends.map(|it| self.tree.header(it).clone()).collect(),
        }
    }

    pub fn describe(&self, node: &Node, marks: impl Fn(u8) -> String) -> String {
        let (tree, kept) = (&self.tree, self.notes.borrow());
        let name = |block: Option<Block>| block.map_or("nothing", |it| tree.name(it));
        let noted = |block: BlockId| tree.name(tree.find(block.hash));
        let providers = node.providers().iter().map(|it| {
            let notes = &kept[it.notes as usize];
            let dissents = notes.dissents().map(|it| format!("!{}", noted(it.block())));
            let lacks = notes.lacks().map(|it| noted(it).into());
            let unproven = notes.unproven.map(|it| format!("?{}", noted(it.tip)));
            let notes = Vec::from_iter(dissents.chain(lacks).chain(unproven));
            let flags = [
                (it.signed != it.placed, " unplaced"),
                (it.is_heard, " heard"),
                (it.waives, " waives"),
                (it.is_barred, " barred"),
            ];
            let flags = String::from_iter(flags.iter().filter(|it| it.0).map(|it| it.1));
            let (kind, signed) = (it.kind, name(it.signed));
            format!("{kind:?} at {signed}{flags}{} [{}] | ", marks(it.marks), notes.join(" "))
        });
        let ends = Vec::from_iter(tree.ends(node.headers).into_iter().map(|it| tree.name(it)));
        let state = match node.knows_tip {
            true => format!("confirms {}", name(node.synced)),
            false => "in a tip round".into(),
        };
        format!("{}headers {} | {state}", String::from_iter(providers), ends.join(" "))
    }

    /// The blocks that the node has this provider's dissent from.
    pub fn dissents(&self, provider: &Provider) -> Blocks {
        let kept = self.notes.borrow();
        let dissents = kept[provider.notes as usize].dissents();
        dissents.fold(0, |set, it| set | bit(self.tree.find(it.hash)))
    }
}

impl Sitting<'_> {
    fn review(mut self, close: Option<Close>) -> Node {
        self.place_tips();
        (0..self.notes.len()).for_each(|provider| self.note_lacks(provider));
        let ballots = close.map(|close| self.ballots(close));
        let verdict = self.read(|facts| Facts { poll: ballots.as_ref(), ..facts }.verdict());
        let (tree, before) = (&self.rule.tree, self.node.shown);
        let stands = self.show(verdict);
        let shared = tree.header(self.node.shown).fork_point(tree.header(before));
        self.tend_notes(stands.then(|| shared.map_or(0, Chain::height)));
        let mut kept = self.rule.notes.borrow_mut();
        for (it, notes) in self.node.providers.iter_mut().zip(self.notes) {
            if kept[it.notes as usize] != notes {
                it.notes = kept.insert_full(notes).0 as u32;
            }
        }
        self.node
    }

    fn place_tips(&mut self) {
        let headers = self.node.headers;
        for (it, notes) in self.node.providers.iter_mut().zip(&mut self.notes) {
            if let Some(tip) = it.signed.filter(|tip| headers & bit(*tip) != 0) {
                it.placed = Some(tip);
                notes.take_back(self.rule.tree.header(tip));
            }
        }
    }

    fn note_unproven(&mut self, provider: usize) {
        let (tree, has) = (&self.rule.tree, |fault| self.rule.has(fault));
        let proved = |facts: Facts| facts.proved(provider as ProviderId).map(|(_, lacks)| lacks);
        let proved = self.notes[provider].unproven.and_then(|_| self.read(proved));
        let (it, notes) = (&mut self.node.providers[provider], &mut self.notes[provider]);
        if let Some(lacks) = proved {
            notes.unproven = None;
            if !has(Fault::LateHeaderNotesNothing) {
                notes.add_lacks(lacks, &self.branches[0]);
            }
            it.claimed.take_if(|_| notes.is_empty());
        }
        let Some(tip) = it.signed.filter(|_| it.signed != it.placed) else { return };
        if it.has_spoken && it.is_heard && !has(Fault::UnprovenTipIsSilence) {
            notes.add_unproven(tree.id(tip), &self.branches[0]);
            // A liar that withholds its header gives way as one does that waives.
            notes.unproven.take_if(|_| it.waives);
        }
        if it.claimed.is_some() || !notes.is_empty() {
            it.claimed = it.claimed.max(Some(tree.id(tip).height));
        }
    }

    fn note_lacks(&mut self, provider: usize) {
        let it = &mut self.node.providers[provider];
        let has_spoken =
            it.signed == it.placed && std::mem::take(&mut it.has_spoken) && it.is_heard;
        if let Some(tip) = it.placed.filter(|_| has_spoken) {
            self.notes[provider].prove(self.rule.tree.id(tip));
            it.claimed = None;
        }
        self.note_unproven(provider);
        if !has_spoken {
            return;
        }
        if self.node.providers[provider].waives {
            return self.notes[provider].erase_lacks(|_| true);
        }
        let mut lacks = self.read(|facts| facts.lacks(provider as ProviderId));
        if self.rule.has(Fault::OnlyFirstLackIsNoted) {
            lacks.truncate(1);
        }
        self.notes[provider].add_lacks(lacks, &self.branches[0]);
    }

    fn ballots(&self, Close { answered, spoke }: Close) -> Ballots {
        let answers = answered.iter().filter_map(|provider| {
            let it = self.node.providers[usize::from(provider)];
            let tip = it.signed.filter(|tip| self.node.headers & bit(*tip) != 0)?;
            Some(Answer { provider, tip: self.rule.tree.header(tip).clone(), is_late: false })
        });
        let mut answers = Vec::from_iter(answers);
        if self.rule.has(Fault::TiePasses) {
            answers.extend(answers.last().cloned());
        }
        Ballots { answers, spoke }
    }

    fn row<'a>(&'a self, it: &Provider, notes: &'a Notes) -> Row<'a> {
        let (tree, has) = (&self.rule.tree, |fault| self.rule.has(fault));
        let known = it.placed.filter(|tip| self.node.headers & bit(*tip) != 0);
        // A dissent needs no header, so it can take back blocks of an earlier tip.
        let backs = known.map(|it| tree.header(it)).and_then(|tip| match notes.first_on(tip, 0) {
            Some(noted) => tip.ancestor(noted.height - 1),
            None => Some(tip),
        });
        let work = it.placed.map(|tip| narrow(tree.header(tip).work()));
        // A truthful provider's claim is newer than every block, and a liar's is older.
        let is_late = it.kind != Kind::Liar || has(Fault::ClaimHasNoDate);
        let since = if is_late { u64::MAX } else { tree.header(ROOT).header().time.into() };
        let claim = it.claimed.map(|height| Claimed::new(height, since));
        Row {
            backs,
            claim: claim.filter(|_| !has(Fault::UnprovenTipNeverExpires)),
            work: if has(Fault::NoLead) { Some(0) } else { work },
            is_unplaced: it.signed != it.placed && !has(Fault::UnplacedTipIsOutworked),
            notes,
            is_heard: it.is_heard || has(Fault::LostBackersCount) && it.kind == Kind::Liar,
            is_barred: it.is_barred && !has(Fault::NoBar),
            waives: it.is_heard && it.waives,
            discounts_rejected: has(Fault::NoBrake),
            ..Row::BLANK
        }
    }

    fn read<T>(&self, read: impl FnOnce(Facts) -> T) -> T {
        let (Rule { tree, .. }, node) = (self.rule, &self.node);
        let rows = node.providers().iter().zip(&self.notes);
        let mut rows = Vec::from_iter(rows.map(|(it, notes)| self.row(it, notes)));
        if self.rule.has(Fault::HalfCertifies) {
            rows.extend(rows.last().map(|row| Row { is_heard: false, ..*row }));
        }
        let lead = if self.rule.has(Fault::NobodyIsOutworked) { u32::MAX } else { EXPIRY.lead };
        read(Facts {
            branches: &self.branches,
            rows: &rows,
            approved: rows.len(),
            shown: tree.header(node.shown),
            won: node.won.map(|it| tree.header(it)),
            poll: None,
            expiry: Expiry { lead, ..EXPIRY },
        })
    }

    /// The ledger is taken to follow at once. Returns whether the shown block is the chosen one or under it, and near.
    fn show(&mut self, verdict: Verdict) -> bool {
        let (rule, tree) = (self.rule, &self.rule.tree);
        let find = |block: &Option<Chain>| block.as_ref().map(|it| tree.find(it.hash()));
        let knows_tip = self.node.knows_tip;
        let mut chosen = find(&verdict.chosen).filter(|_| knows_tip);
        self.node.won = find(&verdict.won).filter(|_| knows_tip);
        self.node.wants_poll = knows_tip && verdict.to_poll.is_some();
        if rule.has(Fault::BrakeMayUnsync) {
            let dissents = self.notes.iter().flat_map(Notes::dissents);
            let dissents = dissents.fold(0, |set, it| set | bit(tree.find(it.hash)));
            chosen = chosen.filter(|it| tree.chain(*it) & dissents == 0);
        }
        let Some(chosen) = chosen else {
            (self.node.synced, self.node.certified) = (None, None);
            return false;
        };
        // Providers that fall back don't take away a block that passes.
        let is_above = tree.includes(self.node.shown, chosen) && self.node.shown != chosen;
        let passes = !is_above || verdict.shown == Fate::Passes;
        if !is_above || !passes && (verdict.is_near || verdict.shown == Fate::Withdrawn) {
            self.node.shown = chosen;
        }
        let shown = tree.header(self.node.shown);
        let (is_near, certified) =
            self.read(|facts| (facts.is_near(shown), facts.certified(shown)));
        let is_synced =
            (passes || verdict.is_near) && is_near || rule.has(Fault::IgnoresHeavierHeaders);
        self.node.synced = is_synced.then_some(self.node.shown);
        let mut ancestors = each(tree.chain(self.node.shown));
        self.node.certified = certified.and_then(|height| ancestors.nth(height as usize));
        verdict.is_near && tree.includes(chosen, self.node.shown)
    }

    fn tend_notes(&mut self, earlier: Option<u32>) {
        let noted = (0..).zip(&self.notes).filter(|(_, notes)| !notes.is_empty());
        let changes = self.read(|facts| {
            let facts = Facts { won: None, ..facts };
            let settled =
                |provider| earlier.map(|it| facts.settled(provider, it)).unwrap_or_default();
            Vec::from_iter(noted.map(|(id, _)| (id, facts.sides(id), settled(id))))
        });
        for (provider, sides, settled) in changes {
            let notes = &mut self.notes[usize::from(provider)];
            sides.into_iter().for_each(|(lacked, side)| notes.keep_side(lacked, side));
            notes.erase(|block| settled.contains(&block));
        }
    }
}
