//! Turns a scenario, a node count and a seed into a timeline.

use std::{collections::BTreeMap, num::NonZeroU16, ops::Range};

use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;
use toml::Spanned;

use crate::homes::MAX_MONITORS;
use crate::{
    Action, ChainEvent, Event, EventId, FullNodes, Host, HostEvent, Line, Millis, Options, Size,
    Start, Step, Timeline, World,
    file::{Mistake, Planned, Scenario, What},
    fleet::Fleet,
    millis,
};

/// Keeps a slip of the finger from filling the memory.
const MAX_NODES: u32 = 10_000_000;
const MAX_STEPS: usize = 20_000_000;
/// Leaves room in the book for the offers that a full block takes.
const MAX_OFFERS: u32 = 12_000;
/// Beyond this, a provider's line could not carry one handshake in a dial's time.
const MAX_SCALE: u32 = 10_000;
/// The longest roster.
const MAX_PROVIDERS: u32 = 64;

pub(crate) fn expand(
    name: &str,
    scenario: &Scenario,
    planned: &[Planned],
    nodes: u32,
    size: Size,
    options: Options,
) -> Result<Timeline, Mistake> {
    let (run, span) = or_default(&scenario.run);
    let sane = (1..=MAX_NODES).contains(&nodes);
    Mistake::unless(sane, &span, "the number of nodes must be from 1 to 10,000,000")?;
    let sane =
        run.scale == 1 || run.scale <= MAX_SCALE && run.scale > 0 && scenario.homes.is_some();
    Mistake::unless(sane, &span, "`scale` must be from 1 to 10,000, and needs a `[homes]` table")?;

    let (providers, span) = or_default(&scenario.providers);
    let sane = (1..=MAX_PROVIDERS).contains(&providers.count);
    Mistake::unless(sane, &span, "the number of providers must be from 1 to 64")?;
    providers.line.check(scenario.homes.is_some(), &span)?;
    Mistake::unless(providers.monitors <= MAX_MONITORS, &span, "a roster has up to 3 `monitors`")?;
    let sane = providers.monitors == 0 || scenario.homes.is_none();
    Mistake::unless(sane, &span, "in the home world, `monitors` belongs in `[homes]`")?;

    let table = scenario.homes.as_ref();
    let mix = table.map(|table| table.get_ref().mix(&table.span())).transpose()?;
    let homes = table.map(|table| table.get_ref().homes());
    let monitors = table.map_or(providers.monitors, |table| table.get_ref().monitors);
    for limits in scenario.limits.iter().chain(scenario.events.values()) {
        for name in limits.get_ref().by_line.keys() {
            let is_known = homes.as_ref().is_some_and(|homes| homes.lines.contains(name));
            Mistake::unless(is_known, &limits.span(), &format!("`[homes]` has no line `{name}`"))?;
        }
    }

    let (mut world, span) = or_default(&scenario.world);
    let sane = world.block_interval_s > 0 && world.retarget_blocks > 1 && world.miners > 0;
    Mistake::unless(sane, &span, "the chain needs an interval, a retarget period and a miner")?;
    let sane = world.offers <= MAX_OFFERS && (world.offers == 0 || world.traders == 0);
    Mistake::unless(sane, &span, "a world has up to 12,000 `offers`, and then no `traders`")?;
    let sane = world.full_nodes != FullNodes::BehindLine || homes.is_some();
    Mistake::unless(sane, &span, "full nodes can be `behind-line` only with a `[homes]` table")?;
    world.traders = world.traders.min(nodes);
    for group in &scenario.fleet {
        if let Start::Away { blocks } = group.get_ref().start {
            let message = "the group left before the history begins: raise `snapshot_age_blocks`";
            Mistake::unless(blocks <= world.history_blocks(), &group.span(), message)?;
        }
    }

    let mut rng = stream(options.seed, 0);
    let fleet = Fleet::deal(
        &scenario.fleet,
        mix.as_ref(),
        nodes,
        world.traders,
        providers.count,
        monitors,
        &mut rng,
    )?;
    let events = events(scenario, planned)?;
    let mut expansion = Expansion {
        fleet: &fleet,
        traders: world.traders,
        wallets: (0..world.traders).map(|it| (it, it)).collect(),
        events: &events,
        steps: Vec::new(),
    };

    // Open-ended steps go on until the last of the others, so those come first.
    let (open, counted): (Vec<_>, Vec<_>) = (1..)
        .zip(planned)
        .partition(|(_, step)| step.schedule.every_s.is_some() && step.schedule.repeat.is_none());
    for batch in [counted, open] {
        let horizon = expansion.steps.iter().map(|(_, step)| step.at).max().unwrap_or(0);
        for (number, step) in batch {
            check(step, &world, homes.is_some())?;
            expansion.add(number, step, horizon, &mut stream(options.seed, number))?;
        }
    }
    let mut steps = expansion.steps;
    steps.sort_by_key(|(number, step)| (step.at, *number));

    Ok(Timeline {
        name: name.to_owned(),
        mode: options.mode,
        size,
        seed: options.seed,
        run,
        world,
        homes,
        providers: vec![providers.line; providers.count as usize],
        monitors: vec![Line::PROVIDER; monitors as usize],
        nodes: fleet.nodes,
        steps: steps.into_iter().map(|(_, step)| step).collect(),
        events,
        limits: or_default(&scenario.limits).0,
    })
}

