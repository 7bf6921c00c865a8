//! Taking a release back to an earlier block, after a reorganisation below it.
//!
//! A release's footer lists its *undo steps*, so its pin covers them. Each is a table of what the
//! blocks between two heights changed, with a pin of its own. The release less its first few steps is
//! the whole ledger at an earlier block. The steps double in depth, so that the data to fetch and the
//! blocks to replay are both in proportion to the depth of the fork.

use std::sync::Arc;

use bytes::Bytes;
use kestrel_chain::BlockId;
use serde::{Deserialize, Serialize};

use super::download::piece_of;
use super::{Download, Piece, Pin, Release};
use crate::abandoned::Abandoned;
use crate::disk::{Disk, discard};
use crate::error::{During, Error, Result};
use crate::files::{DAMAGED_SUFFIX, SCRATCH_SUFFIX, snapshot_name};
use crate::layer::{Layer, joined_span};
use crate::limits::Limits;
use crate::table::{Draft, Source, Span, SumKind, Table};
use crate::view::LedgerView;

const STEP_PREFIX: &str = "undo-";

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct UndoStep {
    pub pin: Pin,
    pub bytes: u64,
    /// The block that this step and those before it take the release back to.
    pub block: BlockId,
}

impl UndoStep {
    /// What the step is called in a store's folder.
    pub fn file_name(&self) -> String {
        format!("{STEP_PREFIX}{}.step", self.pin)
    }
}

/// The whole ledger at one of the heights that a release can be taken back to.
pub struct Stage(Vec<Arc<Layer>>);

impl From<&LedgerView> for Stage {
    fn from(view: &LedgerView) -> Stage {
        Stage(view.layers().to_vec())
    }
}

impl From<Release> for Stage {
    fn from(release: Release) -> Stage {
        Stage(vec![release.0])
    }
}

impl Stage {
    /// The heights that a release at `height` should be able to go back to, highest first.
    pub fn heights(limits: &Limits, genesis: u32, height: u32) -> Vec<u32> {
        let deepest = limits.release_undo_blocks().min(height.saturating_sub(genesis));
        let doubled =
            |depth: &u32| (*depth < deepest).then(|| depth.saturating_mul(2).min(deepest));
        let first = Some(limits.snapshot_blocks.min(deepest)).filter(|depth| *depth > 0);
        std::iter::successors(first, doubled).map(|depth| height - depth).collect()
    }

    fn tables(&self) -> Result<Vec<&Table>> {
        self.0.iter().map(|layer| layer.sorted()).collect()
    }

    /// Writes what the blocks since `older` changed, and in its footer where `older` stood.
    fn write_step(&self, older: &Stage, disk: &dyn Disk, name: &str) -> Result<()> {
        let (mut span, before) = (joined_span(&self.0), joined_span(&older.0));
        if before.height() >= span.height() || !crate::view::holds_block(&self.0, before.to.id)? {
            return Err(Error::NotNext { height: span.height() });
        }
        span.from = Some(before.end());
        span.marks.retain(|mark| mark.id.height > before.height());
        let heights = u64::from(before.height()) + 1..u64::from(span.height()) + 1;
        let source = Source::Difference { more: self.tables()?, less: older.tables()?, heights };
        let annex = postcard::to_stdvec(&before).expect("plain data always encodes");
        Draft { kind: SumKind::Secure, span, source, annex }.write(disk, name).map(drop)
    }
}

/// Writes the steps between these stages, newest first, one after another into the file `name`.
pub(super) fn write_steps(stages: &[&Stage], disk: &dyn Disk, name: &str) -> Result<Vec<UndoStep>> {
    let part = format!("{name}.part");
    let write = || {
        let (mut file, mut steps) = (disk.create(name).during("create", name)?, Vec::new());
        for pair in stages.windows(2) {
            pair[0].write_step(pair[1], disk, &part)?;
            let step = Table::open(&part, disk.map(&part).during("read", &part)?)?;
            step.scrub()?;
            file.append(step.pages().raw()).during("write", name)?;
            let pin = Pin(step.pages().hash().expect("it is a file"));
            steps.push(UndoStep { pin, bytes: step.bytes(), block: joined_span(&pair[1].0).to.id });
        }
        file.sync().during("save", name).map(|()| steps)
    };
    let steps = write();
    discard(disk, &part);
    steps
}

/// Removes the steps of any other release than this one.
pub fn sweep_steps(disk: &dyn Disk, release: &Release) {
    let wanted: Vec<_> = release.undo_steps().iter().map(UndoStep::file_name).collect();
    let names = disk.list().unwrap_or_default().into_iter().map(|file| file.name);
    names
        .filter(|name| Pin::in_name(name, STEP_PREFIX).is_some())
        .filter(|name| !wanted.iter().any(|step| name.starts_with(step)))
        .for_each(|name| discard(disk, &name));
}

impl Release {
    /// The name of the file with a release's undo steps, beside the release's own.
    pub fn undo_file_name(name: &str) -> String {
        format!("{name}.undo")
    }

    /// Newest first. Releases from before there were undo steps have none.
    pub fn undo_steps(&self) -> Vec<UndoStep> {
        postcard::from_bytes(self.0.table().annex()).unwrap_or_default()
    }

    /// The pin that this release would have with only its first `count` undo steps.
    pub fn pin_with_steps(&self, count: usize) -> Pin {
        let steps = self.undo_steps();
        Pin(self.0.table().hash_with_annex(&encode_steps(&steps[..count.min(steps.len())])))
    }

