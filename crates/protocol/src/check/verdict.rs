//! Which block the providers' word supports. [`Facts::verdict`] is a pure function, so a search can drive it.
//!
//! A block that most of the roster back is certified. Any other passes only if its parent has passed, its yeses
//! outnumber its noes, and its branch leads the tip of every no by 3. `docs/spec/cross-check.md` has the rule.

use kestrel_chain::{BlockId, Chain};
use kestrel_poll::ProviderSet;

pub use super::claimed::Claimed;
use super::notes::Notes;
use super::side::{Side, lead_from, lead_over, narrow};
use crate::limits::{DEAD_BRANCH_BLOCKS, DEAD_BRANCH_RATIO, HEADERS_BEHIND, MAX_LAG, NOTED_LACKS};
use crate::sync::tree::outruns;
use crate::{Dissent, Ground, ProviderId};

/// What a node knows of one provider.
#[derive(Clone, Copy)]
pub struct Row<'a> {
    /// It backs this block and its ancestors.
    pub backs: Option<&'a Chain>,
    /// The work of its last tip that the node has checked, in this run or an earlier one.
    pub work: Option<u128>,
    /// It has since named a tip that the node can't place, so its side is unknown.
    pub is_unplaced: bool,
    /// It has named such a tip since it was last heard at a known one.
    pub claim: Option<Claimed>,
    /// The work that `backs` shares with the heaviest branch, if they part below the headers in memory.
    pub deep_fork: Option<u128>,
    pub notes: &'a Notes,
    pub is_heard: bool,
    pub is_blamed: bool,
    pub is_barred: bool,
    /// Its last statement gives up its noes, other than its dissents.
    pub waives: bool,
    /// False dissents have cost it the brake, on each of the two grounds.
    pub discounts_lacking: bool,
    pub discounts_rejected: bool,
}

impl Row<'_> {
    /// A provider of which nothing is known.
    pub const BLANK: Self = Self {
        backs: None,
        work: None,
        is_unplaced: false,
        claim: None,
        deep_fork: None,
        notes: Notes::NONE,
        is_heard: false,
        is_blamed: false,
        is_barred: false,
        waives: false,
        discounts_lacking: false,
        discounts_rejected: false,
    };

    fn has_brake(&self, dissent: Dissent) -> bool {
        let is_discounted = match dissent.ground {
            Ground::Lacking => self.discounts_lacking,
            Ground::Rejected => self.discounts_rejected,
        };
        !(self.is_blamed || self.is_barred || is_discounted)
    }

    fn backed_height(&self, branch: &Chain) -> Option<u32> {
        branch.fork_point(self.backs?).map(Chain::height)
    }

    fn is_led_by(&self, branch: &Chain, stand_in: Option<&Chain>) -> bool {
        let is_known = self.work.is_some() && !self.is_unplaced;
        let stand_in = stand_in.filter(|_| !is_known).map(|it| narrow(it.work()));
        // Without a saved tip, its saved side is the most that it can have reached.
        let sides = self.notes.sides().filter(|(lacked, _)| branch.contains(*lacked));
        let work = self.work.or_else(|| sides.map(|(_, side)| side.work).max());
        work.max(stand_in).is_none_or(|work| lead_over(branch, work, MAX_LAG + 1) > MAX_LAG)
    }
}

/// The answer to a poll's first sending.
#[derive(Clone, Debug)]
pub struct Answer {
    pub provider: ProviderId,
    pub tip: Chain,
    /// Its dial connected late, so it may have been in reach at another instant than the others.
    pub is_late: bool,
}

/// What one poll has brought.
#[derive(Clone, Debug, Default)]
pub struct Ballots {
    pub answers: Vec<Answer>,
    /// The providers whose statements have come during the poll, by any route.
    pub spoke: ProviderSet,
}

/// When a no stops counting. A search scales these down.
#[derive(Clone, Copy, Debug)]
pub struct Expiry {
    /// The blocks by which the side of a provider that is not barred must trail.
    pub lead: u32,
    /// A side is dead if the branch has gained over this many times its work.
    pub ratio: u128,
}

