# corrected-clock-lets-statements-replay: once a provider's fast clock is put right, any peer can pass its old statements off as new

- **State:** fixed
- **Test:** `crates/protocol/tests/rules/age.rs::statements_from_a_run_with_a_fast_clock_are_not_taken_for_new_ones`
- **Found by:** a model that tested the core

A node stayed `synced` for 80 s after its only provider was killed, beside a peer that replayed statements of a run whose clock was 100 s fast.

**Cause.** A node dates a statement by `time_ms` alone, and two runs of a provider can sign the same times.

**Fix.** Each statement names its provider's `boot`, and an anchor dates only the statements of its own boot. Others still give a tip and dissents, as they do before any anchor.

| Option | Verdict |
|---|---|
| Each run signs a random number in every claim, and an anchor holds only for that number | **Kept** |
| The provider keeps its number across a restart if its clock has not gone back | It would spare the nodes a visit. But a clock that jumps ahead for one short run gives a peer statements to replay later |
| Ignore the statements of another boot | A restarted provider's dissent would be lost to a node that hears it only through relays |
| The provider saves its last time, and never signs an earlier one | Its clock then stays wrong for good, and an old or empty disk brings the bug back |
| The number travels in the nonce, in a dissent or in the high bits of the time | Nodes of 0.5.0 would misread it, with no version to warn them |
**Cost.** The wire is 7, and a statement has 5 more bytes. Each node must visit a provider that has restarted, which it does once it has not heard it for 15 s.
