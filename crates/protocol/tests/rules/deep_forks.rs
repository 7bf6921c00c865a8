//! Forks below the release snapshot, and below the headers in memory.
//!
//! These tests need chains of thousands of blocks and a ledger with few snapshots, so they have a
//! small bench of their own. Branch `a` is the old chain, and `b` the new one.

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;
use std::time::Duration;

use kestrel_chain::{BlockHash, BlockId, Chain, Header, Params};
use kestrel_protocol::*;

use crate::world::{Blocks, NETWORK, START, at, bare_welcome, key, true_ledger};

/// How many ancestors a store gives a chain.
const ANCESTORS: u32 = 2_000;

struct Fleet {
    blocks: Blocks,
    machine: Machine,
    /// Each provider's tip, or on a provider its full node's.
    tips: Vec<Chain>,
    /// Answers a search for a fork below height 5,000 with the node's own history, from the genesis.
    repeats_history: Option<ProviderId>,
    ledger: Chain,
    /// The release's block, and the only other snapshot below it.
    release: Chain,
    fallback: Chain,
    /// The landmarks show 32 times the work that these easy test blocks have.
    difficulty_rose: bool,
    /// Headers are not served.
    headers_withheld: bool,
    /// Bundles are not served.
    withheld: bool,
    /// This provider serves no bundles.
    pruned: Option<ProviderId>,
    /// That provider dissents from this block.
    lacked: Option<BlockId>,
    /// The other providers neither answer nor speak.
    is_alone: bool,
    links: BTreeMap<PeerId, ProviderId>,
    inputs: VecDeque<Input>,
    now: Duration,
    signed_ms: u64,
    status: Option<Status>,
    rewinds: usize,
    headers_sent: usize,
    /// What it has signed with a ledger hash, as a provider.
    signed: Vec<BlockId>,
    /// The last header that it has served.
    served: Option<BlockHash>,
    /// The ledger applies nothing.
    is_held_up: bool,
}

impl Fleet {
    /// A node whose release is at height `release`, and whose providers are 100 blocks further.
    fn new(role: Role, providers: u8, release: u32) -> Self {
        let mut blocks = Blocks::new();
        blocks.fork("a", "a20", release + 80);
        let [start, tip] = [release, release + 100].map(|at| blocks[&format!("a{at}")].clone());
        let mut fleet = Self {
            machine: blocks.resumed(
                role,
                providers,
                START,
                Arc::new(DirectVerifier),
                &start.trimmed(ANCESTORS),
            ),
            tips: vec![tip; providers.into()],
            repeats_history: None,
            ledger: start.clone(),
            release: start,
            fallback: blocks["a0"].clone(),
            blocks,
            difficulty_rose: false,
            headers_withheld: false,
            withheld: false,
            pruned: None,
            lacked: None,
            is_alone: false,
            links: BTreeMap::new(),
            inputs: VecDeque::new(),
            now: START,
            signed_ms: 0,
            status: None,
            rewinds: 0,
            headers_sent: 0,
            signed: Vec::new(),
            served: None,
            is_held_up: false,
        };
        fleet.wait(5);
        assert_eq!(fleet.shown(), Some(fleet.tips[0].id()));
        fleet.headers_sent = 0;
        fleet
    }

    fn provider(release: u32) -> Self {
        let mut fleet = Self::new(Role::Provider { id: 0, key: Box::new(key(0)) }, 1, release);
        let (peer, hello) = (PeerId(1), Hello { join: true, ..Hello::default() });
        let hello = Hello { version: VERSION, network: NETWORK, ..hello };
        fleet.inputs.push_back(Input::Accepted { peer, from: ([11, 0, 0, 1], 1).into() });
        fleet.inputs.push_back(Input::Received { peer, message: Message::Hello(Box::new(hello)) });
        fleet
    }

    /// Makes branch `b`, from height `fork` to height `tip`.
    fn fork(&mut self, fork: u32, tip: u32) -> Chain {
        self.blocks.fork("b", &format!("a{fork}"), tip - fork);
        self.blocks[&format!("b{tip}")].clone()
    }

