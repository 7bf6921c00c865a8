# jammed-node-stays-synced-too-long: in a jammed fleet, a few nodes say that they are synced at a stale block

- **State:** open
- **Test:** none shows it yet: it took `scenarios/home-fleet.toml` on 256 crowded machines
- **Found by:** [200,000 real nodes](../scale.md#two-hundred-thousand-nodes-again) on saturated machines

During [the jam](late-heartbeats-jam-the-fleet.md), 48 nodes each gave a confirmed balance at a block that was over 2 from the best chain, later than the 20 s that promise 2's check allows for news. Each balance was right for its block.

| After | Nodes | The latest such reply |
|---|---|---|
| The reorganisation of 6 blocks | 18 | 32 s later |
| Five blocks at once | 30 | 44 s later |

**The cause is not traced.** A node stays synced for 19 s after a provider's last word reaches it. Our guess is that heartbeats from before the news waited for seconds at starved relays or in full links, and then counted from their arrival.
A node that stood still between making a reply and sending it would look the same.
