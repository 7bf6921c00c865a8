//! Drawn liars, outages, forks, absences and restarts. Every total must be the chain's, while the roster has one
//! honest provider, and the search must end once the faults have.

use std::collections::BTreeSet;
use std::time::Duration;

use bitcoin::ScriptBuf;
use kestrel_index::Fingerprint;
use kestrel_wallet::api::Units;
use kestrel_wallet::{Action, Ledger, Signer, Subject};

use super::{SECOND, failing, hanging, is_current, silent_liar, withholding};
use crate::desk::{open, script};
use crate::providers::{Line, Provider};
use crate::reach::{draws, seed_count};
use crate::trader::{Trader, market};
use crate::truth::Truth;
use crate::world::{Shown, World};

const PROVIDERS: usize = 5;
/// How many deposit addresses a desk may have. The last of each count is paid, and the most make a wide wallet.
const CUSTOMERS: [u32; 3] = [1, 60, 2_600];

#[derive(Clone, Copy, PartialEq)]
enum Variant {
    Plain,
    /// The honest provider may also be down, stuck, pruned or reported, and a pin may be false.
    Excusable,
    /// Monitors tell the truth, but may be away, behind or on a dead fork.
    Monitored,
    /// The same for a wallet with deposit addresses.
    Desk,
}

struct Game<D> {
    seed: u32,
    draw: D,
    world: World,
    trader: Trader,
    /// Another copy of the wallet, whose plain transactions only a search finds.
    copy: Trader,
    stranger: String,
    line: Line,
    honest: usize,
    is_down: [bool; PROVIDERS],
    is_excusable: bool,
    /// How many of `CUSTOMERS` the wallet has opened.
    opened: usize,
}

impl<D: FnMut(u32) -> u32> Game<D> {
    fn delay(&mut self) -> Duration {
        SECOND * [1, 1, 3, 20, 60, 190][(self.draw)(6) as usize] / 10
    }

    fn liar(&mut self) -> Provider {
        let (mask, height) = ((self.draw)(1 << 30), self.world.height());
        let is_hit = move |height: u32| mask >> (height % 30) & 1 == 1;
        let own = self.trader.wallet.watched_scripts()[0];
        // A liar that is unheard itself would hold most totals.
        let liar = match (self.draw)(if self.is_excusable { 4 } else { 11 }) {
            0 => Provider::hiding(),
            1 | 2 => Provider::lying(move |height, it| it.retain(|_| is_hit(height))),
            3 => Provider::lying(|_, it| it.retain(|entry| !Fingerprint::is_spend(entry.0))),
            4 => Provider::lying(move |height, it| it.extend(is_hit(height).then_some((own, 2)))),
            5 => withholding(),
            6 => [failing, hanging, silent_liar][(self.draw)(3) as usize](),
            7 => Provider::frozen(&self.world, 1 + (self.draw)(height)),
            8 => Provider::pruned(1 + (self.draw)(height)),
            9 => Provider::pruned_since(1 + (self.draw)(height)),
            _ => Provider::honest(),
        };
        Provider { delay: liar.delay.max(self.delay()), ..liar }
    }

    /// The honest provider is always heard, but may be slow, out of reach, late or without its index.
    fn hindered(&mut self) -> Provider {
        let height = self.world.height();
        let provider = match (self.draw)(if self.is_excusable { 12 } else { 8 }) {
            8 | 9 => Provider::pruned(1 + (self.draw)(height)),
            10 => Provider::pruned_since(1 + (self.draw)(height)),
            11 => Provider::frozen(&self.world, 1 + (self.draw)(height)),
            0 => failing(),
            1 => hanging(),
            2 => Provider { is_callable: false, ..Provider::honest() },
            3 => Provider::indexing(1 + (self.draw)(height)),
            4 => Provider { stuck_at: None, ..Provider::frozen(&self.world, height) },
            _ => Provider::honest(),
        };
        Provider { delay: self.delay(), ..provider }
    }

    fn replace(&mut self, place: usize, provider: Provider) {
        let old = &mut self.line.providers[place];
        let provider = Provider { for_monitors: old.for_monitors.take(), ..provider };
        // The node still has the roots that it signed before.
        *old =
            Provider { roots: std::mem::take(&mut old.roots), heard_at: old.heard_at, ..provider };
    }

