//! The client of a `purchase` step, with a wallet that exists only for that purchase.
//!
//! The wallet is the product's, with one key on each chain and one coin. It is shown the block that
//! paid it straight from the chain. The node's usual wallet, if it has one, has by then done the
//! search over the swarm that this one is spared.

use std::sync::Arc;

use bitcoin::ScriptBuf;
use kestrel_market::api::Order;
use kestrel_store::MemoryDisk;
use kestrel_traders::{Stock, purchased};
use kestrel_traffic::Payment;
use kestrel_wallet::{Network, Origin, Side, Wallet};
use kestrel_worker::wallet::WalletFile;

use super::{Client, Desk, Ended};
use crate::computer::{Context, Note};
use crate::trader::{search, wallet_of};
use crate::world::World;

pub struct Shopper {
    step: usize,
    /// The height of the block that paid it.
    paid_at: u32,
    /// The order to place next, with its key. The first is a dry run, as for the command and the page.
    next: Option<(Order, Option<String>)>,
    is_previewed: bool,
    pub is_done: bool,
}

fn network(world: &World) -> Network {
    let mut network = world.coin;
    (network.ring_keys, network.far_keys) = (1, 0);
    network
}

/// The wallet of a step, and the script that it has handed out.
fn wallet(step: usize, born: u32, world: &World) -> (Wallet, ScriptBuf) {
    let secret = world.draw("shopper", 0, step as u32);
    let mut wallet = wallet_of(secret, "", network(world), Origin::New { height: born });
    let script = wallet.receive(false).coin_script;
    (wallet, script)
}

impl Shopper {
    pub fn new(step: usize, paid_at: u32) -> Self {
        let next = Some((Order { dry_run: true, ..Stock::order() }, None));
        Self { step, paid_at, next, is_previewed: false, is_done: false }
    }

    /// What the faucet must pay for a step.
    pub fn payment(step: usize, world: &World) -> Payment {
        let (_, script) = wallet(step, 0, world);
        Payment { script, sats: Stock::BUYER_SATS, tokens: 0 }
    }

    pub fn open(&self, world: &World) -> WalletFile {
        let mut file = WalletFile::new(Arc::new(MemoryDisk::new()), network(world));
        let (wallet, _) = wallet(self.step, self.paid_at - 1, world);
        file.install(wallet, Vec::new()).expect("the disk is new");
        file
    }

    /// Records that the node has stopped before its purchase.
    pub fn give_up(&self, context: &mut Context) {
        context.note(Note::Seen(purchased(
            self.step,
            Err("its node stopped, or was buying already".into()),
        )));
    }
}

impl Client for Shopper {
    fn act(&mut self, desk: Desk, context: &Context) {
        search(desk.wallet, desk.ledger, context.world, |block| block.height == self.paid_at);
        if let Some((order, key)) = self.next.take() {
            desk.trading.order(Side::Buy, order, key);
        }
    }

    fn conclude(&mut self, _: bool, ended: Vec<Ended>, context: &mut Context) {
        for ended in ended {
            let Ended::Order(_, result) = ended else { continue };
            crate::process::trace("  ", &result, context);
            let result = result.as_deref().map_err(ToString::to_string);
            match result {
                Ok(preview) if !std::mem::replace(&mut self.is_previewed, true) => {
                    let key =
                        preview.key.map(|key| key.issued(Default::default(), Default::default()));
                    self.next = Some((Stock::order(), key.map(String::from)));
                }
                result => {
                    context.note(Note::Seen(purchased(self.step, result)));
                    self.is_done = true;
                }
            }
        }
    }

    fn is_eager(&self) -> bool {
        self.next.is_some()
    }
}
