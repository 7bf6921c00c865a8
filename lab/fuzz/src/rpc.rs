//! What a provider's full node answers.

use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use std::time::Duration;

use bitcoin::consensus::encode::serialize_hex;
use bitcoin::hex::DisplayHex;
use kestrel_chain::{Bundle, OutPoint};
use kestrel_provider::{BaseNode, Grade, Login, OfflineIndex, Rpc};
use kestrel_store::MemoryDisk;
use serde_json::{Value, json};
use ureq::middleware::MiddlewareNext;
use ureq::{Body, SendBody, http};

use crate::Target;
use crate::files::{key, network};
use crate::fixture::{FIXTURE, Known, MARK};

/// A byte that picks what the provider wants, and then the replies to its calls, one to a line.
pub const RPC: Target = Target { name: "rpc", run: |data| _ = ask(data), seeds };

/// Whether it got what it wanted.
fn ask(data: &[u8]) -> bool {
    let [errand, replies @ ..] = data else { return false };
    let (base, network, tip) = (full_node(replies), network(), FIXTURE.below_tip(0).chain.id());
    match errand % 9 {
        0 => {
            let index = OfflineIndex::open(Arc::new(MemoryDisk::new()), &network).unwrap();
            let (roster, key) = (&network.roster, (&key()).into());
            let findings = kestrel_provider::check(&base, &network, roster, &key, &index, false);
            findings.iter().all(|finding| finding.grade != Grade::Failed)
        }
        1 => {
            let parent = FIXTURE.below_tip(2).chain.id();
            let Ok(Some((_, headers))) = base.headers_after(&[parent], tip.height, 2) else {
                return false;
            };
            let hashes = [parent.hash].into_iter().chain(headers.iter().map(|it| it.block_hash()));
            assert!(hashes.zip(&headers).all(|(hash, next)| next.prev_blockhash == hash));
            headers.len() == 2
        }
        2 => base.raw_block(FIXTURE.below_tip(1).chain.hash()).is_ok_and(|raw| {
            let _ = kestrel_market::WholeBlock::new(&raw, tip.height, MARK);
            Bundle::from_block(&raw, MARK).is_ok()
        }),
        3 => base.unspent(&[OutPoint::null(); 2]).inspect(|it| assert_eq!(it.len(), 2)).is_ok(),
        4 => base.tip_after(tip.height, Duration::ZERO).is_ok(),
        5 => base.confirmations(tip.hash).is_ok(),
        6 => base.submit_block(&[]).is_ok(),
        7 => base.estimate_fee(2).is_ok_and(|rate| rate.is_some()),
        _ => base.send_transactions(&[Vec::new()]).is_ok(),
    }
}

/// It answers in the client's own process. No connection is made.
fn full_node(replies: &[u8]) -> BaseNode {
    let replies: Vec<_> = replies.split(|&byte| byte == b'\n').map(<[u8]>::to_vec).collect();
    let calls = AtomicUsize::new(0);
    let answer = move |_: http::Request<SendBody>, _: MiddlewareNext| {
        let reply = replies[calls.fetch_add(1, Relaxed) % replies.len()].clone();
        Ok(http::Response::new(Body::builder().data(reply)))
    };
    let agent = ureq::Agent::config_builder().proxy(None).middleware(answer).build().into();
    let login = Login::Password { user: String::new(), password: String::new() };
    BaseNode::new(Rpc::new("127.0.0.1:0", login).unwrap().through(agent))
}

fn seeds() -> Vec<Vec<u8>> {
    let reply = |(id, result): (usize, Value)| json!({ "result": result, "error": null, "id": id });
    let one = |result| reply((0, result));
    let batch = |results: &[Value]| results.iter().cloned().enumerate().map(reply).collect();
    let [tip, parent, older] = [0, 1, 2].map(|depth| &FIXTURE.below_tip(depth).chain);
    let software = one(json!({
        "version": 300_000, "subversion": "/Satoshi:30.0.0/", "connections": 8,
        "localrelay": true, "timeoffset": -1,
    }));
    let chain = one(json!({
        "chain": "main", "blocks": tip.height(), "headers": tip.height(),
        "bestblockhash": tip.hash(), "initialblockdownload": false, "pruneheight": 2,
    }));
    let block = |known: &Known| one(json!(known.raw.to_lower_hex_string()));
    let output = json!({ "value": 0.000_005_46, "scriptPubKey": { "hex": "51" } });
    let unknown = json!({ "result": null, "error": { "code": -5, "message": "no" }, "id": 0 });
    let errands: [Vec<Value>; 9] = [
        vec![
            software,
            chain.clone(),
            chain.clone(),
            batch(&[json!(FIXTURE.genesis.block.hash)]),
            block(FIXTURE.below_tip(0)),
            one(json!({})),
            chain.clone(),
            block(&FIXTURE.main[0]),
            one(json!([{ "reject-reason": "missing-inputs" }])),
            one(json!([{ "reject-reason": "scriptpubkey" }])),
            one(json!({ "mempoolminfee": 0.000_01 })),
            one(json!([])),
        ],
        vec![
            batch(&[json!(older.hash())]),
            batch(&[parent, tip].map(|it| json!(it.hash()))),
            batch(&[parent, tip].map(|it| json!(serialize_hex(it.header())))),
        ],
        vec![block(FIXTURE.below_tip(1))],
        vec![batch(&[output, Value::Null])],
        vec![one(json!({ "height": 9, "confirmations": 1 })), chain],
        vec![unknown],
        vec![one(json!("bad-txnmrklroot"))],
        vec![one(json!({ "feerate": 0.000_01, "blocks": 2 }))],
        vec![batch(&[json!(tip.hash())])],
    ];
    let seed = |(errand, replies): (u8, Vec<Value>)| {
        let lines: Vec<_> = replies.iter().map(Value::to_string).collect();
        [&[errand], lines.join("\n").as_bytes()].concat()
    };
    (0..).zip(errands).map(seed).collect()
}

#[cfg(test)]
mod tests {
    #[test]
    fn each_seed_is_a_full_node_that_gives_what_was_wanted() {
        super::seeds().iter().for_each(|seed| assert!(super::ask(seed), "errand {}", seed[0]));
    }
}
