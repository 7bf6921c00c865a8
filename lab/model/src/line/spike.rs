//! Holds the lines and windows to measurements of real TCP and QUIC; see `journal/home-world.md`.
//!
//! One receiver asks eight senders for pieces, and each sender has 20 Mbit/s.

use std::collections::BTreeMap;

use kestrel_protocol::PeerId;
use kestrel_scenario::Line;
use kestrel_scenario::flow::{Control, Flow, Path};
use rand::{SeedableRng, rngs::SmallRng};

use super::{Arrival, Downlink, Pipe, Progress, Uplink, on_the_wire, sealed};
use crate::engine::{NEVER, Nanos};
use crate::world::{SECOND, one_way};

const SENDERS: usize = 8;
const PIECE_BYTES: u64 = 250_000;
const SMALL_BYTES: u64 = 75_000;
const REQUEST_BYTES: u64 = 4;
/// The receiver reads this much at a time.
const CHUNK_BYTES: u64 = 16_384;

/// Bytes between the receiver and one sender. The last chunk of a piece leads to a request.
#[derive(Clone, Copy)]
struct Chunk {
    sender: usize,
    bytes: u64,
    is_last: bool,
}

enum Happening {
    Ask { sender: usize },
    Asked { sender: usize },
    Arrived(Arrival<Chunk>),
}

struct Bench {
    now: Nanos,
    one_way: Nanos,
    /// The senders', and then the receiver's. A connection has the number of its sender.
    uplinks: Vec<(Uplink<Chunk>, Pipe)>,
    downlink: (Downlink<Chunk>, Pipe),
    agenda: BTreeMap<(Nanos, u64), Happening>,
    planned: u64,
}

impl Bench {
    fn new(control: Control, line: Line, seed: u64) -> Self {
        let path = Path::new(&Line { loss: 0.0, ..line }, &line);
        let uplink = |host| {
            let mut uplink = Uplink::new(SmallRng::seed_from_u64(seed * 100 + host));
            (0..SENDERS as u64).for_each(|it| uplink.open(PeerId(it), Flow::new(control, path), 1));
            (uplink, Pipe::new(20_000_000))
        };
        Bench {
            now: 0,
            one_way: one_way(&line),
            uplinks: (0..=SENDERS as u64).map(uplink).collect(),
            downlink: (Downlink::new(), Pipe::new((line.down_mbit * 1e6) as u64)),
            agenda: BTreeMap::new(),
            planned: 0,
        }
    }

    fn plan(&mut self, at: Nanos, happening: Happening) {
        self.planned += 1;
        self.agenda.insert((at, self.planned), happening);
    }

    /// Pulls `count` pieces, `depth` at a time from each sender, and returns the seconds taken.
    fn pull(&mut self, count: usize, bytes: u64, depth: usize) -> f64 {
        let (began, mut ended) = (self.now, self.now);
        (0..SENDERS * depth)
            .for_each(|it| self.plan(began, Happening::Ask { sender: it % SENDERS }));
        let mut unasked = count - SENDERS * depth;
        while let Some(next) = self.next() {
            self.now = self.now.max(next);
            for (Chunk { sender, is_last, .. }, whole_at) in self.receive(bytes) {
                ended = whole_at;
                if is_last && unasked > 0 {
                    unasked -= 1;
                    self.plan(whole_at, Happening::Ask { sender });
                }
            }
            self.send();
        }
        self.now = ended;
        (ended - began) as f64 / SECOND as f64
    }

    fn next(&self) -> Option<Nanos> {
        let alarms = self.uplinks.iter().map(|(uplink, pipe)| uplink.alarm(pipe));
        let planned = self.agenda.keys().next().map(|&(at, _)| at);
        let all = alarms.chain(planned).chain([self.downlink.0.alarm(&self.downlink.1)]);
        all.min().filter(|&next| next < NEVER)
    }

    fn write(&mut self, host: usize, chunk: Chunk) {
        self.uplinks[host].0.write(
            self.now,
            PeerId(chunk.sender as u64),
            chunk,
            chunk.bytes,
            false,
        );
    }

