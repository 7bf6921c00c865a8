//! What one run costs to make, to send and to check.

use std::io::Write;
use std::path::Path;
use std::sync::{Arc, Mutex};
use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use kestrel_chain::{
    Bundle, Choices, NAME_LEAD_BLOCKS, Prover, RUN_BLOCKS, Run, Span, Statement, Txid, Verifier,
};
use kestrel_ledger::apply;
use kestrel_proof::{RunProver, RunVerifier};
use kestrel_prover::Build;
use kestrel_store::{LedgerView, Limits, MemoryDisk, Options, Store};
use kestrel_traffic::{MARK, World};
use kestrel_worker::{Namer, Naming};
use serde::Serialize;

use crate::Shape;

const CHECKS: usize = 5;
/// So many mean blocks leave no plain coin from before them, so the earlier ones can be made quickly.
const WHOLE_BLOCKS: u32 = 600;

/// Bytes are for each block. Times are for the whole run, and only proving uses several threads.
/// Those of checks are the least of five.
#[derive(Clone, Copy, Debug, Serialize)]
pub struct RunReport {
    pub bundle_bytes: usize,
    pub bytes_without_proofs: usize,
    /// With proofs: all of the run, what a node that catches up fetches of it, and its front.
    pub run_bytes: usize,
    pub fetched_bytes: usize,
    pub front_bytes: usize,
    pub proven_blocks: usize,
    pub choose_ms: f64,
    pub encode_ms: f64,
    pub prove_ms: f64,
    /// Writing the glossary from the earliest ledger that the names were chosen for.
    pub look_up_ms: f64,
    pub decode_ms: f64,
    pub verify_ms: f64,
}

/// Times the proof system apart from the run's own work. With no prover, proofs are empty.
struct Timed {
    prover: Option<RunProver>,
    spent: Mutex<Duration>,
}

impl Timed {
    fn charge<T>(&self, work: impl FnOnce() -> T) -> T {
        let (started, result) = (Instant::now(), work());
        *self.spent.lock().expect("nothing panics with it") += started.elapsed();
        result
    }

    /// The result, and the milliseconds outside the proof system and inside it.
    fn split<T>(&self, work: impl FnOnce() -> T) -> (T, f64, f64) {
        let (started, result) = (Instant::now(), work());
        let inside = std::mem::take(&mut *self.spent.lock().expect("nothing panics with it"));
        let ms = |time: Duration| (time.as_secs_f64() * 1e4).round() / 10.0;
        (result, ms(started.elapsed() - inside), ms(inside))
    }
}

impl Prover for Timed {
    fn max_nodes(&self) -> usize {
        self.prover.unwrap_or(RunProver::LARGEST).max_nodes()
    }

    fn proof_bytes(&self, nodes: usize) -> usize {
        RunProver::LARGEST.proof_bytes(nodes)
    }

    fn prove(&self, statement: &Statement, leaves: &[Vec<Txid>]) -> Vec<u8> {
        self.charge(|| self.prover.map(|it| it.prove(statement, leaves)).unwrap_or_default())
    }
}

impl Verifier for Timed {
    fn accepts(&self, statement: &Statement, proof: &[u8]) -> bool {
        self.charge(|| self.prover.is_none() || RunVerifier.accepts(statement, proof))
    }
}

/// The front of the run, from one of the provers that a release ships, as a provider would get it.
fn prove_with(program: &Path, bundles: &[Bundle], choices: Option<Choices>) -> Result<Vec<u8>> {
    let mut child = kestrel_prover::command(program).spawn()?;
    let mut input = child.stdin.take().expect("it was asked for");
    input.write_all(&kestrel_prover::order(
        MARK,
        RunProver::LARGEST.memory_bytes(),
        bundles,
        choices,
    ))?;
    let output = child.wait_with_output()?;
    ensure!(output.status.success(), "{} ended with {}", program.display(), output.status);
    Ok(output.stdout)
}

