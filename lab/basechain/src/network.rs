//! The token that a simulated history launches.

use kestrel_network::{Network, Roster};
use kestrel_traffic::{History, World};

/// Its network file, with no maintainer and no release. `world` must be fresh from `history`, and
/// is left with the block after the genesis block next.
pub fn network(history: &History, world: &mut World, roster: Roster) -> Network {
    let first = world.blocks().nth(1).expect("every history has a genesis block");
    Network {
        name: "Kestrel lab".into(),
        mark: history.mark,
        coin_prefix: "bcrt".into(),
        private_addresses: true,
        maintainer: None,
        keys: None,
        revoked: Vec::new(),
        signatures: Vec::new(),
        release: None,
        roster,
        chain: history.params.clone(),
        genesis: world.genesis().clone(),
        checkpoint: first.chain.checkpoint(),
    }
}