    fn trade(&mut self) {
        self.copy.sync(&mut self.world);
        let can_pay = self.copy.balance(&self.world).coin.spendable > Units(30_000);
        let own = self.copy.wallet.receive(false);
        match (self.draw)(4) {
            kind @ 0..3 if can_pay => {
                let to = if kind == 0 { own.coin_address } else { self.stranger.clone() };
                let amount = (kind == 1).then_some(9_000u64.into());
                _ = self.copy.order(&mut self.world, Action::Send { to, amount });
            }
            _ => _ = self.world.pay(&own.coin_script, 50_000, 0),
        }
    }

    fn deposit_scripts(&self, counts: &[u32]) -> BTreeSet<ScriptBuf> {
        let addresses = |count| {
            let signer = Signer::new(&self.trader.seed(), 1);
            signer.deposit_addresses(&self.world.network, count - 1).unwrap()
        };
        counts.iter().map(|count| script(&self.world, &addresses(count)[1])).collect()
    }

    fn run_desk(&mut self) {
        match (self.draw)(4) {
            0 if self.opened < CUSTOMERS.len() => {
                open(&mut self.trader, CUSTOMERS[self.opened]).unwrap();
                self.trader.save();
                self.opened += 1;
            }
            1 => {
                self.copy.sync(&mut self.world);
                _ = self.copy.order(&mut self.world, Action::SweepDeposits);
            }
            _ => {
                let count = CUSTOMERS[(self.draw)(3) as usize];
                let to = self.deposit_scripts(&[count]).pop_first().unwrap();
                self.world.pay(&to, 40_000, 0);
            }
        }
    }

    fn draw_monitors(&mut self) {
        match (self.draw)(8) {
            0 => self.line.has_monitors = false,
            1 => self.line.false_monitors_root = self.world.root(1),
            2 | 3 => {}
            _ => (self.line.has_monitors, self.line.false_monitors_root) = (true, None),
        }
    }

    fn step(&mut self) {
        let (before, place) = (self.world.shown(), (self.draw)(PROVIDERS as u32) as usize);
        match (self.draw)(12) {
            0..4 => {
                for _ in 0..=(self.draw)(3) {
                    self.trade();
                    self.world.mine([1, 1, 2, 9, 33, 130][(self.draw)(6) as usize]);
                }
            }
            4 => {
                let depth = [1, 2, 7, 40][(self.draw)(4) as usize].min(self.world.height() - 4);
                self.world.reorganise(depth, Vec::new());
                self.world.mine(1);
            }
            5..8 if place == self.honest => {
                let provider = self.hindered();
                self.replace(place, provider);
            }
            5..8 => {
                let provider = self.liar();
                self.replace(place, provider);
            }
            8 if self.is_excusable && (self.draw)(2) == 0 => {
                self.line.pin = self.line.providers[place].roots.first().copied();
                self.line.pin.take_if(|pin| pin.first > 1);
            }
            8 if self.is_excusable => self.is_down[self.honest] ^= true,
            8 => self.is_down[place] ^= place != self.honest,
            9 => {
                self.trader.restart(&self.world);
                self.line.begin_anew();
                self.line.online_since = self.line.now;
            }
            10 => self.trader.wallet.rescan((self.draw)(self.world.height())),
            _ => {
                self.trader = self.trader.restored_unsynced(&self.world, 0);
                self.trader.save();
                self.line.begin_anew();
                self.opened = 0;
            }
        }
        // The ledger takes a moment to catch up, and may skip the blocks.
        let (stale, tenths) = (Shown { synced: false, ..before }, (self.draw)(3) * (self.draw)(10));
        self.line.run((&self.world, &stale), &mut self.trader.wallet, SECOND * tenths / 10, |_| {});
        match (self.draw)(2) {
            0 => self.trader.skip(&self.world),
            _ => self.trader.observe(&self.world, &self.world.shown()),
        }
        let seconds = [1, 2, 10, 70][(self.draw)(4) as usize];
        self.pass(seconds);
        self.trader.save();
    }

