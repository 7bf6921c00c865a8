//! A wallet's writes as text, which survives mail, editors and other systems' line ends.

use bitcoin::base64::prelude::{BASE64_STANDARD, Engine};
use kestrel_ledger::unpaste;

use crate::record::{self, Record};
use crate::{Error, Vault};

const TITLE: &str = "Kestrel wallet backup, version 1.";

pub fn encode(writes: &[Vec<u8>]) -> String {
    let mut bytes = postcard::to_stdvec(writes).expect("plain data always encodes");
    bytes.extend(blake3::hash(&bytes).as_bytes());
    let lines = bytes.chunks(57).map(|line| BASE64_STANDARD.encode(line) + "\n");
    std::iter::once(format!("{TITLE}\n")).chain(lines).collect()
}

/// Whether `text` means to be a backup, whole or not.
pub fn is_one(text: &str) -> bool {
    unpaste(text).starts_with("Kestrelwalletbackup")
}

/// The seed that a backup holds.
pub fn vault(text: &str) -> Result<Vault, Error> {
    vault_in(decode(text)?.first().ok_or(Error::NoWallet)?)
}

/// The seed in a wallet's first write.
pub fn vault_in(write: &[u8]) -> Result<Vault, Error> {
    match record::decode(write)?.into_iter().next() {
        Some(Record::Born(birth)) => Ok(birth.vault),
        _ => Err(Error::BadFile("it has no keys".into())),
    }
}

pub fn decode(text: &str) -> Result<Vec<Vec<u8>>, Error> {
    let bad = |cause: &str| Error::BadFile(cause.into());
    let text = unpaste(text);
    let body = text.strip_prefix(&unpaste(TITLE));
    let body = body.ok_or_else(|| bad("it is not a backup that this version can read"))?;
    let bytes = BASE64_STANDARD.decode(body).unwrap_or_default();
    let whole = bytes.split_last_chunk::<32>().filter(|(body, sum)| blake3::hash(body) == **sum);
    whole
        .and_then(|(body, _)| postcard::from_bytes(body).ok())
        .ok_or_else(|| bad("the backup is damaged or cut short"))
}
