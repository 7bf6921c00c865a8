# A node's memory

## The problem

The target is 15 MB of private memory. `kestrel lab bench node` showed 131 MB after a first sync of 2,000,000 outputs,
and 189 MB after 100 full blocks, though the caches' limits add up to far less. The memory was free, and glibc kept it.

## Options

One build (06c3fbf with switches), 300,000 outputs, one run each. Megabytes 4 s after the last block, and in brackets the
most seen while 100 blocks came back to back.

| | Mean blocks | Full blocks |
|---|---|---|
| glibc as it is | 40.9 (49) | 187.2 (187) |
| One arena | 54.4 (54) | 221.8 (222) |
| `malloc_trim` when idle | 15.2 (28) | 14.9 (171) |
| **One arena and `malloc_trim`** | 5.6 (16) | 5.8 (212) |
| Allocations over 64 KB mapped singly | 12.6 (14) | 11.7 (12) |

The guess was that one arena alone would help, by letting threads reuse each other's memory. It made things worse. It
pays only with trimming, because `malloc_trim` can't shrink the top of any arena but the main one.

The peaks with full blocks argued for mapping large allocations as well. Then a rewrite of the store's flushes removed
that growth, and a second round (a few commits before 3d1a18f) showed nothing left to gain:

| With one arena and trimming | Mean blocks | Full blocks |
|---|---|---|
| **No more** | 7.8 (14) | 12.7 (24) |
| Mapped from 64 KB | 7.6 (10) | 12.7 (28) |
| Mapped from 256 KB | 7.6 (12) | 12.8 (29) |
| Mapped from 1 MB | 7.7 (12) | 12.7 (30) |

## The choice

One arena, and a trim when the ledger rests (at first half a second after its last job, now 2 s) and then ever less often. A burst pays no page faults for
memory that it reuses, and the trim runs on the thread that no reply waits for. It takes two unsafe calls into libc.

A safe crate was looked for, for these two and for `sched_setattr`. `rustix` and `nix` wrap none of them, and the
wrappers that turned up are private helpers of large applications. So the calls stay in `tuning.rs`.

A node under 10 MB is no longer trimmed at all. [node-cpu.md](node-cpu.md) has the reason, and figures for mimalloc and jemalloc.