    fn shown(&self) -> Option<BlockId> {
        self.status.filter(|it| it.reason_at(self.now) == Reason::Current).map(|it| it.block)
    }

    /// Lets time pass. Everyone names its tip each second.
    fn wait(&mut self, seconds: u64) {
        for _ in 0..seconds {
            self.settle();
            self.speak();
            self.now += Duration::from_secs(1);
            self.inputs.push_back(Input::Tick);
        }
        self.settle();
    }

    /// Everyone names its tip, and no time passes.
    fn speak(&mut self) {
        for (peer, provider) in self.links.clone() {
            if self.is_mute(provider) {
                continue;
            }
            let tip = self.tips[usize::from(provider)].id();
            let messages = match self.tips.len() {
                1 => vec![Message::Tip { tip, headers: Vec::new() }],
                _ => vec![
                    Message::Statements(vec![Arc::new(self.sign(provider, None))]),
                    Message::Holds { from: 0, to: tip },
                ],
            };
            self.inputs
                .extend(messages.into_iter().map(|message| Input::Received { peer, message }));
        }
        self.settle();
    }

    fn is_mute(&self, provider: ProviderId) -> bool {
        self.is_alone && self.pruned != Some(provider)
    }

    fn sign(&mut self, provider: ProviderId, nonce: Option<Nonce>) -> Statement {
        let block = self.tips[usize::from(provider)].id();
        self.signed_ms = (at(self.now).unix.as_millis() as u64).max(self.signed_ms + 1);
        let (ledger, time_ms) = (Some(true_ledger(block)), self.signed_ms);
        let lacked = self.lacked.filter(|_| self.pruned == Some(provider));
        let claim = Claim {
            dissents: Vec::from_iter(lacked.map(|it| Dissent::new(it, Ground::Lacking))),
            nonce,
            ..Claim::new(provider, (block, ledger), time_ms, 1)
        };
        claim.sign(&NETWORK, &key(provider))
    }

    fn settle(&mut self) {
        for _ in 0..200_000 {
            while let Some(input) = self.inputs.pop_front() {
                self.machine.handle(at(self.now), input);
            }
            match self.machine.poll() {
                Some(output) => self.carry_out(output),
                None => return,
            }
        }
        panic!("the machine never rests");
    }

    fn carry_out(&mut self, output: Output) {
        match output {
            Output::Dial { peer, target, .. } => {
                let provider = if let Target::Provider(provider) = target { provider } else { 0 };
                self.links.insert(peer, provider);
                self.inputs.push_back(Input::Connected { peer });
            }
            Output::Close { peer } => drop(self.links.remove(&peer)),
            Output::Send { message: Message::Statements(told), .. } => {
                let claims = told.iter().map(|statement| &statement.claim);
                self.signed.extend(claims.filter(|it| it.ledger.is_some()).map(|it| it.block));
            }
            Output::Send { message: Message::Headers { headers, .. }, .. } => {
                self.served = headers.last().map(|header| header.block_hash());
            }
            Output::Send { peer, message, .. } => {
                let provider = self.links.get(&peer).copied();
                let replies = provider.map(|it| self.reply(it, message)).unwrap_or_default();
                self.inputs
                    .extend(replies.into_iter().map(|message| Input::Received { peer, message }));
            }
            Output::Job(job) => {
                let done = self.run(job);
                self.inputs.extend(done.map(Input::Done));
            }
            Output::Status(status) => self.status = Some(status),
            _ => {}
        }
    }

