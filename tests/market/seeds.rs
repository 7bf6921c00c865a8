//! The seed's words and the lock, from the command line.

use std::sync::Arc;
use std::time::SystemTime;

use kestrel_store::{Disk, Journal};
use kestrel_wallet::api::{Activity, Addresses, Created, Info, Preview, State};
use serde_json::json;

use crate::floor::{COIN, Floor, TOKENS};
use crate::programs::{self, refuses};

const OTHER_WORDS: &str =
    "legal winner thank year wave sausage worth useful legal winner thank yellow";

#[test]
fn a_passphrase_is_set_changed_and_removed() {
    let floor = Floor::new();
    let [mut owner] = floor.traders(["owner"]);
    let run = |owner: &crate::floor::Trader, line: &str, old: &str, new: &str| {
        let mut command = owner.command(&format!("{line} --json"));
        command.env("KESTREL_PASSPHRASE", old).env("KESTREL_NEW_PASSPHRASE", new);
        programs::json(command.output().unwrap())
    };
    let change = |old, new| run(&owner, "wallet passphrase", old, new);
    assert_eq!(change("", "first").unwrap()["locked"], true);
    assert!(change("wrong", "second").is_err() && change("first", "").is_err());
    assert!(change("first", "  ").unwrap_err().contains("only spaces"));
    let blank = serde_json::json!({"passphrase": "first", "new_passphrase": " "});
    assert_eq!(
        owner.post::<serde_json::Value>("/v1/wallet/passphrase", blank)["code"],
        "bad_request"
    );
    assert_eq!(change("first", "second").unwrap()["locked"], true);
    owner.stop();
    owner.start();
    assert_eq!(owner.holdings(), (TOKENS, COIN));
    let payment = format!("send {} 1 --yes", owner.run::<Addresses>("receive").token_address);
    assert!(run(&owner, &payment, "first", "").is_err());
    run(&owner, &payment, "second", "").unwrap();
    run(&owner, "wallet passphrase --no-passphrase", "second", "").unwrap();
    owner.run::<Activity>(&payment);

    let rows = owner.text("history --tax --from 2000-01-01 --to 2999-12-31").unwrap();
    assert!(rows.starts_with("Date,Sent Amount,") && rows.contains(" UTC,,,1000,KST,"), "{rows}");
    assert_eq!(owner.text("history --tax --to 2000-01-01").unwrap().lines().count(), 1);
}

#[test]
fn what_wallet_create_prints_restores_the_wallet() {
    let floor = Floor::new();
    for (names, option) in [(["first", "second"], ""), (["third", "fourth"], "--json")] {
        let [old, new] = names.map(|name| floor.newcomer(name));
        let printed = old.text(&format!("wallet create --no-passphrase {option}")).unwrap();
        std::fs::write(new.folder().join("saved.txt"), printed).unwrap();
        let restored: Info = new.run("wallet restore saved.txt --no-passphrase");
        assert_eq!(restored.descriptors, old.run::<Info>("wallet info").descriptors);
        assert!(restored.words_backed_up);
    }
}

#[test]
#[cfg(target_os = "linux")]
fn a_backup_is_written_under_a_name_that_is_not_utf8() {
    use std::os::unix::ffi::OsStrExt;

    let floor = Floor::new();
    let (owner, name) = (floor.newcomer("owner"), std::ffi::OsStr::from_bytes(b"caf\xe9.backup"));
    owner.run::<Created>("wallet create --no-passphrase");
    let said = programs::text(owner.command("wallet backup").arg(name).output().unwrap());
    assert!(said.unwrap().contains("not encrypted") && owner.folder().join(name).exists());
}

#[test]
fn the_owner_is_reminded_of_the_words_until_they_have_been_handed_over() {
    let floor = Floor::new();
    let mut trader = floor.newcomer("trader");
    trader.post::<Created>("/v1/wallet", json!({ "passphrase": "" }));
    for is_reminded in [true, false] {
        trader.lose_power();
        trader.start();
        assert_eq!(trader.text("wallet info").unwrap().contains("not written down"), is_reminded);
        trader.run::<Created>("wallet backup --words");
    }
}

