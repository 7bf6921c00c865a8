//! The monitors of a random trial, in every family.
//!
//! They are drawn after all else, so a seed's other faults are the same with them and without.

use kestrel_scenario::{Host, HostEvent, Lie, Line};
use rand::Rng;

use super::line;
use super::storm::Storm;

/// Plans their faults, and returns their lines. No fault need ever end, since no promise depends on a
/// monitor. At most one lies, which is all that the promises allow.
pub fn add(storm: &mut Storm) -> Vec<Line> {
    let count = storm.pick(&[0, 0, 0, 1, 2, 3, 3, 3]);
    let lines = (0..count).map(|_| line(&mut storm.rng)).collect();
    if count == 0 || storm.rng.random_bool(0.3) {
        return lines;
    }
    if storm.rng.random_bool(0.5) {
        let (liar, plot) = (Host::Monitor(storm.rng.random_range(0..count)), storm.rng.random());
        storm.tell_all(0, liar, Lie::FalseOutages, plot);
    }
    for _ in 0..storm.rng.random_range(0..6) {
        use HostEvent::*;
        let (monitor, at) = (Host::Monitor(storm.rng.random_range(0..count)), storm.moment());
        let side = storm.rng.random_range(1..=2);
        let (fault, cure) = storm.pick(&[
            (Pause {}, Resume {}),
            (Sleep {}, Wake {}),
            (Kill {}, Start {}),
            (Partition { side }, Heal {}),
        ]);
        storm.host(at, monitor, fault);
        if storm.rng.random_bool(0.8) {
            let until = storm.after(at);
            storm.host(until, monitor, cure);
        }
    }
    lines
}
