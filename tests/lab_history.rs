//! `kestrel lab history`, with both of its processes, on a short history.
#![cfg(feature = "lab")]

mod programs;

#[test]
fn a_history_is_caught_up_on_followed_and_matched_with_the_reference() {
    let folder = tempfile::tempdir().unwrap();
    // It follows long enough for one rewind.
    let line = "lab history --out h --blocks 150 --follow 50 --outputs 500 --load 20+50";
    let report = programs::kestrel(folder.path(), line).unwrap();
    assert_eq!(report["height"], 199 + 50);
    assert!(report["entries_matched"].as_u64().unwrap() > 400, "{report:#}");
    assert!(programs::kestrel(folder.path(), line).unwrap_err().contains("is not empty"));
}
