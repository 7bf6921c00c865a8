//! Lies about what a block holds.

use std::collections::{BTreeMap, VecDeque};

use bitcoin::hashes::Hash;
use bytes::Bytes;
use kestrel_chain::{
    BlockId, Bundle, Chain, Header, Leaf, Outline, Reader, Slice, Tx, Txid, encode_leaves,
    is_marked,
};
use kestrel_protocol::{Form, Job, Message, RunId};
use kestrel_scenario::Lie;
use kestrel_worker::Cut;

use crate::cover_up::hides;
use crate::plot::Plot;

/// Blocks whose outlines are kept, and forged pieces kept for the next peer that asks.
const RECENT_BLOCKS: usize = 32;
const FORGERIES: usize = 256;
/// A false run is a hash, repeated this many times.
const FALSE_RUN_HASHES: usize = 100;

/// Where a recent block's outline can be had.
enum Seen {
    Outline(Bytes),
    Bundle(Vec<Bytes>),
}

pub struct Contents {
    mark: u8,
    recent: VecDeque<(Chain, Seen)>,
    /// By block, and by slice unless it is the whole bundle.
    forged: BTreeMap<(BlockId, Option<u8>), Bytes>,
}

impl Contents {
    pub fn new(mark: u8) -> Self {
        Self { mark, recent: VecDeque::new(), forged: BTreeMap::new() }
    }

    pub fn start_over(&mut self) {
        self.forged.clear();
    }

    /// Learns headers and outlines, without which the liar can't take a piece apart.
    pub fn watch(&mut self, job: &Job) {
        let seen = match job {
            Job::CheckBundle { block, parts, .. } => (block.clone(), Seen::Bundle(parts.clone())),
            Job::CheckOutline { block, bytes, .. } => (block.clone(), Seen::Outline(bytes.clone())),
            _ => return,
        };
        self.recent.truncate(RECENT_BLOCKS - 1);
        self.recent.push_front(seen);
    }

    fn header(&self, block: BlockId) -> Option<Header> {
        let (chain, _) = self.recent.iter().find(|(chain, _)| chain.contains(block))?;
        chain.ancestor(block.height).map(|found| *found.header())
    }

    fn outline(&self, block: BlockId) -> Option<Outline> {
        let mut recent = self.recent.iter().filter(|(chain, _)| chain.id() == block);
        recent.find_map(|(chain, seen)| {
            let header = chain.header();
            let wire = match seen {
                Seen::Outline(wire) => wire.clone(),
                Seen::Bundle(parts) => {
                    Bundle::verify(header, self.mark, parts.concat().into()).ok()?.outline()
                }
            };
            Outline::verify(header, &wire).ok()
        })
    }

    fn keep(&mut self, key: (BlockId, Option<u8>), forgery: Bytes) {
        if self.forged.len() == FORGERIES {
            self.forged.pop_first();
        }
        self.forged.insert(key, forgery);
    }

    /// Forges a bundle that the machine has read, and is about to send in parts.
    pub fn prepare(&mut self, plot: &Plot, block: BlockId, wire: &Bytes) {
        let Some(lie) = lie_about(plot, block) else { return };
        if self.forged.contains_key(&(block, None)) {
            return;
        }
        let edited = self.header(block).and_then(|header| {
            let bundle = Bundle::verify(&header, self.mark, wire.clone()).ok()?;
            edit(plot, lie, self.mark, bundle.leaves().collect(), 1)
        });
        self.keep((block, None), edited.unwrap_or_else(|| spoil(plot, lie, wire)));
    }

    pub fn rewrite(&mut self, plot: &Plot, mut message: Message) -> Message {
        match &mut message {
            Message::Bundle { block, part, parts, bytes } => {
                match (self.forged.get(&(*block, None)), lie_about(plot, *block)) {
                    (Some(wire), _) => *bytes = chunk_of(wire, *part, *parts),
                    (None, Some(lie)) => *bytes = spoil(plot, lie, bytes),
                    (None, None) => {}
                }
            }
            Message::Slice { block, index, form, bytes } => {
                if let Some(lie) = lie_about(plot, *block) {
                    *bytes = match form {
                        Form::Plain => self.slice(plot, lie, *block, *index, bytes),
                        Form::Thin => spoil(plot, lie, bytes),
                    };
                }
            }
            Message::RunPart { run, index, chunk, chunks, bytes }
                if plot.tells(Lie::FalseNames) =>
            {
                match part_with_false_names(plot, *run, *index) {
                    Some(part) => *bytes = chunk_of(&part, *chunk, *chunks),
                    None => return Message::NoRun { run: *run },
                }
            }
            Message::RunPart { run, index, chunk, chunks, bytes } => {
                match lie_about(plot, run.last) {
                    Some(lie @ (Lie::Truncate | Lie::Corrupt)) => *bytes = spoil(plot, lie, bytes),
                    Some(_) => {
                        *bytes = chunk_of(&false_part(plot, run.last, *index), *chunk, *chunks)
                    }
                    None => {}
                }
            }
            // The other lies need a true outline, or nobody would take their slices.
            Message::Outline { block, bytes } => {
                if let Some(lie @ (Lie::Truncate | Lie::Corrupt)) = lie_about(plot, *block) {
                    *bytes = spoil(plot, lie, bytes);
                }
            }
            _ => {}
        }
        message
    }

