//! A wallet's writes as text, which survives mail, editors and other systems' line ends.

use bitcoin::base64::prelude::{BASE64_STANDARD, Engine};
use kestrel_ledger::{trim_paste, unpaste};

use crate::record::{self, Record};
use crate::{Error, Seed, Vault};

const TITLE: &str = "Kestrel wallet backup, version 1.";
const LINE_BYTES: usize = 57;
/// How many characters are decoded at a time. It is a multiple of four.
const BATCH_CHARS: usize = 1 << 16;
/// No longer text is tried as a seed's words.
const WORDS_BYTES: usize = 4_096;

pub fn encode(writes: &[Vec<u8>]) -> String {
    pieces(writes.iter()).collect()
}

/// The same text, a write at a time, so that a large backup need not be in memory. Its bytes are the
/// Postcard of the writes, and then their hash.
pub fn pieces(
    writes: impl ExactSizeIterator<Item = impl AsRef<[u8]>>,
) -> impl Iterator<Item = String> {
    let length = |count: usize| postcard::to_stdvec(&count).expect("a number always encodes");
    let mut bytes = length(writes.len());
    let mut sum = blake3::Hasher::new();
    sum.update(&bytes);
    let body = writes.map(Some).chain([None]).map(move |write| {
        let ready = if let Some(write) = write {
            for part in [&length(write.as_ref().len()), write.as_ref()] {
                sum.update(part);
                bytes.extend_from_slice(part);
            }
            bytes.len() - bytes.len() % LINE_BYTES
        } else {
            bytes.extend(sum.finalize().as_bytes());
            bytes.len()
        };
        let lines = bytes[..ready].chunks(LINE_BYTES);
        let text = lines.map(|line| BASE64_STANDARD.encode(line) + "\n").collect();
        bytes.drain(..ready);
        text
    });
    std::iter::once(format!("{TITLE}\n")).chain(body)
}

/// The lines of a pasted text, without their blanks.
fn lines(text: &str) -> impl Iterator<Item = String> {
    trim_paste(text).lines().map(unpaste)
}

/// Takes lines until they are as long as the title, without its blanks.
fn head(lines: &mut impl Iterator<Item = String>) -> String {
    let (mut head, title) = (String::new(), unpaste(TITLE));
    while head.len() < title.len()
        && let Some(line) = lines.next()
    {
        head += &line;
    }
    head
}

/// Whether `text` means to be a backup, whole or not.
pub fn is_one(text: &str) -> bool {
    head(&mut lines(text)).starts_with("Kestrelwalletbackup")
}

/// The seed that a backup holds.
pub fn vault(text: &str) -> Result<Vault, Error> {
    vault_in(writes_in(&bytes_of(text)?)?.first().ok_or(Error::NoWallet)?)
}

/// The seed in a wallet's first write.
pub fn vault_in(write: &[u8]) -> Result<Vault, Error> {
    match record::decode(write)?.into_iter().next() {
        Some(Record::Born(birth)) => Ok(birth.vault),
        Some(Record::Watched { .. }) => Err(Error::WatchOnly),
        _ => Err(Error::BadFile("it has no keys".into())),
    }
}

pub fn decode(text: &str) -> Result<Vec<Vec<u8>>, Error> {
    Ok(writes_in(&bytes_of(text)?)?.into_iter().map(<[u8]>::to_vec).collect())
}

fn bytes_of(text: &str) -> Result<Vec<u8>, Error> {
    let mut lines = lines(text);
    let mut undecoded = head(&mut lines)
        .strip_prefix(&unpaste(TITLE))
        .ok_or_else(|| not_a_backup(text))?
        .as_bytes()
        .to_vec();
    let mut bytes = Vec::new();
    for line in lines {
        undecoded.extend_from_slice(line.as_bytes());
        let ready = undecoded.len() - undecoded.len() % BATCH_CHARS;
        BASE64_STANDARD.decode_vec(undecoded.drain(..ready), &mut bytes).map_err(|_| damaged())?;
    }
    BASE64_STANDARD.decode_vec(undecoded, &mut bytes).map_err(|_| damaged())?;
    Ok(bytes)
}

fn writes_in(bytes: &[u8]) -> Result<Vec<&[u8]>, Error> {
    let whole = bytes.split_last_chunk::<32>().filter(|(body, sum)| blake3::hash(body) == **sum);
    whole.and_then(|(body, _)| postcard::from_bytes(body).ok()).ok_or_else(damaged)
}

fn not_a_backup(text: &str) -> Error {
    Error::BadFile(match text.len() <= WORDS_BYTES && Seed::from_words(text, "any").is_ok() {
        true => "it holds a seed's words; choose \"From seed words\" on the page, or give them to the API as `words`",
        false => "it is not a backup that this version can read",
    }.into())
}

fn damaged() -> Error {
    Error::BadFile("the backup is damaged or cut short".into())
}
