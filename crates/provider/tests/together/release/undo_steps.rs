//! Downloads of a release's undo steps that are cut short.

use std::io;
use std::sync::atomic::{AtomicUsize, Ordering::SeqCst};
use std::sync::{Arc, RwLock};

use kestrel_basechain::Order;
use kestrel_node::{Config, Hooks};
use kestrel_store::{Appender, Disk, Folder};

use super::pin_undoable_release;
use crate::bench::{Bench, LOAD, eventually, rpc};

/// A folder in which the last act of a step's download waits for a lock.
struct SlowSteps {
    folder: Folder,
    gate: RwLock<()>,
    begun: AtomicUsize,
    ending: AtomicUsize,
}

impl kestrel_store::DiskOverlay for SlowSteps {
    fn under(&self) -> &dyn Disk {
        &self.folder
    }

    fn create(&self, name: &str) -> io::Result<Box<dyn Appender>> {
        self.begun.fetch_add(name.starts_with("undo-").into(), SeqCst);
        self.folder.create(name)
    }

    fn rename(&self, from: &str, to: &str) -> io::Result<()> {
        if to.ends_with(".step") {
            self.ending.fetch_add(1, SeqCst);
            drop(self.gate.read());
        }
        self.folder.rename(from, to)
    }
}

#[test]
fn a_step_is_not_begun_again_while_a_download_that_was_given_up_still_writes_it() {
    let mut bench = Bench::new(1);
    let snapshot = Some(pin_undoable_release(&mut bench, false, &[16, 12]));
    let config = Config { snapshot, ..bench.config("p0") };
    let (gate, begun, ending) = Default::default();
    let folder = Folder::open(&config.folder).unwrap();
    let disk = Arc::new(SlowSteps { folder, gate, begun, ending });
    let shut = disk.gate.write();
    let hooks = Hooks { disk: Some(disk.clone()), ..bench.hooks() };
    let provider = bench.provider_with(0, config, rpc(&bench.base), hooks);
    eventually(|| (disk.ending.load(SeqCst) == 1).then_some(()).ok_or("no step has come".into()));

    // A reload gives up the download, as a fork below the release does.
    let runtime = tokio::runtime::Builder::new_current_thread().build().unwrap();
    runtime.block_on(provider.handle().reload());
    bench.mine(Order::extend(1, LOAD));
    bench.expect_current(&provider);
    drop(shut);
    eventually(|| {
        let steps = disk.list().unwrap().into_iter().filter(|it| it.name.ends_with(".step"));
        (steps.count() == 2).then_some(()).ok_or("a step is missing".into())
    });
    assert_eq!(disk.begun.load(SeqCst), 2);
}
