//! Each file operation of each command fails in turn. The reply must be true, and no keys may be lost.

use std::sync::Arc;

use bitcoin::Txid;
use kestrel_ledger::Tokens;
use kestrel_store::{Disk, Folder, Journal, MemoryDisk};
use kestrel_wallet::api::Activity;
use kestrel_wallet::{Action, Error, Posting, Side, Terms, Wallet, backup};
use kestrel_worker::wallet::WalletFile;

use crate::trader::{Trader, market, sell, send};
use crate::world::World;

const EIO: i32 = 5;
const EMFILE: i32 = 24;
const ENOSPC: i32 = 28;

type Command<'a> = Box<dyn Fn(&mut WalletFile) -> Result<(), Error> + 'a>;

/// What a command may change: whose keys the wallet has, its items, and its next addresses.
type Facts = Option<(Vec<String>, Vec<Activity>, String)>;

fn file(disk: &MemoryDisk, world: &World) -> WalletFile {
    WalletFile::new(Arc::new(disk.clone()), world.network)
}

fn facts(file: &mut WalletFile) -> Facts {
    let mut wallet = match file.last_saved() {
        Err(Error::NoWallet) => return None,
        wallet => wallet.unwrap(),
    };
    let items = wallet.history(None, 99, false).items;
    Some((wallet.info().descriptors, items, wallet.receive(true).coin_address))
}

/// The transactions that the wallet lets out at its next save.
fn sent(file: &mut WalletFile) -> Vec<Txid> {
    let Ok(wallet) = file.wallet().map(drop).and_then(|()| file.save()) else { return Vec::new() };
    std::iter::from_fn(|| wallet.poll_send()).map(|parcel| parcel.txid).collect()
}

/// The trader's folder as it is after one run, after so many that it is folded, and with a copy lost.
fn folders(trader: &Trader) -> [MemoryDisk; 3] {
    let open = |disk: &MemoryDisk| Journal::open(Arc::new(disk.clone()), "wallet").unwrap().0;
    let plain = MemoryDisk::new();
    open(&plain).append_all(&trader.writes).unwrap();
    let (many, lame) = (plain.fork(), plain.fork());
    (0..16).for_each(|_| open(&many).append_all(&[[0; 0]; 0]).unwrap());
    lame.remove("wallet-00000001.mirror").unwrap();
    [plain, many, lame]
}

/// Faults last for one call, for two, or until the command has ended.
fn fail_each_call(name: &str, start: &MemoryDisk, world: &World, command: &Command) {
    // A start may mend a lost copy, which rightly takes room.
    let opened = start.fork();
    let before = facts(&mut file(&opened, world));
    let room = opened.used_bytes().max(start.used_bytes());
    let sent_before = sent(&mut file(&opened, world));
    let whole = start.fork();
    let (calls, outcome) = (whole.calls(), command(&mut file(&whole, world)));
    let (calls, after) = (whole.calls() - calls, facts(&mut file(&whole, world)));
    assert!(calls > 0 && matches!(outcome, Ok(()) | Err(Error::WalletExists)), "{outcome:?}");

    for (first, length) in (0..calls).flat_map(|first| [1, 2, 9999].map(|it| (first, it))) {
        for errno in [EIO, ENOSPC, EMFILE] {
            let case = format!("{name}: {length} calls from {first} give error {errno}");
            let disk = start.fork();
            let mut running = file(&disk, world);
            disk.fail_calls(first..first + length, errno);
            let reply = command(&mut running);
            disk.fail_calls(0..0, 0);
            let allowed = match &reply {
                Err(Error::Storage(_)) => vec![&before],
                Err(Error::InDoubt(_)) if length > 1 => vec![&before, &after],
                reply if *reply == outcome => vec![&after],
                reply => panic!("{case}: {reply:?}"),
            };
            let is_refused = matches!(reply, Err(Error::Storage(_)));
            if is_refused && length == 1 {
                assert!(disk.used_bytes() <= room, "{case}: room is lost");
            }

            // The node restarts, with or without a power cut.
            let restarted = disk.fork();
            if errno != EIO {
                restarted.lose_power(first + errno as u64);
            }
            let found = facts(&mut file(&restarted, world));
            assert!(allowed.contains(&&found), "{case}: {reply:?}");
            if found.as_ref().map(|it| &it.0) != before.as_ref().map(|it| &it.0) && before.is_some()
            {
                let names = restarted.list().unwrap().into_iter().map(|file| file.name);
                let name = names.into_iter().find(|name| name.ends_with(".backup")).expect(&case);
                backup::decode(str::from_utf8(&restarted.map(&name).unwrap()).unwrap()).unwrap();
            }

            // Or it goes on, and a later save settles any doubt.
            if reply.is_err() {
                assert_eq!(sent(&mut running), sent_before, "{case}");
                assert_eq!(facts(&mut running), before, "{case}");
                assert_eq!(running.vault().is_ok(), before.is_some(), "{case}: words");
                if is_refused || before.is_some() {
                    assert_eq!(facts(&mut file(&disk.fork(), world)), before, "{case}");
                }
            }
        }
    }
}

