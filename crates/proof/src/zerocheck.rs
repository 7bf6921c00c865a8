//! The prover's side of the sumcheck over the rows, which is most of its own work.
//!
//! The summand is `eq(tau, row)` times the row's *error*: the sum of every gate's `a·b + c + column`,
//! weighted by powers of `alpha`. The verifier treats it as any other sumcheck, so nothing here bears
//! on soundness.
//!
//! One round would turn each pair of the trace's bits into 24 bytes. So the first rounds are worked
//! out on the bits. The error is quadratic in each variable, so its values at 0 and 1 and its leading
//! coefficient, called its value at infinity, fix it. At those three the columns are still bits.

use p3_field::{Field, PrimeCharacteristicRing};
use rayon::prelude::*;

use crate::Element;
use crate::circuit::{self, COLUMNS, GATES, Gates};
use crate::commitment::LOG_PACKING;
use crate::linear::{Factor, LinearMap};
use crate::multilinear::{eq, eq_table};
use crate::sumcheck::nodes;
use crate::trace::Trace;
use crate::verifier::read_operands;

/// Rounds on bits, which cost 1.5 times as much for each one more, and halve the others' cost and memory.
const BIT_ROUNDS: usize = 6;
const LANES: usize = 1 << LOG_PACKING;

/// A quadratic's values at 0, 1 and infinity.
type Quadratic = [Element; 3];

fn at([zero, one, infinity]: Quadratic, x: Element) -> Element {
    zero + x * (zero + one + infinity + x * infinity)
}

/// Tells `send` each round, and takes its challenge. Returns each column's value at the last point.
pub fn prove(
    trace: Trace,
    alpha: Element,
    tau: &[Element],
    mut send: impl FnMut([Element; 4]) -> Element,
) -> Vec<Element> {
    // Each round's polynomial is `eq` of the variables so far, times a quadratic for all later ones.
    let mut point = Vec::new();
    let mut round = |quadratic: Quadratic| {
        let (before, now) = (eq(tau, &point), tau[point.len()]);
        let r = send(nodes().map(|x| before * eq(&[now], &[x]) * at(quadratic, x)));
        point.push(r);
        r
    };

    let bit_rounds = BIT_ROUNDS.min(trace.log_rows - LOG_PACKING);
    let mut grid = grid(&trace, alpha, &tau[bit_rounds..]);
    let (mut first, mut claim) = (Vec::new(), Element::ZERO);
    for done in 1..=bit_rounds {
        let later = tau[done..bit_rounds].iter().rev();
        let summed = later.fold(grid.clone(), |grid, &tau| {
            grid.chunks(3).map(|values| values[0] + tau * (values[0] + values[1])).collect()
        });
        let quadratic = summed.try_into().expect("one variable is left");
        let (r, third) = (round(quadratic), grid.len() / 3);
        grid = (0..third).map(|i| at([0, 1, 2].map(|x| grid[x * third + i]), r)).collect();
        claim = at(quadratic, r);
        first.push(r);
    }

    let (mut rows, alpha) = (fold_bits(trace, &first), Factor::new(alpha));
    for (done, &now) in tau.iter().enumerate().skip(bit_rounds) {
        let (low, high) = rows.split_at(rows.len() / 2);
        let pairs = low.par_chunks(COLUMNS).zip(high.par_chunks(COLUMNS));
        let errors = pairs.zip(eq_table(&tau[done + 1..])).map_init(
            Vec::new,
            |slopes, ((low, high), weight)| {
                slopes.clear();
                slopes.extend(low.iter().zip(high).map(|(&x, &y)| x + y));
                (weight * row_error(low, &alpha, true), weight * row_error(slopes, &alpha, false))
            },
        );
        let (zero, infinity) =
            errors.reduce(|| (Element::ZERO, Element::ZERO), |x, y| (x.0 + y.0, x.1 + y.1));
        // The round before has fixed `zero + now·(zero + one)`.
        let quadratic = [zero, zero + (claim + zero) * now.inverse(), infinity];
        let r = round(quadratic);
        claim = at(quadratic, r);
        fold_rows(&mut rows, r);
    }
    rows.shrink_to_fit();
    rows
}

/// The error with each of the first variables at 0, 1 and infinity, summed over the `later` ones.
fn grid(trace: &Trace, alpha: Element, later: &[Element]) -> Vec<Element> {
    let (words, lanes) = later.split_at(later.len() - LOG_PACKING);
    let (words, lanes) = (eq_table(words), eq_table(lanes));
    let powers = alpha.powers().collect_n(GATES);
    let grids = words.par_iter().enumerate().map(|(word, &weight)| {
        let corners = Vec::from_iter(trace.words.chunks(COLUMNS).skip(word).step_by(words.len()));
        let (mut grid, mut scratch) = (Vec::new(), vec![0; corners.len() * COLUMNS]);
        visit(&corners, true, &mut scratch, &mut |columns, is_finite| {
            grid.push(weight * LaneErrors::of(columns, &powers, is_finite, &lanes));
        });
        grid
    });
    let add = |x: Vec<Element>, y: Vec<Element>| x.into_iter().zip(y).map(|(x, y)| x + y).collect();
    grids.reduce_with(add).expect("a trace has rows")
}

