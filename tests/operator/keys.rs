//! A maintainer sets up root keys, and ends the theft of the other keys.

use std::fs;

use kestrel_network::{
    Keys, Network, Provider, Roster, RosterFile, Signed, SignedDelegation, generate_key, read_key,
};
use serde_json::Value;

use crate::programs::free_address;
use crate::{Site, eventually, refuses};

const HERE: &str = "--network network.toml";

impl Site {
    /// Gives the network root keys that three holders have made, each in a folder of their own.
    fn with_roots() -> Self {
        let site = Self::new();
        let roots = ["ann", "bob", "cy"].map(|holder| {
            fs::create_dir(site.path(holder)).unwrap();
            let made = site.json(&format!("keys new {holder}/root.key"));
            format!("--root {}", made["key"].as_str().unwrap())
        });
        site.json(&format!("keys init {HERE} {}", roots.join(" ")));
        site.json(&format!("provider init --data-dir p {HERE}"));
        fs::copy(site.path("network.toml"), site.path("shipped.toml")).unwrap();
        site
    }

    fn approve(&self, holder: &str) {
        self.json(&format!(
            "roster approve roster.toml --network shipped.toml --root-key {holder}/root.key"
        ));
    }

    fn release(&self, version: &str, options: &str) -> String {
        let package = format!("{version}/kestrel-{version}-setup.exe");
        fs::create_dir(self.path(version)).unwrap();
        fs::write(self.path(&package), version).unwrap();
        self.json(&format!("release sign {version} --program {version} {options}"));
        package
    }

    fn await_update(&self, node: &str, version: Value) {
        eventually(|| match self.status_of(node)["update"]["version"].take() {
            shown if shown == version => Ok(()),
            shown => Err(shown),
        })
    }

    fn status_of(&self, node: &str) -> Value {
        self.json(&format!("status --data-dir {node} --wait --timeout 90"))
    }
}

fn stranger() -> Provider {
    let addresses = vec![free_address().to_string().parse().unwrap()];
    Provider { name: "stranger".into(), key: (&generate_key().unwrap()).into(), addresses }
}

#[test]
fn two_root_keys_end_the_theft_of_both_other_keys() {
    let site = Site::with_roots();
    let _provider = site.start("provider run --data-dir p", "provider.log");
    let _trader = site.start("node --data-dir t --network shipped.toml", "t.log");
    let away = site.start("node --data-dir away --network shipped.toml", "away.log");
    site.status_of("t");
    site.status_of("away");

    let network = Network::read(&site.path("shipped.toml")).unwrap();
    let stolen = read_key(&site.path("maintainer.key")).unwrap();
    fs::copy(site.path("release.key"), site.path("stolen.key")).unwrap();
    let theft = |roster: Roster| {
        let signed = Signed::new(roster, &network.id(), &stolen).unwrap();
        RosterFile::new(signed, None).write(&site.path("theft.toml")).unwrap();
        "roster publish theft.toml --data-dir t"
    };
    let numbered = |number| Roster { number, ..network.roster.clone() };
    refuses(&mut site.command(theft(Roster::new(2, vec![stranger()]))), "needs the root keys");
    refuses(&mut site.command(theft(numbered(u32::MAX))), "needs the root keys");
    site.json(theft(numbered(101)));
    let options = "--network shipped.toml --key stolen.key --serial 9007199254740991";
    let forged = site.release("66.0.0", options);
    site.json("release publish 66.0.0 --data-dir t");
    // What a node leaves when its disk refuses that notice.
    let unsaved = site.path("t/unsaved-notice-9007199254740991");
    site.await_update("away", "66.0.0".into());
    drop(away);
    fs::write(unsaved, "").unwrap();

    fs::remove_file(site.path("maintainer.key")).unwrap();
    site.json(&format!("keys replace both {HERE}"));
    let publish = "roster publish roster.toml --data-dir p";
    site.approve("ann");
    site.approve("ann");
    refuses(&mut site.command(publish), "approval of 1 root keys");
    site.approve("cy");
    assert_eq!(site.json(publish)["roster"], 102);

    let _away = site.start("node --data-dir away", "away.log");
    for node in ["t", "away"] {
        site.await_update(node, Value::Null);
        assert_eq!(site.json(&format!("providers --data-dir {node}"))["roster"], 102);
        refuses(&mut site.command(&format!("release verify {forged} --data-dir {node}")), "forged");
    }
    refuses(&mut site.command(theft(numbered(103))), "did not sign");
    let sound = site.release("9.1.0", HERE);
    site.json("release publish 9.1.0 --data-dir t");
    assert_eq!(site.json(&format!("release verify {sound} --data-dir away"))["version"], "9.1.0");
    assert_eq!(kestrel_node::unsaved_serial(&site.path("t")).unwrap(), None);
    assert_eq!(site.json("release key --data-dir t"), site.json(&format!("release key {HERE}")));
    assert_eq!(site.json(&format!("roster poll-window 3 {HERE} --data-dir t"))["roster"], 103);
}

