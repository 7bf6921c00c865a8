//! Calls that change the whole process, which is why they have a test program of their own.

#[test]
fn a_process_can_go_to_the_background_within_the_machines_memory() {
    let memory = kestrel_os::machine_memory();
    assert!((1 << 28..1 << 46).contains(&memory), "{memory}");
    kestrel_os::become_background_process(memory).unwrap();
}

#[cfg(any(windows, target_os = "macos"))]
#[test]
fn the_system_grants_a_request_to_stay_awake() {
    kestrel_os::Awake::request("a test").unwrap();
}
