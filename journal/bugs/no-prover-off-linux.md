# no-prover-off-linux: a provider on Windows or macOS proved nothing, and did not say so

- **State:** fixed
- **Test:** `crates/os/tests/process.rs::a_process_can_go_to_the_background_within_the_machines_memory`
- **Found by:** a model that read the code against other systems' manuals

The machine's memory read as 0 there, and macOS refuses the prover's limit on memory. Memory is now read on all three systems. Windows limits the prover with a job, macOS does not limit it, and a provider that has too little memory to prove logs that.
