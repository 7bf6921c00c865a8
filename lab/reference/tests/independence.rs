//! The reference is worth something only while it shares no code with what it checks.

use std::process::Command;

#[test]
fn depends_on_no_other_kestrel_crate() {
    let tree = Command::new(env!("CARGO"))
        .args(["tree", "--offline", "--package", "kestrel-reference", "--prefix", "none"])
        .args(["--edges", "normal,build,dev"])
        .output()
        .unwrap();
    assert!(tree.status.success(), "{}", String::from_utf8_lossy(&tree.stderr));
    let tree = String::from_utf8(tree.stdout).unwrap();
    let names = tree.lines().filter_map(|line| line.split(' ').next());
    let ours: Vec<_> = names.filter(|name| name.starts_with("kestrel")).collect();
    assert_eq!(ours, ["kestrel-reference"]);
}
