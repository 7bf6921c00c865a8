//! Monitors, from their keys to the command that drops a provider.

use super::*;

impl Site {
    fn page(&self, folder: &str, path: &str) -> String {
        let link = eventually(|| kestrel(self.folder.path(), &format!("page --data-dir {folder}")));
        let origin = link.to_string().split("http://").nth(1).unwrap().to_owned();
        let agent: ureq::Agent = ureq::Agent::config_builder().proxy(None).build().into();
        let url = format!("http://{}{path}", origin.split('/').next().unwrap());
        agent.get(url).call().unwrap().body_mut().read_to_string().unwrap()
    }

    /// Starts a monitor, and returns it with its `NAME,KEY,HOST:PORT`.
    fn monitor(&self, name: &str, options: &str) -> (Running, String) {
        let listen = free_address();
        let init =
            format!("monitor init --data-dir {name} --network network.toml --listen {listen}");
        let made = self.json(&format!("{init} {options}"));
        let running = self.start(&format!("monitor run --data-dir {name}"), &format!("{name}.log"));
        (running, format!("{name},{},{listen}", made["key"].as_str().unwrap()))
    }

    fn status_once(&self, folder: &str, holds: impl Fn(&Value) -> bool) {
        eventually(|| {
            let status = kestrel(self.folder.path(), &format!("status --data-dir {folder}"))?;
            holds(&status).then_some(()).ok_or(status.to_string())
        });
    }
}

#[test]
fn monitors_join_by_a_roster_time_a_dead_provider_and_give_the_command_that_drops_it() {
    let mut site = Site::new();
    let (listen, rpc) = (free_address(), site.base.address());
    let init = format!("provider init --data-dir q --rpc-url {rpc} --rpc-cookie cookie");
    let key = site.json(&format!("{init} --listen {listen}"))["key"].as_str().unwrap().parse();
    site.network.roster.providers.extend([
        Provider { name: "second".into(), key: key.unwrap(), addresses: vec![listen.into()] },
        Provider {
            name: "long gone".into(),
            key: (&generate_key().unwrap()).into(),
            addresses: vec![free_address().into()],
        },
    ]);
    fs::create_dir(site.path("launch")).unwrap();
    fs::copy(site.path("maintainer.key"), site.path("launch/maintainer.key")).unwrap();
    for file in ["network.toml", "launch/network.toml"] {
        site.network.write(&site.path(file)).unwrap();
    }
    let start = |command: &str, name: &str| {
        let line = format!("{command} --data-dir {name} --network launch/network.toml");
        let running = site.start(&line, &format!("{name}.log"));
        site.json(&format!("status --data-dir {name} --wait --timeout 90"));
        running
    };
    let _hosts = [start("provider run", "p"), start("provider run", "q"), start("node", "mine")];
    let _monitors = ["m", "n"].map(|name| {
        let (running, entry) = site.monitor(name, "");
        let add = format!("roster add-monitor {entry} --data-dir mine");
        site.json(&add);
        refuses(&mut site.command(&add), "the name or the key of an earlier one");
        running
    });
    let [seen, _] = ["m", "n"].map(|name| {
        eventually(|| {
            let seen: Value = serde_json::from_str(&site.page(name, "/v1/monitor")).unwrap();
            let is_timed = seen["providers"][2]["outage_s"].as_u64() >= Some(45);
            (is_timed && seen["listed"] == true).then(|| seen["providers"].clone()).ok_or(seen)
        })
    });
    assert_eq!(seen[0]["version"], env!("CARGO_PKG_VERSION"));
    assert!(seen[0]["drop_command"].is_null() && seen[0]["delay_ms"].is_u64(), "{seen}");
    assert!(seen[2]["uptime"].as_f64().unwrap() < seen[0]["uptime"].as_f64().unwrap(), "{seen}");
    let metric = r#"kestrel_provider_outage_seconds{provider="long gone",symptom="unheard"} "#;
    assert!(!site.page("m", "/metrics").split(metric).nth(1).unwrap().starts_with('0'));

    let _traders = [start("node --monitors false", "wary"), start("node", "usual")];
    let waits = |status: &Value| status["waiting_for"] == serde_json::json!(["long gone"]);
    site.status_once("usual", |status| !waits(status));
    assert!(waits(&site.json("status --data-dir wary")), "it started first, and asks no monitor");

    let drop = seen[2]["drop_command"].as_str().unwrap().replace("kestrel", "--data-dir mine");
    refuses(&mut site.command(&format!("{drop} --network network.toml")), "older than roster 3");
    assert_eq!(site.json(&drop)["roster"], 4);
    refuses(&mut site.command(&drop), "it lists first, second, m, n");
    site.json("roster drop n --data-dir mine");
    assert_eq!(site.json("roster poll-window 14 --data-dir mine")["roster"], 6);
    let roster = Network::read(&site.path("launch/network.toml")).unwrap().roster;
    assert_eq!(Vec::from_iter(roster.hosts().map(|it| &it.name)), ["first", "second", "m"]);
    assert_eq!(roster.poll_window, 14);
    eventually(|| {
        let seen = site.json("providers --data-dir usual");
        (seen["roster"] == 6).then_some(()).ok_or(seen)
    });
}

#[test]
fn a_monitor_with_a_full_node_exposes_a_roster_that_is_frozen_as_a_whole() {
    let site = Site::new();
    let cookie_file = Some(site.path("live-cookie"));
    let live = Process::start(Config { cookie_file, ..Config::new(site.history.clone()) }).unwrap();
    let _provider = site.start("provider run --data-dir p", "provider.log");
    let _node = site.start("node --data-dir t --network network.toml", "node.log");
    site.status_once("t", |status| status["state"] == "synced" && status["relaying"] == true);
    let _monitor =
        site.monitor("m", &format!("--rpc-url {} --rpc-cookie live-cookie", live.address()));
    live.client().mine(&Order::extend(3, Load::new(5, 20))).unwrap();
    site.status_once("t", |status| status["state"] != "synced" && status["code"] != "no_provider");
}
