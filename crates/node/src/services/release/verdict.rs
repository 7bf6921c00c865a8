//! What a replay from the genesis has shown of each release that a data folder has had.

use std::io;

use kestrel_store::{Disk, Pin, Release, discard_ledger, replace_file};

use crate::Error;

const PREFIX: &str = "audit-";
/// Holds the pin that the replay gave, and on a second line the BLAKE3 hash of the first. Releases up to 7457b59 wrote only the first.
const VERDICT_SUFFIX: &str = ".verdict";
/// An empty file, which says that the ledger no longer descends from that release.
const CLEARED_SUFFIX: &str = ".cleared";
/// An empty file, which says that most providers had the node's entries while that release was pinned,
/// or that the ledger has started anew from that release after it was reproduced.
const VOUCHED_SUFFIX: &str = ".vouched";
/// An empty file, which says that the release was reproduced while providers disputed the node's entries.
const DISPUTED_SUFFIX: &str = ".disputed";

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

/// Discards the ledger once for each release, other than `pinned`, that was audited and is not known to be true.
pub fn leave_false_releases(disk: &dyn Disk, pinned: Option<Pin>) -> Result<(), Error> {
    let failed = |cause| Error::service(format!("cannot leave a false release: {cause}"));
    let files = disk.list().map_err(failed)?;
    let notes = || files.iter().filter_map(|file| Pin::in_name(&file.name, PREFIX));
    for (pin, _) in notes().filter(|&(pin, suffix)| suffix == VERDICT_SUFFIX && Some(pin) != pinned)
    {
        if !notes().any(|note| note == (pin, CLEARED_SUFFIX))
            && !matches!(Verdict::read(disk, pin)?, Some(Verdict::True))
        {
            tracing::warn!(%pin, "discarding the ledger, which may descend from a false release");
            discard_ledger(disk, pinned)?;
            disk.create(&file_name(pin, CLEARED_SUFFIX)).map_err(failed)?;
        }
    }
    Ok(())
}

/// Discards a disputed ledger once, in favour of the reproduced release. The store must be closed.
pub fn leave_disputed_ledger(disk: &dyn Disk, pin: Pin) -> Result<(), Error> {
    if disk.map(&file_name(pin, DISPUTED_SUFFIX)).is_ok() && !is_vouched(disk, pin) {
        tracing::warn!(%pin, "discarding the disputed ledger, to start from the reproduced release");
        discard_ledger(disk, Some(pin))?;
        note_vouched(disk, pin)
            .map_err(|cause| Error::service(format!("cannot leave a disputed ledger: {cause}")))?;
    }
    Ok(())
}

pub fn note_disputed(disk: &dyn Disk, pin: Pin) -> io::Result<()> {
    disk.create(&file_name(pin, DISPUTED_SUFFIX)).map(drop)
}

pub fn is_vouched(disk: &dyn Disk, pin: Pin) -> bool {
    disk.map(&file_name(pin, VOUCHED_SUFFIX)).is_ok()
}

pub fn note_vouched(disk: &dyn Disk, pin: Pin) -> io::Result<()> {
    disk.create(&file_name(pin, VOUCHED_SUFFIX)).map(drop)
}

fn file_name(pin: Pin, suffix: &str) -> String {
    format!("{PREFIX}{pin}{suffix}")
}

fn encode(found: Pin) -> String {
    format!("{found}\n{}\n", blake3::hash(found.to_string().as_bytes()))
}
