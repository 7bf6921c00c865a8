//! The secret that the wallet's routes ask for. It lasts until its file is removed or replaced.

use std::collections::BTreeSet;
use std::path::Path;
use std::sync::{Arc, Mutex};
use std::{fs, io};

use kestrel_os::beacon::{self, Beacon};
use kestrel_os::file::{Readers, create_new};
use kestrel_store::{Disk, Folder, replace_file};

use super::{STAND_IN_FILE, TOKEN_FILE, mark, report, write_line};
use crate::Error;

const TOKEN_BYTES: usize = 32;
/// The hashes of the scoped tokens, with what each may do.
const GRANTS_FILE: &str = "api.token.scoped";
/// Starts the name of an empty file, which ends in the hash of a token that has ended. It is kept for good:
/// a name needs no room, and stays when a copy that shows by nothing else is put over the folder.
const REVOKED: &str = "api.revoked-";
/// The same for the owner's token while it lasts, since that may be replaced while the node is stopped.
const CURRENT: &str = "api.current-";
const READ_TRIES: usize = 3;

#[derive(Clone)]
pub(crate) struct TokenFile {
    folder: Folder,
    /// A token that the disk has refused, and the beacon that tells it to the owner's commands.
    unsaved: Arc<Mutex<Option<(String, Beacon)>>>,
    /// The token came with a copy of the folder, and could not be replaced.
    is_of_copy: bool,
}

impl TokenFile {
    pub(super) fn new(folder: Folder) -> Self {
        Self { folder, unsaved: Arc::default(), is_of_copy: false }
    }

    /// A copy of the folder may be older than a revocation, and can't know of it. So its tokens all end.
    pub fn end_if_copied(&mut self) -> Result<(), Error> {
        // A file that fails to be examined looks like a copy.
        let look = || mark::shows_copy(&self.folder);
        let is_copy = (1..READ_TRIES).fold(look(), |last, _| match last {
            Ok(false) => last,
            _ => look(),
        });
        if is_copy.map_err(|cause| Error::Folder { path: self.folder.path().into(), cause })?
            || super::saved_token(self.folder.path()).is_some_and(|token| self.has_ended(&token))
        {
            match self.folder.remove(TOKEN_FILE).and_then(|()| self.folder.sync_names()) {
                Ok(()) => tracing::warn!(
                    "this data folder is a copy, so the node makes a new {TOKEN_FILE}, and all scoped tokens end"
                ),
                Err(error) if error.kind() == io::ErrorKind::NotFound => {}
                // The owner needs the token to get the seed off such a disk.
                Err(error) => {
                    tracing::error!(%error, "this data folder is a copy, but its {TOKEN_FILE} can't be replaced; no scoped token works");
                    self.is_of_copy = true;
                    return Ok(());
                }
            }
        }
        // The owner may have replaced the token while the node was stopped.
        let _ = mark::renew(&self.folder);
        Ok(())
    }

    /// Makes every earlier copy of the folder show as one, even if it is put over this.
    pub fn note_ending(&self) {
        if let Err(error) = mark::renew(&self.folder).and_then(|()| self.folder.sync_names()) {
            tracing::warn!(%error, "cannot note in the data folder that a token has ended");
        }
    }

    pub fn token(&self) -> Result<String, Error> {
        let unreadable = |cause| Error::Token { folder: self.folder.path().into(), cause };
        self.settle(self.saved().map_err(unreadable)?).or_else(|error| {
            report(TOKEN_FILE, error);
            new_token()
        })
    }

    /// The same for a node that is running. None if it must keep the token that it has, since the disk fails.
    pub fn renewed(&self) -> Option<String> {
        self.settle(self.saved().ok()?).ok()
    }

    fn saved(&self) -> io::Result<Option<String>> {
        let token = self.read(TOKEN_FILE)?.and_then(|bytes| parse_token(&bytes));
        Ok(token.filter(|token| self.is_of_copy || !self.has_ended(token)))
    }

    fn has_ended(&self, token: &str) -> bool {
        self.has(&format!("{REVOKED}{}", hash_of_token(token)))
    }

    fn has(&self, name: &str) -> bool {
        self.folder.path().join(name).exists()
    }

    /// Notes that the owner has this token, and that each earlier one has ended.
    fn note_current(&self, token: &str) -> io::Result<()> {
        let current = format!("{CURRENT}{}", hash_of_token(token));
        if self.has(&current) {
            return Ok(());
        }
        for file in self.folder.list()? {
            if let Some(hash) = file.name.strip_prefix(CURRENT) {
                self.folder.rename(&file.name, &format!("{REVOKED}{hash}"))?;
            }
        }
        self.folder.create(&current).and_then(|_| self.folder.sync_names())
    }

    /// None only if there is no such file.
    fn read(&self, name: &str) -> io::Result<Option<Vec<u8>>> {
        let read = || match fs::read(self.folder.path().join(name)) {
            Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(None),
            bytes => bytes.map(Some),
        };
        (1..READ_TRIES).fold(read(), |bytes, _| bytes.or_else(|_| read()))
    }

    pub fn read_grants(&self) -> io::Result<Option<Vec<u8>>> {
        if self.is_of_copy { Ok(None) } else { self.read(GRANTS_FILE) }
    }

    pub fn save_grants(&self, text: &[u8]) -> io::Result<()> {
        replace_file(&self.folder, GRANTS_FILE, text)
    }

    pub fn mark_as_revoked(&self, hash: &str) -> io::Result<()> {
        self.folder.create(&format!("{REVOKED}{hash}")).and_then(|_| self.folder.sync_names())
    }

    /// Ends all scoped tokens at the next start, on a disk that takes no new file.
    pub fn remove_grants(&self) -> io::Result<()> {
        match self.folder.remove(GRANTS_FILE) {
            Err(error) if error.kind() != io::ErrorKind::NotFound => Err(error),
            _ => self.folder.sync_names(),
        }
    }

    /// The hashes of the tokens that are marked as revoked.
    pub fn revoked(&self) -> io::Result<BTreeSet<String>> {
        let files = self.folder.list()?;
        Ok(files.iter().filter_map(|file| Some(file.name.strip_prefix(REVOKED)?.into())).collect())
    }

    fn settle(&self, saved: Option<String>) -> io::Result<String> {
        let token = self.find_or_make(saved)?;
        // A disk that refuses this is reported for its other files.
        let _ = self.note_current(&token);
        Ok(token)
    }

    /// Gives a token that [`read_token`] finds: the saved one, or else the unsaved one, or else a new one.
    fn find_or_make(&self, saved: Option<String>) -> io::Result<String> {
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
        // A power cut must not bring back a token that the owner has deleted.
        let _ = self.folder.sync_names();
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

pub(crate) fn hash_of_token(token: &str) -> String {
    blake3::hash(token.trim().as_bytes()).to_string()
}

fn parse_token(bytes: &[u8]) -> Option<String> {
    let token = str::from_utf8(bytes).ok()?.trim();
    hex::decode_to_slice(token, &mut [0; TOKEN_BYTES]).is_ok().then(|| token.to_owned())
}

fn new_token() -> Result<String, Error> {
    crate::platform::random::<TOKEN_BYTES>().map(hex::encode)
}
