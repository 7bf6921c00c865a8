//! What the two processes say to each other.

use std::io::{Read, Write};
use std::path::PathBuf;

use bytes::Bytes;
use kestrel_chain::{Checkpoint, Header, Params};
use kestrel_ledger::{Genesis, LedgerHash, Owner, Tokens};
use kestrel_store::{Folder, Options};
use kestrel_worker::Worker;
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};

/// The first thing through the pipe.
#[derive(Serialize, Deserialize)]
pub struct Setup {
    pub folder: PathBuf,
    pub params: Params,
    pub genesis: Genesis,
    pub genesis_point: Checkpoint,
    pub watched: Vec<Owner>,
    pub last_height: u32,
    pub following: bool,
}

impl Setup {
    pub fn open(&self) -> anyhow::Result<Worker> {
        let options = Options::new(self.params.clone(), self.genesis.clone(), self.genesis_point);
        crate::jobs::open(Folder::open(&self.folder)?, options)
    }
}

/// One block, and the reference's results after it.
#[derive(Serialize, Deserialize)]
pub struct Frame {
    pub header: Header,
    pub wire: Bytes,
    pub transfers: usize,
    pub ledger_hash: LedgerHash,
    /// One for each watched owner.
    pub balances: Vec<Tokens>,
}

pub fn send(pipe: &mut impl Write, value: &impl Serialize) -> anyhow::Result<()> {
    let bytes = postcard::to_stdvec(value)?;
    pipe.write_all(&u32::try_from(bytes.len())?.to_le_bytes())?;
    Ok(pipe.write_all(&bytes)?)
}

pub fn receive<T: DeserializeOwned>(pipe: &mut impl Read) -> anyhow::Result<T> {
    let mut length = [0; 4];
    pipe.read_exact(&mut length)?;
    let mut bytes = vec![0; u32::from_le_bytes(length) as usize];
    pipe.read_exact(&mut bytes)?;
    Ok(postcard::from_bytes(&bytes)?)
}
