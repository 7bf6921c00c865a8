//! What work costs on a modelled laptop. The figures are rounded up from `kestrel lab bench replay`.

use bytes::Bytes;
use kestrel_protocol::{Job, Message};

use crate::catalogue::Catalogue;
use crate::engine::Nanos;
use crate::sockets::Packet;

/// A system call, decryption and decoding, for any message.
const MESSAGE_NS: Nanos = 10_000;
const MESSAGE_BYTE_NS: Nanos = 1;
const SIGNATURE_NS: Nanos = 50_000;
/// Handing a job to another thread and hearing back.
const JOB_NS: Nanos = 30_000;
/// Decoding and hashing, for each byte on the wire.
const CHECK_BYTE_NS: Nanos = 5;
/// Rules, ledger hash and log, for each uncompressed byte.
const APPLY_BYTE_NS: Nanos = 3;
/// Indexing displaced transactions, for each uncompressed byte, if the node has not rested since.
const POOL_BYTE_NS: Nanos = 3;
const REWIND_NS: Nanos = 2_000_000;
/// A provider's call to its full node, and for each byte of a block, hex decoding and bundling.
const RPC_NS: Nanos = 500_000;
const RPC_BYTE_NS: Nanos = 8;

/// Threads that run checks and reads, beside the machine's thread and the ledger's.
const CHECK_THREADS: usize = 2;

pub fn rpc_cost(block_bytes: usize) -> Nanos {
    RPC_NS + RPC_BYTE_NS * block_bytes as Nanos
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
    /// When the machine's thread turns to a packet that is whole at `at`.
    pub fn receive(&mut self, at: Nanos, packet: &Packet, slowdown: u64) -> Nanos {
        let signatures = match packet {
            // A key exchange and a signature.
            Packet::Open { .. } | Packet::Opened { .. } => 3,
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

    /// When a job that is given at `now` ends, if it takes `slowdown` times as long as usual.
    pub fn run(&mut self, now: Nanos, job: &Job, slowdown: u64, catalogue: &Catalogue) -> Nanos {
        let checked = |bytes: usize| CHECK_BYTE_NS * bytes as Nanos;
        let plain_bytes = |block| catalogue.get(block).map_or(0, |mined| mined.plain_len as Nanos);
        let work = match job {
            Job::CheckBundle { parts, .. } => checked(parts.iter().map(Bytes::len).sum()),
            Job::CheckOutline { bytes, .. } | Job::CheckSlice { bytes, .. } => checked(bytes.len()),
            Job::Apply { block } => APPLY_BYTE_NS * plain_bytes(block.id()),
            // No later job starts until the pool is ready.
            Job::Pool { blocks } => {
                let work = POOL_BYTE_NS * blocks.iter().copied().map(plain_bytes).sum::<Nanos>();
                self.pool_ready = now.max(self.pool_ready) + work * slowdown;
                return self.pool_ready;
            }
            Job::Rewind { .. } | Job::Revalidate { .. } | Job::DropProofs => REWIND_NS,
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
