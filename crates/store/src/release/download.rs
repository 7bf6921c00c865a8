//! Putting a release snapshot together from pieces that anyone may supply.

use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::Arc;

use bytes::Bytes;
use kestrel_chain::BlockId;
use serde::{Deserialize, Serialize};

use super::{Pin, Release};
use crate::disk::{Appender, Disk, discard, publish};
use crate::error::{During, Result};
use crate::files::DAMAGED_SUFFIX;
use crate::limits::{DOWNLOAD_PIECES, PAGE_BYTES, PIECE_BYTES};
use crate::table::{Contents, Footer, Table};

const PARTIAL_SUFFIX: &str = ".partial";
const EARLIER_SUFFIX: &str = ".earlier";

/// A part of a release snapshot. The pin proves the footer, the footer proves the sums, and the
/// sums prove the body, so they are fetched in that order.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Piece {
    Footer,
    Sums(u32),
    Body(u32),
}

impl Piece {
    /// Where the piece is in a file of `file_bytes`. `None` if there is no such piece.
    fn place(self, footer: &Footer, file_bytes: usize) -> Option<Range<usize>> {
        let (region, index) = match self {
            Piece::Footer => return Some(footer.sums().end..file_bytes),
            Piece::Sums(index) => (footer.sums(), index),
            Piece::Body(index) => (footer.body(), index),
        };
        let start = (index as usize).checked_mul(PIECE_BYTES)?.checked_add(region.start)?;
        (start < region.end).then(|| start..region.end.min(start + PIECE_BYTES))
    }
}

fn first_page(index: u32) -> usize {
    index as usize * (PIECE_BYTES / PAGE_BYTES)
}

impl Release {
    /// A piece for a peer, checked first so that damage here never looks like a lie there.
    pub fn piece(&self, piece: Piece) -> Result<Option<Bytes>> {
        piece_of(self.0.table(), piece)
    }
}

pub(super) fn piece_of(file: &Table, piece: Piece) -> Result<Option<Bytes>> {
    let pages = file.pages();
    let footer = pages.footer().expect("it is a file");
    let Some(place) = piece.place(footer, pages.raw().len()) else { return Ok(None) };
    let bytes = pages.raw().slice(place.clone());
    let sound = match piece {
        Piece::Footer => {
            Footer::decode(pages.name(), &bytes).is_ok_and(|(_, it, _)| Some(it) == pages.hash())
        }
        Piece::Sums(index) => footer.accepts_sums(first_page(index), &bytes),
        Piece::Body(_) => pages.read(place).is_ok(),
    };
    if sound { Ok(Some(bytes)) } else { Err(pages.report("a piece fails its checksum")) }
}

/// A release snapshot or an undo step on its way to the disk. It takes what it can from a damaged copy or an
/// interrupted download, and asks only for the rest.
///
/// Its methods read and write the disk, at times for seconds. After an error, start a new one.
pub struct Download {
    disk: Arc<dyn Disk>,
    pin: Pin,
    /// What the file will be called.
    name: String,
    /// Older files that may hold good pieces at their right places.
    donors: Vec<Bytes>,
    /// The footer, and the bytes that it came from.
    footer: Option<(Footer, Bytes)>,
    sums: Vec<u8>,
    /// Good pieces that wait for earlier ones, because files only grow at their end.
    early: BTreeMap<Piece, Bytes>,
    /// The first piece that has not been stored. `None` once the snapshot is in place.
    next: Option<Piece>,
    file: Option<Box<dyn Appender>>,
    written_bytes: u64,
    _guard: Option<Box<dyn Send>>,
}

impl Download {
    /// Whether the disk holds a damaged copy or a part of one, which leaves less to fetch.
    pub fn is_begun(disk: &dyn Disk, pin: Pin) -> bool {
        disk.list().unwrap_or_default().iter().any(|file| file.name.starts_with(&pin.file_name()))
    }

    pub fn start(disk: Arc<dyn Disk>, pin: Pin) -> Result<Download> {
        Download::named(disk, pin, pin.file_name(), None)
    }

    /// `donor` may hold good pieces at their right places.
    pub(super) fn named(
        disk: Arc<dyn Disk>,
        pin: Pin,
        file_name: String,
        donor: Option<Bytes>,
    ) -> Result<Download> {
        let name = |suffix| format!("{file_name}{suffix}");
        let map = |suffix| disk.map(&name(suffix)).unwrap_or_default();
        if map(PARTIAL_SUFFIX).len() > map(EARLIER_SUFFIX).len() {
            disk.rename(&name(PARTIAL_SUFFIX), &name(EARLIER_SUFFIX))
                .during("rename", &name(PARTIAL_SUFFIX))?;
        }
        let donors = vec![map(EARLIER_SUFFIX), map(DAMAGED_SUFFIX), donor.unwrap_or_default()];
        let file =
            Some(disk.create(&name(PARTIAL_SUFFIX)).during("create", &name(PARTIAL_SUFFIX))?);
        let (sums, early, next) = (Vec::new(), BTreeMap::new(), Some(Piece::Footer));
        Ok(Download {
            disk,
            pin,
            name: file_name,
            donors,
            footer: None,
            sums,
            early,
            next,
            file,
            written_bytes: 0,
            _guard: None,
        })
    }

    /// Two downloads of one file would rename each other's drafts. This keeps the `guard` of a lock
    /// against that for as long as the download lives, on whichever thread.
    pub fn holding(self, guard: impl Send + 'static) -> Download {
        Download { _guard: Some(Box::new(guard)), ..self }
    }

