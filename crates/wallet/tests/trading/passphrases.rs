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
    file.reseal(Vault::seal(&seed, passphrase, 8, salt).unwrap(), Signer::new(&seed, 1))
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
