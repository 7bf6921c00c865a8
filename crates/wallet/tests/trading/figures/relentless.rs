//! One provider signs and sends whatever it likes, as often as it likes. Every total must be right and must come,
//! and the search must stay within its bytes, its memory and its turns. `LIAR_SEEDS` sets the number of runs.

use std::cell::RefCell;
use std::rc::Rc;
use std::time::Duration;

use kestrel_index::Root;
use kestrel_wallet::query::{Answer, Query};
use kestrel_wallet::{Archive, Subject};

use super::forgeries::{FRAME_BYTES, Forged, made_up_proofs, made_up_root};
use super::{SECOND, is_current, missed};
use crate::providers::{Line, Provider};
use crate::reach::draws;
use crate::trader::Trader;
use crate::truth::Truth;
use crate::world::{Shown, World};

const MEMORY_BYTES: u64 = 100_000_000;
/// A provider that draws its answers out has two minutes, since it may be the only honest one.
const WAIT: Duration = Duration::from_secs(130);
/// Its allowance, the proofs that come before their blocks, and junk on every call that it may have open.
const BYTES_AT_ONCE: usize = 24_000_000 + 6_000_000 + 17 * FRAME_BYTES;
const BYTES_A_SECOND: usize = 9_000;
/// Beside one for each of its statements.
const POLLS_A_SECOND: u64 = 10;

type Draw = Rc<RefCell<dyn FnMut(u32) -> u32>>;

fn pick<T: Clone>(draw: &Draw, choices: &[T]) -> T {
    choices[draw.borrow_mut()(choices.len() as u32) as usize].clone()
}

/// Each run keeps to a few of the choices, so that some runs repeat one lie for long.
fn some<T: Clone>(draw: &Draw, choices: &[T]) -> Vec<T> {
    (0..pick(draw, &[1, 2, 3, 12])).map(|_| pick(draw, choices)).collect()
}

#[derive(Clone, Copy)]
enum Signs {
    Nothing,
    True,
    /// The true root of the newest blocks.
    Short,
    /// One that nothing opens, and another each time.
    MadeUp,
    Stale,
    Forged(usize),
}

#[derive(Clone, Copy)]
enum Answers {
    AsSigned,
    OnlyObjects,
    Nothing,
    Junk,
    Pruned,
}

fn liar(world: &World, trader: &mut Trader, draw: &Draw) -> Provider {
    let (tip, own) = (world.height(), trader.wallet.watched_scripts());
    let script = trader.wallet.receive(false).coin_script;
    let (paid, passed) = (own.clone(), draw.borrow_mut()(tip));
    let forge = |kind| match kind {
        0 => Forged::with_hits(world, tip, &[]),
        1 => Forged::with_hits(world, tip + 5_000, &own[..1]),
        2 => Forged::with_hits(world, tip, &own),
        3 => Forged::new(world, tip, |at| {
            paid.iter().filter(|_| at < passed).map(|&it| (it, 9)).collect()
        }),
        _ => Forged::padded(world, 60),
    };
    let forged = [(); 2].map(|()| forge(pick(draw, &[0, 1, 2, 3, 4])));
    let roots = forged.clone().map(|it| it.1);
    let proofs = made_up_proofs(world, &script);
    let junk = Answer::Opening(vec![0; FRAME_BYTES].into());
    let (own_draw, ways) = (draw.clone(), {
        use Answers::*;
        some(draw, &[AsSigned, AsSigned, AsSigned, OnlyObjects, Nothing, Junk, Pruned])
    });
    let provider = Provider::new(move |world, query| {
        let signed = || forged.iter().find_map(|it| it.answer(query));
        match (pick(&own_draw, &ways), query) {
            (Answers::Nothing, _) => None,
            (_, Query::Objects(_)) | (Answers::AsSigned, _) => {
                signed().or_else(|| proofs(query)).or_else(|| world.answer(query))
            }
            (Answers::OnlyObjects, _) => None,
            (Answers::Junk, Query::Opening(_) | Query::Proofs { .. }) => Some(junk.clone()),
            (Answers::Junk | Answers::Pruned, _) => Some(Answer::Pruned { first: world.height() }),
        }
    });
    let (draw, ways) = (draw.clone(), {
        use Signs::*;
        some(draw, &[Nothing, True, Short, MadeUp, Stale, Forged(0), Forged(0), Forged(1)])
    });
    provider.signing(move |world| -> Option<Root> {
        match pick(&draw, &ways) {
            Signs::Nothing => None,
            Signs::True => world.root(1),
            Signs::Short => world.root(world.height().saturating_sub(pick(&draw, &[0, 5, 20]))),
            Signs::MadeUp => Some(made_up_root(world, draw.borrow_mut()(u32::MAX))),
            Signs::Stale => world.index.root(1, world.block_at(passed.max(1))?),
            Signs::Forged(place) => Some(roots[place]),
        }
    })
}

