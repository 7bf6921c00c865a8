//! Taking the ledger back, to follow another branch or to check its work.

use std::collections::BTreeSet;
use std::sync::Arc;

use kestrel_chain::{BlockId, Chain};

use super::{Store, find_damage};
use crate::abandoned::Abandoned;
use crate::error::Result;
use crate::layer::Layer;
use crate::overlay::Overlay;
use crate::resume::chain_at;
use crate::view::LedgerView;

/// How the applied chain lies beside another branch.
struct Fork {
    /// The applied blocks up to this height may stay.
    height: u32,
    /// The lowest applied block in whose place the branch is known to have another.
    replaced: Option<BlockId>,
}

impl Store {
    /// Goes back to the newest state on the branch of `toward`: in memory, else a snapshot, else
    /// the genesis. Snapshots that are not on that branch are removed.
    ///
    /// Going below the release may cost the whole history. So the ledger does that only for a
    /// branch that forks there, and stops at the release for one that merely ends below it.
    pub fn rewind(&mut self, toward: &Chain) -> Result<()> {
        let fork = self.find_fork(toward)?;
        self.go_back_to(&fork, toward)
    }

    /// Goes back to the newest state that rests on no run proof of a block above this height, and
    /// removes the snapshots that do. That may be a release above those proofs.
    pub fn drop_proven(&mut self, above: u32) -> Result<()> {
        self.finish_flushes(0);
        // A fall-back from damage may end in another snapshot that rests on proofs.
        while let Some(proven) = self.view().proven().filter(|proven| proven.last > above) {
            let spans = self.layers().iter().map(|layer| layer.span());
            let sound = spans.filter(|span| span.proven.is_none_or(|it| it.last <= above));
            let lowest = proven.first.saturating_sub(1).max(above);
            let height = sound.map(|span| span.height()).fold(lowest, u32::max);
            let tip = self.chain().clone();
            match self.floor() > height {
                true => self.go_back_to_release()?,
                false => self.go_back_to(&Fork { height, replaced: None }, &tip)?,
            }
            if self.chain().height() >= tip.height() {
                break;
            }
        }
        Ok(())
    }

    fn go_back_to_release(&mut self) -> Result<()> {
        let release = self.release.as_ref().map(|release| release.span().to.id);
        self.resume_lower(|block| Some(block) == release)?;
        find_damage(self.layers());
        self.repair().map(drop)
    }

    fn go_back_to(&mut self, fork: &Fork, toward: &Chain) -> Result<()> {
        let snapshots = self.snapshots();
        match self.recent.iter().rposition(|view| view.block().height <= fork.height) {
            Some(position) => {
                let old = self.view().clone();
                self.recent.truncate(position + 1);
                self.moved_back_from(&old);
            }
            None => self.roll_back(fork, toward)?,
        }
        // A crash now falls back on an older snapshot, which an earlier process may have written.
        if self.snapshots() != snapshots {
            find_damage(&self.layers()[..self.durable]);
        }
        self.repair().map(drop)
    }

    /// Distrusts memory and checks every page again. Goes back to the newest sound snapshot that is
    /// below the tip and on the branch of `toward`, or else to the release.
    pub fn revalidate(&mut self, toward: &Chain) -> Result<()> {
        let fork = self.find_fork(toward)?;
        let below_tip = self.chain().height().saturating_sub(1).max(self.floor());
        self.roll_back(&Fork { height: fork.height.min(below_tip), ..fork }, toward)?;
        while let Err(error) = self.view().scrub() {
            tracing::warn!(%error, "revalidation found damage");
            self.repair()?;
        }
        self.repair().map(drop)
    }

    /// The release's height if the ledger builds on it, and otherwise the genesis's.
    fn floor(&self) -> u32 {
        self.release.as_ref().filter(|_| self.on_release).unwrap_or(&self.genesis).span().height()
    }

    /// Repairs any damage that it meets, because a misread header must not pass for a fork.
    fn find_fork(&mut self, toward: &Chain) -> Result<Fork> {
        self.finish_flushes(0);
        loop {
            match self.compare_with(toward) {
                Err(_) if self.repair()? => {}
                found => return found,
            }
        }
    }

