//! The ordinary binary behind real routers: Linux's own NAT and firewall, in network namespaces.
//!
//! Each test runs again as a process in new namespaces, which have no route out and end with it.
//! Where the system does not allow that, the tests are reported as ignored.

mod bad_days;
mod internet;
#[path = "../programs/mod.rs"]
mod programs;
mod proxy;
mod responder;
mod traffic;

use std::process::{Command, ExitCode};
use std::time::Duration;

use libtest_mimic::{Arguments, Trial};

use internet::{Family, Internet, Router};
use programs::{eventually, text};
use responder::Speaks;

const TESTS: &[(&str, fn())] = &[
    ("a_block_passes_between_two_nodes_that_nobody_can_dial", || punch(Family::V4)),
    ("a_block_passes_between_two_ipv6_firewalls", || punch(Family::V6)),
    ("a_port_is_mapped_renewed_and_given_back_unless_relaying_is_off", mapping),
    ("an_ipv6_pinhole_is_opened_renewed_and_closed", pinhole),
    ("a_private_network_never_calls_the_router", private_network),
    ("a_node_follows_over_tcp_where_udp_is_blocked", udp_blocked),
    ("a_node_whose_address_changes_notices_and_follows_on", moving),
    ("a_node_turns_to_tcp_where_quic_connects_and_does_not_deliver", bad_days::undelivered),
    ("a_node_follows_on_lines_that_lose_large_packets_or_old_flows", bad_days::lossy_lines),
    ("a_node_follows_once_a_dead_or_captive_network_lets_go", bad_days::outages),
    ("a_node_whose_address_changes_in_mid_download_catches_up", bad_days::move_in_mid_download),
    ("a_node_with_only_ipv6_reaches_ipv4_providers_through_nat64", bad_days::nat64),
    ("a_node_with_a_proxy_sends_nothing_another_way", proxy::nothing_leaves_another_way),
    ("a_metered_node_relays_nothing_and_counts_what_its_line_carries", traffic::metered),
];

fn main() -> ExitCode {
    match Vec::from_iter(std::env::args().skip(1)).as_slice() {
        [role, name] if role == "inside" => {
            internet::take_over_namespaces();
            TESTS.iter().filter(|test| test.0 == name).for_each(|test| test.1());
        }
        [role, speaks] if role == "responder" => responder::serve(speaks),
        [role] if role == "metrics" => {
            let agent = ureq::Agent::from(ureq::Agent::config_builder().proxy(None).build());
            let mut reply = agent.get("http://127.0.0.1:7412/metrics").call().unwrap();
            print!("{}", reply.body_mut().read_to_string().unwrap());
        }
        _ => {
            let lack = run_inside("nothing").err();
            if let Some(lack) = &lack {
                eprintln!("The router tests are skipped. They need nft and namespaces: {lack}");
            }
            let trial = |&(name, _): &(&'static str, _)| {
                Trial::test(name, move || Ok(run_inside(name)?)).with_ignored_flag(lack.is_some())
            };
            let trials = TESTS.iter().map(trial).collect();
            return libtest_mimic::run(&Arguments::from_args(), trials).exit_code();
        }
    }
    ExitCode::SUCCESS
}

fn run_inside(test: &str) -> Result<(), String> {
    let is_root =
        text(Command::new("id").arg("-u").output().map_err(|it| it.to_string())?)? == "0\n";
    let output = Command::new("unshare")
        .args((!is_root).then_some("--map-root-user"))
        .args(["--net", "--mount", "--pid", "--mount-proc", "--kill-child"])
        .arg(std::env::current_exe().unwrap())
        .args(["inside", test])
        .output();
    text(output.map_err(|error| error.to_string())?).map(drop)
}

fn punch(family: Family) {
    let internet = Internet::new(family, false);
    let _introducer = internet.start_open_relay();
    let homes = [1, 2].map(|number| internet.home(number, Router::KeepsPort));
    let _nodes = homes.each_ref().map(|home| home.start_node(""));
    for home in &homes {
        home.await_reach("punched");
        assert!(!home.can_be_dialled(7413));
    }
    // The other hosts can't dial these two, so an inbound peer of one is the other.
    let has_a_caller = |home: &internet::Home| home.metric("inbound_peers") > 0;
    eventually(|| homes.iter().any(has_a_caller).then_some(()).ok_or("they have not met"));
    // Two firewalls with no NAT would also let the nodes meet by dialling each other.
    assert!(homes.iter().any(|home| home.punches() > 0));

    homes[1].cut_off_from_open_hosts();
    for _ in 0..2 {
        homes[1].await_block(&internet.mine());
    }
}

