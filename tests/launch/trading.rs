//! A token's life on a full node: genesis, a swap, a reorganisation, a plain spend and its recovery.

use std::path::Path;
use std::process::Stdio;

use bitcoin::absolute::LockTime;
use bitcoin::bip32::{DerivationPath, Xpriv};
use bitcoin::consensus::encode::deserialize_hex;
use bitcoin::key::{Secp256k1, TapTweak};
use bitcoin::sighash::{Prevouts, SighashCache, TapSighashType};
use bitcoin::transaction::Version;
use bitcoin::{Amount, NetworkKind, OutPoint, ScriptBuf, Transaction, TxIn, TxOut, Witness};
use kestrel_node::folder::{read_address, read_token};
use kestrel_wallet::Seed;
use serde_json::{Value, json};

use crate::base::Base;
use crate::issue::script;
use crate::programs::{Running, command, eventually, free_address, kestrel};

/// A provider or a lite node.
pub struct Node<'a> {
    folder: &'a Path,
    base: &'a Base,
    name: String,
    pub process: Running,
}

impl<'a> Node<'a> {
    pub fn start(folder: &'a Path, base: &'a Base, name: &str, line: &str) -> Self {
        let line = format!(
            "{line} --data-dir {name} --api 127.0.0.1:0 --network launch/network.toml --log warn"
        );
        let process = command(folder, &line).stdout(Stdio::null()).spawn().unwrap();
        Self { folder, base, name: name.into(), process: Running(process) }
    }

    pub fn run(&self, line: &str) -> Result<Value, String> {
        kestrel(self.folder, &format!("--data-dir {} {line}", self.name))
    }

    /// Makes a call to its HTTP API, and gives the reply or the refusal.
    pub fn post(&self, path: &str, body: Value) -> Result<Value, Value> {
        let folder = self.folder.join(&self.name);
        let (address, token) = (read_address(&folder).unwrap(), read_token(&folder).unwrap());
        let config = ureq::Agent::config_builder().proxy(None).http_status_as_error(false);
        let request = ureq::Agent::from(config.build()).post(format!("http://{address}{path}"));
        let mut reply =
            request.header("authorization", format!("Bearer {token}")).send_json(body).unwrap();
        let body = reply.body_mut().read_json().unwrap();
        if reply.status().is_success() { Ok(body) } else { Err(body) }
    }

    /// The reply to a command, once it is for the full node's tip.
    #[track_caller]
    pub fn at_tip(&self, line: &str) -> Value {
        let tip = json!(self.base.tip());
        eventually(|| {
            let reply = self.run(line)?;
            let blocks = [&reply["block"], reply["coin"].get("block").unwrap_or(&reply["block"])];
            if blocks.iter().all(|block| block["hash"] == tip) {
                Ok(reply)
            } else {
                Err(format!("{} is not at {tip}: {reply}", self.name))
            }
        })
    }

    #[track_caller]
    pub fn tokens(&self) -> Value {
        self.at_tip("balance")["tokens"].take()
    }

    #[track_caller]
    pub fn item(&self, placed: &Value) -> Value {
        let history = self.at_tip("history");
        history["items"]
            .as_array()
            .unwrap()
            .iter()
            .find(|item| item["id"] == placed["id"])
            .unwrap()
            .clone()
    }
}

/// Burns a token output as plain coin, as other software given the same words might.
fn spend_as_plain_coin(base: &Base, words: &str, parent: &Transaction) -> Value {
    let secp = Secp256k1::new();
    let master =
        Xpriv::new_master(NetworkKind::Test, &*Seed::from_words(words, "").unwrap().bytes())
            .unwrap();
    let mut keys =
        (0..2).flat_map(|chain| (0..5).map(move |index| (chain, index))).map(|(chain, index)| {
            let account = kestrel_wallet::limits::TOKEN_ACCOUNT;
            let path: DerivationPath =
                format!("86'/1'/{account}'/{chain}/{index}").parse().unwrap();
            master.derive_priv(&secp, &path).unwrap().to_keypair(&secp)
        });
    let (key, vout) = keys
        .find_map(|key| {
            let script = ScriptBuf::new_p2tr(&secp, key.x_only_public_key().0, None);
            Some((key, parent.output.iter().position(|output| output.script_pubkey == script)?))
        })
        .expect("the swap pays one of the buyer's first token keys");
    let previous_output = OutPoint::new(parent.compute_txid(), vout as u32);
    let mut tx = Transaction {
        version: Version::TWO,
        lock_time: LockTime::ZERO,
        input: vec![TxIn { previous_output, ..TxIn::default() }],
        output: vec![TxOut {
            value: Amount::ZERO,
            script_pubkey: ScriptBuf::new_op_return([0; 32]),
        }],
    };
    let spent = Prevouts::All(&parent.output[vout..=vout]);
    let hash =
        SighashCache::new(&tx).taproot_key_spend_signature_hash(0, &spent, TapSighashType::Default);
    let signature = secp
        .sign_schnorr_no_aux_rand(&hash.unwrap().into(), &key.tap_tweak(&secp, None).to_keypair());
    tx.input[0].witness = Witness::from_slice(&[signature.serialize()]);
    json!(base.client.send_transaction(&tx).unwrap())
}

