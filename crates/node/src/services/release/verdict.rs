//! What a replay from the genesis has shown of each release that a data folder has had.

use std::collections::BTreeSet;
use std::io;

use kestrel_store::{Disk, Pin, RELEASE_PREFIX, Release, discard_ledger, replace_file};

use crate::Error;

const PREFIX: &str = "audit-";
/// Holds the pin that the replay gave, and on a second line the BLAKE3 hash of the first. Releases up to 7457b59 wrote only the first.
const VERDICT_SUFFIX: &str = ".verdict";
pub const MATCHED: &str = ".matched-";

/// An empty file, whose name says something of a release.
#[derive(Clone, Copy)]
pub enum Note {
    /// The ledger no longer descends from that false release.
    Cleared,
    /// The folder held that release when the network file pinned none.
    Unpinned,
}

impl Note {
    pub fn exists(self, disk: &dyn Disk, pin: Pin) -> bool {
        disk.map(&file_name(pin, &self.suffix())).is_ok()
    }

    /// A note that is lost costs only the same check at the next start.
    pub fn save(self, disk: &dyn Disk, pin: Pin) {
        let name = file_name(pin, &self.suffix());
        if !self.exists(disk, pin)
            && let Err(error) = disk.create(&name)
        {
            tracing::warn!(%error, name, "cannot note a check of the release snapshot");
        }
    }

    fn suffix(self) -> String {
        match self {
            Note::Cleared => ".cleared".into(),
            Note::Unpinned => ".unpinned".into(),
        }
    }
}

/// The origins of the ledgers that had a release's entries at some block. Its own pin is the first.
pub fn matching(disk: &dyn Disk, pin: Pin) -> Vec<Pin> {
    let (files, prefix) = (disk.list().unwrap_or_default(), file_name(pin, MATCHED));
    let others = files.iter().filter_map(|file| Some(Pin::in_name(&file.name, &prefix)?.0));
    std::iter::once(pin).chain(others).collect()
}

/// The releases that the folder has any note of.
pub fn audited(disk: &dyn Disk) -> Result<BTreeSet<Pin>, Error> {
    let files = disk
        .list()
        .map_err(|cause| Error::service(format!("cannot list the data folder: {cause}")))?;
    Ok(files.iter().filter_map(|file| Some(Pin::in_name(&file.name, PREFIX)?.0)).collect())
}

pub fn is_reproduced(disk: &dyn Disk, pin: Pin) -> bool {
    matches!(Verdict::read(disk, pin), Ok(Some(Verdict::True)))
}

pub enum Verdict {
    True,
    False { found: Pin },
    Damaged,
}

impl Verdict {
    pub fn read(disk: &dyn Disk, pin: Pin) -> Result<Option<Verdict>, Error> {
        let name = file_name(pin, VERDICT_SUFFIX);
        let bytes = match disk.map(&name) {
            Err(error) if error.kind() == io::ErrorKind::NotFound => return Ok(None),
            Err(error) if error.kind() == io::ErrorKind::InvalidData => {
                return Ok(Some(Verdict::Damaged));
            }
            bytes => {
                bytes.map_err(|cause| Error::service(format!("cannot read {name}: {cause}")))?
            }
        };
        let found = str::from_utf8(&bytes).ok().and_then(|text| {
            let found = text.lines().next()?.parse().ok()?;
            (text == encode(found) || text == format!("{found}\n")).then_some(found)
        });
        // Release 5b2e521 knew no undo steps, so its replay gave a true release's pin without them.
        let without_steps =
            || Release::open(disk, &pin.file_name(), Some(pin)).ok().map(|it| it.pin_with_steps(0));
        Ok(Some(match found {
            Some(found) if found == pin || Some(found) == without_steps() => Verdict::True,
            Some(found) => Verdict::False { found },
            None => Verdict::Damaged,
        }))
    }

    pub fn save(disk: &dyn Disk, pin: Pin, found: Pin) -> io::Result<()> {
        replace_file(disk, &file_name(pin, VERDICT_SUFFIX), encode(found).as_bytes())
    }
}

pub fn refuse_if_false(disk: &dyn Disk, pin: Pin) -> Result<(), Error> {
    match Verdict::read(disk, pin)? {
        Some(Verdict::False { found }) => Err(Error::FalseRelease { pin, found }),
        _ => Ok(()),
    }
}

/// Fails if a replay in this folder has shown the entries of a ledger with this origin to be false.
pub fn refuse_false_origin(disk: &dyn Disk, origin: Pin) -> Result<(), Error> {
    // Tables that name no origin may descend from any release that the folder has not left.
    let may_descend = |pin| origin == Pin::UNKNOWN && !Note::Cleared.exists(disk, pin);
    audited(disk)?
        .into_iter()
        .filter(|pin| matching(disk, *pin).contains(&origin) || may_descend(*pin))
        .try_for_each(|pin| refuse_if_false(disk, pin))
}

/// Discards the ledger once for each release, other than `pinned`, that was audited and is not known to be true.
pub fn leave_false_releases(disk: &dyn Disk, pinned: Option<Pin>) -> Result<(), Error> {
    let failed = |cause| Error::service(format!("cannot leave a false release: {cause}"));
    let files = disk.list().map_err(failed)?;
    // Opening the ledger removes these files, and they may be the only sign of where it came from.
    let held = files.iter().filter_map(|file| Pin::in_name(&file.name, RELEASE_PREFIX));
    held.filter(|_| pinned.is_none()).for_each(|(pin, _)| Note::Unpinned.save(disk, pin));
    let notes = || files.iter().filter_map(|file| Pin::in_name(&file.name, PREFIX));
    for (pin, _) in notes().filter(|&(pin, suffix)| suffix == VERDICT_SUFFIX && Some(pin) != pinned)
    {
        if !notes().any(|note| note == (pin, &Note::Cleared.suffix()))
            && !matches!(Verdict::read(disk, pin)?, Some(Verdict::True))
        {
            tracing::warn!(%pin, "discarding the ledger, which may descend from a false release");
            discard_ledger(disk, pinned)?;
            disk.create(&file_name(pin, &Note::Cleared.suffix())).map_err(failed)?;
        }
    }
    Ok(())
}

pub fn file_name(pin: Pin, suffix: &str) -> String {
    format!("{PREFIX}{pin}{suffix}")
}

fn encode(found: Pin) -> String {
    format!("{found}\n{}\n", blake3::hash(found.to_string().as_bytes()))
}
