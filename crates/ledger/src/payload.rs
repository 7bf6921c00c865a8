//! The bytes in a token transaction's OP_RETURN output.

use bitcoin::script::PushBytesBuf;
use bitcoin::{ScriptBuf, Transaction};
use kestrel_chain::{Reader, Tx, Txid, write_varint};
use serde::{Deserialize, Serialize};

use crate::{Owner, SpendProof, Tokens, Void};

const MAGIC: &[u8; 3] = b"KST";
const ISSUE: u8 = 0;
const TRANSFER: u8 = 1;
const RECOVERY: u8 = 2;
/// The nonce comes last, so that a search for it rehashes as little as possible.
const NONCE_BYTES: usize = 4;

const OP_RETURN: u8 = 0x6a;
const OP_PUSHDATA1: u8 = 0x4c;
const OP_PUSHDATA2: u8 = 0x4d;
const OP_PUSHDATA4: u8 = 0x4e;

/// What a transaction's OP_RETURN output says. Amounts are `(vout, amount)`, in rising order of
/// `vout`, and never zero.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Payload {
    /// Describes a genesis. It moves nothing in any ledger.
    Issue { amounts: Vec<(u32, Tokens)> },
    /// `remainder` is the output that takes what is left. It is not among `amounts`.
    Transfer { amounts: Vec<(u32, Tokens)>, remainder: u32 },
    /// Moves the entry that the proof's spender spent with its input number `input` to output `vout`.
    Recovery { vout: u32, input: u32, proof: SpendProof },
}

/// A well-formed payload whose amounts lie in the caller's buffer, so that replay allocates nothing
/// for each transfer.
pub(crate) enum Head {
    Issue,
    Transfer { remainder: u32 },
    Recovery { vout: u32, input: u32, proof: Box<SpendProof> },
}

/// What follows the magic, if `script` is OP_RETURN and one push that starts with it.
#[inline]
pub(crate) fn carried(script: &[u8]) -> Option<&[u8]> {
    let mut reader = Reader::new(script.strip_prefix(&[OP_RETURN])?);
    let len = match reader.byte()? {
        len @ ..OP_PUSHDATA1 => len.into(),
        OP_PUSHDATA1 => reader.byte()?.into(),
        OP_PUSHDATA2 => u16::from_le_bytes(*reader.array()?).into(),
        OP_PUSHDATA4 => reader.u32()? as usize,
        _ => return None,
    };
    reader.rest().strip_prefix(MAGIC).filter(|_| reader.rest().len() == len)
}

/// The output that carries the only payload among `scripts`, and what follows its magic.
#[inline]
pub(crate) fn sole<'a>(scripts: impl Iterator<Item = &'a [u8]>) -> Result<(usize, &'a [u8]), Void> {
    let mut payloads =
        scripts.enumerate().filter_map(|(vout, script)| Some((vout, carried(script)?)));
    let first = payloads.next().ok_or(Void::NoPayload)?;
    if payloads.next().is_some() { Err(Void::TwoPayloads) } else { Ok(first) }
}

/// Reads what follows the magic. `amounts` is overwritten.
#[inline]
pub(crate) fn parse(data: &[u8], amounts: &mut Vec<(u32, Tokens)>) -> Option<(Head, u32)> {
    amounts.clear();
    let (body, nonce) = data.split_last_chunk::<NONCE_BYTES>()?;
    let mut reader = Reader::new(body);
    let head = match reader.byte()? {
        ISSUE => read_amounts(&mut reader, None, amounts).map(|()| Head::Issue)?,
        TRANSFER => {
            let remainder = reader.varint32()?;
            read_amounts(&mut reader, Some(remainder), amounts)
                .map(|()| Head::Transfer { remainder })?
        }
        RECOVERY => {
            let (vout, input) = (reader.varint32()?, reader.varint32()?);
            Head::Recovery { vout, input, proof: Box::new(SpendProof::read(&mut reader)?) }
        }
        _ => return None,
    };
    reader.is_empty().then_some((head, u32::from_le_bytes(*nonce)))
}

