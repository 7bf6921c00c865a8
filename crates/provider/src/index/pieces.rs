//! The pieces that a provider holds, and the roots that it must be able to open.

use std::collections::BTreeSet;
use std::io;
use std::sync::{Arc, Mutex, MutexGuard};
use std::time::Instant;

use kestrel_chain::BlockId;
use kestrel_index::{Damaged, Index, MergeError, Piece, PieceId, Range, Root};
use kestrel_store::Disk;
use tokio::sync::watch;

use super::files::Files;
use crate::limits::ROOT_LIFETIME;

/// Any thread may use it. No lock is held while the disk works.
pub struct Pieces {
    files: Files,
    index: watch::Sender<Arc<Index>>,
    /// It is locked around each change of the index, so that no piece goes while its root is being signed.
    state: Mutex<State>,
}

#[derive(Default)]
struct State {
    /// Those that are only in memory.
    unsaved: BTreeSet<PieceId>,
    newest: Option<Root>,
    /// Earlier roots, each with the time at which another took its place.
    replaced: Vec<(Root, Instant)>,
    /// The pieces that the start found, and when. Nothing says which roots were signed over them.
    inherited: Option<(BTreeSet<PieceId>, Instant)>,
}

impl Pieces {
    /// It holds nothing until it is [loaded](Pieces::load).
    pub fn new(disk: Arc<dyn Disk>) -> Self {
        Self { files: Files(disk), index: Default::default(), state: Mutex::default() }
    }

    pub fn files(&self) -> &Files {
        &self.files
    }

    pub fn load(&self, is_owner: bool, now: Instant) -> io::Result<()> {
        let pieces = self.files.load(is_owner)?;
        self.state().inherited = Some((pieces.iter().map(Piece::id).collect(), now));
        self.change(|index, _| pieces.into_iter().for_each(|piece| index.insert(piece)));
        Ok(())
    }

