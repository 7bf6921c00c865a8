//! Release snapshots, and a node's own folder.
//!
//! Under libFuzzer the store takes every checksum as good, so that forged files reach the code behind
//! the checks. Only then may an answer be wrong; it may still not panic or hang.

use std::sync::{Arc, LazyLock};

use bytes::Bytes;
use kestrel_chain::Reader;
use kestrel_protocol::Job;
use kestrel_store::{Disk, Download, Journal, LedgerView, MemoryDisk, Piece, Release, Stage};

use crate::Target;
use crate::fixture::{FIXTURE, feed};

const CHECKSUMS_HOLD: bool = !cfg!(fuzzing);
const JOURNAL: &str = "wallet";
const RECORDS: [&[u8]; 3] = [b"keys", b"an offer", b"a swap"];

fn release() -> Vec<u8> {
    let (worker, _) = FIXTURE.open(FIXTURE.folder()).unwrap();
    let disk = MemoryDisk::new();
    let earlier: Vec<Stage> = worker.store().recent().take(1).map(Stage::from).collect();
    Release::build_undoable(worker.store().view(), &earlier, &disk, "release").unwrap();
    disk.map("release").unwrap().into()
}

/// A file that claims to be a release snapshot, which is then passed on piece by piece.
pub const RELEASE: Target = Target {
    name: "release",
    run: |data| {
        let Ok(release) = Release::from_bytes("release", Bytes::copy_from_slice(data), None) else {
            return;
        };
        let (disk, sound) = (MemoryDisk::new(), release.verify(drop).is_ok());
        if let Ok(asked) = postcard::from_bytes(data) {
            let _ = release.piece(asked);
        }
        let _ =
            (release.pin_with_steps(1), release.verify_undo("undo", &Bytes::copy_from_slice(data)));
        let mut download = Download::start(Arc::new(disk.clone()), release.pin()).unwrap();
        let _ = download.accept(Piece::Footer, Bytes::copy_from_slice(data));
        while let Some(&piece) = download.advance().unwrap().first() {
            let Ok(Some(bytes)) = release.piece(piece) else { return assert!(!sound) };
            assert!(download.accept(piece, bytes));
        }
        assert!(disk.map(&release.pin().file_name()).unwrap() == data);
    },
    seeds: || vec![release()],
};

static FOLDER: LazyLock<MemoryDisk> = LazyLock::new(|| {
    let disk = FIXTURE.folder();
    let (mut journal, _) = Journal::open(Arc::new(disk.clone()), JOURNAL).unwrap();
    RECORDS.iter().for_each(|record| journal.append(record).unwrap());
    disk
});

/// Changes to a node's files: each a file, a kind, an offset from the end, and a string of bytes.
pub const FOLDER_DAMAGE: Target = Target {
    name: "folder",
    run: |data| {
        let (disk, mut reader) = (FOLDER.fork(), Reader::new(data));
        while damage(&disk, &mut reader).is_some() {}
        if let Ok((_, records)) = Journal::open(Arc::new(disk.clone()), JOURNAL) {
            assert!(
                !CHECKSUMS_HOLD
                    || records.iter().zip(RECORDS).all(|(read, written)| read == written)
            );
        }
        let (mut worker, _) = FIXTURE.open(disk).unwrap();
        read_all(&worker.reader().view());
        // Each fall-back from damage loses some blocks, and the machine would bring them again.
        for _ in 0..4 {
            FIXTURE.main[1..].iter().for_each(|known| feed(&mut worker, known));
        }
        assert!(!CHECKSUMS_HOLD || worker.store().ledger_hash() == FIXTURE.below_tip(0).hash);
        read_all(&worker.reader().view());
        worker.run(Job::Revalidate { toward: FIXTURE.main[6].chain.clone() }, &mut ());
        read_all(&worker.reader().view());
    },
    seeds: || {
        let files = 0..FOLDER.list().unwrap().len() as u8;
        files.flat_map(|file| (0..4).map(move |kind| vec![file, kind, 60, 0, 1, 0xff])).collect()
    },
};

fn damage(disk: &MemoryDisk, reader: &mut Reader<'_>) -> Option<()> {
    let files = disk.list().unwrap();
    let ([file, kind, low, high], bytes) = (*reader.array()?, reader.script()?);
    let (name, back) = (
        &files.get(usize::from(file).checked_rem(files.len())?)?.name,
        usize::from(u16::from_le_bytes([low, high])),
    );
    match kind % 8 {
        0 => disk.remove(name),
        1 => disk.rename(name, &files[back % files.len()].name),
        2 => disk.damage(name, |file| file.truncate(file.len().saturating_sub(back))),
        _ => disk.damage(name, |file| {
            let at = file.len() - back % (file.len() + 1);
            file[at..].iter_mut().zip(bytes).for_each(|(old, new)| *old = *new);
        }),
    }
    .ok()
}

/// Reads the ledger in every way. A read may fail, but what it gives is the truth.
fn read_all(view: &LedgerView) {
    let known = FIXTURE.find(view.block()).unwrap_or(FIXTURE.below_tip(0));
    let mut right = view.ledger_hash() == known.hash;
    for (outpoint, entry) in &known.ledger.entries {
        let owned =
            known.ledger.entries.values().filter(|other| other.owner == entry.owner).count();
        right &= view.entry(outpoint).ok().is_none_or(|found| found == Some(*entry));
        right &= view
            .balance(&entry.owner)
            .ok()
            .is_none_or(|found| found == known.ledger.balance(&entry.owner));
        right &=
            view.entries_of(&entry.owner, None, 1000).ok().is_none_or(|found| found.len() == owned);
    }
    let _ = view.for_each_entry(|outpoint, entry| {
        right &= known.ledger.entries.get(&outpoint) == Some(&entry)
    });
    right &= view
        .headers(1, 100)
        .ok()
        .is_none_or(|headers| headers.last() == Some(known.chain.header()));
    assert!(right || !CHECKSUMS_HOLD);
}
