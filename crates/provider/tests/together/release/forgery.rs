//! Building a release whose entries may be false.

use std::path::PathBuf;
use std::sync::Arc;

use kestrel_ledger::Delta;
use kestrel_node::store_options;
use kestrel_store::{Folder, MemoryDisk, Release, Stage, Store};
use kestrel_traffic::World;

use super::seals::reseal;
use crate::bench::{Bench, key};

/// The ledger hashes that a forged release states.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Hashes {
    /// Those of the true ledger, as a forger would put in.
    True,
    /// Those of its own false changes, as a faulty replay gives.
    Own,
}

impl Hashes {
    pub const BOTH: [Hashes; 2] = [Hashes::True, Hashes::Own];
}

/// Pins a release at height `at`, with undo steps to these heights, and returns its file. Every provider signs it.
/// `edit` may alter the changes of the block at each height.
pub fn pin_edited(
    bench: &mut Bench,
    at: u32,
    undo_to: &[u32],
    hashes: Hashes,
    mut edit: impl FnMut(u32, &mut Delta),
) -> PathBuf {
    let open = || Store::open(Arc::new(MemoryDisk::new()), store_options(&bench.network)).unwrap();
    let (mut truth, mut store) = (open(), open());
    let (mut earlier, mut swaps) = (Vec::new(), Vec::new());
    for block in World::new(&bench.history).blocks().skip(2).take_while(|it| it.id().height <= at) {
        if undo_to.contains(&store.chain().height()) {
            earlier.insert(0, Stage::from(store.view()));
        }
        let (height, bundle) = (block.id().height, block.bundle(bench.network.mark).unwrap());
        let mut delta =
            truth.read(|view| kestrel_ledger::apply(view, height, &bundle)).unwrap().unwrap();
        let true_hash = truth.commit(&block.chain, &delta).unwrap();
        edit(height, &mut delta);
        swaps.push((store.commit(&block.chain, delta).unwrap().0.to_vec(), true_hash.0.to_vec()));
    }
    swaps.retain(|_| hashes == Hashes::True);
    let (folder, name) = (Folder::open(bench.folder.path()).unwrap(), "release.snapshot");
    let release = Release::build_undoable(store.view(), &earlier, &folder, name).unwrap();
    let (steps, bytes, block) = (release.undo_steps(), release.bytes(), release.block());
    drop(release);

    let (path, undo_path) =
        (folder.path().join(name), folder.path().join(Release::undo_file_name(name)));
    if !steps.is_empty() {
        let (mut file, mut start) = (std::fs::read(&undo_path).unwrap(), 0);
        for step in steps {
            let pin = reseal(&mut file[start..][..step.bytes as usize], &swaps);
            swaps.push((step.pin.to_string().into_bytes(), pin.to_string().into_bytes()));
            start += step.bytes as usize;
        }
        std::fs::write(undo_path, file).unwrap();
    }
    let mut file = std::fs::read(&path).unwrap();
    let hash = reseal(&mut file, &swaps).0;
    std::fs::write(&path, file).unwrap();
    let ledger_hash = if hashes == Hashes::True { truth } else { store }.ledger_hash();
    bench.network.pin(kestrel_network::Release { hash, bytes, block });
    (0..)
        .take(bench.network.roster.providers.len())
        .for_each(|it| bench.network.sign_release(ledger_hash, &key(it)));
    path
}
