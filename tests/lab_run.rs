//! The lab from outside: real processes, driven through the binary.
#![cfg(all(feature = "lab", target_os = "linux"))]

use std::collections::BTreeSet;
use std::fs;
use std::io::{BufRead, BufReader, Read, Write};
use std::net::{TcpListener, TcpStream};
use std::path::{Path, PathBuf};
use std::process::{Child, Command, Output, Stdio};
use std::time::{Duration, Instant, SystemTime};

use serde_json::Value;
use tempfile::TempDir;

const PATIENCE: Duration = Duration::from_secs(120);

const WORLD: &str = "
[run]
nodes = 8
real_nodes = 8
give_up_s = 120

[world]
live_outputs = 2_000
other_transactions = 200
mean_transfers = 20
snapshot_age_blocks = 90

[providers]
count = 3
";

/// A folder with a scenario of a small world and these steps.
fn scenario(steps: &str) -> TempDir {
    let folder = tempfile::tempdir().unwrap();
    fs::write(folder.path().join("test.toml"), [WORLD, steps].concat()).unwrap();
    folder
}

fn lab(folder: &Path, args: &str) -> Command {
    let mut command = Command::new(env!("CARGO_BIN_EXE_kestrel"));
    command.current_dir(folder).env("KESTREL_WORLDS", folder.join("worlds"));
    command.arg("lab").args(args.split(' ')).stdout(Stdio::piped()).stderr(Stdio::piped());
    command
}

fn said(output: &Output) -> String {
    String::from_utf8_lossy(&[&output.stdout[..], &output.stderr].concat()).into_owned()
}

fn report(folder: &Path, output: Output) -> Value {
    assert!(output.status.success(), "{}", said(&output));
    serde_json::from_slice(&fs::read(folder.join("out/report.json")).unwrap()).unwrap()
}

/// The processes whose working folder is `folder`, each as its folder in /proc.
fn processes_in(folder: &Path) -> Vec<PathBuf> {
    let all = fs::read_dir("/proc").unwrap().flatten().map(|entry| entry.path());
    all.filter(|process| fs::read_link(process.join("cwd")).is_ok_and(|cwd| cwd == folder))
        .collect()
}

fn eventually(what: &str, mut holds: impl FnMut() -> bool) {
    let start = Instant::now();
    while !holds() {
        assert!(start.elapsed() < PATIENCE, "never true: {what}");
        std::thread::sleep(Duration::from_millis(50));
    }
}

#[test]
fn nodes_keep_the_promises_through_every_kind_of_fault() {
    let folder = scenario(include_str!("scenarios/faults.toml"));
    let report =
        report(folder.path(), lab(folder.path(), "run test.toml --out out").output().unwrap());
    assert_eq!(report["wrong_balances"], 0);
    assert!(report["rollbacks"].as_u64().unwrap() > 0, "{report:#}");
    assert!(report["promises"]["recovery"]["checks"].as_u64().unwrap() >= 8 + 4, "{report:#}");
    assert_eq!(report["waits"]["main"]["count"], 8, "{report:#}");
    assert_eq!(report["waits"]["main"]["never"], 0);
    assert_eq!(processes_in(folder.path()), [] as [PathBuf; 0]);
    assert!(!folder.path().join("out/work").exists());
}

const HOMES: &str = include_str!("scenarios/homes.toml");

/// Checks what a report of [`HOMES`] must say, however slow the machine was.
fn check_homes(report: &Value) {
    let (returns, block) = (&report["waits"]["main"], &report["waits"]["block"]);
    assert_eq!(returns["by_line"]["cable"]["count"], 3, "{report:#}");
    assert_eq!(block["by_router"].as_object().unwrap().len(), 5, "{report:#}");
    assert_eq!([&returns["never"], &block["never"]], [0, 0], "{report:#}");
    assert_eq!(report["unmeasured"], Value::Array(Vec::new()));
    // A block has 20 transfers, and each has a signature's worth of bytes at the very least.
    assert!(report["catch_up_bytes_per_block"].as_f64().unwrap() > 20.0 * 64.0, "{report:#}");
}