    /// Takes all that is due, and returns the chunks that the receiver's line has admitted.
    fn receive(&mut self, piece_bytes: u64) -> Vec<(Chunk, Nanos)> {
        let now = self.now;
        let mut taken = Vec::from_iter(self.downlink.0.admit(now, &mut self.downlink.1));
        while let Some(entry) = self.agenda.first_entry().filter(|entry| entry.key().0 <= now) {
            match entry.remove() {
                Happening::Ask { sender } => {
                    self.write(
                        SENDERS,
                        Chunk { sender, bytes: sealed(REQUEST_BYTES), is_last: true },
                    );
                }
                Happening::Asked { sender } => {
                    for start in (0..piece_bytes).step_by(CHUNK_BYTES as usize) {
                        let bytes = sealed(CHUNK_BYTES.min(piece_bytes - start));
                        let is_last = start + CHUNK_BYTES >= piece_bytes;
                        self.write(sender, Chunk { sender, bytes, is_last });
                    }
                }
                Happening::Arrived(arrival) => {
                    let peer = Some(PeerId(arrival.message.sender as u64));
                    taken.extend(self.downlink.0.arrive(now, peer, arrival, &mut self.downlink.1));
                }
            }
        }
        taken
    }

    fn send(&mut self) {
        for host in 0..=SENDERS {
            let ((uplink, pipe), mut progress) = (&mut self.uplinks[host], Vec::new());
            uplink.pump(self.now, pipe, |it| progress.push(it));
            for progress in progress {
                let Progress::Whole { message, began, at, .. } = progress else { continue };
                let (bytes, began) = (on_the_wire(message.bytes), began + self.one_way);
                let happening = match host {
                    SENDERS => Happening::Asked { sender: message.sender },
                    _ => Happening::Arrived(Arrival { message, bytes, began }),
                };
                self.plan(at + self.one_way, happening);
            }
        }
    }
}

/// Compares the median seconds for `pieces`, and for a small piece from each sender after a minute
/// of idling, with the real ones. Returns the real figures that the model misses by over a fifth.
fn misses(control: Control, line: Line, pieces: usize, real: [f64; 2]) -> Vec<f64> {
    let run = |seed| {
        let mut bench = Bench::new(control, line, seed);
        bench.pull(SENDERS, SMALL_BYTES, 1);
        let bulk = bench.pull(pieces, PIECE_BYTES, 4);
        bench.now += 60 * SECOND;
        [bulk, bench.pull(SENDERS, SMALL_BYTES, 1)]
    };
    let mut runs: Vec<_> = (0..41).map(run).collect();
    let modelled = [0, 1].map(|column| {
        runs.sort_by(|a, b| a[column].total_cmp(&b[column]));
        runs[runs.len() / 2][column]
    });
    println!("{control:?} at {}: {modelled:.2?} s, measured {real:?}", line.loss);
    let pairs = real.into_iter().zip(modelled);
    pairs
        .filter(|(real, modelled)| !(0.8..1.2).contains(&(modelled / real)))
        .map(|it| it.0)
        .collect()
}

#[test]
fn transfers_take_about_as_long_as_real_ones() {
    let measured = [
        (Control::Cubic, [4.0, 7.0, 28.0, 61.0], [0.27, 0.33, 0.66, 1.27]),
        (Control::Bbr, [3.9, 4.0, 4.0, 4.1], [0.13, 0.17, 0.20, 0.21]),
        (Control::Quic, [4.1, 4.2, 4.2, 4.2], [0.13, 0.20, 0.20, 0.31]),
    ];
    let mut missed = Vec::new();
    for (control, bulk, idled) in measured {
        for (index, loss) in [0.0, 0.002, 0.01, 0.03].into_iter().enumerate() {
            let line = Line { loss, ..Line::LAPTOP };
            missed.extend(misses(control, line, 184, [bulk[index], idled[index]]));
        }
    }
    assert_eq!(missed, [0.0; 0]);
}

#[test]
fn so_do_transfers_to_a_mobile_line() {
    let line = Line { down_mbit: 10.0, round_trip_ms: 140, loss: 0.025, ..Line::LAPTOP };
    assert_eq!(misses(Control::Cubic, line, 40, [20.5, 1.87]), [0.0; 0]);
    // Eight QUIC senders that start at once overflow the real line's buffer, and not the model's.
    assert_eq!(misses(Control::Quic, line, 40, [9.16, 0.88]), [0.88]);
}
