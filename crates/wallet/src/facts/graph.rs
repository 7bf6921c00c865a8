//! The transactions that concern the wallet, the blocks that hold them, and the coins that result.
//!
//! What a block holds is recorded whether or not the block is on the chain, and never forgotten.
//! A reorganisation only changes which blocks are *placed*, so it can lose nothing.

use std::collections::{BTreeMap, BTreeSet};

use bitcoin::hashes::Hash;
use bitcoin::{BlockHash, OutPoint, Transaction, TxOut, Txid};
use kestrel_chain::{BlockId, Tx};
use kestrel_ledger::{Payload, SpendProof, Tokens};
use serde::{Deserialize, Serialize};
use smallvec::SmallVec;

use crate::base::{
    Table, has_payload, is_complete, is_pegout, is_recovery, spends, step, tokens_at,
};
use crate::facts::{Moves, ancestry};
use crate::keys::{Extent, KeyId, Keychain};

/// What the wallet knows of a transaction because it signed it.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct Made {
    pub prevouts: Vec<TxOut>,
    /// This wallet's part of the fee.
    pub fee: u64,
    /// Whether the last output is this wallet's base-coin change.
    pub change: bool,
}

/// What a transaction does to the wallet's own entries.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Moved {
    pub spent: Vec<(OutPoint, Tokens)>,
    pub created: Vec<(u32, Tokens)>,
    pub is_recovery: bool,
}

impl Moved {
    /// Picks one transaction's part out of the wallet's entries that a block removed and made.
    pub fn of(
        transaction: &Transaction,
        txid: Txid,
        spent: &BTreeMap<OutPoint, Tokens>,
        created: &BTreeMap<OutPoint, Tokens>,
    ) -> Self {
        let inputs = transaction.input.iter().map(|input| input.previous_output);
        let outputs = created.range(OutPoint::new(txid, 0)..=OutPoint::new(txid, u32::MAX));
        Self {
            spent: inputs.filter_map(|from| Some((from, *spent.get(&from)?))).collect(),
            created: outputs.map(|(to, amount)| (to.vout, *amount)).collect(),
            is_recovery: is_recovery(transaction),
        }
    }

    pub fn net(&self) -> i128 {
        let created = self.created.iter().map(|(_, amount)| i128::from(amount.0));
        created.chain(self.spent.iter().map(|(_, amount)| -i128::from(amount.0))).sum()
    }
}

/// The output whose detached entry a recovery asks for, and its own output that is to get it.
fn recovered_by(tx: &Transaction) -> Option<(OutPoint, u32)> {
    let Ok(Payload::Recovery { vout, input, proof }) = Payload::from_transaction(tx) else {
        return None;
    };
    Some((Tx::parse(&proof.spender)?.inputs().nth(input as usize)?.outpoint, vout))
}

/// Another party's transaction that a swap descends from.
#[derive(Clone)]
pub(crate) struct Parent {
    pub txid: Txid,
    pub tx: Transaction,
}

impl From<Transaction> for Parent {
    fn from(tx: Transaction) -> Self {
        Self { txid: tx.compute_txid(), tx }
    }
}

pub(crate) struct Known {
    pub tx: Transaction,
    /// Rises with each transaction that the wallet learns of.
    pub order: usize,
    /// Rises whenever a transaction is learnt or joins the chain, and so tells whose word came last.
    pub stamp: u64,
    pub made: Option<Made>,
    /// The wallet's height when it signed or learnt of it.
    pub signed_at: u32,
    /// None if only a search found it, and so no replay has shown its effect.
    pub moved: Option<Moved>,
    /// The keys that `moved` took into account.
    pub moved_with: Extent,
    pub block: Option<BlockId>,
    pub was_mined: bool,
    /// The place of its last [move](Moves), counted from 1.
    pub moved_at: u32,
    /// The last block in which it has left the chain.
    pub left: Option<BlockId>,
    /// A mined transaction conflicts with it, or with an ancestor.
    pub dead: bool,
    pub activity: Option<u64>,
    /// Its ancestors that the other side showed as unconfirmed, or that a fork has removed. The wallet does not
    /// follow them, and takes them for unconfirmed for as long as this one is.
    pub foreign: Vec<Parent>,
}

