# first-round-keeps-old-lists: a key went by old lists while a stalled provider kept a copy's survey open

- **State:** fixed
- **Test:** `crates/wallet/tests/trading/repeats.rs::a_copy_refuses_a_new_key_at_once_until_its_owner_declares_the_other_gone`
- **Found by:** a model that tested the fixes for keys

A preview began a restored wallet's survey, and one provider stalled. Another copy paid a rent. The restored wallet got its key 15 s later, and paid again.

**Cause.** A new key [began the survey anew](running-copy-repeats-pooled-key.md) only if it had ended, and a round asks no provider twice.

**Fix.** Every provider is asked again in either case. A round under way keeps its deadline, but has at least 5 s left.

**Since then.** A known copy [refuses new bare keys](../idempotency-keys.md), and so has no survey of its own.