impl Expiry {
    pub const RULE: Self = Self { lead: DEAD_BRANCH_BLOCKS + MAX_LAG, ratio: DEAD_BRANCH_RATIO };
}

/// All that a verdict rests on.
#[derive(Clone, Copy)]
pub struct Facts<'a> {
    /// The tips of the checked headers, heaviest first. There is at least one.
    pub branches: &'a [Chain],
    /// One for each provider of the roster, in its order.
    pub rows: &'a [Row<'a>],
    /// As [`Rules::approved`](crate::Rules::approved).
    pub approved: usize,
    /// The block that the node shows, or last verified.
    pub shown: &'a Chain,
    /// [`Verdict::won`] of the verdict before, unless a tip round has opened since.
    pub won: Option<&'a Chain>,
    /// The poll that closes at this instant.
    pub poll: Option<&'a Ballots>,
    pub expiry: Expiry,
}

/// What has become of the shown block.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Fate {
    Passes,
    /// It no longer passes, and nobody has a note on it, as when its backers have left for a heavier branch.
    Left,
    Withdrawn,
}

#[derive(Clone, Debug)]
pub struct Verdict {
    /// The heaviest block that has won its vote, whether or not its branch leads yet. A poll takes time, so one that
    /// waited for the lead would let a provider that trails by 2 make the node unsynced at every block.
    pub won: Option<Chain>,
    /// The heaviest passing block that a heard provider backs, after the brake. A node is synced only on this block,
    /// and only if it is near.
    pub chosen: Option<Chain>,
    pub is_near: bool,
    /// The chosen block is not near, and the dissenters from a heavier branch are as many as its backers.
    pub is_conflict: bool,
    pub shown: Fate,
    /// A heavier block, whose heard backers outnumber the notes.
    pub to_poll: Option<Chain>,
    /// The blocks that noes keep the ledger off.
    pub holds: Vec<Hold>,
    /// The noes with dead sides that keep the node from the heaviest branch, or would if they did not expire.
    pub obstructions: Vec<Obstruction>,
}

#[derive(Clone, Copy, Debug)]
pub struct Hold {
    pub provider: ProviderId,
    pub block: BlockId,
    /// It holds only because its signer is not known for false dissents.
    pub is_brake: bool,
}

#[derive(Clone, Copy, Debug)]
pub struct Obstruction {
    pub provider: ProviderId,
    /// The first block of the heaviest branch that it opposes.
    pub block: BlockId,
    pub side: Side,
}

/// Whose word is counted for and against a block.
#[derive(Clone, Copy)]
enum Count<'a> {
    /// The heard backers, against every provider that a poll could make a no. A block that wins needs no poll.
    Outright,
    /// The heard backers, against the notes and the other heard providers.
    Standing,
    /// The answers to the first sending, against the notes and all who have spoken.
    Polled(&'a Ballots),
    /// The heard backers, against the notes alone.
    Hoped,
    /// The same, with no expiry but a bar's.
    Unexpired,
}

/// One provider's position on one branch.
struct Stance<'a> {
    row: &'a Row<'a>,
    backed: Option<u32>,
    /// Its side, if that is dead and trails by 3 or more.
    dead: Option<Side>,
    has_expired: bool,
}

/// The providers' positions on one branch.
struct Tally<'a> {
    branch: &'a Chain,
    stances: Vec<Stance<'a>>,
    certified: u32,
    /// The blocks up to this height had won before.
    carried: Option<u32>,
    poll: Option<&'a Ballots>,
}

