//! A provider's full node, as the peer that the provider's driver plays.

use kestrel_chain::Chain;
use kestrel_protocol::Message;
use kestrel_protocol::limits::MAX_HEADERS;

use crate::catalogue::{Catalogue, headers_after};
use crate::cpu::rpc_cost;
use crate::engine::Nanos;

/// Where a provider's two possible full nodes stand.
#[derive(Clone, Debug)]
pub struct Tips {
    pub honest: Chain,
    /// The one that accepts invalid blocks.
    pub lenient: Chain,
}

pub fn announcement(tip: &Chain) -> Message {
    Message::Tip { tip: tip.id(), headers: vec![*tip.header()] }
}

/// The answer to a request, and how long it takes.
pub fn answer(request: Message, tip: &Chain, catalogue: &Catalogue) -> Option<(Message, Nanos)> {
    Some(match request {
        Message::GetHeaders { want, locator } => {
            let branch = catalogue.get(want).map_or(tip, |mined| &mined.chain);
            let (parent, headers) =
                headers_after(branch, &locator, MAX_HEADERS).unwrap_or((want, Vec::new()));
            (Message::Headers { parent, headers }, rpc_cost(0))
        }
        Message::GetBundle { block, .. } => match catalogue.get(block) {
            Some(mined) => {
                let bundle =
                    Message::Bundle { block, part: 0, parts: 1, bytes: mined.wire.clone() };
                (bundle, rpc_cost(mined.raw.len()))
            }
            None => (Message::NotHeld { block }, rpc_cost(0)),
        },
        _ => return None,
    })
}
