//! Shares out what callers cost that the machine cannot see: open files, sockets that are silent or
//! closing, and the bytes of frames under way.

use kestrel_protocol::{Origin, PeerId, Shares};

use crate::limits::{CALLER_FRAME_BYTES, IDLE_SOCKETS, SMALL_FRAME_BYTES};

/// Each method that takes something returns the callers that must be dropped to make room.
pub struct Callers {
    /// Each TCP caller holds an open file.
    files: Shares<PeerId>,
    most_files: usize,
    idle: Shares<PeerId>,
    /// Each weighs the bytes that it holds, if those are more than a small frame's.
    buffers: Shares<PeerId>,
}

impl Callers {
    /// A quarter of the process's limit on open files stays for the ledger, the wallet and its own calls.
    pub fn new(file_limit: Option<u64>) -> Self {
        let most_files = file_limit.map_or(usize::MAX, |limit| (limit - limit / 4) as usize);
        let (files, idle, buffers) = Default::default();
        Self { files, most_files, idle, buffers }
    }

    pub fn note_accepted(&mut self, peer: PeerId, origin: Origin) -> Option<PeerId> {
        let is_full = self.files.len() >= self.most_files;
        let dropped = is_full.then(|| self.files.evict(origin)).flatten();
        self.files.insert(peer.0, origin, 1, peer);
        dropped
    }

    /// The caller has yet to send a byte, or the machine has closed it.
    pub fn note_idle(&mut self, peer: PeerId, origin: Origin) -> Option<PeerId> {
        let dropped = (self.idle.len() >= IDLE_SOCKETS).then(|| self.idle.evict(origin)).flatten();
        self.idle.insert(peer.0, origin, 1, peer);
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

    pub fn note_spoken(&mut self, peer: PeerId) {
        self.idle.remove(peer.0);
    }

    pub fn forget(&mut self, peer: PeerId) {
        self.files.remove(peer.0);
        self.idle.remove(peer.0);
        self.buffers.remove(peer.0);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_address_that_holds_the_most_bytes_loses_a_connection_and_a_modest_one_never_does() {
        let [modest, greedy] = [1, 2].map(|host| Origin::of([127, 0, 0, host].into()));
        let (mut callers, share) = (Callers::new(None), CALLER_FRAME_BYTES / 4);
        assert_eq!(callers.note_buffered(PeerId(0), modest, 2 * SMALL_FRAME_BYTES), []);
        let dropped = (1..=5).flat_map(|peer| callers.note_buffered(PeerId(peer), greedy, share));
        assert!(dropped.eq([1, 2].map(PeerId)));
        assert_eq!(callers.note_buffered(PeerId(0), modest, share + 1), [PeerId(3)]);
        assert!(callers.buffers.weight() <= CALLER_FRAME_BYTES);
    }
}
