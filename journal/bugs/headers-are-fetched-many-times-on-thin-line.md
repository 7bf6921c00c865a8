# headers-are-fetched-many-times-on-thin-line: on a thin line a long wake takes its headers from many peers

- **State:** open
- **Test:** `lab/model/tests/thin_lines.rs::a_wake_after_nearly_empty_blocks_does_too`
- **Found by:** a model that traced a wake on a thin line

A laptop on 1 Mbit/s starts after 2,000 blocks. Their headers take 98 KB, or under a second. It has them after 14 s, in which the line carries about 1.7 MB and no other answer gets through. With ordinary blocks that is about a twentieth of the catch-up.

**Cause:** `crates/protocol/src/sync/headers.rs` asks three more peers every 0.4 s, and a batch is one message, which shows no progress and can't be withdrawn. A request ends after a fixed 5 s, and a provider then counts as having withheld the header, although the node's own line was full.

**Fixed in part.** A late batch used to be thrown away unless it had all 2,000 headers. One modelled node at 128 kbit/s then took in over 5 MB of headers for 400 blocks, and was ready after 842 s. A late batch is now kept at any length, which `a_wake_takes_little_more_than_its_bytes_on_any_line` tests.

## An attempt, which was taken out

[A patch](../attempts/headers-in-parts.patch) sends a batch in parts of 80 headers, counts them in the downlink's budget, and asks a second peer for only 320. A modelled wake on 300 kbit/s took 1.69 MB and 52 s, against 2.40 MB and 73 s. Cancelling the overtaken copies alone saved little, since a host hands a whole batch to its socket.

A tester then got two wrong answers from it on real processes, in a quarter of an hour:

| What happened | Cause | What a next attempt needs |
|---|---|---|
| A stranger named the tip of a fork of 600 blocks and gave no header. The honest provider read `unproven`, and the node stayed synced on the dead branch | The locator's first shared block lay over 320 below the fork. So the short copy had only known headers, the same locator went out again, and the provider seemed to make no progress | Keep the end of the last batch in the locator, at its place by height |
| Liars sent parts that the node already had, and nobody else was asked | Such parts counted as progress | Credit only headers that are new |

The stall that it cured is the lesser fault, and there was no time for a tester to try a mended patch.
