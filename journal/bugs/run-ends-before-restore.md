# run-ends-before-restore: a real run ends without checking a wallet whose restore is slow

- **State:** fixed
- **Test:** `tests/lab_run.rs::copies_of_a_wallet_and_old_folders_give_right_figures_or_none`
- **Found by:** a model that repeated the tests on a crowded machine

A node has no wallet until its restore has derived the keys. With about 2 cores for all of `lab_run`, that outlasted the scenario's 38 s. The runner asked for a last balance, got `no_wallet`, and dropped
the error, because a scenario may leave a node with no wallet. The report said that every promise held, and the test, which wants that balance in the record, failed in 4 of 4 runs.

The runner now waits for each wallet's steps before it asks, and prints why a node gave no last balance. A restore can also outlast its call's 60 s, so the runner then waits for the wallet to appear.
