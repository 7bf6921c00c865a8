//! Providers move and are replaced while nodes keep their old network file.

use kestrel_basechain::{Order, Process};
use kestrel_network::{
    Announcement, Delegation, Keys, Network, Roster, Signed, SigningKey, Version,
};
use kestrel_node::api::ProvidersReply;
use kestrel_node::{Config, Hooks, Node, folder};
use kestrel_protocol::{Callee, Input, Machine, Message, Now, ProviderId, Service, Standing, Tap};

use crate::bench::*;

fn expect_standing(node: &Node, name: &str, standing: Standing) {
    eventually(|| {
        let reply: ProvidersReply = get(node, "/v1/providers");
        let found = reply.providers.iter().any(|it| it.name == name && it.standing == standing);
        if found { Ok(()) } else { Err(format!("{reply:?}")) }
    });
}

/// Gives the reply's status.
pub fn publish(node: &Node, roster: &Signed<Roster>) -> u16 {
    let token = folder::read_token(&node.handle().config().folder).unwrap();
    let request =
        agent().post(url(node, "/v1/roster")).header("authorization", format!("Bearer {token}"));
    request.send_json(roster).unwrap().status().as_u16()
}

#[test]
fn nodes_find_a_provider_that_has_moved() {
    let bench = Bench::new(2);
    let (stayed, node) = (bench.provider(0), bench.node("trader"));
    let config = Config {
        provider_key: Some(key(1)),
        addresses: vec![address(7).into()],
        ..bench.config("p1")
    };
    let _moved = bench.provider_with(7, config, rpc(&bench.base), bench.hooks());
    eventually(|| {
        match node.handle().roster().providers[1].addresses.contains(&address(7).into()) {
            true => Ok(()),
            false => Err("the new address has not come".into()),
        }
    });

    // Only the node's own disk can tell it now.
    node.stop().unwrap();
    bench.stop(stayed);
    bench.mine(Order::extend(1, LOAD));
    bench.expect_current(&bench.node("trader"));
}

#[test]
fn a_signed_roster_replaces_a_provider_and_an_old_one_is_refused() {
    let bench = Bench::new(2);
    // Provider 2 is not in the roster yet, and provider 1 is about to take provider 0's place.
    let [dropped, kept, added] = [0, 1, 2].map(|index| bench.provider(index));
    bench.expect_current(&added);

    let publish = |number, providers: &[u8], signer: &SigningKey| {
        let roster = Roster::new(number, providers.iter().copied().map(listed).collect());
        publish(&kept, &Signed::new(roster, &bench.network.id(), signer).unwrap())
    };
    assert_eq!(publish(3, &[0], &key(0)), 400);
    assert_eq!(publish(3, &[1, 2], &maintainer()), 200);
    assert_eq!(publish(2, &[0], &maintainer()), 409);
    assert_eq!(publish(3, &[0], &maintainer()), 409);
    expect_standing(&kept, "p2", Standing::Current);
    bench.stop(dropped);

    // This node starts from the first roster, of which only one provider is left, in another place.
    let late = bench.node("late");
    expect_standing(&late, "p2", Standing::Current);
    bench.mine(Order::extend(1, LOAD));
    bench.expect_current(&late);
}

#[test]
fn a_notice_by_a_replaced_release_key_keeps_no_roster_from_a_node_with_the_new_key() {
    let bench = Bench::new(3);
    let (provider, id) = (bench.provider(0), bench.network.id());
    let notice = Announcement { serial: 1, version: Version::new(99, 0, 0), text: String::new() };
    let token = folder::read_token(&provider.handle().config().folder).unwrap();
    let request = agent().post(url(&provider, "/v1/notice"));
    let request = request.header("authorization", format!("Bearer {token}"));
    let reply = request.send_json(Signed::new(notice, &id, &maintainer()).unwrap());
    assert_eq!(reply.unwrap().status(), 200);
    let signed = |number| {
        Signed::new(Roster::new(number, [0, 1].map(listed).into()), &id, &maintainer()).unwrap()
    };
    assert_eq!(publish(&provider, &signed(2)), 200);

    let delegation =
        Delegation::new(&bench.network.roster, (&maintainer()).into(), (&key(90)).into());
    let keys = Some(Keys { roots: [91, 92, 93].map(|it| (&key(it)).into()), delegation });
    let network = Network { keys, maintainer: None, ..bench.network.clone() }.into();
    let node = Node::start(Config { network, ..bench.config("trader") }, bench.hooks()).unwrap();
    let expect_roster = |number| {
        eventually(|| (node.handle().roster().number == number).then_some(()).ok_or("old".into()))
    };
    expect_roster(2);
    assert_eq!(publish(&provider, &signed(3)), 200);
    expect_roster(3);
    assert!(node.handle().update().is_none());
}

