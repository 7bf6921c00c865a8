//! Prints an address's balance at each new block, with a lite node inside the program.
//!
//!     cargo run -p kestrel-node --example watch -- NETWORK_FILE DATA_FOLDER ADDRESS

use kestrel_ledger::Owner;
use kestrel_network::Network;
use kestrel_node::{Config, Hooks, Node};

#[tokio::main(flavor = "current_thread")]
async fn main() -> Result<(), Box<dyn std::error::Error>> {
    let [_, network, folder, address] = &std::env::args().collect::<Vec<_>>()[..] else {
        return Err("usage: watch NETWORK_FILE DATA_FOLDER ADDRESS".into());
    };
    let owner: Owner = address.parse()?;
    let node =
        Node::start(Config::new(folder, Network::read(network.as_ref())?), Hooks::default())?;

    let mut view = node.handle().view();
    loop {
        if view.is_synced() {
            println!("{} at block {}", view.ledger.balance(&owner)?, view.block());
        } else {
            println!("not confirmed: {}", view.reason);
        }
        tokio::select! {
            next = node.handle().changed(&view) => view = next,
            () = node.handle().stopping() => break,
        }
    }
    Ok(node.wait()?)
}
