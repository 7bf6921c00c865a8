//! The Merkle tries over the index, which the provider commits to and opens for other providers.
//!
//! A trie names its last block, and counts only while the chain has that block. Any that is missing
//! or damaged is made again from the segments.

use std::collections::{BTreeMap, BTreeSet};
use std::io;
use std::ops::{Range, RangeInclusive};
use std::sync::{Arc, Mutex, MutexGuard};

use kestrel_chain::BlockId;
use kestrel_messages::commitment::{
    Commitment, Opening, Reply, STEP_BLOCKS, Source, Step, Trie, parts_at,
};
use kestrel_messages::lookup::Lookup;
use kestrel_node::{Setup, blocking};
use tokio::time::timeout;

use super::{Chain, Index, OlderIndex};
use crate::limits::{KEPT_TRIE_BLOCKS, PRUNING_CHECK, SAVED_TRIE_BLOCKS};

const SUFFIX: &str = ".trie";

pub struct Tries {
    index: Arc<Index>,
    older: Arc<OlderIndex>,
    /// By their first and last heights.
    held: Mutex<BTreeMap<(u32, u32), Arc<Trie>>>,
}

impl Tries {
    pub fn new(index: Arc<Index>, older: Arc<OlderIndex>) -> Self {
        Self { index, older, held: Mutex::default() }
    }

    /// The tries have a task of their own, since a large one takes seconds and lookups must not wait.
    pub fn attach(setup: &mut Setup, index: Arc<Index>, older: Arc<OlderIndex>) -> Arc<Self> {
        let (handle, mut changes) = (setup.handle(), index.changes());
        let tries = Arc::new(Self::new(index, older));
        let kept = tries.clone();
        setup.spawn(async move {
            loop {
                let _ = timeout(PRUNING_CHECK, changes.changed()).await;
                let (tries, view) = (kept.clone(), handle.view());
                if view.block() == view.target {
                    let ends = tries.wanted(&view.ledger);
                    drop(view);
                    blocking(move || tries.renew(ends)).await;
                }
            }
        });
        tries
    }

