//! PSBTs as signers write them and people paste them.

use bitcoin::base64::Engine;
use bitcoin::base64::alphabet::STANDARD;
use bitcoin::base64::engine::general_purpose::{GeneralPurpose, NO_PAD};
use bitcoin::consensus::encode::deserialize_partial;
use bitcoin::hex::FromHex;
use bitcoin::{Psbt, Transaction};

use crate::base::{Error, MAX_PSBTS, Result, unwrapped};

/// How every PSBT starts, in each encoding.
const BASE64_MAGIC: &str = "cHNidP8";
const HEX_MAGIC: &str = "70736274ff";
/// A finished transaction's version, and the mark of its witnesses.
const FINISHED_MAGIC: &str = "020000000001";
/// Letters of a note may follow a PSBT. They decode to bytes after its end, which nothing reads.
const BASE64: GeneralPurpose =
    GeneralPurpose::new(&STANDARD, NO_PAD.with_decode_allow_trailing_bits(true));

/// Every PSBT in a text, in base64 or hex, however its lines are broken and whatever notes surround it. A
/// finished transaction in hex, which some signers give, counts as its PSBT.
pub fn read_psbts(text: &str) -> Result<Vec<Psbt>> {
    let text = unwrapped(text).replace("\\/", "/");
    let (lower, mut from) = (text.to_ascii_lowercase(), 0);
    // A PSBT may hold any bytes, so the search goes on from its end.
    let psbts = std::iter::from_fn(|| {
        let forms = [(&text, BASE64_MAGIC), (&lower, HEX_MAGIC), (&lower, FINISHED_MAGIC)];
        let starts =
            forms.into_iter().filter_map(|(text, magic)| Some((text[from..].find(magic)?, magic)));
        let (at, magic) = starts.min()?;
        let read = read_one(&text[from + at..], magic);
        from += at + read.as_ref().map_or(0, |(_, letters)| *letters);
        Some(read.map(|(psbt, _)| psbt))
    });
    let refusal = |cause: &str| Err(Error::BadPsbt(cause.into()));
    match psbts.take(MAX_PSBTS + 1).collect::<Option<Vec<_>>>() {
        None => refusal("it is damaged or cut short, or is not of PSBT version 0"),
        Some(psbts) if psbts.is_empty() => {
            refusal("there is none in this text; in base64 a PSBT starts with cHNidP8")
        }
        Some(psbts) if psbts.len() > MAX_PSBTS => {
            refusal(&format!("give at most {MAX_PSBTS} at a time"))
        }
        Some(psbts) => Ok(psbts),
    }
}

/// The PSBT with which a text starts, and how many letters it takes.
fn read_one(text: &str, magic: &str) -> Option<(Psbt, usize)> {
    let run = |is_digit: fn(char) -> bool| text.split(|c| !is_digit(c)).next().unwrap_or_default();
    let (bytes, bits) = if magic == BASE64_MAGIC {
        let run = run(|c| c.is_ascii_alphanumeric() || "+/".contains(c));
        (BASE64.decode(&run[..run.len() - usize::from(run.len() % 4 == 1)]).ok()?, 6)
    } else {
        let run = run(|c| c.is_ascii_hexdigit());
        (Vec::from_hex(&run[..run.len() / 2 * 2]).ok()?, 4)
    };
    let (psbt, used) = if magic == FINISHED_MAGIC {
        let (tx, used) = deserialize_partial(&bytes).ok()?;
        (from_finished(tx)?, used)
    } else {
        let mut rest = &bytes[..];
        (Psbt::deserialize_from_reader(&mut rest).ok()?, bytes.len() - rest.len())
    };
    Some((psbt, (used * 8).div_ceil(bits)))
}

fn from_finished(mut tx: Transaction) -> Option<Psbt> {
    let witnesses =
        Vec::from_iter(tx.input.iter_mut().map(|input| std::mem::take(&mut input.witness)));
    let mut psbt = Psbt::from_unsigned_tx(tx).ok()?;
    for (input, witness) in psbt.inputs.iter_mut().zip(witnesses) {
        input.final_script_witness = Some(witness);
    }
    Some(psbt)
}

#[cfg(test)]
mod tests {
    use bitcoin::consensus::encode::serialize_hex;
    use bitcoin::{OutPoint, Witness};

    use super::*;
    use crate::base::{input, output, transaction};

    #[test]
    fn a_payees_script_may_hold_the_bytes_that_a_psbt_starts_with() {
        for padding in 0..3 {
            let script = [&[0; 2][..padding], b"psbt\xff\0\x02\0\0\0\0\x01"].concat();
            let tx = transaction(vec![input(OutPoint::null())], vec![output(1, script.into())]);
            let psbt = Psbt::from_unsigned_tx(tx).unwrap();
            for text in [psbt.to_string(), psbt.serialize_hex()] {
                assert_eq!(read_psbts(&text), Ok(vec![psbt.clone()]));
            }
        }
    }

    #[test]
    fn psbts_are_read_as_people_keep_them() {
        // Each length ends its base64 differently.
        for bytes in 40..43 {
            let mut tx = transaction(
                vec![input(OutPoint::null())],
                vec![output(1, vec![0xff; bytes].into())],
            );
            tx.input[0].witness = Witness::from_slice(&[[1; 64]]);
            let psbt = from_finished(tx.clone()).unwrap();
            let letters = Vec::from_iter(psbt.to_string().chars());
            let mailed =
                letters.chunks(64).map(|line| format!("> {}\r\n", String::from_iter(line)));
            for (text, count) in [
                (format!("\u{feff}\"{psbt}\"\n"), 1),
                (format!("Here it is:\n{}\nBest wishes", String::from_iter(mailed)), 1),
                (psbt.serialize_hex().to_uppercase() + "\ndone", 1),
                (serialize_hex(&tx), 1),
                (format!("{0}\n{0}\n", serialize_hex(&tx)), 2),
                (format!(r#"{{"hex": "{}", "complete": true}}"#, serialize_hex(&tx)), 1),
                (format!("{psbt}\n{psbt}"), 2),
                (format!(r#"{{"psbts": ["{psbt}", "{psbt}"]}}"#).replace('/', "\\/"), 2),
            ] {
                assert_eq!(read_psbts(&text), Ok(vec![psbt.clone(); count]), "{text}");
            }
            let (text, cause) =
                (psbt.to_string(), |text: &str| read_psbts(text).unwrap_err().to_string());
            assert!(cause(&text[..text.len() - 20]).contains("cut short"));
            assert!(cause(&text[1..]).contains("none in this text"));
            assert!(cause(&text.repeat(MAX_PSBTS + 1)).contains("at most"));
        }
    }
}
