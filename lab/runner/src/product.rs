//! What the lab must know of the product's files.

use std::net::SocketAddr;
use std::path::Path;
use std::process::Command;

use anyhow::{Context, Result};
use bitcoin::BlockHash;
use bitcoin::hashes::Hash as _;
use kestrel_network::{Monitor, Network, Provider, Roster, SigningKey};
use kestrel_scenario::{Hash, Host, Timeline};

use crate::stage::Stage;

const SNAPSHOT_SUFFIX: &str = ".table";

/// The block of a snapshot file, which is called `HEIGHT-HASH-FROM.table`.
pub fn snapshot_block(name: &str) -> Option<Hash> {
    name.strip_suffix(SNAPSHOT_SUFFIX)?.split('-').nth(1)?.parse().ok()
}

pub fn hash(block: BlockHash) -> Hash {
    Hash(block.to_byte_array())
}

/// Every machine derives the same keys, so none has to be handed round. They guard nothing.
pub fn provider_key(seed: u64, index: u32) -> SigningKey {
    let material = format!("{seed} {index}");
    SigningKey::from_bytes(&blake3::derive_key("kestrel lab provider key", material.as_bytes()))
}

/// A build from before there were monitors plays every scenario without them.
pub fn has_monitors(binary: &Path) -> bool {
    Command::new(binary).args(["monitor", "--help"]).output().is_ok_and(|it| it.status.success())
}

pub fn monitor_key(seed: u64, monitor: Host) -> SigningKey {
    let material = format!("{seed} {monitor}");
    SigningKey::from_bytes(&blake3::derive_key("kestrel lab monitor key", material.as_bytes()))
}

/// The API token of a trader that another machine calls. Like the keys above, it is no secret.
pub fn api_token(seed: u64, node: u32) -> String {
    hex::encode(blake3::derive_key("kestrel lab API token", format!("{seed} {node}").as_bytes()))
}

pub fn roster(seed: u64, addresses: impl IntoIterator<Item = SocketAddr>) -> Roster {
    let provider = |(index, address): (u32, SocketAddr)| Provider {
        name: Host::Provider(index).to_string(),
        key: (&provider_key(seed, index)).into(),
        addresses: vec![address.into()],
    };
    Roster::new(1, (0..).zip(addresses).map(provider).collect())
}

/// Gives the world's network file this run's roster, and its providers' signatures of the release. Their
/// folders are copies of the ledger from which that was built.
pub fn write_network_file(stage: &Stage, timeline: &Timeline) -> Result<()> {
    let providers = timeline.providers.len() as u32;
    let addresses = (0..providers).map(|index| stage.layout.peer_address(Host::Provider(index)));
    let mut network = Network::read(&stage.world.network_file())?;
    // A build that signs no release in its own world can't read signatures either.
    let signed = network.release_ledger_hash();
    (network.roster, network.signatures) = (roster(stage.seed, addresses), Vec::new());
    network.roster.poll_window = timeline.poll_window_s();
    network.roster.monitors.extend(stage.layout.monitors().map(|host| Monitor {
        name: host.to_string(),
        key: (&monitor_key(stage.seed, host)).into(),
        addresses: vec![stage.layout.peer_address(host).into()],
    }));
    if let Some(ledger_hash) = signed {
        (0..providers)
            .for_each(|it| network.sign_release(ledger_hash, &provider_key(stage.seed, it)));
    }
    network.write(&stage.network_file()).context("cannot write the network file")
}
