//! The same calls, made to the simulated chain and to `litecoind` in the same situations.

use bitcoin::absolute::LockTime;
use bitcoin::consensus::deserialize;
use bitcoin::consensus::encode::serialize_hex;
use bitcoin::hashes::Hash;
use bitcoin::script::Builder;
use bitcoin::transaction::Version;
use bitcoin::{Amount, Block, BlockHash, OutPoint, ScriptBuf, Transaction, TxIn, TxOut, Witness};
use kestrel_ledger::Tokens;
use kestrel_wallet::{Issuer, Network, Seed};
use serde_json::{Value, json};

use crate::base::Base;

/// Fields whose values, and not only their types, are the same on both chains.
const SAME_FIELDS: [&str; 13] = [
    "blocks",
    "branchlen",
    "chain",
    "code",
    "coinbase",
    "confirmations",
    "headers",
    "height",
    "id",
    "nTx",
    "pruned",
    "status",
    "value",
];

/// Each call in words, with the HTTP status and the body of its reply.
struct Transcript<'a> {
    base: &'a Base,
    lines: Vec<(String, u16, Value)>,
}

impl Transcript<'_> {
    fn post(&mut self, situation: &str, body: &str) {
        let (status, reply) = self.base.client.post(body.as_bytes()).unwrap();
        self.lines.push((situation.into(), status, serde_json::from_slice(&reply).unwrap()));
    }

    fn ask(&mut self, situation: &str, method: &str, params: Value) {
        let call = json!({"jsonrpc": "1.0", "id": "a", "method": method, "params": params});
        self.post(&format!("{method}, {situation}"), &call.to_string());
    }

    fn send(&mut self, situation: &str, tx: &Transaction) {
        self.ask(situation, "sendrawtransaction", json!([serialize_hex(tx)]));
    }

    fn submit(&mut self, situation: &str, block: &Block) {
        self.ask(situation, "submitblock", json!([serialize_hex(block)]));
    }

    fn reads(&mut self) {
        let (tip, nothing) = (self.base.tip(), BlockHash::all_zeros());
        let first: BlockHash = self.base.call("getblockhash", json!([0]));
        for method in [
            "getblockchaininfo",
            "getnetworkinfo",
            "getbestblockhash",
            "getblockcount",
            "nosuchmethod",
        ] {
            self.ask("plain", method, json!([]));
        }
        for height in [0, 432, 433, -1] {
            self.ask(&format!("height {height}"), "getblockhash", json!([height]));
        }
        for method in ["getblockheader", "getblock"] {
            self.ask("tip", method, json!([tip]));
            self.ask("raw", method, json!([tip, false]));
            self.ask("block 0", method, json!([first, true]));
            self.ask("unknown", method, json!([nothing]));
            self.ask("not a hash", method, json!(["xyz"]));
            self.ask("no parameter", method, json!([]));
        }
        self.ask("verbosity 0", "getblock", json!([tip, 0]));
        self.ask("timing out", "waitfornewblock", json!([10]));
        self.ask("timing out", "waitforblockheight", json!([500, 10]));
        self.ask("reached", "waitforblockheight", json!([1]));
        self.ask("no target", "estimatesmartfee", json!([0]));
        self.post("not JSON", "{");
        self.post("no method", r#"{"id": 1}"#);
        self.post(
            "batch",
            r#"[{"id": 1, "method": "getblockcount"}, {"id": 2, "method": "nosuchmethod"}]"#,
        );
    }

    fn transactions(&mut self) {
        let issuer = Issuer::new(
            &Seed::from_entropy([1; 16]),
            Network::new([0; 32], "rltc", b'K', 0).unwrap(),
        );
        let value = Amount::from_sat(1_000_000);
        let txid = self.base.pay(&issuer.funding_script(), value.to_sat());
        let funding: String = self.base.call("getrawtransaction", json!([txid]));
        let funding: Transaction = deserialize(&hex::decode(funding).unwrap()).unwrap();
        let vout = funding.output.iter().position(|output| output.value == value).unwrap() as u32;
        self.base.mine(1);
        let spend = |vout, rate| {
            issuer.issue(&[(OutPoint::new(txid, vout), value)], Tokens(1), Some(rate)).unwrap()
        };
        let (cheap, dear) = (spend(vout, 20.0), spend(vout, 50.0));
        let edited = |edit: fn(&mut Transaction)| {
            let mut tx = cheap.clone();
            edit(&mut tx);
            tx
        };

        self.ask("not hex", "sendrawtransaction", json!(["zz"]));
        self.send("missing input", &spend(9, 20.0));
        self.send(
            "bad signature",
            &edited(|tx| tx.input[0].witness = Witness::from_slice(&[[1; 64]])),
        );
        self.send("overspent", &edited(|tx| tx.output[1].value *= 2));
        self.send("dust", &edited(|tx| tx.output[0].value = Amount::ONE_SAT));
        self.send("locked", &edited(|tx| tx.lock_time = LockTime::from_consensus(9_999)));
        self.send("relatively locked", &edited(|tx| tx.input[0].sequence = bitcoin::Sequence(100)));
        self.send("good", &cheap);
        self.send("again", &cheap);
        self.send("replacement", &dear);
        self.send("outbid", &cheap);
        let id = dear.compute_txid();
        self.ask("one pending", "getrawmempool", json!([]));
        self.ask("pending", "getrawtransaction", json!([id]));
        self.ask("pending, verbose", "getrawtransaction", json!([id, true]));
        self.ask("pending", "getmempoolentry", json!([id]));
        self.ask("mined", "getmempoolentry", json!([txid]));
        self.ask("pending", "gettxout", json!([id, 0]));
        self.ask("pending, without the mempool", "gettxout", json!([id, 0, false]));
        self.ask("being spent", "gettxout", json!([txid, vout]));
        self.ask("being spent, without the mempool", "gettxout", json!([txid, vout, false]));
        self.base.mine(1);
        self.send("mined", &dear);
        self.ask("mined", "gettxout", json!([id, 0]));
        self.ask("mined", "getrawtransaction", json!([id]));
        self.ask("in its block", "getrawtransaction", json!([id, false, self.base.tip()]));
        self.ask("in another block", "getrawtransaction", json!([txid, false, self.base.tip()]));
    }

    fn blocks(&mut self) {
        let base = self.base;
        let tip: Block = deserialize(&base.client.raw_block(&base.tip()).unwrap()).unwrap();
        let child = |parent: &Block, edit: &dyn Fn(&mut Block)| {
            let height = parent.bip34_block_height().unwrap() as i64 + 1;
            let script_sig = Builder::new().push_int(height).into_script();
            let coinbase = Transaction {
                version: Version::TWO,
                lock_time: LockTime::ZERO,
                input: vec![TxIn { script_sig, ..TxIn::default() }],
                output: vec![TxOut { value: Amount::ZERO, script_pubkey: ScriptBuf::new_p2a() }],
            };
            let mut block = Block { header: parent.header, txdata: vec![coinbase] };
            block.header.prev_blockhash = parent.block_hash();
            block.header.time += 1;
            edit(&mut block);
            block.header.merkle_root = block.compute_merkle_root().unwrap();
            assert!(base.params.mine(&mut block.header));
            block
        };
        let good = child(&tip, &|_| ());
        let mut altered = good.clone();
        altered.txdata[0].output[0].value = Amount::ONE_SAT;
        let mut idle = good.clone();
        while base.params.has_work(&idle.header) {
            idle.header.nonce += 1;
        }
        let greedy =
            child(&tip, &|block| block.txdata[0].output[0].value = Amount::from_int_btc(999));
        let rival = child(&tip, &|block| block.header.time += 1);

        self.ask("not hex", "submitblock", json!(["zz"]));
        self.submit("known", &tip);
        self.submit("orphan", &child(&good, &|_| ()));
        self.submit("altered", &altered);
        self.submit("no work", &idle);
        self.submit("too old", &child(&tip, &|block| block.header.time = 1));
        self.submit("too new", &child(&tip, &|block| block.header.time += 20_000));
        self.submit("greedy", &greedy);
        self.submit("greedy again", &greedy);
        self.submit("good", &good);
        self.submit("rival", &rival);
        self.ask("rival", "getblockheader", json!([rival.block_hash()]));
        self.ask("tie", "getchaintips", json!([]));
        self.submit("winner", &child(&rival, &|_| ()));
        self.ask("displaced", "getblock", json!([good.block_hash()]));
        self.ask("reorganised", "getchaintips", json!([]));
        self.submit("on an invalid block", &child(&greedy, &|_| ()));
    }
}

