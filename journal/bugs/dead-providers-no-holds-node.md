# dead-providers-no-holds-node: providers that say no and then die keep a node unsynced for up to 102 blocks

- **State:** no fix possible
- **Test:** `crates/protocol/tests/rules/noes.rs::a_provider_that_lacked_a_block_and_died_holds_a_node_until_it_trails_by_102`
- **Found by:** a model, with `kestrel lab faults --family homes --seed 7300002`, which 0.5.0 passes

One of three providers lacked a valid block, and fell silent. So did a second. The node then had one yes against one no, and stayed unsynced beside its honest provider.
It needs as many standing noes as there are backers in reach, so half of the roster or more must be gone or against the block.

**Cause.** [A no stands](../standing-noes.md) through silence. The node has the same bytes when the block is invalid, and a split hides the provider that lacked it.

**Why it stays.** The test above and `no_silence_sleep_or_restart_ends_a_no` give the node the same bytes, and need opposite answers. Where the second and third promises collide, the node refuses. A second reader built the first option, and weighed the rest on paper:

| Option | Why it lost |
|---|---|
| A mere lack counts only below a lead of 3 | A backer with three invalid blocks and a split gets them shown. With [the patch](../attempts/other-counts-of-votes.patch) this test passed, and in four others the node confirmed a block that an honest provider had lacked |
| A no ends when monitors call its provider dead | A dead provider's no to an invalid block is still true. And monitors report nothing while half of the roster is gone |
| A monitor's full node judges the block | Monitors would then have a vote, and two false ones could get an invalid block shown. A network without them would keep the stall |
| A no ends once the branch has grown at the full rate for some blocks | A minority of the hash power does that by luck, so it only lowers the 102 |

Under [certificates and polls](../certificates-and-polls.md) a note covers only the blocks that its provider did without, so the stall needs as many notes on one uncertified block as that block has backers in reach.
A dissenter that falls silent before it has proved its tip holds it [for as long](unproven-tip-never-expires.md).

The wait ends sooner if the silent provider is heard, if most of the roster are known to have signed the block, or if the maintainer drops the provider.

**Verdict.** A reader who wrote none of the new rule upheld the argument for a provider whose tip is proved. The note is the only sign of an invalid block, so any shorter wait lets the block's backer through by as much sooner. Promise 2 states the limit, and the test named above pins its length.
