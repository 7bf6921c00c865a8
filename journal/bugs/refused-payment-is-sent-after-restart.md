# refused-payment-is-sent-after-restart: a payment that a full disk refused is sent after a restart

- **State:** fixed
- **Test:** `crates/store/tests/journal_copies.rs::a_write_that_a_full_disk_refuses_takes_no_room_and_never_comes_back`
- **Found by:** a model that tested the operators' tools

The batch had reached one copy. Only memory knew that it had failed, and taking it back needed a rewrite, which the full disk refused. The next start took it for a damaged twin and mended it.

A failed write is now cut off both copies, which needs no room. If that fails too, the reply is `outcome_unknown` and not a refusal.

The case that first showed it passes, with its trigger and without.