#[inline]
fn read_amounts(
    reader: &mut Reader<'_>,
    remainder: Option<u32>,
    amounts: &mut Vec<(u32, Tokens)>,
) -> Option<()> {
    while !reader.is_empty() {
        let (vout, amount) = (reader.varint32()?, reader.varint()?);
        let rises = amounts.last().is_none_or(|&(last, _)| last < vout);
        if amount == 0 || !rises || remainder == Some(vout) {
            return None;
        }
        amounts.push((vout, Tokens(amount)));
    }
    Some(())
}

fn write_amounts(out: &mut Vec<u8>, amounts: &[(u32, Tokens)]) {
    for &(vout, amount) in amounts {
        write_varint(out, vout.into());
        write_varint(out, amount.0);
    }
}

fn scripts(transaction: &Transaction) -> impl Iterator<Item = &[u8]> {
    transaction.output.iter().map(|output| output.script_pubkey.as_bytes())
}

impl Payload {
    /// The OP_RETURN script. The nonce is its last four bytes.
    pub fn script(&self, nonce: u32) -> ScriptBuf {
        let mut data = MAGIC.to_vec();
        match self {
            Self::Issue { amounts } => {
                data.push(ISSUE);
                write_amounts(&mut data, amounts);
            }
            Self::Transfer { amounts, remainder } => {
                data.push(TRANSFER);
                write_varint(&mut data, (*remainder).into());
                write_amounts(&mut data, amounts);
            }
            Self::Recovery { vout, input, proof } => {
                data.push(RECOVERY);
                write_varint(&mut data, (*vout).into());
                write_varint(&mut data, (*input).into());
                proof.write(&mut data);
            }
        }
        data.extend_from_slice(&nonce.to_le_bytes());
        ScriptBuf::new_op_return(PushBytesBuf::try_from(data).expect("a payload is under 4 GB"))
    }

    /// The payload and nonce in a script, if it has a well-formed one.
    pub fn from_script(script: &[u8]) -> Option<(Self, u32)> {
        Self::from_data(carried(script)?)
    }

    fn from_data(data: &[u8]) -> Option<(Self, u32)> {
        let mut amounts = Vec::new();
        let (head, nonce) = parse(data, &mut amounts)?;
        let payload = match head {
            Head::Issue => Self::Issue { amounts },
            Head::Transfer { remainder } => Self::Transfer { amounts, remainder },
            Head::Recovery { vout, input, proof } => Self::Recovery { vout, input, proof: *proof },
        };
        Some((payload, nonce))
    }

    /// A transaction's only payload, checked against its outputs.
    pub fn from_transaction(transaction: &Transaction) -> Result<Self, Void> {
        let (payload, _) =
            Self::from_data(sole(scripts(transaction))?.1).ok_or(Void::BadPayload)?;
        let (amounts, other) = match &payload {
            Self::Issue { amounts } => (&amounts[..], None),
            Self::Transfer { amounts, remainder } => (&amounts[..], Some(*remainder)),
            Self::Recovery { vout, .. } => (&[][..], Some(*vout)),
        };
        for vout in amounts.iter().map(|&(vout, _)| vout).chain(other) {
            let output = transaction.output.get(vout as usize);
            output
                .and_then(|output| Owner::from_script(output.script_pubkey.as_bytes()))
                .ok_or(Void::BadOutput)?;
        }
        Ok(payload)
    }
}

/// Changes the nonce in the transaction's payload until its txid is marked, and returns that txid.
/// It takes 256 tries on average. Signatures that cover the payload must be made afterwards.
pub fn find_nonce(transaction: &mut Transaction, mark: u8) -> Result<Txid, Void> {
    let (vout, data) = sole(scripts(transaction))?;
    if data.len() < NONCE_BYTES {
        return Err(Void::BadPayload);
    }
    let bytes = Tx::strip(transaction);
    let after: usize = transaction.output[vout + 1..].iter().map(|output| output.size()).sum();
    let lock_time_at = bytes.len() - 4;
    let nonce_at = lock_time_at - after - NONCE_BYTES;
    let tx = Tx::parse(&bytes).ok_or(Void::NoTokens)?;
    let (nonce, txid) = tx.marking_nonce(nonce_at, mark).ok_or(Void::Unmarked)?;
    let script = transaction.output[vout].script_pubkey.as_mut_bytes();
    *script.last_chunk_mut().expect("it has a nonce") = nonce.to_le_bytes();
    Ok(txid)
}
