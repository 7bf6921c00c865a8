//! Releases' numbers, and the maintainer's notice that a release is out.

use semver::{BuildMetadata, Version};
use serde::{Deserialize, Serialize};

use crate::{Network, Notice};

const MAX_TEXT_CHARS: usize = 300;
const MAX_VERSION_CHARS: usize = 40;

/// Its readers are the nodes that have not upgraded, so its fields and its rules can never change.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Announcement {
    /// A higher serial replaces a lower, whatever their versions, so that a mistake can be withdrawn.
    pub serial: u64,
    pub version: Version,
    /// For people: what the release brings, and where to get it.
    pub text: String,
}

#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum AnnouncementError {
    #[error("a notice's text has up to {MAX_TEXT_CHARS} characters, not {0}")]
    LongText(usize),
    #[error("a notice's text is one line of plain text, so it can't hold {}", .0.escape_unicode())]
    Control(char),
    #[error("a release's number has up to {MAX_VERSION_CHARS} characters")]
    LongVersion,
}

impl Notice for Announcement {
    const DOMAIN: &[u8] = b"kestrel announcement 1\0";
    const KIND: &str = "signed notice of a release";
    type Error = AnnouncementError;

    fn validate(&self) -> Result<(), AnnouncementError> {
        let length = self.text.chars().count();
        if length > MAX_TEXT_CHARS {
            return Err(AnnouncementError::LongText(length));
        }
        if let Some(control) = self.text.chars().find(|&c| is_control(c)) {
            return Err(AnnouncementError::Control(control));
        }
        if self.version.to_string().len() > MAX_VERSION_CHARS {
            return Err(AnnouncementError::LongVersion);
        }
        Ok(())
    }
}

/// Whether the character could command a terminal, start a line, or reorder the text round it.
fn is_control(c: char) -> bool {
    c.is_control() || matches!(c, '\u{2028}'..='\u{202e}' | '\u{2066}'..='\u{2069}')
}

pub fn program_version() -> Version {
    env!("CARGO_PKG_VERSION").parse().expect("Cargo has checked it")
}

impl Network {
    /// The number of the release that holds this file and that program, such as `0.5.0+1200`. It ends
    /// in the snapshot's height, so a new snapshot is a later release even with the same program.
    pub fn release_version(&self, program: Version) -> Version {
        let height = self.signed_release().map(|release| release.block.height.to_string());
        // A correction may pin a lower block than the release that it revokes. Words sort after numbers.
        let revoked = self.revoked.len();
        let correction = (revoked > 0).then(|| format!("correction.{revoked}"));
        let build = Vec::from_iter(correction.into_iter().chain(height)).join(".");
        Version {
            build: BuildMetadata::new(&build).expect("words and numbers are allowed"),
            ..program
        }
    }
}
