# operator-tests-fail-by-chance: the operator's tests fail now and then on a busy machine

- **State:** fixed
- **Test:** None, since the faults were in the tests. Run `cargo test --test operator` eight times at once, each in a network namespace of its own
- **Found by:** the full test run, and a model that then repeated those tests under load

| Failure | Cause | Now |
|---|---|---|
| A provider did not start, in 3 of 42 runs | In the one whose log was kept, a connection had taken the free port before the provider used it | Ports come from below the range that the system hands out |
| A node read `synced` after a pause, in 1 of 42 | By reading, the test timed exactly 3 s from the signal, and a busy machine stops the node later than that | It times them from when every thread has stopped |
| A node beside one honest provider stayed in `disputed_branch`, once | Tests that began in the same second had one genesis, and their nodes can meet at the default port. That run's logs are lost, but [such a meeting](stray-branch-holds-node.md) gives the same state on real nodes | Each test's network has a mark of its own |

No assertion changed, and 80 of 80 runs then passed. Another model has [judged these changes](../changed-checks.md).