/// Gives `read` the columns at each point of the grid in order, and whether no variable is infinite.
/// `scratch` has room for as many columns as the corners hold.
fn visit(
    corners: &[&[u64]],
    is_finite: bool,
    scratch: &mut [u64],
    read: &mut dyn FnMut(&[u64], bool),
) {
    if let [columns] = corners {
        return read(columns, is_finite);
    }
    let (low, high) = corners.split_at(corners.len() / 2);
    visit(low, is_finite, scratch, read);
    visit(high, is_finite, scratch, read);
    let (slopes, scratch) = scratch.split_at_mut(low.len() * COLUMNS);
    for (slope, (low, high)) in slopes.chunks_mut(COLUMNS).zip(low.iter().zip(high)) {
        slope.iter_mut().zip(low.iter().zip(*high)).for_each(|(slope, (x, y))| *slope = x ^ y);
    }
    visit(&Vec::from_iter(slopes.chunks(COLUMNS)), false, scratch, read);
}

/// The rows, one after another, with their first variables set to `point`.
fn fold_bits(trace: Trace, point: &[Element]) -> Vec<Element> {
    let weights = eq_table(point);
    let weigh = LinearMap::new(|bit| weights.get(bit).copied().unwrap_or(Element::ZERO));
    let stride = trace.words.len() / weights.len();
    let mut rows = Element::zero_vec(stride * LANES);
    rows.par_chunks_mut(LANES * COLUMNS).enumerate().for_each(|(word, rows)| {
        for column in 0..COLUMNS {
            let mut square = [0; LANES];
            let corners = trace.words[word * COLUMNS + column..].iter().step_by(stride);
            square.iter_mut().zip(corners).for_each(|(into, word)| *into = *word);
            transpose(&mut square);
            for (lane, bits) in square.into_iter().enumerate() {
                rows[lane * COLUMNS + column] = weigh.apply([bits]);
            }
        }
    });
    rows
}

/// Sets the rows' first variable to `r`, which halves them.
fn fold_rows(rows: &mut Vec<Element>, r: Element) {
    let (half, r) = (rows.len() / 2, Factor::new(r));
    let (low, high) = rows.split_at_mut(half);
    low.par_iter_mut().zip(high).for_each(|(low, high)| *low += r.times(*low + *high));
    rows.truncate(half);
}

/// Bit `j` of word `i` becomes bit `i` of word `j`.
fn transpose(square: &mut [u64; LANES]) {
    for shift in [32, 16, 8, 4, 2, 1] {
        let mask = u64::MAX / ((1 << shift) + 1);
        for low in (0..LANES).filter(|low| low & shift == 0) {
            let swapped = (square[low] >> shift ^ square[low + shift]) & mask;
            square[low] ^= swapped << shift;
            square[low + shift] ^= swapped;
        }
    }
}

/// The errors of 64 rows of bits. At infinity only the products count.
struct LaneErrors<'a> {
    columns: &'a [u64],
    /// The weights of the gates that are still to come, the next one last.
    powers: std::slice::Iter<'a, Element>,
    linear_mask: u64,
    /// The gates' weights, summed by each byte of their errors.
    sums: Box<[[Element; 256]; 8]>,
}

impl<'a> LaneErrors<'a> {
    fn of(
        columns: &'a [u64],
        powers: &'a [Element],
        is_finite: bool,
        lanes: &[Element],
    ) -> Element {
        let (linear_mask, sums) = (u64::from(is_finite).wrapping_neg(), [[Element::ZERO; _]; _]);
        let mut errors = Self { columns, powers: powers.iter(), linear_mask, sums: sums.into() };
        circuit::run(&mut errors);
        let error = |lane: usize| {
            let with_lane = (0..256).filter(|byte| byte >> (lane % 8) & 1 == 1);
            with_lane.map(|byte| errors.sums[lane / 8][byte]).sum::<Element>()
        };
        lanes.iter().enumerate().map(|(lane, &weight)| weight * error(lane)).sum()
    }
}

impl Gates for LaneErrors<'_> {
    type Bit = u64;

    fn zero(&self) -> u64 {
        0
    }

    fn column(&self, column: usize) -> u64 {
        self.columns[column]
    }

    fn xor(x: &u64, y: &u64) -> u64 {
        x ^ y
    }

    #[inline]
    fn gate(&mut self, column: usize, a: &u64, b: &u64, c: &u64) {
        let error = a & b ^ (c ^ self.columns[column]) & self.linear_mask;
        let weight = *self.powers.next_back().expect("there is a weight for each gate");
        for (sums, byte) in self.sums.iter_mut().zip(error.to_le_bytes()) {
            sums[usize::from(byte)] += weight;
        }
    }
}

/// The error of one row of elements.
fn row_error(columns: &[Element], alpha: &Factor, is_finite: bool) -> Element {
    let mut error = Element::ZERO;
    read_operands(columns, |_, [a, b, c]| {
        error = alpha.times(error) + a * b + if is_finite { c } else { Element::ZERO };
    });
    error
}
