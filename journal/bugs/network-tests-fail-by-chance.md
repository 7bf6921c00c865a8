# network-tests-fail-by-chance: tests of routers and lines fail now and then

- **State:** fixed
- **Test:** None, since the faults were in the tests. Repeat `cargo test --test routers` and the runner's `line` tests on a saturated machine
- **Found by:** the full test run, and a model that then read these tests and repeated them under load

| Failure | Cause | Now |
|---|---|---|
| A node counted 923 KB over TCP where its line carried 975, once | The count was the usual one, and the line usually carries 918 KB. The surplus was probably segments that TCP sent again, which no program sees. It did not recur in 33 runs, but forcing one segment in 16 to be sent again gives the same figures | The count must cover every datagram on the line, and every frame with its least headers, with no slack. It must also be near the line's count, less what the kernels say that TCP sent again. A unit test holds TCP's estimate exactly |
| The router's responder crashed while a pinhole was closed, in 20 of about 30 runs under load | `nft` took over 250 ms, so the node rightly asked again, and the responder deleted the rule twice | A repeated request changes nothing and gets the same answer |
| A lossy download took 0.91 s where it must take 1 s, in 1 of about 180 | The losses had a fresh seed in each run. Late first losses let slow start send most of the bytes | The test seeds them |

These had not failed, but could:

| Risk | Now |
|---|---|
| Every property test drew new cases in each run, so any commit could fail for an old fault | `.cargo/config.toml` fixes the seed. An ordinary run therefore explores nothing new, and [another seed](../../docs/lab/fuzzing.md) does |
| The QUIC library's own randomness moved the simulated losses, and one download came within 3% of its limit | Unit tests seed the library. [The spread](../transport.md#the-end-of-slow-start) was measured without a seed, and should be again after a change to congestion control |
| The day's traffic began again if midnight fell within its test | The node's time zone makes it noon |
| Three miners could have equally many blocks while some were still on their way | The test compares the blocks themselves |