    fn reply(&mut self, provider: ProviderId, message: Message) -> Vec<Message> {
        let tip = self.tips[usize::from(provider)].clone();
        match message {
            _ if self.is_mute(provider) => vec![],
            Message::Hello(hello) => {
                let fresh = hello.nonce.map(|nonce| self.sign(provider, Some(nonce)));
                let (admission, referrals) = (Admission::Needed, Vec::new());
                let welcome = Welcome { fresh, referrals, ..bare_welcome(admission) };
                vec![Message::Welcome(Box::new(welcome)), Message::Holds { from: 0, to: tip.id() }]
            }
            Message::GetHeaders { .. } if self.headers_withheld => vec![],
            Message::GetHeaders { mut want, mut locator } => {
                if self.repeats_history == Some(provider)
                    && !locator.iter().any(|it| it.height >= 5_000)
                {
                    (want, locator) = (self.ledger.id(), locator.split_off(locator.len() - 1));
                }
                let reply = self.blocks.headers(want, &locator);
                if let Message::Headers { headers, .. } = &reply {
                    self.headers_sent += headers.len();
                }
                vec![reply]
            }
            Message::GetBundle { .. } | Message::GetSlices { .. } if self.withheld => vec![],
            Message::GetBundle { block, .. }
                if tip.contains(block) && self.pruned != Some(provider) =>
            {
                vec![Message::Bundle { block, part: 0, parts: 1, bytes: "true".into() }]
            }
            Message::GetBundle { block, .. } => vec![Message::NotHeld { block }],
            Message::GetSlices { block, .. } => vec![Message::NoSlices { block }],
            _ => vec![],
        }
    }

    fn run(&mut self, job: Job) -> Option<Done> {
        Some(match job {
            Job::CheckBundle { from, block, .. } => {
                let verdict = Verdict::Good { slices: 1 };
                Done::Checked { from, block: block.id(), piece: Piece::Bundle, verdict }
            }
            Job::ReadLandmarks { every } => {
                let heights = (0..=self.ledger.height()).step_by(every as usize);
                let landmarks = heights.filter_map(|height| self.ledger.ancestor(height));
                let mut landmarks: Vec<_> = landmarks.map(Chain::checkpoint).collect();
                for landmark in landmarks.iter_mut().skip(1).filter(|_| self.difficulty_rose) {
                    landmark.work = (0..5).fold(landmark.work, |work, _| work + work);
                }
                Done::Landmarks(landmarks)
            }
            Job::Apply { .. } if self.is_held_up => return None,
            Job::Apply { block } => {
                assert_eq!(block.header().prev_blockhash, self.ledger.hash());
                self.ledger = self.whole(&block);
                let block = block.id();
                Done::Applied {
                    block,
                    ledger: true_ledger(block),
                    held_from: block.height + 1,
                    proven: None,
                }
            }
            Job::Rewind { toward } => {
                self.rewinds += 1;
                let toward = self.whole(&toward);
                let fork = self.ledger.fork_point(&toward).unwrap().clone();
                self.ledger = match fork.height() < self.release.height() {
                    true if fork == toward => self.release.clone(),
                    true if self.ledger.contains(self.release.id()) => self.fallback.clone(),
                    _ => fork,
                };
                let (tip, ledger) = (self.ledger.trimmed(ANCESTORS), true_ledger(self.ledger.id()));
                Done::Rewound { held_to: tip.height(), tip, ledger, proven: None }
            }
            _ => return None,
        })
    }

    /// The same block, with every ancestor.
    fn whole(&self, block: &Chain) -> Chain {
        let chains = self.tips.iter().chain([&self.ledger]);
        chains.filter_map(|it| it.ancestor(block.height())).find(|it| *it == block).unwrap().clone()
    }
}

/// The release's height and the fork's: just below it, and below the headers in memory.
const FORKS: [(u32, u32); 3] = [(300, 290), (5_000, 2_100), (5_000, 3)];

#[test]
fn a_heavier_fork_below_the_release_ends_confirmations_at_once_and_is_followed() {
    for (release, fork) in FORKS {
        let mut fleet = Fleet::new(Role::Leaf, 3, release);
        let live = fleet.fork(fork, release + 101);
        // One provider is stuck on the dead fork, and no bundle of the live one is to be had yet.
        (fleet.tips[1], fleet.tips[2], fleet.withheld) = (live.clone(), live.clone(), true);
        fleet.speak();
        assert_eq!(fleet.shown(), None, "fork at {fork}");
        fleet.withheld = false;
        fleet.wait(90);
        assert_eq!(fleet.shown(), Some(live.id()), "fork at {fork}");
    }
}