fn change<'a, T>(work: impl Fn(&mut Wallet) -> Result<T, Error> + 'a) -> Command<'a> {
    Box::new(move |file| {
        work(file.wallet()?)?;
        file.save().map(drop)
    })
}

#[test]
fn an_order_is_saved_and_sent_exactly_if_its_reply_says_so() {
    let (mut world, mut trader, mut other) = market();
    let (_, offer) = other.list(&mut world, 400, 50_000);
    trader.sync(&mut world);
    let to = other.wallet.receive(false).token_address;
    let id = trader.place(&mut world, send(&to, 1)).id;
    let shown = world.shown();
    let actions =
        [send(&to, 5), sell(10, 500), Action::Take(offer), Action::Bump(id), Action::Cancel(id)];
    let [plain, many, lame] = folders(&trader);
    for (index, action) in actions.into_iter().enumerate() {
        let (name, order) = (format!("{action:.20?}"), action.into());
        let place = change(|wallet| wallet.place(&shown, 0, &order));
        for folder in [&plain, &many, &lame].into_iter().take(if index == 0 { 3 } else { 1 }) {
            fail_each_call(&name, folder, &world, &place);
        }
    }
    let terms = Terms { side: Side::Buy, tokens: Tokens(30), price: 10_000 };
    let quote = change(|wallet| wallet.quote(&shown, 0, &Posting::new(terms, Tokens(1), 600)));
    fail_each_call("quote", &plain, &world, &quote);
    fail_each_call("receive", &plain, &world, &change(|wallet| Ok(wallet.receive(true))));

    let pay = change(|wallet| wallet.place(&shown, 0, &send(&to, 5).into()));
    let back_up_and_pay: Command = Box::new(|file| {
        file.wallet()?;
        let _ = file.read();
        pay(file)
    });
    fail_each_call("backup, then send", &plain, &world, &back_up_and_pay);
}

#[test]
fn a_wallet_is_made_or_replaced_exactly_if_the_reply_says_so_and_no_keys_are_lost() {
    let (world, trader, other) = market();
    let new = || Wallet::open(world.network, &other.writes).unwrap();
    let install: Command = Box::new(|file| file.install(new(), other.writes.clone()));
    let replace: Command = Box::new(|file| file.replace(new(), other.writes.clone(), 0));
    fail_each_call("create", &MemoryDisk::new(), &world, &install);
    let [plain, _, lame] = folders(&trader);
    for folder in [plain, lame] {
        fail_each_call("create over a wallet", &folder, &world, &install);
        fail_each_call("replace", &folder, &world, &replace);
    }
}

#[test]
fn a_copy_that_is_put_back_over_a_replaced_wallet_opens_and_a_mirror_opens_the_successor() {
    let (mut world, owner, first_try) = market();
    let second_try = Trader::new(&mut world, 77);
    let clock = Arc::default();
    let [saved, disk, mirror] = [(); 3].map(|()| MemoryDisk::with_births(&clock));
    for (disk, trader) in [(&saved, &owner), (&disk, &first_try)] {
        let (mut journal, _) = Journal::open(Arc::new(disk.clone()), "wallet").unwrap();
        journal.append_all(&trader.writes).unwrap();
    }
    let (unreplaced, mut running) = (disk.fork(), file(&disk, &world));
    running.wallet().unwrap().receive(true);
    running.save().unwrap();
    let new = Wallet::open(world.network, &second_try.writes).unwrap();
    running.replace(new, second_try.writes.clone(), 0).unwrap();

    let put = |copy: &MemoryDisk, disk: &MemoryDisk| {
        for listed in copy.list().unwrap() {
            disk.create(&listed.name).unwrap().append(&copy.map(&listed.name).unwrap()).unwrap();
        }
    };
    put(&unreplaced, &mirror);
    for (copy, disk, opened) in
        [(&saved, &disk, &owner), (&unreplaced, &disk, &first_try), (&disk, &mirror, &second_try)]
    {
        let disk = disk.fork();
        put(copy, &disk);
        for _ in 0..2 {
            let mut file = file(&disk, &world);
            assert_eq!(file.saved().unwrap().vault(), opened.wallet.vault());
            assert_eq!(file.orphans().len(), 2);
        }
    }
}

