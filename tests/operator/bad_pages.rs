//! A real process that meets a mapped page which the system can't supply.

use std::fs::{self, File};
use std::path::PathBuf;
use std::process::Stdio;
use std::time::Duration;

use kestrel_basechain::Order;
use kestrel_ledger::Owner;
use kestrel_traffic::Load;
use serde_json::Value;

use crate::{Running, Site, eventually, kestrel};

const NODE: &str = "node --data-dir t --network network.toml";
const RESTARTED: &str = "started again because a mapped file could not be read";

/// A provider, and a stopped node's folder with one snapshot in it.
struct Victim {
    site: Site,
    table: PathBuf,
    /// Asks for a balance that lies in the snapshot.
    question: String,
    /// The provider's answer.
    truth: Value,
    #[cfg_attr(not(target_os = "linux"), expect(dead_code, reason = "it only has to run"))]
    provider: Running,
}

impl Victim {
    fn new() -> Self {
        let site = Site::new();
        site.base.client().mine(&Order::extend(100, Load::new(5, 20))).unwrap();
        let provider = site.start("provider run --data-dir p", "provider.log");
        let _node = site.start(NODE, "first.log");
        let table = eventually(|| {
            let files = fs::read_dir(site.path("t")).into_iter().flatten().flatten();
            let is_table = |path: &PathBuf| path.extension() == Some("table".as_ref());
            files.map(|file| file.path()).find(is_table).ok_or("there is no snapshot")
        });
        let owners = site.owners.iter().map(Owner::to_string);
        let question = format!("balance {}", Vec::from_iter(owners).join(" "));
        let truth = eventually(|| answer(&site, &question, "p"));
        Self { site, table, question, truth, provider }
    }

    /// Requires this very process to give the right answer, after one restart and without the file.
    fn expect_recovery(&self, node: &mut Running, is_bad: impl Fn(&fs::Metadata) -> bool) {
        let reply = eventually(|| {
            assert_eq!(node.0.try_wait().unwrap(), None, "the node has died");
            answer(&self.site, &self.question, "t")
        });
        assert_eq!(reply, self.truth);
        let log = fs::read_to_string(self.site.path("node.log")).unwrap();
        assert_eq!(log.matches(RESTARTED).count(), 1, "{log}");
        assert!(!self.table.symlink_metadata().is_ok_and(|file| is_bad(&file)));
    }
}

fn answer(site: &Site, question: &str, folder: &str) -> Result<Value, String> {
    let reply = kestrel(site.folder.path(), &format!("{question} --data-dir {folder}"))?;
    let tip = site.base.client().tip().unwrap().hash.to_string();
    (reply["block"]["hash"] == tip).then(|| reply["balances"].clone()).ok_or(reply.to_string())
}

#[test]
fn a_node_outlives_a_snapshot_that_is_cut_short_under_its_mapping() {
    let victim = Victim::new();
    let mut node = victim.site.start(NODE, "node.log");
    eventually(|| answer(&victim.site, &victim.question, "t"));
    File::options().write(true).open(&victim.table).unwrap().set_len(0).unwrap();
    victim.expect_recovery(&mut node, |file| file.len() == 0);
}

#[test]
fn a_node_that_is_told_to_stop_as_it_meets_such_a_page_does_not_start_again() {
    let victim = Victim::new();
    let site = &victim.site;
    let mut command = site.command(&format!("{NODE} --api 127.0.0.1:0"));
    // After an earlier fault, a node waits a second before it starts again.
    command.env("KESTREL_AFTER_BUS_ERROR", "1").stderr(Stdio::null());
    let mut node = Running(command.spawn().unwrap());
    eventually(|| answer(site, &victim.question, "t"));

    File::options().write(true).open(&victim.table).unwrap().set_len(0).unwrap();
    let mut asking = site.command(&format!("{} --data-dir t", victim.question));
    let _asking = Running(asking.stdout(Stdio::null()).stderr(Stdio::null()).spawn().unwrap());
    // This aims the signal at that second. The node must end whenever it comes.
    std::thread::sleep(Duration::from_millis(500));
    node.signal("TERM");
    eventually(|| node.0.try_wait().unwrap().ok_or("the node still runs"));
}