    fn compare_with(&self, toward: &Chain) -> Result<Fork> {
        let top = toward.height().min(self.chain().height());
        let (mut shared, mut differs) = (None, None);
        for block in toward.ancestor(top).into_iter().flat_map(Chain::iter) {
            if self.view().contains(block.id())? {
                shared = Some(block.height());
                break;
            }
            differs = Some(block.height());
        }
        let Some(height) = differs else {
            return Ok(Fork { height: top.max(self.floor()), replaced: None });
        };
        let header = self.view().header(height)?;
        let replaced = header.map(|header| BlockId { height, hash: header.block_hash() });
        Ok(Fork { height: shared.unwrap_or(self.genesis().id.height), replaced })
    }

    /// Goes back to the newest snapshot at or below the fork, or to one further up the other branch.
    fn roll_back(&mut self, fork: &Fork, toward: &Chain) -> Result<()> {
        let (old, disk) = (self.view().clone(), self.files.disk.clone());
        let through = old.block().height.max(toward.height());
        if let Some(first) = fork.replaced.filter(|_| self.files.pin.is_some()) {
            Abandoned { first, through }.save(&*disk);
        }

        let durable = &old.layers()[..self.durable];
        let kept = &durable[..durable.partition_point(|it| it.span().height() <= fork.height)];
        let release = self.release.as_ref().map(|release| release.span().to);
        // Below the release, files outside the ledger's own stack may be the better start.
        if kept.last().is_some_and(|top| Some(top.span().height()) >= release.map(|r| r.id.height))
            && let Ok(chain) = chain_at(&self.params, &self.genesis(), kept)
        {
            self.recent = [LedgerView::new(chain, self.supply, kept.to_vec())].into();
            self.moved_back_from(&old);
            return Ok(());
        }

        let is_on_branch = |block: BlockId| match block.height <= fork.height {
            true => old.contains(block).unwrap_or(false),
            false => !old.contains(block).unwrap_or(true) && toward.contains(block),
        };
        for note in Abandoned::list(&*disk).iter().filter(|note| toward.contains(note.first)) {
            note.withdraw(&*disk);
        }
        // A release on a third branch has lost to this one too.
        if let Some(release) = release.filter(|it| !self.on_release && it.work < toward.work())
            && toward.ancestor(release.id.height).is_some_and(|block| block.id() != release.id)
        {
            Abandoned { first: release.id, through }.save(&*disk);
        }
        self.resume_lower(is_on_branch)
    }

    /// Goes to the newest snapshot whose block is `acceptable`, and sees that the next start does too.
    pub fn resume_lower(&mut self, acceptable: impl Fn(BlockId) -> bool) -> Result<()> {
        self.resume(&BTreeSet::new(), acceptable)?;
        self.retire_orphans();
        // The notes and removals decide which branch the next start takes, and the next snapshot
        // may be far off. If the sync fails, a power cut costs only this rollback over again.
        if let Err(error) = self.files.disk.sync_names() {
            tracing::warn!(%error, "cannot make the change of branch durable");
        }
        Ok(())
    }

    /// Tables that were kept for a missing release or an unreadable file would bring a branch back at the next start.
    fn retire_orphans(&self) {
        self.files.retire_if(|height, _| height > self.chain().height());
    }

    fn moved_back_from(&mut self, old: &LedgerView) {
        let tip = self.view().clone();
        let durable = &old.layers()[..self.durable];
        let shared =
            durable.iter().zip(tip.layers()).take_while(|(a, b)| Arc::ptr_eq(a, b)).count();
        durable[shared..]
            .iter()
            .rev()
            .filter_map(|layer| layer.file_name())
            .for_each(|name| self.files.retire(name));
        self.retire_orphans();
        let bottom = &tip.layers()[0];
        let is_given = self.release.iter().chain([&self.genesis]).any(|it| Arc::ptr_eq(it, bottom));
        self.durable = shared.max(usize::from(is_given));
        self.overlay = Overlay::over(tip.layers());
        if self.limits.burst_changes > 0 {
            let left = |layer: &&Arc<Layer>| !tip.layers().iter().any(|it| Arc::ptr_eq(it, layer));
            let tables = old.layers().iter().filter(|layer| layer.on_disk().is_some());
            self.abandoned = tables.filter(left).cloned().collect();
        }
    }
}
