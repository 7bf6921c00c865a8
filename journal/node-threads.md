# The node's threads, and the lease on its view

## The problem

Two needs pull against each other. A balance call must take under 2 ms while a full block is checked and applied, which
takes about 10 ms. And 200 nodes must share one core, so every thread, queue and timer is paid for 200 times.

## What was built

Three threads. *network* runs the machine and every connection on one single-threaded runtime. *ledger* applies blocks.
*services* runs the HTTP API and the wallet. Large checks and snapshots get threads that end when idle.

Connections call the machine directly, with no channel in between. So there is no input queue to bound: a peer that
sends faster than the machine works is held back by TCP. What the machine sends in one turn is encoded straight into the
connection's buffer and leaves in one write. A check of up to 24 KB, which covers nearly every slice, runs inline.

At first each connection had a task; [node-cpu.md](node-cpu.md) says why the session now polls them itself.

Only this layout of threads was built. A work-stealing runtime with a channel to the machine was rejected on paper, for a thread
wake-up on each message.

A profile of `full-block` at 100 nodes (`perf record` on the whole run, build 16b1f3a) put the network threads at 42% of
all samples. Among their symbols that were large enough to list, tokio had 6.2 points, the kernel 5.6, TLS records 2.7,
curve arithmetic 2.5, the protocol 1.9 and the driver itself 1.1. No single function had over 1%.

## The slowest balance calls

A separate API thread did not by itself give a p99 of 2 ms, though it takes no lock. The benchmark counts a slow call once
for each call that it delayed, so one stall a block is enough to show. Figures are the p99 with full blocks, for three runs
at 2,000,000 outputs on an otherwise idle 32-core machine.

| | p99, ms |
|---|---|
| The store sorts a block into a table at its first read, on the reader's thread (63837d9 with 16b1f3a undone) | 5.3 to 6.2 |
| A balance uses a small index by owner (63837d9) | 4.2 to 4.7 |
| The benchmark's client runs on one thread; other changes to the store came in too (8a411dd) | 3.3 to 3.7 |
| **The API thread asks Linux for turns of 0.3 ms** | 1.1 to 1.8 |

The sort was taken for the whole cause, after runs on a busy machine gave 25 ms with it. That was a wrong guess: it was
worth about 1 ms. The kernel's own accounts (`schedstat`, read round each call on the busy machine) then showed that of 987
slow calls only 5 had used more than 1 ms of the API thread's CPU; most of the others had waited in a run queue. Short turns let a waking
thread cut in, and they helped on the idle machine too.

With mean blocks, the first two rows also had single stalls of 30 to 50 ms in most runs. They were gone by the third, and
their cause was not isolated; the store had meanwhile moved the freeing of large tables to a task.

Thin link-time optimisation with one code unit took the build from 85 s to 212 s, and changed CPU times by less than their
spread, so it is off.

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