fn transcript(base: &Base) -> Vec<(String, u16, Value)> {
    let mut transcript = Transcript { base, lines: Vec::new() };
    transcript.reads();
    transcript.transactions();
    transcript.blocks();
    for (.., reply) in
        transcript.lines.iter_mut().filter(|(call, ..)| call.starts_with("getchaintips"))
    {
        reply["result"].as_array_mut().unwrap().sort_by_key(|tip| tip["status"].to_string());
    }
    transcript.lines
}

/// Whether all that the simulated reply says, the real one says in the same form.
fn is_part_of(simulated: &Value, real: &Value) -> bool {
    match (simulated, real) {
        (Value::Object(simulated), Value::Object(real)) => simulated.iter().all(|(name, value)| {
            real.get(name).is_some_and(|real| {
                if SAME_FIELDS.contains(&&**name) { value == real } else { is_part_of(value, real) }
            })
        }),
        (Value::Array(simulated), Value::Array(real)) => {
            simulated.len() == real.len()
                && simulated.iter().zip(real).all(|(a, b)| is_part_of(a, b))
        }
        _ => std::mem::discriminant(simulated) == std::mem::discriminant(real),
    }
}

#[test]
fn the_simulated_chain_answers_as_litecoind_does() {
    let (simulated, real) = (transcript(&Base::simulated()), transcript(&Base::litecoind()));
    let mut differences = Vec::new();
    for ((call, status, simulated), (_, real_status, real)) in simulated.iter().zip(&real) {
        // Callers act on the reasons for a refusal, to which a real node may add details.
        let same_reason = match call.split(',').next() {
            Some("submitblock") => simulated["result"] == real["result"],
            Some("sendrawtransaction") => (simulated["error"]["message"].as_str())
                .is_none_or(|reason| real["error"]["message"].to_string().contains(reason)),
            _ => true,
        };
        if status != real_status || !is_part_of(simulated, real) || !same_reason {
            differences.push(format!("{call}:\n  {status} {simulated}\n  {real_status} {real}"));
        }
    }
    assert!(differences.is_empty(), "simulated, then real:\n{}", differences.join("\n"));
}

#[test]
fn a_branch_that_an_operator_has_invalidated_is_named_and_read_like_any_abandoned_one() {
    let base = Base::litecoind();
    let (node, left) = (base.node(), base.client.tip().unwrap());
    let block = node.raw_block(left.hash).unwrap();
    for command in ["invalidateblock", "reconsiderblock"] {
        base.call::<()>(command, json!([left.hash]));
        base.mine(2);
        assert_eq!(node.stale_tips().unwrap(), [left], "{command}");
        assert_eq!(node.raw_block(left.hash).unwrap(), block, "{command}");
    }
}