impl Known {
    /// Whether the ledger has moved the tokens of one of its inputs.
    pub fn has_moved(&self, from: &OutPoint) -> bool {
        self.moved.iter().flat_map(|moved| &moved.spent).any(|(spent, _)| spent == from)
    }

    pub fn spends(&self) -> impl Iterator<Item = OutPoint> {
        spends(&self.tx)
    }

    /// What it and its foreign ancestors spend, each with its spender. Any other spender shuts it out.
    pub fn needs(&self, txid: Txid) -> impl Iterator<Item = (OutPoint, Txid)> {
        let all = self.foreign.iter().map(|it| (it.txid, &it.tx)).chain([(txid, &self.tx)]);
        let all = all.filter(|(_, tx)| !tx.is_coinbase());
        all.flat_map(|(txid, tx)| spends(tx).map(move |from| (from, txid)))
    }

    pub fn outpoints(&self, txid: Txid) -> impl Iterator<Item = OutPoint> + use<> {
        (0..self.tx.output.len() as u32).map(move |vout| OutPoint::new(txid, vout))
    }

    /// The index of the input that spends `outpoint`.
    pub fn input_of(&self, outpoint: &OutPoint) -> Option<usize> {
        self.spends().position(|from| from == *outpoint)
    }

    /// Whether it is a transfer that puts no tokens on its first output, as in a swap and in no
    /// other transaction of a wallet's.
    pub fn is_swap(&self) -> bool {
        let payload = Payload::from_transaction(&self.tx);
        matches!(payload, Ok(Payload::Transfer { amounts, .. }) if amounts.iter().all(|(vout, _)| *vout > 0))
    }

    pub fn is_complete(&self) -> bool {
        is_complete(&self.tx)
    }

    pub fn created(&self, vout: u32) -> Option<Tokens> {
        Some(tokens_at(&self.moved.as_ref()?.created, vout))
    }
}

#[derive(Default)]
pub(crate) struct Contents {
    pub time: u32,
    pub txids: Vec<Txid>,
    pub placed: bool,
}

/// One of the wallet's outputs, mined and not spent by a mined transaction.
#[derive(Clone, Copy)]
pub(crate) struct Coin {
    pub value: u64,
    pub key: KeyId,
    pub height: u32,
    pub coinbase: bool,
}

/// The wallet left a branch.
pub(crate) struct Fork {
    pub old_tip: BlockId,
    /// Some blocks of that branch, highest first.
    pub trail: Vec<BlockId>,
    /// The last [stamp](Known::stamp) before it.
    after: u64,
}

#[derive(Default)]
pub(crate) struct Graph {
    pub txs: Table<Txid, Known>,
    pub blocks: BTreeMap<BlockId, Contents>,
    /// Whoever changes a transaction's block has it counted again.
    pub coins: BTreeMap<OutPoint, Coin>,
    /// Neither mined nor dead.
    pub open: BTreeSet<Txid>,
    /// The outputs that some known recovery names, with where each would put the entry. It may be void.
    pub recovered: BTreeMap<OutPoint, Vec<OutPoint>>,
    /// Rises whenever a transaction joins or leaves the chain.
    pub revision: u64,
    pub moves: Moves,
    /// Changes with all that may prove an amount which no replay has shown. A start gives the same value.
    pub evidence: u64,
    /// Mined transactions that pay only the wallet's change, and may have inputs that it does not know.
    pub unexplained: BTreeSet<Txid>,
    last_stamp: u64,
    /// Oldest first.
    forks: Vec<Fork>,
    dead: BTreeSet<Txid>,
    /// Blocks with contents that have yet to be looked for on the chain.
    unplaced: BTreeSet<BlockId>,
    /// Evidence of each spend that detached tokens, for their recovery.
    detachments: BTreeMap<(BlockId, Txid), SpendProof>,
    /// Evidence of an output of base coin, for listing quotes while the wallet has no tokens. There
    /// is more than one only after a fork.
    coin_proofs: Vec<(BlockId, OutPoint, SpendProof)>,
    /// By their places in `txs`.
    spenders: Table<OutPoint, SmallVec<[usize; 2]>>,
    /// The transactions whose foreign ancestors spend each output, with that ancestor.
    dependants: BTreeMap<OutPoint, Vec<(Txid, Txid)>>,
    /// The transactions that each foreign ancestor was saved with.
    heirs: BTreeMap<Txid, Vec<Txid>>,
    /// For each transaction, the blocks whose coinbases take the place of one that it descends from.
    uprooted: BTreeMap<Txid, Vec<BlockId>>,
    /// The blocks that the node has stepped back from, and that no others have replaced.
    pub set_aside: Vec<BlockId>,
}

