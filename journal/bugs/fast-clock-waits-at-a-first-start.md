# fast-clock-waits-at-a-first-start: a node whose clock is far ahead is unsynced until the next block, at its first start

- **State:** no fix possible
- **Test:** None, since the two worlds give the node the same bytes
- **Found by:** a model that fixed the rest of the bug

This is what [the fix for restarts](fast-clock-waits-for-a-block.md) leaves. In one world the clock is wrong and the chain has paused. In the other the clock is right, and every provider has been frozen for a year and lies about the time.
The node must be synced in the first and unsynced in the second.

The argument does not cover [a node that returns](fast-clock-waits-after-an-absence.md).
