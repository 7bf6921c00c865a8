//! Measures what a run would take if its names could come from other places than the product's do.
//! Build it as an example of `lab/bench`. The arguments are `uniform` or `wallets`, and a span's number.

use std::collections::HashMap;
use std::sync::Arc;

use kestrel_chain::*;
use kestrel_ledger::{Owner, apply};
use kestrel_store::{Limits, MemoryDisk, Options, Store};
use kestrel_traffic::{History, Load, MARK, World};
use kestrel_worker::Namer;

struct EmptyProofs;

impl Prover for EmptyProofs {
    fn max_nodes(&self) -> usize {
        MAX_PROOF_NODES
    }
    fn proof_bytes(&self, _: usize) -> usize {
        0
    }
    fn prove(&self, _: &Statement, _: &[Vec<Txid>]) -> Vec<u8> {
        Vec::new()
    }
}

/// A ledger, and every output of the marked transactions from some height on.
struct WithEarlier<'a>(&'a dyn Lexicon, &'a [HashMap<u32, ([u8; 32], u32)>; 2], u32);

impl Lexicon for WithEarlier<'_> {
    fn look_up(&self, noun: Noun, names: &[Name]) -> Vec<Option<[u8; 32]>> {
        let seen = |name: &Name| self.1[noun as usize].get(&name.0).filter(|seen| seen.1 >= self.2);
        let found = self.0.look_up(noun, names).into_iter().zip(names);
        found.map(|(meaning, name)| meaning.or(seen(name).map(|seen| seen.0))).collect()
    }
}

fn main() {
    let arguments = Vec::from_iter(std::env::args());
    let span = Span(arguments[2].parse().unwrap());
    let load = Load { wallets: arguments[1] == "wallets", ..Load::MEAN };
    let history = History::new(1, 2_000_000, 1_800_000_000);
    let blocks = span.last() - history.height();
    let history = history.then(blocks, load).with_bare_past(300);
    let mut world = World::new(&history);
    let genesis = world.genesis().clone();
    let mut blocks = world.blocks().skip(1);
    let first = blocks.next().unwrap().chain.checkpoint();
    let options = Options::new(history.params.clone(), genesis, first);
    let options = Options { limits: Limits::roomy(), ..options };
    let mut store = Store::open(Arc::new(MemoryDisk::new()), options).unwrap();
    let (mut namer, mut naming, mut bundles) = (Namer::default(), None, Vec::new());
    let (mut before, mut seen) = (store.view().clone(), [HashMap::new(), HashMap::new()]);
    for block in blocks {
        let (height, bundle) = (block.id().height, block.bundle(MARK).unwrap());
        let delta = store.read(|view| apply(view, height, &bundle)).unwrap().unwrap();
        store.commit(&block.chain, &delta).unwrap();
        store.run_tasks().unwrap();
        naming = namer.on_applied(store.view(), &(&bundle).into(), &delta);
        if height >= span.first() {
            bundles.push(bundle);
            continue;
        }
        before = store.view().clone();
        for tx in bundle.marked().filter(|_| height + 480 >= span.first()) {
            for (vout, (_, script)) in (0..).zip(tx.outputs()) {
                let Some(owner) = Owner::from_script(script) else { continue };
                let outpoint = OutPoint::new(tx.txid(), vout);
                let terms = [Term::of_outpoint(outpoint), Term::of_owner(owner.as_bytes())];
                for (seen, term) in seen.iter_mut().zip(terms) {
                    seen.insert(term.name.0, (term.meaning, height));
                }
            }
        }
    }
    let earlier = [90, 480].map(|blocks| WithEarlier(&before, &seen, span.first() - blocks));
    let lexicons: [(_, &dyn Lexicon); 5] = [
        ("no names", &()),
        ("the product", &naming.unwrap()),
        ("no lead", &before),
        ("and 90 earlier blocks", &earlier[0]),
        ("and 480", &earlier[1]),
    ];
    for (name, lexicon) in lexicons {
        let choices = Choices::make(&bundles, lexicon);
        let wire = Run::encode_with_names(MARK, &bundles, &EmptyProofs, choices.as_ref()).unwrap();
        println!("{name}: {}", (wire.len() - Run::glossary_bytes(&wire)) / bundles.len());
    }
}
