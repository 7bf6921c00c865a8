//! Following the chain through reorganisations, restarts, sleep and bad blocks.

use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::Duration;

use kestrel_basechain::{Config, Order, Process};
use kestrel_node::api::ProvidersReply;
use kestrel_node::{Clock, Hooks, Node, SystemClock};
use kestrel_protocol::{Done, Evidence, Input, Machine, Message, Now, Reason, State, Tap};
use kestrel_provider::{Login, Rpc};
use kestrel_traffic::Load;

use crate::bench::*;

#[test]
fn a_node_follows_blocks_a_reorganisation_and_its_own_restart() {
    let bench = Bench::new(3);
    let _providers = [0, 1, 2].map(|index| bench.provider(index));
    let node = bench.node("trader");
    bench.expect_current(&node);

    for order in
        [Order::extend(1, LOAD), Order::extend(7, Load::ODD), Order::reorganise(6, LOAD, 80)]
    {
        bench.mine(order);
        bench.expect_current(&node);
    }

    let snapshot = eventually(|| {
        status(&node).storage.snapshot.filter(|it| it.height == 100).ok_or("none".into())
    });
    node.stop().unwrap();
    bench.mine(Order::extend(3, LOAD));
    let node = bench.node("trader");
    assert_eq!(status(&node).storage.resumed.unwrap().block, snapshot);
    bench.expect_current(&node);
}

#[test]
fn a_program_that_waits_for_the_next_view_can_learn_that_the_node_has_stopped() {
    let bench = Bench::new(1);
    let node = bench.node("program");
    let handle = node.handle().clone();
    let runtime = tokio::runtime::Builder::new_current_thread().enable_time().build().unwrap();
    let stops_within = |millis| {
        let time = Duration::from_millis(millis);
        runtime.block_on(async { tokio::time::timeout(time, handle.stopping()).await.is_ok() })
    };
    assert!(!stops_within(100));
    node.stop().unwrap();
    assert!(stops_within(10_000));
}

/// Two clocks that can each be made to jump, by some seconds.
#[derive(Default)]
struct Sleepy {
    elapsed: AtomicU64,
    wall: AtomicU64,
}

impl Clock for Sleepy {
    fn elapsed(&self) -> Duration {
        SystemClock.elapsed() + Duration::from_secs(self.elapsed.load(Ordering::SeqCst))
    }

    fn wall(&self) -> Duration {
        SystemClock.wall() + Duration::from_secs(self.wall.load(Ordering::SeqCst))
    }
}

#[test]
fn nothing_is_confirmed_after_a_sleep_until_a_provider_is_heard_again() {
    expect_a_wake_at_a_jump_of(|clock| &clock.elapsed);
}

#[test]
fn a_paused_virtual_machine_has_slept_though_only_its_wall_clock_shows_it() {
    expect_a_wake_at_a_jump_of(|clock| &clock.wall);
}

fn expect_a_wake_at_a_jump_of(hand: fn(&Sleepy) -> &AtomicU64) {
    let bench = Bench::new(1);
    let (provider, clock) = (bench.provider(0), Arc::new(Sleepy::default()));
    let node = Node::start(bench.config("trader"), Hooks { clock: clock.clone(), ..bench.hooks() })
        .unwrap();
    bench.expect_current(&node);

    bench.stop(provider);
    // Shorter than a provider's statement lasts, so only the lease can catch it.
    hand(&clock).store(10, Ordering::SeqCst);
    assert_eq!(node.handle().view().state(), State::Unsynced);
    let (code, body) = call(&node, &bench.balances_path(), &[]);
    assert_eq!((code, body.get("balances")), (503, None));
    assert_eq!(body["last_verified"]["block"]["hash"], bench.tip().hash.to_string());
    // By now the driver has renewed the lease, so the machine must have been told too.
    std::thread::sleep(kestrel_node::LEASE);
    assert_eq!(node.handle().view().state(), State::Unsynced);

    bench.mine(Order::extend(3, LOAD));
    let _provider = bench.provider(0);
    bench.expect_current(&node);
}

struct YearAhead;

impl Clock for YearAhead {
    fn elapsed(&self) -> Duration {
        SystemClock.elapsed()
    }

