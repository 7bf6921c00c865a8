# snapshot-holds-quicker-replay: a snapshot that comes slowly delays a much quicker replay

- **State:** fixed
- **Test:** `crates/protocol/tests/rules/swarm/catching_up.rs::pieces_from_slow_relays_do_not_keep_a_node_from_asking_a_provider_for_a_block_that_they_lack`
- **Found by:** a model that tested the downlink's budget before its release

Four new nodes on 300 Mbit/s lack the snapshot. Six honest relays have 1 Mbit/s up, and three providers are quick. Some nodes replayed nothing, and others stopped 3 blocks below the release, until the snapshot was whole.

**Cause.** The replay was held while pieces took a quarter of the line's rate. But only the pieces measured that rate, so the hold renewed itself.

**Fix.** The replay may try the line for 2 s after 10 s, and then at growing intervals. `a_snapshot_that_seems_to_fill_the_line_lets_the_replay_try_it_now_and_then` tests that.
Once the replay lacks fewer bytes than the snapshot it is not held, and the fetch pauses once for 20 s. `services/release/race.rs` decides that, and has its tests.

| Build, on a machine with a load of 110 to 200 | Synced after, s | Stood 3 blocks below the release, s |
|---|---|---|
| Before the budget, four runs | 21 to 75 | 4 to 24, in two runs |
| With the budget, four runs | 71 to 96 | Up to 74, in two runs |
| With the trials, and no hold near the end, two runs | 34 to 85 | 8 to 48 |
| And the pause, three runs | 29 to 65 | 5 to 38 |

On 1 Mbit/s, three nodes with the trials were synced after 136 to 138 s and 17 MB. Without them it had been 127 to 138 s and 16 to 17 MB. The pause can cost 20 s where nobody has the replay's last blocks.

The tester's script allows a stand of 30 s, and two of those last three runs failed it. Pieces from slow relays made the line look full, and a node on a full line waited 30 s before it asked a provider for a block that no relay had.
On a line that counted as slow, it then made only one visit in 15 to 30 s. Neither wait now applies to a block that no peer offers, since none of that is in the line's queue. The real runs were not repeated with this last change.

**Cost.** A node on a thin line may visit a provider for a new block whose announcement waits behind its own downloads.