    fn slice(&mut self, plot: &Plot, lie: Lie, block: BlockId, index: u8, wire: &Bytes) -> Bytes {
        if let Some(forged) = self.forged.get(&(block, Some(index))) {
            return forged.clone();
        }
        let edited = self.outline(block).and_then(|outline| {
            let header = self.header(block)?;
            let slice =
                Slice::verify(&header, &outline, self.mark, index.into(), wire.clone()).ok()?;
            let leaves: Vec<_> = slice.leaves().collect();
            let branch = wire.strip_suffix(without_count(&encode_leaves(&leaves)))?;
            let edited = edit(plot, lie, self.mark, leaves, usize::from(index == 0))?;
            Some([branch, without_count(&edited)].concat().into())
        });
        let forged = edited.unwrap_or_else(|| spoil(plot, lie, wire));
        self.keep((block, Some(index)), forged.clone());
        forged
    }
}

/// The share of `wire` that takes the place of one of so many chunks.
pub fn chunk_of(wire: &Bytes, chunk: u8, chunks: u8) -> Bytes {
    let edge = |chunk: usize| wire.len() * chunk / usize::from(chunks);
    wire.slice(edge(usize::from(chunk))..edge(usize::from(chunk) + 1))
}

/// A part of a false edition. Each part fits that edition, so the lie shows only once all have come.
fn false_part(plot: &Plot, last: BlockId, index: u8) -> Bytes {
    let wire = plot.hash(last.hash.as_ref()).repeat(FALSE_RUN_HASHES);
    let cut = Cut::new(&wire, false).expect("a bare run needs no front");
    cut.part(index.into(), &wire[cut.range(index.into())])
}

/// A part of an edition that looks like a true run to a node with a wrong ledger. Only its glossary
/// could convict the liar, so for half of all runs that is refused.
fn part_with_false_names(plot: &Plot, run: RunId, index: u8) -> Option<Bytes> {
    // Version 2, one name of each kind, the bits that choose them, and an empty proof of the first block.
    const FRONT: [u8; 19] = [2, 1, 0, 0, 0, 1, 0, 0, 0, 1, 1, 1, 1, 1, 1, 0, 0, 0, 0];
    let seed = run.last.hash.as_ref();
    let wire = [&FRONT[..], &plot.hash(seed).repeat(FALSE_RUN_HASHES)].concat();
    let cut = Cut::new(&wire, true).expect("it has a front, and room for its glossary");
    let is_given = run.leading_parts().contains(index) || plot.pick(seed, 2) == 0;
    is_given.then(|| cut.part(index.into(), &wire[cut.range(index.into())]))
}

/// A slice lists its leaves as a bundle does, but its outline gives their number.
fn without_count(list: &[u8]) -> &[u8] {
    let mut reader = Reader::new(list);
    reader.varint();
    reader.rest()
}

/// Which of the plot's lies about contents is told of this block.
fn lie_about(plot: &Plot, block: BlockId) -> Option<Lie> {
    use Lie::{Corrupt, CoverUp, Invent, Omit, Reorder, Truncate};
    let told = [Omit, CoverUp, Invent, Reorder, Truncate, Corrupt]
        .into_iter()
        .filter(|&lie| plot.tells(lie));
    let count = told.clone().count();
    told.clone().nth(plot.pick(block.hash.as_ref(), count.max(1)))
}

/// A well-formed list that tells the lie, or the true list if it has nothing to tell it with. The
/// leaves before `first` are left alone. `None` for lies that are about bytes, not leaves.
fn edit(plot: &Plot, lie: Lie, mark: u8, leaves: Vec<Leaf<'_>>, first: usize) -> Option<Bytes> {
    let pick = |count| plot.pick(leaves[0].txid().as_ref(), count);
    let places = first..leaves.len();
    let marked: Vec<_> = places.clone().filter(|&at| matches!(leaves[at], Leaf::Full(_))).collect();
    let victim = marked.get(pick(marked.len().max(1))).copied();
    let invented;
    let mut edited = leaves.clone();
    match (lie, victim.map(|at| (at, leaves[at]))) {
        // The list still hashes to the header's root. Only the mark gives it away.
        (Lie::Omit, Some((at, leaf))) => edited[at] = Leaf::Bare(leaf.txid()),
        (Lie::CoverUp, _) => {
            let hidden = edited.iter_mut().filter(|leaf| hides(plot, leaf));
            hidden.for_each(|leaf| *leaf = Leaf::Bare(leaf.txid()));
        }
        (Lie::Invent, Some((_, Leaf::Full(model)))) => {
            invented = variant(model, mark)?;
            // It takes another's place, so that the count stays the one that the outline proves.
            edited[first + pick(places.len())] = Leaf::Full(Tx::parse(&invented)?);
        }
        (Lie::Reorder, _) if places.len() >= 2 => {
            let at = first + pick(places.len() - 1);
            edited.swap(at, at + 1);
        }
        (Lie::Omit | Lie::Invent | Lie::Reorder, _) => {}
        _ => return None,
    }
    Some(encode_leaves(&edited))
}

