//! Payloads (section 3). `None` always means that the payload is not well formed.

use bitcoin::{Script, Transaction, consensus};

use crate::owner::is_owner;

const MAX_DEPTH: u32 = 15;

/// Pairs of a vout and an amount.
pub(crate) type Amounts = Vec<(u32, u64)>;

pub(crate) enum Payload {
    Issue(Amounts),
    Transfer { remainder: u32, amounts: Amounts },
    Recovery(Box<Recovery>),
}

pub(crate) struct Recovery {
    pub vout: u32,
    pub input: u32,
    pub height: u32,
    pub position: u32,
    pub spender: Proven,
    pub coinbase: Proven,
}

pub(crate) struct Proven {
    pub transaction: Transaction,
    pub branch: Vec<[u8; 32]>,
}

pub(crate) fn payload_of(transaction: &Transaction) -> Option<Payload> {
    let carriers: Vec<&[u8]> =
        transaction.output.iter().filter_map(|output| carried(&output.script_pubkey)).collect();
    let [[b'K', b'S', b'T', kind, body @ .., _, _, _, _]] = carriers[..] else { return None };

    let mut body = Body(body);
    let payload = match kind {
        0 => Payload::Issue(body.amounts()?),
        1 => Payload::Transfer { remainder: body.varint32()?, amounts: body.amounts()? },
        2 => Payload::Recovery(Box::new(body.recovery()?)),
        _ => return None,
    };

    let can_own = |vout: u32| {
        transaction.output.get(vout as usize).is_some_and(|output| is_owner(&output.script_pubkey))
    };
    let well_formed = match &payload {
        Payload::Issue(amounts) => amounts.iter().all(|&(vout, _)| can_own(vout)),
        Payload::Transfer { remainder, amounts } => {
            can_own(*remainder) && amounts.iter().all(|&(v, _)| v != *remainder && can_own(v))
        }
        Payload::Recovery(recovery) => can_own(recovery.vout),
    };
    (well_formed && body.0.is_empty()).then_some(payload)
}

/// The data of a carrier.
fn carried(script: &Script) -> Option<&[u8]> {
    let (length, data) = match script.as_bytes() {
        [0x6a, length @ 0x00..=0x4b, data @ ..] => (u32::from(*length), data),
        [0x6a, 0x4c, a, data @ ..] => (u32::from(*a), data),
        [0x6a, 0x4d, a, b, data @ ..] => (u32::from_le_bytes([*a, *b, 0, 0]), data),
        [0x6a, 0x4e, a, b, c, d, data @ ..] => (u32::from_le_bytes([*a, *b, *c, *d]), data),
        _ => return None,
    };
    (data.len() == length as usize && data.starts_with(b"KST")).then_some(data)
}

/// The part of a body that has not been read yet.
struct Body<'a>(&'a [u8]);

impl Body<'_> {
    fn varint(&mut self) -> Option<u64> {
        let length = 1 + self.0.iter().position(|byte| byte & 0x80 == 0)?;
        let bytes = self.0.split_off(..length)?;
        if length > 1 && bytes[length - 1] == 0 {
            return None;
        }
        let shift_in =
            |value: u64, byte: &u8| Some(value.checked_mul(128)? + u64::from(byte & 0x7f));
        bytes.iter().rev().try_fold(0, shift_in)
    }

    fn varint32(&mut self) -> Option<u32> {
        self.varint()?.try_into().ok()
    }

    fn amounts(&mut self) -> Option<Amounts> {
        let mut amounts = Amounts::new();
        while !self.0.is_empty() {
            amounts.push((self.varint32()?, self.varint()?));
        }
        let rising = amounts.is_sorted_by(|earlier, later| earlier.0 < later.0);
        (rising && amounts.iter().all(|&(_, amount)| amount > 0)).then_some(amounts)
    }

    fn recovery(&mut self) -> Option<Recovery> {
        let (vout, input) = (self.varint32()?, self.varint32()?);
        let (height, position) = (self.varint32()?, self.varint32()?);
        let depth = self.varint32().filter(|&depth| depth <= MAX_DEPTH)?;
        let (spender, coinbase) = (self.proven(depth)?, self.proven(depth)?);
        Some(Recovery { vout, input, height, position, spender, coinbase })
    }

    fn proven(&mut self, depth: u32) -> Option<Proven> {
        // A count of zero inputs is also how the form with witnesses begins.
        if *self.0.get(4)? == 0 {
            return None;
        }
        let (transaction, length) = consensus::deserialize_partial(self.0).ok()?;
        self.0.split_off(..length)?;
        let branch = (0..depth).map(|_| self.0.split_off(..32)?.try_into().ok());
        Some(Proven { transaction, branch: branch.collect::<Option<_>>()? })
    }
}

#[cfg(test)]
mod tests {
    use bitcoin::{Amount, ScriptBuf, TxOut, absolute::LockTime, transaction::Version};
    use serde_json::{Value, json};

    use super::*;

    /// The specification's vectors of one kind, each with the bytes of its `field`.
    fn vectors(kind: &str, field: &str) -> Vec<(Vec<u8>, Value)> {
        let all: Value =
            serde_json::from_str(include_str!("../../../docs/spec/vectors.json")).unwrap();
        let cases = all[kind].as_array().unwrap();
        assert!(!cases.is_empty());
        let bytes = |case: &Value| hex::decode(case[field].as_str().unwrap()).unwrap();
        cases.iter().map(|case| (bytes(case), case.clone())).collect()
    }

    #[test]
    fn varints_read_as_the_vectors_say() {
        for (bytes, case) in vectors("varints", "bytes") {
            let value = Body(&bytes).varint().map(|value| value.to_string());
            assert_eq!(json!(value), case["value"], "{case}");
        }
    }

    #[test]
    fn payloads_read_as_the_vectors_say() {
        let owner = ScriptBuf::from([&[0x51, 32][..], &[1; 32]].concat());
        let shown = |amounts: Amounts| -> Vec<_> {
            amounts.into_iter().map(|(vout, amount)| (vout, amount.to_string())).collect()
        };
        for (script, case) in vectors("payloads", "script") {
            let scripts = [owner.clone(), owner.clone(), owner.clone(), script.into()];
            let output = |script_pubkey| TxOut { value: Amount::ZERO, script_pubkey };
            let transaction = Transaction {
                version: Version::TWO,
                lock_time: LockTime::ZERO,
                input: Vec::new(),
                output: scripts.map(output).to_vec(),
            };
            let read = payload_of(&transaction).map(|payload| match payload {
                Payload::Issue(amounts) => json!({ "Issue": { "amounts": shown(amounts) } }),
                Payload::Transfer { remainder, amounts } => {
                    json!({ "Transfer": { "remainder": remainder, "amounts": shown(amounts) } })
                }
                Payload::Recovery(_) => json!("Recovery"),
            });
            assert_eq!(json!(read), case["payload"], "{}", case["case"]);
        }
    }
}
