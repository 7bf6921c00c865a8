//! Runs: the token data of a span of settled blocks, in far fewer bytes than their bundles.
//! Section 9 of `docs/spec/protocol.md` is normative.

mod choices;
mod cover;
mod error;
mod evidence;
mod layout;
mod names;
mod range;
mod span;
mod statement;
mod streams;

use std::fmt;
use std::sync::Arc;

use bitcoin::BlockHash;
use bitcoin::block::Header;
use bitcoin::hashes::Hash as _;
use bytes::Bytes;

pub use choices::Choices;
pub use error::RunError;
pub use evidence::FalseProof;
pub use names::{Lexicon, Name, Noun, Term, outpoint_key, owner_key};
pub use span::{Extent, Span};
pub use statement::{Prover, Statement, StatementError, Tree, Verifier};

use crate::{
    Bundle, INTERIM_STEP_BLOCKS, Leaf, MAX_PROOF_BYTES, MAX_PROOF_NODES, MAX_RUN_BYTES, RUN_BLOCKS,
    Reader, TokenBlock, Txid,
};
use layout::{Bare, Block, Proof};
use statement::named;

/// The blocks of one [`Extent`], verified against the hash of its last. Clones are cheap.
#[derive(Clone)]
pub struct Run(Arc<Inner>);

struct Inner {
    blocks: Vec<TokenBlock>,
    proofs: Vec<(Statement, Bytes)>,
    wire: Bytes,
}

impl Run {
    /// The version of the proof system, and the first byte of a run that has no names.
    pub const VERSION: u8 = 1;

    /// [`Run::glossary_bytes`] reads no more of a run than this.
    pub const START_BYTES: usize = 1 + 2 * size_of::<u32>();

    /// The run of a span's bundles, in order. The same bundles and prover always give the same bytes.
    /// With no prover, every block keeps its bare txids. The run has no names.
    pub fn encode(
        mark: u8,
        bundles: &[Bundle],
        prover: Option<&dyn Prover>,
    ) -> Result<Bytes, RunError> {
        Self::encode_leaves(mark, &leaves_of(bundles), prover, None)
    }

    /// The same with the names that were chosen for these bundles, if the run needs any proof.
    pub fn encode_with_names(
        mark: u8,
        bundles: &[Bundle],
        prover: &dyn Prover,
        choices: Option<&Choices>,
    ) -> Result<Bytes, RunError> {
        Self::encode_leaves(mark, &leaves_of(bundles), Some(prover), choices)
    }