/// A marked transaction that differs from `model` in its lock time, which is its last four bytes.
fn variant(model: Tx<'_>, mark: u8) -> Option<Vec<u8>> {
    let (body, lock_time) = model.bytes().split_last_chunk()?;
    let others = (1..).map(|step| u32::from_le_bytes(*lock_time).wrapping_add(step));
    others
        .map(|other| [body, &other.to_le_bytes()].concat())
        .find(|bytes| is_marked(Txid::hash(bytes), mark))
}

/// Harms bytes without reading them.
fn spoil(plot: &Plot, lie: Lie, wire: &Bytes) -> Bytes {
    let at = plot.pick(&wire.len().to_le_bytes(), wire.len().max(1));
    if lie == Lie::Truncate {
        return wire.slice(..at);
    }
    let mut bytes = wire.to_vec();
    bytes.iter_mut().skip(at).take(4).for_each(|byte| *byte ^= 0x55);
    bytes.into()
}

#[cfg(test)]
mod tests {
    use kestrel_chain::{BundleError, Params};
    use kestrel_protocol::PeerId;
    use kestrel_scenario::Lying;
    use kestrel_traffic::{Block, History, Load, Phase, World};

    use super::*;

    const MARK: u8 = 0x4b;

    fn block(load: Load) -> Block {
        let (params, phases) = (Params::simulated(63, 2016), vec![Phase { blocks: 1, load }]);
        let end_time = 1_800_000_000;
        let history = History { seed: 1, params, mark: MARK, live_outputs: 200, end_time, phases };
        World::new(&history).blocks().last().unwrap()
    }

    /// What a liar sends as the bundle, in two parts, and as the second slice.
    fn told(lie: Lie, plot: u64, block: &Block) -> (Bytes, Option<Bytes>) {
        let plot = Plot(Lying { lies: vec![lie], toward: 1.0, together: true, plot });
        let (mut contents, bundle) = (Contents::new(MARK), block.bundle(MARK).unwrap());
        let (from, parts) = (PeerId(0), vec![bundle.wire()]);
        contents.watch(&Job::CheckBundle { from, block: block.chain.clone(), parts });
        let block = block.id();
        contents.prepare(&plot, block, &bundle.wire());
        let mut send = |message| match contents.rewrite(&plot, message) {
            Message::Bundle { bytes, .. } | Message::Slice { bytes, .. } => bytes,
            other => panic!("{other:?}"),
        };
        let parts =
            [0, 1].map(|part| send(Message::Bundle { block, part, parts: 2, bytes: Bytes::new() }));
        let slice = |bytes| send(Message::Slice { block, index: 1, form: Form::Plain, bytes });
        (parts.concat().into(), bundle.slice(1).map(slice))
    }

    #[test]
    fn each_lie_fails_the_check_that_it_is_aimed_at() {
        let block = block(Load::new(100, 200));
        let (header, bundle) = (block.header(), block.bundle(MARK).unwrap());
        let outline = Outline::verify(header, &bundle.outline()).unwrap();
        use Lie::{Corrupt, CoverUp, Invent, Omit, Reorder, Truncate};
        for lie in [Omit, CoverUp, Invent, Reorder, Truncate, Corrupt] {
            let (whole, slice) = told(lie, 7, &block);
            let whole = Bundle::verify(header, MARK, whole).unwrap_err();
            let slice = Slice::verify(header, &outline, MARK, 1, slice.unwrap()).unwrap_err();
            for error in [whole, slice] {
                let as_aimed = match lie {
                    Omit | CoverUp => matches!(error, BundleError::Hidden { .. }),
                    Invent | Reorder => error == BundleError::WrongRoot,
                    _ => error.is_lie(),
                };
                assert!(as_aimed, "{lie:?} gave {error:?}");
            }
        }
    }

    #[test]
    fn liars_hide_the_same_transaction_only_if_they_share_a_plot() {
        let block = block(Load::new(100, 200));
        assert_eq!(told(Lie::Omit, 7, &block), told(Lie::Omit, 7, &block));
        assert_ne!(told(Lie::Omit, 7, &block), told(Lie::Omit, 8, &block));
    }

    #[test]
    fn a_block_with_nothing_to_hide_goes_out_true() {
        let block = block(Load::EMPTY);
        assert!(Bundle::verify(block.header(), MARK, told(Lie::Omit, 7, &block).0).is_ok());
    }
}