struct Run {
    draw: Draw,
    line: Line,
    liar: usize,
    /// Between two of the liar's statements.
    pause: Duration,
    delays: Vec<Duration>,
    flags: Vec<bool>,
    /// By how many blocks it says that it is stuck.
    lags: Vec<Option<u32>>,
    statements: u64,
    polls: u64,
}

impl Run {
    /// Lets the liar speak once, and its pause pass.
    fn tick(&mut self, (world, shown): (&World, &Shown), trader: &mut Trader, truth: &Truth) {
        let Self { draw, line, .. } = self;
        line.providers.iter_mut().for_each(|it| it.heard_at = Some(line.now));
        let liar = &mut line.providers[self.liar];
        (liar.delay, liar.is_pruned) = (pick(draw, &self.delays), pick(draw, &self.flags));
        liar.stuck_at = pick(draw, &self.lags).map(|lag| world.height().saturating_sub(lag));
        self.statements += 1;
        line.run((world, shown), &mut trader.wallet, self.pause, |wallet| {
            self.polls += 1;
            let Ok(balance) = wallet.balance(shown) else { return };
            let (total, height) = (balance.coin.total, balance.coin.block.height);
            assert!(total.is_none_or(|it| it == truth.holdings(height).1), "{balance:?}");
        });
    }

    fn wait_for_total(&mut self, world: &World, trader: &mut Trader) -> Duration {
        let (began, shown, truth) = (self.line.now, world.shown(), Truth::of(world, trader));
        loop {
            self.tick((world, &shown), trader, &truth);
            let waited = self.line.now - began;
            if is_current(world, trader) {
                return waited;
            }
            assert!(waited < WAIT, "{:?}", trader.balance(world).coin);
        }
    }
}

fn play(seed: u32) {
    let draw: Draw = Rc::new(RefCell::new(draws(seed)));
    let blocks = pick(&draw, &[1, 12, 40, 300, 1_100, 4_200]);
    let (mut world, mut trader) = missed(pick(&draw, &[false, true]), blocks);
    if pick(&draw, &[false, false, true]) {
        trader = trader.restored_unsynced(&world, 0);
    }
    let (mut line, place) = (Line::to([(); 4].map(|()| Provider::honest())), pick(&draw, &[0, 3]));
    line.providers[place] = liar(&world, &mut trader, &draw);
    line.providers[place].for_monitors =
        pick(&draw, &[false, true]).then(|| Provider::honest().into());
    let mut run = Run {
        line: line.monitored(),
        liar: place,
        pause: SECOND / pick(&draw, &[1, 4, 20]),
        delays: some(&draw, &[SECOND / 100, SECOND / 10, 2 * SECOND, 19 * SECOND]),
        flags: some(&draw, &[false, false, true]),
        lags: some(&draw, &[None, None, None, Some(1), Some(30)]),
        statements: 0,
        polls: 0,
        draw: draw.clone(),
    };
    let mut waits = Vec::new();
    let used = allocation_counter::measure(|| {
        let behind = Shown { synced: false, ..world.shown_at(world.height() - blocks) };
        let (truth, end) = (Truth::of(&world, &trader), pick(&draw, &[0, 3, 20]) * SECOND);
        while run.line.now < end {
            run.tick((&world, &behind), &mut trader, &truth);
        }
        for _ in 0..3 {
            waits.push(run.wait_for_total(&world, &mut trader));
            let waking = Shown { synced: pick(&draw, &[true, true, false]), ..world.shown() };
            let (truth, end) = (Truth::of(&world, &trader), run.line.now + 10 * SECOND);
            while run.line.now < end {
                run.tick((&world, &waking), &mut trader, &truth);
            }
            world.pay(&trader.wallet.receive(false).coin_script, 5_000, 0);
            world.mine(pick(&draw, &[1, 1, 20]));
            trader.skip(&world);
        }
    });
    let (seconds, bytes) = (run.line.now.as_secs(), run.line.bytes);
    println!(
        "{waits:?}, {bytes} bytes, {} in memory, {} polls in {seconds} s",
        used.bytes_max,
        run.polls - run.statements
    );
    assert!(used.bytes_max < MEMORY_BYTES);
    assert!(bytes < BYTES_AT_ONCE + BYTES_A_SECOND * seconds as usize);
    assert!(run.polls < 2 * run.statements + POLLS_A_SECOND * seconds);
}

#[test]
fn one_provider_that_sends_anything_holds_no_total_for_long_and_costs_a_bounded_amount() {
    let count = std::env::var("LIAR_SEEDS").map_or(12, |count| count.parse().unwrap());
    let first = std::env::var("LIAR_FIRST_SEED").map_or(0, |seed| seed.parse().unwrap());
    (first..first + count).for_each(play);
}