impl Tally<'_> {
    fn yeses(&self, block: &Chain, count: Count) -> usize {
        let backs = |it: &Stance| it.backed >= Some(block.height()) && !it.row.is_blamed;
        let Count::Polled(poll) = count else {
            return self.stances.iter().filter(|it| backs(it) && it.row.is_heard).count();
        };
        let yeses = poll.answers.iter().filter(|answer| {
            answer.tip.contains(block.id()) && backs(&self.stances[usize::from(answer.provider)])
        });
        let together = yeses.clone().filter(|answer| !answer.is_late).count();
        together.max(yeses.take(1).count())
    }

    fn noes(&self, block: &Chain, count: Count) -> impl Iterator<Item = &Row<'_>> {
        let others = (0..).zip(&self.stances).filter(|(_, it)| it.backed < Some(block.height()));
        let noes = others.filter(move |&(provider, &Stance { row, has_expired, .. })| {
            let opposes =
                |is_present: bool| is_present && !row.waives || row.notes.oppose(block.id());
            match count {
                Count::Outright => !row.is_heard || opposes(true) && !has_expired,
                Count::Standing => opposes(row.is_heard) && !has_expired,
                Count::Polled(poll) => opposes(poll.spoke.contains(provider)) && !has_expired,
                Count::Hoped => opposes(false) && !has_expired,
                Count::Unexpired => opposes(false) && !(has_expired && row.is_barred),
            }
        });
        noes.map(|(_, stance)| stance.row)
    }

    fn wins(&self, block: &Chain, count: Count) -> bool {
        self.yeses(block, count) > self.noes(block, count).count()
    }

    fn passes(&self, block: &Chain, count: Count) -> bool {
        self.wins(block, count)
            && self.noes(block, count).all(|row| row.is_led_by(self.branch, block.parent()))
    }

    /// The counts by which a block may win now.
    fn counts(&self, block: &Chain) -> impl Iterator<Item = Count<'_>> {
        let standing = (Some(block.height()) <= self.carried).then_some(Count::Standing);
        standing.into_iter().chain(self.poll.map(Count::Polled)).chain([Count::Outright])
    }

    /// The height up to which every block above `from` meets the test.
    fn reach(&self, from: u32, test: impl Fn(&Chain) -> bool) -> u32 {
        let top = self.branch.height();
        // An outage can leave thousands of blocks uncertified. A block can fail after its parent only at these heights.
        let answered = self.poll.iter().flat_map(|poll| &poll.answers);
        let answered = answered.filter_map(|it| self.branch.fork_point(&it.tip)).map(Chain::height);
        let ends = self.stances.iter().filter_map(|it| it.backed).chain(answered);
        let ends = ends.chain(self.carried).chain([from, top.saturating_sub(MAX_LAG)]);
        let noted = self.stances.iter().flat_map(|it| it.row.notes.blocks()).map(|it| it.height);
        let steps = ends.map(|end| end + 1).chain(noted);
        let mut steps = Vec::from_iter(steps.filter(|height| (from + 1..=top).contains(height)));
        steps.sort_unstable();
        steps.dedup();
        let fails = |height: &u32| !self.branch.ancestor(*height).is_some_and(&test);
        steps.into_iter().find(fails).map_or(top, |height| height - 1)
    }

    /// The highest block up to this height that a heard provider backs.
    fn heard_up_to(&self, height: u32) -> Option<Chain> {
        let heard = self.stances.iter().filter(|it| it.row.is_heard && !it.row.is_blamed);
        self.branch.ancestor(heard.filter_map(|it| it.backed).max()?.min(height)).cloned()
    }

    /// The dissents from this branch that have not expired.
    fn dissents(&self) -> impl Iterator<Item = (ProviderId, Dissent)> {
        let counted = (0..).zip(&self.stances).filter(|(_, it)| !it.has_expired);
        let dissents = counted.flat_map(|(id, it)| it.row.notes.dissents().map(move |it| (id, it)));
        dissents.filter(|(_, dissent)| self.branch.contains(dissent.block()))
    }

    /// The dissenters from blocks up to this height.
    fn dissenters(&self, height: u32) -> ProviderSet {
        self.dissents()
            .filter(|(_, it)| it.height <= height)
            .map(|(provider, _)| provider)
            .collect()
    }

    /// Whether these providers are at least as many as those that are heard to back the height `backed`. In a long
    /// catch-up, a backer's headers have yet to come.
    fn is_outnumbered(&self, against: ProviderSet, backed: u32) -> bool {
        let backers =
            (0..).zip(&self.stances).filter(|(provider, Stance { row, backed: own, .. })| {
                let backs = *own >= Some(backed) || row.is_unplaced;
                backs && row.is_heard && !row.is_blamed && !against.contains(*provider)
            });
        !against.is_empty() && against.len() >= backers.count()
    }
}

