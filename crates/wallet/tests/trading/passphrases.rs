//! Changing the passphrase, on disks that fail and in folders that are mirrored.

use std::sync::Arc;
use std::sync::atomic::AtomicU64;

use kestrel_store::{Disk, MemoryDisk};
use kestrel_wallet::{Error, Signer, Vault, backup};
use kestrel_worker::wallet::WalletFile;

use crate::compaction::file_of;
use crate::trader::{Trader, market};

const SALTS: [[u8; 24]; 2] = [[0xa1; 24], [0xb2; 24]];

fn reseal(
    file: &mut WalletFile,
    owner: &Trader,
    passphrase: &str,
    salt: [u8; 24],
) -> Result<(), Error> {
    let seed = owner.seed();
    let sealed = (Vault::seal(&seed, passphrase, 8, salt).unwrap(), Signer::new(&seed, 1));
    file.reseal(sealed, |_| Ok(None))
}

/// Whether some file has the seed under each salt.
fn seals_on(disk: &MemoryDisk) -> [bool; 2] {
    let files = Vec::from_iter(disk.list().unwrap().iter().map(|it| disk.map(&it.name).unwrap()));
    SALTS.map(|salt| files.iter().any(|file| file.windows(salt.len()).any(|it| it == salt)))
}

#[test]
fn after_a_fault_at_any_step_one_passphrase_opens_the_whole_wallet_and_no_file_has_the_old_one() {
    let ((world, owner, _), before) = (market(), MemoryDisk::new());
    let mut file = file_of(&world, &owner, &before);
    reseal(&mut file, &owner, "", SALTS[0]).unwrap();
    let (cursor, mut outcomes) = (file.wallet().unwrap().cursor(), Vec::new());
    for operations in 0..70 {
        let disk = before.fork();
        let mut file = WalletFile::new(Arc::new(disk.clone()), world.network);
        file.saved().unwrap();
        disk.fail_after(operations);
        let told = reseal(&mut file, &owner, "new", SALTS[1]);
        assert_eq!(file.loaded().is_some_and(|it| it.is_encrypted()), told.is_ok());
        let before_cut = seals_on(&disk);
        disk.lose_power(operations);
        let after_cut = seals_on(&disk);

        let mut file = WalletFile::new(Arc::new(disk.clone()), world.network);
        let wallet = file.saved().unwrap();
        let is_changed = wallet.is_encrypted();
        assert!(
            matches!(told, Err(Error::InDoubt(_))) || is_changed == told.is_ok(),
            "{operations}"
        );
        wallet.events_after(cursor).unwrap();
        wallet.vault().unwrap().open(if is_changed { "new" } else { "" }).unwrap();
        assert!(!is_changed || seals_on(&disk) == [false, true], "{operations}");
        outcomes.push((is_changed, before_cut, after_cut));
    }
    // The faults reach from before the change's first step to past its last, and some leave both seals.
    assert_eq!(outcomes[0], (false, [true, false], [true, false]));
    assert!(matches!(outcomes[..], [.., (true, [false, true], _)]), "{outcomes:?}");
    assert!(outcomes.contains(&(true, [true, true], [true, true])), "{outcomes:?}");
}

#[test]
fn a_mirror_of_the_folder_and_a_new_backup_take_the_new_passphrase() {
    let ((world, owner, other), clock) = (market(), Arc::<AtomicU64>::default());
    let [disk, mirror] = [(); 2].map(|()| MemoryDisk::with_births(&clock));
    let mut file = file_of(&world, &owner, &disk);
    assert!(reseal(&mut file, &other, "stranger's", SALTS[0]).is_err());
    for (passphrase, salt) in ["old", "new"].into_iter().zip(SALTS) {
        reseal(&mut file, &owner, passphrase, salt).unwrap();
        for name in disk.list().unwrap().into_iter().map(|it| it.name) {
            mirror.create(&name).unwrap().append(&disk.map(&name).unwrap()).unwrap();
        }
    }
    let mut copy = WalletFile::new(Arc::new(mirror), world.network);
    let text = String::from_iter(backup::export(copy.read().unwrap(), [1; 32]).unwrap());
    let opens = |passphrase| backup::open(&text, &world.network, passphrase).is_ok();
    assert_eq!([opens("old"), opens("new")], [false, true]);
}

fn copy_files(from: &MemoryDisk, to: &MemoryDisk, is_copied: fn(&str) -> bool) {
    for name in from.list().unwrap().into_iter().map(|it| it.name).filter(|it| is_copied(it)) {
        to.create(&name).unwrap().append(&from.map(&name).unwrap()).unwrap();
    }
}

