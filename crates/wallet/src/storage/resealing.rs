//! Changing the passphrase. The seed is in the first write, so the whole file is written anew.

use crate::base::{Error, Result};
use crate::keys::Vault;
use crate::storage::{Record, decode_write, encode_write};

/// The writes with another vault of the same seed.
pub fn resealed(writes: &[impl AsRef<[u8]>], vault: Vault) -> Result<Vec<Vec<u8>>> {
    let (first, rest) = writes.split_first().ok_or(Error::NoWallet)?;
    let mut records = decode_write(first.as_ref())?;
    let Some(Record::Born(birth)) = records.first_mut() else { return Err(Error::WatchOnly) };
    birth.vault = vault;
    let rest = rest.iter().map(|write| write.as_ref().to_vec());
    Ok([encode_write(&records)]
        .into_iter()
        .chain(rest)
        .chain([encode_write(&[Record::Resealed])])
        .collect())
}

/// A record as it is under every passphrase.
pub(crate) fn without_seed(record: Record) -> Record {
    let Record::Born(birth) = record else { return record };
    Record::Watched { network: birth.network, public: birth.public.into() }
}

/// Whether two first writes differ in nothing but their passphrases.
pub fn is_same_birth(one: &[u8], other: &[u8]) -> bool {
    let bare = |write| {
        let records =
            decode_write(write).ok().filter(|it| matches!(it.first(), Some(Record::Born(_))))?;
        Some(encode_write(&Vec::from_iter(records.into_iter().map(without_seed))))
    };
    bare(one).is_some_and(|one| Some(one) == bare(other))
}
