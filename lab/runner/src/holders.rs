//! The wallet that every node has in the home world, unless it is a trader's.
//!
//! A node that is off at time zero can't be asked to make one, and no machine can reach another's
//! wallets. So the seeds follow from the run's seed. Each machine writes its nodes' wallets into
//! their folders, and machine 0 pays them before time zero. A node that is away must find that
//! payment as it catches up.

use std::collections::BTreeSet;
use std::sync::Arc;

use anyhow::Result;
use kestrel_basechain::Order;
use kestrel_scenario::{Action, Host, HostEvent, Start, Timeline};
use kestrel_store::Folder;
use kestrel_traffic::Payment;
use kestrel_wallet::{Network, Origin, Seed, Signer, Vault, Wallet};
use kestrel_worker::wallet::WalletFile;
use rayon::prelude::*;
use tokio::task::block_in_place;

use crate::chain::BaseChain;
use crate::stage::Stage;

/// What a wallet is paid, apart from its node's number, which makes every balance differ.
const TOKENS: u64 = 1_000;
const COIN_SATS: u64 = 10_000_000;
/// The amounts of this many fit one payload, and so many fit the room that a block has for them.
const WALLETS_PER_TRANSACTION: usize = 16;
const WALLETS_PER_BLOCK: usize = 50 * WALLETS_PER_TRANSACTION;
/// Paying a whole fleet would take 250 large blocks, which every node would have to catch up.
const MOST_PAID: usize = 5 * WALLETS_PER_BLOCK;

/// The nodes that get such a wallet.
fn holders(timeline: &Timeline) -> Vec<u32> {
    let own = timeline.wallets().into_iter().filter(|(node, maker)| node == maker);
    own.map(|(node, _)| node).filter(|&node| node >= timeline.world.traders).collect()
}

/// Every buyer, and an even draw of all holders. The others' wallets must show nothing.
fn paid(timeline: &Timeline) -> Vec<u32> {
    let holders = holders(timeline);
    let buyers = timeline.steps.iter().filter_map(|step| match step.action {
        Action::Host(Host::Node(node), HostEvent::Purchase {}) => Some(node),
        _ => None,
    });
    let drawn = holders.iter().copied().step_by(holders.len().div_ceil(MOST_PAID).max(1));
    Vec::from_iter(BTreeSet::from_iter(buyers.chain(drawn)))
}

pub fn network(stage: &Stage) -> Result<Network> {
    let facts = kestrel_network::Network::read(&stage.network_file())?;
    Ok(Network::new(facts.id(), &facts.coin_prefix, facts.mark, facts.genesis.block.height)?)
}

/// A node's wallet, made when the chain was at `height`.
fn wallet(stage: &Stage, network: Network, node: u32, height: u32) -> Result<Wallet> {
    let material = format!("{} {node}", stage.seed);
    let entropy = blake3::derive_key("kestrel lab wallet seed", material.as_bytes());
    let seed = Seed::from_entropy(*entropy.first_chunk().expect("32 bytes"));
    let (vault, signer) =
        (Vault::seal(&seed, "", 0, [0; 24])?, Signer::new(&seed, network.coin_type));
    Ok(Wallet::create(network, vault, signer, Origin::New { height }))
}

/// Gives this machine's nodes their wallets, each as old as the node's ledger.
pub fn install(stage: &Stage, timeline: &Timeline) -> Result<()> {
    let mut nodes = holders(timeline);
    nodes.retain(|node| stage.layout.my_nodes().contains(node));
    let install = |&node: &u32| {
        let age = match timeline.nodes[node as usize].start {
            Start::Following => 0,
            Start::Away { blocks } => blocks,
            Start::Release | Start::Empty => timeline.world.snapshot_age_blocks,
        };
        let (network, height) = (network(stage)?, stage.world.history.height() - age);
        let mut wallet = wallet(stage, network, node, height)?;
        wallet.receive(false);
        let folder = Arc::new(Folder::open(stage.folder(Host::Node(node)))?);
        Ok(WalletFile::new(folder, network).install(wallet, Vec::new())?)
    };
    block_in_place(|| nodes.par_iter().try_for_each(install))
}

/// Pays wallets of every machine some tokens and base coin, and has the reference follow them.
pub async fn fund(stage: &Stage, timeline: &Timeline, chain: &BaseChain) -> Result<()> {
    for nodes in paid(timeline).chunks(WALLETS_PER_BLOCK) {
        let mut network = network(stage)?;
        // Only the first addresses are wanted, and a whole ring takes long to derive.
        network.ring_keys = 1;
        for nodes in nodes.chunks(WALLETS_PER_TRANSACTION) {
            let mut payments = Vec::new();
            for &node in nodes {
                let mut wallet = wallet(stage, network, node, 0)?;
                chain.enrol(node, wallet.info().descriptors).await?;
                let (to, more) = (wallet.receive(false), u64::from(node));
                payments.extend([
                    Payment { script: to.token_script, sats: 0, tokens: TOKENS + more },
                    Payment { script: to.coin_script, sats: COIN_SATS + more, tokens: 0 },
                ]);
            }
            chain.call(move |client| client.faucet(&payments)).await?;
        }
        chain.call(|client| client.mine(&Order::default())).await?;
    }
    Ok(())
}
