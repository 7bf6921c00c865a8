# K13: a provider that is far behind has no vote against an invalid block

- **State:** no fix possible
- **Test:** `crates/protocol/tests/rules/votes.rs::providers_that_dissent_only_when_asked_keep_their_votes`, `crates/protocol/tests/rules/votes.rs::a_block_that_only_silent_providers_oppose_is_shown_as_uncertified_until_one_speaks`
- **Found by:** a model that read the project's journal and docs

The promise said that an honest provider has no vote while it is far behind, misses a deadline or signs nothing. A provider that is `behind` now keeps its vote, and one that missed a deadline is asked again about each block. [Time takes no vote](../votes.md) has the rules.

What remains is a provider that signs nothing within the round, because its full node is down or it lacks the headers up to that node's tip. In one world, two honest providers are in that state while a liar signs an invalid block.
In the other, two liars say nothing while the one honest provider signs a valid block. The node gets the same bytes, and the brief requires it to show the block in the second. Neither silent provider has judged the block, so there is no dissent to lose.
A provider whose headers are merely slow is no different, since a liar can claim that for ever.

The second test named above tests the limit. Since [certificates and polls](../certificates-and-polls.md), such a block is uncertified and replies say so. A shop that credits only certified deposits is safe from it, unless most of the roster lie.

## Why evidence does not help

An [independent reading](../changed-checks.md) proposed that the backers of a thinly signed block show its witnesses and spent outputs, so that the node runs the scripts itself.

- **The liar double-spends instead,** for the same work. It spends a plain output that an earlier plain transaction has spent. The scripts are valid and the output is real, so its evidence is as whole as an honest provider's.
  The node has only the txid of the earlier spend, no header commits to the unspent outputs, and nobody dissents. To tell the worlds apart it must read every transaction since that output, whose age the liar chooses. That is the whole chain, which the brief says that users never download.
- **The check of scripts alone is ruled out too.** Nobody names the bad transaction, so the node must fetch the whole block and the parent of each input. It would do so for every block while half of the providers are down, and the brief requires it to follow the chain with one.

## Why the node does not stay behind

The two worlds need opposite answers only from a lead of 3, because the brief lets a node stay 2 blocks behind its honest provider. From there on no fix is possible.

Below that lead, we tried holding back the newest one or two blocks for as long as absent providers could outvote them. The expected failure then passed, and so did every test in which 13 providers lie or lag.
Seven tests failed that require a node to follow the providers that are left. Real nodes beside one live provider of three, on `litecoind`, gave these figures:

| | Today | One block held back | Two |
|---|---|---|---|
| Blocks until a new offer is in the book | 1 | 2 | 3 |
| Blocks until a buyer's balance has its tokens | 1 | 2 | 3 |
| An offer whose sale is mined | Leaves the book | Stays listed, and an order for it fails | The same |
| A trader can swap | Yes | Yes | Yes |

Every trader would pay that in each ordinary outage of half of the providers. With two blocks held back, a node would also be 3 behind, and read `synced`, whenever a new header is on its way.

The gain is small. A liar would need three invalid blocks instead of one. With the work of one it can already mine a valid block that a fork then replaces, and a trader who trusts one confirmation loses the same.

A second reader [built it again](../attempts/other-counts-of-votes.patch), and found only costs against it. So it was [built in full](../attempts/hold-back-two-blocks.patch), with restarts mended. That form breaks promise 2 on an ordinary day with half of the roster down:

| Beside one honest provider of three | Today | Two blocks held back |
|---|---|---|
| A real node reads `synced` 3 blocks behind that provider's full node, when asked just after a block | After 0 of 10 blocks | After 10 of 10 |
| One new block ends a quiet spell of 13 intervals | Yes | No, the node stays `chain_quiet` |
| A payment with a bare key | Is signed at once | Takes 3 s, and reads `pending` after its block |

The second row could be mended, and the first can't. The brief's 2 blocks are all that covers the time that news takes. A node that spends them on holding back is 3 behind at every block until the header comes, and for 19 s if its line drops.
It can't say `unsynced` meanwhile, since it has the same bytes as when no block was mined.

Holding back one block has the same fault whenever two blocks come before the news of the first. It also leaves the bug to a liar with two blocks.
So every depth either shows an invalid block or gives a stale answer where today's is right. The stale answer needs only an outage, and the invalid block needs a miner who throws work away during one.

A second reader upheld the argument from a lead of 3, and not below it. The manual allows news 20 s, and nothing shows that holding back one block breaks the promise as measured so.
With two held back, five tests in `crates/provider/tests/together` failed, whose causes were not traced. The whole suite was not run.

## One block held back

[That form](../attempts/hold-back-one-block.patch) was then built in the protocol alone, and dropped. Beside one honest provider of three:

- Two gaps of 7 intervals made the node `chain_quiet`, and one new block did not end a quiet spell. To age the held block instead would keep a node `synced` on a block that the manual calls old. To show it once its parent is old was not built.
- Two blocks whose news was on its way left the node `synced` 3 behind. The manual's 20 s allow that, and the brief's words do not.

Every deposit, offer and sale would also show a block late in such an outage, which changes what the wallet and the market may assume. That is a redesign, and a liar with two blocks would still succeed.

## Verdict

A reader who wrote none of the new rule upheld the argument. A liar with three blocks gives the node the bytes of a lone honest provider, and promise 2 then demands the block. No fix closes that.
Below that lead the argument is one of cost, as before. A client that wants the blocks held back now has that in `certified`.