#[test]
fn a_copy_with_the_old_passphrase_that_is_put_back_is_opened_or_kept_but_never_deleted() {
    let ((world, owner, _), clock) = (market(), Arc::<AtomicU64>::default());
    let only_segments = |name: &str| name.ends_with(".journal") || name.ends_with(".mirror");
    for (is_put_back, opens) in [((|_| true) as fn(&str) -> bool, "old"), (only_segments, "lost")] {
        let [disk, saved] = [(); 2].map(|()| MemoryDisk::with_births(&clock));
        let mut file = file_of(&world, &owner, &disk);
        reseal(&mut file, &owner, "old", SALTS[0]).unwrap();
        copy_files(&disk, &saved, |_| true);
        reseal(&mut file, &owner, "lost", SALTS[1]).unwrap();
        copy_files(&saved, &disk, is_put_back);
        for _ in 0..3 {
            let mut file = WalletFile::new(Arc::new(disk.clone()), world.network);
            file.saved().unwrap().vault().unwrap().open(opens).unwrap();
            assert_eq!((seals_on(&disk), file.orphans().is_empty()), ([true; 2], false), "{opens}");
        }
    }
}

#[test]
fn a_crash_at_any_step_of_a_change_deletes_no_copy_that_is_then_put_back() {
    let (world, owner, _) = market();
    let only_segments = |name: &str| name.ends_with(".journal") || name.ends_with(".mirror");
    for operations in 0..40 {
        for is_put_back in [(|_| true) as fn(&str) -> bool, only_segments] {
            let clock = Arc::<AtomicU64>::default();
            let [disk, saved] = [(); 2].map(|()| MemoryDisk::with_births(&clock));
            let mut file = file_of(&world, &owner, &disk);
            reseal(&mut file, &owner, "old", SALTS[0]).unwrap();
            copy_files(&disk, &saved, |_| true);
            disk.fail_after(operations);
            let _ = reseal(&mut file, &owner, "lost", SALTS[1]);
            disk.lose_power(operations);
            copy_files(&saved, &disk, is_put_back);
            for _ in 0..3 {
                WalletFile::new(Arc::new(disk.clone()), world.network).saved().unwrap();
                assert!(seals_on(&disk)[0], "{operations}");
            }
        }
    }
}

#[test]
fn a_change_leaves_no_file_aside_with_the_old_passphrase_and_removes_no_other_seed() {
    let ((world, owner, other), [disk, others]) = (market(), [(); 2].map(|()| MemoryDisk::new()));
    let mut file = file_of(&world, &owner, &disk);
    reseal(&mut file, &owner, "old", SALTS[0]).unwrap();
    reseal(&mut file_of(&world, &other, &others), &other, "old", SALTS[1]).unwrap();
    let put_aside = |from: &MemoryDisk, name: &str| {
        let segment = from.list().unwrap().into_iter().find(|it| it.name.ends_with(".journal"));
        disk.create(name).unwrap().append(&from.map(&segment.unwrap().name).unwrap()).unwrap();
    };
    let orphan = "wallet-00000001.journal.1.orphan";
    put_aside(&disk, orphan);
    put_aside(&disk, "wallet-00000001.journal.1.unused");
    put_aside(&others, "wallet-00000001.journal.2.unused");
    let refusal = reseal(&mut file, &owner, "new", [0xc3; 24]).unwrap_err();
    assert!(refusal.to_string().contains(orphan), "{refusal}");
    disk.remove(orphan).unwrap();
    reseal(&mut file, &owner, "new", [0xc3; 24]).unwrap();
    assert_eq!(seals_on(&disk), [false, true]);
}

#[test]
fn a_change_that_finds_no_room_leaves_a_replaced_wallet_as_it_was() {
    let ((world, owner, other), before) = (market(), MemoryDisk::new());
    reseal(&mut file_of(&world, &owner, &before), &owner, "old", SALTS[0]).unwrap();
    let (name, kept) = ("replaced-1.backup", backup::encode(&other.writes));
    before.create(name).unwrap().append(kept.as_bytes()).unwrap();
    let is_changed = |room| {
        let disk = before.fork();
        let mut file = WalletFile::new(Arc::new(disk.clone()), world.network);
        file.saved().unwrap();
        disk.set_capacity(Some(disk.used_bytes() + room));
        let sealed = |of: &Trader| Vault::seal(&of.seed(), "", 8, SALTS[1]).unwrap();
        let own = (sealed(&owner), Signer::new(&owner.seed(), 1));
        let is_changed = file.reseal(own, |_| Ok(Some(sealed(&other)))).is_ok();
        assert_eq!(disk.map(name).unwrap() != kept, is_changed, "{room}");
        assert!(disk.list().unwrap().iter().all(|it| !it.name.ends_with(".draft")), "{room}");
        is_changed
    };
    assert!(matches!((0..400).map(|step| step * 500).position(is_changed), Some(2..)));
}
