//! Runs the product's own worker once over every block, for the whole fleet to share.

use std::sync::{Arc, OnceLock};

use anyhow::{Context, Result, bail};
use bitcoin::hashes::Hash as _;
use bytes::Bytes;
use kestrel_chain::{BlockHash, Bundle, Chain, Span, TokenBlock};
use kestrel_ledger::{Delta, Owner};
use kestrel_liars::Replayed;
use kestrel_protocol::{Done, Job, PeerId};
use kestrel_scenario::{Figures, Hash};
use kestrel_store::LedgerView;
use kestrel_worker::{Namer, Naming, Observer, Worker};

use crate::catalogue::{Catalogue, Mined};
use crate::engine::Nanos;

pub fn hash_of(block: BlockHash) -> Hash {
    Hash(block.to_byte_array())
}

/// The addresses that every client asks about.
#[derive(Clone)]
pub struct Watched(Vec<(Owner, String)>);

impl Watched {
    pub fn new(owners: impl Iterator<Item = Owner>) -> Self {
        Self(owners.map(|owner| (owner, owner.address().to_string())).collect())
    }

    /// A token address that belongs to no trader.
    pub fn outsider(&self) -> String {
        self.0[0].1.clone()
    }

    pub fn figures(&self, view: &LedgerView) -> kestrel_store::Result<Arc<Figures>> {
        let balance =
            |(owner, address): &(Owner, String)| Ok((address.clone(), view.balance(owner)?.0));
        Ok(Arc::new(Figures {
            block: hash_of(view.block().hash),
            height: view.block().height,
            balances: self.0.iter().map(balance).collect::<kestrel_store::Result<_>>()?,
            ledger_hash: Some(view.ledger_hash().0),
        }))
    }
}

/// A block as the base chain gives it.
#[derive(Clone)]
pub struct Raw {
    pub chain: Chain,
    pub bundle: Bundle,
    pub bytes: Bytes,
    /// Whether `bytes` has every transaction. An old block has only those that its bundle has in full.
    pub is_whole: bool,
    pub forged: bool,
    pub published: Option<Nanos>,
    pub fee_rate: Option<u64>,
}

pub struct Oracle {
    pub worker: Worker,
    pub catalogue: Arc<Catalogue>,
    pub watched: Watched,
    /// Whether the catalogue gets the ledger at each further block.
    pub keeps_views: bool,
    /// The last span that is settled when the history ends. Liars can look up its blocks and all later ones.
    pub forged_span: Span,
    pub names: Names,
}

/// Follows the oracle's ledger as a provider that proves follows its own.
pub struct Names {
    namer: Namer,
    /// No span up to this height gets names. The fan-out has few, and would take long to search.
    above: u32,
    /// That of the last applied block.
    naming: Option<Naming>,
}

impl Names {
    pub fn above(above: u32) -> Self {
        Self { namer: Namer::default(), above, naming: None }
    }
}

impl Observer for Names {
    fn applied(&mut self, view: &LedgerView, block: &TokenBlock, delta: &Delta) {
        let is_named = Span::of(view.block().height).first() > self.above;
        self.naming = self.namer.on_applied(view, block, delta).filter(|_| is_named);
    }

    fn rewound(&mut self, _: &LedgerView) {}
}

impl Oracle {
    /// Applies a block on any branch, and enters it in the catalogue.
    pub fn replay(&mut self, block: Raw) -> Result<()> {
        advance(&mut self.worker, &block.chain, block.bundle.wire(), &mut self.names)?;
        self.enter(block)
    }

    /// Enters the block that the worker stands at.
    pub fn enter(&mut self, block: Raw) -> Result<()> {
        let Raw { chain, bundle, bytes, is_whole, forged, published, fee_rate } = block;
        let parent = chain.parent().and_then(|parent| self.catalogue.get(parent.id()));
        let (view, wire) = (self.worker.store().view(), bundle.wire());
        // Nobody asks for an interim run of the distant past.
        let is_needed =
            |it: &Naming| !it.extent.is_interim() || it.extent.span() >= self.forged_span;
        self.catalogue.add(Mined {
            id: chain.id(),
            plain_len: bundle.plain_len(),
            slices: bundle.slices(),
            wire_total: parent.map_or(0, |parent| parent.wire_total) + wire.len() as u64,
            invalid_from: parent.and_then(|it| it.invalid_from).or(forged.then(|| chain.id())),
            ledger: view.ledger_hash(),
            figures: self.watched.figures(view)?,
            replayed: (published.is_some() || chain.height() >= self.forged_span.first())
                .then_some(())
                .and_then(|()| Replayed::read(&self.worker.reader(), chain.id()))
                .map(Arc::new),
            view: self.keeps_views.then(|| view.clone()),
            raw: bytes,
            is_whole,
            cut: OnceLock::new(),
            indexed: OnceLock::new(),
            choices: self.names.naming.take().filter(is_needed).and_then(Naming::choose),
            runs: Default::default(),
            chain,
            bundle,
            wire,
            published,
            fee_rate,
        })
    }
}

/// Takes a worker to `block`, whose ancestors it has applied before, and writes any snapshot due.
pub fn advance(
    worker: &mut Worker,
    block: &Chain,
    wire: Bytes,
    observer: &mut dyn Observer,
) -> Result<()> {
    let check = Job::CheckBundle { from: PeerId(0), block: block.clone(), parts: vec![wire] };
    worker.run(check, &mut ());
    if worker.store().chain().hash() != block.header().prev_blockhash {
        worker.run(Job::Rewind { toward: block.clone() }, &mut ());
    }
    for height in worker.store().chain().height() + 1..=block.height() {
        let block = block.ancestor(height).context("the fork is too deep")?.clone();
        match worker.run(Job::Apply { block }, observer) {
            Some(Done::Applied { .. }) => {}
            other => bail!("a sound worker can't apply block {height}: {other:?}"),
        }
        worker.run_tasks()?;
    }
    Ok(())
}
