//! Runs the commands of `docs/operate/launching.md`, word for word but for their port numbers.

use std::path::Path;
use std::process::{Command, Stdio};

use crate::programs::{forget_settings, free_address};

const PAGE: &str = include_str!("../../docs/operate/launching.md");
/// Only ever reached by a guide that is stuck.
const PATIENCE_S: &str = "600";
/// Stops what the commands left running, also if one of them fails.
const PRELUDE: &str = "set -euxo pipefail\ntrap 'kill $(jobs -p) 2>/dev/null || true; wait' EXIT\n";

#[test]
fn the_launch_guide_works() {
    let blocks = PAGE.split("```sh\n").skip(1).map(|block| block.split("```").next().unwrap());
    let script = blocks.collect::<String>();
    let ports = ["19443", "7411", "7421", "7422"].map(|port| (port, free_address().port()));
    // One pass, since a free port's number may contain one of the guide's.
    let script: String = (script.split_inclusive(|c: char| !c.is_ascii_digit()))
        .map(|word| match ports.iter().find(|(port, _)| word.starts_with(port)) {
            Some((port, free)) => word.replace(port, &free.to_string()),
            None => word.to_owned(),
        })
        .collect();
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
