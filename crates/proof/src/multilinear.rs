//! Tables as multilinear polynomials. The highest bit of an index is the first variable.

use p3_field::PrimeCharacteristicRing;

use crate::Element;
use crate::linear::Factor;

/// The polynomial that is 1 where two strings of bits are equal, and 0 at all others.
pub fn eq(x: &[Element], y: &[Element]) -> Element {
    x.iter().zip(y).map(|(&x, &y)| Element::ONE + x + y).product()
}

/// [`eq`] of `point` and each index: the weights that evaluate a table there.
pub fn eq_table(point: &[Element]) -> Vec<Element> {
    let mut table = vec![Element::ONE; 1 << point.len()];
    for (done, &r) in point.iter().rev().enumerate() {
        let (r, (low, high)) = (Factor::for_products(r, 1 << done), table.split_at_mut(1 << done));
        let pairs = low.iter_mut().zip(high).map(|pair| (*pair.0, pair));
        r.times_each(pairs, |product, (low, high)| (*low, *high) = (*low + product, product));
    }
    table
}

/// Sets the first variable to `r`, which halves the table.
pub fn fold(table: &mut Vec<Element>, r: Element) {
    let half = table.len() / 2;
    let (r, (low, high)) = (Factor::for_products(r, half), table.split_at_mut(half));
    let differences = low.iter_mut().zip(high).map(|(low, high)| (*low + *high, low));
    r.times_each(differences, |product, low| *low += product);
    table.truncate(half);
}

pub fn evaluate(mut table: Vec<Element>, point: &[Element]) -> Element {
    assert_eq!(table.len(), 1 << point.len());
    point.iter().for_each(|&r| fold(&mut table, r));
    table[0]
}

#[cfg(test)]
mod tests {
    use p3_field::Field;

    use super::*;

    #[test]
    fn a_table_is_evaluated_by_its_definition() {
        let mut elements = Element::GENERATOR.exp_u64(0x9e37_79b9_7f4a_7c15).powers();
        let point = Vec::from_iter(elements.by_ref().skip(1).take(11));
        let table = Vec::from_iter(elements.take(1 << point.len()));
        let bits =
            |index: usize| (0..11).rev().map(move |bit| Element::from_bool(index >> bit & 1 == 1));
        let weights =
            Vec::from_iter((0..table.len()).map(|at| eq(&point, &Vec::from_iter(bits(at)))));
        assert_eq!(eq_table(&point), weights);
        let sum = table.iter().zip(&weights).map(|(&value, &weight)| value * weight).sum();
        assert_eq!(evaluate(table, &point), sum);
    }
}
