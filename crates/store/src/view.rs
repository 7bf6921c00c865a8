//! Reading the ledger.

use std::cell::OnceCell;
use std::fmt;
use std::sync::Arc;

use kestrel_chain::{BlockId, Chain, Checkpoint, Header, OutPoint, Params, TxMerkleNode};
use kestrel_ledger::{Entry, LedgerHash, Owner, Proven, Tokens, View};

use crate::error::{Error, Result};
use crate::files::is_release_file;
use crate::layer::Layer;
use crate::lookahead::{Lookahead, search};
use crate::overlay::Overlay;
use crate::release::Pin;
use crate::table::{Merge, Posting, Record, Replayed, Row, Span, Table, entry_key};

/// The ledger and the headers as they stood after one block, whatever the store does later.
///
/// Clones are cheap, and reads take no lock. A read checks each page that it uses, so it gives
/// the right answer or [`Error::Damaged`]; then [`crate::Store::repair`] has work to do.
#[derive(Clone)]
pub struct LedgerView(Arc<State>);

struct State {
    chain: Chain,
    supply: Tokens,
    /// Oldest first, and never empty.
    layers: Vec<Arc<Layer>>,
}

impl LedgerView {
    pub(crate) fn new(chain: Chain, supply: Tokens, layers: Vec<Arc<Layer>>) -> LedgerView {
        LedgerView(Arc::new(State { chain, supply, layers }))
    }

    pub(crate) fn layers(&self) -> &[Arc<Layer>] {
        &self.0.layers
    }

    pub(crate) fn top(&self) -> &Span {
        self.layers().last().expect("a view has a layer").span()
    }

    pub fn block(&self) -> BlockId {
        self.0.chain.id()
    }

    pub fn chain(&self) -> &Chain {
        &self.0.chain
    }

    pub fn ledger_hash(&self) -> LedgerHash {
        self.top().ledger
    }

    /// The blocks that came by run proofs, if the ledger rests on any.
    pub fn proven(&self) -> Option<Proven> {
        self.top().proven
    }

    /// The lowest height from which [`LedgerView::replayed`] has every block.
    pub fn trail_start(&self) -> u32 {
        trail_start(self.layers())
    }

    /// Whether any entries may have come from a release snapshot, and not from the node's own replay.
    pub fn rests_on_release(&self) -> bool {
        rests_on_release(self.layers())
    }

    /// The release that those entries came from, whether whole or undone.
    pub fn origin(&self) -> Option<Pin> {
        origin(self.layers())
    }

    /// What the replay gave at this height. `None` above the view's block, and for the blocks under
    /// a snapshot that the node did not make itself.
    pub fn replayed(&self, height: u32) -> Result<Option<Replayed>> {
        replayed(self.layers(), height)
    }

    /// Whether `other` is at the same block with other contents, as after a false run proof.
    pub fn contradicts(&self, other: &LedgerView) -> bool {
        self.block() == other.block() && self.ledger_hash() != other.ledger_hash()
    }

    pub fn supply(&self) -> Tokens {
        self.0.supply
    }

    pub fn entry(&self, outpoint: &OutPoint) -> Result<Option<Entry>> {
        for layer in self.layers().iter().rev() {
            if let Some(last_change) = layer.sorted()?.entry(outpoint)? {
                return Ok(last_change);
            }
        }
        Ok(None)
    }

    /// The outpoints whose entries may differ from those of the ledger with the hash `earlier`. `None`
    /// unless this view is that ledger with a few blocks on top, which are not merged yet.
    pub fn touched_since(&self, earlier: LedgerHash) -> Result<Option<Vec<OutPoint>>> {
        let mut touched = Vec::new();
        for layer in self.layers().iter().rev() {
            if layer.span().ledger == earlier {
                return Ok(Some(touched));
            }
            let Some(changes) = layer.changes() else { break };
            touched.extend(changes.rows()?.iter().map(Row::outpoint));
            if layer.span().from.is_some_and(|(_, hash)| hash == earlier) {
                return Ok(Some(touched));
            }
        }
        Ok(None)
    }

    /// One lookup in each layer, however many entries the owner has.
    pub fn balance(&self, owner: &Owner) -> Result<Tokens> {
        let add = |sum: u64, layer: &Arc<Layer>| {
            Ok(sum.wrapping_add_signed(layer.balance_change(owner)?))
        };
        self.layers().iter().try_fold(0, add).map(Tokens)
    }