#[test]
fn a_new_host_needs_two_root_keys_and_a_refusal_changes_no_file() {
    let site = Site::with_roots();
    let _provider = site.start("provider run --data-dir p", "provider.log");
    site.status_of("p");
    let Provider { key, addresses, .. } = stranger();
    let add = format!("roster add-monitor north,{key},{} {HERE} --data-dir p", addresses[0]);
    let one = format!("{add} --root-key ann/root.key --root-key ann/root.key");
    refuses(&mut site.command(&add), "\"north\" is new or has changed");
    refuses(&mut site.command(&one), "name two with --root-key");
    refuses(&mut site.command(&format!("{add} --root-key release.key")), "none of this network's");
    let read = |name| fs::read(site.path(name)).unwrap();
    assert_eq!(read("network.toml"), read("shipped.toml"));

    assert_eq!(site.json(&format!("{one} --root-key bob/root.key"))["roster"], 2);
    assert_eq!(site.json(&format!("roster drop north {HERE} --data-dir p"))["roster"], 3);
}

#[test]
fn a_root_key_approves_only_the_roster_that_its_holder_is_shown() {
    let site = Site::with_roots();
    let mut edited = Network::read(&site.path("network.toml")).unwrap();
    let harmless = Roster { number: 3, ..edited.roster.clone() };
    let sign = format!("roster sign {HERE} --key maintainer.key --out roster.toml");
    let approve = "roster approve roster.toml --network shipped.toml --root-key ann/root.key";
    edited.roster = Roster::new(u32::MAX, vec![stranger()]);
    edited.write(&site.path("network.toml")).unwrap();
    refuses(&mut site.command(&sign), "leaps from 1");
    edited.roster.number = 3;
    edited.write(&site.path("network.toml")).unwrap();
    site.json(&sign);
    let shown = site.text(approve);
    assert!(shown.contains("(new)") && shown.contains("provider first is dropped"), "{shown}");

    let key = read_key(&site.path("maintainer.key")).unwrap();
    let approved = RosterFile::read(&site.path("roster.toml")).unwrap().approved;
    let swapped = RosterFile::new(Signed::new(harmless, &edited.id(), &key).unwrap(), approved);
    swapped.write(&site.path("roster.toml")).unwrap();
    refuses(&mut site.command(approve), "damaged");

    let last = Roster { number: u32::MAX, ..edited.roster.clone() };
    let approved = SignedDelegation::new(edited.delegation().unwrap().renewed(&last));
    let greedy = RosterFile::new(Signed::new(last, &edited.id(), &key).unwrap(), Some(approved));
    greedy.write(&site.path("roster.toml")).unwrap();
    refuses(&mut site.command(approve), "could use up");
}

#[test]
fn no_key_counts_as_two_roots_or_as_a_root_beside_its_daily_job() {
    let site = Site::with_roots();
    let Keys { roots: [ann, bob, _], delegation } =
        Network::read(&site.path("network.toml")).unwrap().keys.unwrap();
    for third in [ann, delegation.roster_key, delegation.release_key] {
        let init = format!("keys init {HERE} --root {ann} --root {bob} --root {third}");
        refuses(&mut site.command(&init), "must differ");
    }
}

#[test]
fn nodes_with_the_earlier_file_still_follow_a_network_that_has_got_root_keys() {
    let site = Site::new();
    fs::copy(site.path("network.toml"), site.path("earlier.toml")).unwrap();
    site.json(&format!("keys init {HERE}"));
    refuses(&mut site.command(&format!("keys init {HERE}")), "has root keys already");
    let _provider = site.start("provider run --data-dir p --network earlier.toml", "provider.log");
    site.status_of("p");
    assert_eq!(site.json(&format!("roster poll-window 3 {HERE} --data-dir p"))["roster"], 2);
    let package = site.release("9.1.0", HERE);
    assert_eq!(site.json(&format!("release verify {package} --data-dir p"))["version"], "9.1.0");
}

