//! Holds the lines and windows to a measurement of real TCP and QUIC; see `journal/home-world.md`.
//!
//! Eight senders at 20 Mbit/s serve one receiver at 100, with round trips of 80 ms.

use std::collections::BTreeMap;

use kestrel_protocol::PeerId;
use kestrel_scenario::Line;
use kestrel_scenario::flow::{Control, Flow, Path};
use rand::{SeedableRng, rngs::SmallRng};

use super::{Arrival, Downlink, Pipe, Progress, Uplink, on_the_wire, sealed};
use crate::engine::{NEVER, Nanos};
use crate::world::{MS, SECOND};

const SENDERS: usize = 8;
const ONE_WAY: Nanos = 40 * MS;
/// The receiver reads this much at a time.
const CHUNK_BYTES: u64 = 16_384;

enum Happening {
    Asked { sender: usize },
    Arrived { sender: usize, arrival: Arrival<Option<usize>> },
}

struct Bench {
    now: Nanos,
    /// A message is a chunk with its bytes, and says whether it ends a piece.
    senders: Vec<(Uplink<(u64, bool)>, Pipe)>,
    /// The last chunk of a piece names its sender.
    receiver: (Downlink<Option<usize>>, Pipe),
    agenda: BTreeMap<(Nanos, u64), Happening>,
    planned: u64,
}

impl Bench {
    fn new(control: Control, loss: f64, seed: u64) -> Self {
        let sender = |index| {
            let mut uplink = Uplink::new(SmallRng::seed_from_u64(seed * 100 + index as u64));
            let path = Path::new(&Line { loss, ..Line::LAPTOP }, &Line::LAPTOP);
            uplink.open(PeerId::accepted(0), Flow::new(control, path));
            (uplink, Pipe::new(20_000_000))
        };
        let (senders, receiver) =
            ((0..SENDERS).map(sender).collect(), (Downlink::new(), Pipe::new(100_000_000)));
        Bench { now: 0, senders, receiver, agenda: BTreeMap::new(), planned: 0 }
    }

    fn plan(&mut self, at: Nanos, happening: Happening) {
        self.planned += 1;
        self.agenda.insert((at, self.planned), happening);
    }

    /// Pulls `count` pieces, `depth` at a time from each sender, and returns the seconds taken.
    fn pull(&mut self, count: usize, bytes: u64, depth: usize) -> f64 {
        let (began, mut ended) = (self.now, self.now);
        (0..SENDERS * depth)
            .for_each(|it| self.plan(began + ONE_WAY, Happening::Asked { sender: it % SENDERS }));
        let mut unasked = count - SENDERS * depth;
        while let Some(next) = self.next() {
            self.now = self.now.max(next);
            for (piece, whole_at) in self.step(bytes) {
                ended = whole_at;
                if let Some(sender) = piece.filter(|_| unasked > 0) {
                    unasked -= 1;
                    self.plan(whole_at + ONE_WAY, Happening::Asked { sender });
                }
            }
        }
        self.now = ended;
        (ended - began) as f64 / SECOND as f64
    }

    fn next(&self) -> Option<Nanos> {
        let alarms = self.senders.iter().map(|(uplink, pipe)| uplink.alarm(pipe));
        let planned = self.agenda.keys().next().map(|&(at, _)| at);
        let all = alarms.chain(planned).chain([self.receiver.0.alarm(&self.receiver.1)]);
        all.min().filter(|&next| next < NEVER)
    }

    /// Does all that is due, and returns the chunks that the receiver's line has taken.
    fn step(&mut self, piece_bytes: u64) -> Vec<(Option<usize>, Nanos)> {
        let (now, (downlink, line)) = (self.now, &mut self.receiver);
        let mut taken = Vec::from_iter(downlink.admit(now, line));
        while let Some(entry) = self.agenda.first_entry().filter(|entry| entry.key().0 <= now) {
            match entry.remove() {
                Happening::Asked { sender } => {
                    for start in (0..piece_bytes).step_by(CHUNK_BYTES as usize) {
                        let bytes = sealed(CHUNK_BYTES.min(piece_bytes - start));
                        let chunk = (bytes, start + CHUNK_BYTES >= piece_bytes);
                        self.senders[sender].0.write(now, PeerId::accepted(0), chunk, bytes, false);
                    }
                }
                Happening::Arrived { sender, arrival } => {
                    let peer = Some(PeerId::accepted(sender as u64));
                    taken.extend(downlink.arrive(now, peer, arrival, line));
                }
            }
        }
        for sender in 0..SENDERS {
            let ((uplink, pipe), mut progress) = (&mut self.senders[sender], Vec::new());
            uplink.pump(now, pipe, &mut progress);
            for progress in progress {
                let Progress::Whole { message: (bytes, is_last), began, at, .. } = progress else {
                    continue;
                };
                let (message, bytes) = (is_last.then_some(sender), on_the_wire(bytes));
                let arrival = Arrival { message, bytes, began: began + ONE_WAY };
                self.plan(at + ONE_WAY, Happening::Arrived { sender, arrival });
            }
        }
        taken
    }
}

/// The median seconds for 46 MB, and for 75 KB from each sender after a minute of idling.
fn medians(control: Control, loss: f64) -> [f64; 2] {
    let run = |seed| {
        let mut bench = Bench::new(control, loss, seed);
        bench.pull(SENDERS, 75_000, 1);
        let bulk = bench.pull(184, 250_000, 4);
        bench.now += 60 * SECOND;
        [bulk, bench.pull(SENDERS, 75_000, 1)]
    };
    let mut runs: Vec<_> = (0..21).map(run).collect();
    [0, 1].map(|column| {
        runs.sort_by(|a, b| a[column].total_cmp(&b[column]));
        runs[runs.len() / 2][column]
    })
}

#[test]
fn transfers_take_about_as_long_as_real_ones() {
    let measured = [
        (Control::Cubic, [4.0, 7.0, 28.0, 61.0], [0.27, 0.33, 0.66, 1.27]),
        (Control::Bbr, [3.9, 4.0, 4.0, 4.1], [0.13, 0.17, 0.20, 0.21]),
        (Control::Quic, [4.1, 4.2, 4.2, 4.2], [0.13, 0.20, 0.20, 0.31]),
    ];
    let mut misses = Vec::new();
    for (control, bulk, idled) in measured {
        for (index, loss) in [0.0, 0.002, 0.01, 0.03].into_iter().enumerate() {
            let (modelled, real) = (medians(control, loss), [bulk[index], idled[index]]);
            println!("{control:?} at {loss}: {modelled:.2?} s, measured {real:?}");
            let is_near = |column: usize| (0.8..1.2).contains(&(modelled[column] / real[column]));
            misses.extend((0..2).filter(|&it| !is_near(it)).map(|it| (control, loss, real[it])));
        }
    }
    // The journal gives the one figure that the model is known to miss.
    assert_eq!(misses, [(Control::Quic, 0.03, 0.31)]);
}