#[test]
fn in_the_home_world_every_router_gets_blocks_and_every_wallet_finds_its_money() {
    let folder = scenario(HOMES);
    let run = lab(folder.path(), "run test.toml --out out --proofs off").output().unwrap();
    check_homes(&report(folder.path(), run));
    let phases = fs::read_to_string(folder.path().join("out/phases.md")).unwrap();
    assert!(phases.contains("| All data |") && phases.contains("| cable | "), "{phases}");

    let record = lab(folder.path(), "record out/machine-0.record").output().unwrap();
    let lines = record.stdout.lines().map(|line| line.unwrap().parse::<Value>().unwrap());
    let mut last = [const { Value::Null }; 8];
    for given in lines.map(|mut line| line["seen"]["wallet_balance"].take()) {
        if let Some(node) = given["node"].as_u64() {
            last[node as usize] = given["balance"].clone();
        }
    }
    for (node, balance) in last.iter().enumerate() {
        assert_eq!(balance["tokens"][1], 1_000 + node);
        assert!(balance["coin"][1].as_u64() > Some(10_000_000), "{balance}");
    }
}

#[test]
fn a_scaled_fleet_that_wakes_at_once_keeps_the_promises_and_recovers_and_its_load_is_recorded() {
    let folder = tempfile::tempdir().unwrap();
    fs::write(folder.path().join("test.toml"), include_str!("scenarios/scaled.toml")).unwrap();
    let run = lab(folder.path(), "run test.toml --out out").output().unwrap();
    let report = report(folder.path(), run);
    let (wake, block) = (&report["waits"]["main"], &report["waits"]["block"]);
    assert_eq!([&wake["count"], &wake["never"], &block["never"]], [16, 0, 0], "{report:#}");
    assert!(wake["valid"].is_boolean(), "{report:#}");
    assert!(report["load"]["calls"].as_object().is_some_and(|it| !it.is_empty()), "{report:#}");

    let load = fs::read_to_string(folder.path().join("out/load.json")).unwrap();
    let load: Value = load.parse().unwrap();
    let sum = |list: &Value| list.as_array().unwrap().iter().filter_map(Value::as_u64).sum::<u64>();
    assert_eq!(load["servers"].as_object().unwrap().len(), 5 + 3);
    for provider in (0..5).map(|index| &load["servers"][format!("provider {index}")]) {
        let bytes = ["offered", "served", "dropped"].map(|it| sum(&provider["received_bytes"][it]));
        // Each node has sent it 100 bytes at the very least.
        assert!(bytes[0] == bytes[1] + bytes[2] && bytes[1] > 16 * 909 * 100, "{provider}");
        assert!(sum(&provider["questions_answered"]) > 0, "{provider}");
        assert!(sum(&provider["members"]) > 0 && sum(&provider["unsigned_ms"]) > 0, "{provider}");
    }
}

#[test]
fn blocks_reach_every_node_while_the_lines_of_the_providers_and_their_full_nodes_overflow() {
    let folder = tempfile::tempdir().unwrap();
    fs::write(folder.path().join("test.toml"), include_str!("scenarios/flood.toml")).unwrap();
    let run = lab(folder.path(), "run test.toml --out out").output().unwrap();
    let report = report(folder.path(), run);
    let blocks = &report["waits"]["main"];
    assert_eq!([&blocks["count"], &blocks["never"]], [2 * 12, 0], "{report:#}");
    assert!(report["load"]["dropped_share"].as_f64().unwrap() > 0.05, "{report:#}");
}

#[test]
fn a_node_takes_a_sleep_for_a_sleep_and_a_pause_for_a_stall() {
    let step =
        |verb, node| format!("[[step]]\nat_s = 0\ndo = '{verb}'\nnodes = [{node}]\nfor_s = 6\n");
    let folder = scenario(&(step("sleep", 0) + &step("pause", 1)));
    let mut run = lab(folder.path(), "run test.toml --out out --nodes 2");
    report(folder.path(), run.env("KESTREL_LOG", "info").output().unwrap());
    let slept = |node| {
        let log = fs::read_to_string(folder.path().join(format!("out/logs/node-{node}.log")));
        log.unwrap().contains("is_stall=false")
    };
    assert_eq!([0, 1].map(slept), [true, false]);
}

