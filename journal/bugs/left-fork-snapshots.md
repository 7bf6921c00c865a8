# left-fork-snapshots: the check of promise 4 does not hold a node to the snapshots of a fork that it has left

- **State:** not a bug
- **Test:** `lab/scenario/tests/checker/promises.rs::a_snapshot_on_the_winning_fork_shows_that_a_node_has_left_the_other`
- **Found by:** a model that listed the checks which were loosened

The check was loosened after a node rolled back to a heavier fork, wrote a snapshot there, and was killed before it answered anything. The first fork won again while it was down, and the node did not resume from its old snapshot on that.

The node was right. It removes a fork's snapshots when it leaves it, so that a start cannot take a dead branch, and a snapshot that it no longer has is not its newest complete one.
The allowance needs a complete snapshot on another fork, at a time when the first was not the only best chain. Its test shows that a node is still held to the first without either. We left it as it is.
