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
    kinship: (impl Fn(&[Bytes], &[Bytes]) -> bool, impl Fn(&[Bytes], &Bytes) -> bool),
    is_superseded: impl Fn(&[Bytes]) -> Result<bool>,
) -> Result<Choice> {
    let (chains, mut orphans) = chain::all(name, segments)?;
    // In a folder that was copied as a whole, every marker is a copy and none stands out.
    let was_used_here = markers.iter().any(|it| it.is_original(disk, name));
    let came_in = |marker: &Marker| was_used_here && marker.is_copy(disk, name);
    let note = newest::read(disk, name);
    let mut candidates = candidates(chains, markers, note, came_in, kinship);
    // A marker that both folders had stays an original, so only the note shows that its journal came too.
    let note_came_in = markers.iter().any(|it| it.has_note && came_in(it));
    let was_put_back = |candidate: &Candidate| {
        candidate.markers.iter().any(came_in) || note_came_in && candidate.is_noted
    };
    let any_was_put_back = candidates.iter().any(was_put_back);

    let is_wanted = |candidate: &Candidate| was_put_back(candidate) || !any_was_put_back;
    let first = candidates.iter().position(is_wanted);
    for (index, other) in candidates.iter().enumerate() {
        let Some(chosen) = first.filter(|&first| first != index) else { continue };
        let chosen = &candidates[chosen];
        // Without a note, nothing shows whether a folder's own journal has come back too.
        let may_have_come_back = match other.markers.iter().find(|it| it.is_original(disk, name)) {
            Some(own) => {
                !own.has_note
                    || if note_came_in {
                        note.is_none()
                    } else {
                        is_superseded(&chosen.chain.records)?
                    }
            }
            None => false,
        };
        if (is_wanted(other) || may_have_come_back) && !is_superseded(&other.chain.records)? {
            let [one, other] = [other, chosen].map(|it| files(name, &it.chain));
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
    came_in: impl Fn(&Marker) -> bool,
    (continues, restates): (impl Fn(&[Bytes], &[Bytes]) -> bool, impl Fn(&[Bytes], &Bytes) -> bool),
) -> Vec<Candidate> {
    let mut found = Vec::<Candidate>::new();
    for chain in chains {
        let markers = Vec::from_iter(markers.iter().copied().filter(|it| chain.has(it.last)));
        let replaces = |later: &Chain| {
            chain.is_left_over_by(later) && markers.iter().all(|it| later.starts_after(it.last))
        };
        let is_noted = note.is_some_and(|it| chain.has(it));
        // A copy from just before a replacement ends in the same batch as what a crash leaves over.
        let was_put_back = markers.iter().any(|it| came_in(it) && (is_noted || !it.has_note));
        // Whoever puts back a copy with another first record may be unable to use the later one.
        let is_wanted_back = |later: &Chain| {
            was_put_back && chain.records.first().is_some_and(|it| restates(&later.records, it))
        };
        let holds = |later: &Chain| {
            later.records.starts_with(&chain.records)
                || continues(&later.records, &chain.records) && !is_wanted_back(later)
        };
        let stands_for = |later: &Chain| replaces(later) && (!was_put_back || holds(later));
        if let Some(later) = found.iter_mut().find(|it| stands_for(&it.chain)) {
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
