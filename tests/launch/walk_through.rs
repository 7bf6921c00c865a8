//! Runs the commands of `docs/launching.md`, word for word but for their port numbers.

use std::path::Path;
use std::process::{Command, Stdio};

use crate::programs::{forget_settings, free_address};

const PAGE: &str = include_str!("../../docs/launching.md");
/// Only ever reached by a guide that is stuck.
const PATIENCE_S: &str = "600";
/// Stops what the commands left running, also if one of them fails.
const PRELUDE: &str = "set -euxo pipefail\ntrap 'kill $(jobs -p) 2>/dev/null || true; wait' EXIT\n";

#[test]
fn the_launch_guide_works() {
    let blocks = PAGE.split("```sh\n").skip(1).map(|block| block.split("```").next().unwrap());
    let script = ["19443", "7411"].iter().fold(blocks.collect::<String>(), |script, port| {
        script.replace(port, &free_address().port().to_string())
    });
    let built = Path::new(env!("CARGO_BIN_EXE_kestrel")).parent().unwrap().display().to_string();
    let folder = tempfile::tempdir().unwrap();
    let output = forget_settings(&mut Command::new("timeout"))
        .args([PATIENCE_S, "bash", "-c", &format!("{PRELUDE}{script}")])
        .env("PATH", format!("{built}:{}", std::env::var("PATH").unwrap()))
        .env("HOME", folder.path())
        .env("KESTREL_PASSPHRASE", "what the maintainer would type")
        .current_dir(folder.path())
        .stdin(Stdio::null())
        .output()
        .unwrap();
    let [stdout, stderr] =
        [&output.stdout, &output.stderr].map(|text| String::from_utf8_lossy(text));
    assert!(output.status.success(), "{stdout}\n{stderr}");
    assert!(stdout.contains("21000000 KST at block"), "{stdout}");
    let shipped = kestrel_network::Network::read(&folder.path().join("release/network.toml"));
    let pin = kestrel_store::Pin(shipped.unwrap().signed_release().unwrap().hash);
    assert!(folder.path().join("trader").join(pin.file_name()).exists());
}
