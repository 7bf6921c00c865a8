//! Writes transactions in their compact form.

use bitcoin::hashes::Hash as _;

use super::format::*;
use crate::hash::Hash;
use crate::{Input, Tx, write_varint};

/// Byte strings in order, and a guess at where each was last seen. A wrong guess only costs a back
/// reference, so nobody can slow it down with collisions.
struct Seen<T> {
    items: Vec<T>,
    last_at: [u32; GUESSES],
}

const GUESSES: usize = 2048;

impl<T: AsRef<[u8]>> Seen<T> {
    fn new() -> Self {
        Self { items: Vec::new(), last_at: [0; GUESSES] }
    }

    /// Txids and templated scripts are all random at these offsets.
    fn guess(item: &[u8]) -> usize {
        usize::from(u16::from_le_bytes([item[8], item[9]])) % GUESSES
    }

    /// How many items have come since.
    fn distance(&self, item: &[u8]) -> Option<u64> {
        let at = self.last_at[Self::guess(item)] as usize;
        (self.items.get(at)?.as_ref() == item).then(|| (self.items.len() - 1 - at) as u64)
    }

    fn push(&mut self, item: T) {
        self.last_at[Self::guess(item.as_ref())] = self.items.len() as u32;
        self.items.push(item);
    }
}

/// The state of one section.
pub(crate) struct Packer<'a> {
    recent: Recent,
    leaves: Seen<Hash>,
    txids: Seen<Hash>,
    scripts: Seen<&'a [u8]>,
}

/// Writes a tag and then the fields that `fields` writes, which decide the tag.
fn tagged(out: &mut Vec<u8>, fields: impl FnOnce(&mut Vec<u8>) -> u8) {
    let at = out.len();
    out.push(0);
    out[at] = fields(out);
}

fn write_script(out: &mut Vec<u8>, script: &[u8]) {
    write_varint(out, script.len() as u64);
    out.extend_from_slice(script);
}

fn write_count(out: &mut Vec<u8>, count: usize) -> u8 {
    if (1..=head::COUNT_MASK.into()).contains(&count) {
        return count as u8;
    }
    write_varint(out, count as u64);
    0
}

impl<'a> Packer<'a> {
    pub(crate) fn new() -> Self {
        Self {
            recent: Recent::default(),
            leaves: Seen::new(),
            txids: Seen::new(),
            scripts: Seen::new(),
        }
    }

    /// Call it after each leaf, however that was written.
    pub(crate) fn note_leaf(&mut self, id: Hash) {
        self.leaves.push(id);
    }

    pub(crate) fn pack(&mut self, out: &mut Vec<u8>, tx: Tx<'a>) {
        tagged(out, |out| {
            let mut tag = 0;
            if tx.version() != self.recent.version {
                tag |= head::NEW_VERSION;
                self.recent.version = tx.version();
                out.extend_from_slice(&tx.version().to_le_bytes());
            }
            tag |= write_count(out, tx.inputs().len());
            tx.inputs().for_each(|input| tagged(out, |out| self.input(out, input)));
            tag |= write_count(out, tx.outputs().len()) << head::OUTPUTS_SHIFT;
            for (value, script) in tx.outputs() {
                tagged(out, |out| self.value(out, value) | self.script(out, script));
            }
            if tx.lock_time() != 0 {
                tag |= head::LOCK_TIME;
                let step = tx.lock_time().wrapping_sub(self.recent.lock_time).cast_signed();
                write_varint(out, (step << 1 ^ step >> 31).cast_unsigned().into());
                self.recent.lock_time = tx.lock_time();
            }
            tag
        });
    }

    fn input(&mut self, out: &mut Vec<u8>, Input { outpoint, script, sequence }: Input<'_>) -> u8 {
        let txid = outpoint.txid.to_byte_array();
        let mut tag = if let Some(distance) = self.leaves.distance(&txid) {
            write_varint(out, distance);
            input::TXID_OF_LEAF
        } else if let Some(distance) = self.txids.distance(&txid) {
            write_varint(out, distance);
            input::TXID_OF_INPUT
        } else {
            out.extend_from_slice(&txid);
            self.txids.push(txid);
            input::TXID_LITERAL
        };
        let vout = outpoint.vout.min(input::VOUT_LITERAL.into()) as u8;
        tag |= vout << input::VOUT_SHIFT;
        if vout == input::VOUT_LITERAL {
            write_varint(out, outpoint.vout.into());
        }
        if !script.is_empty() {
            tag |= input::SCRIPT;
            write_script(out, script);
        }
        let usual = input::SEQUENCES.iter().position(|&usual| usual == sequence);
        if usual.is_none() {
            out.extend_from_slice(&sequence.to_le_bytes());
        }
        tag | (usual.unwrap_or(input::SEQUENCES.len()) as u8) << input::SEQUENCE_SHIFT
    }

    fn value(&mut self, out: &mut Vec<u8>, value: u64) -> u8 {
        match value {
            0 => output::VALUE_ZERO,
            _ if value == self.recent.dust => output::VALUE_DUST,
            1..VARINT_LIMIT => {
                write_varint(out, value);
                if value < DUST_LIMIT {
                    self.recent.dust = value;
                }
                output::VALUE_VARINT
            }
            _ => {
                out.extend_from_slice(&value.to_le_bytes());
                output::VALUE_LITERAL
            }
        }
    }

    fn script(&mut self, out: &mut Vec<u8>, script: &'a [u8]) -> u8 {
        let templated = TEMPLATES.iter().zip(0..).find_map(|(template, code)| {
            let hash = script.strip_prefix(template.prefix)?.strip_suffix(template.suffix)?;
            (hash.len() == template.hash_len).then_some((code, hash))
        });
        if let Some((code, hash)) = templated {
            if let Some(distance) = self.scripts.distance(script) {
                write_varint(out, distance);
                return output::SCRIPT_REPEAT;
            }
            out.extend_from_slice(hash);
            self.scripts.push(script);
            return code;
        }
        match script {
            [OP_RETURN, len, data @ ..]
                if usize::from(*len) == data.len() && data.len() <= MAX_DATA_BYTES =>
            {
                self.data(out, data)
            }
            _ => {
                write_script(out, script);
                output::SCRIPT_LITERAL
            }
        }
    }

    fn data(&mut self, out: &mut Vec<u8>, data: &[u8]) -> u8 {
        let rest = data.strip_prefix(&self.recent.data_start);
        let same_start = if rest.is_some() { output::DATA_SAME_START } else { 0 };
        let rest = rest.unwrap_or(data);
        let zeros =
            rest.iter().rev().take(output::MAX_DATA_ZEROS).take_while(|&&byte| byte == 0).count();
        write_script(out, &rest[..rest.len() - zeros]);
        self.recent.data_start = *data.first_chunk().unwrap_or(&self.recent.data_start);
        output::SCRIPT_DATA | same_start | (zeros as u8) << output::DATA_ZEROS_SHIFT
    }
}