impl Graph {
    /// Gives a height to the transactions from this place in their order on.
    pub fn date(&mut self, from: usize, height: u32) {
        (from..self.txs.len()).for_each(|order| self.txs[order].signed_at = height);
    }

    pub fn insert(&mut self, tx: Transaction, made: Option<Made>) {
        let txid = tx.compute_txid();
        if let Some(known) = self.txs.get_mut(&txid) {
            known.tx = tx;
            known.made = made.or(known.made.take());
            return;
        }
        let order = self.txs.len();
        for input in tx.input.iter().filter(|_| !tx.is_coinbase()) {
            self.spenders.entry(input.previous_output).or_default().push(order);
        }
        if let Some((from, vout)) = recovered_by(&tx) {
            self.recovered.entry(from).or_default().push(OutPoint::new(txid, vout));
        }
        let (moved, moved_with, block, activity) = Default::default();
        self.last_stamp += 1;
        let known = Known {
            tx,
            order,
            stamp: self.last_stamp,
            made,
            signed_at: 0,
            moved,
            moved_with,
            block,
            was_mined: false,
            moved_at: 0,
            left: None,
            dead: false,
            activity,
            foreign: Vec::new(),
        };
        self.txs.insert(txid, known);
        self.open.insert(txid);
    }

    /// None if `txid` is not known.
    pub fn add_foreign(&mut self, txid: Txid, parents: Vec<Transaction>) -> Option<()> {
        let known = self.txs.get_mut(&txid)?;
        let mut parents = Vec::from_iter(parents.into_iter().map(Parent::from));
        parents.retain(|new| known.foreign.iter().all(|old| old.txid != new.txid));
        for Parent { txid: by, tx } in &parents {
            self.heirs.entry(*by).or_default().push(txid);
            spends(tx).for_each(|from| self.dependants.entry(from).or_default().push((txid, *by)));
        }
        known.foreign.extend(parents);
        Some(())
    }

    /// Notes that no chain with `block` can hold a transaction. None if that is not known.
    pub fn uproot(&mut self, txid: Txid, block: BlockId) -> Option<()> {
        self.txs.get(&txid)?;
        self.uprooted.entry(txid).or_default().push(block);
        if !self.blocks.entry(block).or_default().placed {
            self.unplaced.insert(block);
        }
        Some(())
    }

    /// A foreign ancestor of some open transaction.
    pub fn foreign(&self, txid: Txid) -> Option<&Transaction> {
        let heir = self.heirs.get(&txid)?.iter().find(|heir| self.open.contains(*heir))?;
        self.txs[heir].foreign.iter().find(|it| it.txid == txid).map(|it| &it.tx)
    }

    /// Whether a transaction that spends `outpoint` would replace the foreign ancestor of one here.
    pub fn replaces_foreign(&self, outpoint: &OutPoint, spender: impl Fn() -> Txid) -> bool {
        self.dependants.get(outpoint).is_some_and(|all| all.iter().any(|(_, by)| *by != spender()))
    }

    /// The transactions that spend one of this one's outputs, or whose foreign ancestors do.
    pub fn children(&self, txid: Txid) -> impl Iterator<Item = Txid> {
        self.txs[&txid].outpoints(txid).flat_map(|outpoint| {
            let further = self.dependants.get(&outpoint).into_iter().flatten().map(|it| it.0);
            self.spenders(&outpoint).map(|(child, _)| child).chain(further)
        })
    }

    pub fn has_mined_child(&self, txid: Txid) -> bool {
        self.children(txid).any(|child| self.txs[&child].block.is_some())
    }