#[cfg(target_os = "linux")]
#[test]
#[ignore = "needs the right to mount a FUSE file system"]
fn a_node_outlives_a_snapshot_with_a_sector_that_the_device_cannot_read() {
    let victim = Victim::new();
    fs::rename(&victim.table, victim.site.path("original")).unwrap();
    let _mount = device::wear_out(&victim);
    let mut node = victim.site.start(NODE, "node.log");
    victim.expect_recovery(&mut node, fs::Metadata::is_symlink);
}

#[cfg(target_os = "linux")]
#[test]
#[ignore = "needs the right to mount a FUSE file system"]
fn a_release_that_the_device_cannot_read_is_fetched_from_other_nodes() {
    let mut victim = Victim::new();
    let site = &victim.site;
    site.base.client().mine(&Order::extend(100, Load::new(0, 1))).unwrap();
    eventually(|| answer(site, &victim.question, "p"));
    site.json("snapshot build --data-dir p --out original --pin-in network.toml");
    drop(victim.provider);
    victim.provider = site.start(
        "provider run --data-dir p --network network.toml --snapshot original",
        "provider.log",
    );

    let network = kestrel_network::Network::read(&site.path("network.toml")).unwrap();
    let pin = kestrel_store::Pin(network.release.unwrap().hash);
    fs::remove_dir_all(site.path("t")).unwrap();
    fs::create_dir(site.path("t")).unwrap();
    victim.table = site.path("t").join(pin.file_name());
    // The node's copy is a link to the file that came with the release, so both are bad.
    let _mount = device::wear_out(&victim);
    let mut node = site.start(&format!("{NODE} --snapshot device"), "node.log");
    victim.expect_recovery(&mut node, fs::Metadata::is_symlink);
    let fetched = eventually(|| fs::read(&victim.table).map_err(|error| error.to_string()));
    assert!(fetched == fs::read(site.path("original")).unwrap());
}

#[cfg(target_os = "linux")]
mod device {
    use std::time::Duration;

    use fuser::*;

    use super::{File, PathBuf, Victim, fs};

    /// Enough of a table's end for it to open as if it were sound.
    const READABLE_TAIL_BYTES: usize = 8_192;

    /// A file system of one file, of which only the end can be read.
    struct Worn(PathBuf);

    /// Serves the file `original` as `device`, and links the victim's table to that.
    pub fn wear_out(victim: &Victim) -> BackgroundSession {
        let (original, device) = (victim.site.path("original"), victim.site.path("device"));
        File::create(&device).unwrap();
        std::os::unix::fs::symlink(&device, &victim.table).unwrap();
        spawn_mount(Worn(original), &device, &Config::default()).unwrap()
    }

    impl Filesystem for Worn {
        fn getattr(&self, _: &Request, ino: INodeNo, _: Option<FileHandle>, reply: ReplyAttr) {
            let real = FileAttr::try_from(&self.0.metadata().unwrap()).unwrap();
            reply.attr(&Duration::ZERO, &FileAttr { ino, ..real });
        }

        fn read(
            &self,
            _: &Request,
            _: INodeNo,
            _: FileHandle,
            offset: u64,
            size: u32,
            _: OpenFlags,
            _: Option<LockOwner>,
            reply: ReplyData,
        ) {
            let bytes = fs::read(&self.0).unwrap();
            match bytes.get(offset as usize..).filter(|rest| rest.len() <= READABLE_TAIL_BYTES) {
                Some(rest) => reply.data(&rest[..rest.len().min(size as usize)]),
                None => reply.error(Errno::EIO),
            }
        }
    }
}
