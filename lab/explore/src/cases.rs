//! The searches, in two sizes.

use std::cell::Cell;
use std::fmt;

use rayon::prelude::*;
use serde::Serialize;

use crate::Claim::{self, *};
use crate::Fault::{self, *};
use crate::node::{Kind, Rule};
use crate::poll::Poll;
use crate::search::{Finding, search};
use crate::tree::{Shape, Tree};
use crate::world::Extra::{self, *};
use crate::world::World;

const fn shape(
    name: &'static str,
    branches: &'static [(char, &'static str, u8)],
    tips: &'static [&'static str],
) -> Shape {
    Shape { name, branches, tips }
}

const POLL: Shape = shape("poll", &[('x', "a1", 3)], &["a1", "x4"]);
const WITHHELD: Shape =
    shape("withheld", &[('a', "a1", 1), ('x', "a2", 3)], &["a1", "a2", "x3", "x5"]);
const TIE: Shape =
    shape("tie", &[('a', "a1", 1), ('v', "a1", 1), ('x', "a2", 3)], &["a1", "a2", "v2", "x5"]);
const RACE: Shape = shape("race", &[('a', "a1", 4), ('v', "a1", 1)], &["a2", "v2", "a4", "a5"]);
const FORK: Shape = shape("fork", &[('a', "a1", 4), ('x', "a1", 3)], &["a1", "a5", "x4"]);
const LONG: Shape = shape("long", &[('a', "a1", 3), ('x', "a1", 8)], &["a2", "a4", "x9"]);
const DEEP: Shape = shape("deep", &[('a', "a1", 4), ('x', "a1", 8)], &["a2", "a5", "x9"]);
const SPLIT: Shape = shape("split", &[('a', "a1", 1), ('x', "a1", 4)], &["a2", "x5"]);
const MADE_UP: Shape = shape("made-up", &[('a', "a1", 7), ('m', "a1", 1)], &["a2", "a8", "m2"]);
const TRAIL: Shape = shape("trail", &[('a', "a1", 6)], &["a1", "a3", "a4", "a5", "a7"]);
const DEAD: Shape = shape("dead", &[('a', "a1", 8), ('v', "a1", 3)], &["v2", "v4", "a9"]);

#[derive(Clone, Copy, Debug)]
pub struct Case {
    /// A letter for each provider: `H` is honest, `F` frozen, `D` dead and `L` a liar.
    roster: &'static str,
    shape: Shape,
    extras: &'static [Extra],
    pub fault: Option<Fault>,
    /// The claim that the search must find broken.
    pub breaks: Option<Claim>,
}

const fn holds(roster: &'static str, shape: Shape, extras: &'static [Extra]) -> Case {
    Case { roster, shape, extras, fault: None, breaks: None }
}

impl Case {
    const fn finds(self, fault: Fault, claim: Claim) -> Self {
        Self { fault: Some(fault), breaks: Some(claim), ..self }
    }

    fn search(&self, most_states: usize) -> Outcome {
        let kind = |letter| match letter {
            'H' => Kind::Honest,
            'F' => Kind::Frozen,
            'D' => Kind::Dead,
            _ => Kind::Liar,
        };
        let kinds = self.roster.chars().map(kind).collect();
        let rule = Rule::new(Tree::new(self.shape), self.fault);
        let (Finding { states, cut_at, broken }, shown_invalid, owed_sync) =
            if self.shape.name == POLL.name {
                (search(&Poll { rule, kinds }, most_states), 0, 0)
            } else {
                let (shown_invalid, owed_sync) = (Cell::new(0), Cell::new(0));
                let world = World { rule, kinds, extras: self.extras, shown_invalid, owed_sync };
                (search(&world, most_states), world.shown_invalid.get(), world.owed_sync.get())
            };
        let (broken, path) = broken.unzip();
        let (name, as_expected, path) =
            (self.to_string(), broken == self.breaks, path.unwrap_or_default());
        Outcome { name, as_expected, states, cut_at, shown_invalid, owed_sync, broken, path }
    }
}

impl fmt::Display for Case {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{} {}", self.roster, self.shape.name)?;
        self.extras.iter().try_for_each(|extra| write!(f, " {extra:?}"))?;
        self.fault.map_or(Ok(()), |fault| write!(f, " with {fault:?}"))
    }
}