impl<'a> Facts<'a> {
    pub fn verdict(&self) -> Verdict {
        let tallies = Vec::from_iter(self.branches.iter().map(|branch| {
            let tally = self.tally(branch);
            let passes = |block: &Chain| tally.counts(block).any(|it| tally.passes(block, it));
            let passing = tally.reach(tally.certified, passes);
            (tally, passing)
        }));
        let rank = |block: &Chain| (block.work(), block.contains(self.shown.id()));
        let (mut passed, mut won, mut hoped) = (Vec::new(), Vec::new(), Vec::new());
        for (tally, passing) in &tallies {
            let wins = |block: &Chain| tally.counts(block).any(|it| tally.wins(block, it));
            let winning = tally.reach(*passing, wins);
            let hoping = tally.reach(winning, |block| tally.wins(block, Count::Hoped));
            passed.extend(tally.heard_up_to(*passing));
            won.extend(tally.heard_up_to(winning));
            hoped.extend(tally.branch.ancestor(hoping).filter(|_| hoping > winning).cloned());
        }
        let [passed, won, hoped] = [passed, won, hoped].map(|it| it.into_iter().max_by_key(rank));
        let to_poll = hoped.filter(|block| won.as_ref().is_none_or(|it| it.work() < block.work()));
        let chosen = passed.as_ref().map(|block| self.brake(block).clone());
        let is_conflict = chosen.as_ref().is_some_and(|chosen| {
            tallies.iter().any(|(tally, _)| {
                let fork = tally.branch.fork_point(chosen).map_or(0, Chain::height);
                outruns(tally.branch, chosen)
                    && tally.is_outnumbered(tally.dissenters(u32::MAX), fork + 1)
            })
        });
        Verdict {
            is_near: chosen.as_ref().is_some_and(|block| self.is_near(block)),
            is_conflict,
            shown: self.fate(&tallies),
            to_poll,
            holds: tallies.iter().flat_map(|(it, _)| self.holds(it, chosen.as_ref())).collect(),
            obstructions: self.obstructions(&tallies[0].0),
            won,
            chosen,
        }
    }

    /// Whether a block is within 2 of every heavier header.
    pub fn is_near(&self, block: &Chain) -> bool {
        !self.branches.iter().any(|branch| outruns(branch, block))
    }

    /// The height of the highest block of `chain` that most of the roster back, leaving out the blamed.
    pub fn certified(&self, chain: &Chain) -> Option<u32> {
        self.most_back(self.rows.iter().map(|row| row.backed_height(chain)))
    }

    /// The blocks to note against a provider that is heard at its tip, or that was heard in a poll which closes.
    pub fn lacks(&self, provider: ProviderId) -> Vec<BlockId> {
        self.lacks_among(provider, self.branches)
    }

    /// The same, on these branches alone.
    pub(super) fn lacks_among(&self, provider: ProviderId, branches: &[Chain]) -> Vec<BlockId> {
        let row = &self.rows[usize::from(provider)];
        let heavier = branches.iter().filter(|it| Some(narrow(it.work())) > row.work);
        heavier.flat_map(|it| self.uncertified(it, row.backed_height(it))).collect()
    }

    /// The tip of a provider's [unproven](super::notes::Unproven) note once its header is known, and the lacks that
    /// take that note's place. After a restart it waits for the headers that the node had, or for as much work.
    pub fn proved(&self, provider: ProviderId) -> Option<(&'a Chain, Vec<BlockId>)> {
        let note = self.rows[usize::from(provider)].notes.unproven?;
        let tip =
            self.branches.iter().find(|it| it.contains(note.tip))?.ancestor(note.tip.height)?;
        if narrow(tip.work()) >= note.known_work {
            return Some((tip, Vec::new()));
        }
        let was_known = |block: &&Chain| narrow(block.work()) <= note.known_work;
        let known = self.branches.iter().filter_map(|it| it.iter().find(was_known));
        let heavier = known.filter(|it| it.work() > tip.work());
        let lacks =
            heavier.flat_map(|it| self.uncertified(it, it.fork_point(tip).map(Chain::height)));
        (narrow(self.branches[0].work()) >= note.known_work).then(|| (tip, lacks.collect()))
    }

