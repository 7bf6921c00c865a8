//! Real proofs go from a provider's prover to a trader.

use bytes::Bytes;
use kestrel_basechain::Order;
use kestrel_chain::{Bundle, Prover, Run, Span, Statement, Txid};
use kestrel_liars::Liar;
use kestrel_node::api::ProvidersReply;
use kestrel_node::{Config, Hooks, Node, ProverCommand};
use kestrel_proof::RunProver;
use kestrel_scenario::{Lie, Lying};
use kestrel_traffic::Load;

use crate::bench::{Bench, call, eventually, get, key, rpc};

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
    let run = || {
        let reader = node.handle().reader()?;
        let last = reader.view().chain().ancestor(span.last())?.id();
        reader.logged_run(last).filter(Run::rests_on_proof)
    };
    eventually(|| run().ok_or(format!("there is no proven run of {span}")));
}

fn with_proofs(bench: &Bench, name: &str) -> Config {
    Config { run_proofs: true, ..bench.config(name) }
}

/// Mines a span, and starts provider 0 with a proof of it.
fn proving_provider(bench: &Bench) -> (Node, Span) {
    let span = Span::of(bench.tip().height).next();
    bench.mine(Order::extend(span.last() + 20 - bench.tip().height, Load::new(2, 4)));

    // This program answers every order with the front of the newest span, which the provider must refuse for the others.
    let front = bench.folder.path().join("front");
    std::fs::write(&front, front_of(bench, span)).unwrap();
    let script = format!("exec 3<&0; cat <&3 >/dev/null & exec cat '{}'", front.display());
    let prover = ProverCommand {
        program: "sh".into(),
        arguments: vec!["-c".into(), script],
        memory_bytes: 0,
    };
    let config = Config { prover: Some(prover), ..with_proofs(bench, "p0") };
    let provider = bench.provider_with(0, config, rpc(&bench.base), bench.hooks());
    has_proven(&provider, span);
    (provider, span)
}

#[test]
fn a_proof_goes_from_the_prover_to_a_new_node_unless_that_takes_none() {
    let bench = Bench::new(1);
    let (_provider, span) = proving_provider(&bench);
    let node = Node::start(with_proofs(&bench, "trader"), bench.hooks()).unwrap();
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

#[test]
fn a_provider_gives_its_prover_the_names_of_the_span() {
    let bench = Bench::new(1);
    let span = Span(Span::of(bench.tip().height).0 + 5);
    bench.mine(Order::extend(span.first() - 1 - bench.tip().height, Load::EMPTY));
    bench.mine(Order::extend(50, Load::new(2, 4)));

    // This program keeps its order, and never answers.
    let order = bench.folder.path().join("order");
    let arguments = vec!["-c".into(), format!("exec cat 3>&1 >'{}'", order.display())];
    let prover = ProverCommand { program: "sh".into(), arguments, memory_bytes: 0 };
    let config = Config { prover: Some(prover), ..with_proofs(&bench, "p0") };
    let provider = bench.provider_with(0, config, rpc(&bench.base), bench.hooks());
    eventually(|| {
        let bundles = provider.handle().reader().and_then(|reader| reader.bundles_of(span));
        let plain =
            kestrel_prover::order(bench.network.mark, 0, &bundles.ok_or("it is behind")?, None);
        let (given, shared) = (std::fs::read(&order).unwrap_or_default(), 8..plain.len() - 1);
        let has_names = given.len() > plain.len() && given[shared.clone()] == plain[shared];
        has_names.then_some(()).ok_or(format!(
            "the order has {} bytes, and a plain one {}",
            given.len(),
            plain.len()
        ))
    });
}

#[test]
fn a_provider_that_disputes_a_true_proof_is_convicted_by_one_bundle() {
    let bench = Bench::new(2);
    let _honest = proving_provider(&bench);
    let liar = Liar::new(bench.network.id(), bench.network.mark, Some((1, key(1))));
    let lies = vec![Lie::WrongLedgerHash, Lie::FalseDispute];
    liar.switch().set(Some(Lying { lies, toward: 1.0, together: false, plot: 1 }));
    let hooks = Hooks { tap: Box::new(liar), ..bench.hooks() };
    let liar = bench.provider_with(1, with_proofs(&bench, "p1"), rpc(&bench.base), hooks);
    bench.expect_current(&liar);

    // A node may find plain bundles quicker, and on a stalled machine the liar may forfeit. Neither
    // shows anything, so another node then tries.
    let mut names = (0..).map(|number| format!("trader-{number}"));
    eventually(|| {
        let config = with_proofs(&bench, &names.next().unwrap());
        let node = Node::start(config, bench.hooks()).unwrap();
        bench.expect_current(&node);
        eventually(|| {
            let reply: ProvidersReply = get(&node, "/v1/providers");
            assert!(reply.providers[0].blame.is_none(), "{reply:?}");
            reply.providers[1].blame.as_ref().map(drop).ok_or(format!("{reply:?}"))
        });
        let metrics: String = get(&node, "/metrics");
        assert!(!metrics.contains("run_proofs"), "it went back: {metrics}");
        let is_untried = metrics.contains("disputed_bundles_total 0\n");
        assert!(is_untried || metrics.contains("disputed_bundles_total 1\n"), "{metrics}");
        if is_untried { Err("no dispute came to a bundle".into()) } else { Ok(()) }
    });
}

#[test]
fn a_provider_that_is_not_in_the_roster_catches_up_past_a_proven_run() {
    let bench = Bench::new(1);
    let _listed = proving_provider(&bench);
    let volunteer =
        bench.provider_with(1, with_proofs(&bench, "p1"), rpc(&bench.base), bench.hooks());
    bench.expect_current(&volunteer);
    assert_eq!(volunteer.handle().reader().unwrap().view().proven(), None);
}

#[test]
fn a_provider_that_proves_nothing_gets_the_proofs_of_another() {
    let bench = Bench::new(2);
    let other = bench.provider_with(1, with_proofs(&bench, "p1"), rpc(&bench.base), bench.hooks());
    let (_prover, span) = proving_provider(&bench);
    bench.mine(Order::extend(1, Load::new(2, 4)));
    has_proven(&other, span);
}
