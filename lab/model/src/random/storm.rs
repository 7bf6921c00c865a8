//! The steps of a random scenario.

use std::ops::Range;

use kestrel_scenario::{
    Action, BlockShape, BlockSize, ChainEvent, Damage, Files, Host, HostEvent, Lie, Lying, Millis,
    Start, Step, Timeline,
};
use rand::seq::{IndexedRandom, IteratorRandom};
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;

use super::HISTORY_BLOCKS;

pub struct Storm<'a> {
    pub timeline: &'a Timeline,
    pub rng: ChaCha8Rng,
    /// When the last fault ends.
    pub calm: Millis,
    /// Liars that the healing leaves as they are.
    pub incurable: Vec<Host>,
    steps: Vec<Step>,
}

impl<'a> Storm<'a> {
    pub fn new(timeline: &'a Timeline, mut rng: ChaCha8Rng) -> Self {
        let calm = rng.random_range(20_000..150_000);
        Self { timeline, rng, calm, incurable: Vec::new(), steps: Vec::new() }
    }

    pub fn into_steps(mut self) -> Vec<Step> {
        // The record can't tell time zero from the history before it.
        self.steps.iter_mut().for_each(|step| step.at = step.at.max(1));
        self.steps.sort_by_key(|step| step.at);
        self.steps
    }

    /// Makes room before all steps so far.
    pub fn postpone(&mut self, by: Millis) {
        self.steps.iter_mut().for_each(|step| step.at += by);
        self.calm += by;
    }

    /// Blocks and faults. Each seed leaves some kinds of fault out, so that the rest strike harder.
    pub fn rage(&mut self, faults: &[fn(&mut Self, Millis)]) {
        let mut kinds: Vec<fn(&mut Self, Millis)> = vec![Self::grow];
        kinds.extend(faults.iter().filter(|_| self.rng.random_bool(0.6)));
        for _ in 0..self.rng.random_range(4..30) {
            let at = self.moment();
            self.pick(&kinds)(self, at);
        }
    }

    /// Traders swap, miners may compete, and the nodes that are off start.
    pub fn go_about_business(&mut self) {
        self.swap_a_little();
        if self.rng.random_bool(0.3) {
            let invalid_share = self.pick(&[0.0, 0.3]);
            self.chain(0, ChainEvent::StartMiners { size: BlockSize::Mean, invalid_share });
        }
        self.start_the_rest();
    }

    pub fn swap_a_little(&mut self) {
        for trader in 0..self.timeline.world.traders {
            for _ in 0..self.rng.random_range(1..=2) {
                self.swap(trader);
            }
        }
    }

    pub fn start_the_rest(&mut self) {
        for (node, spec) in (0..).zip(&self.timeline.nodes) {
            if spec.start != Start::Following {
                let at = self.rng.random_range(0..self.calm);
                self.host(at, Host::Node(node), HostEvent::Start {});
            }
        }
    }

    /// Often just after another step, since that is where the races are.
    pub fn moment(&mut self) -> Millis {
        match self.steps.choose(&mut self.rng).map(|step| step.at) {
            Some(at) if self.rng.random_bool(0.5) => {
                (at + self.rng.random_range(0..1_000)).min(self.calm)
            }
            _ => self.rng.random_range(0..self.calm),
        }
    }

    /// From a millisecond to over a minute later.
    pub fn after(&mut self, at: Millis) -> Millis {
        let bits = self.pick(&[8, 11, 14, 16, 17]);
        (at + self.rng.random_range(1..1 << bits)).min(self.calm)
    }

    pub fn pick<T: Clone>(&mut self, choices: &[T]) -> T {
        choices.choose(&mut self.rng).expect("there is a choice").clone()
    }

    pub fn providers(&self) -> impl Iterator<Item = Host> + use<> {
        (0..self.timeline.providers.len() as u32).map(Host::Provider)
    }

    pub fn nodes(&self) -> impl Iterator<Item = Host> + use<> {
        (0..self.timeline.nodes.len() as u32).map(Host::Node)
    }

    /// The most providers that are fewer than half of the roster.
    pub fn largest_minority(&self) -> usize {
        (self.timeline.providers.len() - 1) / 2
    }

    /// One host, or any number of providers or of nodes.
    pub fn victims(&mut self, providers_share: f64) -> Vec<Host> {
        let hosts: Vec<_> = match self.rng.random_bool(providers_share) {
            true => self.providers().collect(),
            false => self.nodes().collect(),
        };
        let count =
            if self.rng.random_bool(0.5) { 1 } else { self.rng.random_range(1..=hosts.len()) };
        hosts.into_iter().choose_multiple(&mut self.rng, count)
    }

    pub fn chain(&mut self, at: Millis, event: ChainEvent) {
        self.steps.push(Step { at, action: Action::Chain(event), event: None });
    }

    pub fn host(&mut self, at: Millis, host: Host, event: HostEvent) {
        self.steps.push(Step { at, action: Action::Host(host, event), event: None });
    }