/// The tests run these.
pub const QUICK: &[Case] = &[
    holds("HHL", POLL, &[]),
    holds("H", RACE, &[Dissents]),
    holds("HH", RACE, &[Dissents]),
    holds("HL", WITHHELD, &[]),
    holds("HHL", WITHHELD, &[]),
    holds("HL", LONG, &[Restarts]),
    holds("HL", FORK, &[Dissents, Bars]),
    holds("HF", DEAD, &[]),
    holds("HL", SPLIT, &[Gaps]),
    holds("HL", MADE_UP, &[]),
    holds("HHLL", POLL, &[]).finds(SharedNonce, PollsOutlastSplits),
    holds("HHLL", POLL, &[]).finds(RepeatsCount, PollsOutlastSplits),
    holds("HHL", POLL, &[]).finds(OldSocket, PollsOutlastSplits),
    holds("HHL", POLL, &[]).finds(AnswersExpire, PollsOutlastSplits),
    holds("HL", WITHHELD, &[]).finds(HalfCertifies, CertifiedIsValid),
    holds("HHL", WITHHELD, &[]).finds(TiePasses, InvalidNeedsMoreBackers),
    holds("HHLL", WITHHELD, &[]).finds(LostBackersCount, SyncedIsNear),
    holds("HHLL", WITHHELD, &[]).finds(NoLead, InvalidNeedsMoreBackers),
    holds("HL", WITHHELD, &[]).finds(NotesAreNotSaved, InvalidNeedsMoreBackers),
    holds("HHL", TIE, &[]).finds(OnlyFirstLackIsNoted, InvalidNeedsMoreBackers),
    holds("HL", WITHHELD, &[Dissents, Gaps]).finds(DissentNeedsHeaders, InvalidNeedsMoreBackers),
    holds("HL", DEEP, &[Gaps]).finds(UnplacedTipIsOutworked, InvalidNeedsMoreBackers),
    holds("HL", SPLIT, &[Gaps]).finds(UnprovenTipIsSilence, InvalidNeedsMoreBackers),
    holds("HL", SPLIT, &[Gaps]).finds(LateHeaderNotesNothing, InvalidNeedsMoreBackers),
    holds("HL", MADE_UP, &[]).finds(UnprovenTipNeverExpires, OneProviderSyncs),
    holds("HL", MADE_UP, &[]).finds(ClaimHasNoDate, OneProviderSyncs),
    holds("FL", WITHHELD, &[]).finds(FrozenProvidersWaive, InvalidNeedsMoreBackers),
    holds("HHL", WITHHELD, &[]).finds(IgnoresHeavierHeaders, SyncedIsNear),
    holds("HLL", WITHHELD, &[Dissents]).finds(NoBrake, BrakeHolds),
    holds("HHF", RACE, &[Dissents]).finds(BrakeMayUnsync, MajoritySyncs),
    holds("HL", TRAIL, &[Bars]).finds(NoBar, OneProviderSyncs),
    holds("HF", DEAD, &[]).finds(NobodyIsOutworked, OneProviderSyncs),
];

pub const FULL: &[Case] = &[
    holds("HHLL", POLL, &[]),
    holds("HHHLL", POLL, &[]),
    holds("HL", WITHHELD, &[Dissents]),
    holds("HL", WITHHELD, &[Gaps]),
    holds("HL", WITHHELD, &[Dissents, Restarts]),
    holds("HLL", WITHHELD, &[]),
    holds("HHL", WITHHELD, &[Dissents]),
    holds("FFL", WITHHELD, &[Dissents]),
    holds("HHLL", WITHHELD, &[]),
    holds("HHL", TIE, &[]),
    holds("HHF", RACE, &[Dissents]),
    holds("HHHH", RACE, &[]),
    holds("HHDL", RACE, &[]),
    holds("HHL", FORK, &[Dissents, Bars]),
    holds("HHHLL", FORK, &[]),
    holds("HL", LONG, &[Gaps, Restarts]),
    holds("HL", DEEP, &[Gaps, Restarts]),
    holds("HHL", SPLIT, &[Gaps, Restarts]),
    holds("HL", MADE_UP, &[Dissents]),
    holds("HL", MADE_UP, &[Gaps, Restarts]),
    holds("HLL", MADE_UP, &[Bars]),
    holds("HHL", LONG, &[Restarts]),
    holds("HL", TRAIL, &[Bars]),
    holds("HL", TRAIL, &[Dissents, Bars]),
    holds("HFL", DEAD, &[]),
];

#[derive(Clone, Debug, Serialize)]
pub struct Outcome {
    pub name: String,
    /// Every claim has held, or the planted fault has broken the one that it should.
    pub as_expected: bool,
    pub states: usize,
    /// It has stopped at its limit of states, and has checked only those within so many steps of the start.
    pub cut_at: Option<usize>,
    /// The states in which the node confirmed an invalid block within the claims' limits.
    pub shown_invalid: usize,
    /// The states in which it had to be synced.
    pub owed_sync: usize,
    pub broken: Option<Claim>,
    /// The shortest way to that, one state a line.
    pub path: Vec<String>,
}

impl fmt::Display for Outcome {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Self { name, states, shown_invalid, owed_sync, .. } = self;
        write!(f, "{} {name}: ", if self.as_expected { "ok    " } else { "FAILED" })?;
        match self.broken {
            None => write!(
                f,
                "holds in {states} states ({shown_invalid} on an invalid block, {owed_sync} owed a sync)"
            )?,
            Some(claim) => write!(f, "breaks {claim:?} in {} steps", self.path.len() - 1)?,
        }
        if let Some(steps) = self.cut_at {
            write!(f, ", but was cut off after every path of {steps} steps")?;
        }
        let mut path = self.path.iter().filter(|_| !self.as_expected);
        path.try_for_each(|state| write!(f, "\n    {state}"))
    }
}

/// Searches the cases side by side, and tells of each as it ends.
pub fn run(cases: &[Case], most_states: usize, tell: impl Fn(&Outcome) + Sync) -> Vec<Outcome> {
    let outcomes = cases.par_iter().with_max_len(1).map(|case| case.search(most_states));
    outcomes.inspect(|outcome| tell(outcome)).collect()
}