/// How the node with this data folder says that it is reached, if it runs.
fn reach(node: &Path) -> Option<String> {
    let mut api =
        TcpStream::connect(fs::read_to_string(node.join("api.address")).ok()?.trim()).ok()?;
    api.write_all(b"GET /v1/status HTTP/1.0\r\nhost: localhost\r\n\r\n").ok()?;
    let mut reply = String::new();
    api.read_to_string(&mut reply).ok()?;
    let status: Value = reply.split_once("\r\n\r\n")?.1.parse().ok()?;
    status["reach"].as_str().map(String::from)
}

#[test]
fn nodes_tell_the_five_routers_apart() {
    let (homes, _) = HOMES.split_once("[[fleet]]").unwrap();
    let folder = scenario(&format!("{homes}[[step]]\nat_s = 130\ndo = 'mine'"));
    let run = lab(folder.path(), "run test.toml --out out").spawn().unwrap();
    let wanted = ["direct", "mapped", "punched", "random_ports", "tcp_only"].map(String::from);
    eventually("a node has found each kind of router", || {
        let nodes = (0..8).map(|node| folder.path().join(format!("out/work/node-{node}")));
        nodes.filter_map(|node| reach(&node)).collect::<BTreeSet<_>>() == wanted.clone().into()
    });
    press_ctrl_c(&run);
    run.wait_with_output().unwrap();
}

#[test]
fn traders_swap_in_the_home_world_beside_the_other_wallets() {
    let folder = tempfile::tempdir().unwrap();
    let world = WORLD.replace("[world]", "[world]\ntraders = 2");
    let steps = "[homes]
        [[step]]\nat_s = 1\ndo = 'swap'\nnodes = [0]
        [[step]]\nat_s = 4\ndo = 'mine'\nevent = 'main'";
    fs::write(folder.path().join("test.toml"), world + steps).unwrap();
    let report =
        report(folder.path(), lab(folder.path(), "run test.toml --out out").output().unwrap());
    assert_eq!(report["swaps_signed"], 1, "{report:#}");
    assert_eq!([&report["waits"]["main"]["count"], &report["waits"]["main"]["never"]], [8, 0]);
}

/// A folder with a scenario in which one laptop returns and buys from the book.
fn purchase() -> TempDir {
    let folder = tempfile::tempdir().unwrap();
    let steps = "[homes]\n[[fleet]]\n[[fleet]]\nname = 'absent'\nshare = 0.125\n\
        start = { away = { blocks = 60 } }\n\
        [[step]]\nat_s = 1\ndo = 'start'\nnodes = 'absent'\nwith_purchase = 'main'";
    let world = WORLD.replace("[world]", "[world]\noffers = 200");
    fs::write(folder.path().join("test.toml"), world + steps).unwrap();
    folder
}

#[test]
fn a_laptop_that_returns_buys_from_the_book() {
    let folder = purchase();
    let report = report(
        folder.path(),
        lab(folder.path(), "run test.toml --out out --proofs off").output().unwrap(),
    );
    let waits = &report["waits"]["main"];
    assert_eq!([&waits["count"], &waits["never"]], [1, 0], "{report:#}");
}

#[test]
fn a_line_that_changes_in_the_home_world_is_refused() {
    let step = "[homes]\n[[step]]\nat_s = 1\ndo = 'line'\nnodes = 'all'\nloss = 0.1";
    let folder = scenario(step);
    let run = lab(folder.path(), "run test.toml --out out").output().unwrap();
    assert!(said(&run).contains("only `lab model` plays `line` steps"), "{}", said(&run));
    assert!(!run.status.success());
}

/// A folder with a scenario in which every node trades.
fn market() -> TempDir {
    let folder = tempfile::tempdir().unwrap();
    let world = WORLD.replace("[world]", "[world]\ntraders = 8");
    fs::write(folder.path().join("test.toml"), world + include_str!("scenarios/market.toml"))
        .unwrap();
    folder
}

#[test]
fn traders_end_with_what_their_confirmed_swaps_say() {
    let folder = market();
    let report =
        report(folder.path(), lab(folder.path(), "run test.toml --out out").output().unwrap());
    assert_eq!(report["traders_audited"], 8, "{report:#}");
    assert!(report["promises"]["trading"]["checks"].as_u64().unwrap() > 8, "{report:#}");
}

