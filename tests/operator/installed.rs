//! A trader whose program came in a package, with the network file beside it.

use std::fs;
use std::io::{BufRead as _, BufReader, Write as _};
use std::net::TcpListener;
use std::os::unix::fs::{PermissionsExt, symlink};
use std::path::PathBuf;
use std::process::{Command, Stdio};

use kestrel_network::{Network, Release, Revoked};
use kestrel_node::folder::LockedFolder;
use serde_json::Value;
use tempfile::TempDir;

use crate::programs::{forget_settings, signal};
use crate::{Site, eventually, json, refuses};

/// A home folder, which also holds the package. Its browser notes what it is asked to open.
struct Laptop(TempDir);

impl Laptop {
    fn new(network: &Network) -> Self {
        let laptop = Self(TempDir::new_in(env!("CARGO_TARGET_TMPDIR")).unwrap());
        fs::create_dir(laptop.path("my package")).unwrap();
        fs::hard_link(env!("CARGO_BIN_EXE_kestrel"), laptop.path("my package/kestrel")).unwrap();
        symlink("my package/kestrel", laptop.path("kestrel")).unwrap();
        fs::write(
            laptop.path("xdg-open"),
            "#!/bin/sh\n/bin/ln -s \"$1\" \"$HOME/opened\" || true\n",
        )
        .unwrap();
        fs::set_permissions(laptop.path("xdg-open"), fs::Permissions::from_mode(0o755)).unwrap();
        laptop.install(network);
        laptop
    }

    fn install(&self, network: &Network) {
        fs::write(self.path("my package/network.toml"), network.to_toml()).unwrap();
    }

    fn path(&self, name: &str) -> PathBuf {
        self.0.path().join(name)
    }

    fn data(&self, name: &str) -> PathBuf {
        self.path(".local/share/kestrel").join(name)
    }

    fn command(&self, line: &str) -> Command {
        self.plain_command(&format!("{line} --json"))
    }

    fn plain_command(&self, line: &str) -> Command {
        let mut command = Command::new(self.path("kestrel"));
        forget_settings(&mut command).args(line.split_whitespace());
        command.envs(["HOME", "PATH"].map(|name| (name, self.0.path())));
        command.env_remove("XDG_DATA_HOME").env_remove("XDG_CONFIG_HOME");
        command
    }

    #[track_caller]
    fn json(&self, line: &str) -> Value {
        json(self.command(line).output().unwrap()).unwrap()
    }

    /// The data folder's network, after a run with a package that holds `shipped`.
    fn network_after(&self, shipped: &Network) -> Network {
        self.install(shipped);
        assert_eq!(self.json("start")["started"], true);
        assert_eq!(self.json("stop")["stopped"], true);
        Network::read(&self.data("network.toml")).unwrap()
    }

    fn log_in(&self) {
        let entry = fs::read_to_string(self.path(".config/autostart/kestrel.desktop")).unwrap();
        let line = entry.lines().find_map(|line| line.strip_prefix("Exec=")).unwrap();
        assert!(Command::new("/bin/sh").env_clear().args(["-c", line]).status().unwrap().success());
    }

    fn opened_page(&self) -> String {
        eventually(|| fs::read_to_string(self.path("opened")))
    }

    /// The browser was given a link, whose code is not the API token and gives that once.
    fn assert_opened_wallet(&self) {
        let page = self.opened_page();
        let link = page.split("href=\"").nth(1).and_then(|rest| rest.split('"').next()).unwrap();
        let (origin, code) = link.split_once("/#code=").unwrap();
        let token = fs::read_to_string(self.data("api.token")).unwrap();
        assert!(!page.contains(token.trim()));
        let browser: ureq::Agent = ureq::Agent::config_builder().proxy(None).build().into();
        let body = serde_json::json!({ "code": code });
        let redeem = || browser.post(format!("{origin}/v1/session")).send_json(&body);
        let reply: Value = redeem().unwrap().body_mut().read_json().unwrap();
        assert_eq!(reply["token"], token.trim());
        assert!(matches!(redeem(), Err(ureq::Error::StatusCode(401))));
    }
}

