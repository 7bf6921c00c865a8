//! A maintainer signs and announces releases, and traders check what they download.

use std::fs;
use std::process::Command;

use kestrel_network::{Network, Provider, Revoked, generate_key, write_key};
use serde_json::{Value, json};

use crate::programs::{free_address, text};
use crate::{Site, eventually, refuses};

const MANUAL: &str = include_str!("../../docs/operate/releases.md");
const PACKAGE: &str = "9.1.0/kestrel-9.1.0-setup.exe";

impl Site {
    /// Makes a folder with one package, named as its version, and gives the command that signs it.
    fn signing(&self, version: &str, network: &str) -> Command {
        fs::create_dir_all(self.path(version)).unwrap();
        fs::write(self.path(&format!("{version}/kestrel-{version}-setup.exe")), version).unwrap();
        self.command(&format!("release sign {version} --program {version} --network {network}"))
    }

    fn sign(&self, version: &str, network: &str, words: &str) {
        text(self.signing(version, network).args(["--text", words]).output().unwrap()).unwrap();
    }

    pub fn text(&self, line: &str) -> String {
        text(self.command(line).output().unwrap()).unwrap()
    }

    fn edit(&self, name: &str, change: impl FnOnce(String) -> String) {
        fs::write(self.path(name), change(fs::read_to_string(self.path(name)).unwrap())).unwrap();
    }

    /// Writes `forged.toml`, with a stranger's key, and `other.toml`, the maintainer's second network.
    fn write_rivals(&self) {
        let (stranger, network) = (generate_key().unwrap(), || self.network.clone());
        write_key(&self.path("stranger.key"), &stranger).unwrap();
        let forged = Network { maintainer: Some((&stranger).into()), ..network() };
        forged.write(&self.path("forged.toml")).unwrap();
        Network { mark: !self.network.mark, ..network() }.write(&self.path("other.toml")).unwrap();
    }

    /// Runs the manual's commands for a first download, which use nothing of Kestrel's.
    fn check_with_openssh(&self) -> Result<String, String> {
        let key = self.text("release key --network network.toml");
        fs::write(self.path("9.1.0/maintainer.txt"), key).unwrap();
        let script = MANUAL.split("```").find_map(|block| block.strip_prefix("sh\nssh-keygen"));
        let mut shell = Command::new("sh");
        shell.args(["-c", &format!("ssh-keygen{}", script.unwrap())]);
        text(shell.current_dir(self.path("9.1.0")).output().unwrap())
    }
}

fn verify(file: &str) -> String {
    format!("release verify {file} --network network.toml --data-dir t")
}

#[test]
fn kestrel_and_openssh_pass_a_signed_download_and_refuse_a_changed_one() {
    let site = Site::new();
    let both_refuse = |complaint, outside| {
        refuses(&mut site.command(&verify(PACKAGE)), complaint);
        let said = site.check_with_openssh().unwrap_err();
        assert!(said.contains(outside), "{said}");
    };
    site.write_rivals();
    site.sign("9.1.0", "network.toml", "");
    assert_eq!(site.json(&verify(PACKAGE))["version"], "9.1.0");
    assert!(site.check_with_openssh().unwrap().contains("kestrel-9.1.0-setup.exe: OK"));

    site.edit(PACKAGE, |bytes| bytes + "!");
    both_refuse("don't install it", "FAILED");
    site.sign("9.1.0", "network.toml", "");
    site.edit("9.1.0/SHA256SUMS", |list| list.replace("release 9.1.0", "release 9.2.0"));
    both_refuse("did not sign", "Could not verify");
    site.sign("9.1.0", "forged.toml --key stranger.key", "");
    fs::copy(site.path("forged.toml"), site.path("9.1.0/network.toml")).unwrap();
    both_refuse("did not sign", "Could not verify");
    refuses(&mut site.command(&format!("release verify {PACKAGE} --data-dir t")), "--network");

    site.sign("9.1.0", "other.toml", "");
    refuses(&mut site.command(&verify(PACKAGE)), "another network");
    site.sign("0.4.0", "network.toml", "");
    refuses(&mut site.command(&verify("0.4.0/kestrel-0.4.0-setup.exe")), "older than your");
}

