//! What the crate's unit tests share.

use bitcoin::hashes::Hash;
use kestrel_chain::{Checkpoint, Params, Txid};
use kestrel_ledger::Genesis;
use kestrel_network::{Network, Roster};

/// A network with no tokens and no providers.
pub fn network() -> Network {
    let checkpoint =
        Checkpoint::genesis(bitcoin::constants::genesis_block(bitcoin::Network::Regtest).header);
    Network {
        name: "test".into(),
        mark: 0,
        coin_prefix: "bcrt".into(),
        private_addresses: false,
        maintainer: None,
        keys: None,
        revoked: Vec::new(),
        signatures: Vec::new(),
        release: None,
        roster: Roster::new(1, Vec::new()),
        chain: Params::bitcoin_regtest(),
        genesis: Genesis { block: checkpoint.id, txid: Txid::all_zeros(), allocations: Vec::new() },
        checkpoint,
    }
}