#[test]
fn the_seed_a_backup_and_the_history_need_no_write() {
    let (world, trader, _) = market();
    for disk in folders(&trader) {
        disk.fail_after(0);
        let mut file = file(&disk, &world);
        assert_eq!(&file.vault().unwrap(), trader.wallet.vault().unwrap());
        assert_eq!(file.read().unwrap(), trader.writes);
        assert_eq!(file.last_saved().unwrap().history(None, 99, false).items.len(), 2);
    }
}

#[test]
fn a_wallet_whose_later_records_are_lost_still_gives_its_seed() {
    let (world, trader, _) = market();
    let disk = MemoryDisk::new();
    let (mut journal, _) = Journal::open(Arc::new(disk.clone()), "wallet").unwrap();
    trader.writes.iter().for_each(|write| journal.append(write).unwrap());
    for listed in disk.list().unwrap().into_iter().filter(|file| file.bytes > 0) {
        disk.damage(&listed.name, |bytes| *bytes.last_mut().unwrap() ^= 1).unwrap();
    }
    let mut file = file(&disk, &world);
    assert!(matches!(file.wallet(), Err(Error::BadFile(_))));
    assert_eq!(&file.vault().unwrap(), trader.wallet.vault().unwrap());
}

#[test]
#[should_panic(expected = "open bug N16")]
fn a_strangers_large_transaction_adds_little_to_a_backup() {
    let (mut world, mut trader, _) = market();
    let (before, items) = (backup::encode(&trader.writes).len(), trader.items().len());
    let pay = |script| kestrel_traffic::Payment { script, sats: 3_300, tokens: 0 };
    let filler = bitcoin::ScriptBuf::from_bytes([&[0x51, 32][..], &[7; 32]].concat());
    let mut payments = vec![pay(filler); 1_000];
    payments[0] = pay(trader.wallet.receive(false).coin_script);
    let txid = world.base.faucet(&payments).unwrap();
    world.mine_only(vec![world.base.pending(&txid).unwrap().clone()]);
    trader.sync(&mut world);
    assert_eq!(trader.items().len(), items + 1);
    let growth = backup::encode(&trader.writes).len() - before;
    assert!(growth < 10_000, "open bug N16: {growth} bytes");
}

/// Starts on a folder. Gives the number of open quotes, why a stream can't resume, and the last event.
fn start(world: &World, folder: &Folder, after: u64) -> (usize, Option<Error>, u64) {
    let mut file = WalletFile::new(Arc::new(folder.clone()), world.network);
    file.wallet().unwrap();
    let wallet = file.save().unwrap();
    (wallet.open_quotes(1).len(), wallet.events(after).err(), wallet.last_event())
}

#[test]
#[expect(clippy::disallowed_methods, reason = "the files are real")]
fn a_copy_of_a_folder_has_no_open_quote_and_other_event_numbers_and_a_restart_keeps_both() {
    let (world, mut maker, _) = market();
    let terms = Terms { side: Side::Sell, tokens: Tokens(300), price: 10_000 };
    let posting = Posting::new(terms, Tokens(1), 600);
    maker.wallet.quote(&world.shown(), 0, &posting).unwrap();
    maker.save();
    let root = tempfile::tempdir().unwrap();
    let [first, copy] = ["first", "copy"].map(|it| Folder::open(root.path().join(it)).unwrap());
    let (mut journal, _) = Journal::open(Arc::new(first.clone()), "wallet").unwrap();
    journal.append_all(&maker.writes).unwrap();
    // The system's clock for files moves in steps of up to 10 ms.
    std::thread::sleep(std::time::Duration::from_millis(20));
    for file in first.list().unwrap() {
        copy.create(&file.name).unwrap().append(&first.map(&file.name).unwrap()).unwrap();
    }

    let start = |folder, after| start(&world, folder, after);
    let seen = maker.wallet.last_event();
    assert_eq!([start(&first, seen), start(&first, seen)], [(1, None, seen), (1, None, seen)]);
    let (quotes, resumed, last) = start(&copy, seen);
    assert_eq!((quotes, resumed), (0, Some(Error::EventsExpired)));
    assert_eq!(start(&copy, last), (0, None, last), "it is a copy only once");
}