#[test]
fn a_correction_is_a_later_release_than_any_snapshot_that_it_revokes() {
    let network = Site::new().network;
    let corrected = |pins: u8| {
        let revoked = (0..pins).map(|pin| Revoked([pin; 32])).collect();
        Network { revoked, ..network.clone() }.release_version("0.5.0".parse().unwrap())
    };
    let [low, high, next] = ["0.5.0+900", "0.5.0+1200", "0.5.1"].map(|it| it.parse().unwrap());
    let releases = [corrected(0), low, high, corrected(2), corrected(10), next];
    assert!(releases.is_sorted_by(|a, b| a < b), "{releases:?}");
}

#[test]
fn a_download_is_checked_as_a_browser_saves_it() {
    let site = Site::new();
    site.sign("9.1.0", "network.toml", "");
    fs::rename(site.path(PACKAGE), site.path("setup(1).exe")).unwrap();
    for name in ["SHA256SUMS", "SHA256SUMS.sig"] {
        refuses(&mut site.command(&verify("setup(1).exe")), &format!("{name} is missing"));
        let saved = format!("{name}.txt");
        fs::rename(site.path("9.1.0").join(name), site.path(&saved)).unwrap();
        site.edit(&saved, |text| format!("\u{feff}{}", text.trim().replace('\n', " \r\n")));
    }
    assert_eq!(site.json(&verify("setup(1).exe"))["package"], "kestrel-9.1.0-setup.exe");
    site.edit("SHA256SUMS.sig.txt", |_| "<html>Not found</html>".into());
    refuses(&mut site.command(&verify("setup(1).exe")), "signature: download it again");
}

#[test]
fn nothing_is_signed_with_a_stale_package_a_wrong_key_or_text_that_is_not_plain() {
    let site = Site::new();
    let signing = || site.signing("9.1.0", "network.toml");
    for (words, complaint) in
        [("\u{1b}[2J", r"\u{1b}"), ("a\u{202e}b", r"\u{202e}"), (&*"é".repeat(301), "not 301")]
    {
        refuses(signing().args(["--text", words]), complaint);
    }
    refuses(signing().args(["--key", "p/provider.key"]), "not the key of the maintainer");
    refuses(&mut site.command("release sign . --network network.toml"), "holds no package");
    fs::write(site.path("9.1.0/kestrel_9.0.0_amd64.deb"), "old").unwrap();
    refuses(&mut signing(), "not named as a package of release 9.1.0");
    assert_eq!(site.path("9.1.0").read_dir().unwrap().count(), 2);
}

#[cfg(target_os = "linux")]
#[test]
fn dpkg_ranks_a_candidate_below_its_release() {
    let folder = tempfile::tempdir().unwrap();
    let program = r#"int puts(const char *); int main(void) { puts("kestrel 9.1.0-rc.1"); }"#;
    fs::write(folder.path().join("candidate.c"), program).unwrap();
    let steps = r#"cc -o kestrel candidate.c && "$0/scripts/release.sh" --out . --binary kestrel &&
        dpkg --compare-versions "$(dpkg-deb --field ./*.deb Version)" lt-nl 9.1.0"#;
    let mut shell = Command::new("sh");
    shell.args(["-c", steps, env!("CARGO_MANIFEST_DIR")]).current_dir(&folder);
    text(shell.output().unwrap()).unwrap();
}

