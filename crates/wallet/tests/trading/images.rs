//! Disks that go back as a whole, so that no file shows the loss.

use std::sync::Arc;

use kestrel_ledger::Tokens;
use kestrel_store::{Journal, MemoryDisk};
use kestrel_wallet::{Error, Posting, Side, Terms};
use kestrel_worker::wallet::WalletFile;

use crate::trader::market;

#[test]
#[should_panic(expected = "open bug disk-image-repeats-event-numbers")]
fn a_disk_image_refuses_an_event_number_from_the_state_that_it_has_lost() {
    let (world, mut maker, _) = market();
    let terms = Terms { side: Side::Sell, tokens: Tokens(100), price: 10_000 };
    for _ in 0..2 {
        maker.wallet.quote(&world.shown(), 0, &Posting::new(terms, Tokens(1), 600)).unwrap();
    }
    maker.save();
    let disk = MemoryDisk::new();
    Journal::open(Arc::new(disk.clone()), "wallet").unwrap().0.append_all(&maker.writes).unwrap();
    let image = disk.fork();
    let start = |disk: MemoryDisk| WalletFile::new(Arc::new(disk), world.network);

    let mut lost = start(disk);
    lost.wallet().unwrap().withdraw_all();
    let seen = lost.save().unwrap().last_event();

    let mut file = start(image);
    assert_eq!(file.wallet().unwrap().events(seen), Err(Error::EventsExpired));
    file.wallet().unwrap().withdraw_all();
    let resumed = file.save().unwrap().events(seen);
    assert_eq!(resumed, Err(Error::EventsExpired), "open bug disk-image-repeats-event-numbers");
}
