//! The unconfirmed ancestors of a transaction, the other side's included, and the tokens that they
//! are sure to leave.
//!
//! An input names its parent by txid, so a swap can be mined only after exactly these transactions.
//! If one of them is replaced, the swap fails whole.

use std::collections::{BTreeMap, BTreeSet};

use bitcoin::consensus::{deserialize, serialize};
use bitcoin::psbt::raw::ProprietaryKey;
use bitcoin::transaction::Version;
use bitcoin::{OutPoint, Psbt, Transaction, Txid};
use kestrel_chain::TxMerkleNode;
use kestrel_ledger::{Entry, View, preview};

use crate::base::{
    Error, Ledger, MAX_PARENT_BYTES, MAX_RELAYED_CHAIN, Result, is_recovery, require, spends,
};
use crate::facts::{Facts, Graph, Parent};

/// Marks the fields in which a proposal carries the taker's parents (BIP174).
const PSBT_PREFIX: &[u8] = b"KST";

/// Unconfirmed transactions, parents first.
pub(crate) struct Lineage<'a>(Vec<(Txid, &'a Transaction)>);

impl<'a> Lineage<'a> {
    /// The ancestors of `inputs` that the wallet knows of, and those that the other side `supplied`.
    pub fn of(
        graph: &'a Graph,
        inputs: impl IntoIterator<Item = OutPoint>,
        supplied: &'a [Parent],
    ) -> Self {
        let find = |txid: Txid| match graph.txs.get(&txid) {
            Some(known) => graph.open.contains(&txid).then_some(&known.tx),
            None => {
                supplied.iter().find(|it| it.txid == txid).map(|it| &it.tx).or(graph.foreign(txid))
            }
        };
        // Each transaction is met twice: first to queue its parents, and again once they are listed.
        let mut stack: Vec<_> = inputs.into_iter().map(|from| (from.txid, None)).collect();
        let (mut seen, mut sorted) = (BTreeSet::new(), Vec::new());
        while let Some((txid, ready)) = stack.pop() {
            if let Some(tx) = ready {
                sorted.push((txid, tx));
            } else if let Some(tx) = find(txid).filter(|_| seen.insert(txid)) {
                stack.push((txid, Some(tx)));
                stack.extend(spends(tx).map(|from| (from.txid, None)));
            }
        }
        Self(sorted)
    }

    pub fn transactions(&self) -> impl Iterator<Item = (Txid, &'a Transaction)> {
        self.0.iter().copied()
    }

    /// Whether two of these, or one of them and `child`, spend the same output. No chain can then hold `child`.
    pub fn conflicts(&self, child: &Transaction) -> bool {
        let (all, mut spent) = (self.0.iter().map(|(_, tx)| *tx).chain([child]), BTreeSet::new());
        !all.flat_map(spends).all(|from| spent.insert(from))
    }

    /// Whether the other side of a swap would take these.
    pub fn can_be_shown(&self) -> bool {
        self.0.len() < MAX_RELAYED_CHAIN
            && self.0.iter().map(|(_, tx)| tx.total_size()).sum::<usize>() <= MAX_PARENT_BYTES
    }

    /// The transactions for the other side of a swap, in the base chain's encoding.
    pub fn to_show(&self) -> Result<Vec<Vec<u8>>> {
        match self.can_be_shown() {
            true => Ok(self.0.iter().map(|(_, tx)| serialize(tx)).collect()),
            false => Err(too_long_chain()),
        }
    }
}

pub(crate) fn too_long_chain() -> Error {
    let why = "this rests on more unconfirmed transactions than full nodes relay; wait for a block";
    Error::WrongState(why.into())
}