    /// The lowest uncertified blocks of `branch` above this height, and the lowest of those that are not shown.
    pub(super) fn uncertified(&self, branch: &Chain, above: Option<u32>) -> Vec<BlockId> {
        let floor = self.certified(branch).max(above).unwrap_or(branch.root_height());
        let shown = branch.fork_point(self.shown).map_or(floor, Chain::height).max(floor);
        let heights = (floor + 1..=shown).take(NOTED_LACKS).chain((shown + 1..).take(NOTED_LACKS));
        heights.map_while(|height| branch.ancestor(height)).map(Chain::id).collect()
    }

    /// The sides to keep with a provider's notes.
    pub fn sides(&self, provider: ProviderId) -> Vec<(BlockId, Side)> {
        let row = &self.rows[usize::from(provider)];
        let opposed = self.branches.iter().filter(|it| row.notes.first_on(it, 0).is_some());
        // A branch that it opposes may have yet to come, and a restart would lose where its own left the shown one.
        let has_left = row.backs.is_some_and(|it| !self.shown.contains(it.id()));
        let sides = opposed.chain(has_left.then_some(self.shown)).filter_map(|branch| {
            let (lacked, side) = self.side_in_memory(row, branch).filter(|_| !row.is_unplaced)?;
            // A side that is ahead becomes the ledger's chain, and need not be saved again at each block.
            Some((lacked, Side { work: side.work.min(narrow(branch.work())), ..side }))
        });
        sides.collect()
    }

    /// The notes of a provider to erase, while the shown block is confirmed and passes.
    ///
    /// A note goes if its block has just been shown in spite of it, above the height `earlier`, and its provider is
    /// silent. One that comes later stays, or noes that are in reach by turns would never add up. A lack also goes
    /// once its block is certified. Either needs a lead of 3.
    pub fn settled(&self, provider: ProviderId, earlier: u32) -> Vec<BlockId> {
        let (row, shown) = (&self.rows[usize::from(provider)], self.shown);
        let is_led = |block: &BlockId| {
            let parent = shown.ancestor(block.height).and_then(Chain::parent);
            let mut branches = self.branches.iter().filter(|it| it.contains(shown.id()));
            shown.contains(*block) && branches.next().is_some_and(|it| row.is_led_by(it, parent))
        };
        let certified = self.certified(shown);
        let outvoted = row.notes.blocks().filter(|it| !row.is_heard && it.height > earlier);
        let lacks = row.notes.lacks().filter(|it| Some(it.height) <= certified);
        let dissents = row.notes.dissents().map(Dissent::block).filter(|_| !row.is_heard);
        let forgotten = dissents.chain(row.notes.lacks());
        let forgotten =
            forgotten.filter(|it| it.height.saturating_add(HEADERS_BEHIND) < shown.height());
        outvoted.chain(lacks).filter(is_led).chain(forgotten).collect()
    }

    fn most_back(&self, heights: impl Iterator<Item = Option<u32>>) -> Option<u32> {
        let unblamed = heights.zip(self.rows).filter(|(_, row)| !row.is_blamed);
        let mut heights = Vec::from_iter(unblamed.filter_map(|(height, _)| height));
        heights.sort_unstable();
        heights.into_iter().nth_back(self.rows.len().max(self.approved) / 2)
    }