    pub fn mine(&mut self, at: Millis, blocks: u32, size: BlockSize) {
        self.chain(at, ChainEvent::Mine { blocks, size, shape: BlockShape::Plain });
    }

    /// Has one host tell one lie to all its peers.
    pub fn tell_all(&mut self, at: Millis, host: Host, lie: Lie, plot: u64) {
        let lying = Lying { lies: vec![lie], toward: 1.0, together: true, plot };
        self.host(at, host, HostEvent::Lie(lying));
    }

    /// Some nodes sleep or are off, each for a time in this range.
    pub fn absence(&mut self, at: Millis, lasts: Range<Millis>) {
        use HostEvent::{Kill, Sleep, Start, Wake};
        let (fault, repair) = self.pick(&[(Sleep {}, Wake {}), (Kill {}, Start {})]);
        for host in self.victims(0.0) {
            self.host(at, host, fault.clone());
            let at = (at + self.rng.random_range(lasts.clone())).min(self.calm);
            self.host(at, host, repair.clone());
        }
    }

    /// Strikes some hosts at once, and undoes it for each in its own time.
    fn strike(&mut self, at: Millis, providers_share: f64, fault: HostEvent, repair: HostEvent) {
        for host in self.victims(providers_share) {
            self.host(at, host, fault.clone());
            let at = self.after(at);
            self.host(at, host, repair.clone());
        }
    }

    pub fn grow(&mut self, at: Millis) {
        use BlockShape::*;
        let odd =
            self.pick(&[CoinbaseOnly, SixtyFourBytes, OddTail, Chained, VoidSpends, TinyCoinbase]);
        let shape = self.pick(&[Plain, odd]);
        let (blocks, size) = match self.rng.random_range(0..20) {
            0 => (1, BlockSize::Full),
            1 => (self.rng.random_range(5..20), BlockSize::Empty),
            2..6 => (self.rng.random_range(2..5), BlockSize::Mean),
            _ => (1, BlockSize::Mean),
        };
        self.chain(at, ChainEvent::Mine { blocks, size, shape });
    }

    /// Most swaps are soon buried, so that the faults after them have a final swap to lose.
    fn swap(&mut self, trader: u32) {
        let at = self.moment();
        self.host(at, Host::Node(trader), HostEvent::Swap {});
        let (at, blocks) = (self.after((at + 2_000).min(self.calm)), self.rng.random_range(1..10));
        self.mine(at, blocks, BlockSize::Empty);
    }

    pub fn fork(&mut self, at: Millis) {
        let depth = self.pick(&[1, 1, 1, 1, 2, 2, 3, 6, 6, HISTORY_BLOCKS - 2]);
        let (blocks, reuse) = (depth + self.rng.random_range(0..=2), self.pick(&[0.0, 0.8, 1.0]));
        let size = if depth > 6 { BlockSize::Empty } else { BlockSize::Mean };
        self.chain(at, ChainEvent::Reorg { depth, blocks, size, reuse, cancel: false });
        if self.rng.random_bool(0.3) {
            let at = self.after(at);
            self.chain(at, ChainEvent::Switch {});
        }
    }

    pub fn mine_invalid(&mut self, at: Millis) {
        let blocks = self.pick(&[1, 1, 2, 3, 4, 7]);
        self.chain(at, ChainEvent::MineInvalid { blocks });
        if self.rng.random_bool(0.7) {
            self.tell(at, vec![Lie::InvalidBlocks], 1.0);
        }
    }

    pub fn crash(&mut self, at: Millis) {
        let fault = self.pick(&[HostEvent::Kill {}, HostEvent::PowerLoss {}]);
        for host in self.victims(0.35) {
            self.host(at, host, fault.clone());
            if self.rng.random_bool(0.4) {
                let how =
                    self.pick(&[Damage::Corrupt, Damage::Truncate, Damage::Delete, Damage::Stale]);
                let files = self.pick(&[Files::Any, Files::Newest, Files::All]);
                self.host(at, host, HostEvent::Damage { how, files });
            }
            let at = self.after(at);
            self.host(at, host, HostEvent::Start {});
        }
    }

    pub fn freeze(&mut self, at: Millis) {
        match self.rng.random() {
            true => self.strike(at, 0.35, HostEvent::Pause {}, HostEvent::Resume {}),
            false => self.strike(at, 0.2, HostEvent::Sleep {}, HostEvent::Wake {}),
        }
    }

    pub fn partition(&mut self, at: Millis) {
        self.strike(at, 0.5, HostEvent::Partition { side: 1 }, HostEvent::Heal {});
    }

    pub fn disturb(&mut self, at: Millis) {
        if self.rng.random() {
            return self.strike(at, 0.3, HostEvent::FillDisk {}, HostEvent::FreeDisk {});
        }
        let offset_s = self.pick(&[-1, 1]) * self.pick(&[5, 100, 3_000, 100_000]);
        self.strike(at, 0.4, HostEvent::Clock { offset_s }, HostEvent::Clock { offset_s: 0 });
    }

    pub fn lie(&mut self, at: Millis) {
        self.lie_among(at, 0.75);
    }

