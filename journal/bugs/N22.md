# N22: one address keeps a provider off QUIC

- **State:** fixed
- **Test:** `crates/node/src/net/quic/tests.rs::one_address_that_is_shed_keeps_only_itself_off_quic`
- **Found by:** a model that read the code

A provider that shed any caller ignored all new QUIC callers for 10 s. It now ignores only that address, and everyone only while it has shed 16 addresses, which is what a crowd looks like.
