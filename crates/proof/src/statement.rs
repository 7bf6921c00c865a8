//! A statement as the prover and the verifier use it.

use kestrel_chain::Tree;

use crate::Hash;

/// Smaller traces are padded to this, so that the commitment has room to fold.
pub const FEWEST_ROWS: usize = 1 << 8;

/// Outside tests, it is only ever a copy of a [`kestrel_chain::Statement`], whose rules it relies on.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Statement {
    pub mark: u8,
    pub trees: Vec<Tree>,
    pub choices: Option<Hash>,
}

impl From<&kestrel_chain::Statement> for Statement {
    fn from(checked: &kestrel_chain::Statement) -> Self {
        Self { mark: checked.mark(), trees: checked.trees().to_vec(), choices: checked.choices() }
    }
}

/// The size of the trace for so many Merkle nodes.
pub fn log_rows(nodes: usize) -> usize {
    nodes.max(FEWEST_ROWS).next_power_of_two().ilog2() as usize
}

impl Statement {
    pub fn log_rows(&self) -> usize {
        log_rows(self.trees.iter().map(|tree| Tree::nodes_above(tree.leaves)).sum())
    }

    /// Seeds the transcript, so that every challenge depends on all of the statement.
    pub fn digest(&self) -> Hash {
        let mut hasher = blake3::Hasher::new_derive_key("kestrel run proof 1");
        let number = |value: usize| (value as u32).to_le_bytes();
        hasher.update(&[self.mark]).update(&number(self.trees.len()));
        for Tree { root, leaves, named } in &self.trees {
            hasher.update(root).update(&number(*leaves)).update(&number(named.len()));
            for (position, txid) in named {
                hasher.update(&number(*position)).update(txid);
            }
        }
        if let Some(choices) = &self.choices {
            hasher.update(choices);
        }
        hasher.finalize().into()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_digest_depends_on_the_choices() {
        let [none, one, other] = [None, Some([0; 32]), Some([1; 32])]
            .map(|choices| Statement { mark: 0, trees: Vec::new(), choices }.digest());
        assert!(none != one && one != other);
    }
}