    fn pass(&mut self, seconds: u32) {
        let (truth, shown, seed) =
            (Truth::of(&self.world, &self.trader), self.world.shown(), self.seed);
        let has_pin = self.line.pin.is_some();
        let scripts = self.deposit_scripts(&CUSTOMERS[..self.opened]);
        let deposits = Truth::at(&self.world, &scripts, shown.block());
        for _ in 0..seconds {
            let heard = self.line.providers.iter_mut().zip(self.is_down).filter(|it| !it.1);
            heard.for_each(|(provider, _)| provider.heard_at = Some(self.line.now));
            self.line.run((&self.world, &shown), &mut self.trader.wallet, SECOND, |wallet| {
                let Ok(balance) = wallet.balance(&shown) else { return };
                let (coin, unswept) = (balance.coin, balance.deposits.and_then(|it| it.coin));
                let deposited = deposits.holdings(coin.block.height).1;
                assert!(
                    unswept.is_none_or(|it| it == deposited),
                    "seed {seed}: {unswept:?}, {deposited:?}"
                );
                assert_eq!(shown.contains(coin.block), Some(true), "seed {seed}");
                let held = truth.holdings(coin.block.height).1;
                let is_excused = has_pin && coin.unheard_providers > 0;
                let is_right = coin.total.is_none_or(|it| it == held);
                assert!(is_right || is_excused, "seed {seed}: {held:?}, {coin:?}");
            });
        }
    }
}

#[test]
fn every_total_is_the_chains_among_drawn_liars_outages_forks_and_restarts() {
    play(Variant::Plain);
}

#[test]
fn only_a_false_pin_makes_a_total_wrong_whatever_excuses_the_honest_provider() {
    play(Variant::Excusable);
}

#[test]
fn every_total_is_the_chains_whatever_true_root_the_monitors_report() {
    play(Variant::Monitored);
}

#[test]
fn a_desks_deposits_are_the_chains_among_the_same_faults() {
    play(Variant::Desk);
}

fn play(variant: Variant) {
    let is_excusable = variant == Variant::Excusable;
    let is_monitored = matches!(variant, Variant::Monitored | Variant::Desk);
    for seed in 0..seed_count() / if variant == Variant::Desk { 4 } else { 1 } {
        let (mut draw, (world, trader, mut other)) = (draws(seed), market());
        let mut game = Game {
            seed,
            copy: trader.copied(&world),
            stranger: other.wallet.receive(false).coin_address,
            line: Line::to([(); PROVIDERS].map(|()| Provider::honest())),
            honest: draw(PROVIDERS as u32) as usize,
            is_down: [false; PROVIDERS],
            is_excusable,
            opened: 0,
            draw,
            world,
            trader,
        };
        game.line.has_monitors = is_excusable;
        game.pass(1);
        for place in (0..PROVIDERS).filter(|&place| place != game.honest).collect::<Vec<_>>() {
            game.line.providers[place] = game.liar();
        }
        // It opens every root to the monitors, so their word never excuses it.
        game.line.providers[game.honest].for_monitors =
            is_monitored.then(|| Provider::honest().into());
        if variant == Variant::Desk {
            open(&mut game.copy, CUSTOMERS[2]).unwrap();
        }
        for _ in 0..30 {
            is_monitored.then(|| game.draw_monitors());
            (variant == Variant::Desk).then(|| game.run_desk());
            game.step();
        }
        (game.is_down, game.line.pin) = ([false; PROVIDERS], None);
        (0..PROVIDERS).for_each(|place| game.replace(place, Provider::honest()));
        let has_ended = (0..70).any(|_| {
            game.pass(10);
            // A provider that has called a block pruned is asked for it again only after some minutes.
            let is_sure = game.trader.balance(&game.world).coin.unheard_providers == 0;
            is_current(&game.world, &mut game.trader) && (is_sure || !is_excusable)
        });
        assert!(has_ended, "seed {seed}: {:?}", game.trader.balance(&game.world).coin);
        // A desk's history has its deposits too, which its totals leave out.
        if variant != Variant::Desk {
            Truth::of(&game.world, &game.trader).check_searched(&game.world, &mut game.trader);
        }
    }
}
