# fast-clock-waits-at-a-first-start: a node whose clock is far ahead is unsynced until the next block, at its first start or after 13 block intervals away

- **State:** no fix possible
- **Test:** None, since the two worlds give the node the same bytes
- **Found by:** a model that fixed the rest of the bug

This is what [the fix for restarts](fast-clock-waits-for-a-block.md) leaves. In one world the clock is wrong and the chain has paused. In the other the clock is right, and every provider has been frozen for a year and lies about the time.
The node must be synced in the first and unsynced in the second.

**What the argument leaves out.** It holds for a first start. A node that returns has already believed the providers' clocks once, when it saw a block arrive. It could save the difference between the clocks, where it now saves a deadline,
and apply that while they still show it. Liars who could abuse that have had to deceive it before. That has not been built, and only a refusal until the next block is at stake.
