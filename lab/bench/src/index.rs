//! What the index's tables take to build and to store, and what a wallet downloads to search them.

use std::time::Instant;

use anyhow::{Context, Result, ensure};
use bitcoin::hashes::Hash;
use kestrel_chain::{BlockHash, BlockId};
use kestrel_index::{BlockTable, Fingerprint, Index, Link, Lookup, Name, Node, Piece, Range};
use kestrel_index::{OFFERED_BLOCKS, Root, SIZES, Sketch};
use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};
use serde::Serialize;

/// Blocks that a wallet has missed, at one a minute.
const ABSENCES: [(&str, u32); 5] = [
    ("nap", 10),
    ("night", 514),
    ("weekend", 3_600),
    ("three weeks", 28_800),
    ("two years", 1_000_000),
];
/// Each table is searched by so many wallets, and each absence ends at so many tips.
const WALLETS: u32 = 5;
const TIPS: u32 = 500;
/// What a root's peaks take for each of them.
const PEAK_BYTES: f64 = 64.0;

#[derive(Clone, Copy, Serialize)]
pub struct IndexShape {
    pub seed: u64,
    /// The largest table is of the first size that is no smaller.
    pub blocks: u32,
    /// In each block. One script in ten is a busy key's.
    pub scripts: u32,
    pub spends: u32,
    /// The wallet's.
    pub keys: u32,
    pub coins: u32,
}

#[derive(Serialize)]
pub struct IndexReport {
    pub shape: IndexShape,
    pub tables: Vec<TableCost>,
    /// The mean for each absence that needs no larger table than was built.
    pub absences: Vec<(&'static str, SearchCost)>,
}

#[derive(Clone, Default, Serialize)]
pub struct TableCost {
    pub blocks: u32,
    pub stored_bytes_per_block: f64,
    pub build_ms_per_block: f64,
    pub search: SearchCost,
}

#[derive(Clone, Copy, Default, Serialize)]
pub struct SearchCost {
    /// Whole objects, which any relay serves.
    pub relayed_bytes: f64,
    pub opening_bytes: f64,
    pub request_bytes: f64,
    pub provider_ms: f64,
    pub wallet_ms: f64,
}

impl SearchCost {
    fn add(&mut self, other: Self, times: f64) {
        self.relayed_bytes += times * other.relayed_bytes;
        self.opening_bytes += times * other.opening_bytes;
        self.request_bytes += times * other.request_bytes;
        self.provider_ms += times * other.provider_ms;
        self.wallet_ms += times * other.wallet_ms;
    }
}

struct Builder {
    shape: IndexShape,
    rng: SmallRng,
    /// Block 0 has this script and this spend.
    planted: [Fingerprint; 2],
    tables: Vec<TableCost>,
}

/// Builds one table of each size, and checks that every search of them finds a planted payment and spend.
pub fn index(shape: IndexShape) -> Result<IndexReport> {
    let top =
        SIZES.iter().position(|&size| size >= shape.blocks).context("no table is that large")?;
    let tables = Vec::from_iter(
        SIZES[..=top].iter().map(|&blocks| TableCost { blocks, ..TableCost::default() }),
    );
    let mut rng = SmallRng::seed_from_u64(shape.seed);
    let planted = [false, true].map(|is_spend| fingerprint(rng.random(), is_spend));
    let mut builder = Builder { shape, rng, planted, tables };
    builder.build(Range::around(0, top).expect("it is a level"))?;
    let Builder { tables, mut rng, .. } = builder;
    let absences = ABSENCES
        .into_iter()
        .filter_map(|(name, blocks)| Some((name, absence(&tables, blocks, &mut rng)?)));
    Ok(IndexReport { shape, absences: absences.collect(), tables })
}

fn fingerprint(hash: u64, is_spend: bool) -> Fingerprint {
    (u64::from(is_spend) << 40 | hash >> 24).try_into().expect("it has 41 bits")
}

fn block(height: u32) -> BlockId {
    BlockId { height, hash: BlockHash::hash(&height.to_le_bytes()) }
}

fn timed<T>(ms: &mut f64, work: impl FnOnce() -> T) -> T {
    let started = Instant::now();
    let result = work();
    *ms += started.elapsed().as_secs_f64() * 1e3;
    result
}

impl Builder {
    fn build(&mut self, range: Range) -> Result<Piece> {
        let children: Vec<_> =
            range.children().map(|child| self.build(child)).collect::<Result<_>>()?;
        let (mut ms, mut bytes) = (0.0, Vec::new());
        let piece = if range.is_block() {
            let (height, entries) = (range.first(), self.entries(range.first()));
            let table = timed(&mut ms, || BlockTable::new(block(height), entries));
            Piece::of_table(
                &table.context("no block holds that much")?,
                block(height.wrapping_sub(1)).hash,
            )
        } else {
            Piece::open(timed(&mut ms, || Piece::merge(&children, &mut bytes))?, bytes.into())?
        };
        let all_blocks = f64::from(self.tables[self.tables.len() - 1].blocks);
        self.tables[range.level()].stored_bytes_per_block +=
            piece.bytes().len() as f64 / all_blocks;
        self.tables[range.level()].build_ms_per_block += ms / all_blocks;
        for _ in (0..WALLETS).filter(|_| range.first() == 0) {
            let cost = self.search(&piece)?;
            self.tables[range.level()].search.add(cost, 1.0 / f64::from(WALLETS));
        }
        Ok(piece)
    }

