//! `fuzz/` is outside the workspace, so no ordinary build notices a target that it lacks.

use std::path::Path;

use kestrel_fuzz::{TARGETS, Target};

#[test]
fn every_target_has_a_binary_that_runs_it_and_a_row_in_the_manual() {
    let root = Path::new(env!("CARGO_MANIFEST_DIR")).join("../..");
    let read = |path: &str| std::fs::read_to_string(root.join(path)).expect(path);
    let (manifest, manual) = (read("fuzz/Cargo.toml"), read("docs/lab/fuzzing.md"));
    for Target { name, .. } in TARGETS {
        let path = format!("fuzz_targets/{name}.rs");
        assert!(manifest.contains(&format!("name = {name:?}\npath = {path:?}")), "{name}");
        assert!(read(&format!("fuzz/{path}")).contains(&format!("target({name:?})")), "{name}");
        assert!(manual.contains(&format!("| `{name}` |")), "{name}");
    }
    assert_eq!(manifest.matches("[[bin]]").count(), TARGETS.len());
}
