//! The RPC client against the replies of a full node that is starting, stopping or not what it seems.

use std::io::{BufRead, BufReader, Read, Write};
use std::net::TcpListener;
use std::thread::{self, JoinHandle};
use std::time::Duration;

use bitcoin::hashes::Hash;
use bitcoin::{BlockHash, OutPoint, Txid};
use kestrel_messages::Mempool;
use kestrel_provider::{BaseNode, Login, Rpc, RpcError, Submitted};
use serde_json::json;

/// Gives these replies on one connection, and then says whether the client hung up.
fn full_node(replies: Vec<(u16, String)>) -> (Rpc, JoinHandle<bool>) {
    let listener = TcpListener::bind("127.0.0.1:0").unwrap();
    let login = Login::Password { user: "user".into(), password: "secret".into() };
    let rpc = Rpc::new(&listener.local_addr().unwrap().to_string(), login).unwrap();
    let server = thread::spawn(move || {
        let mut stream = BufReader::new(listener.accept().unwrap().0);
        stream.get_ref().set_read_timeout(Some(Duration::from_secs(30))).unwrap();
        for (status, body) in replies {
            let head: Vec<_> = (&mut stream)
                .lines()
                .map(Result::unwrap)
                .take_while(|line| !line.is_empty())
                .collect();
            let length =
                head.iter().find_map(|line| line.strip_prefix("content-length: ")?.parse().ok());
            stream.read_exact(&mut vec![0; length.unwrap()]).unwrap();
            let reply =
                format!("HTTP/1.1 {status} -\r\nContent-Length: {}\r\n\r\n{body}", body.len());
            stream.get_mut().write_all(reply.as_bytes()).unwrap();
        }
        matches!(stream.read(&mut [0]), Ok(0))
    });
    (rpc, server)
}

fn fault(code: i32) -> (u16, String) {
    (500, json!({ "result": null, "error": { "code": code, "message": "Loading block index" }, "id": 0 }).to_string())
}

fn result(value: serde_json::Value) -> (u16, String) {
    (200, json!({ "result": value, "error": null, "id": 0 }).to_string())
}

#[test]
fn each_refusal_names_its_cause_and_never_the_password() {
    for (reply, complaint) in [
        (fault(-28), "warming up: Loading block index"),
        (fault(-1), "refused getblockcount"),
        ((401, String::new()), "refused the password of user user"),
        ((403, String::new()), "rpcallowip"),
        ((503, "Work queue depth exceeded".into()), "rpcworkqueue"),
        ((500, "Work queue depth exceeded".into()), "rpcworkqueue"),
        ((200, "<html>".into()), "is not Bitcoin Core's"),
        (result(json!("seven")), "is not Bitcoin Core's"),
    ] {
        let error = full_node(vec![reply]).0.call::<u32>("getblockcount", json!([])).unwrap_err();
        let said = format!("{error} {error:?}");
        assert!(said.contains(complaint) && !said.contains("secret"), "{said}");
    }
}

#[test]
fn a_full_node_that_is_stopping_is_not_kept_waiting_by_an_idle_connection() {
    let (rpc, server) = full_node(vec![result(json!(7)), (503, String::new())]);
    assert_eq!(rpc.call::<u32>("getblockcount", json!([])).unwrap(), 7);
    assert!(matches!(rpc.call::<u32>("getblockcount", json!([])), Err(RpcError::Busy)));
    assert!(server.join().unwrap());
}

#[test]
fn a_batch_is_matched_by_id() {
    let batch = |ids: [u32; 2]| {
        (200, json!(ids.map(|id| json!({ "result": id * 10, "id": id }))).to_string())
    };
    let (rpc, _) = full_node(vec![batch([1, 0]), batch([0, 0])]);
    let call = || rpc.batch::<u32>("getblockhash", [json!([0]), json!([1])]);
    assert_eq!(call().unwrap().into_iter().map(Result::unwrap).collect::<Vec<_>>(), [0, 10]);
    assert!(matches!(call(), Err(RpcError::Malformed { .. })));
}

