//! Building a release that has the true ledger hashes, whatever its entries.

use std::path::{Path, PathBuf};
use std::sync::Arc;

use kestrel_ledger::Delta;
use kestrel_node::store_options;
use kestrel_store::{Folder, MemoryDisk, Release, Stage, Store};
use kestrel_traffic::World;

use super::seals::{Flaw, reseal};
use crate::bench::Bench;

/// Pins a release at height `at`, with undo steps to these heights, and returns its file.
/// `edit` may alter the changes of the block at each height.
pub fn pin_edited(
    bench: &mut Bench,
    at: u32,
    undo_to: &[u32],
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
    bench.network.release = Some(kestrel_network::Release { hash, bytes, block });
    path
}

/// Puts a flaw into the pinned release's file, and pins it anew.
pub fn pin_flawed(bench: &mut Bench, snapshot: &Path, flaw: Flaw) {
    let mut file = std::fs::read(snapshot).unwrap();
    bench.network.release.as_mut().unwrap().hash = flaw.put_in(&mut file).0;
    std::fs::write(snapshot, file).unwrap();
}
