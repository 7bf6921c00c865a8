//! Proves the runs that the machine asks for, in a process of its own. If that fails, the provider goes on.

use std::io;

use bytes::Bytes;
use kestrel_chain::{Extent, Run};
use kestrel_node::{Handle, ProverCommand, Setup, blocking};
use kestrel_proof::RunProver;
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::process::Command;

use crate::naming::Names;

/// By default a provider proves only if that takes at most one part in this many of its machine's memory.
const MEMORY_SHARE: u64 = 3;

/// The memory to give the prover on a machine that has so much, if the operator says nothing.
pub fn usual_prover_memory(machine_bytes: u64) -> Option<u64> {
    Some(least_prover_memory()).filter(|needed| needed * MEMORY_SHARE <= machine_bytes)
}

/// A smaller prover would make more proofs, and nodes refuse a run that is not [lean](Run::is_lean).
pub fn least_prover_memory() -> u64 {
    RunProver::LARGEST.memory_bytes()
}

pub fn attach(setup: &mut Setup) {
    let handle = setup.handle();
    let Some(prover) = handle.config().prover.clone() else { return };
    let names = Names::attach(setup);
    setup.spawn(async move {
        let mut wanted = handle.run_to_prove();
        loop {
            let extent = *wanted.borrow_and_update();
            let work = async {
                if let Some(extent) = extent {
                    let front = prove(&handle, &prover, names.clone(), extent).await;
                    match &front {
                        Ok(front) if Run::has_proofs(front) => {
                            tracing::info!(%extent, "proved a run")
                        }
                        Ok(_) => tracing::info!(%extent, "a run is shorter without a proof"),
                        Err(error) => tracing::warn!(%extent, %error, "cannot prove a run"),
                    }
                    handle.proven(extent, front.ok()).await;
                }
                std::future::pending::<()>().await
            };
            // Dropping the work ends its process.
            tokio::select! {
                () = work => {}
                changed = wanted.changed() => if changed.is_err() { return },
            }
        }
    });
}

/// Returns the front of the extent's run.
async fn prove(
    handle: &Handle,
    prover: &ProverCommand,
    names: Names,
    extent: Extent,
) -> io::Result<Bytes> {
    let (reader, mark, memory_bytes) =
        (handle.reader(), handle.network().mark, prover.memory_bytes);
    let order = blocking(move || {
        let bundles = reader?.bundles_of(extent)?;
        let choices = names.choices(bundles.last()?.block_hash());
        Some(kestrel_prover::order(mark, memory_bytes, &bundles, choices))
    });
    let order =
        order.await.ok_or_else(|| io::Error::other("its bundles are not all in the log"))?;

    let mut command = Command::from(kestrel_prover::command(&prover.program));
    command.args(&prover.arguments).kill_on_drop(true);
    let mut child = command.spawn()?;
    let pipes = child.stdin.take().zip(child.stdout.take());
    let (mut input, mut output) = pipes.expect("both were asked for");
    input.write_all(&order).await?;
    let mut front = Vec::new();
    output.read_to_end(&mut front).await?;
    match child.wait().await? {
        status if status.success() => Ok(front.into()),
        status => {
            Err(io::Error::other(format!("the prover ended with {status}; it may lack memory")))
        }
    }
}