    /// The same for any leaves that a statement can hold, true or not.
    pub fn encode_leaves(
        mark: u8,
        blocks: &[(Header, Vec<Leaf<'_>>)],
        prover: Option<&dyn Prover>,
        choices: Option<&Choices>,
    ) -> Result<Bytes, RunError> {
        require_extent(blocks)?;
        let empty = Statement::with_choices(mark, choices.map(Choices::hash));
        let proofs = prover.map_or(Ok(Vec::new()), |prover| prove(&empty, blocks, prover))?;
        layout::write(&layout::write_front(choices, &proofs), blocks)
    }

    /// The run that starts with this [`Run::front`], so that a node which has a span's bundles need
    /// fetch nothing else. The front is not checked until [`Run::verify`].
    pub fn complete(front: &[u8], bundles: &[Bundle]) -> Result<Bytes, RunError> {
        let blocks = leaves_of(bundles);
        require_extent(&blocks)?;
        layout::write(front, &blocks)
    }

    /// The same for a node that has this run in place of the first bundles. Txids that a proof stands
    /// for here are not known, so the result fails its check unless `front` covers those blocks too.
    pub fn extend(&self, front: &[u8], later: &[Bundle]) -> Result<Bytes, RunError> {
        let trees = || self.0.proofs.iter().flat_map(|(statement, _)| statement.trees());
        let mut blocks = Vec::new();
        for block in self.blocks() {
            let leaves = match block.bundle() {
                Some(bundle) => bundle.leaves().collect(),
                None => {
                    let root = block.header().merkle_root.to_byte_array();
                    let tree = trees().find(|tree| tree.root == root).ok_or(RunError::Malformed)?;
                    let positions = tree.named.iter().map(|(position, _)| *position);
                    let full = std::iter::once(block.coinbase()).chain(block.marked());
                    let unknown = vec![[0; _]; tree.leaves - tree.named.len()];
                    layout::leaves(positions.zip(full), &unknown)
                }
            };
            blocks.push((*block.header(), leaves));
        }
        blocks.extend(leaves_of(later));
        require_extent(&blocks)?;
        layout::write(front, &blocks)
    }

    /// The start of a run's bytes, which has its choices and its proofs. The rest follows from it and
    /// the bundles.
    pub fn front(wire: &[u8]) -> Result<&[u8], RunError> {
        let mut reader = Reader::new(wire);
        layout::read_front(&mut reader).map(|_| &wire[..wire.len() - reader.rest().len()])
    }

    /// Whether this [`Run::front`] has any proof. Small blocks are shorter without.
    pub fn has_proofs(front: &[u8]) -> bool {
        layout::read_front(&mut Reader::new(front)).is_ok_and(|front| !front.proofs.is_empty())
    }

    /// The length of the glossary, with which the run that has this start claims to end.
    pub fn glossary_bytes(start: &[u8]) -> usize {
        layout::glossary_bytes(&mut Reader::new(start))
    }

    /// Completes a run that lacks its glossary, if the lexicon knows all its names. The result is only
    /// a guess, so its failing [`Run::verify`] would say nothing of the sender.
    pub fn guess_glossary(mut wire: Vec<u8>, lexicon: &dyn Lexicon) -> Option<Bytes> {
        let reader = &mut Reader::new(&wire);
        let counts = layout::read_front(reader).ok()?.chooser.counts;
        let glossary = names::guess_glossary(reader, counts, lexicon)?;
        wire.extend_from_slice(glossary.as_flattened());
        Some(wire.into())
    }

    /// Checks a peer's bytes against `last`, the hash of the span's last block. A run has its own
    /// headers, so the caller needs no others. The verifier is asked only once all else has passed.
    pub fn verify(
        last: BlockHash,
        mark: u8,
        wire: Bytes,
        verifier: &dyn Verifier,
    ) -> Result<Self, RunError> {
        Self::verify_extent(Span::default().into(), last, mark, wire, verifier)
    }

    /// The same for a run of any extent, whose last block has the hash `last`.
    pub fn verify_extent(
        extent: Extent,
        last: BlockHash,
        mark: u8,
        wire: Bytes,
        verifier: &dyn Verifier,
    ) -> Result<Self, RunError> {
        if wire.len() > MAX_RUN_BYTES {
            return Err(RunError::TooLarge);
        }
        let reader = &mut Reader::new(&wire);
        let front = layout::read_front(reader)?;
        let read = layout::read(last, extent.blocks(), &front, *reader)?;
        let empty = Statement::with_choices(mark, front.chooser.hash);
        let proof = |proof: &Proof<_>| (empty.clone(), wire.slice_ref(proof.bytes));
        let mut proofs: Vec<_> = front.proofs.iter().map(proof).collect();
        let mut blocks = Vec::with_capacity(read.len());
        for Block { header, count, positions, list, bare } in read {
            let named = positions.into_iter().zip(list.full());
            blocks.push(match bare {
                Bare::Listed(txids) => {
                    Bundle::from_leaves(&header, mark, &layout::leaves(named, txids))?.into()
                }
                Bare::Proven(proof) => {
                    proofs[proof].0.push(header.merkle_root, count, named)?;
                    TokenBlock::proven(header, list)
                }
            });
        }
        if !proofs.iter().all(|(statement, proof)| verifier.accepts(statement, proof)) {
            return Err(RunError::Proof);
        }
        Ok(Self(Arc::new(Inner { blocks, proofs, wire })))
    }

    /// All those of its extent, lowest first.
    pub fn blocks(&self) -> &[TokenBlock] {
        &self.0.blocks
    }

    /// Whether any block does.
    pub fn rests_on_proof(&self) -> bool {
        !self.0.proofs.is_empty()
    }

    /// Whether its proofs and its bare txids together are no longer than the fewest proofs that could
    /// cover it may be. A run of mean blocks is lean only if one proof covers nearly all of them.
    pub fn is_lean(&self) -> bool {
        let Inner { blocks, proofs, .. } = &*self.0;
        let bundles = || blocks.iter().filter_map(TokenBlock::bundle);
        let bare = bundles().map(|it| it.transactions() - it.marked().len() - 1).sum::<usize>();
        let nodes = bundles().map(|it| Tree::nodes_above(it.transactions())).sum::<usize>()
            + proofs.iter().map(|(statement, _)| statement.nodes()).sum::<usize>();
        let bytes =
            proofs.iter().map(|(_, proof)| proof.len()).sum::<usize>() + bare * size_of::<Txid>();
        bytes <= nodes.div_ceil(MAX_PROOF_NODES).max(1) * MAX_PROOF_BYTES
    }

    /// What [`Run::verify`] takes.
    pub fn wire(&self) -> Bytes {
        self.0.wire.clone()
    }

    /// Evidence that one of the run's proofs is false, if it says anything else of the bundle's block
    /// than the bundle does.
    pub fn refute(&self, bundle: &Bundle) -> Option<FalseProof> {
        let same = self.0.blocks.iter().filter(|it| it.header() == bundle.header());
        let coinbase = { same }.find(|block| block.rests_on_proof())?.coinbase();
        let mut proofs = self.0.proofs.iter();
        proofs.find_map(|(statement, proof)| FalseProof::find(statement, proof, coinbase, bundle))
    }
}

fn leaves_of(bundles: &[Bundle]) -> Vec<(Header, Vec<Leaf<'_>>)> {
    bundles.iter().map(|bundle| (*bundle.header(), bundle.leaves().collect())).collect()
}

fn require_extent(blocks: &[(Header, Vec<Leaf<'_>>)]) -> Result<(), RunError> {
    let is_linked = blocks.is_sorted_by(|(a, _), (b, _)| b.prev_blockhash == a.block_hash());
    let is_extent = (1..=RUN_BLOCKS as usize).contains(&blocks.len())
        && blocks.len().is_multiple_of(INTERIM_STEP_BLOCKS as usize);
    (is_linked && is_extent).then_some(()).ok_or(RunError::WrongBlocks)
}

/// One proof is made at a time, so a run needs no more memory than its largest.
fn prove(
    empty: &Statement,
    blocks: &[(Header, Vec<Leaf<'_>>)],
    prover: &dyn Prover,
) -> Result<Vec<Proof<Vec<u8>>>, RunError> {
    let size = |(_, leaves): &(_, Vec<Leaf>)| cover::Size {
        leaves: leaves.len(),
        bare: leaves.len() - named(leaves.iter().copied()).count(),
    };
    let proof = |covered: u32| {
        let (mut statement, mut txids) = (empty.clone(), Vec::new());
        for (_, (header, leaves)) in
            blocks.iter().enumerate().filter(|(at, _)| covered >> at & 1 == 1)
        {
            statement.push(header.merkle_root, leaves.len(), named(leaves.iter().copied()))?;
            txids.push(leaves.iter().map(Leaf::txid).collect());
        }
        Ok(Proof { blocks: covered, bytes: prover.prove(&statement, &txids) })
    };
    cover::plan(&Vec::from_iter(blocks.iter().map(size)), prover).into_iter().map(proof).collect()
}

impl fmt::Debug for Run {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Inner { blocks, proofs, wire } = &*self.0;
        let last = blocks[blocks.len() - 1].block_hash();
        write!(f, "Run(to {last}, {} proofs, {} bytes)", proofs.len(), wire.len())
    }
}
