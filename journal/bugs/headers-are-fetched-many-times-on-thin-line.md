# headers-are-fetched-many-times-on-thin-line: on a thin line a long wake takes its headers from many peers

- **State:** open
- **Test:** `lab/model/tests/thin_lines.rs::a_wake_after_nearly_empty_blocks_does_too`
- **Found by:** a model that traced a wake on a thin line

A laptop on 1 Mbit/s starts after 2,000 blocks. Their headers take 98 KB, or under a second. It has them after 14 s, in which the line carries about 1.7 MB and no other answer gets through. With ordinary blocks that is about a twentieth of the catch-up.

**Cause:** `crates/protocol/src/sync/headers.rs` asks three more peers every 0.4 s, and a batch is one message, which shows no progress and can't be withdrawn. A request ends after a fixed 5 s, and a provider then counts as having withheld the header, although the node's own line was full.

**Fixed in part.** A late batch used to be thrown away unless it had all 2,000 headers. One modelled node at 128 kbit/s then took in over 5 MB of headers for 400 blocks, and was ready after 842 s. A late batch is now kept at any length, which `a_wake_takes_little_more_than_its_bytes_on_any_line` tests.

The cure is to stream a batch in parts of about 50 headers, count them in the downlink's budget, and ask a further peer only while the line has room. It has not been built.