fn mapping() {
    let internet = Internet::new(Family::V4, false);
    let mut shy = internet.home(4, Router::RandomPorts);
    shy.start_responder(Speaks::Pcp);
    let _shy_node = shy.start_node("--relay false");
    shy.await_block(&internet.mine());

    let mapped =
        [(1, Speaks::Pcp), (2, Speaks::NatPmp), (3, Speaks::Upnp)].map(|(number, speaks)| {
            let mut home = internet.home(number, Router::RandomPorts);
            home.start_responder(speaks);
            (home.start_node(""), home, speaks)
        });
    for (mut node, home, speaks) in mapped {
        home.await_reach("mapped");
        let forwarded = home.forwarded();
        let [("tcp", tcp), ("udp", udp)] = forwarded[..] else { panic!("{forwarded:?}") };
        assert!(tcp == udp && tcp != responder::TAKEN_PORT && home.can_be_dialled(tcp));
        // UPnP grants whatever is asked, and the node asks for too long to wait for.
        if speaks != Speaks::Upnp {
            let grants = || home.responder_log().matches(&format!("forward udp {udp}")).count();
            eventually(|| (grants() > 1).then_some(()).ok_or("it has not renewed"));
        }
        if speaks == Speaks::Pcp {
            drop(node);
            node = home.start_node("");
            home.await_reach("mapped");
        }
        node.signal("TERM");
        assert!(node.0.wait().unwrap().success());
        assert_eq!(home.forwarded(), [], "{speaks:?}");
    }
    assert_eq!(shy.calls_to_router(), 0);
}

fn pinhole() {
    let internet = Internet::new(Family::V6, false);
    let mut home = internet.home(1, Router::KeepsPort);
    home.start_responder(Speaks::Pinholes);
    let mut node = home.start_node("");
    home.await_reach("direct");
    let grants = || home.responder_log().matches("add udp").count();
    eventually(|| (grants() > 1).then_some(()).ok_or("it has not renewed"));
    assert!(home.can_be_dialled(7413));
    node.signal("TERM");
    assert!(node.0.wait().unwrap().success());
    assert_eq!(home.responder_log().matches("delete").count(), 2, "{}", home.responder_log());
}

/// Its providers have public addresses even so, as those of a lab run on several machines may.
fn private_network() {
    let internet = Internet::new(Family::V4, true);
    let mut home = internet.home(1, Router::KeepsPort);
    home.start_responder(Speaks::Pcp);
    let mut node = home.start_node("");
    home.await_reach("punched");
    home.await_block(&internet.mine());
    node.signal("TERM");
    assert!(node.0.wait().unwrap().success());
    assert_eq!(home.calls_to_router(), 0);
}

fn udp_blocked() {
    let internet = Internet::new(Family::V4, false);
    let home = internet.home(1, Router::BlocksUdp);
    let _node = home.start_node("");
    home.await_reach("tcp_only");
    home.await_block(&internet.mine());
}

fn moving() {
    let internet = Internet::new(Family::V4, false);
    let mut home = internet.home(1, Router::KeepsPort);
    home.start_responder(Speaks::Pcp);
    let node = home.start_node("");
    home.await_reach("mapped");

    let has = |log: String, text: &str, count| {
        (log.matches(text).count() >= count).then_some(()).ok_or(log)
    };
    let join = |host, moves| {
        let address = home.renumber_laptop(host);
        eventually(|| has(home.node_log(), "joined another network", moves));
        home.await_block(&internet.mine());
        eventually(|| has(home.responder_log(), &format!("to {address}"), 1));
    };
    join(3, 1);

    // A laptop that wakes has no network at first.
    node.signal("STOP");
    home.unplug_laptop();
    std::thread::sleep(Duration::from_secs(4));
    let wakes = home.node_log().matches("woke from sleep").count();
    node.signal("CONT");
    eventually(|| has(home.node_log(), "woke from sleep", wakes + 1));
    join(4, 2);
}