    fn held(&self) -> MutexGuard<'_, BTreeMap<(u32, u32), Arc<Trie>>> {
        self.held.lock().expect("nothing panics under this lock")
    }

    fn get(&self, heights: RangeInclusive<u32>) -> Option<Arc<Trie>> {
        self.held().get(&heights.into_inner()).cloned()
    }

    fn older_heights(&self) -> Range<u32> {
        self.older.index.heights.clone()
    }

    fn is_older(&self, height: u32) -> bool {
        height < self.index.heights.start
    }

    fn index_for(&self, height: u32) -> &Arc<Index> {
        if self.is_older(height) { &self.older.index } else { &self.index }
    }

    /// A provider stands by a part only while it can show the blocks, one of which ends each bisection.
    fn vouched(&self, heights: RangeInclusive<u32>) -> Option<Arc<Trie>> {
        self.get(heights).filter(|trie| trie.part.first >= self.index_for(trie.part.first).floor())
    }

    pub fn commitment(&self, tip: u32) -> Option<Commitment> {
        Commitment::at(self.older_heights(), tip, |heights| self.vouched(heights))
    }

    pub fn step(&self, step: Step, chain: &impl Chain) -> Option<Reply> {
        step.answer(
            self.older_heights(),
            |heights| self.vouched(heights),
            |it| self.source(it, chain),
        )
    }

    pub fn open(
        &self,
        commitment: Commitment,
        lookup: &Lookup,
        chain: &impl Chain,
    ) -> Option<Opening> {
        let genesis = self.index.heights.start;
        commitment.open(
            genesis,
            lookup,
            |heights| self.get(heights),
            |heights| self.source(heights, chain),
        )
    }

    /// None unless the index has all of these blocks.
    fn source(
        &self,
        heights: RangeInclusive<u32>,
        chain: &impl Chain,
    ) -> Option<Box<dyn Source + Send>> {
        let (first, last) = heights.clone().into_inner();
        let index = self.index_for(first).clone();
        let segments = match self.is_older(first) {
            true => index.covering(first, last, &&*self.older),
            false => index.covering(first, last, chain),
        };
        (segments.last()?.span.last.height >= last).then_some(Box::new(move |range| {
            let (ranges, mut hits) = ([range], Vec::new());
            let read = segments.iter().try_for_each(|it| it.look_up(&ranges, &heights, &mut hits));
            read.map_err(|damaged| index.condemn(damaged)).ok().map(|()| hits)
        }))
    }

    /// The parts of the present commitment, of the next, and of the last, which a slower provider still signs.
    /// Those of earlier ones are only kept, and never made.
    pub(super) fn wanted(&self, chain: &impl Chain) -> Vec<Wanted> {
        let before = |blocks| chain.height().saturating_sub(blocks);
        let made = [chain.height(), chain.height() + 2, before(STEP_BLOCKS)].map(|it| (it, true));
        let kept = (2..=KEPT_TRIE_BLOCKS / STEP_BLOCKS).map(|it| (before(it * STEP_BLOCKS), false));
        let parts = made.into_iter().chain(kept).flat_map(|(tip, is_made)| {
            parts_at(self.older_heights(), tip).into_iter().map(move |it| (it, is_made))
        });
        let wanted = |(heights, is_made): (RangeInclusive<u32>, bool)| {
            let (first, older) = (*heights.start(), &*self.older);
            let holder: &dyn Chain = if self.is_older(first) { &older } else { chain };
            let last = holder.block_at(*heights.end())?;
            let source = is_made.then(|| self.source(heights, chain)).flatten();
            Some(Wanted { first, last, source })
        };
        let mut seen = BTreeSet::new();
        let parts = parts.filter(|(heights, _)| seen.insert(heights.clone().into_inner()));
        parts.filter_map(wanted).collect()
    }

    /// Loads or makes the wanted tries, and drops all others.
    pub(super) fn renew(&self, wanted: Vec<Wanted>) {
        let names = Vec::from_iter(wanted.iter().map(|it| file_name(it.first, it.last)));
        self.held().retain(|_, it| names.contains(&file_name(it.part.first, it.part.last)));
        for Wanted { first, last, source } in wanted {
            let Some(source) = source.filter(|_| self.get(first..=last.height).is_none()) else {
                continue;
            };
            let is_saved = last.height - first + 1 >= SAVED_TRIE_BLOCKS;
            let build = || {
                let trie = Trie::build(first, last, source)?;
                if is_saved && let Err(error) = self.save(&trie, &names) {
                    tracing::warn!(%error, "cannot save a trie of the index, so the next start makes it again");
                }
                Some(trie)
            };
            if let Some(trie) = is_saved.then(|| self.load(first, last)).flatten().or_else(build) {
                self.held().insert((first, last.height), Arc::new(trie));
            }
        }
    }

    fn load(&self, first: u32, last: BlockId) -> Option<Trie> {
        let bytes = kestrel_store::map_with_retries(&*self.index.disk, &file_name(first, last));
        Trie::from_bytes(first, last, &bytes.ok()?)
    }

    /// It also removes the files that are not `wanted`. A torn file fails its own root, so nothing is synced.
    fn save(&self, trie: &Trie, wanted: &[String]) -> io::Result<()> {
        let (disk, name) = (&self.index.disk, file_name(trie.part.first, trie.part.last));
        for file in disk.list()? {
            if file.name == name || file.name.ends_with(SUFFIX) && !wanted.contains(&file.name) {
                disk.remove(&file.name)?;
            }
        }
        disk.create(&name)?.append(&trie.to_bytes())
    }
}

pub(super) struct Wanted {
    first: u32,
    last: BlockId,
    source: Option<Box<dyn Source + Send>>,
}

fn file_name(first: u32, last: BlockId) -> String {
    format!("index-{first}-{}-{}{SUFFIX}", last.height, last.hash)
}