#[test]
fn a_roster_that_is_signed_again_with_a_higher_number_keeps_its_delegation() {
    let site = Site::with_roots();
    let _provider = site.start("provider run --data-dir p", "provider.log");
    site.status_of("p");
    let sign = format!("roster sign {HERE} --key maintainer.key --out roster.toml");
    let edit = |number, monitors: &[Provider]| {
        let mut network = Network::read(&site.path("network.toml")).unwrap();
        (network.roster.number, network.roster.monitors) = (number, monitors.into());
        network.write(&site.path("network.toml")).unwrap();
    };
    let monitors = [stranger()];
    edit(1, &monitors);
    refuses(&mut site.command(&sign), "give this roster a higher number");
    for number in [3, 4] {
        edit(number, &monitors);
        assert!(site.text(&sign).contains("Have two holders"));
    }
    site.approve("ann");
    site.approve("bob");
    edit(5, &monitors);
    site.json(&sign);
    assert_eq!(site.json("roster publish roster.toml --data-dir p")["roster"], 5);
}

#[test]
fn a_replacement_keeps_the_old_keys_and_takes_none_that_a_failed_try_has_left() {
    let site = Site::with_roots();
    let read = |name: &str| read_key(&site.path(name)).unwrap();
    refuses(&mut site.command(&format!("keys replace both {HERE} --out shipped.toml")), "exists");
    let names = ["maintainer.key", "release.key"];
    let before = names.map(|name| (name, read(name), read(&format!("{name}.new"))));
    site.json(&format!("keys replace both {HERE}"));
    for (name, old, left) in before {
        assert_eq!(read(&format!("{name}.before-102")), old);
        assert!(![old, left].contains(&read(name)));
    }
}

#[test]
fn a_second_replacement_overwrites_no_key_that_the_first_has_kept() {
    let site = Site::with_roots();
    let known = read_key(&site.path("maintainer.key")).unwrap();
    for _ in 0..2 {
        fs::copy(site.path("shipped.toml"), site.path("network.toml")).unwrap();
        site.json(&format!("keys replace both {HERE}"));
    }
    assert_eq!(read_key(&site.path("maintainer.key.before-102")).unwrap(), known);
}

#[test]
fn a_replacement_finishes_one_that_stopped_before_it_had_moved_its_keys() {
    let site = Site::with_roots();
    site.json(&format!("keys replace roster {HERE}"));
    let new = read_key(&site.path("maintainer.key")).unwrap();
    fs::rename(site.path("maintainer.key"), site.path("maintainer.key.new")).unwrap();
    fs::rename(site.path("maintainer.key.before-102"), site.path("maintainer.key")).unwrap();
    site.json(&format!("keys replace release {HERE}"));
    assert_eq!(read_key(&site.path("maintainer.key")).unwrap(), new);
}

#[test]
fn a_change_of_root_keys_leaves_the_next_roster_to_nodes_with_either_file() {
    let site = Site::with_roots();
    let [ann, bob, _] = Network::read(&site.path("network.toml")).unwrap().keys.unwrap().roots;
    let dee = site.json("keys new dee.key")["key"].take();
    let roots = format!("--root {ann} --root {bob} --root {}", dee.as_str().unwrap());
    site.json(&format!("keys init {HERE} {roots}"));
    let _provider = site.start("provider run --data-dir p --network shipped.toml", "provider.log");
    site.status_of("p");
    assert_eq!(site.json(&format!("roster poll-window 3 {HERE} --data-dir p"))["roster"], 2);
}

#[test]
fn a_running_node_leaves_a_thiefs_roster_for_the_approved_one_of_the_same_number() {
    let site = Site::with_roots();
    let _provider = site.start("provider run --data-dir p", "provider.log");
    let _trader = site.start("node --data-dir t --network shipped.toml", "t.log");
    site.status_of("t");
    let mut network = Network::read(&site.path("network.toml")).unwrap();
    let stolen = read_key(&site.path("maintainer.key")).unwrap();
    let theft = Roster { number: 2, ..network.roster.clone() };
    let signed = Signed::new(theft, &network.id(), &stolen).unwrap();
    RosterFile::new(signed, None).write(&site.path("theft.toml")).unwrap();
    site.json("roster publish theft.toml --data-dir t");
    let await_listed = |number: u32, count: usize| {
        eventually(|| {
            let reply = site.json("providers --data-dir t");
            let listed = reply["providers"].as_array().unwrap().len();
            (reply["roster"] == number && listed == count).then_some(()).ok_or(reply)
        })
    };
    await_listed(2, 1);
    eventually(|| {
        let log = fs::read_to_string(site.path("t.log")).unwrap();
        log.contains("changing to the new roster").then_some(()).ok_or(log)
    });

    network.roster.number = 2;
    network.roster.providers.push(stranger());
    network.write(&site.path("network.toml")).unwrap();
    let roots = "--root-key ann/root.key --root-key bob/root.key";
    site.json(&format!("roster sign {HERE} --key maintainer.key --out roster.toml {roots}"));
    site.json("roster publish roster.toml --data-dir t");
    await_listed(2, 2);
    assert_eq!(site.status_of("t")["certified"], Value::Null, "one of two is not most");
}
