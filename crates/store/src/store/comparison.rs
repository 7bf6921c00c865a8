//! Comparing the entries of a ledger with those of a release that it did not start from.
//!
//! The ledger hash does not cover what a release brings, so two releases may agree in it and differ in
//! their entries. Replaying the logged blocks on the newer one shows that, with nobody's word.

use std::collections::BTreeSet;
use std::sync::Arc;

use kestrel_chain::{BlockId, Chain};
use kestrel_ledger::Delta;

use super::Store;
use crate::error::{During, Result};
use crate::files::{is_release_file, snapshot_height};
use crate::layer::Layer;
use crate::release::Pin;
use crate::resume::chain_at;
use crate::view::LedgerView;

/// How the ledger's entries compare with those that the pinned release leads to.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Comparison {
    /// They are the same at this block, and so in every ledger of this origin that has it.
    Same(BlockId),
    /// Either the release is false, or the earlier one from which the ledger descends.
    Different,
    /// A block is not at hand, or the disk has no room for the replay.
    Unknown,
}

impl Store {
    /// For a store that has just been opened. It gives `None` if the release is missing or on
    /// another branch, if the ledger rests on no release at all, or if it may have absorbed this one unrecorded.
    ///
    /// `changes` runs the token rules for the next block of a store, if that block is at hand.
    pub fn compare_with_release(
        &mut self,
        changes: impl Fn(&Store, &Chain) -> Result<Option<Delta>>,
    ) -> Result<Option<Comparison>> {
        loop {
            let Some(release) = self.release.clone() else { return Ok(None) };
            if !self.on_release || !self.view().rests_on_release() {
                return Ok(None);
            }
            // Tables that name no origin show only the height at which their ledger started.
            let height = release.span().height();
            if self.view().origin() == Some(Pin::UNKNOWN)
                && self.layers()[0].span().height() > height
                && self.view().trail_start() >= height
            {
                return Ok(None);
            }
            match self.compare(release, &changes) {
                Ok(comparison) => return Ok(Some(comparison)),
                Err(_) if self.repair()? || self.release.is_none() => {}
                Err(error) => {
                    tracing::warn!(%error, "cannot compare the ledger with the release snapshot");
                    return Ok(Some(Comparison::Unknown));
                }
            }
        }
    }

    /// Durably removes the node's own snapshots, and goes to the release, or else to the genesis.
    pub fn give_way_to_release(&mut self) -> Result<()> {
        let names = self.layers().iter().filter_map(|layer| layer.file_name());
        let disk = &self.files.disk;
        // From the top down, since upper tables that a crash had left would fit on the release.
        for name in names.filter(|name| !self.files.is_pinned(name)).rev() {
            disk.remove(name).and_then(|()| disk.sync_names()).during("remove", name)?;
        }
        let release = self.release.as_ref().map(|release| release.span().to.id);
        self.resume(&BTreeSet::new(), |block| Some(block) == release)
    }

    /// Removes every snapshot and release that this ledger does not descend from, so that no rewind can
    /// move it to other entries. It is for a copy of a node's folder, which must be opened again.
    pub fn remove_other_origins(self) -> Result<()> {
        let (disk, origin) = (&self.files.disk, self.view().origin().map(|pin| pin.file_name()));
        let own = || self.layers().iter().filter_map(|it| it.file_name()).chain(origin.as_deref());
        let files = disk.list().during("list", "the ledger's folder")?;
        let names = files.iter().map(|file| file.name.as_str());
        names
            .filter(|name| snapshot_height(name).is_some() || is_release_file(name))
            .filter(|name| own().all(|own| own != *name))
            .try_for_each(|name| disk.remove(name).during("remove", name))
    }

    fn compare(
        &self,
        release: Arc<Layer>,
        changes: impl Fn(&Store, &Chain) -> Result<Option<Delta>>,
    ) -> Result<Comparison> {
        let (layers, height) = (self.layers(), release.span().height());
        if self.view().origin() == self.files.pin || Arc::ptr_eq(&layers[0], &release) {
            return Ok(Comparison::Same(self.view().block()));
        }
        let below = layers.partition_point(|layer| layer.span().height() < height);
        let own = self.view_of(&layers[..=below])?;
        let mut trial = self.trial(self.view_of(&[release])?);
        for height in height + 1..=own.block().height {
            let header = own.header(height)?;
            let block = header.and_then(|it| trial.chain().extend_trusted(&self.params, &it).ok());
            let Some(block) = block else { return Ok(Comparison::Unknown) };
            let Some(delta) = changes(&trial, &block)? else { return Ok(Comparison::Unknown) };
            trial.commit(&block.trimmed(0), delta)?;
        }
        let (block, own) = (own.block(), own.survey()?);
        let is_same = own.is_consistent && trial.view().survey()? == own;
        Ok(if is_same { Comparison::Same(block) } else { Comparison::Different })
    }

    fn view_of(&self, layers: &[Arc<Layer>]) -> Result<LedgerView> {
        let chain = chain_at(&self.params, &self.genesis(), layers)?;
        Ok(LedgerView::new(chain, self.supply, layers.to_vec()))
    }

    /// A second store in the same folder. Nobody runs its tasks, so it writes only scratch tables.
    fn trial(&self, start: LedgerView) -> Store {
        let (files, genesis) = (self.files.clone(), self.genesis.clone());
        let empty = Store::empty(files, self.params.clone(), self.limits, self.supply, genesis);
        Store { durable: start.layers().len(), recent: [start].into(), ..empty }
    }
}
