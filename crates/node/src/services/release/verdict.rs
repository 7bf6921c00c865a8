//! What a replay from the genesis has shown of each release that a data folder has had.

use std::io;

use kestrel_store::{Disk, Pin, Quarantine, Release, replace_file};

use crate::Error;

pub const PREFIX: &str = "audit-";
/// Holds the pin that the replay gave, and on a second line the BLAKE3 hash of the first. Releases up to 7457b59 wrote only the first.
pub const SUFFIX: &str = ".verdict";

pub enum Verdict {
    True,
    False { found: Pin },
    Damaged,
}

impl Verdict {
    pub fn read(disk: &dyn Disk, pin: Pin) -> Result<Option<Verdict>, Error> {
        let name = file_name(pin);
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
        let without_steps = || {
            let open = |name: String| Release::open(disk, &name, Some(pin)).ok();
            let names = [pin.file_name(), Quarantine::file_name(pin, &pin.file_name())];
            names.into_iter().find_map(open).map(|it| it.pin_with_steps(0))
        };
        Ok(Some(match found {
            Some(found) if found == pin || Some(found) == without_steps() => Verdict::True,
            Some(found) => Verdict::False { found },
            None => Verdict::Damaged,
        }))
    }

    pub fn save(disk: &dyn Disk, pin: Pin, found: Pin) -> io::Result<()> {
        replace_file(disk, &file_name(pin), encode(found).as_bytes())
    }
}

pub fn refuse_if_false(disk: &dyn Disk, pin: Pin) -> Result<(), Error> {
    match Verdict::read(disk, pin)? {
        Some(Verdict::False { found }) => Err(Error::FalseRelease { pin, found }),
        _ => Ok(()),
    }
}

fn file_name(pin: Pin) -> String {
    format!("{PREFIX}{pin}{SUFFIX}")
}

fn encode(found: Pin) -> String {
    format!("{found}\n{}\n", blake3::hash(found.to_string().as_bytes()))
}
