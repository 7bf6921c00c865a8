# preview-uses-up-long-wait: after a preview, a restored wallet's first key gave providers only 5 s

- **State:** fixed
- **Test:** `crates/wallet/tests/trading/repeats.rs::a_copy_refuses_a_new_key_at_once_until_its_owner_declares_the_other_gone`
- **Found by:** a model that tested the fixes for keys

Providers took 8 s to read their mempools. The wallet accepted its first key with no new list, and paid a rent twice.

**Cause.** Only a copy's first round waited 45 s, and [a preview](copys-first-preview-is-refused.md) had used it.

**Fix.** The round of the first key in that run waits as long.

**Since then.** A known copy [refuses new bare keys](../idempotency-keys.md), and so has no survey of its own.
