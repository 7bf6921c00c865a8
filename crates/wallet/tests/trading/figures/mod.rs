//! Figures claim no more than was searched, whichever providers are slow, failing or away.

mod costs;
mod forgeries;
mod forks;
mod full_lines;
mod going_back;
mod hidden;
mod laggards;
mod liars;
mod long_gaps;
mod lost_blocks;
mod monitored;
mod newcomers;
mod older;
mod oversized;
mod pin;
mod pruned;
mod random;
mod rebuilding;
mod relentless;
mod short_gaps;
mod shorter_forks;
mod totals;
mod unhelpful;

use std::time::Duration;

use kestrel_index::Name;
use kestrel_wallet::query::{Answer, Query};
use kestrel_wallet::{Action, Archive, Ledger};

use crate::providers::{Line, Provider};
use crate::trader::{Trader, market};
use crate::truth::Truth;
use crate::world::World;

const SECOND: Duration = Duration::from_secs(1);
const ALL: &[usize] = &[0, 1, 2];

/// Lets time pass, while the node hears the providers at these places. Every total must be right.
#[track_caller]
fn pass(line: &mut Line, world: &World, trader: &mut Trader, heard: &[usize], seconds: u32) {
    let (truth, shown) = (Truth::of(world, trader), world.shown());
    for _ in 0..seconds {
        heard.iter().for_each(|&at| line.providers[at].heard_at = Some(line.now));
        line.run((world, &shown), &mut trader.wallet, SECOND, |wallet| {
            let coin = wallet.balance(&shown).unwrap().coin;
            let held = truth.holdings(coin.block.height).1;
            assert!(coin.total.is_none_or(|it| it == held), "{coin:?}");
            // Liars can hide a later spend, but can invent no coin.
            let later = coin.block.height + 1..=coin.found_at.map_or(0, |at| at.height);
            let is_real =
                coin.spendable <= coin.found && coin.found.0 <= held.0 + truth.paid_in(later);
            assert!(coin.total.is_none() || is_real, "{coin:?}");
        });
    }
}

/// Lets time pass while the node hears every provider, and asks the wallet for no figure.
fn listen(line: &mut Line, world: &World, trader: &mut Trader, seconds: u32) {
    for _ in 0..seconds {
        line.providers.iter_mut().for_each(|it| it.heard_at = Some(line.now));
        line.run((world, &world.shown()), &mut trader.wallet, SECOND, |_| {});
    }
}

fn failing() -> Provider {
    Provider::mute()
}

/// It signs the true root, and lets every call time out.
fn hanging() -> Provider {
    Provider { delay: 20 * SECOND, ..Provider::honest().unopened() }
}

fn slow() -> Provider {
    Provider { delay: 19 * SECOND, ..Provider::honest() }
}

/// It signs and opens the true root, and proves no hit.
fn withholding() -> Provider {
    Provider::altering(|answer| {
        if let Answer::Proofs { proofs, next, .. } = answer {
            (*proofs, *next) = Default::default();
        }
    })
}

/// It signs a false root, which it opens for nobody.
fn silent_liar() -> Provider {
    Provider { delay: 20 * SECOND, ..Provider::hiding().unopened() }
}

/// It signs the true root, and answers only some questions.
fn answering(pick: fn(&Query) -> bool) -> Provider {
    Provider::new(move |world, query| pick(query).then(|| world.answer(query))?)
}

fn giving_no_blocks() -> Provider {
    Provider::altering(|answer| {
        if let Answer::Objects(objects) = answer {
            objects.retain(|it| !matches!(it.0, Name::Block(_)));
        }
    })
}

/// Its tables are true up to this height, and empty above.
fn hiding_above(height: u32) -> Provider {
    Provider::lying(move |at, entries| entries.retain(|_| at <= height))
}

fn is_opening(query: &Query) -> bool {
    matches!(query, Query::Opening(_))
}

/// A wallet that has had over 1,024 blocks whole, while it had monitors and only the first two providers.
fn long_past(line: &mut Line) -> (World, Trader) {
    let (world, lost) = missed(false, 1_100);
    let mut trader = lost.restored_unsynced(&world, 0);
    line.has_monitors = true;
    pass(line, &world, &mut trader, &[0, 1], 60);
    assert!(is_current(&world, &mut trader));
    trader.save();
    (world, trader)
}

fn is_current(world: &World, trader: &mut Trader) -> bool {
    let coin = trader.balance(world).coin;
    coin.total.is_some() && coin.block == world.shown().block()
}

/// Whether the figure that is no total is for the tip.
fn has_found_all(world: &World, trader: &mut Trader) -> bool {
    let (coin, tip) = (trader.balance(world).coin, world.shown().block());
    (coin.found_at, coin.found) == (Some(tip), Truth::of(world, trader).holdings(tip.height).1)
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
