# order-waits-for-ever: an order waits for ever on a node that stays synced and hears no provider

- **State:** fixed
- **Test:** `lab/fuzz/src/api.rs::the_seeds_get_past_the_guards_and_the_parsers`
- **Found by:** that test

The first fix of [K10](K10.md) waited for a provider's new statement until the node turned unsynced. The fuzzer's node never does, so the test hung. It was not seen on a real node.

The wait now ends after 30 s, with `unsynced`.
