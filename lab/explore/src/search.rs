//! Breadth-first search of every reachable state, so a counter-example is a shortest one.

use std::hash::Hash;

use indexmap::IndexMap;

use crate::Claim;

pub trait Model {
    type State: Copy + Eq + Hash;
    fn first(&self) -> Self::State;
    fn next(&self, state: &Self::State, give: &mut dyn FnMut(Self::State));
    fn broken(&self, state: &Self::State) -> Option<Claim>;
    fn describe(&self, state: &Self::State) -> String;
}

pub struct Finding {
    pub states: usize,
    /// If it ran out of states, the steps from the start within which it has checked all.
    pub cut_at: Option<usize>,
    /// The first claim that was broken, and the states that led there.
    pub broken: Option<(Claim, Vec<String>)>,
}

pub fn search<M: Model>(model: &M, most_states: usize) -> Finding {
    // Each state, with the place of the one from which it was first reached.
    let mut seen = IndexMap::from([(model.first(), 0u32)]);
    let mut at = 0;
    while let Some((&state, _)) = seen.get_index(at) {
        let back = |place: &usize| (*place != 0).then(|| seen[*place] as usize);
        if at == most_states {
            let steps = std::iter::successors(Some(at), back).count() - 1;
            return Finding { states: at, cut_at: Some(steps.saturating_sub(1)), broken: None };
        }
        if let Some(claim) = model.broken(&state) {
            let states = std::iter::successors(Some(at), back).filter_map(|it| seen.get_index(it));
            let mut path = Vec::from_iter(states.map(|(state, _)| model.describe(state)));
            path.reverse();
            return Finding { states: at + 1, cut_at: None, broken: Some((claim, path)) };
        }
        model.next(&state, &mut |next| {
            seen.entry(next).or_insert(at as u32);
        });
        at += 1;
    }
    Finding { states: at, cut_at: None, broken: None }
}
