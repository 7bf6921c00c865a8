//! Brings the network to where a scenario finds it at time zero.

use std::collections::BTreeMap;

use anyhow::{Result, bail};
use kestrel_scenario::{Action, Host, HostEvent, Seen, Start};

use super::{Director, describe};
use crate::computer::{Computer, Event};
use crate::engine::{Engine, HostId, Nanos};
use crate::process::Process;
use crate::trader::Errand;
use crate::world::{MS, SECOND};

/// The following nodes start this far apart before time zero, as 2,000 a second.
const WARM_UP_GAP: Nanos = MS / 2;
/// How long they then get to find their peers, and the most that they may take to be synced.
const SETTLING: Nanos = 10 * SECOND;
const MAX_SETTLING: Nanos = 120 * SECOND;
/// Traders get this many blocks to open their offers, and this long before and after each.
const PREPARING_ROUNDS: usize = 8;
const PREPARING_STEP: Nanos = 4 * SECOND;

impl Director<'_> {
    /// Starts the providers and the following nodes, and returns time zero.
    pub(super) fn warm_up(&mut self) -> Result<Nanos> {
        let tip = self.miners.full_node.tip().clone();
        let genesis = self.world.store.genesis.block.height;
        for block in (genesis..=tip.height()).filter_map(|height| tip.ancestor(height)) {
            self.observe(0, Seen::Block(describe(block, true, Vec::new())));
        }
        self.pay_for_purchases()?;
        self.tell_providers();
        let runs = |&id: &HostId| match self.world.host(id) {
            Host::Provider(_) | Host::Monitor(_) => true,
            Host::Node(node) => self.timeline.nodes[node as usize].start == Start::Following,
        };
        let running: Vec<HostId> = (0..self.world.places.len() as HostId).filter(runs).collect();
        let mut at = 0;
        for &id in &running {
            if id as usize >= self.world.keys.len() {
                at = at.max(SECOND) + WARM_UP_GAP;
            }
            let start = Event::Strike { step: None, event: Box::new(HostEvent::Start {}) };
            if self.timeline.world.offers > 0 {
                self.engine.inject(id, 0, Event::Preload(self.miners.full_node.tip().clone()));
            }
            self.engine.inject(id, at, start);
        }
        self.run_until(at.next_multiple_of(SECOND) + SETTLING)?;
        let is_synced = |engine: &Engine<Computer>, id| {
            engine.host(id).process().is_some_and(Process::is_synced)
        };
        while !running.iter().all(|&id| is_synced(&self.engine, id))
            && self.engine.now() < at + MAX_SETTLING
        {
            self.run_until(self.engine.now() + SECOND)?;
        }
        self.prepare_traders()?;
        if self.timeline.world.offers > 0 {
            self.list(self.timeline.world.offers as usize);
            self.run_until(self.engine.now() + 2 * SETTLING)?;
        }
        let zero = self.engine.now();
        self.zero = Some(zero);
        self.count()?;
        let (providers, hosts) =
            (self.world.keys.len() as HostId, self.world.places.len() as HostId);
        for id in (0..providers).chain(self.world.first_monitor()..hosts) {
            let scale = self.timeline.run.scale;
            self.engine.inject(id, zero + SECOND, Event::Gauge { second: 0, scale });
        }
        Ok(zero)
    }

    /// Funds the wallets, and opens an offer for every swap. Each trader buys from the next.
    fn prepare_traders(&mut self) -> Result<()> {
        let count = self.timeline.world.traders.min(self.timeline.nodes.len() as u32);
        let swaps = |node: u32| {
            let swap = Action::Host(Host::Node(node), HostEvent::Swap {});
            self.timeline.steps.iter().filter(|step| step.action == swap).count()
        };
        let mut preparing = BTreeMap::new();
        for node in 0..count {
            let customer = (node + count - 1) % count;
            let errand = Errand::Prepare { buys: swaps(node), sells: swaps(customer) };
            let [id, customer] = [node, customer].map(|node| self.world.id(Host::Node(node)));
            preparing.insert(id, (errand, customer));
        }
        for _ in 0..PREPARING_ROUNDS {
            if preparing.is_empty() {
                return Ok(());
            }
            for (&id, &(errand, _)) in &preparing {
                self.engine.inject(id, self.engine.now(), Event::Errand(errand));
            }
            self.run_until(self.engine.now() + PREPARING_STEP)?;
            for (id, offers) in std::mem::take(&mut self.offers) {
                if let Some((_, customer)) = preparing.remove(&id) {
                    self.engine.inject(customer, self.engine.now(), Event::Offers(offers));
                }
            }
            if !preparing.is_empty() {
                self.mine_empty_block()?;
                self.run_until(self.engine.now() + PREPARING_STEP)?;
            }
        }
        bail!("the traders could not open their offers: each must be running at time zero")
    }
}
