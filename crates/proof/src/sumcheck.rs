//! The sumcheck protocol for summands of degree at most 3 in each variable, highest variable first.

use p3_challenger::FieldChallenger;
use p3_field::{Field, PrimeCharacteristicRing};

use crate::Element;
use crate::commitment::Transcript;

/// Each round's polynomial, by its values at [`nodes`].
pub type Rounds = Vec<[Element; 4]>;

/// They are closed under addition, so all Lagrange denominators are equal.
fn nodes() -> [Element; 4] {
    [Element::ZERO, Element::ONE, Element::GENERATOR, Element::GENERATOR + Element::ONE]
}

/// Adds `said` to the transcript, and draws a challenge.
pub fn draw(transcript: &mut Transcript, said: &[Element]) -> Element {
    transcript.observe_algebra_slice(said);
    transcript.sample_algebra_element()
}

/// The weights that evaluate a table's multilinear extension at `point`.
pub fn eq_table(point: &[Element]) -> Vec<Element> {
    let split = |table: Vec<Element>, &r: &Element| {
        let halves = |weight: Element| {
            let high = weight * r;
            [weight + high, high]
        };
        table.into_iter().flat_map(halves).collect()
    };
    point.iter().fold(vec![Element::ONE], split)
}

/// Evaluates at one point the multilinear extension of a table that is given entry by entry. It
/// holds the square root of the table's size, and multiplies once for each entry.
pub struct Evaluation {
    high: Vec<Element>,
    low: Vec<Element>,
    log_low: usize,
    sums: Vec<Element>,
}

impl Evaluation {
    pub fn at(point: &[Element]) -> Self {
        let (high, low) = point.split_at(point.len() / 2);
        let sums = vec![Element::ZERO; 1 << high.len()];
        Self { high: eq_table(high), low: eq_table(low), log_low: low.len(), sums }
    }

    pub fn add(&mut self, index: usize, value: Element) {
        self.sums[index >> self.log_low] += value * self.low[index & (self.low.len() - 1)];
    }

    pub fn value(&self) -> Element {
        self.sums.iter().zip(&self.high).map(|(&sum, &weight)| sum * weight).sum()
    }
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
    summand: impl Fn([Element; N]) -> Element,
    transcript: &mut Transcript,
) -> Proved<N> {
    let (mut rounds, mut point) = (Vec::new(), Vec::new());
    while let half @ 1.. = tables[0].len() / 2 {
        let at = |table: &[Element], i: usize, x| table[i] + x * (table[i] + table[i + half]);
        let sum = |x: Element| {
            (0..half).map(|i| summand(tables.each_ref().map(|table| at(table, i, x)))).sum()
        };
        let round = nodes().map(sum);
        let challenge = draw(transcript, &round);
        tables = tables.map(|table| (0..half).map(|i| at(&table, i, challenge)).collect());
        rounds.push(round);
        point.push(challenge);
    }
    Proved { rounds, point, values: tables.map(|table| table[0]) }
}

/// A claim about a sum, reduced to a claim about one point.
pub struct Reduced {
    /// What the prover says that the sum is.
    pub sum: Element,
    pub point: Vec<Element>,
    /// What the summand must then be at the point.
    pub summand: Element,
}

/// None if a round contradicts the one before. The caller checks both ends of the result.
pub fn verify(rounds: &Rounds, variables: usize, transcript: &mut Transcript) -> Option<Reduced> {
    let first = rounds.first().filter(|_| rounds.len() == variables)?;
    let (nodes, sum) = (nodes(), first[0] + first[1]);
    let scale = nodes[1..].iter().copied().product::<Element>().inverse();
    let (mut claim, mut point) = (sum, Vec::new());
    for round in rounds {
        if round[0] + round[1] != claim {
            return None;
        }
        let challenge = draw(transcript, round);
        let basis = |i: usize| (1..4).map(|d| challenge + nodes[i ^ d]).product::<Element>();
        claim = scale * (0..4).map(|i| round[i] * basis(i)).sum::<Element>();
        point.push(challenge);
    }
    Some(Reduced { sum, point, summand: claim })
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::Statement;
    use crate::commitment::transcript;

    #[test]
    fn a_round_that_contradicts_the_one_before_is_refused() {
        let fresh = || transcript(&Statement { mark: 0, trees: Vec::new() });
        let table: Vec<_> = Element::GENERATOR.powers().take(4).collect();
        let mut rounds = prove([table], |[value]| value * value, &mut fresh()).rounds;
        assert!(verify(&rounds, 2, &mut fresh()).is_some());
        rounds[1][0] += Element::ONE;
        assert!(verify(&rounds, 2, &mut fresh()).is_none());
    }
}