#[test]
fn a_heavier_branch_is_followed_though_it_ends_below_the_headers_in_memory() {
    let mut fleet = Fleet::new(Role::Leaf, 3, 5_000);
    // The branch takes its work from the landmark under it, which makes it the heavier one.
    fleet.difficulty_rose = true;
    let live = fleet.fork(2_100, 2_500);
    fleet.tips.fill(live.clone());
    fleet.wait(30);
    assert_eq!((fleet.ledger.id(), fleet.status.map(|it| it.block)), (live.id(), Some(live.id())));
}

#[test]
fn a_provider_that_is_frozen_below_the_headers_in_memory_costs_one_search() {
    let mut fleet = Fleet::new(Role::Leaf, 3, 5_000);
    fleet.tips[2] = fleet.blocks["a2500"].clone();
    for _ in 0..60 {
        fleet.wait(1);
        assert_eq!((fleet.shown(), fleet.rewinds), (Some(fleet.tips[0].id()), 0));
    }
    assert!(fleet.headers_sent <= limits::MAX_HEADERS, "{} headers", fleet.headers_sent);
}

#[test]
fn a_deep_fork_is_followed_from_an_older_snapshot_just_under_it() {
    let mut fleet = Fleet::new(Role::Leaf, 3, 5_000);
    let live = fleet.fork(2_100, 5_101);
    (fleet.fallback, fleet.tips) = (fleet.blocks["a2050"].clone(), vec![live.clone(); 3]);
    fleet.wait(30);
    assert_eq!((fleet.shown(), fleet.rewinds), (Some(live.id()), 1));
}

#[test]
fn a_provider_follows_its_full_node_across_the_release_and_signs_the_dead_fork_no_more() {
    for (release, fork) in FORKS {
        let mut fleet = Fleet::provider(release);
        let live = fleet.fork(fork, release + 101);
        fleet.wait(1);
        (fleet.tips[0], fleet.withheld) = (live.clone(), true);
        fleet.speak();
        assert_eq!(fleet.shown(), None, "fork at {fork}");
        fleet.signed.clear();
        fleet.wait(12);
        fleet.withheld = false;
        fleet.wait(60);
        fleet.signed.dedup();
        assert_eq!((fleet.shown(), &fleet.signed[..]), (Some(live.id()), &[live.id()][..]));
    }
}

#[test]
fn a_provider_gives_up_its_old_tip_while_the_headers_of_a_deep_fork_are_slow_to_come() {
    let mut fleet = Fleet::provider(5_000);
    let live = fleet.fork(3, 5_101);
    (fleet.tips[0], fleet.headers_withheld) = (live.clone(), true);
    fleet.wait(3);
    fleet.signed.clear();
    fleet.wait(20);
    assert_eq!((fleet.shown(), &fleet.signed[..]), (None, &[][..]));
    fleet.headers_withheld = false;
    fleet.wait(30);
    assert_eq!(fleet.shown(), Some(live.id()));
}

#[test]
fn a_provider_that_replays_from_the_genesis_still_proves_the_branch_that_it_announced() {
    let mut fleet = Fleet::provider(7_000);
    let (live, locator) = (fleet.fork(6_990, 7_101), vec![fleet.blocks["a6900"].id()]);
    (fleet.tips[0], fleet.is_held_up) = (live.clone(), true);
    fleet.wait(2);
    assert_eq!(fleet.ledger.height(), 0);
    let message = Message::GetHeaders { want: live.id(), locator };
    fleet.inputs.push_back(Input::Received { peer: PeerId(1), message });
    fleet.wait(1);
    assert_eq!(fleet.served, Some(live.hash()));
}