#[test]
#[cfg(target_os = "linux")]
fn a_killed_backup_leaves_no_file() {
    let floor = Floor::new();
    let trader = floor.newcomer("trader");
    trader.run::<Created>("wallet create --no-passphrase");
    let folder = trader.folder().join("backups");
    std::fs::create_dir(&folder).unwrap();
    let left = programs::left_by_a_kill(&trader.command("wallet backup backups/file"), &folder);
    assert!(left.is_empty(), "{left:?}");
}

#[test]
fn an_unlocked_wallet_says_until_when() {
    let floor = Floor::new();
    let trader = floor.newcomer("trader");
    let run = |line| {
        let output = trader.command(line).env("KESTREL_PASSPHRASE", "secret").output();
        programs::text(output.unwrap()).unwrap()
    };
    let now = || SystemTime::UNIX_EPOCH.elapsed().unwrap().as_secs();
    run("wallet create");
    let before = now();
    assert!(run("wallet unlock --seconds 86400").contains("unlocked until 2"));
    let locks_at = trader.run::<Info>("wallet info").locks_at.unwrap();
    assert!((before - 60..now() + 60).contains(&(locks_at - 86_400)), "{locks_at}");
    assert_eq!(trader.run::<Info>("wallet lock").locks_at, None);
    assert!(run("wallet unlock").contains("unlocked until the node stops"));
}

#[test]
fn a_mistyped_extension_can_be_corrected_until_the_wallet_is_in_use() {
    let floor = Floor::new();
    let [owner] = floor.traders(["owner"]);
    let mut copy = floor.newcomer("copy");
    let words: Created = owner.run("wallet backup --words");
    std::fs::write(copy.folder().join("words"), words.words.as_str()).unwrap();
    let with = |extension: &str, passphrase: &str, line: &str| {
        let mut command = copy.command(line);
        command.env("KESTREL_EXTENSION", extension).env("KESTREL_PASSPHRASE", passphrase);
        command
    };
    let said = with("slip", "secret", "wallet restore words --extension").output().unwrap().stderr;
    assert!(String::from_utf8(said).unwrap().contains("kestrel wallet extension"));
    assert_eq!(copy.holdings(), (0, 0));
    let mistyped: Info = copy.run("wallet info");

    refuses(&mut with("", "other", "wallet extension"), "not the wallet's passphrase");
    programs::text(with("", "secret", "wallet extension").output().unwrap()).unwrap();
    refuses(&mut with("slip", "secret", "wallet extension"), "in use");
    copy.lose_power();
    copy.start();
    assert_eq!(copy.holdings(), (TOKENS, COIN));

    let files = copy.disk.list().unwrap();
    let kept = files.iter().find(|file| file.name.starts_with("replaced-")).unwrap();
    let text = String::from_utf8(copy.disk.map(&kept.name).unwrap().to_vec()).unwrap();
    let body = json!({ "backup": text, "passphrase": "secret" });
    let reopened: Info = floor.newcomer("third").post("/v1/wallet/restore", body);
    assert_eq!(reopened.descriptors, mistyped.descriptors);
}

#[test]
fn a_restore_that_found_nothing_can_be_tried_again_and_its_keys_are_kept() {
    let floor = Floor::new();
    let [owner] = floor.traders(["owner"]);
    let copy = floor.newcomer("copy");
    let right: Created = owner.run("wallet backup --words");
    std::fs::write(copy.folder().join("right"), right.words.as_str()).unwrap();
    std::fs::write(copy.folder().join("wrong"), OTHER_WORDS).unwrap();
    copy.run::<Info>("wallet restore wrong --no-passphrase");
    copy.run::<Info>("wallet restore right --no-passphrase");
    assert_eq!(copy.holdings(), (TOKENS, COIN));
    refuses(&mut copy.command("wallet restore wrong --no-passphrase"), "already has a wallet");

    let told = copy.command("wallet passphrase").env("KESTREL_NEW_PASSPHRASE", "new").output();
    assert!(String::from_utf8_lossy(&told.unwrap().stderr).contains("The passphrase is changed"));
    let kept = copy.disk.list().unwrap().into_iter().find(|it| it.name.starts_with("replaced-"));
    let kept = copy.disk.map(&kept.unwrap().name).unwrap();
    let writes = kestrel_wallet::backup::decode(str::from_utf8(&kept).unwrap()).unwrap();
    let vault = kestrel_wallet::backup::vault_in(&writes[0]).unwrap();
    assert!(vault.open("").is_err());
    assert_eq!(*vault.open("new").unwrap().words(), OTHER_WORDS);
}

