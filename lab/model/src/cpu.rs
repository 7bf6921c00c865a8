//! What work costs on a modelled laptop. The figures are rounded up from `kestrel lab bench replay`.

use bytes::Bytes;
use kestrel_chain::MAX_PROOF_BYTES;
use kestrel_messages::ration::Kind;
use kestrel_protocol::{Job, Message};

use crate::engine::Nanos;
use crate::runs::{Proofs, Runs};
use crate::sockets::Packet;

/// A system call, decryption and decoding, for any message.
const MESSAGE_NS: Nanos = 10_000;
const MESSAGE_BYTE_NS: Nanos = 1;
const SIGNATURE_NS: Nanos = 50_000;
/// A key exchange and a signature take as long as so many.
const HANDSHAKE_SIGNATURES: Nanos = 3;
/// Handing a job to another thread and hearing back.
const JOB_NS: Nanos = 30_000;
/// Decoding and hashing, for each byte on the wire.
const CHECK_BYTE_NS: Nanos = 5;
/// Rules, ledger hash and log, for each uncompressed byte.
const APPLY_BYTE_NS: Nanos = 3;
/// Indexing displaced transactions, for each uncompressed byte, if the node has not rested since.
const POOL_BYTE_NS: Nanos = 3;
/// Decoding a run, hashing its parts and its transactions, and logging it, for each byte of the run.
const RUN_BYTE_NS: Nanos = 16;
/// Looking a run's names up in the ledger, for each byte of their glossary.
const GLOSSARY_BYTE_NS: Nanos = 16;
/// Encoding a span's bundles as a run, for each uncompressed byte.
const BUILD_BYTE_NS: Nanos = 8;
/// Checking a proof of the largest size, in an ordinary build.
const PROOF_CHECK_NS: Nanos = 27_000_000;
/// Making one with the release's prover on six cores, in the slowest run of `journal/prover-speed.md`.
const PROVING_NS: Nanos = 22_500_000_000;
/// The model's tiny proofs take so many times less.
const TINY_PROOF_SHARE: Nanos = 100;
const REWIND_NS: Nanos = 2_000_000;
/// A provider's call to its full node, and for each byte of a block, hex decoding and bundling.
const RPC_NS: Nanos = 500_000;
const RPC_BYTE_NS: Nanos = 8;
/// Making a block's table, for each byte of the block.
const TABLE_BYTE_NS: Nanos = 11;
/// Making an opening, for each of its bytes.
const OPENING_BYTE_NS: Nanos = 80;

/// Threads that run checks and reads, beside the machine's thread and the ledger's.
const CHECK_THREADS: usize = 2;

pub fn rpc_cost(block_bytes: usize) -> Nanos {
    RPC_NS + RPC_BYTE_NS * block_bytes as Nanos
}

fn proof_cost(nanos: Nanos, proofs: Proofs) -> Nanos {
    if proofs == Proofs::Tiny { nanos / TINY_PROOF_SHARE } else { nanos }
}

/// How many proofs a front of this length has.
fn proofs_in(front_bytes: usize) -> Nanos {
    front_bytes.div_ceil(MAX_PROOF_BYTES) as Nanos
}

pub fn proving_cost(front_bytes: usize, proofs: Proofs) -> Nanos {
    proof_cost(PROVING_NS, proofs) * proofs_in(front_bytes)
}

/// Fetching a block from the full node and making its table.
pub fn table_cost(block_bytes: usize) -> Nanos {
    rpc_cost(block_bytes) + TABLE_BYTE_NS * block_bytes as Nanos
}

/// An answer from the index. A visitor's is taken to be an opening, and a large one of a member's a block.
pub fn index_answer_cost(kind: Kind, bytes: usize) -> Nanos {
    match kind {
        Kind::Urgent | Kind::Steps => 0,
        Kind::Members | Kind::Blocks => rpc_cost(bytes),
        Kind::Visitors => OPENING_BYTE_NS * bytes as Nanos,
    }
}

/// When each thread of one process is next free.
#[derive(Default)]
pub struct Cpu {
    machine: Nanos,
    ledger: Nanos,
    checks: [Nanos; CHECK_THREADS],
    pool_ready: Nanos,
}

