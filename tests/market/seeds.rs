//! The seed's words and the lock, from the command line.

use std::time::SystemTime;

use kestrel_store::Disk;
use kestrel_wallet::api::{Created, Info};
use serde_json::json;

use crate::floor::{COIN, Floor, TOKENS};
use crate::programs::{self, refuses};

#[test]
fn what_wallet_create_prints_restores_the_wallet() {
    let floor = Floor::new();
    for (names, option) in [(["first", "second"], ""), (["third", "fourth"], "--json")] {
        let [old, new] = names.map(|name| floor.newcomer(name));
        let printed = old.text(&format!("wallet create --no-passphrase {option}")).unwrap();
        std::fs::write(new.folder().join("saved.txt"), printed).unwrap();
        let restored: Info =
            new.run("wallet restore saved.txt --no-passphrase --from-height 1,000");
        assert_eq!(restored.descriptors, old.run::<Info>("wallet info").descriptors);
        assert!(restored.words_backed_up);
    }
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