    fn tally(&self, branch: &'a Chain) -> Tally<'a> {
        let stances = Vec::from_iter(self.rows.iter().map(|row| self.stance(row, branch)));
        // A branch starts at a block of the ledger's own chain, far below its tip.
        let certified = self.most_back(stances.iter().map(|it| it.backed));
        let certified = certified.unwrap_or(branch.root_height());
        let carried = self.won.and_then(|it| branch.fork_point(it)).map(Chain::height);
        Tally { branch, stances, certified, carried, poll: self.poll }
    }

    fn stance(&self, row: &'a Row<'a>, branch: &Chain) -> Stance<'a> {
        let backed = row.backed_height(branch);
        let may_trail = backed < Some(branch.height().saturating_sub(MAX_LAG));
        let side = may_trail.then(|| self.side(row, branch)).flatten();
        let dead = side.filter(|side| side.is_dead(branch, self.expiry.ratio));
        let lead = dead.map_or(0, |side| lead_over(branch, side.work, self.expiry.lead));
        let dead = dead.filter(|_| lead > MAX_LAG);
        let has_expired = lead >= self.expiry.lead || dead.is_some() && row.is_barred;
        Stance { row, backed, dead, has_expired }
    }

    /// `None` if it is unknown.
    fn side(&self, row: &Row, branch: &Chain) -> Option<Side> {
        let deep = row.work.zip(row.deep_fork).filter(|_| *branch == self.branches[0]);
        let side = self.side_in_memory(row, branch).map(|(_, side)| side);
        let proved = side.or(deep.map(|(work, shared)| Side { work, shared }));
        if proved.is_some() && !row.is_unplaced {
            return proved;
        }
        // It is alive if any chain that it may have followed is. Otherwise it stands level with the branch.
        let level = branch.ancestor(row.claim?.level(branch, self.expiry.lead))?;
        let dissents = row.notes.dissents().filter(|it| branch.contains(it.block()));
        let lacked = dissents.map(|it| it.height).min().unwrap_or(level.height() + 1);
        let found = branch.ancestor(lacked).and_then(|it| Side::find(it, self.branches, None));
        let mut sides = proved.into_iter().chain(found);
        let works = sides.clone().map(|it| it.work).chain(row.work);
        let work = works.fold(narrow(level.work()), u128::max);
        let alive = sides.find(|it| !it.is_dead(branch, self.expiry.ratio));
        alive.or(Some(Side { work, shared: work }))
    }

    fn side_in_memory(&self, row: &Row, branch: &Chain) -> Option<(BlockId, Side)> {
        let mut kept = row.notes.sides().filter(|(lacked, _)| branch.contains(*lacked));
        let (lacked, kept) = match row.backed_height(branch) {
            Some(backed) => (backed + 1, kept.find(|(lacked, _)| lacked.height == backed + 1)),
            None => {
                let unsaved = || self.unsaved_side(row, branch);
                let (lacked, side) = kept.max_by_key(|(_, side)| side.work).or_else(unsaved)?;
                // It may have moved on while the node lacked the headers of this branch.
                let work = row.work.map_or(side.work, |work| work.max(side.work));
                (lacked.height, Some((lacked, Side { work, ..side })))
            }
        };
        let (lacked, tips) = (branch.ancestor(lacked)?, self.branches.iter().chain(row.backs));
        Some((lacked.id(), Side::find(lacked, tips, kept.map(|(_, side)| side))?))
    }

    /// The least side of a provider that was noted without the headers of `branch`, and whose proved tip a restart
    /// has lost since. It starts where the shown chain ends, or under the noted block if that is lower.
    fn unsaved_side(&self, row: &Row, branch: &Chain) -> Option<(BlockId, Side)> {
        row.work.filter(|_| row.backs.is_none())?;
        let noted = row.notes.first_on(branch, 0).map(|it| it.height);
        let unshown = branch.fork_point(self.shown).map(|it| it.height() + 1);
        let unshown = unshown.filter(|_| noted.is_some() || row.notes.unproven.is_some());
        let lacked = branch.ancestor(noted.into_iter().chain(unshown).min()?)?;
        Some((lacked.id(), Side::at(lacked.parent()?)))
    }