    /// Up to `limit` of the owner's entries, in an order that is the same on every node.
    /// For the next page, pass the last outpoint of this one as `after`.
    pub fn entries_of(
        &self,
        owner: &Owner,
        after: Option<&OutPoint>,
        limit: usize,
    ) -> Result<Vec<(OutPoint, Entry)>> {
        let place = |outpoint: &OutPoint| (entry_key(outpoint), *outpoint);
        let start = Posting::at(owner, after.map_or(0, entry_key));
        let tables = self.tables()?;
        let mut postings = Merge::new(&tables, Some(&start))?;
        let mut entries = Vec::new();
        while entries.len() < limit
            && let Some((posting, _)) = postings.next()?
            && posting.owner_key == start.owner_key
        {
            let mut found = live_rows(&tables, posting.entry_key.get())?;
            found.retain(|(outpoint, entry)| {
                entry.owner == *owner && Some(place(outpoint)) > after.map(place)
            });
            found.sort_by_key(|(outpoint, _)| *outpoint);
            entries.extend(found);
        }
        entries.truncate(limit);
        Ok(entries)
    }

    /// Visits the whole ledger, in an order that is the same on every node.
    pub fn for_each_entry(&self, mut visit: impl FnMut(OutPoint, Entry)) -> Result<()> {
        let mut rows = Merge::<Row>::new(&self.tables()?, None)?;
        while let Some((row, table)) = rows.next()? {
            visit(row.outpoint(), table.decode(row)?);
        }
        Ok(())
    }

    /// This chain's header at any height from the genesis block to the view's own.
    pub fn header(&self, height: u32) -> Result<Option<Header>> {
        Ok(self.headers(height, 1)?.pop())
    }

    /// Up to `limit` headers from height `first` on. None if `first` is below the genesis block.
    pub fn headers(&self, first: u32, limit: usize) -> Result<Vec<Header>> {
        read_headers(self.layers(), first, limit)
    }

    /// Whether `block` is this view's block or an ancestor, back to the genesis block.
    pub fn contains(&self, block: BlockId) -> Result<bool> {
        if let Some(ancestor) = self.chain().ancestor(block.height) {
            return Ok(ancestor.hash() == block.hash);
        }
        holds_block(self.layers(), block)
    }

    /// The checkpoints of this chain at `genesis` and at each later multiple of `every`.
    pub fn landmarks(
        &self,
        params: &Params,
        genesis: Checkpoint,
        every: u32,
    ) -> Result<Vec<Checkpoint>> {
        let header_at = |height| {
            self.header(height)?.ok_or_else(|| Error::damaged("the ledger", "a header is missing"))
        };
        let first = (genesis.id.height + 1).next_multiple_of(every);
        let mut landmarks = vec![genesis];
        for height in (first..=self.block().height).step_by(every as usize) {
            landmarks.push(landmarks[landmarks.len() - 1].skip_to(params, height, header_at)?);
        }
        Ok(landmarks)
    }

    /// Runs token rules, which expect reads that can't fail. If one did, their result is dropped.
    pub fn read<T>(&self, rules: impl FnOnce(&Reader) -> T) -> Result<T> {
        Reader { view: self, overlay: None, ahead: None, fault: OnceCell::new() }.run(rules)
    }

    /// The same for replay, which needs speed. `overlay` indexes this view's top layers.
    pub(crate) fn read_through<T>(
        &self,
        overlay: &Overlay,
        ahead: Option<(&[OutPoint], &Lookahead)>,
        rules: impl FnOnce(&Reader) -> T,
    ) -> Result<T> {
        Reader { view: self, overlay: Some(overlay), ahead, fault: OnceCell::new() }.run(rules)
    }

    /// Checks every page under this view.
    pub fn scrub(&self) -> Result<()> {
        self.layers().iter().filter_map(|layer| layer.on_disk()).try_for_each(Table::scrub)
    }

    fn tables(&self) -> Result<Vec<&Table>> {
        self.layers().iter().map(|layer| layer.sorted()).collect()
    }
}

impl fmt::Debug for LedgerView {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "LedgerView({})", self.block())
    }
}

/// The entries with this key: one, unless keys collide.
fn live_rows(tables: &[&Table], key: u64) -> Result<Vec<(OutPoint, Entry)>> {
    let mut totals: Vec<(Row, &Table)> = Vec::new();
    for table in tables {
        table.find(key, |row: &Row| {
            match totals.iter_mut().find(|(total, _)| total.fact() == row.fact()) {
                Some((total, _)) => total.add_weight(row),
                None => totals.push((*row, table)),
            }
        })?;
    }
    let live = totals.iter().filter(|(row, _)| row.key() == key && row.weight > 0);
    live.map(|(row, table)| Ok((row.outpoint(), table.decode(row)?))).collect()
}

