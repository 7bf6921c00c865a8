# corrected-clock-lets-statements-replay: once a provider's fast clock is put right, any peer can pass its old statements off as new

- **State:** open
- **Test:** `crates/protocol/tests/rules/age.rs::statements_from_a_run_with_a_fast_clock_are_not_taken_for_new_ones`
- **Found by:** a model that tested the core

A node stayed `synced` for 80 s after its only provider was killed, beside a peer that replayed statements of a run whose clock was 100 s fast.

**Cause.** A node dates a statement by `time_ms` alone, and two runs of a provider can sign the same times.

**Fix.** None has been built. These were weighed on paper:

| Option | Verdict |
|---|---|
| Each run signs a random number in every claim, and an anchor holds only for that number | It removes the cause. It changes the statement's bytes, so it needs a new version of the wire |
| The provider saves its last time, and never signs an earlier one | Its clock then stays wrong for good, and an old or empty disk brings the bug back |
| The number travels in the nonce, in a dissent or in the high bits of the time | Nodes of 0.5.0 would misread it, with no version to warn them |
