# full-rpc-queue-drops-provider: a provider keeps losing a full node whose RPC queue is short

- **State:** fixed
- **Test:** `crates/provider/tests/rpc.rs::a_call_that_a_full_queue_turned_away_is_made_again`
- **Found by:** a model that tested the connectors, and shown by one that tested the core

With `rpcthreads=2` and `rpcworkqueue=1` a provider gained 0.6 blocks a second. Each call that found the queue full closed its link to the full node.

Such a call has not run, so it is now made again for up to 2 s.