#[test]
fn a_light_branch_below_the_release_causes_no_wait_and_no_replay_and_is_weighed_once() {
    for (release, fork) in FORKS {
        let mut fleet = Fleet::new(Role::Leaf, 3, release);
        fleet.tips[2] = fleet.fork(fork, release + 50);
        for _ in 0..60 {
            fleet.wait(1);
            assert_eq!((fleet.shown(), fleet.rewinds), (Some(fleet.tips[0].id()), 0));
        }
        let weighed = std::mem::take(&mut fleet.headers_sent);
        assert!(weighed as u32 >= release + 50 - fork, "fork at {fork}");
        fleet.blocks.fork("b", &format!("b{}", release + 50), 1);
        fleet.tips[2] = fleet.blocks[&format!("b{}", release + 51)].clone();
        fleet.wait(1);
        let is_in_memory = fork + ANCESTORS > release;
        assert!(is_in_memory || fleet.headers_sent == 1, "{} headers", fleet.headers_sent);
    }
}

#[test]
fn a_liar_cannot_pass_off_the_nodes_own_history_as_a_deep_branch() {
    let mut fleet = Fleet::new(Role::Leaf, 3, 7_000);
    fleet.tips[2] = fleet.fork(4_500, 5_100);
    fleet.repeats_history = Some(2);
    fleet.speak();
    assert_eq!(fleet.headers_sent, limits::MAX_HEADERS, "its first answer ends the search");
    assert_eq!((fleet.shown(), fleet.rewinds), (Some(fleet.tips[0].id()), 0));
}

#[test]
fn a_deep_branch_of_next_to_no_work_is_not_fetched_to_its_end() {
    let mut fleet = Fleet::new(Role::Leaf, 3, 7_000);
    fleet.difficulty_rose = true;
    fleet.tips[2] = fleet.fork(3, 7_050);
    fleet.speak();
    assert!(fleet.headers_sent == limits::MAX_HEADERS, "{} headers", fleet.headers_sent);
    assert_eq!((fleet.shown(), fleet.rewinds), (Some(fleet.tips[0].id()), 0));
}

#[test]
fn a_provider_whose_full_node_is_merely_behind_the_release_waits_for_it() {
    for behind in ["a4990", "a100"] {
        let mut fleet = Fleet::provider(5_000);
        let tip = std::mem::replace(&mut fleet.tips[0], fleet.blocks[behind].clone());
        fleet.wait(30);
        assert_eq!((fleet.shown(), &fleet.ledger), (None, &fleet.release));
        assert!(fleet.rewinds <= 2, "{} rewinds", fleet.rewinds);
        fleet.tips[0] = tip.clone();
        fleet.wait(30);
        assert_eq!(fleet.shown(), Some(tip.id()));
    }
}

#[test]
fn a_node_that_slept_for_days_on_a_stale_block_leaves_it() {
    let mut fleet = Fleet::new(Role::Leaf, 3, 100);
    let live = fleet.fork(199, 8_300);
    fleet.tips.fill(live.clone());
    // The headers' times are up to 8,300 s after the start, and none may be 2 hours ahead.
    fleet.now += Duration::from_secs(2_000);
    fleet.inputs.push_back(Input::Woke);
    fleet.wait(60);
    assert_eq!(fleet.shown(), Some(live.id()));
}

/// A node on a few blocks above `a200`, whose difficulty rose until they had the work of over 5,400.
fn on_hard_branch() -> Fleet {
    let mut fleet = Fleet::new(Role::Leaf, 3, 100);
    let (params, mut hard) = (Params::simulated(63, 4), fleet.ledger.clone());
    let goal = (0..5_400).fold(hard.work(), |work, _| work + hard.header().work());
    while hard.work() < goal {
        let (prev_blockhash, bits) = (hard.hash(), hard.next_bits(&params));
        let header =
            Header { prev_blockhash, bits, time: hard.header().time + 1, ..*hard.header() };
        hard = hard.extend_trusted(&params, &header).unwrap();
    }
    fleet.blocks.insert("hard", hard.clone());
    (fleet.ledger, fleet.tips) = (hard.clone(), vec![hard.clone(); 3]);
    fleet.machine = fleet.blocks.resumed(Role::Leaf, 3, fleet.now, Arc::new(DirectVerifier), &hard);
    fleet.links.clear();
    fleet.wait(1);
    fleet
}

