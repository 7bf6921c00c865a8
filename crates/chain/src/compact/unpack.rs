//! Reads transactions from their compact form. Whatever it accepts comes out well formed.

use super::format::*;
use super::{Field, Number, Source};
use crate::MAX_BLOCK_BYTES;
use crate::list::List;

/// The least that an input and an output take in a transaction. They bound the counts, and so the
/// memory that a few bytes of back references can ask for.
const MIN_INPUT_BYTES: usize = 41;
const MIN_OUTPUT_BYTES: usize = 9;

/// The state of one section or run.
pub(crate) struct Unpacker {
    recent: Recent,
    /// Where each literal txid lies in the list's bytes.
    txids: Vec<usize>,
    /// The same for each templated script, with its length before it.
    scripts: Vec<usize>,
}

#[inline]
fn write_compact_size(out: &mut Vec<u8>, size: usize) {
    match size {
        ..0xfd => out.push(size as u8),
        0xfd..=0xffff => out.extend([0xfd].into_iter().chain((size as u16).to_le_bytes())),
        _ => out.extend([0xfe].into_iter().chain((size as u32).to_le_bytes())),
    }
}

fn copy_script<'a>(reader: &mut impl Source<'a>, out: &mut Vec<u8>) -> Option<()> {
    let len = reader.number32(Number::Size)?;
    let script = reader.raw().take(len as usize)?;
    write_compact_size(out, script.len());
    out.extend_from_slice(script);
    Some(())
}

#[inline]
fn copy_count<'a>(
    reader: &mut impl Source<'a>,
    out: &mut Vec<u8>,
    code: u8,
    min_bytes: usize,
) -> Option<usize> {
    let count = match code & head::COUNT_MASK {
        0 => reader.number32(Number::Size)? as usize,
        count => count.into(),
    };
    write_compact_size(out, count);
    (count <= MAX_BLOCK_BYTES / min_bytes).then_some(count)
}

/// Reads a distance back from the last of `count` items, and gives that item's place.
#[inline]
fn back<'a>(reader: &mut impl Source<'a>, list: Number, count: usize) -> Option<usize> {
    count.checked_sub(reader.number32(list)? as usize)?.checked_sub(1)
}

impl Unpacker {
    /// With room for so many `transactions`.
    pub(crate) fn new(transactions: usize) -> Self {
        let (txids, scripts) =
            (Vec::with_capacity(4 * transactions), Vec::with_capacity(4 * transactions));
        Self { recent: Recent::default(), txids, scripts }
    }