    fn wall(&self) -> Duration {
        SystemClock.wall() + Duration::from_secs(365 * 86_400)
    }
}

#[test]
fn a_node_whose_clock_is_fast_is_synced_once_its_owner_accepts_the_providers_time() {
    let bench = Bench::new(1);
    let _provider = bench.provider(0);
    let start = || {
        let hooks = Hooks { clock: Arc::new(YearAhead), ..bench.hooks() };
        Node::start(bench.config("trader"), hooks).unwrap()
    };
    let node = start();
    eventually(|| match status(&node).condition.code {
        Reason::Clock => Ok(()),
        other => Err(other.to_string()),
    });
    let token = kestrel_node::folder::read_token(&bench.config("trader").folder).unwrap();
    let accept = |token: &str| {
        let request = crate::bench::agent().post(crate::bench::url(&node, "/v1/clock/accept"));
        request.header("authorization", format!("Bearer {token}")).send_empty().unwrap().status()
    };
    assert_eq!((accept("none").as_u16(), status(&node).condition.code), (401, Reason::Clock));
    assert_eq!((accept(&token).as_u16(), status(&node).condition.code), (200, Reason::Current));
    assert!(status(&node).clock_offset_s.abs_diff(365 * 86_400) < 60);
    bench.expect_current(&node);
    let file = bench.config("trader").folder.join("clock.json");
    eventually(|| std::fs::read(&file).map_err(|error| error.to_string()));
    node.stop().unwrap();
    bench.expect_current(&start());
}

#[test]
fn a_provider_rides_out_a_restart_of_its_full_node_with_a_new_cookie() {
    let mut bench = Bench::new(1);
    let cookie = bench.folder.path().join(".cookie");
    let config = Config { cookie_file: Some(cookie.clone()), ..Config::new(bench.history.clone()) };
    bench.base = Process::start(config.clone()).unwrap();
    let rpc = Rpc::new(&bench.base.address().to_string(), Login::Cookie(cookie)).unwrap();
    let provider = bench.provider_with(0, bench.config("p0"), rpc, bench.hooks());
    let node = bench.node("trader");
    bench.expect_current(&node);

    let config = Config { listen: bench.base.address(), ..config };
    bench.base = Process::start(Config::new(bench.history.clone())).unwrap();
    eventually(|| match status(&provider).condition.code {
        Reason::NoFullNode => Ok(()),
        other => Err(other.to_string()),
    });
    bench.base = eventually(|| Process::start(config.clone()).map_err(|error| error.to_string()));
    bench.mine(Order::extend(2, LOAD));
    bench.expect_current(&node);
}

/// Stalls a catch-up, by hiding from the machine that the ledger has passed this height.
struct StallAbove(u32);

impl Tap for StallAbove {
    fn handle(&mut self, machine: &mut Machine, now: Now, input: Input) {
        if !matches!(&input, Input::Done(Done::Applied { block, .. }) if block.height > self.0) {
            machine.handle(now, input);
        }
    }
}

#[test]
fn the_status_says_how_far_a_catch_up_has_come_until_it_is_over() {
    let bench = Bench::new(1);
    let provider = bench.provider(0);
    bench.expect_current(&provider);
    let hooks = Hooks { tap: Box::new(StallAbove(60)), ..bench.hooks() };
    let node = Node::start(bench.config("trader"), hooks).unwrap();
    let progress = eventually(|| {
        let progress = status(&node).catch_up;
        progress.filter(|it| it.height == 60).ok_or(format!("{progress:?}"))
    });
    assert_eq!((progress.from, progress.goal), (1, bench.tip().height));
    assert!(progress.seconds_left > Some(0));

    node.stop().unwrap();
    let node = bench.node("trader");
    bench.expect_current(&node);
    assert_eq!(status(&node).catch_up, None);
}

/// Counts the tips that a provider's machine is told.
struct CountTips(Arc<AtomicU64>);

