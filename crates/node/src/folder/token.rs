//! The secret that the wallet's routes ask for. It lasts until its file is removed or replaced.

use std::path::Path;
use std::sync::{Arc, Mutex};
use std::{fs, io};

use kestrel_os::beacon::{self, Beacon};
use kestrel_os::file::{Readers, create_new};
use kestrel_store::{Folder, replace_file};

use super::{STAND_IN_FILE, TOKEN_FILE, report, write_line};
use crate::Error;

const TOKEN_BYTES: usize = 32;
/// The hashes of the scoped tokens, with what each may do.
const GRANTS_FILE: &str = "api.token.scoped";

#[derive(Clone)]
pub(crate) struct TokenFile {
    folder: Folder,
    /// A token that the disk has refused, and the beacon that tells it to the owner's commands.
    unsaved: Arc<Mutex<Option<(String, Beacon)>>>,
}

impl TokenFile {
    pub(super) fn new(folder: Folder) -> Self {
        Self { folder, unsaved: Arc::default() }
    }

    pub fn token(&self) -> Result<String, Error> {
        self.settle(saved_token(self.folder.path())).or_else(|error| {
            report(TOKEN_FILE, error);
            new_token()
        })
    }

    /// The same for a node that is running. None if it must keep the token that it has, since the disk fails.
    pub fn renewed(&self) -> Option<String> {
        let saved = match fs::read(self.folder.path().join(TOKEN_FILE)) {
            Err(error) if error.kind() == io::ErrorKind::NotFound => None,
            bytes => parse_token(&bytes.ok()?),
        };
        self.settle(saved).ok()
    }

    pub fn read_grants(&self) -> Option<Vec<u8>> {
        fs::read(self.folder.path().join(GRANTS_FILE)).ok()
    }

    pub fn save_grants(&self, text: &[u8]) -> io::Result<()> {
        replace_file(&self.folder, GRANTS_FILE, text)
    }

    /// Gives a token that [`read_token`] finds: the saved one, or else the unsaved one, or else a new one.
    fn settle(&self, saved: Option<String>) -> io::Result<String> {
        let mut unsaved = self.unsaved.lock().expect("nothing panics under this lock");
        let (token, beacon) = match (saved, unsaved.take()) {
            (Some(token), _) => return Ok(token),
            (None, Some((token, beacon))) => (token, Some(beacon)),
            (None, None) => (new_token().map_err(io::Error::other)?, None),
        };
        if let Err(error) = write_line(&self.folder, TOKEN_FILE, &token) {
            let beacon = beacon.or_else(|| self.light(&token, &error)).ok_or(error)?;
            *unsaved = Some((token.clone(), beacon));
        }
        Ok(token)
    }

    fn light(&self, token: &str, error: &io::Error) -> Option<Beacon> {
        let folder = self.folder.path();
        let _may_exist = create_new(&folder.join(STAND_IN_FILE), Readers::Owner).map(drop);
        let beacon = beacon::light(folder, STAND_IN_FILE, Readers::Owner, token.into()).ok()?;
        tracing::warn!(%error, "cannot save {TOKEN_FILE}; commands still work, and the first one saves it once there is room");
        Some(beacon)
    }
}

/// The token of the folder's node, even if the disk has refused it.
pub fn read_token(folder: &Path) -> Option<String> {
    let told = || parse_token(beacon::ask(folder, STAND_IN_FILE, Readers::Owner)?.as_bytes());
    // The node may save the token and drop the beacon between the first two looks.
    saved_token(folder).or_else(told).or_else(|| saved_token(folder))
}

pub fn saved_token(folder: &Path) -> Option<String> {
    parse_token(&fs::read(folder.join(TOKEN_FILE)).ok()?)
}

fn parse_token(bytes: &[u8]) -> Option<String> {
    let token = str::from_utf8(bytes).ok()?.trim();
    hex::decode_to_slice(token, &mut [0; TOKEN_BYTES]).is_ok().then(|| token.to_owned())
}

fn new_token() -> Result<String, Error> {
    crate::platform::random::<TOKEN_BYTES>().map(hex::encode)
}