/// The bundles of the span that has the shape's last block, its naming, and the earliest ledger that can read it.
fn last_span(shape: &Shape) -> Result<(Vec<Bundle>, Naming, LedgerView)> {
    let height = shape.history().height();
    let span = Span::of(height);
    let shape = Shape { blocks: shape.blocks + span.last() - height, ..*shape };
    let history = shape.history().with_bare_past(WHOLE_BLOCKS);
    let mut world = World::new(&history);
    let genesis = world.genesis().clone();
    let mut blocks = world.blocks().skip(genesis.block.height as usize);
    let first = blocks.next().context("the history has no genesis")?;
    let options = Options::new(history.params.clone(), genesis, first.chain.checkpoint());
    let options = Options { limits: Limits::roomy(), ..options };
    let mut store = Store::open(Arc::new(MemoryDisk::new()), options)?;
    let (mut namer, mut naming) = (Namer::default(), None);
    let (mut bundles, mut earliest) = (Vec::new(), store.view().clone());
    for block in blocks {
        let (height, bundle) = (block.id().height, block.bundle(MARK)?);
        let delta = store.read(|view| apply(view, height, &bundle))??;
        store.commit(&block.chain, &delta)?;
        store.run_tasks()?;
        naming = namer.on_applied(store.view(), &(&bundle).into(), &delta);
        if height + 1 + NAME_LEAD_BLOCKS == span.first() {
            earliest = store.view().clone();
        }
        bundles.extend((height >= span.first()).then_some(bundle));
    }
    Ok((bundles, naming.context("the span starts before the genesis")?, earliest))
}

/// Measures the run of the span that has the shape's last block.
pub fn run(shape: &Shape, prover_mb: u32) -> Result<RunReport> {
    let prover = RunProver::within(u64::from(prover_mb) * 1_000_000);
    ensure!(prover.is_some() || prover_mb == 0, "no proof can be made in {prover_mb} MB");
    ensure!(shape.blocks >= RUN_BLOCKS, "a run has {RUN_BLOCKS} blocks");
    let (bundles, naming, ledger) = last_span(shape)?;

    let timed = Timed { prover, spent: Mutex::default() };
    let (choices, choose_ms, _) = timed.split(|| naming.choose());
    let is_largest = prover.is_some_and(|it| it.max_nodes() == RunProver::LARGEST.max_nodes());
    let quicker = Build::quickest_beside(&std::env::current_exe()?).filter(|_| is_largest);
    let (wire, encode_ms, prove_ms) = match quicker {
        Some(program) => {
            let (front, prove_ms, _) = timed.split(|| prove_with(&program, &bundles, choices));
            let front = front?;
            let (wire, encode_ms, _) = timed.split(|| Run::complete(&front, &bundles));
            (wire, encode_ms, prove_ms)
        }
        None => timed.split(|| Run::encode_with_names(MARK, &bundles, &timed, choices.as_ref())),
    };
    let (wire, last) = (wire?, bundles[bundles.len() - 1].block_hash());
    let (mut decode_ms, mut verify_ms, mut proven_blocks) = (f64::MAX, f64::MAX, 0);
    let (fetched, mut look_up_ms) = (&wire[..wire.len() - Run::glossary_bytes(&wire)], f64::MAX);
    for _ in 0..CHECKS {
        let (guessed, took, _) = timed.split(|| Run::guess_glossary(fetched.into(), &ledger));
        ensure!(guessed.as_ref() == Some(&wire), "the ledger gives another glossary");
        look_up_ms = look_up_ms.min(took);
        let (run, outside, inside) = timed.split(|| Run::verify(last, MARK, wire.clone(), &timed));
        (decode_ms, verify_ms) = (decode_ms.min(outside), verify_ms.min(inside));
        let run = run?;
        let mut pairs = run.blocks().iter().zip(&bundles);
        ensure!(pairs.all(|(block, bundle)| block.marked().eq(bundle.marked())), "the run differs");
        proven_blocks = run.blocks().iter().filter(|block| block.rests_on_proof()).count();
    }
    let each = |bytes: usize| bytes / bundles.len();
    Ok(RunReport {
        bundle_bytes: each(bundles.iter().map(|bundle| bundle.wire().len()).sum()),
        bytes_without_proofs: each(Run::encode(MARK, &bundles, None)?.len()),
        run_bytes: each(wire.len()),
        fetched_bytes: each(fetched.len()),
        front_bytes: each(Run::front(&wire)?.len()),
        proven_blocks,
        choose_ms,
        encode_ms,
        prove_ms,
        look_up_ms,
        decode_ms,
        verify_ms,
    })
}