pub(crate) fn trail_start(layers: &[Arc<Layer>]) -> u32 {
    let has_gap_below = |layer: &&Arc<Layer>| {
        layer.span().from.is_none_or(|(from, _)| from.height + 1 < layer.trail_start())
    };
    layers.iter().rfind(has_gap_below).unwrap_or(&layers[0]).trail_start()
}

pub(crate) fn rests_on_release(layers: &[Arc<Layer>]) -> bool {
    let genesis = layers[0].table().header_heights().start;
    u64::from(trail_start(layers)) > genesis + 1
        || layers[0].file_name().is_some_and(is_release_file)
}

pub(crate) fn origin(layers: &[Arc<Layer>]) -> Option<Pin> {
    let mut tables = layers.iter().rev().filter_map(|layer| match &**layer {
        Layer::Table(table) => Some(table),
        Layer::Block { .. } => None,
    });
    tables.find_map(Table::origin).filter(|_| rests_on_release(layers))
}

pub(crate) fn replayed(layers: &[Arc<Layer>], height: u32) -> Result<Option<Replayed>> {
    let layer = layers.iter().find(|layer| layer.span().height() >= height);
    layer.map_or(Ok(None), |layer| layer.replayed(height))
}

/// Whether `block` is among the headers of these layers.
pub(crate) fn holds_block(layers: &[Arc<Layer>], block: BlockId) -> Result<bool> {
    let header = read_headers(layers, block.height, 1)?.pop();
    Ok(header.is_some_and(|header| header.block_hash() == block.hash))
}

pub(crate) fn read_headers(layers: &[Arc<Layer>], first: u32, limit: usize) -> Result<Vec<Header>> {
    let mut headers = Vec::new();
    for layer in layers.iter().skip_while(|layer| layer.span().height() < first) {
        let (next, wanted) = (u64::from(first) + headers.len() as u64, limit - headers.len());
        match &**layer {
            Layer::Block { span, .. } if wanted > 0 && u64::from(span.height()) == next => {
                headers.push(span.to.header)
            }
            Layer::Table(table) if wanted > 0 && table.header_heights().contains(&next) => {
                let end = table.header_heights().end.min(next.saturating_add(wanted as u64));
                headers.extend(table.headers(next..end)?);
            }
            _ => break,
        }
    }
    Ok(headers)
}

/// A [`View`] for the token rules. It remembers a failed read, for [`LedgerView::read`] to report.
pub struct Reader<'a> {
    view: &'a LedgerView,
    overlay: Option<&'a Overlay>,
    ahead: Option<(&'a [OutPoint], &'a Lookahead)>,
    fault: OnceCell<Error>,
}

impl Reader<'_> {
    fn run<T>(self, rules: impl FnOnce(&Reader) -> T) -> Result<T> {
        let result = rules(&self);
        self.fault.into_inner().map_or(Ok(result), Err)
    }

    #[inline]
    fn noting_fault<T>(&self, result: Result<Option<T>>) -> Option<T> {
        result.unwrap_or_else(|error| {
            self.fault.get_or_init(|| error);
            None
        })
    }
}

impl View for Reader<'_> {
    fn entry(&self, outpoint: &OutPoint) -> Option<Entry> {
        let mut found = Vec::new();
        self.entries(&[*outpoint], &mut found);
        found[0]
    }

    fn entries(&self, outpoints: &[OutPoint], found: &mut Vec<Option<Entry>>) {
        let Some(overlay) = self.overlay else {
            return found.extend(outpoints.iter().map(|at| self.noting_fault(self.view.entry(at))));
        };
        let layers = self.view.layers();
        let tables = &layers[..layers.len() - overlay.blocks()];
        let start = found.len();
        let ahead = self.ahead.and_then(|(asked, ahead)| {
            ahead.under(tables).filter(|_| std::ptr::eq(asked, outpoints))
        });
        let (known, tables) = ahead.unwrap_or((&[], tables));
        found.extend_from_slice(known);
        found.resize(start + outpoints.len(), None);
        let result = search(overlay, tables, outpoints, &mut found[start..]);
        self.noting_fault(result.map(Some));
    }

    fn genesis_height(&self) -> u32 {
        self.view.layers()[0].table().header_heights().start as u32
    }

    fn merkle_root(&self, height: u32) -> Option<TxMerkleNode> {
        self.noting_fault(self.view.header(height)).map(|header| header.merkle_root)
    }
}
