//! The filters that providers' annexes name, as they come from the swarm. Providers that agree share
//! them, and they are asked for as soon as a statement is here, so they are ready before the ledger is.

use std::collections::BTreeMap;

use bytes::Bytes;

use super::calls::{Calls, Purpose};
use crate::filter::FilterHash;
use crate::query::{Answer, Query};
use crate::{Annex, Digest};

#[derive(Default)]
pub(super) struct Excerpts(BTreeMap<Annex, Fetch>);

#[derive(Default)]
struct Fetch {
    /// Filters have been asked for down to this depth.
    depth: u8,
    /// The requests that are open, and the depth of each.
    open: Vec<(u64, u8)>,
    digest: Option<Digest>,
    filters: Vec<(FilterHash, Bytes)>,
    has_failed: bool,
    /// A lane has wanted it since the last sweep.
    is_wanted: bool,
}

pub(super) enum Progress {
    Coming,
    /// The hashes of the filters that were asked for, oldest first. [`Excerpts::filter`] has them all.
    Whole(Vec<FilterHash>),
    Failed,
}

impl Excerpts {
    /// Asks for the filters of the `count` blocks that end in the annex's, unless that has been done.
    pub fn fetch(&mut self, annex: Annex, count: u8, calls: &mut Calls<Purpose>) -> Progress {
        let fetch = self.0.entry(annex).or_default();
        for depth in (fetch.depth..count).filter(|_| !fetch.has_failed) {
            fetch.open.push((calls.ask_swarm(Query::Excerpt { annex, depth }), depth));
        }
        (fetch.depth, fetch.is_wanted) = (fetch.depth.max(count), true);
        match &fetch.digest {
            _ if fetch.has_failed => Progress::Failed,
            Some(Digest(hashes)) if fetch.open.is_empty() => {
                Progress::Whole(hashes[..count.into()].iter().rev().copied().collect())
            }
            _ => Progress::Coming,
        }
    }

    /// Takes the answer to one of its own requests, and ignores any other.
    pub fn answer(&mut self, request: u64, answer: Option<&Answer>) {
        for (&annex, fetch) in &mut self.0 {
            for (_, depth) in fetch.open.extract_if(.., |(id, _)| *id == request) {
                match answer {
                    Some(Answer::Excerpt(excerpt))
                        if let Some(hash) = excerpt.check(annex, depth) =>
                    {
                        fetch.digest = Some(excerpt.digest.clone());
                        fetch.filters.push((hash, excerpt.filter.clone()));
                    }
                    _ => fetch.has_failed = true,
                }
            }
        }
    }

    pub fn filter(&self, hash: &FilterHash) -> Option<&[u8]> {
        let mut filters = self.0.values().flat_map(|fetch| &fetch.filters);
        filters.find(|(its, _)| its == hash).map(|(_, filter)| &filter[..])
    }

    /// Drops what no lane has asked for since the last sweep, unless one `claims` a filter of it.
    pub fn sweep(&mut self, claims: impl Fn(&FilterHash) -> bool) {
        self.0.retain(|_, fetch| {
            std::mem::take(&mut fetch.is_wanted)
                || fetch.filters.iter().any(|(hash, _)| claims(hash))
        });
    }
}
