//! From chosen coins and amounts to a finished transaction.

use bitcoin::absolute::LockTime;
use bitcoin::transaction::Version;
use bitcoin::{Amount, OutPoint, ScriptBuf, Sequence, Transaction, TxIn, TxOut, Txid};
use kestrel_ledger::{Payload, Tokens, find_nonce};

use crate::block::{Origin, Tx};
use crate::coins::{Coin, Move};
use crate::odd::Defect;
use crate::owners::{Owner, Owners};

/// What a transaction says about tokens.
#[derive(Clone, Copy, Debug)]
pub(crate) enum Stamp {
    None,
    Issue,
    Transfer,
    /// As a wallet writes it: the payload comes before the last output, which takes any remainder.
    WalletTransfer,
    Bad(Defect),
}

#[derive(Clone, Copy, Debug)]
pub(crate) struct Output {
    pub owner: Owner,
    pub sats: u64,
    pub tokens: u64,
    /// Which of the plan's moves takes the new coin, if the generator is to spend it again.
    pub fills: Option<usize>,
}

/// A transaction with every random choice made. Making it needs nothing else, so any thread can.
#[derive(Clone, Debug)]
pub(crate) struct Plan {
    pub inputs: Vec<Coin>,
    pub outputs: Vec<Output>,
    pub moves: Vec<Move>,
    pub stamp: Stamp,
    pub lock_height: u32,
    pub forged: bool,
}

impl Plan {
    pub fn new(stamp: Stamp) -> Self {
        Self {
            inputs: vec![],
            outputs: vec![],
            moves: vec![],
            stamp,
            lock_height: 0,
            forged: false,
        }
    }

    pub fn add_input(&mut self, claim: Move) {
        self.inputs.extend(claim.before);
        self.moves.push(claim);
    }

    /// Base coin that no output takes yet.
    pub fn surplus_sats(&self) -> u64 {
        self.inputs.iter().map(|coin| coin.sats).sum::<u64>()
            - self.outputs.iter().map(|output| output.sats).sum::<u64>()
    }

    /// The coin that an output becomes.
    pub fn coin(&self, txid: Txid, vout: usize) -> Coin {
        let Output { owner, sats, tokens, .. } = self.outputs[vout];
        let follows_payload =
            matches!(self.stamp, Stamp::WalletTransfer) && vout + 1 == self.outputs.len();
        Coin {
            outpoint: OutPoint::new(txid, vout as u32 + u32::from(follows_payload)),
            owner,
            sats,
            tokens,
        }
    }

    pub fn make(&self, owners: &Owners, mark: u8) -> Tx {
        let input = |coin: &Coin| {
            spend(coin.outpoint, owners, if self.forged { Owner::THIEF } else { coin.owner })
        };
        let output = |output: &Output| pay(owners.script(output.owner), output.sats);
        let mut transaction = Transaction {
            version: Version::TWO,
            lock_time: LockTime::from_consensus(self.lock_height),
            input: self.inputs.iter().map(input).collect(),
            output: self.outputs.iter().map(output).collect(),
        };
        let amounts = || amounts(self.outputs.iter().map(|output| output.tokens));
        let txid = match self.stamp {
            Stamp::None => transaction.compute_txid(),
            Stamp::Issue => stamp(&mut transaction, &Payload::Issue { amounts: amounts() }, mark),
            Stamp::Transfer => stamp(&mut transaction, &transfer(amounts()), mark),
            Stamp::WalletTransfer => {
                let count = self.outputs.len();
                let payload = Payload::Transfer { amounts: amounts(), remainder: count as u32 };
                transaction.output.insert(count - 1, pay(payload.script(0), 0));
                find_nonce(&mut transaction, mark).expect("generated payloads are well formed")
            }
            Stamp::Bad(defect) => defect.stamp(&mut transaction, mark),
        };
        let mut moves = self.moves.clone();
        for (vout, output) in self.outputs.iter().enumerate() {
            if let Some(index) = output.fills {
                moves[index].after = Some(self.coin(txid, vout));
            }
        }
        let origin = if self.forged { Origin::Forged } else { Origin::Generated };
        Tx::new(&transaction, txid, origin, moves)
    }
}

pub(crate) fn spend(previous_output: OutPoint, owners: &Owners, owner: Owner) -> TxIn {
    TxIn {
        previous_output,
        script_sig: ScriptBuf::new(),
        sequence: Sequence::ENABLE_RBF_NO_LOCKTIME,
        witness: owners.witness(owner),
    }
}

pub(crate) fn pay(script_pubkey: ScriptBuf, sats: u64) -> TxOut {
    TxOut { value: Amount::from_sat(sats), script_pubkey }
}

/// The outputs that take tokens, given every output's amount in order.
pub(crate) fn amounts(tokens: impl Iterator<Item = u64>) -> Vec<(u32, Tokens)> {
    (0..).zip(tokens).filter(|&(_, amount)| amount > 0).map(|(n, a)| (n, Tokens(a))).collect()
}

/// A transfer whose last token output takes the remainder.
pub(crate) fn transfer(mut amounts: Vec<(u32, Tokens)>) -> Payload {
    let (remainder, _) = amounts.pop().expect("a transfer has a token output");
    Payload::Transfer { amounts, remainder }
}

/// Adds a payload and finds the nonce that marks the transaction.
pub(crate) fn stamp(transaction: &mut Transaction, payload: &Payload, mark: u8) -> Txid {
    transaction.output.push(pay(payload.script(0), 0));
    find_nonce(transaction, mark).expect("generated payloads are well formed")
}
