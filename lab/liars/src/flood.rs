//! Messages that nobody asked for.

use std::net::SocketAddr;
use std::sync::Arc;

use bitcoin::hashes::Hash;
use bytes::Bytes;
use kestrel_chain::{BlockHash, BlockId};
use kestrel_ledger::LedgerHash;
use kestrel_protocol::{Claim, Form, Message, Service, SliceSet, Statement};

use crate::plot::Plot;

static JUNK: [u8; 16_000] = [0x5a; 16_000];

/// The `count`th message of a flood. Between them they cost the victim bytes, signature checks,
/// disk reads, and room in every table that a peer can add to.
pub fn message(plot: &Plot, tip: BlockId, count: u64, unix_ms: u64) -> Message {
    let noise = plot.hash(&count.to_le_bytes());
    let unknown = BlockId { height: tip.height + 1, hash: BlockHash::from_byte_array(noise) };
    let bytes = Bytes::from_static(&JUNK);
    match noise[0] % 10 {
        0 => Message::Slice { block: tip, index: noise[1], form: Form::Plain, bytes },
        1 => Message::Bundle { block: unknown, part: 0, parts: u8::MAX, bytes },
        2 => Message::Tip { tip: unknown, headers: Vec::new() },
        3 => Message::Have { block: unknown, slices: SliceSet::first(usize::from(noise[1])) },
        4 => Message::GetBundle { block: tip, waited_ms: 0 },
        5 => Message::GetHeaders { want: tip, locator: vec![unknown; 16] },
        6 => Message::GetPeers,
        // Port 0 takes no connections, so a victim that believes this dials nobody.
        7 => Message::Peers(vec![SocketAddr::from(([127, 0, 0, 1], 0))]),
        8 => Message::Tell { service: Service::Market, body: bytes },
        _ => {
            let claim = Claim::new(0, (unknown, Some(LedgerHash(noise))), unix_ms, 1);
            Message::Statements(vec![Arc::new(Statement { claim, signature: [noise; 2] })])
        }
    }
}
