//! What makes a transaction or a block valid.

use std::collections::BTreeSet;

use bitcoin::absolute::{Height, Time};
use bitcoin::consensus::serialize;
use bitcoin::hashes::Hash;
use bitcoin::script::Builder;
use bitcoin::{
    Amount, Block, OutPoint, Transaction, TxMerkleNode, Txid, Weight, merkle_tree, relative,
};
use kestrel_chain::Chain;
use kestrel_traffic::SUBSIDY;
use rayon::prelude::*;

use crate::limits::{COINBASE_MATURITY, COINBASE_SCRIPT_BYTES, PARALLEL_FROM};
use crate::utxos::{Undo, Utxo, Utxos};

/// Why a transaction or block is refused. Each prints as Bitcoin Core's word for it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum Reject {
    #[error("bad-txns-vin-empty")]
    NoInputs,
    #[error("bad-txns-vout-empty")]
    NoOutputs,
    #[error("bad-txns-txouttotal-toolarge")]
    TooMuchMoney,
    #[error("bad-txns-inputs-duplicate")]
    RepeatedInput,
    #[error("bad-txns-inputs-missingorspent")]
    MissingInput,
    #[error("bad-txns-premature-spend-of-coinbase")]
    Immature,
    #[error("bad-txns-in-belowout")]
    Overspent,
    #[error("non-final")]
    Locked,
    #[error("non-BIP68-final")]
    RelativelyLocked,
    #[error("non-mandatory-script-verify-flag")]
    Script,

    #[error("Transaction already in block chain")]
    AlreadyMined,
    #[error("tx-size")]
    TooHeavy,
    #[error("dust")]
    Dust,
    #[error("min relay fee not met")]
    FeeTooLow,
    #[error("mempool min fee not met")]
    BelowFloor,
    #[error("insufficient fee")]
    ReplacementFeeTooLow,
    #[error("insufficient fee, less fees than conflicting txs; {:.8} < {:.8}", .paid.to_btc(), .evicted.to_btc())]
    BelowEvictedFees { paid: Amount, evicted: Amount },
    #[error("bad-txns-spends-conflicting-tx")]
    SpendsReplaced,
    #[error("mempool full")]
    MempoolFull,

    #[error("Block decode failed")]
    Undecodable,
    #[error("prev-blk-not-found")]
    UnknownParent,
    #[error("bad-prevblk")]
    InvalidParent,
    #[error("bad-fork-prior-to-checkpoint")]
    ForkTooDeep,
    #[error("high-hash")]
    NoWork,
    #[error("bad-diffbits")]
    WrongBits,
    #[error("time-too-old")]
    TooOld,
    #[error("time-too-new")]
    TooNew,
    #[error("bad-version")]
    Version,
    #[error("bad-txnmrklroot")]
    MerkleRoot,
    #[error("bad-txns-duplicate")]
    RepeatedTx,
    #[error("bad-witness-merkle-match")]
    WitnessRoot,
    #[error("bad-blk-weight")]
    BlockTooHeavy,
    #[error("bad-cb-missing")]
    NoCoinbase,
    #[error("bad-cb-height")]
    CoinbaseScript,
    #[error("bad-cb-amount")]
    CoinbaseAmount,
    #[error("duplicate-invalid")]
    KnownInvalid,
}

pub(crate) fn require(holds: bool, otherwise: Reject) -> Result<(), Reject> {
    holds.then_some(()).ok_or(otherwise)
}

/// Everything but scripts, for a transaction in the block after `parent`. Returns the fee and the
/// outputs that it spends.
pub(crate) fn check_spend(
    tx: &Transaction,
    parent: &Chain,
    find: impl Fn(&OutPoint) -> Option<Utxo>,
) -> Result<(Amount, Vec<Utxo>), Reject> {
    require(!tx.input.is_empty(), Reject::NoInputs)?;
    let paid = total_paid(tx)?;
    let distinct: BTreeSet<_> = tx.input.iter().map(|input| &input.previous_output).collect();
    require(distinct.len() == tx.input.len(), Reject::RepeatedInput)?;
    let (height, time) = (parent.height() + 1, parent.median_time());
    require(is_final(tx, height, time), Reject::Locked)?;

    let spent: Option<Vec<_>> = tx.input.iter().map(|input| find(&input.previous_output)).collect();
    let spent = spent.ok_or(Reject::MissingInput)?;
    for (input, utxo) in tx.input.iter().zip(&spent) {
        let age = height - utxo.height;
        require(!utxo.coinbase || utxo.height == 0 || age >= COINBASE_MATURITY, Reject::Immature)?;
        // BIP68 reads the version as unsigned.
        let unlocked =
            match input.sequence.to_relative_lock_time().filter(|_| tx.version.0 as u32 >= 2) {
                None => true,
                Some(relative::LockTime::Blocks(blocks)) => age >= blocks.value().into(),
                Some(relative::LockTime::Time(units)) => {
                    let before = parent.ancestor(utxo.height.saturating_sub(1));
                    time - before.map_or(0, Chain::median_time) >= u32::from(units.value()) * 512
                }
            };
        require(unlocked, Reject::RelativelyLocked)?;
    }
    let brought: Amount = spent.iter().map(|utxo| utxo.output.value).sum();
    Ok((brought.checked_sub(paid).ok_or(Reject::Overspent)?, spent))
}

