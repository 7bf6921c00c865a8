# The climb with one budget for the downlink

[The last large run](scale.md#two-hundred-thousand-nodes-again) jammed, and measured its own machines: 108 nodes shared each core, and the tunnels lost a fifth of their packets.

## The questions

One machine holds about 150 nodes with cores to spare, and its processes share one loopback. So these need more:

1. Does [the jam on nine machines](scale.md#the-jam-on-nine-machines) still break promise 2, with the providers' links capped and lossy too? It did 340 times. The old build and the new play it on the same machines.
2. Only if it keeps every promise: does `home-fleet`, with its whole lie and its burst, keep them too? It has the brief's three failures and four bad providers.
3. What are its waits on hosts that are not saturated, and what grows with the fleet?
