//! The families in which one wallet lives in several places: on other nodes, and in old folders.
//!
//! Each seed tells a story of trader 0's wallet, one chapter after another, while other faults strike
//! at random. Chapters use many keys and then lose the transactions that used them, because every
//! wrong wallet balance so far came from a copy that did not know some key.

use kestrel_scenario::{BlockSize, ChainEvent, Host, HostEvent, Millis, Start, Timeline};
use rand::Rng;
use rand_chacha::ChaCha8Rng;

use super::NO_RETARGET;
use super::mix::{Mix, Tuning};
use super::storm::Storm;

/// Long enough for a node to start, for a block to spread, or for a payment to reach a miner.
const BEAT: Millis = 3_000;

/// The node that made the wallet, and one that restores it from the words.
const ORIGINAL: Host = Host::Node(0);
const COPY: Host = Host::Node(2);

/// Two nodes hold one wallet. Each pays a lot while the other may be off.
pub const COPIES: Mix = Mix { name: "copies", shape, plan: copies };

/// A wallet is lost and restored from its words, or an old copy of its folder is put back.
pub const OLD_FOLDERS: Mix = Mix { name: "old-folders", shape, plan: old_folders };

fn shape(timeline: &mut Timeline, rng: &mut ChaCha8Rng) -> Tuning {
    timeline.providers.truncate(3);
    timeline.nodes.resize(rng.random_range(3..=4), timeline.nodes[0]);
    timeline.nodes.iter_mut().for_each(|node| node.start = Start::Following);
    (timeline.world.traders, timeline.world.retarget_blocks) = (2, NO_RETARGET);
    if rng.random_bool(0.3) { Tuning::USUAL } else { Tuning::STEADY }
}

fn copies(storm: &mut Storm) {
    let mut story = Story { storm, at: 0 };
    story.restore(COPY);
    for _ in 0..story.storm.rng.random_range(1..=3) {
        let (user, other) =
            story.storm.pick(&[(COPY, ORIGINAL), (COPY, ORIGINAL), (ORIGINAL, COPY)]);
        use HostEvent::{Kill, PowerLoss, Sleep, Start, Wake};
        let absences = [(Kill {}, Start {}), (PowerLoss {}, Start {}), (Sleep {}, Wake {})];
        let absence = story.storm.pick(&absences);
        let absence = story.storm.rng.random_bool(0.8).then_some(absence);
        absence.iter().for_each(|(fault, _)| story.act(other, fault.clone()));
        story.use_wallet(user);
        absence.into_iter().for_each(|(_, repair)| story.act(other, repair));
        story.mine(1);
    }
    story.end();
}

fn old_folders(storm: &mut Storm) {
    let mut story = Story { storm, at: 0 };
    for _ in 0..story.storm.rng.random_range(1..=2) {
        if story.storm.rng.random() {
            story.use_wallet(ORIGINAL);
        }
        story.while_stopped(HostEvent::CopyFolder {});
        story.use_wallet(ORIGINAL);
        match story.storm.rng.random_range(0..4) {
            0 => {
                story.while_stopped(HostEvent::LoseWallet {});
                story.restore(ORIGINAL);
            }
            choice => story.while_stopped(HostEvent::PutBack { only_wallet: choice == 1 }),
        }
        story.mine(1);
    }
    story.end();
}

/// Adds steps one after another.
struct Story<'a, 'b> {
    storm: &'a mut Storm<'b>,
    at: Millis,
}

impl Story<'_, '_> {
    fn act(&mut self, host: Host, event: HostEvent) {
        self.storm.host(self.at, host, event);
        self.at += BEAT;
    }

    fn mine(&mut self, blocks: u32) {
        self.storm.mine(self.at, blocks, BlockSize::Empty);
        self.at += BEAT;
    }

    fn while_stopped(&mut self, event: HostEvent) {
        self.storm.host(self.at, ORIGINAL, HostEvent::Stop {});
        self.storm.host(self.at, ORIGINAL, event);
        self.act(ORIGINAL, HostEvent::Start {});
    }

    fn restore(&mut self, host: Host) {
        let late = self.storm.rng.random_bool(0.3);
        self.act(host, HostEvent::Restore { words_of: Some(0), late });
    }

    /// Receipts, runs of payments and swaps, which a reorganisation may then remove.
    fn use_wallet(&mut self, user: Host) {
        for _ in 0..self.storm.rng.random_range(1..=3) {
            self.act(user, HostEvent::Fund {});
            self.mine(1);
            let rounds = self.storm.pick(&[0, 1, 1, 3, 4]);
            for _ in 0..rounds {
                let payments = self.storm.pick(&[1, 5, 15, 15, 19]);
                self.act(user, HostEvent::Pay { payments });
                if self.storm.rng.random_bool(0.2) {
                    let trader = self.storm.rng.random_range(0..2);
                    self.act(Host::Node(trader), HostEvent::Swap {});
                }
                self.mine(1);
            }
            if self.storm.rng.random() {
                let depth = self.storm.pick(&[1, rounds + 1, rounds + 1]);
                let (size, cancel) = (BlockSize::Empty, self.storm.rng.random_bool(0.8));
                let reorg =
                    ChainEvent::Reorg { depth, blocks: depth + 1, size, reuse: 0.0, cancel };
                self.storm.chain(self.at, reorg);
                self.at += BEAT;
            }
        }
        self.act(user, HostEvent::Pay { payments: 1 });
        let blocks = self.storm.pick(&[1, 1, 7, 20]);
        self.mine(blocks);
    }

    fn end(self) {
        self.storm.calm = self.at;
        if self.storm.rng.random() {
            self.storm.rage(&[Storm::crash, Storm::freeze, Storm::partition, Storm::disturb]);
        }
        self.storm.aside(30, 0.3, Storm::fail_wallets);
        self.storm.heal();
    }
}
