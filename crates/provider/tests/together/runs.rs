//! Real proofs go from a provider's prover to a trader.

use bytes::Bytes;
use kestrel_basechain::Order;
use kestrel_chain::{Bundle, Prover, Run, Span, Statement, Txid};
use kestrel_node::{Config, Node, ProverCommand};
use kestrel_proof::RunProver;
use kestrel_traffic::Load;

use crate::bench::{Bench, call, eventually, rpc};

/// The real prover leaves blocks this small unproven, and takes a minute over larger ones.
struct Eager;

impl Prover for Eager {
    fn max_nodes(&self) -> usize {
        RunProver::LARGEST.max_nodes()
    }

    fn proof_bytes(&self, _: usize) -> usize {
        0
    }

    fn prove(&self, statement: &Statement, leaves: &[Vec<Txid>]) -> Vec<u8> {
        RunProver::LARGEST.prove(statement, leaves)
    }
}

fn front_of(bench: &Bench, span: Span) -> Bytes {
    let (client, mark) = (bench.base.client(), bench.network.mark);
    let bundle = |height| {
        let hash = client.call("getblockhash", serde_json::json!([height])).unwrap();
        Bundle::from_block(&client.raw_block(&hash).unwrap(), mark).unwrap()
    };
    let wire =
        Run::encode(mark, &Vec::from_iter(span.heights().map(bundle)), Some(&Eager)).unwrap();
    wire.slice_ref(Run::front(&wire).unwrap())
}

fn has_proven(node: &Node, span: Span) {
    let run = || node.handle().reader()?.logged_run(span).filter(Run::rests_on_proof);
    eventually(|| run().ok_or(format!("there is no proven run of {span}")));
}

#[test]
fn a_proof_goes_from_the_prover_to_a_new_node_unless_that_takes_none() {
    let bench = Bench::new(1);
    let span = Span::of(bench.tip().height).next();
    bench.mine(Order::extend(span.last() + 20 - bench.tip().height, Load::new(2, 4)));
    let with_proofs = |name| Config { run_proofs: true, ..bench.config(name) };

    // This program answers every order with the front of the newest span, which the provider must refuse for the others.
    let front = bench.folder.path().join("front");
    std::fs::write(&front, front_of(&bench, span)).unwrap();
    let script = format!("exec 3<&0; cat <&3 >/dev/null & exec cat '{}'", front.display());
    let prover = ProverCommand {
        program: "sh".into(),
        arguments: vec!["-c".into(), script],
        memory_bytes: 0,
    };
    let config = Config { prover: Some(prover), ..with_proofs("p0") };
    let provider = bench.provider_with(0, config, rpc(&bench.base), bench.hooks());
    has_proven(&provider, span);

    let node = Node::start(with_proofs("trader"), bench.hooks()).unwrap();
    bench.expect_current(&node);
    let proven = node.handle().reader().unwrap().view().proven().expect("it took the run");
    assert!(span.heights().contains(&proven.first), "{proven:?}");
    let metrics = call(&node, "/metrics", &[]).1;
    assert!(!metrics.as_str().unwrap().contains("run_blocks_total 0"), "{metrics}");

    let plain =
        Node::start(Config { run_proofs: false, ..bench.config("plain") }, bench.hooks()).unwrap();
    bench.expect_current(&plain);
    assert_eq!(plain.handle().reader().unwrap().view().proven(), None);
}
