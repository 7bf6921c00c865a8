# Metered lines

## The problem

A following laptop moved 190 to 530 MB a day. It showed that nowhere, and the manual's advice was a choice of two settings.

## Where the bytes go

These are means over 60 real nodes of the home world, each with a wallet in use, counted from the packets on the interface. The metered row is from a separate run. A day is 1,440 idle minutes and 1,371 mean blocks.

| MB a day | In | Out |
|---|---|---|
| A relay that can be dialled | 246 | 192 |
| A relay behind a router | 204 | 35 |
| A leaf, as with `--relay false` | 171 | 8 |
| **The same leaves with `--metered`** | **163** | **5** |

We had expected statements, filters and the book to be much of a leaf's day. They are not: a block costs it 110 KB, of which 64 KB are the ids of other transactions,
and those prove that nothing was left out. So the setting gains most by not relaying, and only 6% beyond that.

## Options

| Option | Verdict |
|---|---|
| Listen nowhere | Kept. It also ends the share of old history, the fetching of proofs, the payback to relays, the uplink's pings and the carrying of the book, which only relays or listeners do |
| Four relays in place of eight, and statements from one in place of three | Kept. Together they are the 11 MB above; they were not measured apart. Overdue statements are still taken from every peer |
| Three relays or fewer | A node needs four carriers before two liars can't hide a row of the book. With three, each lost relay would also send it to a provider |
| Follow the book for less than 15 minutes after a look | Not built. A trader who looks again would fetch it again |
| Fewer filters | A wallet that nobody asks already searches only every 12 blocks |
| Stop following while nobody looks, and catch up by proven runs | It would take 25 to 50 MB a day, by the catch-up's figures. But the node would be unsynced at each first call, and its quotes and cancellations would stop. Whoever can accept that can stop the node, and the manual says so |

With the nodes that nobody can call metered, the model's `home-block` at 500 nodes has a p99 of 0.70 to 0.73 s for mean blocks and 1.37 to 1.45 s for full ones, over three seeds. Without, it has 0.72 to 0.80 s and 1.27 to 1.31 s.

With six bad providers, three seeds had a p99 of 2.29 to 2.45 s for a block, against 2.26 to 2.27, and every purchase went through. Two figures were worse in one seed each, and we have not found why:
the slowest purchase took 1.48 s against 0.60, and the whole fleet's median for a reorganisation was 4.13 s against 2.14.

## The count

A carrier bills whole packets. The existing counters of frames miss headers, handshakes, acknowledgements and keep-alives, which are most of what a leaf sends. The interface's own
counters include other programs. So the node counts at its sockets. That is exact for UDP. For TCP it estimates the headers, since the kernel's figures need a different unsafe call on each platform.
Behind a real router the count is usually within 1% of the interface's download. [Its test](bugs/network-tests-fail-by-chance.md) can't require that, since TCP may send any number of segments again.

The count is saved after each megabyte and not by a timer, so that it wakes no idle laptop.
