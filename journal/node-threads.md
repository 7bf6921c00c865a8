# The node's threads, and the lease on its view

## The problem

Two needs pull against each other. A balance call must take under 2 ms while a full block is checked and applied, which
takes ten times that. And 200 nodes must share one core, so every thread, queue and timer is paid for 200 times.

## What was built

Three threads. *network* runs the machine and every connection on one single-threaded runtime. *ledger* applies blocks.
*services* runs the HTTP API and the wallet. Large checks and snapshots get threads that end when idle.

Connections call the machine directly, with no channel in between. So there is no input queue to bound: a peer that
sends faster than the machine works is held back by TCP. What the machine sends in one turn is encoded straight into the
connection's buffer and leaves in one write. A check of up to 24 KB, which covers nearly every slice, runs inline.

Only this layout was built. A work-stealing runtime with a channel to the machine was rejected on paper, for a thread
wake-up on each message.

A profile of `full-block` at 100 nodes (`perf record` on the whole run, build 16b1f3a) put the network threads at 42% of
all samples. Among their symbols that were large enough to list, tokio had 6.2 points, the kernel 5.6, TLS records 2.7,
curve arithmetic 2.5, the protocol 1.9 and the driver itself 1.1. No single function had over 1%.

## The first balance call after a block

A separate API thread did not give the expected latency: with full blocks the p99 was 25 ms (24 to 27 in four runs on a
busy machine), though the thread takes no lock. The first guess was the scheduler. The real cause was the store, which
sorted a block's changes into a table the first time a view read them, on the reader's thread. A balance now uses a
small index by owner. The benchmark counts a slow call once for each call that it delayed; without that, one stall for
each block would have hidden below the 99th percentile.

## The lease

After a sleep, the API thread may run before the network thread has noticed anything, and answer from a view that is
hours old. Signals and power events were rejected: they race with the reply, and differ on each platform. Instead the
view is good only until 3 s after the network thread last ran, by a clock that counts sleep, and each reply checks that
itself. The same gap makes the network thread tell the machine that it woke, before it renews the lease.

The price is one timer a second, and that a pause under 3 s goes unnoticed. A shorter lease would turn every stall of a
crowded host into a round of handshakes with 14 providers, which would crowd it more.

## TLS

Keys are raw ed25519 (RFC 7250), so there are no certificates to make, parse or expire. A relay's key is new at each
start and proves nothing, so callers don't check its signature. There are no session tickets.