#[test]
fn one_provider_proves_a_branch_that_is_lighter_for_thousands_of_blocks() {
    let mut fleet = on_hard_branch();
    fleet.tips[2] = fleet.fork(200, 7_000);
    fleet.wait(30);
    assert_eq!(fleet.ledger, fleet.tips[2]);
}

#[test]
fn a_long_light_branch_is_weighed_once_and_is_not_kept() {
    let mut fleet = on_hard_branch();
    fleet.tips[2] = fleet.fork(200, 5_500);
    fleet.wait(60);
    // The locator's nearest block is 8 below the fork.
    assert_eq!((fleet.headers_sent, fleet.rewinds), (5_308, 0));
    assert_eq!(fleet.machine.providers()[2].standing, Standing::Unproven);
}

#[test]
fn a_long_branch_whose_blocks_do_not_come_is_overtaken() {
    let mut fleet = Fleet::new(Role::Leaf, 3, 100);
    fleet.now += Duration::from_secs(2_000);
    fleet.inputs.push_back(Input::Woke);
    (fleet.tips[2], fleet.pruned) = (fleet.fork(200, 6_700), Some(2));
    fleet.wait(2);
    assert_eq!(fleet.status.map(|it| it.target), Some(fleet.blocks["b6200"].id()));
    fleet.blocks.fork("a", "a200", 8_300);
    fleet.tips[..2].fill(fleet.blocks["a8500"].clone());
    fleet.wait(60);
    assert_eq!(fleet.shown(), Some(fleet.tips[0].id()));
}

#[test]
fn a_long_branch_is_overtaken_although_its_provider_dissents_and_the_others_were_absent() {
    for (alone_s, length) in [2, 15, 60].into_iter().flat_map(|it| [(it, 8_300), (it, 8_900)]) {
        let mut fleet = Fleet::new(Role::Leaf, 4, 100);
        fleet.blocks.fork("a", "a200", length);
        fleet.tips.fill(fleet.blocks[&format!("a{}", 200 + length)].clone());
        (fleet.tips[3], fleet.pruned) = (fleet.fork(200, 6_200), Some(3));
        (fleet.lacked, fleet.is_alone) = (Some(fleet.blocks["a201"].id()), true);
        fleet.now += Duration::from_secs(2_000);
        fleet.inputs.push_back(Input::Woke);
        fleet.wait(alone_s);
        fleet.is_alone = false;
        fleet.wait(120);
        assert_eq!(
            fleet.shown(),
            Some(fleet.tips[0].id()),
            "{alone_s} s, {length}: {:?}",
            fleet.status
        );
    }
}

#[test]
fn a_ledger_that_waits_for_blocks_costs_one_more_batch_from_each_provider() {
    let mut fleet = Fleet::new(Role::Leaf, 3, 100);
    fleet.now += Duration::from_secs(2_000);
    fleet.inputs.push_back(Input::Woke);
    (fleet.tips, fleet.withheld) = (vec![fleet.fork(200, 8_500); 3], true);
    fleet.wait(120);
    assert_eq!(fleet.status.map(|it| it.target), Some(fleet.blocks["b6200"].id()));
    assert!(fleet.headers_sent <= 6 * limits::MAX_HEADERS, "{} headers", fleet.headers_sent);
}

#[test]
fn a_provider_publishes_its_block_again_once_it_has_replayed_it_after_damage() {
    let mut fleet = Fleet::provider(100);
    fleet.wait(1);
    (fleet.ledger, fleet.status) = (fleet.release.clone(), None);
    let (tip, ledger) = (fleet.ledger.clone(), true_ledger(fleet.ledger.id()));
    fleet.inputs.push_back(Input::Done(Done::Rewound { held_to: 200, tip, ledger, proven: None }));
    fleet.settle();
    assert_eq!(fleet.shown(), Some(fleet.tips[0].id()));
}