/// The other parties' transactions that `inputs` descend from, given those that the other side has shown.
pub(crate) fn read_parents(
    graph: &Graph,
    inputs: impl Iterator<Item = OutPoint>,
    raw: &[Vec<u8>],
) -> Result<Vec<Parent>> {
    require(
        raw.len() < MAX_RELAYED_CHAIN
            && raw.iter().map(Vec::len).sum::<usize>() <= MAX_PARENT_BYTES,
        "the other side's coins rest on too many unconfirmed transactions",
    )?;
    let shown: Result<Vec<_>, _> =
        raw.iter().map(|it| deserialize::<Transaction>(it).map(Parent::from)).collect();
    let shown = shown.map_err(|_| Error::unsafe_because("a parent is malformed"))?;
    let lineage = Lineage::of(graph, inputs, &shown);
    // Full nodes relay no child of version 2 before such a parent is mined (BIP431).
    require(
        lineage.transactions().all(|(_, tx)| tx.version != Version(3)),
        "the other side's coins rest on an unconfirmed transaction of version 3",
    )?;
    let foreign = lineage.0.into_iter().filter(|it| !graph.txs.contains_key(&it.0));
    Ok(foreign.map(|(txid, tx)| Parent { txid, tx: tx.clone() }).collect())
}

pub(crate) fn attach_parents(psbt: &mut Psbt, raw: Vec<Vec<u8>>) {
    let key = |place| ProprietaryKey { prefix: PSBT_PREFIX.into(), subtype: 0, key: vec![place] };
    psbt.proprietary.extend((0..=u8::MAX).map(key).zip(raw));
}

pub(crate) fn detach_parents(psbt: &mut Psbt) -> Vec<Vec<u8>> {
    let fields = std::mem::take(&mut psbt.proprietary).into_iter();
    fields.filter(|(key, _)| key.prefix == PSBT_PREFIX).map(|(_, raw)| raw).collect()
}

/// The ledger, and the entries that some unconfirmed transactions would add to it.
///
/// A marked transfer of confirmed entries moves at least the same tokens on every fork that mines
/// it. A recovery does not, since another may win the race, so its outputs and all that rests on
/// them are left out. Nothing here is taken from a record or from the other side's word: each
/// transaction is replayed.
pub(crate) struct WithPending<'a> {
    ledger: &'a dyn Ledger,
    pending: BTreeMap<OutPoint, Entry>,
    /// The pending entries that descend from a confirmed one which a recovery made, or from a
    /// transaction that may be in the genesis block.
    unsure: BTreeSet<OutPoint>,
}

impl<'a> WithPending<'a> {
    pub fn new(facts: &Facts, ledger: &'a dyn Ledger, lineage: &Lineage) -> Result<Self> {
        let mut view = Self { ledger, pending: BTreeMap::new(), unsure: BTreeSet::new() };
        let (height, mark) = (ledger.block().height + 1, Some(facts.network.mark));
        for (_, tx) in lineage.transactions().filter(|(_, tx)| !is_recovery(tx)) {
            if let Ok(delta) = preview(&view, height, mark, tx).map_err(Error::unsafe_because)? {
                if facts.network.may_be_in_genesis_block(tx)
                    || spends(tx).any(|it| view.is_unsure(&it))
                {
                    view.unsure.extend(delta.created.iter().map(|(at, _)| at));
                }
                view.pending.extend(delta.created);
            }
        }
        Ok(view)
    }

    /// Adds an entry that no replay has shown, unless one has.
    pub fn assume(&mut self, (outpoint, entry): (OutPoint, Entry)) {
        self.pending.entry(outpoint).or_insert(entry);
    }

    /// Whether this output could be empty on a chain that mines its spender.
    pub fn is_unsure(&self, outpoint: &OutPoint) -> bool {
        self.unsure.contains(outpoint)
            || self.ledger.entry(outpoint).is_some_and(|entry| entry.recovered.is_some())
    }
}

impl View for WithPending<'_> {
    fn entry(&self, outpoint: &OutPoint) -> Option<Entry> {
        self.ledger.entry(outpoint).or_else(|| self.pending.get(outpoint).copied())
    }

    fn genesis_height(&self) -> u32 {
        self.ledger.genesis_height()
    }

    fn merkle_root(&self, height: u32) -> Option<TxMerkleNode> {
        self.ledger.merkle_root(height)
    }
}
