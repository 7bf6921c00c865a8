//! The demo's providers sign the next release, with the commands that volunteers and a maintainer use.

use std::path::Path;

use anyhow::{Context, Result, ensure};
use kestrel_basechain::Credentials;
use kestrel_network::{Network, write_key};
use kestrel_scenario::Host;
use serde_json::Value;
use tokio::process::Command;

use super::tour::say;
use crate::layout::on_loopback;
use crate::product::provider_key;
use crate::stage::Stage;

const NETWORK_FILE: &str = "next-network.toml";

pub async fn sign_the_next(stage: &Stage, providers: u32) -> Result<()> {
    let network = Network::read(&stage.network_file())?;
    network.write(&stage.work.join(NETWORK_FILE))?;
    let height = (network.release.context("the demo has no release")?.block.height + 1).to_string();
    let builder = stage.folder(Host::Provider(0));
    let build =
        ["snapshot", "build", "--out=next.snapshot", "--undo-blocks=0", "--height", &height];
    kestrel(stage, &builder, &[&build[..], &["--pin-in", NETWORK_FILE]].concat()).await?;
    say(&format!(
        "   The maintainer pins a snapshot of block {height}. Each provider builds it from its own ledger, and signs."
    ));

    let full_node = format!("--rpc-url={}", on_loopback(stage.layout.full_node_address(0)));
    let Credentials { user, password } = Credentials::default();
    let attest = [
        "provider",
        "attest",
        NETWORK_FILE,
        &full_node,
        "--rpc-user",
        &user,
        "--rpc-password",
        &password,
    ];
    let mut tally = Value::Null;
    for index in 0..providers {
        let folder = stage.folder(Host::Provider(index));
        write_key(&folder.join("provider.key"), &provider_key(stage.seed, index))?;
        let attested = kestrel(stage, &folder, &attest).await?;
        let signature = attested["signature"].as_str().context("a provider gave no signature")?;
        let gather = ["snapshot", "gather", "--network", NETWORK_FILE, signature];
        tally = kestrel(stage, &builder, &gather).await?;
        let rows = tally["providers"].as_array().into_iter().flatten();
        if let [last] = Vec::from_iter(rows.filter(|row| row["answer"] != "signed"))[..] {
            let name = last["name"].as_str().unwrap_or_default();
            say(&format!("   Only {name} is missing, and so no node would use the release yet."));
        }
    }
    ensure!(tally["signed"] == true, "the providers do not agree on the release: {tally}");
    say(&format!("   All {providers} have signed, and the release can ship.\n"));
    Ok(())
}

/// What a command prints. `gather` prints its tally even when it fails.
async fn kestrel(stage: &Stage, folder: &Path, arguments: &[&str]) -> Result<Value> {
    let mut command = Command::new(&stage.binary);
    let is_setting = |name: &std::ffi::OsStr| name.as_encoded_bytes().starts_with(b"KESTREL_");
    command.env_clear().envs(std::env::vars_os().filter(|(name, _)| !is_setting(name)));
    command.args(arguments).arg("--json").arg("--data-dir").arg(folder);
    let output = command.current_dir(&stage.work).kill_on_drop(true).output().await?;
    serde_json::from_slice(&output.stdout)
        .with_context(|| String::from_utf8_lossy(&output.stderr).into_owned())
}
