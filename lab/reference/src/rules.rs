//! The token rules (section 4). Each function returns `None`, having changed nothing, for a
//! transaction that moves nothing.

use std::collections::HashSet;

use bitcoin::{
    OutPoint, Transaction, TxIn, TxMerkleNode, Txid,
    hashes::{Hash, sha256d},
};

use crate::{
    Entry,
    ledger::Edit,
    payload::{Amounts, Payload, Proven, Recovery, payload_of},
};

const MATURITY_BLOCKS: u32 = 100;

/// Where a transaction stands.
pub(crate) struct Place<'a> {
    pub height: u32,
    /// The Merkle root of this chain's block at a height, from the genesis block on.
    pub root_at: &'a dyn Fn(u32) -> Option<TxMerkleNode>,
}

/// Makes the ledger of the genesis block.
pub(crate) fn issue(ledger: &mut Edit, txid: Txid, tx: &Transaction) -> Option<()> {
    let Payload::Issue(amounts) = payload_of(tx)? else { return None };
    require(!amounts.is_empty() && u64::try_from(sum(&amounts)).is_ok())?;
    create(ledger, txid, tx, amounts);
    Some(())
}

/// Applies a marked transaction that is not its block's first.
pub(crate) fn apply(ledger: &mut Edit, place: &Place, txid: Txid, tx: &Transaction) -> Option<()> {
    match payload_of(tx)? {
        Payload::Issue(_) => None,
        Payload::Transfer { remainder, amounts } => {
            transfer(ledger, place.height, txid, tx, remainder, amounts)
        }
        Payload::Recovery(recovery) => recover(ledger, place, txid, tx, &recovery),
    }
}

fn transfer(
    ledger: &mut Edit,
    height: u32,
    txid: Txid,
    tx: &Transaction,
    remainder: u32,
    mut amounts: Amounts,
) -> Option<()> {
    let (mut token_inputs, mut seen, mut total) = (Vec::new(), HashSet::new(), 0);
    for input in &tx.input {
        let Some(entry) = ledger.entry(&input.previous_output) else { continue };
        let counts = entry.recovered.is_none_or(|at| has_matured(height - at, tx, input));
        if counts && seen.insert(input.previous_output) {
            token_inputs.push(input.previous_output);
            total += u128::from(entry.amount);
        }
    }
    let needed = sum(&amounts);
    let mut named = amounts.iter().map(|&(vout, _)| vout).chain([remainder]);

    require(!token_inputs.is_empty())?;
    require(total >= needed)?;
    require(named.all(|vout| ledger.entry(&OutPoint { txid, vout }).is_none()))?;

    token_inputs.into_iter().for_each(|outpoint| ledger.remove(outpoint));
    if total > needed {
        amounts.push((remainder, (total - needed).try_into().expect("the supply fits 64 bits")));
        amounts.sort();
    }
    create(ledger, txid, tx, amounts);
    Some(())
}

fn has_matured(age: u32, tx: &Transaction, input: &TxIn) -> bool {
    let sequence = input.sequence.0;
    age >= MATURITY_BLOCKS
        && tx.version.0 as u32 >= 2
        && sequence & (1 << 31) == 0
        && sequence & (1 << 22) == 0
        && sequence & 0xffff >= MATURITY_BLOCKS
}

fn recover(
    ledger: &mut Edit,
    place: &Place,
    txid: Txid,
    tx: &Transaction,
    recovery: &Recovery,
) -> Option<()> {
    let Recovery { vout, input, height, position, ref spender, ref coinbase } = *recovery;
    let detached = spender.transaction.input.get(input as usize)?.previous_output;
    let entry = ledger.entry(&detached)?.clone();

    require(tx.output[vout as usize].script_pubkey == entry.owner)?;
    require(ledger.entry(&OutPoint { txid, vout }).is_none())?;

    require(height <= place.height.checked_sub(MATURITY_BLOCKS)?)?;
    let root = (place.root_at)(height)?;

    require(position < 1 << spender.branch.len())?;
    require(matches!(&coinbase.transaction.input[..], [only] if only.previous_output.is_null()))?;

    require(leads_to(spender, position) == root && leads_to(coinbase, 0) == root)?;

    ledger.remove(detached);
    ledger.create(OutPoint { txid, vout }, Entry { recovered: Some(place.height), ..entry });
    Some(())
}

fn leads_to(proven: &Proven, mut position: u32) -> TxMerkleNode {
    let mut hash = proven.transaction.compute_txid().to_byte_array();
    for &sibling in &proven.branch {
        let pair = if position.is_multiple_of(2) { [hash, sibling] } else { [sibling, hash] };
        hash = sha256d::Hash::hash(&pair.concat()).to_byte_array();
        position /= 2;
    }
    TxMerkleNode::from_byte_array(hash)
}

fn create(ledger: &mut Edit, txid: Txid, tx: &Transaction, amounts: Amounts) {
    for (vout, amount) in amounts {
        let owner = tx.output[vout as usize].script_pubkey.clone();
        ledger.create(OutPoint { txid, vout }, Entry { amount, owner, recovered: None });
    }
}

fn sum(amounts: &Amounts) -> u128 {
    amounts.iter().map(|&(_, amount)| u128::from(amount)).sum()
}

fn require(condition: bool) -> Option<()> {
    condition.then_some(())
}
