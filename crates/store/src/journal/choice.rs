//! Which journal a folder opens, when one has been copied over another.
//!
//! Segment numbers say only how often a journal was opened. The markers say which journal was
//! written in this folder, and which came into it as a copy.

use std::collections::BTreeSet;

use bytes::Bytes;

use super::batch::BatchId;
use super::chain::{self, Chain};
use super::marker::Marker;
use super::newest;
use super::segment::{self, Segment};
use crate::disk::Disk;
use crate::error::{Error, Result};

pub(super) struct Choice {
    pub chain: Chain,
    /// The segments that are no part of the chain's past.
    pub orphans: BTreeSet<u32>,
    /// The markers of the chain and of its past, with the latest last.
    pub markers: Vec<Marker>,
    /// The markers of acknowledged batches that the chain lacks.
    pub lost: Vec<Marker>,
}

/// A chain that no other one stands for.
#[derive(Default)]
struct Candidate {
    chain: Chain,
    /// The markers that show where it was written.
    markers: Vec<Marker>,
    /// The markers of chains that hold nothing more than it does.
    past: Vec<Marker>,
    /// The folder's note names it, or its past.
    is_noted: bool,
}

pub(super) fn choose(
    disk: &dyn Disk,
    name: &str,
    segments: &mut [Segment],
    markers: &[Marker],
    continues: impl Fn(&[Bytes], &[Bytes]) -> bool,
    is_superseded: impl Fn(&[Bytes]) -> Result<bool>,
) -> Result<Choice> {
    let (chains, mut orphans) = chain::all(name, segments)?;
    let mut candidates = candidates(chains, markers, newest::read(disk, name), continues);
    // In a folder that was copied as a whole, every marker is a copy and none stands out.
    let was_used_here = markers.iter().any(|it| it.is_original(disk, name));
    let came_in = |marker: &Marker| was_used_here && marker.is_copy(disk, name);
    // A marker that both folders had stays an original, so only the note shows that its journal came too.
    let note_came_in = markers.iter().any(|it| it.has_note && came_in(it));
    let was_put_back = |candidate: &Candidate| {
        candidate.markers.iter().any(came_in) || note_came_in && candidate.is_noted
    };
    let any_was_put_back = candidates.iter().any(was_put_back);

    let mut wanted = (candidates.iter().enumerate())
        .filter(|(_, candidate)| was_put_back(candidate) || !any_was_put_back);
    let first = wanted.next().map(|(index, _)| index);
    for (_, other) in wanted {
        if let Some(first) = first
            && !is_superseded(&other.chain.records)?
        {
            let [one, other] = [other, &candidates[first]].map(|it| files(name, &it.chain));
            return Err(Error::TwoJournals { one, other });
        }
    }
    let Candidate { chain, markers: own, past, .. } =
        first.map(|index| candidates.remove(index)).unwrap_or_default();

    orphans.extend(candidates.iter().flat_map(|other| &other.chain.segments));
    let written = segments.iter().filter(|it| !it.batches.is_empty()).map(|it| it.number);
    orphans.extend(written.filter(|number| Some(number) > chain.segments.last()));
    let is_accounted_for = |marker: &Marker| {
        // A power cut can leave a marker behind a fold.
        let lags = chain.starts_after(marker.last) && !came_in(marker);
        // While another journal is there, the next start needs every marker to make the same choice.
        own.contains(marker) || candidates.is_empty() && (past.contains(marker) || lags)
    };
    let (mut markers, lost): (Vec<_>, Vec<_>) = markers.iter().copied().partition(is_accounted_for);
    markers.sort_by_key(|it| (own.contains(it), it.last.number));
    Ok(Choice { chain, orphans, markers, lost })
}

/// Leaves out each chain that a later one has replaced, or whose records another one starts with or continues.
fn candidates(
    chains: Vec<Chain>,
    markers: &[Marker],
    note: Option<BatchId>,
    continues: impl Fn(&[Bytes], &[Bytes]) -> bool,
) -> Vec<Candidate> {
    let mut found = Vec::<Candidate>::new();
    for chain in chains {
        let markers = Vec::from_iter(markers.iter().copied().filter(|it| chain.has(it.last)));
        let replaces = |later: &Chain| {
            chain.is_left_over_by(later) && markers.iter().all(|it| later.starts_after(it.last))
        };
        let is_noted = note.is_some_and(|it| chain.has(it));
        let holds = |later: &Chain| {
            later.records.starts_with(&chain.records) || continues(&later.records, &chain.records)
        };
        if let Some(later) = found.iter_mut().find(|it| replaces(&it.chain)) {
            later.markers.extend(markers);
            later.is_noted |= is_noted;
        } else if let Some(later) = found.iter_mut().find(|it| holds(&it.chain)) {
            later.past.extend(markers);
            later.is_noted |= is_noted;
        } else {
            found.push(Candidate { chain, markers, past: Vec::new(), is_noted });
        }
    }
    found
}

fn files(name: &str, chain: &Chain) -> String {
    let ends = BTreeSet::from_iter(chain.segments.first().into_iter().chain(chain.segments.last()));
    Vec::from_iter(ends.iter().map(|&&number| segment::file_name(name, number, "*"))).join(" to ")
}
