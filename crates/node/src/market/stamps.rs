//! A provider's service that keeps makers' [`Stamps`], in a file that outlasts a restart.

use std::io;
use std::sync::Arc;

use kestrel_market::limits::KEPT_STAMPS;
use kestrel_market::message::{decode, encode};
use kestrel_market::{KeptStamp, Stamps};
use kestrel_store::{Appender, Disk, map_with_retries};
use kestrel_wallet::Stamp;

use crate::limits::STAMP_CALLS;
use crate::{Call, Handle, blocking, fair};

const FILE: &str = "makers.stamps";
/// Records have one size, so that damage to one loses no other. Each ends in a checksum.
const RECORD_BYTES: usize = 128;
const CHECKED_BYTES: usize = RECORD_BYTES - 8;

/// Answers each call once its stamp is on disk. Calls that wait together share one write.
pub(super) async fn run(
    handle: Handle,
    disk: Arc<dyn Disk>,
    mut calls: fair::Receiver<(Call, Stamp)>,
) {
    let mut file = None;
    while let Some(first) = calls.recv().await {
        let more = std::iter::from_fn(|| calls.try_recv()).take(STAMP_CALLS);
        let batch: Vec<_> = [first].into_iter().chain(more).collect();
        let (disk, time) = (disk.clone(), handle.unix_time().as_secs());
        file = blocking(move || {
            let mut file = file.unwrap_or_else(|| StampFile::open(disk));
            let exchange = |(call, stamp): (Call, _)| {
                Some((file.stamps.exchange(call.origin, stamp, time)?, call))
            };
            let (kept, calls): (Vec<_>, Vec<_>) = batch.into_iter().filter_map(exchange).unzip();
            // A full disk must not pause every quote, and the next write repeats what this one lost.
            file.save(&kept).unwrap_or_else(|error| report(&error));
            calls
                .into_iter()
                .zip(kept)
                .for_each(|(it, kept)| it.answer(encode(&kept.stamp).into()));
            Some(file)
        })
        .await;
    }
}

fn report(error: &io::Error) {
    tracing::warn!(file = FILE, %error, "cannot keep the revisions of makers' quotes on disk");
}

struct StampFile {
    disk: Arc<dyn Disk>,
    stamps: Stamps,
    /// The file's end, and the records added since it was written whole. None until this run has
    /// written it, and after a failure.
    end: Option<(Box<dyn Appender>, usize)>,
}

impl StampFile {
    fn open(disk: Arc<dyn Disk>) -> Self {
        // The other providers have the same stamps, and the first write replaces a file that is lost.
        let bytes = map_with_retries(&*disk, FILE).unwrap_or_else(|error| {
            if error.kind() != io::ErrorKind::NotFound {
                report(&error);
            }
            Default::default()
        });
        let records = bytes.chunks_exact(RECORD_BYTES).map(|it| it.split_at(CHECKED_BYTES));
        let saved = records.filter(|(body, sum)| checksum(body) == **sum);
        let stamps = Stamps::new(saved.filter_map(|(body, _)| decode(body)));
        Self { disk, stamps, end: None }
    }

    fn save(&mut self, new: &[KeptStamp]) -> io::Result<()> {
        self.end = Some(match self.end.take().filter(|(_, added)| *added < KEPT_STAMPS) {
            Some((mut file, added)) => {
                write(&mut *file, new.iter())?;
                (file, added + new.len())
            }
            None => {
                let draft = format!("{FILE}.draft");
                let mut file = self.disk.create(&draft)?;
                write(&mut *file, self.stamps.all())?;
                self.disk.rename(&draft, FILE)?;
                self.disk.sync_names()?;
                (file, 0)
            }
        });
        Ok(())
    }
}

fn write<'a>(file: &mut dyn Appender, all: impl Iterator<Item = &'a KeptStamp>) -> io::Result<()> {
    let record = |kept| {
        let mut record = encode(kept);
        record.resize(CHECKED_BYTES, 0);
        record.extend(checksum(&record));
        record
    };
    file.append(&all.flat_map(record).collect::<Vec<_>>())?;
    file.sync()
}

fn checksum(body: &[u8]) -> [u8; 8] {
    *blake3::hash(body).as_bytes().first_chunk().expect("32 bytes")
}

#[cfg(test)]
mod tests {
    use kestrel_store::{MemoryDisk, replace_file};

    use super::*;

    #[test]
    fn a_file_that_cannot_be_opened_is_replaced_by_the_first_write() {
        const EACCES: i32 = 13;
        let disk = MemoryDisk::new();
        replace_file(&disk, FILE, b"another user's").unwrap();
        disk.fail_calls(0..u64::MAX, EACCES);
        let mut file = StampFile::open(Arc::new(disk.clone()));
        disk.fail_calls(0..0, EACCES);
        file.save(&[]).unwrap();
        assert!(disk.map(FILE).unwrap().is_empty());
    }
}
