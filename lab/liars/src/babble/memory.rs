//! What a babbler has seen go by. Messages that are built from it get past a peer's first checks.

use std::collections::VecDeque;
use std::net::SocketAddr;
use std::sync::Arc;

use bitcoin::hashes::Hash;
use bytes::Bytes;
use kestrel_chain::{BlockHash, BlockId, Header};
use kestrel_ledger::LedgerHash;
use kestrel_protocol::{Message, NodeKey, Nonce, Statement};
use rand::Rng;

/// How many it keeps of each sort of thing.
const KEPT: usize = 32;

/// The last few distinct things of one sort, oldest first.
pub struct Recent<T>(VecDeque<T>);

impl<T> Default for Recent<T> {
    fn default() -> Self {
        Self(VecDeque::new())
    }
}

impl<T: Clone + PartialEq> Recent<T> {
    fn note(&mut self, item: &T) {
        self.0.retain(|other| other != item);
        self.0.drain(..self.0.len().saturating_sub(KEPT - 1));
        self.0.push_back(item.clone());
    }

    pub fn newest_first(&self) -> impl Iterator<Item = &T> {
        self.0.iter().rev()
    }

    pub fn newest(&self) -> Option<T> {
        self.0.back().cloned()
    }

    pub fn any(&self, rng: &mut impl Rng) -> Option<T> {
        self.0.get(rng.random_range(0..self.0.len().max(1))).cloned()
    }
}

#[derive(Default)]
pub struct Memory {
    /// The blocks that its own machine has reached.
    pub tips: Recent<BlockId>,
    /// Every block that was named, on any branch or none.
    pub blocks: Recent<BlockId>,
    pub ledgers: Recent<(BlockId, LedgerHash)>,
    /// Runs of headers, each with the block that it ends in.
    pub headers: Recent<(BlockId, Vec<Header>)>,
    pub statements: Recent<Arc<Statement>>,
    pub nonces: Recent<Nonce>,
    /// The bytes of bundles, outlines and slices.
    pub pieces: Recent<Bytes>,
    pub bodies: Recent<Bytes>,
    pub calls: Recent<u64>,
    pub addresses: Recent<SocketAddr>,
    pub keys: Recent<NodeKey>,
    /// The port that its own machine listens on, or 0.
    pub port: u16,
    pub roster_number: u32,
}

impl Memory {
    pub fn tip(&self) -> BlockId {
        self.tips.newest().unwrap_or(BlockId { height: 0, hash: BlockHash::all_zeros() })
    }

    pub fn reached(&mut self, block: BlockId, ledger: LedgerHash) {
        self.tips.note(&block);
        self.ledgers.note(&(block, ledger));
    }

    pub fn ledger_at(&self, block: BlockId) -> Option<LedgerHash> {
        self.ledgers.newest_first().find(|(known, _)| *known == block).map(|(_, ledger)| *ledger)
    }

    /// Takes in a message from its own machine.
    pub fn note_own(&mut self, message: &Message) {
        match message {
            Message::Hello(hello) => {
                self.roster_number = hello.roster_number;
                self.port = hello.profile.port.unwrap_or(self.port);
            }
            Message::Welcome(welcome) => self.roster_number = welcome.roster_number,
            Message::Tip { tip, .. } | Message::Holds { to: tip, .. } => self.tips.note(tip),
            _ => {}
        }
        self.note(message);
    }

    pub fn note(&mut self, message: &Message) {
        use Message::*;
        subject(message).iter().for_each(|block| self.blocks.note(block));
        match message {
            Hello(hello) => hello.nonce.iter().for_each(|nonce| self.nonces.note(nonce)),
            Welcome(welcome) => {
                welcome.referrals.iter().for_each(|address| self.addresses.note(address));
                welcome.fresh.iter().for_each(|it| self.note_statement(&Arc::new(it.clone())));
            }
            Tip { tip, headers } if !headers.is_empty() => {
                self.headers.note(&(*tip, headers.clone()));
            }
            Headers { parent, headers } if let Some(last) = headers.last() => {
                let height = parent.height.saturating_add(headers.len() as u32);
                self.headers.note(&(BlockId { height, hash: last.block_hash() }, headers.clone()));
            }
            Statements(statements) => statements.iter().for_each(|it| self.note_statement(it)),
            Bundle { bytes, .. } | Outline { bytes, .. } | Slice { bytes, .. } => {
                self.pieces.note(bytes);
            }
            Move(address) => self.addresses.note(address),
            Expect(contact) | Introduction(Some(contact)) => {
                self.addresses.note(&contact.address);
                self.keys.note(&contact.key);
            }
            Peers(addresses) => addresses.iter().for_each(|address| self.addresses.note(address)),
            Ask { call, body, .. } => {
                self.calls.note(call);
                self.bodies.note(body);
            }
            Answer { body: Some(body), .. } | Tell { body, .. } => self.bodies.note(body),
            _ => {}
        }
    }

    fn note_statement(&mut self, statement: &Arc<Statement>) {
        let claim = &statement.claim;
        self.statements.note(statement);
        self.blocks.note(&claim.block);
        if let (Some(ledger), None) = (claim.ledger, self.ledger_at(claim.block)) {
            self.ledgers.note(&(claim.block, ledger));
        }
    }
}

/// The block that a message is about.
pub fn subject(message: &Message) -> Option<BlockId> {
    use Message::*;
    match message {
        Tip { tip: block, .. }
        | GetHeaders { want: block, .. }
        | Headers { parent: block, .. }
        | Holds { to: block, .. }
        | GetBundle { block, .. }
        | Bundle { block, .. }
        | NotHeld { block }
        | Have { block, .. }
        | GetSlices { block, .. }
        | Outline { block, .. }
        | Slice { block, .. }
        | Cancel { block, .. }
        | Push { block, .. }
        | NoSlices { block } => Some(*block),
        Statements(statements) => Some(statements.last()?.claim.block),
        Welcome(welcome) => Some(welcome.fresh.as_ref()?.claim.block),
        _ => None,
    }
}