    /// The open transactions that must be on the chain, since a descendant is, though the wallet has not
    /// seen their blocks.
    pub fn mined_unseen(&self) -> BTreeSet<Txid> {
        let parents = self.open.iter().copied().filter(|&txid| self.has_mined_child(txid));
        ancestry(self, parents).into_iter().collect()
    }

    pub fn holds(&self, block: BlockId, txid: Txid) -> bool {
        self.txs.get(&txid).is_some_and(|known| known.block == Some(block))
            || self.blocks.get(&block).is_some_and(|contents| contents.txids.contains(&txid))
    }

    /// Notes that a block holds a transaction. Doing so again only adds the proof of a detachment.
    pub fn note_mined(&mut self, block: BlockId, time: u32, txid: Txid, proof: Option<SpendProof>) {
        if proof.is_none() || !self.holds(block, txid) {
            self.add_to_block(block, time, txid);
        }
        self.detachments.extend(proof.map(|proof| ((block, txid), proof)));
        if !self.is_placed(block) {
            self.unplaced.insert(block);
        }
    }

    pub fn detachment(&self, block: BlockId, txid: Txid) -> Option<&SpendProof> {
        self.detachments.get(&(block, txid))
    }

    pub fn keep_coin_proof(&mut self, block: BlockId, outpoint: OutPoint, proof: SpendProof) {
        self.coin_proofs.push((block, outpoint, proof));
    }

    /// The proofs of base coin that hold on the chain.
    pub fn coin_proofs(&self) -> impl Iterator<Item = (OutPoint, &SpendProof)> {
        let placed = self.coin_proofs.iter().filter(|(block, ..)| self.is_placed(*block));
        placed.map(|(_, outpoint, proof)| (*outpoint, proof))
    }

    /// Whether no proof of base coin is from `block`, or from another that may be on the chain with it.
    /// One that has `txid` too is not.
    pub fn lacks_coin_proof(&self, block: BlockId, txid: Txid) -> bool {
        let may_hold = |its: &BlockId| self.is_placed(*its) || self.unplaced.contains(its);
        !self
            .coin_proofs
            .iter()
            .any(|(its, at, _)| *its == block || at.txid != txid && may_hold(its))
    }

    fn is_placed(&self, block: BlockId) -> bool {
        self.blocks.get(&block).is_some_and(|contents| contents.placed)
    }

    pub fn unplaced(&self) -> impl Iterator<Item = BlockId> {
        self.unplaced.iter().copied()
    }

    pub fn note_fork(&mut self, old_tip: BlockId, trail: Vec<BlockId>) {
        self.forks.push(Fork { old_tip, trail, after: self.last_stamp });
    }

    /// The forks before a transaction was learnt or last joined the chain, and those since.
    pub fn forks_around(&self, known: &Known) -> (&[Fork], &[Fork]) {
        self.forks.split_at(self.forks.partition_point(|fork| fork.after < known.stamp))
    }

    /// Has the blocks above a fork looked for on the chain again.
    pub fn reconsider_above(&mut self, fork: u32) {
        let known = self.blocks.iter().rev().take_while(|(block, _)| block.height > fork);
        self.unplaced
            .extend(known.filter(|(_, contents)| !contents.placed).map(|(block, _)| block));
    }

    /// Stops looking for the blocks that the chain is known to lack, and gives those that it holds.
    pub fn sort_unplaced(&mut self, is_on_chain: impl Fn(BlockId) -> Option<bool>) -> Vec<BlockId> {
        let decided = self.unplaced.extract_if(.., |block| is_on_chain(*block).is_some());
        decided.filter(|block| is_on_chain(*block) == Some(true)).collect()
    }

    fn add_to_block(&mut self, block: BlockId, time: u32, txid: Txid) {
        let contents = self.blocks.entry(block).or_default();
        contents.time = time;
        contents.txids.push(txid);
        if contents.placed {
            self.connect(txid, block);
        }
    }

    pub fn place(&mut self, block: BlockId, on_chain: bool) {
        let contents = self.blocks.entry(block).or_default();
        contents.placed = on_chain;
        if on_chain {
            self.unplaced.remove(&block)
        } else {
            self.unplaced.insert(block)
        };
        for txid in contents.txids.clone() {
            if on_chain { self.connect(txid, block) } else { self.disconnect(txid) }
        }
    }

