//! The seed's words and the lock, from the command line.

use std::time::SystemTime;

use kestrel_wallet::api::{Created, Info};
use serde_json::json;

use crate::floor::Floor;
use crate::programs;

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