    /// Stores what has arrived, and returns the pieces to ask for now, most urgent first.
    /// None means that the snapshot is in place, for the next [`crate::Store::open`].
    pub fn advance(&mut self) -> Result<Vec<Piece>> {
        while let Some(next) = self.next {
            let mut wanted = Vec::new();
            for piece in self.window() {
                if !self.early.contains_key(&piece) && !self.borrow(piece) {
                    wanted.push(piece);
                }
            }
            match self.early.remove(&next) {
                Some(bytes) => self.store(next, bytes)?,
                None => return Ok(wanted),
            }
        }
        Ok(Vec::new())
    }

    /// Takes a peer's answer. False proves it wrong. One that is no longer wanted is ignored.
    #[must_use]
    pub fn accept(&mut self, piece: Piece, bytes: Bytes) -> bool {
        if !self.window().contains(&piece) {
            return true;
        }
        let good = match (piece, &self.footer) {
            (Piece::Footer, _) => Footer::decode("", &bytes)
                .is_ok_and(|(_, hash, start)| Pin(hash) == self.pin && start == 0),
            (_, None) => false,
            (_, Some(_)) if self.place(piece).is_none_or(|place| place.len() != bytes.len()) => {
                false
            }
            (Piece::Sums(index), Some((footer, _))) => {
                footer.accepts_sums(first_page(index), &bytes)
            }
            (Piece::Body(index), Some((footer, _))) => {
                footer.accepts(&self.sums, first_page(index), &bytes)
            }
        };
        if good {
            self.early.insert(piece, bytes);
        }
        good
    }

    /// The snapshot's block, once the footer has come.
    pub fn block(&self) -> Option<BlockId> {
        Some(Contents::decode("", &self.footer.as_ref()?.0).ok()?.span.to.id)
    }

    pub fn pin(&self) -> Pin {
        self.pin
    }

    /// The length of a piece. The footer's is a guess until it has come.
    pub fn expected_bytes(&self, piece: Piece) -> usize {
        self.place(piece).map_or(PAGE_BYTES, |place| place.len())
    }

    pub fn written_bytes(&self) -> u64 {
        self.written_bytes
    }

    /// About how much has yet to be stored. It is 0 until the footer has come.
    pub fn missing_bytes(&self) -> u64 {
        let length = self.footer.as_ref().map_or(0, |(footer, _)| footer.body().end);
        (length as u64).saturating_sub(self.written_bytes)
    }

    fn place(&self, piece: Piece) -> Option<Range<usize>> {
        let (footer, bytes) = self.footer.as_ref()?;
        piece.place(footer, footer.sums().end + bytes.len())
    }

    /// The next pieces that can be checked with what is known already.
    fn window(&self) -> Vec<Piece> {
        let run = |kind: fn(u32) -> Piece, first: u32| {
            (first..first.saturating_add(DOWNLOAD_PIECES))
                .map(kind)
                .take_while(|&piece| self.place(piece).is_some())
                .collect()
        };
        match self.next {
            None => Vec::new(),
            Some(Piece::Footer) => vec![Piece::Footer],
            Some(Piece::Sums(first)) => run(Piece::Sums, first),
            Some(Piece::Body(first)) => run(Piece::Body, first),
        }
    }

    /// Looks for a good copy of the piece in the older files.
    fn borrow(&mut self, piece: Piece) -> bool {
        self.donors.clone().into_iter().any(|donor| {
            let place = match piece {
                Piece::Footer => {
                    Footer::decode("", &donor).ok().map(|(.., start)| start..donor.len())
                }
                _ => self.place(piece).filter(|place| place.end <= donor.len()),
            };
            place.is_some_and(|place| self.accept(piece, donor.slice(place)))
        })
    }

    fn store(&mut self, piece: Piece, bytes: Bytes) -> Result<()> {
        let successors = match piece {
            Piece::Footer => {
                self.footer = Some((Footer::decode(&self.name, &bytes)?.0, bytes));
                vec![Piece::Sums(0)]
            }
            Piece::Sums(index) => {
                self.sums.extend(bytes);
                vec![Piece::Sums(index + 1), Piece::Body(0)]
            }
            Piece::Body(index) => {
                self.write(&bytes)?;
                vec![Piece::Body(index + 1)]
            }
        };
        self.next = successors.into_iter().find(|&next| self.place(next).is_some());
        if self.next.is_none() { self.finish() } else { Ok(()) }
    }

    fn write(&mut self, bytes: &[u8]) -> Result<()> {
        self.written_bytes += bytes.len() as u64;
        self.file
            .as_mut()
            .expect("open until the last piece")
            .append(bytes)
            .during("write", &self.name)
    }

    fn finish(&mut self) -> Result<()> {
        let mut end = std::mem::take(&mut self.sums);
        end.extend(self.footer.iter().flat_map(|(_, bytes)| bytes.iter()));
        self.write(&end)?;
        let (name, file) =
            (self.name.clone(), self.file.take().expect("open until the last piece"));
        publish(&*self.disk, file, &format!("{name}{PARTIAL_SUFFIX}"), &name)
            .during("save", &name)?;
        self.donors.clear();
        for suffix in [EARLIER_SUFFIX, DAMAGED_SUFFIX] {
            discard(&*self.disk, &format!("{name}{suffix}"));
        }
        Ok(())
    }
}
