# absent-majority-delays-every-block: while most providers are gone, each block waits a whole round

- **State:** no fix possible
- **Test:** `lab/model/tests/bad_days.rs::only_the_first_block_waits_for_providers_that_have_gone`
- **Found by:** a model that reviewed the changed checks

At 7457b59 only the first block waited for providers that had vanished. A later fix has every block wait for them, since they may have come back unnoticed, and that costs 10 s a block.

The limits of `providers-gone` and `providers-vanish` were then moved from 1.5 and 3 s to 12 and 13 s. That hid the cost from every report, so they are back, and both scenarios miss them.
The first block takes 11.9 s at the 99th percentile, and [keeps its limit](../certificates-and-polls.md#the-first-block-after-a-sudden-loss) of 12 s.

**Why no node can do better.** Three providers sign a new block, and eleven have not answered for an hour. In one world the eleven are dead. In the other they came back a second ago, are 9 s away, and reject the block.
For 9 s the node has the same bytes in both. Promise 3 forbids it to show a block that half of those in reach reject, so it must wait in both.
`votes.rs::providers_that_came_back_unnoticed_are_asked_before_a_minoritys_block_is_shown` is such a return, and the quick rule [failed a random seed](../one-round.md#the-round) in that way.

| Shortcut | What it breaks |
|---|---|
| Keep calling the absent providers between blocks | A call that began before they came back says nothing of them. It only narrows the window, and the whole fleet would dial them all the time |
| Give them 1 s and not 10 | The slow honest provider loses its vote |
| Believe monitors that they are down | Two monitors and one provider could then get an invalid block shown. Monitors are safe only because most of the roster must still agree |

Providers whose hosts refuse the call cost no wait. The maintainer ends the wait for the others by dropping them from the roster.

A second reader tried to show the block two below the tip without that wait, and [got invalid blocks confirmed](fast-blocks-unsync-beside-honest-providers.md).
