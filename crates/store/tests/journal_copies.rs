//! Journals in folders that are copied, put back, cloned, full or hard to examine.

use std::sync::Arc;

use kestrel_store::{Disk, Error, Journal, MemoryDisk, Result};

fn open(disk: &(impl Disk + Clone + 'static)) -> Result<(Journal, String)> {
    let (journal, records) = Journal::open(Arc::new(disk.clone()), "wallet")?;
    Ok((journal, String::from_utf8(records.concat()).unwrap()))
}

/// One run of a node, which writes each letter as a batch.
fn run(disk: &(impl Disk + Clone + 'static), letters: &str) {
    add(&mut open(disk).unwrap().0, letters);
}

fn add(journal: &mut Journal, letters: &str) {
    letters.bytes().for_each(|letter| journal.append(&[letter]).unwrap());
}

fn files(disk: &MemoryDisk) -> Vec<(String, Vec<u8>)> {
    let names = disk.list().unwrap().into_iter().map(|file| file.name);
    names.map(|name| (name.clone(), disk.map(&name).unwrap().to_vec())).collect()
}

fn copy(from: &MemoryDisk, to: &MemoryDisk, suffix: &str) {
    for (name, bytes) in files(from).iter().filter(|(name, _)| name.ends_with(suffix)) {
        to.create(name).unwrap().append(bytes).unwrap();
    }
}

#[test]
fn a_copy_that_is_put_back_opens_whole_and_the_newer_files_are_kept() {
    let disk = MemoryDisk::new();
    let (mut journal, _) = open(&disk).unwrap();
    add(&mut journal, "ab");
    let saved = disk.fork();
    add(&mut journal, "c");
    run(&disk, "de");
    let newer = files(&disk)[2..4].to_vec();
    copy(&saved, &disk, "");

    for _ in 0..2 {
        let (journal, found) = open(&disk).unwrap();
        assert_eq!((found.as_str(), journal.was_put_back()), ("ab", true));
    }
    run(&disk, "xy");
    let (journal, found) = open(&disk).unwrap();
    assert_eq!((found.as_str(), journal.was_put_back()), ("abxy", false));
    let orphans = Journal::orphans(&disk, "wallet").unwrap();
    let kept = Vec::from_iter(orphans.iter().map(|name| disk.map(name).unwrap().to_vec()));
    assert_eq!(kept, Vec::from_iter(newer.into_iter().map(|(_, bytes)| bytes)));
}

#[test]
fn a_copy_that_went_its_own_way_is_not_joined_to_later_records() {
    for theirs in ["x", "xy", "xyz"] {
        let disk = MemoryDisk::new();
        run(&disk, "a");
        let other = disk.fork();
        run(&other, theirs);
        run(&disk, "bc");
        run(&disk, "de");
        copy(&other, &disk, "");
        assert_eq!(open(&disk).unwrap().1, format!("a{theirs}"));
    }
}

#[test]
fn twins_from_different_copies_are_refused_until_one_is_moved_away() {
    let disk = MemoryDisk::new();
    run(&disk, "a");
    let other = disk.fork();
    run(&other, "x");
    run(&disk, "bcd");
    copy(&other, &disk, "2.mirror");
    let before = files(&disk);
    let refusal = open(&disk).map(drop).unwrap_err().to_string();
    assert!(refusal.contains("different copies of the data folder"), "{refusal}");
    assert_eq!(files(&disk), before);
    assert_eq!(Journal::first_record(&disk, "wallet").unwrap(), b"a");
    disk.remove("wallet-00000002.mirror").unwrap();
    assert_eq!(open(&disk).unwrap().1, "abcd");
}

#[test]
fn a_fold_keeps_the_files_of_another_journal() {
    let (disk, other) = (MemoryDisk::new(), MemoryDisk::new());
    run(&other, "KEYS");
    run(&disk, "a");
    open(&disk).unwrap().0.rewrite(&[b"a"]).unwrap();
    copy(&other, &disk, "");
    (0..20).for_each(|_| run(&disk, "b"));
    assert_eq!(open(&disk).unwrap().1, format!("a{}", "b".repeat(20)));
    let left = files(&disk);
    assert!(left.len() < 20, "there was a fold");
    other.remove("wallet-newest").unwrap();
    assert!(files(&other).iter().all(|(_, bytes)| left.iter().any(|(_, kept)| kept == bytes)));
}

#[test]
fn a_lost_segment_and_a_last_batch_damaged_in_both_copies_are_reported() {
    let whole = MemoryDisk::new();
    ["ab", "cd", "ef"].iter().for_each(|letters| run(&whole, letters));
    for (segment, is_removed) in [(1, true), (2, true), (1, false), (2, false), (3, false)] {
        let disk = whole.fork();
        for copy in ["journal", "mirror"] {
            let name = format!("wallet-{segment:08}.{copy}");
            match is_removed {
                true => disk.remove(&name).unwrap(),
                false => disk.damage(&name, |bytes| *bytes.last_mut().unwrap() ^= 1).unwrap(),
            }
        }
        let before = files(&disk);
        assert!(matches!(open(&disk), Err(Error::Damaged { .. })), "{segment}, {is_removed}");
        assert_eq!(files(&disk), before);
    }
}

#[test]
fn a_write_that_a_full_disk_refuses_takes_no_room_and_never_comes_back() {
    let whole = MemoryDisk::new();
    // One more segment than is left unfolded, so each start tries to write everything anew.
    open(&whole).unwrap().0.append(&[b'a'; 2000]).unwrap();
    (0..16).for_each(|_| run(&whole, "b"));
    let (used, saved) = (whole.used_bytes(), open(&whole.fork()).unwrap().1);
    for room in (100..4000).step_by(100) {
        let disk = whole.fork();
        disk.set_capacity(Some(used + room));
        for seed in 0..3 {
            let (mut journal, found) = open(&disk).unwrap();
            assert_eq!(found, saved);
            assert!(journal.append(&[b'x'; 2000]).is_err() && !journal.is_in_doubt());
            assert_eq!(disk.used_bytes(), used);
            disk.lose_power(seed);
        }
        run(&disk, "c");
        assert_eq!(open(&disk).unwrap().1, saved.clone() + "c");
    }
}

#[cfg(unix)]
mod real_folders {
    use std::fs;

    use kestrel_store::Folder;

    use super::*;

    #[test]
    fn a_hard_linked_clone_ignores_what_the_original_adds_to_their_shared_files() {
        let root = tempfile::tempdir().unwrap();
        let [a, b] = ["a", "b"].map(|name| Folder::open(root.path().join(name)).unwrap());
        let (mut original, _) = open(&a).unwrap();
        add(&mut original, "ab");
        for file in a.list().unwrap() {
            fs::hard_link(a.path().join(&file.name), b.path().join(&file.name)).unwrap();
        }
        run(&b, "x");
        add(&mut original, "cde");
        assert_eq!([open(&a).unwrap().1, open(&b).unwrap().1], ["abcde", "abx"]);
    }

    #[test]
    fn a_hard_linked_clone_is_a_copy_and_its_original_never_becomes_one() {
        let root = tempfile::tempdir().unwrap();
        let folder = |name| Folder::open(root.path().join(name)).unwrap();
        let is_copy = |name| open(&folder(name)).unwrap().0.was_put_back();
        let live = folder("live");
        run(&live, "ab");
        // File systems read a coarse clock.
        std::thread::sleep(std::time::Duration::from_millis(50));
        let clone = folder("clone");
        for file in live.list().unwrap() {
            fs::hard_link(live.path().join(&file.name), clone.path().join(&file.name)).unwrap();
        }
        assert_eq!(["live", "clone"].map(is_copy), [false, true]);
        run(&live, "c");
        assert_eq!(["live", "clone"].map(is_copy), [false, true]);

        fs::rename(live.path(), root.path().join("moved")).unwrap();
        fs::rename(clone.path(), live.path()).unwrap();
        assert_eq!(["moved", "live"].map(is_copy), [false, true]);
        run(&live, "x");
        assert_eq!(["moved", "live"].map(is_copy), [false, false]);
    }

    #[test]
    fn hard_links_that_return_to_their_own_folder_are_a_copy() {
        let root = tempfile::tempdir().unwrap();
        let [live, saved] = ["live", "saved"].map(|it| Folder::open(root.path().join(it)).unwrap());
        let link = |from: &Folder, to: &Folder| {
            for file in from.list().unwrap() {
                fs::hard_link(from.path().join(&file.name), to.path().join(&file.name)).unwrap();
            }
        };
        run(&live, "ab");
        link(&live, &saved);
        run(&live, "c");
        live.list().unwrap().iter().for_each(|file| live.remove(&file.name).unwrap());
        link(&saved, &live);
        let (journal, found) = open(&live).unwrap();
        assert_eq!(found, "ab");
        assert!(journal.was_put_back());
        run(&live, "x");
        assert!(!open(&live).unwrap().0.was_put_back());

        // A clone that is only tried out leaves the original one.
        let tried = Folder::open(root.path().join("tried")).unwrap();
        link(&live, &tried);
        run(&tried, "yz");
        run(&tried, "yz");
        assert!(!open(&live).unwrap().0.was_put_back());
    }

    #[test]
    fn hard_links_from_before_an_upgrade_are_a_copy_once_the_folder_has_moved_on() {
        let root = tempfile::tempdir().unwrap();
        let [live, saved] = ["live", "saved"].map(|it| Folder::open(root.path().join(it)).unwrap());
        run(&live, "ab");
        for file in live.list().unwrap() {
            // The markers of release 0.7.0 name no folder.
            let name = file
                .name
                .split_once("-in")
                .map_or(file.name.clone(), |(start, _)| format!("{start}.2"));
            live.rename(&file.name, &name).unwrap();
            fs::hard_link(live.path().join(&name), saved.path().join(&name)).unwrap();
        }
        run(&live, "c");
        assert!(!open(&live).unwrap().0.was_put_back());
        fs::remove_dir_all(live.path()).unwrap();
        fs::rename(saved.path(), live.path()).unwrap();
        let (journal, found) = open(&live).unwrap();
        assert_eq!(found, "ab");
        assert!(journal.was_put_back());
    }

    #[test]
    fn files_that_cannot_be_examined_are_not_taken_for_missing_ones() {
        let root = tempfile::tempdir().unwrap();
        let folder = Folder::open(root.path()).unwrap();
        run(&folder, "ab");
        run(&folder, "cd");
        // Any `stat` of a link to itself fails, and not with "no such file".
        let spoil = |name: &str| {
            fs::remove_file(root.path().join(name)).unwrap();
            std::os::unix::fs::symlink(name, root.path().join(name)).unwrap();
        };
        spoil("wallet-00000002.journal");
        assert_eq!(open(&folder).unwrap().1, "abcd");
        ["wallet-00000003.journal", "wallet-00000003.mirror"].into_iter().for_each(spoil);
        assert!(matches!(open(&folder), Err(Error::Disk { .. })));
    }
}

#[test]
fn a_last_batch_that_is_cut_off_both_copies_is_reported() {
    let disk = MemoryDisk::new();
    let (mut journal, _) = open(&disk).unwrap();
    add(&mut journal, "a");
    let earlier = disk.fork();
    add(&mut journal, "b");
    [".journal", ".mirror"].iter().for_each(|suffix| copy(&earlier, &disk, suffix));
    assert_goes_back(&disk, "a");
}

#[test]
fn a_lost_last_segment_and_a_copy_from_the_same_run_are_reported() {
    let disk = MemoryDisk::new();
    run(&disk, "a");
    let (mut journal, _) = open(&disk).unwrap();
    add(&mut journal, "b");
    let saved = disk.fork();
    add(&mut journal, "c");

    let cut = disk.fork();
    cut.remove("wallet-00000002.journal").unwrap();
    cut.remove("wallet-00000002.mirror").unwrap();
    assert_goes_back(&cut, "a");
    copy(&saved, &disk, "");
    assert_goes_back(&disk, "ab");
}

#[test]
fn a_copy_that_is_brought_up_to_date_reports_nothing() {
    let (disk, saved) = (MemoryDisk::new(), MemoryDisk::new());
    for runs in 1..40 {
        run(&disk, "ab");
        copy(&disk, &saved, "");
        let (journal, found) = open(&saved.fork()).unwrap();
        assert_eq!((found, journal.was_put_back()), ("ab".repeat(runs), false));
    }
}

#[test]
fn a_first_write_that_failed_and_stayed_is_not_taken_for_a_copy() {
    let mut doubts = 0;
    for operations in 0..8 {
        let disk = MemoryDisk::new();
        let (mut journal, _) = open(&disk).unwrap();
        disk.fail_after(operations);
        if journal.append(b"x").is_ok() {
            continue;
        }
        doubts += u32::from(journal.is_in_doubt());
        disk.fail_after(1000);
        add(&mut journal, "ab");
        let (journal, found) = Journal::open_choosing(
            Arc::new(disk),
            "wallet",
            |_, _| false,
            |_| Ok(false),
            |_, _| false,
        )
        .unwrap();
        assert_eq!((found.concat(), journal.was_put_back()), (b"ab".to_vec(), false));
    }
    assert!(doubts > 0);
}

/// The journal opens as `letters` and reports a loss, of which a file tells after the next write.
fn assert_goes_back(disk: &MemoryDisk, letters: &str) {
    let (mut journal, found) = open(disk).unwrap();
    assert_eq!((found.as_str(), journal.was_put_back()), (letters, true));
    add(&mut journal, "z");
    let (journal, found) = open(disk).unwrap();
    assert_eq!((found, journal.was_put_back()), (format!("{letters}z"), false));
    assert!(!Journal::orphans(disk, "wallet").unwrap().is_empty());
}

#[test]
fn a_copy_that_is_put_back_over_a_replaced_journal_is_noticed() {
    let clock = Arc::default();
    let [saved, disk] = [(); 2].map(|()| MemoryDisk::with_births(&clock));
    run(&saved, "ab");
    run(&disk, "x");
    open(&disk).unwrap().0.rewrite(&[b"y"]).unwrap();
    copy(&saved, &disk, "");
    assert_goes_back(&disk.fork(), "ab");
    let (mut journal, found) = Journal::open_choosing(
        Arc::new(disk.clone()),
        "wallet",
        |_, _| false,
        |_| Ok(false),
        |_, _| false,
    )
    .unwrap();
    assert_eq!((found.concat(), journal.was_put_back()), (b"ab".to_vec(), true));
    journal.secure().unwrap();
    assert_eq!(open(&disk).unwrap().1, "ab");
    assert_eq!(Journal::orphans(&disk, "wallet").unwrap().len(), 2);
}
