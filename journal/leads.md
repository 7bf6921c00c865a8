# Leads

Each was seen once or read from the code by a model that tested Kestrel, and has not been reproduced. Those about money come first.

- One node of a recorded load died of a SIGHUP. No code of Kestrel sends or handles that signal, so it is a crash like any other. The kernel sends it to an orphaned process group that has a stopped member, and that load paused nodes.
- With one provider paused and two full nodes at 3 s a call, a start took 17 s. Two balance calls took 3.7 s just after an upgrade, on a loaded machine.
- In one run of `tests/deep_reorganisation.rs` on a loaded machine, one process had no API for 180 s, so it had ended or never finished starting. Its log was lost. Over 80 more runs, and over 200 restarts of all six processes after the fork, did not repeat it. A failure now prints each log and how each process ended.
- Twice on a loaded machine, a script's first node was not synced 60 s after it and its provider had started, and the logs are lost. That did not recur in 2,700 starts, 32 of them with pauses. The script could give two processes one port, about once in 1,600 starts. A provider that takes over 30 s to start would also do it, since the node then dials only every 30 s.
- If a node's snapshot at a new release's block rests on run proofs, the release takes its place and the node's later tables are laid on it. Those would carry over the spend of a false entry from an earlier release.

Not tried: false proofs on real nodes, a full node that is really pruned, lies in a provider's answer on ancestors, and disk faults on a provider's stamps.
