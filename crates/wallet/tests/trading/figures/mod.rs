//! Figures claim no more than was searched, whichever providers are slow, failing or away.

mod forks;
mod hearings;
mod hidden;
mod laggards;
mod older;
mod oversized;
mod pruned;
mod rebuilding;
mod shorter_forks;
mod totals;
mod unhelpful;

use std::time::Duration;

use kestrel_wallet::{Action, Ledger};

use crate::providers::{Line, Provider};
use crate::trader::{Trader, market};
use crate::truth::Truth;
use crate::world::World;

const SECOND: Duration = Duration::from_secs(1);

/// Lets time pass, while the node hears the providers at these places. Every total must be right.
#[track_caller]
fn pass(line: &mut Line, world: &World, trader: &mut Trader, heard: &[usize], seconds: u32) {
    let (truth, shown) = (Truth::of(world, trader), world.shown());
    for _ in 0..seconds {
        heard.iter().for_each(|&at| line.providers[at].heard_at = Some(line.now));
        line.run((world, &shown), &mut trader.wallet, SECOND, |wallet| {
            let coin = wallet.balance(&shown).unwrap().coin;
            let held = truth.holdings(coin.block.height).1;
            assert!(coin.total.is_none_or(|it| it == held && coin.spendable <= held), "{coin:?}");
        });
    }
}

fn failing() -> Provider {
    Provider::new(|_, _| None)
}

fn is_current(world: &World, trader: &mut Trader) -> bool {
    let coin = trader.balance(world).coin;
    coin.total.is_some() && coin.block == world.shown().block()
}

/// A wallet that has missed a deposit, or other software's spend of its coin.
fn missed(is_spend: bool, blocks: u32) -> (World, Trader) {
    let (mut world, mut trader, mut other) = market();
    if is_spend {
        let to = other.wallet.receive(false).coin_address;
        let mut copy = trader.copied(&world);
        copy.sync(&mut world);
        copy.place(&mut world, Action::Send { to, amount: None });
    } else {
        world.pay(&trader.wallet.receive(false).coin_script, 5_000, 0);
    }
    world.mine(blocks);
    trader.skip(&world);
    (world, trader)
}