#[test]
fn two_copies_of_a_wallet_that_was_just_restored_share_no_event_number() {
    let (world, mut trader, _) = market();
    let restored_at = 1_800_000_000;
    trader.wallet.renumber_events(restored_at);
    trader.save();
    let [first, second] = [60, 61].map(|later| {
        let mut copy = trader.copied(&world).wallet;
        copy.renumber_events(restored_at + later);
        copy
    });
    assert_eq!(second.events(first.last_event()).err(), Some(Error::EventsExpired));
}

#[test]
#[expect(clippy::disallowed_methods, clippy::disallowed_types, reason = "the files are real")]
fn a_copy_of_an_earlier_releases_folder_has_other_event_numbers_and_the_original_keeps_its_own() {
    let (world, mut maker, _) = market();
    let terms = Terms { side: Side::Sell, tokens: Tokens(300), price: 10_000 };
    maker.wallet.quote(&world.shown(), 0, &Posting::new(terms, Tokens(1), 600)).unwrap();
    maker.save();
    let root = tempfile::tempdir().unwrap();
    let [first, copy] = ["first", "copy"].map(|it| Folder::open(root.path().join(it)).unwrap());
    let (mut journal, _) = Journal::open(Arc::new(first.clone()), "wallet").unwrap();
    journal.append(&maker.writes[0]).unwrap();
    std::thread::sleep(std::time::Duration::from_millis(300));
    journal.append_all(&maker.writes[1..]).unwrap();
    for file in first.list().unwrap() {
        // Earlier releases wrote no marker.
        if file.name.contains("-last-") {
            first.remove(&file.name).unwrap();
            continue;
        }
        // A copy that keeps the time of the last write, however busy this machine is.
        let [from, to] = ["first", "copy"].map(|it| root.path().join(it).join(&file.name));
        std::fs::copy(&from, &to).unwrap();
        let written = from.metadata().unwrap().modified().unwrap();
        std::fs::File::options().write(true).open(to).unwrap().set_modified(written).unwrap();
    }

    let seen = maker.wallet.last_event();
    assert_eq!(
        [start(&world, &first, seen), start(&world, &first, seen)],
        [(1, None, seen), (1, None, seen)]
    );
    let (quotes, resumed, last) = start(&world, &copy, seen);
    assert_eq!((quotes, resumed), (1, Some(Error::EventsExpired)));
    assert_eq!(start(&world, &copy, last), (1, None, last), "it is a copy only once");

    // Only the copy takes no new bare key.
    for (folder, is_copy) in [(first, false), (copy, true)] {
        maker.wallet = WalletFile::new(Arc::new(folder), world.network).last_saved().unwrap();
        let recalled = maker.wallet.recall(Some("rent"), &());
        assert_eq!(matches!(recalled, Err(Error::BareKey(_))), is_copy, "{recalled:?}");
    }
}

#[test]
fn a_failed_save_neither_pauses_an_active_quote_nor_resumes_a_paused_one() {
    let (world, mut maker, _) = market();
    let [active, paused] = [(); 2].map(|()| crate::steps::quoted(&world, &mut maker).0);
    maker.save();
    let [disk, ..] = folders(&maker);
    let mut file = file(&disk, &world);
    file.wallet().unwrap().resume(0, active).unwrap();
    file.save().unwrap();

    file.wallet().unwrap().resume(0, paused).unwrap();
    file.wallet().unwrap().withdraw(active).unwrap();
    disk.fail_calls(0..1, ENOSPC);
    assert!(file.save().is_err());
    disk.fail_calls(0..0, 0);
    let wallet = file.wallet().unwrap();
    let needs_resume = |id| wallet.activity(id).unwrap().live.unwrap().needs_resume;
    assert_eq!([active, paused].map(needs_resume), [false, true]);
}

#[test]
fn the_tokens_wait_for_no_search_after_a_crash_a_failed_save_or_a_stop() {
    let (mut world, trader, _) = market();
    let [disk, ..] = folders(&trader);
    let mut running = file(&disk, &world);
    running.wallet().unwrap();
    world.mine(1);
    for height in 2..=world.base.tip().height() {
        let block = world.shown_at(height).at;
        running.observe(block.chain.id(), &(&block.bundle).into(), &block.delta);
    }
    let balance = |file: &mut WalletFile| {
        let total = file.wallet().unwrap().balance(&world.shown()).unwrap().tokens.total;
        assert_eq!(total.0, crate::trader::TOKENS.into());
    };
    balance(&mut file(&disk.fork(), &world));

    running.wallet().unwrap().receive(true);
    disk.fail_calls(0..1, ENOSPC);
    assert!(running.save().is_err());
    disk.fail_calls(0..0, 0);
    balance(&mut running);
    running.keep_place();
    balance(&mut file(&disk, &world));
}