#[test]
fn a_notice_reaches_every_node_outlasts_replays_and_can_be_withdrawn() {
    let site = Site::new();
    let start = |name: &str| {
        let line = format!("node --data-dir {name} --network network.toml");
        site.start(&line, &format!("{name}.log"))
    };
    let expect = |name: &str, update: &Value| {
        eventually(|| {
            let status = crate::kestrel(site.folder.path(), &format!("status --data-dir {name}"))?;
            if status["update"] == *update { Ok(()) } else { Err(status.to_string()) }
        })
    };
    let (provider, node) = (site.start("provider run --data-dir p", "p.log"), start("t"));
    site.json("status --data-dir t --wait --timeout 300");
    site.write_rivals();
    for signer in ["forged.toml --key stranger.key", "other.toml"] {
        site.sign("9.1.0", signer, "");
        refuses(&mut site.command("release publish 9.1.0 --data-dir p"), "did not sign");
    }

    site.sign("9.1.0", "network.toml", "");
    site.sign("9.10.0", "network.toml", " Swaps are\r\n<b>quicker</b>. ");
    for _ in 0..2 {
        assert_eq!(site.json("release publish 9.10.0 --data-dir p")["version"], "9.10.0");
    }
    let (installed, words) = (env!("CARGO_PKG_VERSION"), "Swaps are <b>quicker</b>.");
    let update = json!({ "version": "9.10.0", "installed": installed, "text": words });
    let late = start("late");
    expect("t", &update);
    expect("late", &update);
    let status = site.text("status --data-dir t");
    assert!(status.contains("release 9.10.0 is out") && status.contains(words), "{status}");
    let newest = "release verify 9.10.0/kestrel-9.10.0-setup.exe --data-dir t";
    site.json(newest);

    // Only the node's own disk can tell it now.
    drop((provider, node, late));
    let _node = start("t");
    expect("t", &update);
    refuses(&mut site.command("release publish 9.1.0/notice.toml --data-dir t"), "higher serial");
    refuses(&mut site.command(&verify(PACKAGE)), "has since signed release 9.10.0");
    refuses(&mut site.command(newest), "no provider has answered");

    site.sign("0.4.0", "network.toml", "");
    site.json("release publish 0.4.0 --data-dir t");
    let _provider = site.start("provider run --data-dir p", "p.log");
    expect("p", &Value::Null);
    refuses(&mut site.command(newest), "has since signed release 0.4.0");
}

#[test]
fn a_withdrawal_counts_although_the_disk_refused_its_notice() {
    let site = Site::new();
    let node = site.start("node --data-dir t --network network.toml", "t.log");
    site.sign("9.1.0", "network.toml", "");
    site.sign("9.2.0", "network.toml", "");
    eventually(|| crate::kestrel(site.folder.path(), "release publish 9.1.0 --data-dir t"));
    let obstacle = site.path("t/roster.notices.draft");
    fs::create_dir(&obstacle).unwrap();
    text(site.command("release publish 9.2.0 --data-dir t").output().unwrap()).unwrap_err();
    refuses(&mut site.command(&verify(PACKAGE)), "has since signed release 9.2.0");

    fs::remove_dir(&obstacle).unwrap();
    eventually(|| match kestrel_node::unsaved_serial(&site.path("t")).unwrap() {
        Some(serial) => Err(format!("notice {serial} is unsaved")),
        None => Ok(()),
    });
    site.sign("9.3.0", "network.toml", "");
    fs::create_dir(obstacle).unwrap();
    text(site.command("release publish 9.3.0 --data-dir t").output().unwrap()).unwrap_err();
    drop(node);
    refuses(&mut site.command(&verify(PACKAGE)), "has since signed release 9.2.0");
    let saved = verify("9.2.0/kestrel-9.2.0-setup.exe");
    refuses(&mut site.command(&saved), "has since signed another release");
}

#[test]
fn a_leftover_candidate_is_not_signed_as_the_release() {
    let site = Site::new();
    for name in ["rc.1-setup.exe", "beta-x86_64-unknown-linux-gnu.tar.gz"] {
        let mut signing = site.signing("9.1.0", "network.toml");
        let leftover = site.path(&format!("9.1.0/kestrel-9.1.0-{name}"));
        fs::write(&leftover, name).unwrap();
        refuses(&mut signing, "is not named as a package");
        fs::remove_file(leftover).unwrap();
    }
}