    fn state(&self) -> MutexGuard<'_, State> {
        self.state.lock().expect("nothing panics under this lock")
    }

    fn change(&self, change: impl FnOnce(&mut Index, &mut State)) {
        let mut state = self.state();
        self.index.send_modify(|index| change(Arc::make_mut(index), &mut state));
    }

    /// As it is now. Later changes leave this copy alone.
    pub fn index(&self) -> Arc<Index> {
        self.index.borrow().clone()
    }

    pub fn changes(&self) -> watch::Receiver<Arc<Index>> {
        self.index.subscribe()
    }

    /// Reads the index. A piece that proves to be damaged is dropped, and so gets made again.
    pub fn read<T>(&self, read: impl FnOnce(&Index) -> Result<T, Damaged>) -> Option<T> {
        read(&self.index()).map_err(|damaged| self.condemn(damaged)).ok()
    }

    fn condemn(&self, damaged: Damaged) {
        tracing::warn!("{damaged}, and is made again");
        self.remove(|_| vec![damaged.0]);
    }

    fn remove(&self, choose: impl FnOnce(&State) -> Vec<PieceId>) {
        let mut state = self.state();
        let mut ids = choose(&state);
        if !ids.is_empty() {
            self.index
                .send_modify(|it| ids.iter().for_each(|&id| _ = Arc::make_mut(it).remove(id)));
        }
        ids.retain(|id| !state.unsaved.remove(id));
        drop(state);
        ids.into_iter().for_each(|id| self.files.remove(id));
    }

    /// The piece is only in memory until it is [saved](Pieces::save).
    pub fn insert(&self, piece: Piece) {
        self.change(|index, state| {
            if !index.pieces().any(|held| held.id() == piece.id()) {
                state.unsaved.insert(piece.id());
                index.insert(piece);
            }
        });
    }

    fn insert_saved(&self, written: Result<Piece, MergeError>) -> io::Result<()> {
        match written {
            Ok(piece) => self.change(|index, state| {
                state.unsaved.remove(&piece.id());
                index.insert(piece);
            }),
            Err(MergeError::Damaged(damaged)) => self.condemn(damaged),
            Err(MergeError::Write(error)) => return Err(error),
        }
        Ok(())
    }

    pub fn merge_in_memory(&self, children: &[Piece]) {
        let mut bytes = Vec::new();
        match Piece::merge(children, &mut bytes) {
            Ok(id) => self.insert(Piece::open(id, bytes.into()).expect("it was just made")),
            Err(MergeError::Damaged(damaged)) => self.condemn(damaged),
            Err(MergeError::Write(_)) => unreachable!("a vector takes any bytes"),
        }
    }

    pub fn merge_to_disk(
        &self,
        children: &[Piece],
        is_stopping: &dyn Fn() -> bool,
    ) -> io::Result<()> {
        self.insert_saved(self.files.merge(children, is_stopping))
    }

    /// Those that are only in memory.
    pub fn unsaved(&self) -> Vec<Piece> {
        let state = self.state();
        self.index().pieces().filter(|it| state.unsaved.contains(&it.id())).cloned().collect()
    }

    pub fn save(&self, piece: &Piece) -> io::Result<()> {
        self.insert_saved(self.files.save(piece))
    }

    /// Frees the memory of the oldest unsaved pieces, until the rest fit in `bytes`. It gives the
    /// highest block that has gone.
    pub fn shed(&self, bytes: usize) -> Option<u32> {
        let (mut unsaved, mut kept) = (self.unsaved(), 0);
        unsaved.sort_by_key(|piece| std::cmp::Reverse(piece.id().range.last()));
        let is_over = |piece: &&Piece| {
            kept += piece.bytes().len();
            kept > bytes
        };
        let shed = Vec::from_iter(unsaved.iter().filter(is_over).map(Piece::id));
        let highest = shed.first()?.range.last();
        self.remove(|_| shed);
        Some(highest)
    }

    /// The root that the provider signs.
    pub fn newest(&self) -> Option<Root> {
        self.state().newest
    }

    /// Makes the root at `tip` the [newest](Pieces::newest), if there is one and it `is_wanted`. It gives the newest.
    pub fn choose_root(
        &self,
        (floor, tip): (u32, BlockId),
        now: Instant,
        is_wanted: impl FnOnce(Root) -> bool,
    ) -> Option<Root> {
        let mut state = self.state();
        let root = self.index().root(floor, tip).filter(|&root| state.newest != Some(root));
        if let Some(earlier) =
            root.filter(|&it| is_wanted(it)).and_then(|it| state.newest.replace(it))
        {
            state.replaced.push((earlier, now));
        }
        state.newest
    }

    /// Drops the pieces that `current` has replaced, unless `pinned` or a root of late offers them.
    ///
    /// While there is work left, a piece may be waiting for its merge although no root offers it. It then
    /// goes only once that merge is done.
    pub fn sweep(&self, current: Root, pinned: Option<Root>, has_work: bool, now: Instant) {
        let is_recent = |since: Instant| now < since + ROOT_LIFETIME;
        let mut state = self.state();
        state.replaced.retain(|&(_, since)| is_recent(since));
        state.inherited.take_if(|(_, since)| !is_recent(*since));
        let (index, newest, inherited) = (self.index(), state.newest, state.inherited.clone());
        let replaced = state.replaced.iter().map(|&(root, _)| root);
        let roots = Vec::from_iter(replaced.chain(newest).chain(pinned));
        drop(state);

        let held = BTreeSet::from_iter(index.pieces().map(|piece| piece.id().range));
        let is_merged = |range: Range| {
            Range::around(range.first(), range.level() + 1).is_some_and(|it| held.contains(&it))
        };
        // The piece of its 30 blocks stands in for a block's own, under any root.
        let is_inherited =
            |id: &PieceId| !id.range.is_block() && inherited.iter().any(|it| it.0.contains(id));
        let mut unneeded = index.unneeded(current, &roots);
        unneeded.retain(|id| !is_inherited(id) && (!has_work || is_merged(id.range)));
        // A root that has been chosen meanwhile may need them.
        self.remove(|state| if state.newest == newest { unneeded } else { Vec::new() });
    }
}
