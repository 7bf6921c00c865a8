//! On whose word an answer rests.
//!
//! A neighbour on standby only passes on what others have shown it, and those may be this node's own
//! carriers. So answers make a quorum only if they came by *paths* that have no node in common. Two liars
//! can't be on three of those. A liar can name any path, but it is on each of them itself.

use std::net::SocketAddr;

use kestrel_protocol::Target;
use serde::{Deserialize, Serialize};

use crate::limits::{MAX_PATHS, PATH_NODES, QUORUM};
use crate::message::encode;

/// What all who dial a node call it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Name(pub [u8; 8]);

impl Name {
    /// A relay goes by its address, since it could show each caller another key.
    pub fn of(dialled: Target) -> Option<Self> {
        let named: Result<SocketAddr, _> = match dialled {
            Target::Relay(address) | Target::Punched { address, .. } => Ok(address),
            Target::Provider(provider) => Err(provider),
            _ => return None,
        };
        blake3::hash(&encode(&named)).as_bytes().first_chunk().copied().map(Self)
    }
}

/// The nodes that an answer came through, beginning with a carrier.
pub type Path = Vec<Name>;

/// The paths of a standby's answer, which end with that peer.
pub(super) fn through(peer: Name, mut paths: Vec<Path>) -> Vec<Path> {
    paths.iter_mut().for_each(|path| path.push(peer));
    paths
}

/// Those that are worth passing on: the shortest from each carrier.
pub(super) fn shortest<'a>(paths: impl Iterator<Item = &'a Path>) -> Vec<Path> {
    let mut paths = Vec::from_iter(paths.filter(|it| (1..PATH_NODES).contains(&it.len())));
    paths.sort_by_key(|path| (path[0], path.len()));
    paths.dedup_by_key(|path| path[0]);
    paths.sort_by_key(|path| path.len());
    paths.into_iter().take(MAX_PATHS).cloned().collect()
}

/// How many of some answers, up to a quorum, came by paths that have no node in common.
pub(super) fn independent<'a>(answers: impl Iterator<Item = &'a Vec<Path>>) -> usize {
    fn can_pick(count: usize, answers: &[&Vec<Path>], used: &[Name]) -> bool {
        let is_free = |path: &&Path| path.iter().all(|name| !used.contains(name));
        count == 0
            || (0..answers.len()).any(|at| {
                let mut free = answers[at].iter().filter(is_free);
                free.any(|path| can_pick(count - 1, &answers[at + 1..], &[used, path].concat()))
            })
    }
    let answers = Vec::from_iter(answers);
    (1..=QUORUM).take_while(|count| can_pick(*count, &answers, &[])).count()
}
