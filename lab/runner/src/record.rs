//! One machine's record of a run, as a file.
//!
//! It is a gzip stream of postcard entries that is flushed as the run goes, so a machine that
//! loses power leaves all but its last moment. Figures that many nodes show are stored once.

use std::collections::HashMap;
use std::fs::File;
use std::io::{Read, Write};
use std::ops::Range;
use std::path::Path;
use std::sync::{Arc, Mutex, MutexGuard, PoisonError};

use anyhow::{Context, Result, ensure};
use flate2::Compression;
use flate2::read::GzDecoder;
use flate2::write::GzEncoder;
use kestrel_scenario::{Figures, Hash, Host, Millis, Observation, Reply, Seen, Size, State};
use serde::{Deserialize, Serialize};

const MAGIC: &[u8] = b"kestrel record 1\n";
pub const EXTENSION: &str = "record";

/// What all machines of one run have in common.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct RunId {
    pub scenario: String,
    /// Of the timeline.
    pub digest: [u8; 32],
    pub seed: u64,
    pub nodes: u32,
    pub size: Size,
    pub machines: u32,
    /// Time zero in Unix seconds, if it was agreed beforehand.
    pub start_at: Option<u64>,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Head {
    pub run: RunId,
    pub machine: u32,
    pub nodes: Range<u32>,
    pub providers: Vec<u32>,
    /// Set if this is not the machine's first record.
    pub rejoined: Option<Rejoin>,
}

impl Head {
    pub fn hosts(&self) -> impl Iterator<Item = Host> {
        self.providers.iter().copied().map(Host::Provider).chain(self.nodes.clone().map(Host::Node))
    }
}

/// A machine's return after it lost power.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Rejoin {
    pub at: Millis,
    /// The hosts that it started again.
    pub hosts: Vec<Host>,
}

/// The reference validator's answers at one block.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Answers {
    pub block: Hash,
    pub ledger_hash: Option<[u8; 32]>,
    pub balances: Vec<(String, u64)>,
}

#[derive(Clone, Debug, PartialEq)]
pub struct Record {
    pub head: Head,
    pub observations: Vec<Observation>,
    pub answers: Vec<Answers>,
    /// Readings of the bytes that a provider's process has sent: when, which provider, how many.
    pub provider_sent: Vec<(Millis, u32, u64)>,
    /// The last moment at which the machine is known to have run.
    pub alive_until: Millis,
    /// Whether it played to the end of the run.
    pub complete: bool,
}

#[derive(Serialize, Deserialize)]
enum Entry {
    /// Takes the next index.
    Figures(Arc<Figures>),
    Reply {
        since_last: i64,
        took: u64,
        node: u32,
        state: State,
        confirmed: bool,
        figures: Option<u32>,
    },
    Other(Observation),
    Answers(Answers),
    ProviderSent((Millis, u32, u64)),
    Alive(Millis),
    End,
}

/// Keeps a record in memory and on disk.
#[derive(Clone)]
pub struct Recorder(Arc<Mutex<Writer>>);

struct Writer {
    record: Record,
    file: GzEncoder<File>,
    /// Entries that are not in the file yet.
    pending: Vec<u8>,
    /// By their encoding.
    figures: HashMap<Vec<u8>, (u32, Arc<Figures>)>,
    last_reply: Millis,
}

impl Recorder {
    pub fn create(path: &Path, head: Head) -> Result<Self> {
        let file =
            File::create(path).with_context(|| format!("cannot write {}", path.display()))?;
        let began = head.rejoined.as_ref().map_or(0, |rejoin| rejoin.at);
        let recorder = Self(Arc::new(Mutex::new(Writer {
            pending: [MAGIC, &encode(&head)].concat(),
            record: Record::new(head),
            file: GzEncoder::new(file, Compression::default()),
            figures: HashMap::new(),
            last_reply: 0,
        })));
        // From here on, a power cut leaves a record that can be read.
        recorder.flush(began)?;
        Ok(recorder)
    }

    pub fn observe(&self, at: Millis, mut seen: Seen) {
        let mut writer = self.writer();
        let entry = match &mut seen {
            Seen::Reply { node, reply } => Entry::Reply {
                since_last: at as i64 - std::mem::replace(&mut writer.last_reply, at) as i64,
                took: at - reply.sent,
                node: *node,
                state: reply.state,
                confirmed: reply.confirmed,
                figures: reply.figures.as_mut().map(|figures| writer.intern(figures)),
            },
            other => Entry::Other(Observation { at, seen: other.clone() }),
        };
        writer.push(&entry);
        writer.record.observations.push(Observation { at, seen });
    }

    pub fn answer(&self, answers: Answers) {
        let mut writer = self.writer();
        writer.push(&Entry::Answers(answers.clone()));
        writer.record.answers.push(answers);
    }

    pub fn provider_sent(&self, at: Millis, provider: u32, bytes: u64) {
        let mut writer = self.writer();
        writer.push(&Entry::ProviderSent((at, provider, bytes)));
        writer.record.provider_sent.push((at, provider, bytes));
    }

    /// Writes out all that was seen up to `now`.
    pub fn flush(&self, now: Millis) -> Result<()> {
        let writer = &mut *self.writer();
        writer.record.alive_until = now;
        writer.push(&Entry::Alive(now));
        let pending = std::mem::take(&mut writer.pending);
        let written = writer.file.write_all(&pending).and_then(|()| writer.file.flush());
        written.context("cannot write the record")
    }