    /// `claimed` if this release has that pin with fewer undo steps, and otherwise its own.
    pub fn nearest_pin(&self, claimed: Pin) -> Pin {
        let mut pins = (0..self.undo_steps().len()).map(|count| self.pin_with_steps(count));
        pins.find(|pin| *pin == claimed).unwrap_or(self.pin())
    }

    /// Checks every byte of the file of undo steps, which errors call `name`.
    pub fn verify_undo(&self, name: &str, file: &Bytes) -> Result<()> {
        let steps = self.undo_steps();
        if total_bytes(steps.iter()) != file.len() as u64 {
            return Err(Error::damaged(name, "it has the wrong length for this release"));
        }
        steps.iter().try_for_each(|step| open_step(name, self.cut_out(step, file), step)?.scrub())
    }

    /// A step's bytes in the file of them all, as far as that goes.
    fn cut_out(&self, step: &UndoStep, file: &Bytes) -> Bytes {
        let steps = self.undo_steps();
        let start = total_bytes(steps.iter().take_while(|it| *it != step));
        let within = |offset: u64| offset.min(file.len() as u64) as usize;
        file.slice(within(start)..within(start.saturating_add(step.bytes)))
    }
}

/// With no steps nothing is added, so that releases from before there were any can be reproduced.
pub(super) fn encode_steps(steps: &[UndoStep]) -> Vec<u8> {
    match steps {
        [] => Vec::new(),
        steps => postcard::to_stdvec(steps).expect("plain data always encodes"),
    }
}

fn total_bytes<'a>(steps: impl Iterator<Item = &'a UndoStep>) -> u64 {
    steps.fold(0, |sum, step| sum.saturating_add(step.bytes))
}

fn open_step(name: &str, bytes: Bytes, step: &UndoStep) -> Result<Table> {
    let table = Table::open(name, bytes)?;
    let is_pinned = table.pages().hash() == Some(step.pin.0);
    is_pinned.then_some(table).ok_or_else(|| Error::WrongPin { file: name.to_owned() })
}

/// The undo steps of a release that a store's folder holds. Its methods read and write the disk, at
/// times for seconds, and may run beside the store.
#[derive(Clone)]
pub struct Undo {
    release: Release,
    disk: Arc<dyn Disk>,
}

impl Undo {
    pub fn new(release: Release, disk: Arc<dyn Disk>) -> Undo {
        Undo { release, disk }
    }

    /// If the ledger has left the release's branch: the fewest steps that lead back to the fork.
    /// `None` if it has not, or if the fork is deeper than they all go.
    pub fn needed(&self) -> Option<Vec<UndoStep>> {
        let notes = Abandoned::list(&*self.disk).into_iter();
        let first = notes.filter(|note| note.covers(&self.release.0)).map(|it| it.first).min()?;
        let mut steps = self.release.undo_steps();
        steps.truncate(steps.iter().position(|step| step.block.height < first.height)? + 1);
        Some(steps)
    }

    /// Whether every byte of the step is here.
    pub fn has(&self, step: &UndoStep) -> bool {
        self.read(step, Table::scrub).is_ok()
    }

    /// Starts to fetch a step. Good pieces are taken from the `shipped` file of all the steps.
    pub fn download(&self, step: &UndoStep, shipped: Option<&Bytes>) -> Result<Download> {
        let donor = shipped.map(|file| self.release.cut_out(step, file));
        Download::named(self.disk.clone(), step.pin, step.file_name(), donor)
    }

    /// A checked piece for a peer, if `pin` is that of a step which is here.
    pub fn piece(&self, pin: Pin, piece: Piece) -> Option<Bytes> {
        let step = self.release.undo_steps().into_iter().find(|step| step.pin == pin)?;
        self.read(&step, |table| piece_of(table, piece)).ok()?
    }

    /// Writes the ledger at the last step's block as a snapshot, for [`crate::Store::reopen`].
    /// `steps` are the first few of the release's.
    pub fn apply(&self, steps: &[UndoStep]) -> Result<()> {
        let tables = steps.iter().map(|step| self.open(step)).collect::<Result<Vec<_>>>()?;
        let Some(last) = tables.last() else { return Ok(()) };
        let span: Span = postcard::from_bytes(last.annex())
            .map_err(|_| last.pages().report("it does not say where it leads"))?;
        let (release, name) = (self.release.0.table(), snapshot_name(&span));
        let heights = release.header_heights().start..u64::from(span.height()) + 1;
        let source =
            Source::Difference { more: vec![release], less: tables.iter().collect(), heights };
        let draft = format!("{name}{SCRATCH_SUFFIX}");
        Draft::new(SumKind::Fast, span, source).save(&*self.disk, &draft, &name, || Ok(()))
    }

    fn open(&self, step: &UndoStep) -> Result<Table> {
        let name = step.file_name();
        open_step(&name, self.disk.map(&name).during("read", &name)?, step)
    }

    /// A step that proves damaged is set aside, and its good pieces serve the next download.
    fn read<T>(&self, step: &UndoStep, read: impl FnOnce(&Table) -> Result<T>) -> Result<T> {
        let result = self.open(step).and_then(|table| read(&table));
        if let Err(error @ Error::Damaged { .. }) = &result {
            tracing::warn!(%error, "setting an undo step aside");
            let name = step.file_name();
            let _ = self.disk.rename(&name, &format!("{name}{DAMAGED_SUFFIX}"));
        }
        result
    }
}