    pub fn lie_among(&mut self, at: Millis, providers_share: f64) {
        use Lie::*;
        let stale = Stale { blocks: self.rng.random_range(1..6) };
        let slow = Slow { delay_ms: self.pick(&[100, 1_000, 8_000]) };
        #[rustfmt::skip]
        let all = [
            Omit, Invent, Reorder, Truncate, Corrupt, WrongLedgerHash, stale, Frozen, Silent, slow,
            Withhold, Trickle, Flood, DropSwaps, ReplayStatements, LowWorkHeaders, FalseDissent,
        ];
        let count = self.pick(&[1, 1, 1, 2, 3]);
        let lies = all.choose_multiple(&mut self.rng, count).copied().collect();
        self.tell(at, lies, providers_share);
    }

    pub fn dissent_falsely(&mut self, at: Millis) {
        use Lie::*;
        let lies = self.pick(&[
            &[FalseLack][..],
            &[DissentWhenAsked],
            &[StubbornDissent],
            &[StubbornDissent, FalseLack],
            &[Frozen, FalseDissent],
            &[Frozen, FalseLack],
        ]);
        self.tell(at, lies.to_vec(), 1.0);
    }

    pub fn fail_wallets(&mut self, at: Millis) {
        use Lie::*;
        let lies = self.pick(&[
            &[IgnoreWallets][..],
            &[IgnoreSomeWallets],
            &[IgnoreSomeWallets, Truncate],
            &[IgnoreWallets, FalseAnnex],
            &[IgnoreWallets, NoAnnex],
            &[FalseAnnex],
            &[NoAnnex],
        ]);
        self.tell(at, lies.to_vec(), 0.8);
    }

    /// Adds a fault to a share of the seeds. It draws from a stream of its own, so the seeds that it
    /// spares keep their scenarios.
    pub fn aside(&mut self, stream: u64, share: f64, fault: fn(&mut Self, Millis)) {
        let mut own = ChaCha8Rng::seed_from_u64(self.timeline.seed);
        own.set_stream(stream);
        let shared = std::mem::replace(&mut self.rng, own);
        if self.rng.random_bool(share) {
            let at = self.moment();
            fault(self, at);
        }
        self.rng = shared;
    }

    pub fn tell(&mut self, at: Millis, lies: Vec<Lie>, providers_share: f64) {
        let (toward, together) = (self.pick(&[1.0, 1.0, 0.5]), self.rng.random());
        let shared_plot = self.rng.random();
        for host in self.victims(providers_share) {
            let plot = if together { shared_plot } else { self.rng.random() };
            self.host(
                at,
                host,
                HostEvent::Lie(Lying { lies: lies.clone(), toward, together, plot }),
            );
            // A flood costs the simulation too much to go on for long.
            let ends = if lies.contains(&Lie::Flood) {
                (at + 1_000).min(self.calm)
            } else {
                self.after(at)
            };
            if lies.contains(&Lie::Flood) || self.rng.random_bool(0.7) {
                self.host(ends, host, HostEvent::Honest {});
            }
        }
    }

    /// Ends the faults, lets the chain grow, and requires every node to get ready.
    pub fn heal(&mut self) {
        self.repair();
        let size = BlockSize::Mean;
        self.chain(self.calm + 1, ChainEvent::StartMiners { size, invalid_share: 0.0 });
        let invalid = self.steps.iter().map(|step| match step.action {
            Action::Chain(ChainEvent::MineInvalid { blocks }) => blocks,
            _ => 0,
        });
        let invalid = invalid.max().unwrap_or(0);
        // A retarget can give each invalid block the work of four valid ones.
        if invalid > 0 {
            let (size, shape) = (BlockSize::Empty, BlockShape::CoinbaseOnly);
            self.chain(self.calm + 1, ChainEvent::Mine { blocks: 3 * invalid, size, shape });
        }
        self.measure(invalid + 1);
    }

    /// Mines the last scripted blocks, which every node must then reach.
    pub fn measure(&mut self, blocks: u32) {
        let mine = ChainEvent::Mine { blocks, size: BlockSize::Mean, shape: BlockShape::Plain };
        self.steps.push(Step { at: self.calm + 2, action: Action::Chain(mine), event: Some(0) });
    }

    /// Every node is left sound, with at least one honest provider. Other providers may go on
    /// lying, unless they would be entitled to stop the nodes.
    pub fn repair(&mut self) {
        let at = self.calm + 1;
        let honest = self.providers().choose(&mut self.rng);
        for host in self.providers().chain(self.nodes()) {
            let disputes = self.steps.iter().any(|step| match &step.action {
                Action::Host(who, HostEvent::Lie(lying)) if *who == host => {
                    lying.lies.iter().any(|lie| lie.is_dissent() || *lie == Lie::InvalidBlocks)
                }
                _ => false,
            });
            let is_cured = Some(host) == honest || disputes || matches!(host, Host::Node(_));
            if is_cured && !self.incurable.contains(&host) {
                self.host(at, host, HostEvent::Honest {});
            }
        }
    }
}
