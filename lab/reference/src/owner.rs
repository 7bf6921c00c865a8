//! Owner scripts and token addresses (section 2).

use bitcoin::{Script, ScriptBuf, bech32};

pub(crate) fn is_owner(script: &Script) -> bool {
    match script.as_bytes() {
        [0x00 | 0x51..=0x60, 0x14, program @ ..] => program.len() == 20,
        [0x00 | 0x51..=0x60, 0x20, program @ ..] => program.len() == 32,
        _ => false,
    }
}

/// The owner script of a token address.
pub fn owner_of(address: &str) -> Option<ScriptBuf> {
    let (prefix, version, program) = bech32::segwit::decode(address).ok()?;
    let opcode = match version.to_u8() {
        0 => 0x00,
        version => 0x50 + version,
    };
    let script = ScriptBuf::from([&[opcode, program.len() as u8], &program[..]].concat());
    (prefix.to_lowercase() == "kst" && is_owner(&script)).then_some(script)
}
