# dropped-calls-are-not-repeated: a node whose line drops during a round confirms an invalid block without asking the honest providers again

- **State:** fixed
- **Test:** `crates/protocol/tests/rules/outages.rs::a_slow_provider_has_a_whole_round_after_the_line_drops_or_the_node_moves`, `lab/model/tests/model.rs::a_node_whose_own_line_drops_its_calls_makes_them_again`
- **Found by:** seed 412714355 of `long-lead` on a42652a4; 7457b59 passes it

This is the trace of node 2 on a42652a4, in seconds since the model began.

| Time | What happened |
|---|---|
| 12.26 | The one liar of four providers signs an invalid branch of 12 blocks, and a block round opens |
| 15.26 | The node dials the three honest providers, across a partition |
| 16.60 | A sleep of 1.1 s has closed every connection and dial. The round marks all three visits as failed |
| 17.08 | The liar answers a new visit, so the deadline counts |
| 20.76 | The last call goes to nobody, since it skips failed visits. Provider 1 has been in reach for 0.5 s |
| 22.26 | The three are absent, and the node confirms the branch |

The cause is that of [own-outage-reads-as-refusal](own-outage-reads-as-refusal.md), at another use of the same fact. A round in which the node's line fails now begins again.