#[test]
fn words_that_need_an_extension_say_so_and_are_not_restored_without_it() {
    let floor = Floor::new();
    let [old, new] = ["old", "new"].map(|name| floor.newcomer(name));
    let body = json!({ "words": OTHER_WORDS, "extension": "typed once", "passphrase": "" });
    old.post::<Info>("/v1/wallet/restore", body);
    assert!(old.run::<Created>("wallet backup --words").has_extension);
    assert!(old.text("wallet backup --words").unwrap().contains("also needs its BIP39 extension"));
    for option in ["", "--json"] {
        let printed = old.text(&format!("wallet backup --words {option}")).unwrap();
        std::fs::write(new.folder().join("saved"), printed).unwrap();
        refuses(&mut new.command("wallet restore saved --no-passphrase"), "extension");
    }
}

#[cfg(target_os = "linux")]
#[test]
fn output_that_cannot_be_written_leaves_a_new_wallet_locked_and_fails_no_order() {
    let floor = Floor::new();
    let ([payer], new) = (floor.traders(["payer"]), floor.newcomer("new"));
    let succeeds = |command: &mut std::process::Command| {
        let full = std::fs::File::create("/dev/full").unwrap();
        command.env("KESTREL_PASSPHRASE", "secret").stdout(full).output().unwrap().status.success()
    };
    assert!(!succeeds(&mut new.command("wallet create")));
    let info: Info = new.run("wallet info");
    assert_eq!((info.locked, info.words_backed_up), (true, false));

    let to = new.run::<Addresses>("receive").token_address;
    assert!(succeeds(&mut payer.command(&format!("send {to} 5 --yes"))));
    let open: kestrel_wallet::api::History = payer.run("history --open");
    assert_eq!(open.items[0].tokens.map(|tokens| tokens.0), Some(-5));
}

#[test]
fn a_cancellation_with_a_key_stops_later_items_as_one_without_does() {
    let floor = Floor::new();
    let [payer, payee] = floor.traders(["payer", "payee"]);
    let to = payee.run::<Addresses>("receive").token_address;
    // The first takes both outputs of tokens, so the second must spend its change.
    let [first, second] =
        [600, 1].map(|tokens| payer.run::<Activity>(&format!("send {to} {tokens} --yes")));
    let preview: Preview = payer.run(&format!("cancel {} --dry-run", first.id));
    assert_eq!(preview.agreed.stops, [second.id]);
    for _ in 0..2 {
        let item: Activity = payer.run(&format!("cancel {} --yes --key stop", first.id));
        assert_eq!(item.state, State::Cancelling);
    }
}

#[test]
fn a_command_ends_only_its_own_unlocking() {
    let floor = Floor::new();
    let ([owner], trader) = (floor.traders(["owner"]), floor.newcomer("trader"));
    let run = |line: &str| {
        programs::text(trader.command(line).env("KESTREL_PASSPHRASE", "secret").output().unwrap())
    };
    std::fs::write(trader.folder().join("words"), owner.text("wallet backup --words").unwrap())
        .unwrap();
    run("wallet restore words").unwrap();
    let send = format!("send {} 1 --yes", owner.run::<Addresses>("receive").token_address);
    run(&send).unwrap();
    assert!(trader.run::<Info>("wallet info").locked);

    // Another command is at work.
    let other = json!({ "passphrase": "secret", "seconds": 3600, "holder": 1 });
    assert!(trader.post::<Info>("/v1/wallet/unlock", other).held);
    let without = trader.command(&send).env("KESTREL_PASSPHRASE", "wrong").output().unwrap();
    assert!(!without.status.success(), "it must not lean on the other's unlocking");
    run(&send).unwrap();
    assert!(!trader.run::<Info>("wallet info").locked);
    assert!(trader.post::<Info>("/v1/wallet/lock", json!({ "holder": 1 })).locked);
}