/// A lock names the last height or time at which the transaction is still barred.
fn is_final(tx: &Transaction, height: u32, median_time: u32) -> bool {
    let height = Height::from_consensus(height - 1).unwrap_or(Height::MAX);
    let time = Time::from_consensus(median_time.saturating_sub(1)).unwrap_or(Time::MIN);
    tx.is_absolute_timelock_satisfied(height, time)
}

fn total_paid(tx: &Transaction) -> Result<Amount, Reject> {
    require(!tx.output.is_empty(), Reject::NoOutputs)?;
    let total =
        tx.output.iter().try_fold(Amount::ZERO, |sum, output| sum.checked_add(output.value));
    total.filter(|&total| total <= Amount::MAX_MONEY).ok_or(Reject::TooMuchMoney)
}

/// Runs every input's script. The library checks taproot only when it is given all the spent
/// outputs; without them it passes any signature.
pub(crate) fn check_scripts(tx: &Transaction, spent: &[Utxo]) -> Result<(), Reject> {
    let raw = serialize(tx);
    let describe = |Utxo { output, .. }: &Utxo| bitcoinconsensus::Utxo {
        script_pubkey: output.script_pubkey.as_bytes().as_ptr(),
        script_pubkey_len: output.script_pubkey.len() as u32,
        value: output.value.to_sat() as i64,
    };
    let all: Vec<_> = spent.iter().map(describe).collect();
    spent.iter().enumerate().try_for_each(|(index, Utxo { output, .. })| {
        let (script, sats) = (output.script_pubkey.as_bytes(), output.value.to_sat());
        bitcoinconsensus::verify(script, sats, &raw, Some(&all), index).map_err(|_| Reject::Script)
    })
}

/// Whether these are the transactions that the header commits to. A failure says nothing about
/// the block of that hash, since anyone can alter a copy.
pub(crate) fn check_commitments(block: &Block) -> Result<(), Reject> {
    let txids: Vec<Txid> = block.txdata.iter().map(Transaction::compute_txid).collect();
    let root = merkle_tree::calculate_root(txids.iter().map(|txid| txid.to_raw_hash()));
    let root = root.map_or(TxMerkleNode::all_zeros(), TxMerkleNode::from_raw_hash);
    require(root == block.header.merkle_root, Reject::MerkleRoot)?;
    require(txids.iter().collect::<BTreeSet<_>>().len() == txids.len(), Reject::RepeatedTx)?;
    require(block.txdata.first().is_some_and(Transaction::is_coinbase), Reject::NoCoinbase)?;
    require(block.check_witness_commitment(), Reject::WitnessRoot)
}

/// Applies a block that passed [`check_commitments`], or leaves `utxos` as they were.
pub(crate) fn connect(
    block: &Block,
    parent: &Chain,
    utxos: &mut Utxos,
    scripts: bool,
) -> Result<Undo, Reject> {
    let mut undo = Undo::default();
    let height = parent.height() + 1;
    let mut run = || {
        require(block.weight() <= Weight::MAX_BLOCK, Reject::BlockTooHeavy)?;
        let (coinbase, txs) = block.txdata.split_first().ok_or(Reject::NoCoinbase)?;
        let script = coinbase.input[0].script_sig.as_bytes();
        let names_height = script.starts_with(Builder::new().push_int(height.into()).as_bytes());
        require(
            names_height && COINBASE_SCRIPT_BYTES.contains(&script.len()),
            Reject::CoinbaseScript,
        )?;
        utxos.apply(coinbase.clone(), coinbase.compute_txid(), height, &mut undo);

        let mut reward = SUBSIDY;
        let mut spends = Vec::with_capacity(txs.len());
        for tx in txs {
            let (fee, spent) = check_spend(tx, parent, |outpoint| utxos.get(outpoint).cloned())?;
            reward += fee;
            spends.push((tx, spent));
            utxos.apply(tx.clone(), tx.compute_txid(), height, &mut undo);
        }
        require(total_paid(coinbase)? <= reward, Reject::CoinbaseAmount)?;
        let check = |(tx, spent): &(&Transaction, Vec<Utxo>)| check_scripts(tx, spent);
        match spends.len() {
            _ if !scripts => Ok(()),
            ..PARALLEL_FROM => spends.iter().try_for_each(check),
            _ => spends.par_iter().try_for_each(check),
        }
    };
    match run() {
        Ok(()) => Ok(undo),
        Err(reject) => {
            utxos.undo(undo);
            Err(reject)
        }
    }
}
