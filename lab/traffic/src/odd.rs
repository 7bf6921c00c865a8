//! Transactions that are valid on the base chain and awkward for a token ledger.

use bitcoin::absolute::LockTime;
use bitcoin::transaction::Version;
use bitcoin::{ScriptBuf, Sequence, Transaction, Txid};
use kestrel_chain::is_marked;
use kestrel_ledger::{Payload, Tokens};

use crate::block::{Origin, Tx};
use crate::coins::Move;
use crate::limits::{CARRIER_SATS, TOKEN_SUPPLY};
use crate::owners::Owners;
use crate::plan::{self, Output, Plan, Stamp};

/// A way for a transfer to move nothing.
#[derive(Clone, Copy, Debug)]
pub(crate) enum Defect {
    NotCovered,
    Unmarked,
    TwoPayloads,
    CutShort,
    NoSuchOutput,
    PaysThePayload,
}

impl Defect {
    pub fn nth(n: u32) -> Self {
        use Defect::*;
        let all = [NotCovered, Unmarked, TwoPayloads, CutShort, NoSuchOutput, PaysThePayload];
        all[n as usize % all.len()]
    }

    /// Adds the faulty payload to a transaction with two outputs.
    pub fn stamp(self, transaction: &mut Transaction, mark: u8) -> Txid {
        let script = |amounts, remainder| Payload::Transfer { amounts, remainder }.script(0);
        let good = script(vec![], 0);
        let scripts = match self {
            Self::NotCovered => vec![script(vec![(1, Tokens(TOKEN_SUPPLY))], 0)],
            Self::Unmarked => vec![good],
            Self::TwoPayloads => vec![good.clone(), good],
            Self::CutShort => vec![good.as_bytes()[..good.len() - 1].to_vec().into()],
            Self::NoSuchOutput => vec![script(vec![], 3)],
            Self::PaysThePayload => vec![script(vec![], 2)],
        };
        transaction.output.extend(scripts.into_iter().map(|script| plan::pay(script, 0)));
        grind(transaction, mark, !matches!(self, Self::Unmarked))
    }
}

/// Turns a transfer into a spend that leaves its tokens behind.
pub(crate) fn detaching(mut plan: Plan, stamp: Stamp) -> Plan {
    for output in plan.outputs.iter_mut().filter(|output| output.tokens > 0) {
        *output = Output { tokens: 0, fills: None, ..*output };
    }
    Plan { stamp, ..plan }
}

/// A plain payment with an extra output, and a spend of that output which is 64 bytes without its
/// witness: the size of an inner node of the Merkle tree.
pub(crate) fn tiny_pair(mut funding: Plan, owners: &Owners, mark: u8, marked: bool) -> (Tx, Tx) {
    let change = &mut funding.outputs[0];
    change.sats -= CARRIER_SATS;
    let extra = Output { sats: CARRIER_SATS, fills: None, ..*change };
    funding.outputs.push(extra);
    let parent = funding.make(owners, mark);

    let coin = funding.coin(parent.txid(), 1);
    let mut tiny = Transaction {
        version: Version::TWO,
        lock_time: LockTime::ZERO,
        input: vec![plan::spend(coin.outpoint, owners, coin.owner)],
        output: vec![plan::pay(ScriptBuf::new_p2a(), CARRIER_SATS / 2)],
    };
    let txid = grind(&mut tiny, mark, marked);
    // This move changes nothing. It keeps the spend off any branch that lacks its parent.
    let link = Move { before: parent.moves[0].after, ..parent.moves[0] };
    let tiny = Tx::new(&tiny, txid, Origin::Generated, vec![link]);
    (parent, tiny)
}

/// Marks or unmarks a transaction that has no nonce, by trying sequence numbers that lock nothing.
fn grind(transaction: &mut Transaction, mark: u8, marked: bool) -> Txid {
    loop {
        let txid = transaction.compute_txid();
        if is_marked(txid, mark) == marked {
            return txid;
        }
        let sequence = &mut transaction.input[0].sequence;
        *sequence = Sequence(sequence.0 - 1);
    }
}
