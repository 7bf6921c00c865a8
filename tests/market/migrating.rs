//! A wallet that is paid far outside its ring of keys.

use bitcoin::ScriptBuf;
use bitcoin::bip32::{ChildNumber, Xpub};
use bitcoin::secp256k1::Secp256k1;
use kestrel_traffic::Payment;
use kestrel_wallet::api::{Activity, Balance, Created, Info, Preview, Units};

use crate::floor::Floor;

fn far_script(descriptor: &str) -> ScriptBuf {
    let (secp, far) = (Secp256k1::new(), ChildNumber::Normal { index: 9_000 });
    let branch: Xpub = kestrel_reference::chain_key(descriptor).unwrap();
    ScriptBuf::new_p2tr(&secp, branch.ckd_pub(&secp, far).unwrap().to_x_only_pub(), None)
}

#[test]
fn the_words_find_what_is_on_far_keys_and_one_command_moves_it_into_the_ring() {
    let floor = Floor::new();
    let [ringed, restored] = ["ringed", "restored"].map(|name| floor.newcomer(name));
    let created: Created = ringed.run("wallet create --no-passphrase");
    ringed.text("receive").unwrap();
    let Info { descriptors, .. } = ringed.run("wallet info");
    let coin = Payment { script: far_script(&descriptors[0]), sats: 90_000, tokens: 0 };
    let tokens = Payment { script: far_script(&descriptors[2]), sats: 546, tokens: 70 };
    floor.bench.base.client().faucet(&[coin, tokens]).unwrap();
    floor.mine(1);

    std::fs::write(restored.folder().join("words.txt"), created.words.as_str()).unwrap();
    restored.run::<Info>("wallet restore words.txt --no-passphrase");
    assert_eq!([restored.holdings(), ringed.holdings()], [(0, 0); 2]);
    let uncounted = restored.run::<Balance>("balance").uncounted;
    assert_eq!((uncounted.tokens, uncounted.coin), (Units(70), Units(90_546)));
    assert!(restored.text("balance").unwrap().contains("`kestrel wallet migrate`"));
    let preview: Preview = restored.run("wallet migrate --dry-run");
    let item: Activity = restored.run("wallet migrate --yes");
    assert_eq!((item.tokens, item.fee), (Some(Units(0)), Some(preview.fee)));
    floor.mine(1);
    for trader in [&restored, &ringed] {
        assert_eq!(trader.holdings(), (70, 90_546 - preview.fee.0));
        assert_eq!(trader.run::<Balance>("balance").outside_ring, 0);
    }
}
