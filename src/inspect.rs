//! `kestrel inspect`: runs the node's own checks on base-chain data in a file.

use std::convert::Infallible;
use std::fs::File;
use std::io::Read;
use std::path::{Path, PathBuf};

use anyhow::{Context as _, Result, bail, ensure};
use bitcoin::consensus::deserialize;
use kestrel_chain::{BlockHash, Bundle, Checkpoint, Header, Params, Work, is_marked};
use serde::Serialize;

use crate::cli::{Context, parse};

/// Twelve million headers, and far above any block.
const MAX_FILE_BYTES: u64 = 1 << 30;

#[derive(clap::Args)]
pub struct Args {
    #[command(subcommand)]
    what: What,
}

#[derive(clap::Subcommand)]
enum What {
    /// Build and check the bundle of a raw base block
    Block {
        /// The block, as bytes or as the hex that `getblock HASH 0` prints
        file: PathBuf,
        /// The network's mark: the first byte, in hash order, of a token transaction's id
        #[arg(long, value_name = "HEX", default_value = "4b", value_parser = parse::mark)]
        mark: u8,
    },
    /// Check a run of 80-byte headers
    Headers {
        /// The headers back to back, as bytes or as hex
        file: PathBuf,
        /// bitcoin, litecoin, bitcoin-regtest or litecoin-regtest
        #[arg(long, default_value = "bitcoin", value_parser = Params::by_name)]
        chain: Params,
        /// The height of the file's first header
        #[arg(long, value_name = "N", default_value_t = 0)]
        start_height: u32,
    },
}

pub fn run(args: Args, context: &Context) -> Result<()> {
    match args.what {
        What::Block { file, mark } => context.show(&block(&read(&file)?, mark)?, BlockReport::text),
        What::Headers { file, chain, start_height } => {
            context.show(&headers(&read(&file)?, &chain, start_height)?, HeadersReport::text)
        }
    }
}

/// A file's bytes, or what they spell if they are all hex. No real header is: its version has a zero byte.
pub fn read(path: &Path) -> Result<Vec<u8>> {
    let mut bytes = Vec::new();
    File::open(path)
        .and_then(|file| file.take(MAX_FILE_BYTES + 1).read_to_end(&mut bytes))
        .with_context(|| format!("cannot read {}", path.display()))?;
    ensure!(
        bytes.len() as u64 <= MAX_FILE_BYTES,
        "{} is over {MAX_FILE_BYTES} bytes",
        path.display()
    );
    let text = kestrel_os::text::decode_lossy(&bytes);
    if text.bytes().all(|byte| byte.is_ascii_hexdigit() || byte.is_ascii_whitespace()) {
        let digits: Vec<u8> = text.bytes().filter(u8::is_ascii_hexdigit).collect();
        bytes = hex::decode(digits)
            .with_context(|| format!("the hex in {} is cut short", path.display()))?;
    }
    ensure!(!bytes.is_empty(), "{} is empty", path.display());
    Ok(bytes)
}

#[derive(Serialize)]
struct BlockReport {
    hash: BlockHash,
    transactions: usize,
    marked: usize,
    bundle_bytes: usize,
    /// The bundle without its compact encoding.
    plain_bundle_bytes: usize,
    block_bytes: usize,
}

impl BlockReport {
    fn text(&self) -> String {
        let Self { hash, transactions, marked, bundle_bytes, plain_bundle_bytes, block_bytes } =
            self;
        format!(
            "hash                {hash}\n\
             transactions        {transactions}\n\
             marked              {marked}\n\
             bundle_bytes        {bundle_bytes}\n\
             plain_bundle_bytes  {plain_bundle_bytes}\n\
             block_bytes         {block_bytes}"
        )
    }
}

fn block(raw: &[u8], mark: u8) -> Result<BlockReport> {
    let built = Bundle::from_block(raw, mark).context("this is not a valid block")?;
    let bundle =
        Bundle::verify(built.header(), mark, built.wire()).context("its bundle does not verify")?;
    Ok(BlockReport {
        hash: bundle.block_hash(),
        transactions: bundle.transactions(),
        marked: bundle.leaves().filter(|leaf| is_marked(leaf.txid(), mark)).count(),
        bundle_bytes: bundle.wire().len(),
        plain_bundle_bytes: bundle.plain_len(),
        block_bytes: raw.len(),
    })
}

#[derive(Serialize)]
struct HeadersReport {
    tip: BlockHash,
    height: u32,
    headers: usize,
    retargets: usize,
    /// A retarget whose period starts before the file does. Only its size could be checked.
    #[serde(skip_serializing_if = "Option::is_none")]
    inexact_retarget: Option<u32>,
}

impl HeadersReport {
    fn text(&self) -> String {
        let Self { tip, height, headers, retargets, inexact_retarget } = self;
        let note = inexact_retarget.map_or(String::new(), |at| {
            format!("The retarget at {at} was only checked to be within 4x: its period starts before the file.")
        });
        format!(
            "tip        {tip}\nheight     {height}\nheaders    {headers}\nretargets  {retargets}\n{note}"
        )
    }
}

fn headers(bytes: &[u8], params: &Params, start_height: u32) -> Result<HeadersReport> {
    let bad = |index: usize| {
        format!(
            "header {} (byte {} of the file) is bad",
            u64::from(start_height) + index as u64,
            index * Header::SIZE
        )
    };
    let mut headers = bytes.chunks(Header::SIZE).enumerate().map(|(index, bytes)| {
        let header = deserialize::<Header>(bytes).ok();
        let header =
            header.with_context(|| format!("it has {} of {} bytes", bytes.len(), Header::SIZE));
        header.map(|header| (index, header)).with_context(|| bad(index))
    });
    let (_, first) = headers.next().context("there are no headers")??;
    if !params.has_work(&first) {
        bail!("{}: its hash does not meet its target, or this is another chain's header", bad(0));
    }
    if first.version.to_consensus() < params.min_version(start_height) {
        bail!("{}: its version is below the floor at this height", bad(0));
    }
    // Times from before the file are unknown. Zero for them only lowers the first medians.
    let no_work = Work::from_le_bytes([0; 32]);
    let Ok(mut point) =
        Checkpoint::at(params, start_height, first, no_work, |_| Ok::<_, Infallible>(0));
    let (mut retargets, mut inexact_retarget) = (0, None);
    for next in headers {
        let (index, header) = next?;
        let height = point.id.height.saturating_add(1);
        if params.retargets_at(height) {
            retargets += 1;
            if params.period_start(point.id.height) < start_height {
                inexact_retarget = Some(height);
                point.period_start_time = period_start_time_for(params, &point, &header);
            }
        }
        point = point
            .next(params, &header)
            .with_context(|| format!("{} ({})", bad(index), header.block_hash()))?;
    }
    let headers = bytes.len() / Header::SIZE;
    Ok(HeadersReport {
        tip: point.id.hash,
        height: point.id.height,
        headers,
        retargets,
        inexact_retarget,
    })
}

/// A start for the period that ends at `last` which gives `next` its bits, if any start does.
fn period_start_time_for(params: &Params, last: &Checkpoint, next: &Header) -> u32 {
    // A later start gives a harder target, and compact targets sort as numbers.
    let (mut low, mut high) = (0, u32::MAX);
    while low < high {
        let middle = low.midpoint(high);
        let bits = Checkpoint { period_start_time: middle, ..*last }.next_bits(params);
        (low, high) = if bits > next.bits { (middle + 1, high) } else { (low, middle) };
    }
    low
}