#[test]
fn copies_of_a_wallet_and_old_folders_give_right_figures_or_none() {
    let folder = tempfile::tempdir().unwrap();
    let world = WORLD.replace("[world]", "[world]\ntraders = 2");
    let steps = include_str!("scenarios/wallets.toml");
    fs::write(folder.path().join("test.toml"), [steps, &world].concat()).unwrap();
    let run = lab(folder.path(), "run test.toml --out out").output().unwrap();
    let notes = said(&run);
    report(folder.path(), run);
    let record = said(&lab(folder.path(), "record out/machine-0.record").output().unwrap());
    for seen in ["moved", r#"wallet_balance":{"node":2"#, r#"wallet_history":{"node":0"#] {
        assert!(record.contains(seen), "the record has no {seen}:\n{notes}");
    }
}

/// A run in which a node is paused, and so can't notice that the runner has gone.
fn run_with_a_paused_node() -> (TempDir, Child) {
    let folder = scenario("[[step]]\nat_s = 0\ndo = 'pause'\nnodes = [0]\nfor_s = 1000");
    let runner = lab(folder.path(), "run test.toml --out out").spawn().unwrap();
    let is_paused = |process: &PathBuf| {
        fs::read_to_string(process.join("status")).is_ok_and(|text| text.contains("T (stopped)"))
    };
    eventually("a node is paused", || processes_in(folder.path()).iter().any(is_paused));
    assert_eq!(processes_in(folder.path()).len(), 1 + 1 + 3 + 8);
    (folder, runner)
}

fn press_ctrl_c(child: &Child) {
    let kill = Command::new("sh").arg("-c").arg(format!("kill -INT {}", child.id())).status();
    assert!(kill.unwrap().success());
}

#[test]
fn killing_the_runner_leaves_no_process() {
    let (folder, mut runner) = run_with_a_paused_node();
    runner.kill().unwrap();
    runner.wait().unwrap();
    eventually("all have gone", || processes_in(folder.path()).is_empty());
}

#[test]
fn ctrl_c_leaves_no_process_no_data_and_no_report() {
    let (folder, runner) = run_with_a_paused_node();
    press_ctrl_c(&runner);
    assert!(!runner.wait_with_output().unwrap().status.success());
    eventually("all have gone", || processes_in(folder.path()).is_empty());
    assert!(!folder.path().join("out/work").exists());
    assert!(!folder.path().join("out/report.json").exists());
}