impl Cpu {
    /// When the machine's thread turns to a timer that is due `at` that time. A timer interrupts no work.
    pub fn tick(&self, at: Nanos) -> Nanos {
        at.max(self.machine)
    }

    /// When the machine's thread turns to a packet that is whole at `at`.
    pub fn receive(&mut self, at: Nanos, packet: &Packet, slowdown: u64) -> Nanos {
        let signatures = match packet {
            // The responder has another thread.
            Packet::Question { .. } => return at,
            Packet::Reply { .. } => 1,
            Packet::Opened { .. } => HANDSHAKE_SIGNATURES,
            Packet::Data { message: Message::Statements(statements), .. } => {
                statements.len() as Nanos
            }
            // The statement that answers a nonce.
            Packet::Data { message: Message::Hello(_) | Message::Welcome(_), .. } => 1,
            _ => 0,
        };
        let start = at.max(self.machine);
        let work = MESSAGE_NS + MESSAGE_BYTE_NS * packet.bytes() + SIGNATURE_NS * signatures;
        self.machine = start + work * slowdown;
        start
    }

    /// When the machine's thread has answered a caller's handshake, after the packets that wait already.
    pub fn answer(&mut self, now: Nanos, slowdown: u64) -> Nanos {
        self.machine = now.max(self.machine) + SIGNATURE_NS * HANDSHAKE_SIGNATURES * slowdown;
        self.machine
    }

    /// When a job that is given at `now` ends, if it takes `slowdown` times as long as usual.
    pub fn run(&mut self, now: Nanos, job: &Job, slowdown: u64, runs: Runs) -> Nanos {
        let catalogue = runs.catalogue;
        let checked = |bytes: usize| CHECK_BYTE_NS * bytes as Nanos;
        let plain_bytes = |block| catalogue.get(block).map_or(0, |mined| mined.plain_len as Nanos);
        let work = match job {
            Job::CheckBundle { parts, .. } => checked(parts.iter().map(Bytes::len).sum()),
            Job::CheckOutline { bytes, .. } | Job::CheckSlice { bytes, .. } => checked(bytes.len()),
            Job::CheckRun { run, .. } | Job::LoadRun { run, .. } => {
                let (bytes, front) = runs.get(*run).map_or((0, 0), |it| (it.bytes, it.front.len()));
                let is_verified = run.proven && matches!(job, Job::CheckRun { .. });
                let proofs = if is_verified { proofs_in(front) } else { 0 };
                let is_guessed = matches!(job, Job::CheckRun { parts, .. } if parts.len() == run.leading_parts().len());
                let guessed = runs.get(*run).filter(|_| is_guessed);
                let glossary = guessed.map_or(0, |shared| shared.glossary_bytes);
                RUN_BYTE_NS * bytes as Nanos
                    + GLOSSARY_BYTE_NS * glossary as Nanos
                    + proofs * proof_cost(PROOF_CHECK_NS, runs.proofs)
            }
            Job::BuildRun { extent, .. } => {
                let bytes = extent.heights().filter_map(|height| catalogue.at(height).next());
                BUILD_BYTE_NS * bytes.map(|mined| mined.plain_len as Nanos).sum::<Nanos>()
            }
            // A node runs this on the machine's own thread.
            Job::ListRuns => return now,
            Job::Apply { block } => APPLY_BYTE_NS * plain_bytes(block.id()),
            // No later job starts until the pool is ready.
            Job::Pool { blocks } => {
                let work = POOL_BYTE_NS * blocks.iter().copied().map(plain_bytes).sum::<Nanos>();
                self.pool_ready = now.max(self.pool_ready) + work * slowdown;
                return self.pool_ready;
            }
            Job::Rewind { .. } | Job::Revalidate { .. } | Job::DropProofs { .. } => REWIND_NS,
            _ => 0,
        };
        let thread = match self.checks.iter_mut().min() {
            Some(idlest) if !job.is_ledger_job() => idlest,
            _ => &mut self.ledger,
        };
        *thread = now.max(*thread).max(self.pool_ready) + (JOB_NS + work) * slowdown;
        *thread
    }
}
