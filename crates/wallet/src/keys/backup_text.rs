//! A list of byte strings as text, which survives mail, editors and other systems' line ends.

use bitcoin::base64::prelude::{BASE64_STANDARD, Engine};
use kestrel_ledger::{trim_paste, unpaste};

use crate::base::{Error, Result};
use crate::keys::Seed;

const LINE_BYTES: usize = 57;
/// How many characters are decoded at a time. It is a multiple of four.
const BATCH_CHARS: usize = 1 << 16;
/// No longer text is tried as a seed's words.
const WORDS_BYTES: usize = 4_096;

#[derive(Clone, Copy, PartialEq)]
pub(crate) enum Form {
    /// The byte strings are the wallet's writes.
    Plain,
    Sealed,
}

impl Form {
    /// All are equally long.
    fn title(self) -> &'static str {
        match self {
            Self::Plain => "Kestrel wallet backup, version 1.",
            Self::Sealed => "Kestrel wallet backup, version 2.",
        }
    }
}

/// What Postcard puts before a list or a byte string.
pub(crate) fn length(count: usize) -> Vec<u8> {
    postcard::to_stdvec(&count).expect("a number always encodes")
}

/// The text of `count` byte strings, one at a time. Its bytes are their Postcard, and then its hash.
pub(crate) fn pieces(
    form: Form,
    count: usize,
    strings: impl Iterator<Item = impl AsRef<[u8]>>,
) -> impl Iterator<Item = String> {
    let mut bytes = length(count);
    let mut sum = blake3::Hasher::new();
    sum.update(&bytes);
    let body = strings.map(Some).chain([None]).map(move |string| {
        let ready = if let Some(string) = string {
            for part in [&length(string.as_ref().len()), string.as_ref()] {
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
    std::iter::once(format!("{}\n", form.title())).chain(body)
}

/// The lines of a pasted text, without their blanks.
fn lines(text: &str) -> impl Iterator<Item = String> {
    trim_paste(text).lines().map(unpaste)
}

/// Takes lines until they are as long as the title, without its blanks.
fn head(lines: &mut impl Iterator<Item = String>) -> String {
    let (mut head, title) = (String::new(), unpaste(Form::Plain.title()));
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

pub(crate) fn read_backup(text: &str) -> Result<(Form, Vec<u8>)> {
    let mut lines = lines(text);
    let head = head(&mut lines);
    let (form, mut undecoded) = [Form::Plain, Form::Sealed]
        .into_iter()
        .find_map(|form| Some((form, Vec::from(head.strip_prefix(&unpaste(form.title()))?))))
        .ok_or_else(|| not_a_backup(text))?;
    let mut bytes = Vec::new();
    for line in lines {
        undecoded.extend_from_slice(line.as_bytes());
        let ready = undecoded.len() - undecoded.len() % BATCH_CHARS;
        BASE64_STANDARD.decode_vec(undecoded.drain(..ready), &mut bytes).map_err(|_| damaged())?;
    }
    BASE64_STANDARD.decode_vec(undecoded, &mut bytes).map_err(|_| damaged())?;
    Ok((form, bytes))
}

pub(crate) fn strings_in(bytes: &[u8]) -> Result<Vec<&[u8]>> {
    let whole = bytes.split_last_chunk::<32>().filter(|(body, sum)| blake3::hash(body) == **sum);
    whole.and_then(|(body, _)| postcard::from_bytes(body).ok()).ok_or_else(damaged)
}

fn not_a_backup(text: &str) -> Error {
    Error::BadFile(match text.len() <= WORDS_BYTES && Seed::from_words(text, "any").is_ok() {
        true => "it holds a seed's words; choose \"From seed words\" on the page, or give them to the API as `words`",
        false => "it is not a backup that this version can read",
    }.into())
}

pub(crate) fn damaged() -> Error {
    Error::BadFile("the backup is damaged or cut short".into())
}