impl Tap for CountTips {
    fn handle(&mut self, machine: &mut Machine, now: Now, input: Input) {
        match &input {
            Input::Connected { .. } => self.0.store(0, Ordering::SeqCst),
            Input::Received { message: Message::Tip { .. }, .. } => {
                self.0.fetch_add(1, Ordering::SeqCst);
            }
            _ => {}
        }
        machine.handle(now, input);
    }
}

#[test]
fn a_provider_keeps_hearing_from_its_full_node_while_no_block_comes() {
    let (bench, tips) = (Bench::new(1), Arc::<AtomicU64>::default());
    let hooks = Hooks { tap: Box::new(CountTips(tips.clone())), ..bench.hooks() };
    let _provider = bench.provider_with(0, bench.config("p0"), rpc(&bench.base), hooks);
    eventually(|| match tips.load(Ordering::SeqCst) {
        3.. => Ok(()),
        count => Err(format!("{count} tips over one link")),
    });
}

#[test]
fn a_provider_passes_a_good_block_to_its_full_node_and_dissents_from_a_bad_one() {
    let bench = Bench::new(2);
    // The two full nodes are not connected, so blocks can cross only through the providers.
    let lax = Config { index: 1, accept_invalid: true, ..Config::new(bench.history.clone()) };
    let lax = Process::start(lax).unwrap();
    let _providers =
        [bench.provider(0), bench.provider_with(1, bench.config("p1"), rpc(&lax), bench.hooks())];
    let node = bench.node("trader");
    bench.expect_current(&node);

    let good = lax.client().mine(&Order::extend(1, LOAD)).unwrap()[0];
    eventually(|| {
        if bench.tip() == good { Ok(()) } else { Err("the good block did not cross".into()) }
    });
    bench.expect_current(&node);

    let bad = lax.client().mine(&Order { invalid: true, ..Order::extend(1, LOAD) }).unwrap()[0];
    eventually(|| {
        let reply: ProvidersReply = get(&node, "/v1/providers");
        assert_eq!(reply.block, good.into());
        if reply.providers[0].dissents == [bad.into()] { Ok(()) } else { Err(format!("{reply:?}")) }
    });
    let seen = bench.base.client().blocks(0).unwrap();
    assert!(
        seen.iter().any(|block| block.id == bad && !block.valid),
        "the full node itself judged the block"
    );
}

/// Gives a provider a replay with a bug in it.
struct WrongLedger;

impl Tap for WrongLedger {
    fn handle(&mut self, machine: &mut Machine, now: Now, mut input: Input) {
        if let Input::Done(Done::Applied { ledger, .. }) = &mut input {
            ledger.0[0] ^= 1;
        }
        machine.handle(now, input);
    }
}

#[test]
fn a_provider_with_another_ledger_is_warned_and_the_evidence_outlives_a_restart() {
    let bench = Bench::new(2);
    let hooks = Hooks { tap: Box::new(WrongLedger), ..bench.hooks() };
    let (sound, buggy) =
        (bench.provider(0), bench.provider_with(1, bench.config("p1"), rpc(&bench.base), hooks));
    let node = bench.node("trader");
    bench.expect_current(&node);
    eventually(|| {
        let metrics: String = get(&buggy, "/metrics");
        if metrics.contains("kestrel_ledger_mismatches_total 0") { Err(metrics) } else { Ok(()) }
    });
    let file = bench.config("trader").folder.join("blame.json");
    eventually(|| std::fs::read(&file).map_err(|error| error.to_string()));

    node.stop().unwrap();
    bench.stop(sound);
    bench.stop(buggy);
    let reply: ProvidersReply = get(&bench.node("trader"), "/v1/providers");
    let [sound, buggy] = [0, 1].map(|id| reply.providers[id].blame.clone());
    assert_eq!(sound, None);
    let Evidence::WrongLedger { statement, replayed, .. } = buggy.unwrap().evidence else {
        panic!("other evidence")
    };
    assert!(statement.is_signed(&bench.network.rules(&bench.network.roster)));
    assert_ne!(statement.claim.ledger.unwrap(), replayed);
}

/// Turns the first bundle of this height into a refusal, as when a call to the full node fails.
struct RefusesOnce(Option<u32>);