#[test]
fn a_command_does_not_lean_on_an_unlocking_that_is_about_to_end() {
    let floor = Floor::new();
    let trader = floor.newcomer("trader");
    trader.post::<serde_json::Value>(
        "/v1/wallet",
        json!({"passphrase": "secret", "kdf_memory_mib": 8}),
    );
    let [trader] = floor.funded([trader]);
    let send = format!("send {} 1 --yes", trader.run::<Addresses>("receive").token_address);
    for (seconds, leans) in [(3_600, true), (20, false)] {
        let unlock = json!({ "passphrase": "secret", "seconds": seconds });
        trader.post::<Info>("/v1/wallet/unlock", unlock);
        let sent = trader.command(&send).env("KESTREL_PASSPHRASE", "wrong").output().unwrap();
        assert_eq!(sent.status.success(), leans, "{sent:?}");
    }
}

#[test]
fn an_earlier_releases_wallet_is_unlocked_before_its_descriptors_are_printed() {
    let floor = Floor::new();
    let mut trader = floor.newcomer("trader");
    let old = include_str!("../../crates/wallet/tests/fixtures/a42652a4/seller.backup");
    let mut birth = kestrel_wallet::backup::decode(old).unwrap().swap_remove(0);
    // The network's id follows the version, the number of records and the first one's kind.
    birth[3..35].copy_from_slice(&floor.bench.network.id());
    trader.stop();
    Journal::open(Arc::new(trader.disk.clone()), "wallet").unwrap().0.append(&birth).unwrap();
    trader.start();

    let (watcher, old) = (floor.newcomer("watcher"), trader.run::<Info>("wallet info").descriptors);
    watcher.post::<Info>("/v1/wallet/watch", json!({ "descriptors": old }));
    refuses(&mut watcher.command("wallet descriptors"), "some wallets misread");

    let mut command = trader.command("wallet descriptors");
    refuses(&mut command, "unlocked once");
    let printed = programs::text(command.env("KESTREL_PASSPHRASE", "secret").output().unwrap());
    assert_eq!(printed.as_ref().unwrap().matches("/0/*)").count(), 2);
    assert!(trader.run::<Info>("wallet info").locked);
    assert_eq!(trader.text("wallet descriptors"), printed);
}

#[test]
fn a_wallet_that_panics_at_every_start_leaves_its_node_running_and_gives_a_backup() {
    let floor = Floor::new();
    let [mut owner] = floor.traders(["owner"]);
    let (words, to): (Created, kestrel_wallet::api::Addresses) =
        (owner.run("wallet backup --words"), owner.run("receive"));
    owner.stop();
    let payment = kestrel_traffic::Payment { script: to.token_script, sats: 546, tokens: 5 };
    floor.bench.base.client().faucet(&[payment]).unwrap();
    floor.mine(1);
    owner.brake.panics.store(true, std::sync::atomic::Ordering::SeqCst);
    for file in ["first.backup", "second.backup"] {
        owner.start();
        crate::bench::eventually(|| match owner.text("balance") {
            Err(why) if why.contains("has stopped the wallet") => Ok(()),
            other => Err(format!("{other:?}")),
        });
        assert!(owner.text("sell 100 --for 0.001 --yes").is_err());
        assert_eq!(owner.run::<Created>("wallet backup --words").words, words.words);
        owner.text(&format!("wallet backup {file}")).unwrap();
        let text = std::fs::read_to_string(owner.folder().join(file)).unwrap();
        assert!(!kestrel_wallet::backup::decode(&text).unwrap().is_empty());
        owner.stop();
    }
    owner.brake.panics.store(false, std::sync::atomic::Ordering::SeqCst);
    owner.start();
    assert_eq!(owner.holdings().0, crate::floor::TOKENS + 5);
}
