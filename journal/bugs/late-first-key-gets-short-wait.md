# late-first-key-gets-short-wait: a restored wallet's first key got only the rest of a preview's wait

- **State:** fixed
- **Test:** `crates/wallet/tests/trading/repeats.rs::a_copy_refuses_a_new_key_at_once_until_its_owner_declares_the_other_gone`
- **Found by:** a model that tested the fix for [first-round-keeps-old-lists](first-round-keeps-old-lists.md)

One provider hung, and another lacked the rent. The first key came 41 s after a preview, and the third provider took 8 s. The wallet paid the rent again after 5 s.

**Cause.** A round under way kept its deadline, whichever key came.

**Fix.** The first key of a run starts the wait again.

**Since then.** A known copy [refuses new bare keys](../idempotency-keys.md), and so has no survey of its own.