impl Tap for RefusesOnce {
    fn handle(&mut self, machine: &mut Machine, now: Now, mut input: Input) {
        if let Input::Received { message, .. } = &mut input
            && let Message::Bundle { block, .. } = *message
            && self.0.take_if(|height| *height == block.height).is_some()
        {
            *message = Message::NotHeld { block };
        }
        machine.handle(now, input);
    }
}

/// Turns every bundle into a refusal, as a full node does that has pruned the block.
struct Pruned;

impl Tap for Pruned {
    fn handle(&mut self, machine: &mut Machine, now: Now, mut input: Input) {
        if let Input::Received { message, .. } = &mut input
            && let Message::Bundle { block, .. } = *message
        {
            *message = Message::NotHeld { block };
        }
        machine.handle(now, input);
    }
}

#[test]
fn a_new_provider_beside_a_pruned_full_node_names_pruning() {
    let bench = Bench::with_history(1, 25, LOAD);
    let hooks = Hooks { tap: Box::new(Pruned), ..bench.hooks() };
    let provider = bench.provider_with(0, bench.config("p0"), rpc(&bench.base), hooks);
    eventually(|| {
        let status = status(&provider);
        let (code, reason) = (status.condition.code, status.condition.reason);
        // It has the headers, so its full node has answered.
        let has_tried = status.target.height == bench.tip().height;
        let is_named = code == Reason::NoFullNode && reason.contains("pruned");
        if has_tried && is_named { Ok(()) } else { Err(reason) }
    });
}

#[test]
fn a_block_that_the_only_provider_refused_once_is_asked_for_again() {
    // Too few blocks for a run, so they come as bundles.
    let bench = Bench::with_history(1, 25, LOAD);
    let provider = bench.provider(0);
    bench.expect_current(&provider);
    let hooks = Hooks { tap: Box::new(RefusesOnce(Some(2))), ..bench.hooks() };
    bench.expect_current(&Node::start(bench.config("trader"), hooks).unwrap());
}

/// Notes the height of the last block that the node has replayed.
struct NotesApplied(Arc<AtomicU64>);

impl Tap for NotesApplied {
    fn handle(&mut self, machine: &mut Machine, now: Now, input: Input) {
        if let Input::Done(Done::Applied { block, .. }) = &input {
            self.0.store(block.height.into(), Ordering::SeqCst);
        }
        machine.handle(now, input);
    }
}

#[test]
fn a_restart_calls_no_block_verified_that_has_won_no_vote() {
    // Two of the three providers have a full node that never gets the last block.
    let bench = Bench::new(3);
    let (verified, other) =
        (bench.tip(), Process::start(Config::new(bench.history.clone())).unwrap());
    let lacking = [1, 2].map(|id| {
        bench.provider_with(id, bench.config(&format!("p{id}")), rpc(&other), bench.hooks())
    });
    lacking.iter().for_each(|provider| bench.expect_current(provider));
    let (backer, applied) = (bench.provider(0), Arc::new(AtomicU64::new(0)));
    let hooks = Hooks { tap: Box::new(NotesApplied(applied.clone())), ..bench.hooks() };
    let node = Node::start(bench.config("trader"), hooks).unwrap();
    bench.expect_current(&node);
    bench.mine(Order::extend(1, LOAD));
    eventually(|| {
        let height = applied.load(Ordering::SeqCst);
        if height > verified.height.into() { Ok(()) } else { Err(format!("at {height}")) }
    });
    node.stop().unwrap();
    lacking.into_iter().chain([backer]).for_each(|provider| bench.stop(provider));
    let node = bench.node("trader");
    let (code, body) = call(&node, &bench.balances_path(), &[]);
    assert_eq!(code, 503);
    assert_eq!(body["last_verified"]["block"]["hash"], verified.hash.to_string());

    // Release 0.5.0 kept no record of the votes.
    node.stop().unwrap();
    std::fs::remove_file(bench.config("trader").folder.join("votes.json")).unwrap();
    let (code, body) = call(&bench.node("trader"), &bench.balances_path(), &[]);
    assert_eq!(code, 503);
    let height = body["last_verified"]["block"]["height"].as_u64().unwrap();
    assert!(height <= verified.height.into(), "{body}");
}
