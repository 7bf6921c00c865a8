//! The sumcheck protocol for summands of degree at most 3 in each variable, highest variable first.

use p3_field::{Field, PrimeCharacteristicRing};
use rayon::prelude::*;

use crate::Element;
use crate::challenges::draw;
use crate::multilinear::fold;
use crate::transcript::Transcript;

/// Each round's polynomial, by its values at [`nodes`].
pub type Rounds = Vec<[Element; 4]>;

/// They are closed under addition, so all Lagrange denominators are equal.
pub fn nodes() -> [Element; 4] {
    [Element::ZERO, Element::ONE, Element::GENERATOR, Element::GENERATOR + Element::ONE]
}

pub struct Proved<const N: usize> {
    pub rounds: Rounds,
    pub point: Vec<Element>,
    /// Each table's value at the point.
    pub values: [Element; N],
}

/// Proves the sum of `summand` over the entries of the tables.
pub fn prove<const N: usize>(
    mut tables: [Vec<Element>; N],
    summand: impl Fn([Element; N]) -> Element + Sync,
    transcript: &mut Transcript,
) -> Proved<N> {
    let (mut rounds, mut point) = (Vec::new(), Vec::new());
    while let half @ 1.. = tables[0].len() / 2 {
        let at = |table: &[Element], i: usize, x| table[i] + x * (table[i] + table[i + half]);
        let sum = |x: Element| {
            (0..half)
                .into_par_iter()
                .map(|i| summand(tables.each_ref().map(|table| at(table, i, x))))
                .sum()
        };
        let round = nodes().map(sum);
        let challenge = draw(transcript, &round);
        tables.iter_mut().for_each(|table| fold(table, challenge));
        rounds.push(round);
        point.push(challenge);
    }
    Proved { rounds, point, values: tables.map(|table| table[0]) }
}

/// What the summand must be at `point` for its sum to be `sum`. None if a round contradicts that sum,
/// or the round before. There is a challenge in `point` for each round.
pub fn reduce(sum: Element, rounds: &Rounds, point: &[Element]) -> Option<Element> {
    let nodes = nodes();
    let scale = nodes[1..].iter().copied().product::<Element>().inverse();
    rounds.iter().zip(point).try_fold(sum, |claim, (round, &challenge)| {
        let basis = |i: usize| (1..4).map(|d| challenge + nodes[i ^ d]).product::<Element>();
        let next = scale * (0..4).map(|i| round[i] * basis(i)).sum::<Element>();
        (round[0] + round[1] == claim).then_some(next)
    })
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::Statement;

    #[test]
    fn a_round_that_contradicts_the_sum_or_the_round_before_is_refused() {
        let transcript =
            &mut Transcript::new(&Statement { mark: 0, trees: Vec::new(), choices: None });
        let table: Vec<_> = Element::GENERATOR.powers().take(8).collect();
        let sum = table.iter().map(Element::cube).sum();
        let Proved { rounds, point, values } = prove([table], |[it]| it.cube(), transcript);
        assert_eq!(reduce(sum, &rounds, &point), Some(values[0].cube()));
        assert_eq!(reduce(sum + Element::ONE, &rounds, &point), None);
        for round in 0..rounds.len() {
            let mut changed = rounds.clone();
            changed[round][0] += Element::ONE;
            assert_eq!(reduce(sum, &changed, &point), None);
        }
    }
}
