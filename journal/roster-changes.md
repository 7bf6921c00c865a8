# Providers that move, and rosters that change

## The problem

Volunteers change addresses and give up, and traders don't upgrade. Both changes must reach a laptop that has been shut
for a month, through peers that may lie.

## The design

Two kinds of notice, each signed for one network and numbered: a roster by the maintainer, and addresses by a provider.
A node keeps the highest of each. It sends a hash of its notices to every peer that it dials, and gets theirs back only
if they differ, so the usual cost is 32 bytes a connection. A provider numbers its notices by the time, so that it needs
no counter on disk.

Every notice crosses the whole network and is synced to 200,000 disks. A node therefore takes at most one a minute from
each provider, and makes up for what it skipped at its next comparison.

## Changing the roster of a running node

Statements name a provider by its place in the roster, and most of the machine's state is kept by that place. Patching it
in flight would have touched every part of the cross-check. The driver starts a new machine instead, as if the node had
restarted, while the API and the wallet run on. That costs a moment of `unsynced` and a nonce exchange, so synced nodes
spread the change over two minutes.

The first version had a hole, found by reading and not by its test, which passed by winning a race. When a provider was
removed, the others' places shifted. A node with the old roster then took their statements for forgeries, and dropped
the very peers that could have told it of the change. Greetings now carry the roster's number, and a statement that fails
under another roster is ignored.
