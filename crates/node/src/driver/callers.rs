//! Shares out what callers cost that the machine cannot see: open files, sockets that are closing, and
//! the bytes of frames under way.

use kestrel_protocol::{Origin, PeerId, Shares};

use crate::limits::{CALLER_FRAME_BYTES, IDLE_SOCKETS, SMALL_FRAME_BYTES};
use crate::net::porch::Porch;

/// How the process's limit on open files is divided.
#[derive(Clone, Copy)]
pub struct Files {
    pub porch_places: usize,
    /// For the callers that the machine knows of.
    known: usize,
}

impl Files {
    /// A quarter stays for the ledger, the wallet and the node's own calls.
    pub fn within(limit: Option<u64>) -> Self {
        let callers = limit.map_or(usize::MAX, |limit| (limit - limit / 4) as usize);
        let porch_places = (callers / 3 / Porch::FILES_PER_PLACE).clamp(1, IDLE_SOCKETS);
        Self { porch_places, known: callers.saturating_sub(porch_places * Porch::FILES_PER_PLACE) }
    }
}

/// Each method that takes something returns the callers that must be dropped to make room.
pub struct Callers {
    /// Each TCP caller holds an open file.
    files: Shares<PeerId>,
    most_files: usize,
    closing: Shares<PeerId>,
    /// Each weighs the bytes that it holds, if those are more than a small frame's.
    buffers: Shares<PeerId>,
}

impl Callers {
    pub fn new(Files { known: most_files, .. }: Files) -> Self {
        let (files, closing, buffers) = Default::default();
        Self { files, most_files, closing, buffers }
    }

    pub fn note_accepted(&mut self, peer: PeerId, origin: Origin) -> Option<PeerId> {
        let is_full = self.files.len() >= self.most_files;
        let dropped = is_full.then(|| self.files.evict(origin)).flatten();
        self.files.insert(peer.0, origin, 1, peer);
        dropped
    }

    pub fn note_closing(&mut self, peer: PeerId, origin: Origin) -> Option<PeerId> {
        let is_full = self.closing.len() >= IDLE_SOCKETS;
        let dropped = is_full.then(|| self.closing.evict(origin)).flatten();
        self.closing.insert(peer.0, origin, 1, peer);
        dropped
    }

    pub fn note_buffered(&mut self, peer: PeerId, origin: Origin, bytes: usize) -> Vec<PeerId> {
        if bytes <= SMALL_FRAME_BYTES {
            self.buffers.remove(peer.0);
            return Vec::new();
        }
        self.buffers.insert(peer.0, origin, bytes, peer);
        let evict = || {
            let is_over = self.buffers.weight() > CALLER_FRAME_BYTES;
            is_over.then(|| self.buffers.evict(origin))?
        };
        std::iter::from_fn(evict).collect()
    }

    pub fn forget(&mut self, peer: PeerId) {
        self.files.remove(peer.0);
        self.closing.remove(peer.0);
        self.buffers.remove(peer.0);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_address_that_holds_the_most_bytes_loses_a_connection_and_a_modest_one_never_does() {
        let [modest, greedy] = [1, 2].map(|host| Origin::of([127, 0, 0, host].into()));
        let (mut callers, share) = (Callers::new(Files::within(None)), CALLER_FRAME_BYTES / 4);
        assert_eq!(callers.note_buffered(PeerId(0), modest, 2 * SMALL_FRAME_BYTES), []);
        let dropped = (1..=5).flat_map(|peer| callers.note_buffered(PeerId(peer), greedy, share));
        assert!(dropped.eq([1, 2].map(PeerId)));
        assert_eq!(callers.note_buffered(PeerId(0), modest, share + 1), [PeerId(3)]);
        assert!(callers.buffers.weight() <= CALLER_FRAME_BYTES);
    }
}
