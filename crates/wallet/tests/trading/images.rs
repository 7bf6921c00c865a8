//! Disks that go back as a whole, so that no file shows the loss.

use std::sync::Arc;

use kestrel_ledger::Tokens;
use kestrel_store::{Journal, MemoryDisk};
use kestrel_wallet::{Action, Error, Posting, Side, Terms};
use kestrel_worker::wallet::WalletFile;

use crate::steps::stranger;
use crate::trader::{market, send};

#[test]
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
    let withdraw = |file: &mut WalletFile, id| {
        file.wallet().unwrap().place(&world.shown(), 0, &Action::Cancel(id).into()).unwrap();
        file.save().unwrap().cursor()
    };
    let shared = lost.wallet().unwrap().cursor();
    let seen = withdraw(&mut lost, 3);

    let mut file = start(image);
    assert_eq!(file.wallet().unwrap().events_after(seen), Err(Error::EventsExpired));
    assert_eq!(withdraw(&mut file, 4).number, seen.number);
    let wallet = file.wallet().unwrap();
    assert_eq!(wallet.events_after(seen), Err(Error::EventsExpired));
    assert_eq!(wallet.events_after(shared).unwrap().len(), 1);
}

#[test]
fn a_cursor_tells_two_orders_with_one_id_apart_and_survives_a_restart() {
    let (world, mut payer, _) = market();
    let image = payer.writes.clone();
    let [lost, kept] = [1, 2].map(|payee| {
        payer.writes = image.clone();
        payer.restart(&world);
        payer.wallet.place(&world.shown(), 0, &send(&stranger(payee).0, 1_000).into()).unwrap();
        payer.save();
        payer.wallet.cursor()
    });
    payer.restart(&world);
    assert_eq!(lost.number, kept.number);
    assert_eq!(payer.wallet.events_after(lost), Err(Error::EventsExpired));
    assert_eq!(payer.wallet.events_after(kept), Ok(Vec::new()));
}

#[test]
fn no_stream_resumes_after_a_number_alone() {
    let (_, trader, _) = market();
    let (wallet, cursor) = (&trader.wallet, trader.wallet.cursor());
    assert!(matches!(wallet.resume_at(&cursor.number.to_string()), Err(Error::BadRequest(_))));
    assert_eq!(wallet.resume_at(&cursor.to_string()), Ok(cursor));
    assert_eq!(wallet.events_after(wallet.resume_at("0").unwrap()), wallet.events(0));
}