impl Drop for Laptop {
    fn drop(&mut self) {
        let _ = self.command("stop").output();
    }
}

#[test]
fn two_clicks_start_one_node_and_open_its_page_through_a_private_file() {
    let site = Site::new();
    let _provider = site.start("provider run --data-dir p", "provider.log");
    let laptop = Laptop::new(&site.network);
    let clicks = [(); 2].map(|()| laptop.command("open").stdout(Stdio::piped()).spawn());
    let replies = clicks.map(|click| json(click.unwrap().wait_with_output().unwrap()).unwrap());
    assert_ne!(replies[0]["started"], replies[1]["started"]);
    let link = laptop.json("page")["link"].as_str().unwrap().to_owned();
    laptop.assert_opened_wallet();
    assert_eq!(fs::metadata(laptop.path("opened")).unwrap().permissions().mode() & 0o077, 0);

    let stranger: ureq::Agent = ureq::Agent::config_builder().proxy(None).build().into();
    let reply = stranger.post(format!("{}v1/stop", link.split_once('#').unwrap().0)).send_json(());
    assert!(matches!(reply, Err(ureq::Error::StatusCode(401))), "{reply:?}");
    laptop.json("status --wait --timeout 90");
    refuses(&mut site.command("stop --data-dir p"), "this is a provider");

    assert_eq!([(); 2].map(|()| laptop.json("stop")["stopped"] == true), [true, false]);
    refuses(&mut laptop.command("status"), "no node is running");
    assert!(laptop.json("log")["lines"].to_string().contains("synced"));
}

#[test]
fn the_browser_shows_as_text_why_a_node_did_not_start() {
    let laptop = Laptop::new(&Site::new().network);
    fs::create_dir_all(laptop.data("")).unwrap();
    fs::write(laptop.data("kestrel.toml"), "log = '<b>'").unwrap();
    refuses(&mut laptop.command("open"), "\"<b>\" is not a log level");
    assert!(laptop.opened_page().contains("\"&lt;b>\" is not a log level"));
}