    pub fn finish(&self, now: Millis) -> Result<()> {
        self.writer().push(&Entry::End);
        self.flush(now)?;
        let mut writer = self.writer();
        writer.record.complete = true;
        writer.file.try_finish().context("cannot write the record")
    }

    /// Looks at the record so far.
    pub fn with<T>(&self, look: impl FnOnce(&Record) -> T) -> T {
        look(&self.writer().record)
    }

    fn writer(&self) -> MutexGuard<'_, Writer> {
        self.0.lock().unwrap_or_else(PoisonError::into_inner)
    }
}

impl Writer {
    fn push(&mut self, entry: &Entry) {
        self.pending.extend(encode(entry));
    }

    fn intern(&mut self, figures: &mut Arc<Figures>) -> u32 {
        let key = encode(figures);
        if let Some((index, shared)) = self.figures.get(&key) {
            *figures = shared.clone();
            return *index;
        }
        let index = self.figures.len() as u32;
        self.push(&Entry::Figures(figures.clone()));
        self.figures.insert(key, (index, figures.clone()));
        index
    }
}

fn encode(value: &impl Serialize) -> Vec<u8> {
    postcard::to_stdvec(value).expect("entries are plain data")
}

impl Record {
    pub fn new(head: Head) -> Self {
        Self {
            head,
            observations: Vec::new(),
            answers: Vec::new(),
            provider_sent: Vec::new(),
            alive_until: 0,
            complete: false,
        }
    }

    /// Reads a record as far as it was written. One that is damaged is refused.
    pub fn read(path: &Path) -> Result<Self> {
        Self::decode(path).with_context(|| format!("cannot read the record {}", path.display()))
    }

    fn decode(path: &Path) -> Result<Self> {
        let mut bytes = Vec::new();
        let cut_short = match GzDecoder::new(File::open(path)?).read_to_end(&mut bytes) {
            Err(error) if error.kind() == std::io::ErrorKind::UnexpectedEof => true,
            result => result.map(|_| false)?,
        };
        let rest = bytes.strip_prefix(MAGIC).context("it is no record of this version")?;
        let (head, mut rest) = postcard::take_from_bytes(rest)?;
        let mut record = Record::new(head);
        let mut table = Vec::new();
        let mut last_reply: Millis = 0;
        while let Ok((entry, after)) = postcard::take_from_bytes(rest) {
            rest = after;
            match entry {
                Entry::Figures(figures) => table.push(figures),
                Entry::Reply { since_last, took, node, state, confirmed, figures } => {
                    last_reply = last_reply.saturating_add_signed(since_last);
                    let figures = figures
                        .map(|index| table.get(index as usize).cloned().context("it is damaged"))
                        .transpose()?;
                    let sent = last_reply.saturating_sub(took);
                    let reply = Reply { sent, state, confirmed, figures };
                    let seen = Seen::Reply { node, reply };
                    record.observations.push(Observation { at: last_reply, seen });
                }
                Entry::Other(observation) => record.observations.push(observation),
                Entry::Answers(answers) => record.answers.push(answers),
                Entry::ProviderSent(reading) => record.provider_sent.push(reading),
                Entry::Alive(at) => record.alive_until = at,
                Entry::End => record.complete = !cut_short,
            }
        }
        ensure!(rest.is_empty() || cut_short, "it is damaged");
        Ok(record)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn recorder(path: &Path) -> Recorder {
        let run = RunId {
            scenario: "test".into(),
            digest: [1; 32],
            seed: 1,
            nodes: 200,
            size: Size::Small,
            machines: 1,
            start_at: None,
        };
        let head = Head { run, machine: 0, nodes: 0..200, providers: vec![0], rejoined: None };
        let recorder = Recorder::create(path, head).unwrap();
        for height in 0..30u32 {
            let block = Hash(blake3::hash(&height.to_le_bytes()).into());
            for turn in 0..200 {
                let at = Millis::from(height * 5000 + turn * 7 + turn * turn % 5);
                let balances = vec![("kst1busy".into(), 1_000_000 + u64::from(height))];
                let figures =
                    Some(Arc::new(Figures { block, height, balances, ledger_hash: None }));
                let reply = Reply { sent: at, state: State::Synced, confirmed: true, figures };
                recorder.observe(at, Seen::Reply { node: turn * (2 * height + 1) % 200, reply });
            }
            recorder.observe(Millis::from(height * 5000), Seen::Did { step: height as usize });
            recorder.flush(Millis::from(height * 5000 + 2000)).unwrap();
        }
        recorder
    }

    #[test]
    fn a_record_reads_back_whole_and_is_small() {
        let file = tempfile::NamedTempFile::new().unwrap();
        let recorder = recorder(file.path());
        recorder.finish(200_000).unwrap();
        assert_eq!(Record::read(file.path()).unwrap(), recorder.with(Record::clone));
        assert!(file.path().metadata().unwrap().len() < 30_000);
    }

    #[test]
    fn a_record_that_was_cut_off_keeps_what_was_flushed() {
        let file = tempfile::NamedTempFile::new().unwrap();
        let recorder = recorder(file.path());
        let read = Record::read(file.path()).unwrap();
        assert!(!read.complete);
        assert_eq!(read, recorder.with(Record::clone));
    }

    #[test]
    fn a_damaged_record_is_refused() {
        let file = tempfile::NamedTempFile::new().unwrap();
        recorder(file.path()).finish(200_000).unwrap();
        let mut bytes = std::fs::read(file.path()).unwrap();
        let checksum = bytes.len() - 6;
        bytes[checksum] ^= 1;
        std::fs::write(file.path(), bytes).unwrap();
        assert!(Record::read(file.path()).is_err());
    }
}
