# trims-stall-nodes-of-one-process: nodes that share a process held each other up, so tests failed by chance

- **State:** fixed
- **Test:** `crates/node/src/tuning.rs::no_trim_begins_during_another_or_soon_after_a_slow_one`
- **Found by:** a model that traced two failures of CI

Each node gives free memory back when its ledger rests. `malloc_trim` works on the whole process, holds each arena's lock, and interrupts every core that runs one of its threads.
The tests in `crates/provider/tests/together` have about 1,000 threads in one process, and each of their nodes trimmed all of it. A profile gave 55% of their CPU time to that.

A process now makes one trim at a time, and then none for 100 times as long as it took. A single node trims at most every 2 s anyway, so it skips one only after a trim of over 20 ms.

| One run of those tests, 32 at a time, at a load of 100 to 180 on 32 cores | Seconds | In the kernel, CPU seconds | Failures |
|---|---|---|---|
| Before | 194 | 913 | The flood of QUIC callers, as in CI |
| After | 82 | 129 | None |

The first guess was the single arena. That limit comes too late in a process that already has many threads.