#[test]
fn an_altered_copy_of_a_block_is_never_taken_for_an_invalid_block() {
    let submit = |reply| BaseNode::new(full_node(vec![reply]).0).submit_block(&[0]).unwrap();
    assert_eq!(submit(result(json!(null))), Submitted::Taken);
    assert_eq!(submit(result(json!("inconclusive"))), Submitted::Taken);
    for reason in ["bad-witness-merkle-match", "mweb-missing"] {
        assert_eq!(submit(result(json!(reason))), Submitted::Undecided(reason.into()));
    }
    assert!(matches!(submit(fault(-22)), Submitted::Undecided(_)));
    assert!(matches!(submit(result(json!("bad-cb-amount"))), Submitted::Invalid(_)));
}

#[test]
fn a_fee_estimate_is_never_below_what_the_mempool_takes() {
    for (estimate, floor, rate) in [
        (Some(0.000_05), 0.000_01, Some(5_000)),
        (Some(0.000_05), 0.000_09, Some(9_000)),
        (None, 0.000_01, None),
        (None, 0.000_09, Some(9_000)),
    ] {
        let replies = [json!({ "feerate": estimate }), json!({ "mempoolminfee": floor })];
        let base = BaseNode::new(full_node(replies.map(result).into()).0);
        assert_eq!(base.estimate_fee(2).unwrap(), rate);
    }
}

#[test]
fn only_a_block_below_the_first_that_is_kept_counts_as_pruned() {
    for (height, first) in [(699, Some(700)), (700, None)] {
        let chain = json!({
            "chain": "main", "blocks": 999, "headers": 999, "pruneheight": 700,
            "bestblockhash": BlockHash::all_zeros(),
        });
        let replies = [chain, json!({ "height": height, "confirmations": 1 })];
        let base = BaseNode::new(full_node(replies.map(result).into()).0);
        assert_eq!(base.pruned_below(BlockHash::all_zeros()).unwrap(), first);
    }
}

#[test]
fn the_largest_block_of_litecoin_can_be_read() {
    let base = BaseNode::new(full_node(vec![result(json!("00".repeat(25_000_000)))]).0);
    assert_eq!(base.raw_block(BlockHash::hash(&[0; 80])).unwrap().len(), 25_000_000);
}

#[test]
fn another_block_than_was_asked_for_is_refused() {
    let base = BaseNode::new(full_node(vec![result(json!("00".repeat(81)))]).0);
    let error = base.raw_block(BlockHash::hash(&[1; 80])).unwrap_err();
    assert!(error.to_string().contains("is not block"), "{error}");
}

#[test]
fn a_call_that_a_full_queue_turned_away_is_made_again() {
    for status in [500, 503] {
        let busy = (status, "Work queue depth exceeded".to_owned());
        let (rpc, _) = full_node(vec![busy.clone(), busy, result(json!(7))]);
        assert_eq!(rpc.call::<u32>("getblockcount", json!([])).unwrap(), 7);
    }
}

#[test]
fn a_coin_whose_transaction_arrives_between_two_questions_is_not_taken_for_spent() {
    let batch = |value| (200, json!([{ "result": value, "id": 0 }]).to_string());
    let coin = OutPoint::new(Txid::all_zeros(), 0);
    let output = json!({ "value": 0.5, "scriptPubKey": { "hex": "51" } });
    for (afterwards, spent) in [(output, vec![]), (json!(null), vec![coin])] {
        // The coin is not unspent, it is in no block, and then the mempool has its transaction.
        let replies = [json!(null), json!(null), json!({}), afterwards];
        let base = BaseNode::new(full_node(replies.map(batch).into()).0);
        assert_eq!(base.spent(vec![coin]), Some(spent));
    }
}