fn or_default<T: Clone + Default>(table: &Option<Spanned<T>>) -> (T, Range<usize>) {
    table.as_ref().map_or((T::default(), 0..0), |table| (table.get_ref().clone(), table.span()))
}

/// Each step draws from its own stream, so that editing one leaves the others' draws alone.
fn stream(seed: u64, number: u64) -> ChaCha8Rng {
    let mut rng = ChaCha8Rng::seed_from_u64(seed);
    rng.set_stream(number);
    rng
}

fn events(scenario: &Scenario, planned: &[Planned]) -> Result<Vec<Event>, Mistake> {
    let mut events: Vec<Event> = Vec::new();
    let names =
        planned.iter().flat_map(|step| [&step.schedule.event, &step.schedule.with_purchase]);
    for name in names.flatten() {
        if events.iter().all(|event| event.name != *name) {
            let limits = scenario.events.get(name).map(|limits| limits.get_ref().clone());
            events.push(Event { name: name.clone(), limits: limits.unwrap_or_default() });
        }
    }
    for (name, limits) in &scenario.events {
        let used = events.iter().any(|event| event.name == *name);
        Mistake::unless(used, &limits.span(), &format!("no step has `event = \"{name}\"`"))?;
    }
    Ok(events)
}

/// Refuses steps that parse but cannot mean anything.
fn check(step: &Planned, world: &World, has_homes: bool) -> Result<(), Mistake> {
    let require = |holds, message| Mistake::unless(holds, &step.span, message);
    let schedule = &step.schedule;
    let gap = schedule.every_s.map(millis);
    require(gap != Some(0), "`every_s` must be at least a millisecond")?;
    require(gap.is_some() || schedule.repeat.is_none(), "`repeat` needs `every_s`")?;
    require(schedule.rate_per_s.is_none_or(|rate| rate >= 1e-3), "`rate_per_s` is too low")?;
    let spreads = [schedule.over_s, schedule.rate_per_s].into_iter().flatten().count();
    require(spreads < 2, "give `over_s` or `rate_per_s`, not both")?;
    require(schedule.reachable.is_none() || schedule.nodes.is_some(), "`reachable` needs `nodes`")?;
    if schedule.with_purchase.is_some() || matches!(step.what, What::Host(HostEvent::Purchase {})) {
        let is_sound = schedule.nodes.is_some() && schedule.for_s.is_none() && world.offers > 0;
        require(is_sound, "a purchase needs `nodes` and `offers`, and takes no `for_s`")?;
    }

    match &step.what {
        What::Chain(event) => {
            let picks = spreads > 0 || schedule.share.is_some() || schedule.count.is_some();
            require(!picks, "a chain event has no hosts to pick or spread")?;
            match *event {
                ChainEvent::Mine { blocks, .. } | ChainEvent::MineInvalid { blocks } => {
                    require(blocks > 0, "`blocks` must be at least 1")
                }
                ChainEvent::Reorg { depth, blocks, reuse, .. } => {
                    require(depth > 0 && blocks > 0, "`depth` and `blocks` must be at least 1")?;
                    require(reuse <= 1.0, "`reuse` is a share, up to 1")
                }
                ChainEvent::StartMiners { invalid_share, .. } => {
                    require(invalid_share < 1.0, "`invalid_share` must be below 1")
                }
                ChainEvent::Bid(bids) => {
                    require(
                        world.full_nodes == crate::FullNodes::Shared,
                        "`bid` needs shared full nodes",
                    )?;
                    bids.check().or_else(|why| require(false, why))
                }
                ChainEvent::Switch {} | ChainEvent::StopMiners {} => Ok(()),
            }
        }
        What::Host(HostEvent::Lie(lying)) => {
            require(!lying.lies.is_empty(), "`lies` is empty; `honest` ends a lie")?;
            require(lying.toward <= 1.0, "`toward` is a share, up to 1")
        }
        What::Host(HostEvent::Line(line)) => line.check(has_homes, &step.span),
        What::Host(HostEvent::Swap {} | HostEvent::Trade { .. } | HostEvent::Cheat { .. }) => {
            require(schedule.nodes.is_some() && world.traders > 1, "a swap needs two `traders`")
        }
        What::Host(HostEvent::Expect { .. }) => {
            require(schedule.nodes.is_some(), "`expect` needs `nodes`")
        }
        What::Host(HostEvent::FailRpc(_)) => {
            require(schedule.providers.is_some(), "`fail-rpc` needs `providers`")
        }
        What::Host(HostEvent::Flood { .. }) => {
            require(schedule.providers.is_some(), "`flood` needs `providers`")
        }
        What::Host(HostEvent::Late { .. }) => require(
            schedule.providers.is_some() && world.full_nodes != FullNodes::Shared,
            "`late` needs `providers`, and `full_nodes` of their own in `[world]`",
        ),
        What::Host(event) if event.handles_wallet() => require(
            schedule.nodes.is_some() && world.traders > 0,
            "this step needs `nodes` and `traders`",
        ),
        What::Host(_) => Ok(()),
    }
}