#[test]
fn a_run_that_needs_too_many_open_files_is_refused_before_it_starts() {
    let folder = scenario("[[step]]\nat_s = 0\ndo = 'mine'");
    let run = lab(folder.path(), "run test.toml --out out --nodes 100");
    let mut limited = Command::new("sh");
    limited.args(["-c", r#"ulimit -n 300 && exec "$@""#, "sh"]).current_dir(folder.path());
    let output = limited.arg(run.get_program()).args(run.get_args()).output().unwrap();
    let refusal = "100 nodes need 400 open files, and the limit is 300";
    assert!(!output.status.success() && said(&output).contains(refusal), "{}", said(&output));
}

#[test]
fn a_run_never_clears_a_folder_of_someone_else() {
    let folder = scenario("[[step]]\nat_s = 0\ndo = 'mine'");
    let output = lab(folder.path(), "run test.toml --out out --work .").output().unwrap();
    assert!(said(&output).contains("holds files that no run made"), "{}", said(&output));
    assert!(folder.path().join("test.toml").exists());
}

/// Three machines of one run, all on this one: a server, and two with four nodes each.
struct Machines {
    folder: TempDir,
    /// Holding the first port keeps other copies of these tests out.
    claim: TcpListener,
    start_at: u64,
    options: &'static str,
}

fn unix_s() -> u64 {
    SystemTime::UNIX_EPOCH.elapsed().unwrap().as_secs()
}

impl Machines {
    fn new() -> Self {
        Self::playing(scenario("[[step]]\nat_s = 1\ndo = 'mine'\nevent = 'main'"), 15, "--wait 20")
    }

    /// Time zero is `lead_s` from now, and every machine is given `options`.
    fn playing(folder: TempDir, lead_s: u64, options: &'static str) -> Self {
        succeed(lab(folder.path(), "run test.toml --out out --prepare-only").spawn().unwrap());
        // Below the ports of runs on one machine. The whole row must be free, since other programs
        // take no claim.
        let bind = |port| TcpListener::bind(("127.0.0.1", port)).ok();
        let claim_row = |first| bind(first).filter(|_| (1..200).all(|i| bind(first + i).is_some()));
        let claim = (3000..10_000).step_by(200).find_map(claim_row).unwrap();
        Self { folder, claim, start_at: unix_s() + lead_s, options }
    }

    fn start(&self, index: usize, more: &str) -> Child {
        let (first, start_at) = (self.claim.local_addr().unwrap().port(), self.start_at);
        let hosts = [0, 60, 120].map(|offset| format!("127.0.0.1:{}", first + offset)).join(",");
        let place =
            format!("--hosts {hosts} --index {index} --start-at {start_at} {}{more}", self.options);
        lab(self.folder.path(), &format!("run test.toml --out part{index} {place}"))
            .spawn()
            .unwrap()
    }

    fn merge(&self, args: &str) -> Output {
        lab(self.folder.path(), &format!("merge test.toml --out out {args}")).output().unwrap()
    }
}

fn cut_power(mut machine: Child) {
    if machine.try_wait().unwrap().is_some() {
        panic!("it ended by itself: {}", said(&machine.wait_with_output().unwrap()));
    }
    machine.kill().unwrap();
    machine.wait().unwrap();
}

fn succeed(child: Child) {
    let output = child.wait_with_output().unwrap();
    assert!(output.status.success(), "{}", said(&output));
}

#[test]
fn machines_play_their_shares_and_only_all_their_records_make_a_report() {
    let machines = Machines::new();
    [0, 1, 2].map(|index| machines.start(index, "")).into_iter().for_each(succeed);

    let partial = said(&machines.merge("part0 part2"));
    assert!(partial.contains("missing: [1]"), "{partial}");
    let rest = machines.merge("part0 part2 --partial");
    assert!(!rest.status.success() && said(&rest).contains("covers 4 of 8"), "{}", said(&rest));
    let doubled = said(&machines.merge(". part1"));
    assert!(doubled.contains("machine 1 is there twice"), "{doubled}");
    let report = report(machines.folder.path(), machines.merge(". --sample 1"));
    assert_eq!(report["nodes"], 8);
    assert_eq!(report["waits"]["main"]["count"], 8);
    assert_eq!(report["waits"]["main"]["never"], 0);

    let figures = fs::read(machines.folder.path().join("out/machines.json")).unwrap();
    let figures: Value = serde_json::from_slice(&figures).unwrap();
    let waits_on = |machine: usize| figures["machines"][machine]["waits"]["main"]["count"].as_u64();
    assert_eq!([0, 1, 2].map(waits_on), [None, Some(4), Some(4)]);
    assert_eq!(figures["sample"]["main"]["count"], 4);
}

#[test]
fn machines_play_the_home_world() {
    let machines = Machines::playing(scenario(HOMES), 20, "--wait 25 --proofs off");
    [0, 1, 2].map(|index| machines.start(index, "")).into_iter().for_each(succeed);
    check_homes(&report(machines.folder.path(), machines.merge(".")));
}

#[test]
fn providers_on_other_machines_than_the_base_chain_have_the_book() {
    let folder = purchase();
    let file = folder.path().join("test.toml");
    let text = fs::read_to_string(&file).unwrap();
    fs::write(file, text.replace("count = 3", "count = 1")).unwrap();
    let machines = Machines::playing(folder, 20, "--wait 25 --proofs off --servers 2");
    [0, 1, 2].map(|index| machines.start(index, "")).into_iter().for_each(succeed);
    let report = report(machines.folder.path(), machines.merge("."));
    let waits = &report["waits"]["main"];
    assert_eq!([&waits["count"], &waits["never"]], [1, 0], "{report:#}");
}

#[test]
fn a_run_waits_for_the_last_one_to_give_up_its_port_and_frees_it_in_turn() {
    let machines = Machines::playing(scenario(""), 15, "--wait 1");
    let full_node = ("127.0.0.1", machines.claim.local_addr().unwrap().port() + 1);
    let last_run = TcpListener::bind(full_node).unwrap();
    let mut server = machines.start(0, "");
    let mut notes = BufReader::new(server.stderr.take().unwrap()).lines().map(Result::unwrap);
    assert!(notes.any(|note| note.contains("still in use")));
    drop(last_run);
    succeed(server);
    assert_eq!(processes_in(machines.folder.path()), [] as [PathBuf; 0]);
}

#[test]
fn a_machine_that_dies_can_rejoin_and_the_merge_must_be_told() {
    let machines = Machines::new();
    let [server, steady, doomed] = [0, 1, 2].map(|index| machines.start(index, ""));
    eventually("the run is under way", || unix_s() >= machines.start_at + 4);
    cut_power(doomed);
    [machines.start(2, " --rejoin"), server, steady].into_iter().for_each(succeed);

    let untold = said(&machines.merge("."));
    assert!(untold.contains("end early: [2]"), "{untold}");
    let report = report(machines.folder.path(), machines.merge(". --power-loss"));
    assert_eq!(report["waits"]["rejoin"]["count"], 4, "{report:#}");
    assert_eq!(report["waits"]["rejoin"]["never"], 0);
}

#[test]
fn traders_on_a_machine_that_dies_are_held_to_what_they_acknowledged() {
    let machines = Machines::playing(market(), 30, "--wait 40 --remote-traders");
    let [server, steady, doomed] = [0, 1, 2].map(|index| machines.start(index, ""));
    eventually("trading is under way", || unix_s() >= machines.start_at + 20);
    cut_power(doomed);
    [machines.start(2, " --rejoin"), server, steady].into_iter().for_each(succeed);

    let report = report(machines.folder.path(), machines.merge(". --power-loss"));
    assert_eq!(report["traders_audited"], 8, "{report:#}");
    assert_eq!(report["waits"]["rejoin"]["count"], 4, "{report:#}");
}

#[test]
fn the_demo_tells_its_story_and_ends_cleanly_at_ctrl_c() {
    let folder = tempfile::tempdir().unwrap();
    let mut command = Command::new(env!("CARGO_BIN_EXE_kestrel"));
    command.arg("demo").current_dir(folder.path()).env("TMPDIR", folder.path());
    let mut demo = command.stdout(Stdio::piped()).spawn().unwrap();
    let mut story = String::new();
    for line in BufReader::new(demo.stdout.take().unwrap()).lines().map(Result::unwrap) {
        if line.starts_with("The tour is over") {
            press_ctrl_c(&demo);
        }
        story += &(line + "\n");
    }
    assert!(demo.wait().unwrap().success(), "{story}");
    for told in ["The swap is final", "on provider 7: signed a wrong", "resumes", "0 had a wrong"] {
        assert!(story.contains(told), "no {told:?} in:\n{story}");
    }
    eventually("all have gone", || processes_in(folder.path()).is_empty());
    assert_eq!(fs::read_dir(folder.path()).unwrap().count(), 0);
}

#[test]
fn nodes_that_return_catch_up_over_real_proofs_among_liars_and_through_a_kill() {
    let folder = tempfile::tempdir().unwrap();
    fs::write(folder.path().join("test.toml"), include_str!("scenarios/runs.toml")).unwrap();
    let run = lab(folder.path(), "run test.toml --out out --proofs on --keep").output().unwrap();
    let report = report(folder.path(), run);
    assert_eq!(
        [&report["wrong_balances"], &report["waits"]["main"]["never"]],
        [0, 0],
        "{report:#}"
    );
    assert_eq!(report["waits"]["main"]["count"], 3, "{report:#}");

    // Only the following nodes and the provider start with a proven run.
    let has_proven_run = |host: &fs::DirEntry| {
        let files = fs::read_dir(host.path()).into_iter().flatten().flatten();
        files.into_iter().any(|file| file.file_name().to_string_lossy().contains("-proven-"))
    };
    let hosts = fs::read_dir(folder.path().join("out/work")).unwrap().flatten();
    assert!(hosts.filter(has_proven_run).count() > 1 + 5);
}
