//! Raw blocks and transactions, as a full node gives them.

use bitcoin::block::Header;
use bitcoin::consensus::{Decodable, deserialize};
use bitcoin::{Block, BlockHash, Transaction, TxOut};

use crate::list::List;
use crate::{Bundle, BundleError, Leaf, MAX_LEAVES, Reader, Tx, is_marked, tx};

const WITNESS_FLAG: u8 = 1;
/// Litecoin sets this on a block's last transaction when an MWEB extension block follows it. The
/// header's Merkle root covers nothing in the extension.
const MWEB_FLAG: u8 = 8;
/// How the first output of that transaction begins: a witness program of version 8, with the extension's hash.
const MWEB_COMMITMENT: &[u8] = &[0x58, 0x20];
/// How the coinbase's output with the hash of the witnesses begins (BIP 141).
const WITNESS_COMMITMENT: &[u8] = &[0x6a, 0x24, 0xaa, 0x21, 0xa9, 0xed];

/// A block's header, and all of its transactions without their witnesses.
///
/// Every raw block is read through this type, because the `bitcoin` crate refuses Litecoin's.
pub struct RawBlock {
    header: Header,
    all: List,
}

impl RawBlock {
    /// It checks only the layout. [`RawBlock::bundle`] checks the transactions against the header.
    pub fn read(raw: &[u8]) -> Result<Self, BundleError> {
        read(raw).map(|(header, all)| Self { header, all })
    }

    pub fn transactions(&self) -> impl Iterator<Item = Tx<'_>> {
        self.all.full()
    }

    pub fn bundle(&self, mark: u8) -> Result<Bundle, BundleError> {
        let leaf = |(position, tx): (usize, _)| match Tx::txid(&tx) {
            txid if position == 0 || is_marked(txid, mark) => Leaf::Full(tx),
            txid => Leaf::Bare(txid),
        };
        let leaves: Vec<_> = self.transactions().enumerate().map(leaf).collect();
        Bundle::from_leaves(&self.header, mark, &leaves)
    }
}

/// Whether `hash` vouches for every byte of `raw`, so that no other copy of that block would pass.
///
/// A full node may hold an altered copy against the block itself. A block with an MWEB extension
/// never passes, with the extension or without it, because Kestrel can't check one.
pub fn is_exact_copy(raw: &[u8], hash: BlockHash, mark: u8) -> bool {
    let Ok(block) = deserialize::<Block>(raw) else { return false };
    let (Some(coinbase), Some(last)) = (block.txdata.first(), block.txdata.last()) else {
        return false;
    };
    let starts = |output: &TxOut, prefix| output.script_pubkey.as_bytes().starts_with(prefix);
    let has_witnesses = coinbase.input.iter().any(|input| !input.witness.is_empty());
    let commits = |output| starts(output, WITNESS_COMMITMENT) && output.script_pubkey.len() >= 38;
    Bundle::from_block(raw, mark).is_ok_and(|bundle| bundle.block_hash() == hash)
        && block.check_witness_commitment()
        && (has_witnesses || !coinbase.output.iter().any(commits))
        && !last.output.first().is_some_and(|output| starts(output, MWEB_COMMITMENT))
}

/// A transaction from a full node's mempool, without its witnesses and any MWEB data.
/// One that spends only MWEB coins is left with no inputs, and with another id than its own.
pub fn read_unmined(raw: &[u8]) -> Option<Transaction> {
    let (version, rest) = raw.split_first_chunk::<4>()?;
    let (rest, lock_time) = rest.split_last_chunk::<4>()?;
    let mut body = if let [0, _flags @ 1..=255, body @ ..] = rest { body } else { rest };
    Some(Transaction {
        version: deserialize(version).ok()?,
        input: Vec::consensus_decode(&mut body).ok()?,
        output: Vec::consensus_decode(&mut body).ok()?,
        lock_time: deserialize(lock_time).ok()?,
    })
}

fn read(raw: &[u8]) -> Result<(Header, List), BundleError> {
    use BundleError::{Malformed, TooLarge};
    let mut reader = Reader::new(raw);
    let header =
        reader.take(Header::SIZE).and_then(|bytes| deserialize(bytes).ok()).ok_or(Malformed)?;
    let count = reader.compact_size().ok_or(Malformed)?;
    if count > MAX_LEAVES {
        return Err(TooLarge);
    }
    let mut all = List::with_capacity(count, 0);
    let mut flags = 0;
    for _ in 0..count {
        if flags & MWEB_FLAG != 0 {
            return Err(Malformed);
        }
        flags = strip(&mut reader, &mut all).ok_or(Malformed)?;
        all.check_size()?;
    }
    if !reader.is_empty() && flags & MWEB_FLAG == 0 {
        return Err(Malformed);
    }
    all.hash();
    Ok((header, all))
}

/// Appends one transaction to `list` without its witnesses, and returns its flags.
fn strip(reader: &mut Reader<'_>, list: &mut List) -> Option<u8> {
    let version = reader.array::<4>()?;
    let flags = if reader.rest().first() == Some(&0) { reader.array::<2>()?[1] } else { 0 };
    let from = reader.rest();
    let inputs = tx::skip_inputs(reader)?;
    let outputs_at = u32::try_from(version.len() + from.len() - reader.rest().len()).ok()?;
    tx::skip_outputs(reader)?;
    let body = &from[..from.len() - reader.rest().len()];
    if flags & WITNESS_FLAG != 0 {
        for _ in 0..inputs {
            (0..reader.compact_size()?).try_for_each(|_| reader.script().map(drop))?;
        }
    }
    // In a block, MWEB's own transaction data is always absent, which one zero byte says.
    if flags & !(WITNESS_FLAG | MWEB_FLAG) != 0 || (flags & MWEB_FLAG != 0 && reader.byte()? != 0) {
        return None;
    }
    for part in [version, body, reader.take(4)?] {
        list.bytes.extend_from_slice(part);
    }
    list.push_appended(outputs_at);
    Some(flags)
}

#[cfg(test)]
mod tests {
    #[test]
    fn a_payment_out_of_mweb_is_read_from_a_full_node_that_leaves_out_its_data() {
        let tx = super::read_unmined(&[2, 0, 0, 0, 0, 0, 7, 0, 0, 0]).unwrap();
        assert_eq!((tx.input.len(), tx.output.len(), tx.lock_time.to_consensus_u32()), (0, 0, 7));
    }
}