struct Expansion<'a> {
    fleet: &'a Fleet,
    traders: u32,
    /// The trader whose wallet each node holds.
    wallets: BTreeMap<u32, u32>,
    events: &'a [Event],
    /// Each with its number in the file, which orders the steps of one instant.
    steps: Vec<(u64, Step)>,
}

impl Expansion<'_> {
    fn add(
        &mut self,
        number: u64,
        step: &Planned,
        horizon: Millis,
        rng: &mut impl Rng,
    ) -> Result<(), Mistake> {
        let schedule = &step.schedule;
        let (first, gap) = (millis(schedule.at_s), schedule.every_s.map(millis));
        let repeats = match (schedule.repeat, gap) {
            (Some(repeats), _) => u64::from(repeats),
            (None, Some(gap)) => 1 + horizon.saturating_sub(first) / gap,
            (None, None) => 1,
        };
        let [event, purchase]: [Option<EventId>; 2] = [&schedule.event, &schedule.with_purchase]
            .map(|name| self.events.iter().position(|event| Some(&event.name) == name.as_ref()));

        for repeat in 0..repeats {
            let fits = self.steps.len().max(repeats as usize) < MAX_STEPS;
            Mistake::unless(fits, &step.span, "the scenario expands to too many steps")?;
            let begins = first + repeat * gap.unwrap_or(0);
            for (offset, action) in self.actions(step, rng)? {
                let at = begins + offset;
                let Some(lasts) = schedule.for_s else {
                    self.steps.push((number, Step { at, action: action.clone(), event }));
                    if let (Action::Host(host, _), event @ Some(_)) = (action, purchase) {
                        let action = Action::Host(host, HostEvent::Purchase {});
                        self.steps.push((number, Step { at, action, event }));
                    }
                    continue;
                };
                let undo = opposite(&action).ok_or_else(|| {
                    Mistake::new(&step.span, "this step cannot be undone, so it takes no `for_s`")
                })?;
                // The wait that matters begins when the fault ends.
                self.steps.push((number, Step { at, action, event: None }));
                self.steps.push((number, Step { at: at + millis(lasts), action: undo, event }));
            }
        }
        Ok(())
    }

    /// The actions of one repeat, each with its delay.
    fn actions(
        &mut self,
        step: &Planned,
        rng: &mut impl Rng,
    ) -> Result<Vec<(Millis, Action)>, Mistake> {
        let event = match &step.what {
            What::Chain(event) => return Ok(vec![(0, Action::Chain(event.clone()))]),
            What::Host(event) => event,
        };
        let hosts = self.fleet.pick(&step.schedule, &step.span, rng)?;
        if let HostEvent::Swap {} | HostEvent::Trade { .. } | HostEvent::Cheat { .. } = event {
            let trades = |host: &Host| matches!(host, Host::Node(node) if *node < self.traders);
            Mistake::unless(hosts.iter().all(trades), &step.span, "only `traders` can trade")?;
        }
        if let HostEvent::Restore { words_of, .. } = *event {
            for &host in &hosts {
                let Host::Node(node) = host else { continue };
                let maker = words_of.unwrap_or(node);
                Mistake::unless(maker < self.traders, &step.span, "`words_of` must name a trader")?;
                let held = *self.wallets.entry(node).or_insert(maker);
                Mistake::unless(held == maker, &step.span, "a node only ever holds one wallet")?;
            }
        }
        let at_rate = step.schedule.rate_per_s.map(|rate| hosts.len() as f64 / rate);
        let window = millis(step.schedule.over_s.or(at_rate).unwrap_or(0.0));
        let shared_plot: u64 = rng.random();
        let actions = hosts.into_iter().map(|host| {
            let mut event = event.clone();
            if let HostEvent::Lie(lying) = &mut event {
                lying.plot = if lying.together { shared_plot } else { rng.random() };
            }
            (rng.random_range(0..=window), Action::Host(host, event))
        });
        Ok(actions.collect())
    }
}

fn opposite(action: &Action) -> Option<Action> {
    use HostEvent::*;
    let (host, event) = match action {
        Action::Chain(ChainEvent::StartMiners { .. }) => {
            return Some(Action::Chain(ChainEvent::StopMiners {}));
        }
        Action::Chain(ChainEvent::Bid(_)) => {
            return Some(Action::Chain(ChainEvent::Bid(Default::default())));
        }
        Action::Chain(_) => return None,
        Action::Host(host, event) => (*host, event),
    };
    let undo = match event {
        Stop {} | Kill {} | PowerLoss {} => Start {},
        Pause {} => Resume {},
        Sleep {} => Wake {},
        Partition { .. } => Heal {},
        Clock { .. } => Clock { offset_s: 0 },
        SlowCpu { .. } => SlowCpu { times: NonZeroU16::MIN },
        FillDisk {} => FreeDisk {},
        Late { .. } => Late { by_ms: 0 },
        Flood { .. } => Flood { mbit: 0 },
        Lie(_) | Cheat { .. } => Honest {},
        _ => return None,
    };
    Some(Action::Host(host, undo))
}
