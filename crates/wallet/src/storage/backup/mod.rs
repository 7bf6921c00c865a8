//! A wallet's writes as one file. It is sealed whole if the wallet has a passphrase.

mod sealed;

pub(crate) use self::sealed::*;
use crate::base::{Error, Network, Result};
pub use crate::keys::is_one;
use crate::keys::{Form, Signer, Vault, pieces, read_backup, strings_in};
use crate::storage::{Birth, Record, decode_write};

/// The text for the wallet's owner, in pieces, so that a large backup need not be in memory.
/// It takes no private key. `entropy` must be fresh randomness.
pub fn export<'a>(
    writes: Vec<impl AsRef<[u8]> + Send + 'a>,
    entropy: [u8; 32],
) -> Result<Box<dyn Iterator<Item = String> + Send + 'a>> {
    Ok(match birth_in(writes.first().ok_or(Error::NoWallet)?.as_ref()) {
        Ok(birth) if birth.vault.is_encrypted() => {
            let (count, strings) = sealed::seal(birth, writes, entropy);
            Box::new(pieces(Form::Sealed, count, strings))
        }
        Ok(_) | Err(Error::WatchOnly) => {
            Box::new(pieces(Form::Plain, writes.len(), writes.into_iter()))
        }
        Err(error) => return Err(error),
    })
}

/// The writes in any backup, and the private keys if it has a seed. It is as slow as [`Vault::open`].
pub fn open(
    text: &str,
    network: &Network,
    passphrase: &str,
) -> Result<(Vec<Vec<u8>>, Option<Signer>)> {
    let (form, bytes) = read_backup(text)?;
    let strings = strings_in(&bytes)?;
    let (first, rest) = strings.split_first().ok_or(Error::NoWallet)?;
    let unlock = |made_for: [u8; 32], vault: &Vault| match made_for == network.id {
        true => Ok(Signer::new(&vault.open(passphrase)?, network.coin_type)),
        false => Err(Error::BadFile("it belongs to another network".into())),
    };
    if form == Form::Sealed {
        let lid = Lid::decode(first)?;
        let signer = unlock(lid.network, &lid.vault)?;
        return Ok((lid.unseal(&signer, rest)?, Some(signer)));
    }
    let signer = match birth_in(first) {
        Err(Error::WatchOnly) => None,
        birth => Some(birth.and_then(|birth| unlock(birth.network, &birth.vault))?),
    };
    Ok((strings.into_iter().map(<[u8]>::to_vec).collect(), signer))
}

/// The seed that a backup holds.
pub fn vault(text: &str) -> Result<Vault> {
    let (form, bytes) = read_backup(text)?;
    let first = *strings_in(&bytes)?.first().ok_or(Error::NoWallet)?;
    match form {
        Form::Plain => vault_in(first),
        Form::Sealed => Ok(Lid::decode(first)?.vault),
    }
}

/// The seed in a wallet's first write.
pub fn vault_in(write: &[u8]) -> Result<Vault> {
    Ok(birth_in(write)?.vault)
}

fn birth_in(write: &[u8]) -> Result<Birth> {
    match decode_write(write)?.into_iter().next() {
        Some(Record::Born(birth)) => Ok(*birth),
        Some(Record::Watched { .. }) => Err(Error::WatchOnly),
        _ => Err(Error::BadFile("it has no keys".into())),
    }
}

/// The plain form, which hides no more than the wallet's journal does.
pub fn encode(writes: &[Vec<u8>]) -> String {
    pieces(Form::Plain, writes.len(), writes.iter()).collect()
}

/// Reads the plain form only.
pub fn decode(text: &str) -> Result<Vec<Vec<u8>>> {
    match read_backup(text)? {
        (Form::Plain, bytes) => Ok(strings_in(&bytes)?.into_iter().map(<[u8]>::to_vec).collect()),
        (Form::Sealed, _) => Err(Error::WrongPassphrase),
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{Origin, Seed, Wallet};

    const LABEL: &[u8] = b"Customer 4711";

    fn network(id: u8) -> Network {
        Network::new([id; 32], "bcrt", 0x4b, 1).unwrap()
    }

    fn writes(passphrase: &str) -> Vec<Vec<u8>> {
        let seed = Seed::from_entropy([1; 16]);
        let vault = Vault::seal(&seed, passphrase, 8, [2; 24]).unwrap();
        let mut wallet = Wallet::create(network(7), vault, Signer::new(&seed, 1), Origin::Restored);
        let mut writes = vec![LABEL.to_vec()];
        let keep = |write: &[u8]| {
            writes.insert(0, write.to_vec());
            Ok::<_, ()>(())
        };
        wallet.save(keep).map(|()| writes).unwrap()
    }

    #[test]
    fn without_its_passphrase_a_backup_shows_neither_history_nor_keys() {
        let writes = writes("secret");
        let backup = String::from_iter(export(writes.clone(), [3; 32]).unwrap());
        let (_, bytes) = read_backup(&backup).unwrap();
        let key = postcard::to_stdvec(&birth_in(&writes[0]).unwrap().public[0]).unwrap();
        for hidden in [LABEL, &key] {
            let has = |bytes: &[u8]| bytes.windows(hidden.len()).any(|it| it == hidden);
            assert!(has(&writes.concat()) && !has(&bytes));
        }
        assert!(vault(&backup).unwrap().open("secret").is_ok());
        assert_eq!(open(&backup, &network(7), "other").err(), Some(Error::WrongPassphrase));
        let elsewhere = open(&backup, &network(8), "secret").err().unwrap();
        assert!(elsewhere.to_string().contains("another network"));
        assert_eq!(open(&backup.replace('\n', "\r\n"), &network(7), "secret").unwrap().0, writes);
    }

    #[test]
    fn a_plain_backup_of_a_wallet_with_a_passphrase_still_needs_that() {
        let (writes, network) = (writes("secret"), network(7));
        assert_eq!(open(&encode(&writes), &network, "").err(), Some(Error::WrongPassphrase));
        assert_eq!(open(&encode(&writes), &network, "secret").unwrap().0, writes);
    }

    #[test]
    fn a_wallet_with_no_passphrase_writes_the_plain_form() {
        assert_eq!(String::from_iter(export(writes(""), [3; 32]).unwrap()), encode(&writes("")));
    }
}
