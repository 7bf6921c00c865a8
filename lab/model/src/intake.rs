//! What the bytes that a node received during a wait were for.

use std::fmt;

use bytes::Bytes;
use kestrel_protocol::{Job, Message};

use crate::sockets::Packet;

#[derive(Clone, Copy)]
enum Purpose {
    Proofs,
    ProvenRuns,
    BareRuns,
    Bundles,
    /// Block data that no check has taken: framing, second copies, and what was cancelled.
    Unused,
    Headers,
    Statements,
    Lookups,
    Other,
}

const NAMES: [&str; Purpose::Other as usize + 1] = [
    "proofs",
    "the rest of proven runs",
    "bare runs",
    "bundles",
    "unused",
    "headers",
    "statements",
    "lookups",
    "other",
];

/// Bytes, by their [`Purpose`]. A check may take bytes that came before the wait, so one can be negative.
#[derive(Clone, Copy, Debug, Default)]
pub struct Intake([i64; NAMES.len()]);

impl Intake {
    pub fn on_packet(&mut self, packet: &Packet) {
        use Message::*;
        let purpose = match packet {
            Packet::Data { message, .. } => match message {
                RunPart { .. } | Bundle { .. } | Outline { .. } | Slice { .. } => Purpose::Unused,
                Headers { .. } | Tip { .. } | Advance { .. } => Purpose::Headers,
                Statements(_) => Purpose::Statements,
                Answer { .. } | AnswerPart { .. } => Purpose::Lookups,
                _ => Purpose::Other,
            },
            _ => Purpose::Other,
        };
        self.0[purpose as usize] += packet.bytes() as i64;
    }

    pub fn on_job(&mut self, job: &Job) {
        match job {
            Job::CheckBundle { parts, .. } => self.check(Purpose::Bundles, parts),
            Job::CheckOutline { bytes, .. } | Job::CheckSlice { bytes, .. } => {
                self.check(Purpose::Bundles, std::slice::from_ref(bytes))
            }
            Job::CheckRun { run, parts, .. } => {
                for (index, chunks) in parts {
                    let purpose = match run.proven {
                        true if run.proof_parts().contains(*index) => Purpose::Proofs,
                        true => Purpose::ProvenRuns,
                        false => Purpose::BareRuns,
                    };
                    self.check(purpose, chunks);
                }
            }
            _ => {}
        }
    }

    fn check(&mut self, purpose: Purpose, chunks: &[Bytes]) {
        let bytes = chunks.iter().map(Bytes::len).sum::<usize>() as i64;
        self.0[Purpose::Unused as usize] -= bytes;
        self.0[purpose as usize] += bytes;
    }

    /// There must be at least one.
    pub fn mean<'a>(all: impl ExactSizeIterator<Item = &'a Self> + Clone) -> Self {
        let total = |at: usize| all.clone().map(|intake| intake.0[at]).sum::<i64>();
        Self(std::array::from_fn(|at| total(at) / all.len() as i64))
    }
}

impl fmt::Display for Intake {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let used = NAMES.iter().zip(self.0).filter(|(_, bytes)| *bytes != 0);
        let each = used.map(|(name, bytes)| format!("{name} {:.1}", bytes as f64 / 1e3));
        f.write_str(&Vec::from_iter(each).join(", "))
    }
}
