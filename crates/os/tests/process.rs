//! Calls that change the whole process, which is why they have a test program of their own.

#[test]
fn a_process_can_stay_awake_and_go_to_the_background_within_the_machines_memory() {
    let _awake = kestrel_os::Awake::request("a test").unwrap();
    let memory = kestrel_os::machine_memory();
    assert!((1 << 28..1 << 46).contains(&memory), "{memory}");
    kestrel_os::become_background_process(memory).unwrap();
}