    fn entries(&mut self, height: u32) -> Vec<(Fingerprint, u16)> {
        let mut all = Vec::from_iter(self.planted.into_iter().filter(|_| height == 0));
        for number in 0..self.shape.scripts + self.shape.spends {
            let is_spend = number >= self.shape.scripts;
            // The nth busiest of a million keys is paid about an nth as often as the busiest.
            let busy =
                (!is_spend && number % 10 == 0).then(|| 1e6f64.powf(self.rng.random()) as u64);
            let hash =
                busy.map_or(self.rng.random(), |rank| SmallRng::seed_from_u64(!rank).random());
            all.push(fingerprint(hash, is_spend));
        }
        all.sort_unstable();
        all.chunk_by(|a, b| a == b).map(|run| (run[0], run.len() as u16)).collect()
    }

    fn search(&mut self, piece: &Piece) -> Result<SearchCost> {
        let IndexShape { keys, coins, .. } = self.shape;
        let drawn = (2..keys + coins).map(|number| fingerprint(self.rng.random(), number > keys));
        let (mut wanted, mut index) = (Vec::from_iter(drawn.chain(self.planted)), Index::default());
        index.insert(piece.clone());
        let (link, mut cost, mut hits) = (piece.link(), SearchCost::default(), Vec::new());
        let mut fetch = |name: Name| {
            let bytes = index.object(&name)?.context("an object is missing")?;
            cost.relayed_bytes += bytes.len() as f64;
            anyhow::Ok(bytes)
        };
        let bytes = fetch(link.name())?;
        if link.range.is_block() {
            let read = || BlockTable::decode(link, &bytes).map(|table| table.hits(&wanted));
            hits = timed(&mut cost.wallet_ms, read).context("a false table")?;
        } else {
            let table = node(link, &bytes)?.table;
            if let Some(bytes) = table.whole().map(&mut fetch).transpose()? {
                let read = || Sketch::decode(table, &bytes).map(|sketch| sketch.matches(&wanted));
                wanted = timed(&mut cost.wallet_ms, read).context("a false sketch")?;
            }
            let mut lookup = Lookup::new(table, &wanted);
            while let Some(request) = lookup.request() {
                let opening = timed(&mut cost.provider_ms, || index.opening(&request))?
                    .context("no opening")?;
                hits.extend(
                    timed(&mut cost.wallet_ms, || lookup.accept(&opening))
                        .context("a false opening")?,
                );
                cost.request_bytes += postcard::to_stdvec(&request)?.len() as f64;
                cost.opening_bytes += opening.len() as f64;
            }
        }
        let is_found =
            |planted| hits.iter().any(|hit| (hit.height, hit.fingerprint) == (0, planted));
        ensure!(self.planted.into_iter().all(is_found), "a search missed what was planted");
        Ok(cost)
    }
}

fn node(link: Link, bytes: &[u8]) -> Result<Node> {
    Node::decode(link, bytes).context("a false node")
}

/// The mean cost of the last `blocks`, over many tips. None if that needs a table that was not built.
fn absence(tables: &[TableCost], blocks: u32, rng: &mut SmallRng) -> Option<SearchCost> {
    let mut mean = SearchCost::default();
    for tip in (0..TIPS).map(|_| rng.random_range(1_000_000..2_000_000)) {
        let (first, from) = ((tip - 1_000_000) / SIZES[5] * SIZES[5], tip + 1 - blocks);
        let root = Root { first, block: block(tip), hash: [0; 32] };
        // A wallet that is under two eras behind names only the keys that a sketch matches.
        let is_split = |range: Range| {
            let children = range.children().filter(|child| child.last() >= from).count();
            (!range.has_sketch() && blocks <= OFFERED_BLOCKS)
                || (range.has_sketch() && children <= [2, 5][range.level() - 1])
        };
        mean.relayed_bytes += PEAK_BYTES * root.ranges().len() as f64 / f64::from(TIPS);
        for range in root.cover(from..=tip, is_split) {
            mean.add(tables.get(range.level())?.search, 1.0 / f64::from(TIPS));
        }
    }
    Some(mean)
}
