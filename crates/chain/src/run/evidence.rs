//! Evidence that the proof system is broken.

use std::fmt;

use bitcoin::BlockHash;
use bitcoin::block::Header;
use bitcoin::consensus::{deserialize, serialize};
use bytes::Bytes;

use super::layout::{
    VERSION_WITH_NAMES, read_has_names, read_positions, read_proof, write_positions, write_string,
};
use crate::RUN_BLOCKS;
use crate::{Bundle, MAX_FALSE_PROOF_BYTES, Reader, Run, RunError, Statement, Tree, Tx, Verifier};

/// A proof that verifies, and a bundle that contradicts its statement. Nobody can make both unless
/// the proof system of [`Run::VERSION`] is broken, so checking it needs no chain and no trust.
#[derive(Clone)]
pub struct FalseProof {
    block: BlockHash,
    wire: Bytes,
}

/// Whether `statement` gives the bundle's block this coinbase, and other leaves than the bundle has.
///
/// A statement that names an upper level of the tree as its leaves can be true. Only a transaction in
/// coinbase form as its first leaf rules that out.
fn contradicts(statement: &Statement, coinbase: Tx<'_>, bundle: &Bundle) -> bool {
    let mut truth = Statement::new(statement.mark());
    let is_false = |tree: &Tree, truth: &Tree| {
        tree.root == truth.root && tree.named[0].1 == coinbase.id && tree != truth
    };
    truth.push_bundle(bundle).is_ok()
        && coinbase.is_coinbase()
        && statement.trees().iter().any(|tree| is_false(tree, &truth.trees()[0]))
}

impl FalseProof {
    pub(super) fn find(
        statement: &Statement,
        proof: &[u8],
        coinbase: Tx<'_>,
        bundle: &Bundle,
    ) -> Option<Self> {
        contradicts(statement, coinbase, bundle).then(|| Self {
            block: bundle.block_hash(),
            wire: encode(statement, proof, coinbase, bundle),
        })
    }

    /// Checks a peer's bytes. It costs as much as one bundle and one proof.
    pub fn verify(mark: u8, wire: Bytes, verifier: &dyn Verifier) -> Result<Self, RunError> {
        use RunError::Malformed;
        if wire.len() > MAX_FALSE_PROOF_BYTES {
            return Err(RunError::TooLarge);
        }
        let reader = &mut Reader::new(&wire);
        let choices = read_has_names(reader)?.then(|| reader.array().copied().ok_or(Malformed));
        let mut statement = Statement::with_choices(mark, choices.transpose()?);
        for _ in
            0..reader.byte().filter(|&trees| u32::from(trees) <= RUN_BLOCKS).ok_or(Malformed)?
        {
            let root = *reader.array().ok_or(Malformed)?;
            let (leaves, positions) = read_positions(reader).ok_or(Malformed)?;
            let txids = reader.take(32 * positions.len()).ok_or(Malformed)?.as_chunks().0;
            let named = positions.into_iter().zip(txids.iter().copied()).collect();
            statement.push_tree(Tree { root, leaves, named })?;
        }
        let proof = read_proof(reader).ok_or(Malformed)?;
        let coinbase = Tx::read(reader).ok_or(Malformed)?;
        let header = reader.take(Header::SIZE).and_then(|bytes| deserialize(bytes).ok());
        let bundle =
            Bundle::verify(&header.ok_or(Malformed)?, mark, wire.slice_ref(reader.rest()))?;
        if !contradicts(&statement, coinbase, &bundle) {
            return Err(RunError::NotFalse);
        }
        if !verifier.accepts(&statement, proof) {
            return Err(RunError::Proof);
        }
        Ok(Self { block: bundle.block_hash(), wire })
    }

    /// The block that the proof lies about. It need not be on any chain.
    pub fn block_hash(&self) -> BlockHash {
        self.block
    }

    /// What [`FalseProof::verify`] takes.
    pub fn wire(&self) -> Bytes {
        self.wire.clone()
    }
}

pub(super) fn encode(
    statement: &Statement,
    proof: &[u8],
    coinbase: Tx<'_>,
    bundle: &Bundle,
) -> Bytes {
    let mut out = match statement.choices() {
        Some(hash) => [&[VERSION_WITH_NAMES], &hash[..]].concat(),
        None => vec![Run::VERSION],
    };
    out.push(statement.trees().len() as u8);
    for Tree { root, leaves, named } in statement.trees() {
        out.extend_from_slice(root);
        write_positions(
            &mut out,
            *leaves,
            &Vec::from_iter(named.iter().map(|(position, _)| *position)),
        );
        named.iter().for_each(|(_, txid)| out.extend_from_slice(txid));
    }
    write_string(&mut out, proof);
    [&out, coinbase.bytes(), &serialize(bundle.header()), &bundle.wire()].concat().into()
}

impl fmt::Debug for FalseProof {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "FalseProof({}, {} bytes)", self.block, self.wire.len())
    }
}