    fn connect(&mut self, txid: Txid, block: BlockId) {
        let Some(known) = self.txs.get_mut(&txid) else { return };
        (known.block, known.was_mined, known.dead) = (Some(block), true, false);
        self.last_stamp += 1;
        known.stamp = self.last_stamp;
        known.moved_at = self.moves.push(known.order, txid, Some(block));
        self.open.remove(&txid);
        self.dead.remove(&txid);
        self.note_move(txid);
    }

    fn disconnect(&mut self, txid: Txid) {
        let Some(known) = self.txs.get_mut(&txid) else { return };
        known.left = known.block.take().or(known.left);
        known.moved_at = self.moves.push(known.order, txid, None);
        self.open.insert(txid);
        self.note_move(txid);
    }

    fn note_move(&mut self, txid: Txid) {
        self.revision += 1;
        let known = &self.txs[&txid];
        if known.moved.is_none() && (has_payload(&known.tx) || self.has_mined_child(txid)) {
            self.note_evidence(txid);
        }
    }

    /// Notes what a replay has shown of a transaction. None if that is not known.
    pub fn note_replay(&mut self, txid: Txid, moved: Moved, keys: Extent) -> Option<()> {
        let known = self.txs.get_mut(&txid)?;
        let is_late = known.block.is_some() && known.moved.is_none();
        (known.moved, known.moved_with) = (Some(moved), keys);
        if is_late {
            self.note_evidence(txid);
        }
        Some(())
    }

    fn note_evidence(&mut self, txid: Txid) {
        let part = u64::from_le_bytes(*txid.as_byte_array().first_chunk().expect("32 bytes"));
        self.evidence = self.evidence.wrapping_add(part);
    }

    /// Brings `coins` up to date for a transaction's inputs and outputs.
    pub fn recount(&mut self, txid: Txid, keys: &Keychain) {
        let known = &self.txs[&txid];
        for outpoint in known.spends().chain(known.outpoints(txid)) {
            let parent = self.txs.get(&outpoint.txid);
            match parent.and_then(|parent| self.coin(parent, &outpoint, keys)) {
                Some(coin) => self.coins.insert(outpoint, coin),
                None => self.coins.remove(&outpoint),
            };
        }
    }

    /// The coins that are left of a transaction.
    pub fn coins_of(&self, txid: Txid, keys: &Keychain) -> impl Iterator<Item = (OutPoint, Coin)> {
        let known = &self.txs[&txid];
        known.outpoints(txid).filter_map(move |at| Some((at, self.coin(known, &at, keys)?)))
    }

    fn coin(&self, parent: &Known, outpoint: &OutPoint, keys: &Keychain) -> Option<Coin> {
        let output = parent.tx.output.get(outpoint.vout as usize)?;
        let coin = Coin {
            value: output.value.to_sat(),
            height: parent.block?.height,
            key: keys.owner(&output.script_pubkey)?,
            coinbase: parent.tx.is_coinbase(),
        };
        self.mined_spender(outpoint).is_none().then_some(coin)
    }

    /// Finds the open transactions that can no longer be mined. Those that a miner made for a block
    /// end once that block is replaced, and so do their descendants.
    pub fn bury(&mut self) {
        let (mut suspects, unseen) =
            (Vec::from_iter(self.open.iter().copied()), self.mined_unseen());
        while let Some(txid) = suspects.pop() {
            let known = &self.txs[&txid];
            let lost = |(outpoint, by): (OutPoint, Txid)| {
                self.spenders(&outpoint).any(|(rival, known)| {
                    rival != by && (known.block.is_some() || unseen.contains(&rival))
                }) || self.txs.get(&outpoint.txid).is_some_and(|parent| parent.dead)
            };
            let is_replaced = known.left.is_some_and(|block| !self.set_aside.contains(&block));
            let is_orphaned = is_replaced && (known.tx.is_coinbase() || is_pegout(&known.tx))
                || self.uprooted.get(&txid).into_iter().flatten().any(|&it| self.is_placed(it));
            if self.open.contains(&txid) && (is_orphaned || known.needs(txid).any(lost)) {
                suspects.extend(self.children(txid));
                self.open.remove(&txid);
                self.txs.get_mut(&txid).expect("looked up above").dead = true;
                self.dead.insert(txid);
            }
        }
    }

