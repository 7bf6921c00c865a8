//! Transactions without witnesses, read in place.

use bitcoin::absolute::LockTime;
use bitcoin::consensus::Encodable;
use bitcoin::hashes::Hash;
use bitcoin::transaction::Version;
use bitcoin::{Amount, OutPoint, ScriptBuf, Sequence, Transaction, TxIn, TxOut, Txid, Witness};

use crate::{Reader, hash};

const CHECKED: &str = "the layout was checked";

/// One input of a transaction.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Input<'a> {
    pub outpoint: OutPoint,
    pub script: &'a [u8],
    pub sequence: u32,
}

#[inline]
fn read_input<'a>(reader: &mut Reader<'a>) -> Option<Input<'a>> {
    let outpoint = OutPoint::new(Txid::from_byte_array(*reader.array()?), reader.u32()?);
    Some(Input { outpoint, script: reader.script()?, sequence: reader.u32()? })
}

#[inline]
fn read_output<'a>(reader: &mut Reader<'a>) -> Option<(u64, &'a [u8])> {
    Some((reader.u64()?, reader.script()?))
}

/// Passes over a transaction's inputs, of which there is at least one, and counts them.
pub(crate) fn skip_inputs(reader: &mut Reader<'_>) -> Option<usize> {
    let count = reader.compact_size().filter(|&count| count > 0)?;
    (0..count).try_for_each(|_| read_input(reader).map(drop)).map(|()| count)
}

pub(crate) fn skip_outputs(reader: &mut Reader<'_>) -> Option<()> {
    (0..reader.compact_size()?).try_for_each(|_| read_output(reader).map(drop))
}

/// A well-formed transaction without witnesses, borrowed from its bytes, and its true txid.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Tx<'a> {
    pub(crate) bytes: &'a [u8],
    pub(crate) id: hash::Hash,
    pub(crate) outputs_at: u32,
}

impl<'a> Tx<'a> {
    /// Reads exactly one transaction, and hashes it.
    pub fn parse(bytes: &'a [u8]) -> Option<Self> {
        let mut reader = Reader::new(bytes);
        Self::read(&mut reader).filter(|_| reader.is_empty())
    }

    /// Takes one transaction off `reader`, and hashes it.
    pub fn read(reader: &mut Reader<'a>) -> Option<Self> {
        let from = reader.rest();
        reader.u32()?;
        skip_inputs(reader)?;
        let outputs_at = u32::try_from(from.len() - reader.rest().len()).ok()?;
        skip_outputs(reader)?;
        reader.u32()?;
        let bytes = &from[..from.len() - reader.rest().len()];
        Some(Self { bytes, id: hash::one(bytes), outputs_at })
    }

    /// The bytes that a transaction's id is the hash of.
    pub fn strip(transaction: &Transaction) -> Vec<u8> {
        let mut bytes = Vec::with_capacity(transaction.base_size());
        let mut write = || {
            transaction.version.consensus_encode(&mut bytes)?;
            transaction.input.consensus_encode(&mut bytes)?;
            transaction.output.consensus_encode(&mut bytes)?;
            transaction.lock_time.consensus_encode(&mut bytes)
        };
        write().expect("a vector takes any write");
        bytes
    }

    /// The lowest `u32` that marks this transaction when it replaces the four bytes at `at`, and
    /// the txid that it gives.
    pub fn marking_nonce(&self, at: usize, mark: u8) -> Option<(u32, Txid)> {
        self.bytes.get(at..)?.first_chunk::<4>()?;
        let (nonce, id) = hash::search(&mut self.bytes.to_vec(), at, mark)?;
        Some((nonce, Txid::from_byte_array(id)))
    }

    #[inline]
    pub fn txid(&self) -> Txid {
        Txid::from_byte_array(self.id)
    }

    #[inline]
    pub fn bytes(&self) -> &'a [u8] {
        self.bytes
    }

    /// Unsigned, as BIP68 reads it.
    #[inline]
    pub fn version(&self) -> u32 {
        u32::from_le_bytes(*self.bytes.first_chunk().expect(CHECKED))
    }

    pub fn lock_time(&self) -> u32 {
        u32::from_le_bytes(*self.bytes.last_chunk().expect(CHECKED))
    }

    #[inline]
    pub fn inputs(&self) -> impl ExactSizeIterator<Item = Input<'a>> + Clone + use<'a> {
        let mut reader = Reader::new(&self.bytes[4..]);
        (0..reader.compact_size().expect(CHECKED))
            .map(move |_| read_input(&mut reader).expect(CHECKED))
    }

    /// Each output's value and script.
    #[inline]
    pub fn outputs(&self) -> impl ExactSizeIterator<Item = (u64, &'a [u8])> + Clone + use<'a> {
        let mut reader = Reader::new(&self.bytes[self.outputs_at as usize..]);
        (0..reader.compact_size().expect(CHECKED))
            .map(move |_| read_output(&mut reader).expect(CHECKED))
    }

    /// One input, with the null outpoint.
    pub fn is_coinbase(&self) -> bool {
        let mut inputs = self.inputs();
        inputs.len() == 1 && inputs.all(|input| input.outpoint.is_null())
    }

    pub fn to_transaction(&self) -> Transaction {
        let input = self.inputs().map(|input| TxIn {
            previous_output: input.outpoint,
            script_sig: ScriptBuf::from_bytes(input.script.to_vec()),
            sequence: Sequence(input.sequence),
            witness: Witness::new(),
        });
        let output = self.outputs().map(|(value, script)| TxOut {
            value: Amount::from_sat(value),
            script_pubkey: ScriptBuf::from_bytes(script.to_vec()),
        });
        Transaction {
            version: Version(self.version().cast_signed()),
            lock_time: LockTime::from_consensus(self.lock_time()),
            input: input.collect(),
            output: output.collect(),
        }
    }
}