    /// The lowest near block under a dissent from `block` or an ancestor, or else `block` itself.
    fn brake<'b>(&self, block: &'b Chain) -> &'b Chain {
        let dissents = self.rows.iter().flat_map(|row| {
            row.notes.dissents().filter(|it| row.has_brake(*it) && block.contains(it.block()))
        });
        let below = dissents.filter_map(|it| block.ancestor(it.height)?.parent());
        below.filter(|it| self.is_near(it)).min_by_key(|it| it.height()).unwrap_or(block)
    }

    fn fate(&self, tallies: &[(Tally, u32)]) -> Fate {
        let shown = self.shown;
        let passing = tallies.iter().filter_map(|(tally, passing)| {
            Some(tally.branch.fork_point(shown)?.height().min(*passing))
        });
        let passing = passing.max().unwrap_or(0);
        if self.brake(shown) != shown {
            Fate::Withdrawn
        } else if passing == shown.height() {
            Fate::Passes
        } else if self.rows.iter().any(|row| row.notes.first_on(shown, passing).is_some()) {
            Fate::Withdrawn
        } else {
            Fate::Left
        }
    }

    /// A dissent from a block that is not chosen holds while the lead is short, or the backers are outnumbered.
    fn holds(&self, tally: &Tally, chosen: Option<&Chain>) -> Vec<Hold> {
        let is_open = |block| !chosen.is_some_and(|chosen| chosen.contains(block));
        let open = tally.dissents().filter(|(_, dissent)| is_open(dissent.block()));
        let holds = open.filter_map(|(provider, dissent)| {
            let (row, block) = (&self.rows[usize::from(provider)], dissent.block());
            let lead = lead_from(block, tally.branch, row.work.unwrap_or(0), MAX_LAG + 1);
            let is_outnumbered = tally.is_outnumbered(tally.dissenters(block.height), block.height);
            let is_brake = !is_outnumbered && lead <= MAX_LAG && row.has_brake(dissent);
            (is_brake || is_outnumbered).then_some(Hold { provider, block, is_brake })
        });
        holds.chain(self.tether(tally, chosen)).collect()
    }

    /// The headers in memory follow the ledger, so it must stay within their reach of a block that the notes stop.
    fn tether(&self, tally: &Tally, chosen: Option<&Chain>) -> Option<Hold> {
        let (branch, length) = (tally.branch, HEADERS_BEHIND / 2);
        let fork = chosen.and_then(|it| branch.fork_point(it)).map_or(0, Chain::height);
        let above = Some(fork.max(tally.certified)).filter(|it| it + length < branch.height())?;
        let counted = (0..).zip(&tally.stances).filter(|(_, it)| !it.has_expired);
        let firsts = counted
            .clone()
            .filter_map(|(id, it)| Some((it.row.notes.first_on(branch, above)?, id)));
        let stopped = firsts.filter(|(block, _)| {
            let against = counted.clone().filter(|(_, it)| it.row.notes.covers(*block));
            tally.is_outnumbered(against.map(|(provider, _)| provider).collect(), block.height)
        });
        let (block, provider) = stopped.min()?;
        Some(Hold {
            provider,
            block: branch.ancestor(block.height + length)?.id(),
            is_brake: false,
        })
    }

    fn obstructions(&self, tally: &Tally) -> Vec<Obstruction> {
        let Tally { branch, certified, .. } = *tally;
        let dead = (0..).zip(&tally.stances).filter(|(_, it)| !it.row.is_barred);
        let mut found = Vec::from_iter(dead.filter_map(|(provider, Stance { row, dead, .. })| {
            let side = (*dead)?;
            let unproven = || {
                let led = lead_over(branch, side.work, self.expiry.lead);
                let first = branch.ancestor((branch.height() + 1 - led).max(certified + 1));
                row.notes.unproven.and(first).map(Chain::id)
            };
            let block = row.notes.first_on(branch, certified).or_else(unproven)?;
            Some(Obstruction { provider, block, side })
        }));
        if !found.is_empty() {
            let reach = tally.reach(certified, |block| tally.passes(block, Count::Unexpired));
            found.retain(|_| reach + MAX_LAG < branch.height());
        }
        found
    }
}