#[test]
fn a_call_reaches_the_provider_that_was_meant_while_a_node_changes_roster() {
    let bench = Bench::new(2);
    // Each answers a call for its notices, but only provider 1 runs.
    let (_kept, node) = (bench.provider(1), bench.node("trader"));
    bench.expect_current(&node);
    let roster = Roster::new(2, vec![listed(1)]);
    assert_eq!(
        publish(&node, &Signed::new(roster, &bench.network.id(), &maintainer()).unwrap()),
        200
    );

    let (handle, runtime) = (node.handle(), tokio::runtime::Runtime::new().unwrap());
    let (named, running) = (handle.roster(), runtime.block_on(handle.report()).unwrap().roster);
    // It may have changed over between the two readings, but not back.
    assert!(named.number <= running.number, "places are given by a roster that is not in force");
    eventually(|| {
        let place = handle.roster().providers.iter().position(|it| it.key == listed(1).key);
        let to = Callee::Provider(place.unwrap() as ProviderId);
        runtime
            .block_on(handle.ask(to, Service::Roster, vec![0; 32].into()))
            .ok_or("no answer".into())
    });
}

#[test]
fn a_refused_roster_is_not_kept_and_a_huge_one_is_too_large() {
    let bench = Bench::new(2);
    let node = bench.node("trader");
    let rival = Roster::new(1, vec![listed(1)]);
    assert_eq!(
        publish(&node, &Signed::new(rival, &bench.network.id(), &maintainer()).unwrap()),
        409
    );
    let folder = &node.handle().config().folder;
    assert!(!folder.join("roster.notices").exists());

    let bearer = format!("Bearer {}", folder::read_token(folder).unwrap());
    let request = agent().post(url(&node, "/v1/roster")).header("authorization", bearer);
    // The node refuses by the length and hangs up, which would break a write that is under way.
    let request =
        request.header("expect", "100-continue").config().timeout_await_100(Some(PATIENCE)).build();
    assert_eq!(request.send_json("x".repeat(257 << 10)).unwrap().status(), 413);
}

#[test]
fn no_node_confirms_an_invalid_block_for_having_lost_its_providers_to_a_new_roster() {
    let bench = Bench::new(5);
    let lax = kestrel_basechain::Config::new(bench.history.clone());
    let lax = Process::start(kestrel_basechain::Config { index: 1, accept_invalid: true, ..lax })
        .unwrap();
    // It takes no new roster, so it goes on serving nodes that are still on the old one.
    let deaf = Network { maintainer: None, ..bench.network.clone() };
    let config = Config { network: deaf.into(), ..bench.config("p0") };
    let _faulty = bench.provider_with(0, config, rpc(&lax), bench.hooks());
    let honest = [2, 3, 4].map(|index| bench.provider(index));
    let nodes = ["a", "b", "c"].map(|name| bench.node(name));
    nodes.iter().for_each(|node| bench.expect_current(node));

    let roster = Roster::new(2, [2, 3, 4].map(listed).into());
    let signed = Signed::new(roster, &bench.network.id(), &maintainer()).unwrap();
    let is_in_force = |node: &Node| {
        (node.handle().roster().number == 2).then_some(()).ok_or("the old roster".to_owned())
    };
    for node in nodes.iter().chain(&honest) {
        assert_eq!(publish(node, &signed), 200);
    }
    honest.iter().for_each(|node| eventually(|| is_in_force(node)));
    let bad = lax.client().mine(&Order { invalid: true, ..Order::extend(1, LOAD) }).unwrap()[0];
    eventually(|| {
        nodes.iter().for_each(|node| assert_ne!(node.handle().view().block(), bad));
        nodes.iter().try_for_each(is_in_force)
    });
    nodes.iter().for_each(|node| bench.expect_current(node));
}

/// Changes each message that arrives.
struct Rewrite(fn(&mut Message));

impl Tap for Rewrite {
    fn handle(&mut self, machine: &mut Machine, now: Now, mut input: Input) {
        if let Input::Received { message, .. } = &mut input {
            self.0(message);
        }
        machine.handle(now, input);
    }
}

#[test]
fn a_poll_for_notices_tells_providers_with_a_later_wire_from_silent_ones() {
    let bench = Bench::new(3);
    let hooks = |rewrite| Hooks { tap: Box::new(Rewrite(rewrite)), ..bench.hooks() };
    let refusing = hooks(|message| {
        if let Message::Hello(hello) = message {
            hello.version -= 1;
        }
    });
    let outdated = hooks(|message| {
        if let Message::WrongVersion { speaks } = message {
            *speaks += 1;
        }
    });
    let _laggard = bench.provider(0);
    let _upgraded = bench.provider_with(1, bench.config("p1"), rpc(&bench.base), refusing);
    let node = bench.relay_with("trader", outdated);
    let token = format!("Bearer {}", folder::read_token(&node.handle().config().folder).unwrap());
    eventually(|| {
        let (_, poll) = call(&node, "/v1/notice", &[("authorization", &token)]);
        let is_right = ["providers", "upgraded", "silent"].iter().all(|it| poll[it] == 1);
        if is_right { Ok(()) } else { Err(poll.to_string()) }
    });
}