/// Issues a token, and starts its providers.
pub fn launch<'a>(folder: &'a Path, base: &'a Base) -> [Node<'a>; 2] {
    let login = base.login();
    let run = |line: &str| kestrel(folder, &format!("{line} {login}")).unwrap();

    let unfunded = run(&format!("token issue --chain {} --supply 1000000", base.chain));
    base.confirm(&json!(base.pay(&script(&unfunded["script"]), 1_000_000)));
    base.confirm(&run("token issue")["txid"]);
    base.mine(100);
    let roster = ["one", "two"]
        .map(|name| (name, free_address(), run(&format!("provider init --data-dir {name}"))));
    let listed = roster.each_ref().map(|(name, address, made)| {
        format!("--provider {name},{},{address}", made["key"].as_str().unwrap())
    });
    run(&format!("network new --name Test --private-addresses {}", listed.join(" ")));
    roster.map(|(name, address, _)| {
        Node::start(folder, base, name, &format!("provider run --listen {address}"))
    })
}

fn lives_its_life(base: &Base) {
    let folder = tempfile::tempdir().unwrap();
    let folder = folder.path();
    let _providers = launch(folder, base);
    let [seller, buyer] = ["seller", "buyer"].map(|name| Node::start(folder, base, name, "node"));

    seller.at_tip("status");
    seller.run("wallet restore launch/issuer.words --no-passphrase").unwrap();
    assert_eq!(seller.tokens()["spendable"], "1000000");
    buyer.at_tip("status");
    let words = buyer.run("wallet create --no-passphrase").unwrap()["words"].take();
    base.confirm(&json!(
        base.pay(&script(&buyer.run("receive").unwrap()["coin_script"]), 5_000_000)
    ));
    assert_eq!(buyer.at_tip("balance")["coin"]["spendable"], "5000000");

    seller.tokens();
    let sale = seller.run("sell 250 --for 0.01 --yes").unwrap();
    eventually(|| {
        let pending: Vec<Value> = base.call("getrawmempool", json!([]));
        pending.first().map(|txid| base.confirm(txid)).ok_or("the offer's output is not sent")
    });
    let coin = |node: &Node| {
        node.at_tip("balance")["coin"]["spendable"].as_str().unwrap().parse::<u64>().unwrap()
    };
    let (offer, coin_before) = (seller.item(&sale)["offer"]["text"].take(), coin(&seller));
    buyer.tokens();
    let purchase =
        eventually(|| buyer.run(&format!("offer take {} --yes", offer.as_str().unwrap())));
    let totals = || [&seller, &buyer].map(|node| node.tokens()["total"].take());
    base.confirm(&purchase["txid"]);
    assert_eq!(totals(), ["999750", "250"]);

    base.mine(5);
    assert_eq!(buyer.item(&purchase)["depth"], 5);
    base.reorganise_without(6, &purchase["txid"]);
    assert_eq!(totals(), ["1000000", "0"]);
    assert_eq!(buyer.item(&purchase)["state"], "reorged");
    base.confirm(&purchase["txid"]);
    let swap: String = base.call("getrawtransaction", json!([purchase["txid"], false, base.tip()]));
    base.mine(6);
    assert_eq!(totals(), ["999750", "250"]);
    assert_eq!([&seller.item(&sale)["state"], &buyer.item(&purchase)["state"]], ["final"; 2]);
    assert!(coin(&seller) >= coin_before + 1_000_000);

    base.confirm(&spend_as_plain_coin(
        base,
        words.as_str().unwrap(),
        &deserialize_hex(&swap).unwrap(),
    ));
    let parts = |parts: [&str; 3]| {
        let tokens = buyer.tokens();
        assert_eq!(tokens["total"], "250");
        assert_eq!([&tokens["spendable"], &tokens["detached"], &tokens["maturing"]], parts);
    };
    parts(["0", "250", "0"]);
    assert!(buyer.run("reattach --yes").is_err());
    base.mine(100);
    parts(["0", "250", "0"]);
    base.confirm(&buyer.run("reattach --yes").unwrap()["txid"]);
    parts(["0", "0", "250"]);
    base.mine(100);
    parts(["250", "0", "0"]);
    let address = seller.run("receive").unwrap()["token_address"].take();
    base.confirm(
        &buyer.run(&format!("send {} 100 --yes", address.as_str().unwrap())).unwrap()["txid"],
    );
    assert_eq!(totals(), ["999850", "150"]);
}

#[test]
fn on_litecoin() {
    lives_its_life(&Base::litecoind());
}

#[test]
fn on_litecoin_with_mweb() {
    lives_its_life(&Base::litecoind_with_mweb());
}

#[test]
fn on_the_simulated_chain() {
    lives_its_life(&Base::simulated());
}
