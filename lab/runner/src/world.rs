//! A world made ready for runs: its history, network file, release snapshot and data folders.
//!
//! The build under test makes the files, since their formats are its own. They are kept by the
//! hash of that build and of the recipe, so only the first run pays for them.

use std::collections::BTreeSet;
use std::fs::{self, File};
use std::path::{Path, PathBuf};
use std::time::SystemTime;

use anyhow::{Context, Result, anyhow};
use kestrel_basechain::script;
use kestrel_protocol::PROOFS_BY_DEFAULT;
use kestrel_scenario::{NodeSpec, Start, Timeline};
use kestrel_traffic::History;
use serde::{Deserialize, Serialize};

use crate::folders::clone_tree;
use crate::process::Process;

pub const NETWORK_FILE: &str = "network.toml";
pub const RELEASE_FILE: &str = "release.snapshot";
/// Written last, so a folder that has it is whole.
pub const FACTS_FILE: &str = "facts.json";

/// When every cached history ends, in Unix seconds. A run shifts its clocks to match.
pub const CACHED_END_TIME: u32 = 1_790_000_000;
/// Worlds kept in the cache. A run holds links to its own, so eviction never harms it.
const CACHED_WORLDS: usize = 4;

/// The cache's folder of run proofs.
const PROOFS_FOLDER: &str = "proofs";
/// A longer absence takes hours of proving, which nobody should meet unasked.
const USUALLY_PROVEN_BLOCKS: u32 = 600;

/// What `kestrel lab prepare` reads.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Recipe {
    pub history: History,
    pub release_age: u32,
    /// A data folder is kept for each of these distances from the tip.
    pub ages: BTreeSet<u32>,
    /// `None` if the world has no run proofs.
    #[serde(default)]
    pub proofs: Option<Proofs>,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Proofs {
    /// The spans with any of the newest so many blocks are proven.
    pub blocks: u32,
    /// Where proofs are kept.
    pub folder: PathBuf,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Facts {
    /// Token addresses worth asking about, busiest first.
    pub watched: Vec<String>,
    /// The token's genesis transaction, and its block's height.
    pub issue: bitcoin::Txid,
    pub issue_height: u32,
}

pub struct Prepared {
    folder: PathBuf,
    pub history: History,
    pub facts: Facts,
    pub has_proofs: bool,
}

pub const RELEASE_TEMPLATE: &str = "installed";

pub fn template_name(age: u32) -> String {
    format!("age-{age}")
}

fn age(start: Start) -> Option<u32> {
    match start {
        Start::Following => Some(0),
        Start::Away { blocks } => Some(blocks),
        Start::Release | Start::Empty => None,
    }
}

impl Recipe {
    /// Unless `proofs` says otherwise, a home world has them if the product does and there are few to make.
    pub fn new(timeline: &Timeline, end_time: u32, proofs: Option<bool>, cache: &Path) -> Self {
        let world = &timeline.world;
        let starts = timeline.nodes.iter().map(|node| node.start);
        let ages: BTreeSet<_> = starts.filter_map(age).chain([0]).collect();
        let history = script::history(timeline, end_time);
        let lacks = |node: &NodeSpec| match node.start {
            Start::Release => world.snapshot_age_blocks,
            start => age(start).unwrap_or(history.height()),
        };
        let blocks = timeline.nodes.iter().map(lacks).max().unwrap_or(0);
        let is_usual =
            PROOFS_BY_DEFAULT && timeline.homes.is_some() && blocks <= USUALLY_PROVEN_BLOCKS;
        let proofs = proofs
            .unwrap_or(is_usual)
            .then(|| Proofs { blocks, folder: cache.join(PROOFS_FOLDER) });
        Self { history, release_age: world.snapshot_age_blocks, ages, proofs }
    }

    /// The folder in `cache` that holds this world as `binary` makes it, made now if need be.
    pub async fn ensure(&self, binary: &Path, cache: &Path) -> Result<PathBuf> {
        let mut key = blake3::Hasher::new();
        let build = File::open(binary).and_then(|file| key.update_reader(file).map(drop));
        build.with_context(|| format!("cannot read {}", binary.display()))?;
        let folder = cache.join(&key.update(&serde_json::to_vec(self)?).finalize().to_hex()[..24]);
        let no_cache = || format!("cannot write to {}", cache.display());
        if !folder.join(FACTS_FILE).exists() {
            fs::create_dir_all(cache).with_context(no_cache)?;
            evict(cache);
            if let Some(Proofs { blocks, folder }) = &self.proofs {
                let folder = folder.display();
                eprintln!(
                    "Proving {blocks} blocks. That takes a core some minutes for each 30 that are not in {folder}."
                );
            }
            let draft = tempfile::Builder::new().prefix("draft").tempdir_in(cache)?;
            let log = draft.path().join("prepare.log");
            let mut maker = Process::spawn(binary, ["lab", "prepare"], &log)?;
            maker.send(&(self, draft.path())).await?;
            if maker.receive::<Facts>().await.is_none() {
                return Err(anyhow!("cannot prepare the world: {}", maker.cause_of_death().await));
            }
            // Another run may have made the same world meanwhile.
            if fs::rename(draft.path(), &folder).is_err() && !folder.join(FACTS_FILE).exists() {
                return Err(anyhow!(no_cache()));
            }
        }
        let _ = File::open(&folder).and_then(|folder| folder.set_modified(SystemTime::now()));
        Ok(folder)
    }
}

/// Makes room for one more world by dropping those that were used longest ago.
fn evict(cache: &Path) {
    let entries = fs::read_dir(cache).into_iter().flatten().flatten().map(|entry| entry.path());
    let is_world =
        |path: &PathBuf| path.join(FACTS_FILE).exists() && path.join(NETWORK_FILE).exists();
    let mut worlds: Vec<_> = entries.filter(is_world).collect();
    worlds.sort_by_cached_key(|path| path.metadata().and_then(|m| m.modified()).ok());
    for stale in worlds.iter().rev().skip(CACHED_WORLDS - 1) {
        let _ = fs::remove_dir_all(stale);
    }
}

impl Prepared {
    /// Brings a world onto the run's own file system, where it can be linked.
    pub fn install(recipe: Recipe, cached: &Path, folder: PathBuf) -> Result<Self> {
        if !folder.exists() {
            clone_tree(cached, &folder).context("cannot copy the world")?;
        }
        let facts = serde_json::from_slice(&fs::read(folder.join(FACTS_FILE))?)?;
        Ok(Self { folder, history: recipe.history, facts, has_proofs: recipe.proofs.is_some() })
    }

    pub fn release_snapshot(&self) -> PathBuf {
        self.folder.join(RELEASE_FILE)
    }

    /// A data folder that holds only the release. Hosts that start from a template link to its copy.
    pub fn release_template(&self) -> PathBuf {
        self.folder.join(RELEASE_TEMPLATE)
    }

    /// The network file, with a roster that no run uses.
    pub fn network_file(&self) -> PathBuf {
        self.folder.join(NETWORK_FILE)
    }

    pub fn template(&self, start: Start) -> Option<PathBuf> {
        age(start).map(|age| self.folder.join(template_name(age)))
    }
}
