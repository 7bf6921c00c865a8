# repeat-in-spike-says-nothing-was-signed: the repeat of a placed order says that nothing was signed

- **State:** fixed
- **Test:** `crates/market/tests/market/trading/waits.rs::a_repeat_in_a_spike_is_not_told_that_it_underpays` and `tests/market/kinds.rs::a_locked_wallet_gives_the_item_of_every_repeated_command`
- **Found by:** a model that tested orders on the real programs

In a fee spike, `offer take` and `sell` with the key of a mined order exited 1 with "nothing was signed". The repeat of a live quote or a limit order also failed while the wallet was locked.

**Cause.** The node weighed the fee of a repeat's preview, and the command checked the lock before it had asked about the key.

**Fix.** A repeat's preview has `already_placed`, and is weighed against nothing. The command skips its own check for one.