#[test]
fn a_package_from_before_a_revocation_is_not_signed_as_the_correction() {
    let site = Site::new();
    let revoked = vec![kestrel_network::Revoked([2; 32])];
    let corrected = kestrel_network::Network { revoked, ..site.network.clone() };
    corrected.write(&site.path("corrected.toml")).unwrap();
    let mut signing = site.signing("9.1.0", "corrected.toml");
    refuses(&mut signing, "is not named as a package");
    let named = site.path("9.1.0/kestrel-9.1.0+correction.1-setup.exe");
    fs::rename(site.path(PACKAGE), named).unwrap();
    text(signing.output().unwrap()).unwrap();
}

#[test]
fn no_package_is_called_good_while_the_nodes_notices_cannot_be_read() {
    let site = Site::new();
    site.sign("9.1.0", "network.toml", "");
    fs::create_dir_all(site.path("t/roster.notices")).unwrap();
    site.network.write(&site.path("t/network.toml")).unwrap();
    refuses(&mut site.command(&verify(PACKAGE)), "roster.notices");
}

#[test]
fn a_release_that_was_withdrawn_while_the_node_was_off_is_not_called_good() {
    let site = Site::new();
    let _provider = site.start("provider run --data-dir p --max-peers 1", "p.log");
    let start = |name: &str| {
        let line = format!("node --data-dir {name} --network network.toml --relay false");
        let node = site.start(&line, &format!("{name}.log"));
        site.json(&format!("status --data-dir {name} --wait --timeout 300"));
        node
    };
    // With the provider's one place taken, the trader's node has no lasting peer to tell it.
    let (_member, node) = (start("member"), start("t"));
    site.sign("9.1.0", "network.toml", "");
    site.json(&verify(PACKAGE));
    drop(node);

    site.sign("9.2.0", "network.toml", "");
    site.json("release publish 9.2.0 --data-dir p");
    refuses(&mut site.command(&verify(PACKAGE)), "start your node");
    let _node = start("t");
    refuses(&mut site.command(&verify(PACKAGE)), "has since signed release 9.2.0");
}

#[test]
fn a_minority_that_missed_a_withdrawal_gets_no_release_called_good() {
    let site = Site::new();
    let mut network = site.network.clone();
    let mut listen = vec![site.listen.clone()];
    for name in ["q", "r"] {
        let made = site.json(&format!("provider init --data-dir {name}"));
        let (key, address) = (made["key"].as_str().unwrap().parse().unwrap(), free_address());
        let addresses = vec![address.into()];
        network.roster.providers.push(Provider { name: name.into(), key, addresses });
        listen.push(address.to_string());
    }
    network.write(&site.path("network.toml")).unwrap();
    let start = |name: &str, line: &str| {
        let line = format!("{line} --data-dir {name} --network network.toml");
        let running = site.start(&line, &format!("{name}.log"));
        site.json(&format!("status --data-dir {name} --wait --timeout 300"));
        running
    };
    let provider = |index: usize| {
        let rpc = format!("--rpc-url {} --rpc-cookie cookie", site.base.address());
        start(["p", "q", "r"][index], &format!("provider run {rpc} --listen {}", listen[index]))
    };
    site.sign("9.1.0", "network.toml", "");
    site.sign("9.2.0", "network.toml", "");
    let informed = provider(0);
    site.json("release publish 9.2.0 --data-dir p");
    drop(informed);

    let (_stale, _node) = (provider(1), start("t", "node --relay false"));
    refuses(&mut site.command(&verify(PACKAGE)), "only 1 of 3 providers");

    let _informed = provider(0);
    let warning = eventually(|| {
        let output = site.command(&verify("9.2.0/kestrel-9.2.0-setup.exe")).output().unwrap();
        text(output.clone()).map(|_| String::from_utf8(output.stderr).unwrap())
    });
    assert!(warning.contains("only 2 of 3 providers"), "{warning}");
    refuses(&mut site.command(&verify(PACKAGE)), "has since signed release 9.2.0");
}