    /// After a reorganisation, what was dead may live. Follow with [`Graph::bury`].
    pub fn revive(&mut self) -> BTreeSet<Txid> {
        for txid in &self.dead {
            self.txs.get_mut(txid).expect("nothing is forgotten").dead = false;
        }
        self.open.extend(&self.dead);
        std::mem::take(&mut self.dead)
    }

    pub fn output(&self, outpoint: &OutPoint) -> Option<&TxOut> {
        self.txs.get(&outpoint.txid)?.tx.output.get(outpoint.vout as usize)
    }

    pub fn spenders(&self, outpoint: &OutPoint) -> impl Iterator<Item = (Txid, &Known)> + use<'_> {
        step();
        let places = self.spenders.get(outpoint).into_iter().flatten();
        places.filter_map(|&place| self.txs.get_index(place)).map(|(txid, known)| (*txid, known))
    }

    pub fn mined_spender(&self, outpoint: &OutPoint) -> Option<(Txid, &Known)> {
        self.spenders(outpoint).find(|(_, spender)| spender.block.is_some())
    }

    /// The open transactions that this wallet signed, oldest first, and so parents first.
    pub fn pending(&self) -> Vec<(Txid, &Known)> {
        let open = self.open.iter().map(|txid| (*txid, &self.txs[txid]));
        let mut pending: Vec<_> = open.filter(|(_, known)| known.made.is_some()).collect();
        pending.sort_unstable_by_key(|(_, known)| known.order);
        pending
    }

    /// The other living transactions that spend one of the same outputs, and that this wallet signed.
    pub fn rivals<'a>(&'a self, known: &'a Known) -> impl Iterator<Item = &'a Known> {
        let spenders = known.spends().flat_map(|outpoint| self.spenders(&outpoint));
        let others = spenders.map(|(_, other)| other).filter(|other| other.order != known.order);
        others.filter(|other| !other.dead && other.made.is_some())
    }

    /// Blocks on the chain above height `after` and up to `last`, lowest first.
    pub fn placed_between(&self, after: u32, last: u32) -> impl Iterator<Item = BlockId> {
        let lowest = BlockId { height: after, hash: BlockHash::all_zeros() };
        let blocks = self.blocks.range(lowest..).take_while(move |(block, _)| block.height <= last);
        let placed =
            blocks.filter(move |(block, contents)| contents.placed && block.height > after);
        placed.map(|(block, _)| *block)
    }

    /// The transactions in those blocks.
    pub fn mined_between(&self, after: u32, last: u32) -> Vec<Txid> {
        self.placed_between(after, last).flat_map(|it| &self.blocks[&it].txids).copied().collect()
    }

    /// Blocks on the chain above `height`, with their contents.
    pub fn placed_above(&self, height: u32) -> impl Iterator<Item = (BlockId, &Contents)> {
        let above = self.blocks.iter().rev().take_while(move |(block, _)| block.height > height);
        above.filter(|(_, contents)| contents.placed).map(|(block, contents)| (*block, contents))
    }

    /// Any provider can send a spare, so it costs no more than the cancellation that it stands in for.
    pub fn most_for_spare(&self, lot: &OutPoint) -> u64 {
        self.last_cancellation(lot).map_or(u64::MAX, |(_, made)| made.fee)
    }

    /// The last spend of an offer's output that this wallet has signed and sent.
    pub fn last_cancellation(&self, lot: &OutPoint) -> Option<(&Transaction, &Made)> {
        let sent = self.spenders(lot).filter(|(_, known)| known.made.is_some());
        let (_, known) = sent.max_by_key(|(_, known)| known.order)?;
        Some((&known.tx, known.made.as_ref()?))
    }

    pub fn coin_proof(&self, outpoint: OutPoint) -> Option<&SpendProof> {
        self.coin_proofs().find(|(at, _)| *at == outpoint).map(|(_, proof)| proof)
    }
}