#[test]
fn settings_are_read_as_notepad_saves_them_or_refused_with_the_cause() {
    let laptop = Laptop::new(&Site::new().network);
    fs::create_dir_all(laptop.data("")).unwrap();
    for (name, text, complaint) in [
        ("kestrel.toml.txt", "proxy = 'none'", "the setting `proxy`"),
        ("kestrel.toml.txt", r#"snapshot = "C:\Users\ann""#, "single quotes"),
        ("kestrel.toml.txt", r#"snapshot = "D:\token\release.snapshot""#, "single quotes"),
        ("kestrel.toml", "", "keep only one"),
    ] {
        fs::write(laptop.data(name), text).unwrap();
        refuses(&mut laptop.command("start"), complaint);
    }
}

#[test]
fn a_folder_takes_up_a_packages_network_file_only_if_that_is_newer() {
    let site = Site::new();
    let pinning = |height: u8| {
        let mut block = site.base.client().tip().unwrap();
        block.height += u32::from(height);
        let release = Some(Release { hash: [height; 32], bytes: 1000, block });
        Network { release, ..site.network.clone() }
    };
    let (first, second) = (pinning(1), pinning(2));
    let correction = Network { revoked: vec![Revoked([2; 32])], ..pinning(1) };
    let mut new_roster = correction.clone();
    new_roster.roster.number += 1;
    let laptop = Laptop::new(&first);
    for (shipped, kept) in [
        (&first, &first),
        (&second, &second),
        (&first, &second),
        (&correction, &correction),
        (&pinning(3), &correction),
        (&new_roster, &new_roster),
        (&correction, &new_roster),
    ] {
        assert_eq!(&laptop.network_after(shipped), kept);
    }
}

#[test]
fn a_package_of_another_network_never_gets_a_folder_that_is_in_use() {
    let (own, mut other) = (Site::new().network, Site::new().network);
    other.roster.number += 1;
    let laptop = Laptop::new(&own);
    laptop.json("start");
    laptop.json("wallet create --no-passphrase");
    laptop.json("stop");
    assert_eq!(laptop.network_after(&other), own);
    assert!(laptop.json("log")["lines"].to_string().contains("stays with another network"));
    fs::remove_file(laptop.data("network.toml")).unwrap();
    refuses(&mut laptop.command("start"), "holds data of an unknown network");
}

#[test]
fn the_command_that_runs_at_login_starts_the_node_until_it_is_turned_off() {
    let laptop = Laptop::new(&Site::new().network);
    let entry = laptop.path(".config/autostart/kestrel.desktop");
    assert_eq!(laptop.json("autostart")["autostart"], false);
    assert_eq!(laptop.json("autostart on")["autostart"], true);
    laptop.log_in();
    assert_eq!(laptop.json("start")["started"], false);
    assert_eq!(laptop.json("autostart off")["autostart"], false);
    assert!(!entry.exists());
}

#[test]
fn a_proxy_that_is_named_at_the_first_start_holds_for_every_later_one() {
    let laptop = Laptop::new(&Site::new().network);
    refuses(&mut laptop.command("start --proxy tor"), "proxy");
    assert!(!laptop.data("kestrel.toml").exists());
    let mut first = laptop.command("open --proxy 127.0.0.1:1");
    json(first.env("KESTREL_PROXY", "127.0.0.1:2").output().unwrap()).unwrap();
    assert_eq!(laptop.json("status")["proxy"], "127.0.0.1:1");
    refuses(&mut laptop.command("start --proxy 127.0.0.1:3"), "running without the proxy");
    laptop.json("stop");
    laptop.json("open");
    assert_eq!(laptop.json("status")["proxy"], "127.0.0.1:1");
}

#[test]
fn the_node_that_starts_at_login_keeps_the_proxy_that_the_environment_gave() {
    let network = Site::new().network;
    for (name, value) in [("KESTREL_PROXY", "127.0.0.1:1"), ("KESTREL_CONFIG", "tor.toml")] {
        let laptop = Laptop::new(&network);
        fs::write(laptop.path("tor.toml"), "proxy = '127.0.0.1:1'").unwrap();
        let mut enable = laptop.command("autostart on");
        json(enable.env(name, value).current_dir(laptop.path("")).output().unwrap()).unwrap();
        laptop.log_in();
        assert!(fs::read_to_string(laptop.data("node.log")).unwrap().contains("through the proxy"));
    }
}

#[test]
fn the_node_that_starts_at_login_finds_a_program_that_was_named_by_a_relative_path() {
    let laptop = Laptop::new(&Site::new().network);
    fs::write(laptop.path("notify.sh"), "#!/bin/sh\n").unwrap();
    fs::set_permissions(laptop.path("notify.sh"), fs::Permissions::from_mode(0o700)).unwrap();
    let mut enable = laptop.command("autostart on");
    enable.env("KESTREL_ON_EVENT", "./notify.sh").current_dir(laptop.path(""));
    json(enable.output().unwrap()).unwrap();
    laptop.log_in();
}

#[test]
#[cfg(target_os = "linux")]
fn no_node_keeps_a_passphrase_in_its_environment() {
    for line in ["start", "node"] {
        let laptop = Laptop::new(&Site::new().network);
        let mut command = laptop.command(line);
        command.envs(
            ["PASSPHRASE", "NEW_PASSPHRASE", "EXTENSION"]
                .map(|it| (format!("KESTREL_{it}"), "a secret")),
        );
        let mut started = command.stdout(std::process::Stdio::null()).spawn().unwrap();
        eventually(|| json(laptop.command("status").output().unwrap()));
        let program = laptop.path("kestrel").canonicalize().unwrap();
        let is_node = |process: &PathBuf| {
            let words = fs::read_to_string(process.join("cmdline")).unwrap_or_default();
            process.join("exe").read_link().is_ok_and(|it| it == program)
                && words.split('\0').nth(1) == Some("node")
        };
        let node = fs::read_dir("/proc").unwrap().flatten().map(|it| it.path()).find(is_node);
        let environment = fs::read(node.unwrap().join("environ")).unwrap();
        laptop.json("stop");
        started.wait().unwrap();
        assert!(!String::from_utf8_lossy(&environment).contains("a secret"), "{line}");
    }
}

#[test]
fn a_settings_file_that_is_a_dangling_link_stops_the_start() {
    let laptop = Laptop::new(&Site::new().network);
    fs::create_dir_all(laptop.data("")).unwrap();
    for name in ["kestrel.toml", "kestrel.toml.txt"] {
        symlink("unmounted/kestrel.toml", laptop.data(name)).unwrap();
        refuses(&mut laptop.command("start"), name);
        fs::remove_file(laptop.data(name)).unwrap();
    }
}

#[test]
fn a_new_package_counts_as_installed_before_its_first_start() {
    let network = Site::new().network;
    let laptop = Laptop::new(&network);
    laptop.network_after(&network);
    laptop.install(&Network { revoked: vec![Revoked([2; 32])], ..network });
    assert!(laptop.json("release version").to_string().contains("correction"));
    refuses(&mut laptop.command("release version --data-dir mistyped"), "mistyped");
}

#[test]
fn no_lite_node_takes_a_providers_folder() {
    let laptop = Laptop::new(&Site::new().network);
    laptop.json("provider init");
    for line in ["status", "start"] {
        refuses(&mut laptop.command(line), "`kestrel provider run`");
    }
}

#[test]
fn the_node_that_starts_at_login_keeps_the_proxy_of_the_one_that_runs() {
    let laptop = Laptop::new(&Site::new().network);
    fs::write(laptop.path("tor.toml"), "proxy = '127.0.0.1:1'").unwrap();
    let mut start = laptop.command("start --config tor.toml");
    json(start.current_dir(laptop.path("")).output().unwrap()).unwrap();
    laptop.json("autostart on");
    laptop.json("stop");
    fs::remove_file(laptop.data("node.log")).unwrap();
    laptop.log_in();
    assert!(fs::read_to_string(laptop.data("node.log")).unwrap().contains("through the proxy"));
}

#[test]
fn autostart_for_one_data_folder_leaves_anothers_alone() {
    let laptop = Laptop::new(&Site::new().network);
    laptop.json("autostart on");
    assert_eq!(laptop.json("autostart --data-dir practice")["autostart"], false);
    refuses(&mut laptop.command("autostart on --data-dir practice"), ".local/share/kestrel");
    laptop.json("autostart off --data-dir practice");
    assert_eq!(laptop.json("autostart")["autostart"], true);
}

#[test]
fn autostart_knows_its_folder_by_any_path() {
    let laptop = Laptop::new(&Site::new().network);
    fs::create_dir_all(laptop.data("")).unwrap();
    symlink(laptop.data(""), laptop.path("link")).unwrap();
    let mut enable = laptop.command("autostart on");
    json(enable.arg("--data-dir").arg(laptop.path("link")).output().unwrap()).unwrap();
    assert_eq!(laptop.json("autostart")["autostart"], true);
    laptop.json("autostart off");
    assert!(!laptop.path(".config/autostart/kestrel.desktop").exists());
}

#[test]
fn a_second_autostart_keeps_the_settings_file_of_the_first() {
    let laptop = Laptop::new(&Site::new().network);
    fs::write(laptop.path("tor.toml"), "proxy = '127.0.0.1:1'").unwrap();
    let mut enable = laptop.command("autostart on");
    json(enable.env("KESTREL_CONFIG", laptop.path("tor.toml")).output().unwrap()).unwrap();
    laptop.json("autostart on");
    let entry = laptop.path(".config/autostart/kestrel.desktop");
    fs::write(&entry, fs::read_to_string(&entry).unwrap() + "Hidden=true\n").unwrap();
    laptop.json("autostart on");
    laptop.log_in();
    assert!(fs::read_to_string(laptop.data("node.log")).unwrap().contains("through the proxy"));
}

#[test]
fn autostart_is_not_turned_on_with_settings_that_a_login_could_not_read() {
    let laptop = Laptop::new(&Site::new().network);
    fs::write(laptop.path("tor.toml"), "").unwrap();
    let mut enable = laptop.command("autostart on");
    json(enable.env("KESTREL_CONFIG", laptop.path("tor.toml")).output().unwrap()).unwrap();
    fs::remove_file(laptop.path("tor.toml")).unwrap();
    refuses(&mut laptop.command("autostart on"), "tor.toml");
    laptop.json("autostart off");
    assert_eq!(laptop.json("autostart on")["autostart"], true);
}

#[test]
fn autostart_is_not_turned_on_if_a_login_would_find_no_network() {
    let laptop = Laptop::new(&Site::new().network);
    fs::create_dir_all(laptop.data("")).unwrap();
    fs::write(laptop.data("kestrel.toml"), "network = 'gone.toml'").unwrap();
    refuses(&mut laptop.command("autostart on"), "gone.toml");
    fs::remove_file(laptop.data("kestrel.toml")).unwrap();
    let named = laptop.path("named.toml");
    fs::rename(laptop.path("my package/network.toml"), &named).unwrap();
    refuses(laptop.command("autostart on").env("KESTREL_NETWORK", named), "start it once");
}

#[test]
fn the_node_that_starts_at_login_keeps_the_address_and_metering_that_it_was_given() {
    let laptop = Laptop::new(&Site::new().network);
    fs::create_dir_all(laptop.data("")).unwrap();
    fs::write(laptop.data("kestrel.toml"), "metered = false").unwrap();
    json(laptop.command("autostart on").env("KESTREL_API", "127.0.0.2:0").output().unwrap())
        .unwrap();
    json(laptop.command("start").env("KESTREL_METERED", "true").output().unwrap()).unwrap();
    laptop.json("autostart on");
    laptop.json("stop");
    laptop.log_in();
    let address = fs::read_to_string(laptop.data("api.address")).unwrap();
    assert_eq!((&address[..9], &laptop.json("status")["metered"]), ("127.0.0.2", &true.into()));
}

#[test]
fn a_stop_ends_although_a_start_takes_its_nodes_place() {
    let laptop = Laptop::new(&Site::new().network);
    let (node, api) =
        (LockedFolder::open(&laptop.data("")), TcpListener::bind("127.0.0.1:0").unwrap());
    fs::write(laptop.data("api.address"), format!("{}\n", api.local_addr().unwrap())).unwrap();
    let stop = laptop.command("stop").stdout(Stdio::piped()).spawn().unwrap();
    for mut caller in api.incoming().flatten() {
        let head = Vec::from_iter(
            BufReader::new(&caller).lines().map_while(|it| it.ok().filter(|it| !it.is_empty())),
        );
        caller
            .write_all(b"HTTP/1.1 200 OK\r\nconnection: close\r\ncontent-length: 2\r\n\r\n{}")
            .unwrap();
        if head[0].starts_with("POST /v1/stop") {
            break;
        }
    }
    // The command sleeps through the moment in which the folder is free.
    signal(&stop, "STOP");
    drop(node.unwrap());
    let start = laptop.command("start").stdout(Stdio::piped()).spawn().unwrap();
    std::thread::sleep(std::time::Duration::from_secs(2));
    signal(&stop, "CONT");
    assert_eq!(json(start.wait_with_output().unwrap()).unwrap()["started"], true);
    assert_eq!(json(stop.wait_with_output().unwrap()).unwrap()["stopped"], true);
}

#[test]
fn autostart_reads_an_entry_with_spaces_around_its_equals_signs() {
    let laptop = Laptop::new(&Site::new().network);
    laptop.json("autostart on");
    let entry = laptop.path(".config/autostart/kestrel.desktop");
    let spaced = fs::read_to_string(&entry).unwrap().replace("Exec=", "Exec = ");
    for (line, is_on) in [("", true), ("Hidden = true\n", false)] {
        fs::write(&entry, format!("{spaced}{line}")).unwrap();
        assert_eq!(laptop.json("autostart")["autostart"], is_on);
    }
}

#[test]
fn a_start_on_a_metered_line_fails_beside_a_node_that_does_not_spare_it() {
    let laptop = Laptop::new(&Site::new().network);
    laptop.json("start");
    fs::write(laptop.data("kestrel.toml"), "metered = true").unwrap();
    refuses(&mut laptop.command("start"), "metered");
    laptop.json("stop");
    assert_eq!([(); 2].map(|()| laptop.json("start")["started"] == true), [true, false]);
}

#[test]
fn a_start_waits_for_a_node_that_is_stopping_and_takes_its_place() {
    let network = Site::new().network;
    let laptop = Laptop::new(&network);
    let mut config = kestrel_node::Config::new(laptop.data(""), network);
    config.api = Some(([127, 0, 0, 1], 0).into());
    let mut market = None;
    let node = kestrel_node::Node::start_with(config, Default::default(), |setup| {
        market = Some(setup.market());
        Ok(())
    });
    assert_eq!(laptop.json("start")["started"], false);
    let runtime = tokio::runtime::Builder::new_current_thread().enable_time().build().unwrap();
    runtime.block_on(market.unwrap().close());

    let start = laptop.command("start").stdout(Stdio::piped()).spawn().unwrap();
    std::thread::sleep(std::time::Duration::from_secs(1));
    drop(node.unwrap());
    assert_eq!(json(start.wait_with_output().unwrap()).unwrap()["started"], true);
}

#[test]
fn a_start_closes_secrets_that_a_copy_has_opened_to_everyone() {
    let laptop = Laptop::new(&Site::new().network);
    for line in ["start", "wallet create --no-passphrase", "stop", "provider init"] {
        laptop.json(line);
    }
    for name in ["notes.txt", "page.html", "replaced-1.backup", "kestrel.toml"] {
        fs::write(laptop.data(name), "").unwrap();
    }
    fs::set_permissions(laptop.data(""), fs::Permissions::from_mode(0o777)).unwrap();
    let files = || laptop.data("").read_dir().unwrap().map(Result::unwrap);
    for file in files() {
        fs::set_permissions(file.path(), fs::Permissions::from_mode(0o755)).unwrap();
    }
    let token = || fs::read(laptop.data("api.token")).unwrap();
    let exposed = token();
    laptop.json("start");
    assert_ne!(token(), exposed);
    let modes = |start: &str| {
        let named = files().filter(|it| it.file_name().to_string_lossy().starts_with(start));
        named.flat_map(|it| it.metadata()).fold(0, |all, it| all | it.permissions().mode() & 0o777)
    };
    let secrets = ["api.token", "wallet", "provider.key", "page.html", "replaced", "kestrel.toml"];
    assert_eq!(secrets.map(modes), [0o600, 0o700, 0o700, 0o700, 0o700, 0o700]);
    assert_eq!(laptop.data("").metadata().unwrap().permissions().mode() & 0o777, 0o755);
    assert_eq!(modes("notes.txt"), 0o755);
}

#[test]
fn a_start_that_is_refused_in_a_providers_folder_saves_no_proxy() {
    let site = Site::new();
    let settings = || fs::read_to_string(site.path("p/kestrel.toml")).unwrap();
    let before = settings();
    refuses(&mut site.command("start --data-dir p --proxy 127.0.0.1:1"), "a provider's folder");
    assert_eq!(settings(), before);
}

#[test]
fn the_status_names_the_proxy() {
    let laptop = Laptop::new(&Site::new().network);
    json(laptop.command("start").env("KESTREL_PROXY", "127.0.0.1:1").output().unwrap()).unwrap();
    let text = String::from_utf8(laptop.plain_command("status").output().unwrap().stdout).unwrap();
    assert!(text.contains("proxy 127.0.0.1:1"), "{text}");
}

#[test]
fn a_start_with_a_proxy_fails_beside_a_node_that_runs_without_it() {
    let laptop = Laptop::new(&Site::new().network);
    let mut start = laptop.command("start");
    start.env("KESTREL_PROXY", "127.0.0.1:1");
    laptop.json("start");
    refuses(&mut start, "without the proxy");
    laptop.json("stop");
    for is_new in [true, false] {
        assert_eq!(json(start.output().unwrap()).unwrap()["started"], is_new);
    }
}

#[test]
fn deleting_the_tokens_file_changes_the_token_and_locks_no_command_out() {
    changes_the_token(fs::remove_file);
}

#[test]
fn emptying_or_spoiling_the_tokens_file_changes_the_token() {
    changes_the_token(|file| fs::write(file, ""));
    changes_the_token(|file| fs::write(file, b"\xffmy secret"));
}

fn changes_the_token(change: fn(PathBuf) -> std::io::Result<()>) {
    let laptop = Laptop::new(&Site::new().network);
    laptop.json("start");
    let read = |name| fs::read_to_string(laptop.data(name)).unwrap().trim().to_owned();
    let old = read("api.token");
    change(laptop.data("api.token")).unwrap();
    let created = json(laptop.command("wallet create --no-passphrase").output().unwrap());
    let agent: ureq::Agent = ureq::Agent::config_builder().proxy(None).build().into();
    let stop = agent.post(format!("http://{}/v1/stop", read("api.address")));
    let reply =
        stop.header("authorization", format!("Bearer {old}")).send_json(serde_json::json!({}));
    assert!(matches!(reply, Err(ureq::Error::StatusCode(401))), "{reply:?}");
    created.unwrap();
    assert_eq!(laptop.json("stop")["stopped"], true);
}

#[test]
fn changing_the_token_ends_the_old_ones_event_streams() {
    let laptop = Laptop::new(&Site::new().network);
    laptop.json("start");
    laptop.json("wallet create --no-passphrase");
    let read = |name| fs::read_to_string(laptop.data(name)).unwrap().trim().to_owned();
    let agent: ureq::Agent = ureq::Agent::config_builder().proxy(None).build().into();
    let events = agent.get(format!("http://{}/v1/wallet/events", read("api.address")));
    let events = events.header("authorization", format!("Bearer {}", read("api.token")));
    let mut stream = events.call().unwrap().into_body();
    let reader = std::thread::spawn(move || stream.read_to_vec());
    laptop.json("wallet info");
    assert!(!reader.is_finished());
    fs::remove_file(laptop.data("api.token")).unwrap();
    laptop.json("wallet info");
    eventually(|| reader.is_finished().then_some(()).ok_or("the stream goes on"));
}

#[test]
fn a_wallet_starts_although_its_folder_has_a_providers_key() {
    let laptop = Laptop::new(&Site::new().network);
    for line in ["start", "wallet create --no-passphrase", "stop", "provider init", "start"] {
        laptop.json(line);
    }
}

#[test]
fn the_page_opens_although_the_folder_takes_no_lock_log_or_link() {
    let laptop = Laptop::new(&Site::new().network);
    for name in ["start.lock", "node.log", "page.html"] {
        fs::create_dir_all(laptop.data(name)).unwrap();
    }
    json(laptop.command("open").env("TMPDIR", laptop.path("")).output().unwrap()).unwrap();
    laptop.assert_opened_wallet();
    assert_eq!(fs::metadata(laptop.path("opened")).unwrap().permissions().mode() & 0o077, 0);
}

#[test]
fn a_new_folder_that_holds_only_backups_joins_the_packages_network() {
    let laptop = Laptop::new(&Site::new().network);
    fs::create_dir_all(laptop.data("")).unwrap();
    for name in ["wallet.backup", "wallet-march.backup"] {
        fs::write(laptop.data(name), kestrel_wallet::backup::encode(&[])).unwrap();
    }
    assert_eq!(laptop.json("start")["started"], true);
}
