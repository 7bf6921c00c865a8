# hung-hook-outlives-its-minute: a command of the `on_event` script runs on after its minute

- **State:** fixed
- **Test:** `crates/node/src/wallet/news.rs::a_program_that_is_ended_takes_its_commands_with_it`
- **Found by:** a model that tested 0.7.0

After 60 s the node ended the script's shell. The command that hung ran on, even after the node had stopped.

**Cause.** The node killed one process.

**Fix.** On Unix the program has its own process group, which the node kills at the timeout and when it stops. Windows still ends only the program itself.
