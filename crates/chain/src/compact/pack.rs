//! Writes transactions in their compact form.

use bitcoin::hashes::Hash as _;

use super::format::*;
use super::{Field, Number, Sink};
use crate::hash::Hash;
use crate::{Input, Tx};

/// Byte strings in order, and a guess at where each was last seen. A wrong guess only costs a back
/// reference, so nobody can slow it down with collisions.
struct Seen<T> {
    items: Vec<T>,
    /// Its length is a power of two.
    last_at: Vec<u32>,
}

impl<T: AsRef<[u8]>> Seen<T> {
    fn new(guess_bits: u32) -> Self {
        Self { items: Vec::new(), last_at: vec![0; 1 << guess_bits] }
    }

    /// Txids and templated scripts are all random at these offsets.
    fn guess(&self, item: &[u8]) -> usize {
        u32::from_le_bytes([item[8], item[9], item[10], 0]) as usize & (self.last_at.len() - 1)
    }

    /// How many items have come since.
    fn distance(&self, item: &[u8]) -> Option<u64> {
        let at = self.last_at[self.guess(item)] as usize;
        (self.items.get(at)?.as_ref() == item).then(|| (self.items.len() - 1 - at) as u64)
    }

    fn push(&mut self, item: T) {
        let guess = self.guess(item.as_ref());
        self.last_at[guess] = self.items.len() as u32;
        self.items.push(item);
    }
}

/// The state of one section or run.
pub(crate) struct Packer<'a> {
    recent: Recent,
    leaves: Seen<Hash>,
    txids: Seen<Hash>,
    scripts: Seen<&'a [u8]>,
}

/// Writes a tag and then the fields that `fields` writes, which decide the tag.
fn tagged<S: Sink>(out: &mut S, field: Field, fields: impl FnOnce(&mut S) -> u8) {
    let place = out.byte(field, 0);
    let tag = fields(out);
    out.correct(place, tag);
}

fn write_script(out: &mut impl Sink, script: &[u8]) {
    out.number(Number::Size, script.len() as u64);
    out.raw(script);
}

fn write_count(out: &mut impl Sink, count: usize) -> u8 {
    if (1..=head::COUNT_MASK.into()).contains(&count) {
        return count as u8;
    }
    out.number(Number::Size, count as u64);
    0
}

impl<'a> Packer<'a> {
    /// Its tables have 2^`guess_bits` places each.
    pub(crate) fn new(guess_bits: u32) -> Self {
        Self {
            recent: Recent::default(),
            leaves: Seen::new(guess_bits),
            txids: Seen::new(guess_bits),
            scripts: Seen::new(guess_bits),
        }
    }

    /// Call it after each leaf, however that was written.
    pub(crate) fn note_leaf(&mut self, id: Hash) {
        self.leaves.push(id);
    }

    pub(crate) fn pack(&mut self, out: &mut impl Sink, tx: Tx<'a>) {
        tagged(out, Field::Head, |out| {
            let mut tag = 0;
            if tx.version() != self.recent.version {
                tag |= head::NEW_VERSION;
                self.recent.version = tx.version();
                out.raw(&tx.version().to_le_bytes());
            }
            tag |= write_count(out, tx.inputs().len());
            for (index, input) in tx.inputs().enumerate() {
                tagged(out, Field::Input(index), |out| self.input(out, input));
            }
            let count = tx.outputs().len();
            tag |= write_count(out, count) << head::OUTPUTS_SHIFT;
            for (index, (value, script)) in tx.outputs().enumerate() {
                let field = Field::Output { index, count };
                tagged(out, field, |out| self.value(out, value) | self.script(out, script));
            }
            if tx.lock_time() != 0 {
                tag |= head::LOCK_TIME;
                let step = tx.lock_time().wrapping_sub(self.recent.lock_time).cast_signed();
                out.number(Number::LockTime, (step << 1 ^ step >> 31).cast_unsigned().into());
                self.recent.lock_time = tx.lock_time();
            }
            tag
        });
    }

    fn input(
        &mut self,
        out: &mut impl Sink,
        Input { outpoint, script, sequence }: Input<'_>,
    ) -> u8 {
        let txid = outpoint.txid.to_byte_array();
        let mut tag = if let Some(distance) = self.leaves.distance(&txid) {
            out.number(Number::ToLeaf, distance);
            input::TXID_OF_LEAF
        } else if let Some(distance) = self.txids.distance(&txid) {
            out.number(Number::ToTxid, distance);
            input::TXID_OF_INPUT
        } else {
            out.txid(outpoint);
            self.txids.push(txid);
            input::TXID_LITERAL
        };
        let vout = outpoint.vout.min(input::VOUT_LITERAL.into()) as u8;
        tag |= vout << input::VOUT_SHIFT;
        if vout == input::VOUT_LITERAL {
            out.number(Number::Vout, outpoint.vout.into());
        }
        if !script.is_empty() {
            tag |= input::SCRIPT;
            write_script(out, script);
        }
        let usual = input::SEQUENCES.iter().position(|&usual| usual == sequence);
        if usual.is_none() {
            out.raw(&sequence.to_le_bytes());
        }
        tag | (usual.unwrap_or(input::SEQUENCES.len()) as u8) << input::SEQUENCE_SHIFT
    }

    fn value(&mut self, out: &mut impl Sink, value: u64) -> u8 {
        match value {
            0 => output::VALUE_ZERO,
            _ if value == self.recent.dust => output::VALUE_DUST,
            1..VARINT_LIMIT => {
                out.number(Number::Value, value);
                if value < DUST_LIMIT {
                    self.recent.dust = value;
                }
                output::VALUE_VARINT
            }
            _ => {
                out.raw(&value.to_le_bytes());
                output::VALUE_LITERAL
            }
        }
    }

    fn script(&mut self, out: &mut impl Sink, script: &'a [u8]) -> u8 {
        let templated = TEMPLATES.iter().zip(0..).find_map(|(template, code)| {
            let hash = script.strip_prefix(template.prefix)?.strip_suffix(template.suffix)?;
            (hash.len() == template.hash_len).then_some((template, code, hash))
        });
        if let Some((template, code, hash)) = templated {
            if let Some(distance) = self.scripts.distance(script) {
                out.number(Number::ToScript, distance);
                return output::SCRIPT_REPEAT;
            }
            match template.is_witness() {
                true => out.program(template.prefix, hash),
                false => out.raw(hash),
            }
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

    fn data(&mut self, out: &mut impl Sink, data: &[u8]) -> u8 {
        let rest = data.strip_prefix(&self.recent.data_start);
        let same_start = if rest.is_some() { output::DATA_SAME_START } else { 0 };
        let rest = rest.unwrap_or(data);
        let zeros =
            rest.iter().rev().take(output::MAX_DATA_ZEROS).take_while(|&&byte| byte == 0).count();
        let written = &rest[..rest.len() - zeros];
        out.byte(Field::DataLength, written.len() as u8);
        out.data(written);
        self.recent.data_start = *data.first_chunk().unwrap_or(&self.recent.data_start);
        output::SCRIPT_DATA | same_start | (zeros as u8) << output::DATA_ZEROS_SHIFT
    }
}