    /// Adds one transaction to `list`.
    #[inline]
    pub(crate) fn unpack<'a>(
        &mut self,
        reader: &mut impl Source<'a>,
        list: &mut List,
    ) -> Option<()> {
        let (tag, start) = (reader.field(Field::Head)?, list.bytes.len());
        if tag & head::NEW_VERSION != 0 {
            self.recent.version = reader.raw().u32()?;
        }
        list.bytes.extend_from_slice(&self.recent.version.to_le_bytes());
        for index in 0..copy_count(reader, &mut list.bytes, tag, MIN_INPUT_BYTES)
            .filter(|&count| count > 0)?
        {
            self.input(reader.field(Field::Input(index))?, reader, list)?;
        }
        let outputs_at = list.bytes.len() - start;
        let count =
            copy_count(reader, &mut list.bytes, tag >> head::OUTPUTS_SHIFT, MIN_OUTPUT_BYTES)?;
        for index in 0..count {
            self.output(reader.field(Field::Output { index, count })?, reader, &mut list.bytes)?;
        }
        let mut lock_time = 0;
        if tag & head::LOCK_TIME != 0 {
            let zigzag = reader.number32(Number::LockTime)?;
            lock_time =
                self.recent.lock_time.wrapping_add(zigzag >> 1 ^ (zigzag & 1).wrapping_neg());
            self.recent.lock_time = lock_time;
        }
        list.bytes.extend_from_slice(&lock_time.to_le_bytes());
        list.push_appended(outputs_at.try_into().ok()?);
        Some(())
    }

    #[inline(always)]
    fn input<'a, S: Source<'a>>(&mut self, tag: u8, reader: &mut S, list: &mut List) -> Option<()> {
        let vout = |reader: &mut S| match tag >> input::VOUT_SHIFT {
            input::VOUT_LITERAL => reader.number32(Number::Vout),
            vout => Some(vout.into()),
        };
        let (txid, vout) = match tag & input::TXID_MASK {
            input::TXID_LITERAL => {
                self.txids.push(list.bytes.len());
                reader.outpoint(vout)?
            }
            input::TXID_OF_INPUT => {
                let at = self.txids[back(reader, Number::ToTxid, self.txids.len())?];
                (*list.bytes[at..].first_chunk()?, vout(reader)?)
            }
            input::TXID_OF_LEAF => {
                (list.id_now(back(reader, Number::ToLeaf, list.len())?), vout(reader)?)
            }
            _ => return None,
        };
        let out = &mut list.bytes;
        out.extend_from_slice(&txid);
        out.extend_from_slice(&vout.to_le_bytes());
        if tag & input::SCRIPT == 0 {
            out.push(0);
        } else {
            copy_script(reader, out)?;
        }
        let usual = input::SEQUENCES.get(usize::from(tag >> input::SEQUENCE_SHIFT & 3));
        out.extend_from_slice(&usual.copied().or_else(|| reader.raw().u32())?.to_le_bytes());
        Some(())
    }

    #[inline(always)]
    fn output<'a>(
        &mut self,
        tag: u8,
        reader: &mut impl Source<'a>,
        out: &mut Vec<u8>,
    ) -> Option<()> {
        let value = match tag & output::VALUE_MASK {
            output::VALUE_ZERO => 0,
            output::VALUE_DUST => self.recent.dust,
            output::VALUE_VARINT => {
                let value = reader.number(Number::Value).filter(|&value| value < VARINT_LIMIT)?;
                if value < DUST_LIMIT {
                    self.recent.dust = value;
                }
                value
            }
            _ => reader.raw().u64()?,
        };
        out.extend_from_slice(&value.to_le_bytes());
        match tag & output::SCRIPT_MASK {
            output::SCRIPT_DATA => self.data(tag, reader, out),
            _ if tag >= output::DATA_SAME_START => None,
            output::SCRIPT_LITERAL => copy_script(reader, out),
            output::SCRIPT_REPEAT => {
                let at = self.scripts[back(reader, Number::ToScript, self.scripts.len())?];
                out.extend_from_within(at..=at + usize::from(out[at]));
                Some(())
            }
            // Spelt out, so that each is compiled with its lengths as constants.
            0 => self.templated(&TEMPLATES[0], reader, out),
            1 => self.templated(&TEMPLATES[1], reader, out),
            code => self.templated(&TEMPLATES[usize::from(code)], reader, out),
        }
    }

    #[inline(always)]
    fn templated<'a>(
        &mut self,
        template: &Template,
        reader: &mut impl Source<'a>,
        out: &mut Vec<u8>,
    ) -> Option<()> {
        self.scripts.push(out.len());
        out.push((template.prefix.len() + template.hash_len + template.suffix.len()) as u8);
        out.extend_from_slice(template.prefix);
        match template.is_witness() {
            true => reader.program(template.prefix, template.hash_len, out)?,
            false => out.extend_from_slice(reader.raw().take(template.hash_len)?),
        }
        out.extend_from_slice(template.suffix);
        Some(())
    }

    #[inline(always)]
    fn data<'a>(&mut self, tag: u8, reader: &mut impl Source<'a>, out: &mut Vec<u8>) -> Option<()> {
        // A varint of more than one byte would be too long, so the length is read as a byte.
        let written = usize::from(reader.field(Field::DataLength)?);
        let same_start = tag & output::DATA_SAME_START != 0;
        let start_len = if same_start { self.recent.data_start.len() } else { 0 };
        let len = start_len + written + usize::from(tag >> output::DATA_ZEROS_SHIFT);
        if len > MAX_DATA_BYTES {
            return None;
        }
        out.extend_from_slice(&[len as u8 + 2, OP_RETURN, len as u8]);
        let at = out.len();
        if same_start {
            out.extend_from_slice(&self.recent.data_start);
        }
        reader.data(written, out)?;
        out.extend_from_slice(&[0; output::MAX_DATA_ZEROS]);
        out.truncate(at + len);
        if !same_start && let Some(start) = out[at..].first_chunk() {
            self.recent.data_start = *start;
        }
        Some(())
    }
}
