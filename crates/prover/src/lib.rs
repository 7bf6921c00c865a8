//! The process that makes a provider's run proofs.
//!
//! A proof takes gigabytes, and a minute or more of processor time. A process can be given the lowest
//! priority and a hard limit on memory, can be stopped at once, and returns all its memory.

mod builds;

use std::io::{self, Read, Write};
use std::num::NonZero;
use std::path::Path;
use std::process::{Command, Stdio};

use bytes::Bytes;
use kestrel_chain::{Bundle, Choices, Header, Run};
use kestrel_proof::RunProver;
use serde::{Deserialize, Serialize};

pub use builds::Build;

/// More threads gain little, and each needs memory of its own.
const MOST_THREADS: usize = 8;

#[derive(Serialize, Deserialize)]
struct Order {
    mark: u8,
    memory_bytes: u64,
    bundles: Vec<(Header, Bytes)>,
    choices: Option<Choices>,
}

/// How to start a program that calls [`run`].
pub fn command(program: &Path) -> Command {
    let mut command = Command::new(program);
    // glibc would keep freed tables in a heap for each thread, where they count towards the limit on
    // memory. With these it has one heap, and maps each table by itself.
    command.env("MALLOC_ARENA_MAX", "1").env("MALLOC_MMAP_THRESHOLD_", "131072");
    command.stdin(Stdio::piped()).stdout(Stdio::piped());
    command
}

/// What the prover must read from its standard input to prove these bundles. The caller keeps that
/// pipe open for as long as it wants the proof.
pub fn order(mark: u8, memory_bytes: u64, bundles: &[Bundle], choices: Option<Choices>) -> Vec<u8> {
    let bundles = bundles.iter().map(|bundle| (*bundle.header(), bundle.wire())).collect();
    let order = postcard::to_stdvec(&Order { mark, memory_bytes, bundles, choices });
    let order = order.expect("an order has only numbers and bytes");
    [&(order.len() as u64).to_le_bytes()[..], &order].concat()
}

/// The body of the process: reads one [`order`], and writes the front of its run.
pub fn run() -> io::Result<()> {
    let (mut length, mut order) = ([0; size_of::<u64>()], Vec::new());
    io::stdin().read_exact(&mut length)?;
    io::stdin().take(u64::from_le_bytes(length)).read_to_end(&mut order)?;
    let Order { mark, memory_bytes, bundles, choices } =
        postcard::from_bytes(&order).map_err(io::Error::other)?;
    drop(order);
    // This ends the prover if its caller is killed.
    std::thread::spawn(|| {
        let _ = io::stdin().read(&mut [0]);
        std::process::exit(1);
    });
    // On Linux only later threads get the priority.
    kestrel_os::become_background_process(memory_bytes)?;
    let threads = std::thread::available_parallelism().map_or(1, NonZero::get).min(MOST_THREADS);
    rayon::ThreadPoolBuilder::new()
        .num_threads(threads)
        .build_global()
        .map_err(io::Error::other)?;

    let bundles = bundles.into_iter().map(|(header, wire)| Bundle::verify(&header, mark, wire));
    let bundles: Vec<_> = bundles.collect::<Result<_, _>>().map_err(io::Error::other)?;
    let wire = Run::encode_with_names(mark, &bundles, &RunProver::LARGEST, choices.as_ref());
    let wire = wire.map_err(io::Error::other)?;
    io::stdout().write_all(Run::front(&wire).map_err(io::Error::other)?)?;
    io::stdout().flush()
}
