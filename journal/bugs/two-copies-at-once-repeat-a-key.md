# two-copies-at-once-repeat-a-key: two running copies of a wallet can both accept a key within 10 s

- **State:** fixed
- **Test:** `crates/wallet/tests/trading/preview_keys.rs::two_copies_that_take_a_key_at_once_pay_once_and_both_show_the_payment`, `crates/wallet/tests/trading/repeats.rs::a_copy_refuses_a_new_key_at_once_until_its_owner_declares_the_other_gone`, `crates/wallet/tests/trading/repeats.rs::a_disk_image_pays_no_unshown_order_twice_whatever_is_left_of_its_key`. Its own test went with [the survey of mempools](../no-bare-keys.md)
- **Found by:** the model that fixed [running-copy-repeats-pooled-key](running-copy-repeats-pooled-key.md), of which this is the rest

A wallet takes a new key, and another copy then sends a rent with another. If the first wallet gets the rent's key within 10 s of its own, it goes by lists from before the rent, and pays again.

**Why it stayed open.** New lists for every key would narrow the window to the time that a transaction takes to reach a provider, which [nothing can close](unshown-order-is-repeated.md). That was built, passed the case, and was not kept.
Every order called every provider, and keyed orders in a row took 0.27 s each where they had taken 0.05 s, on loopback and in different kinds of build. So that one liar could not add 5 s to each order, it stopped waiting for a provider that had once been late, which may be the only honest one.
Nobody ran it with a fleet, for which providers admit 8,192 visitors each. The manual says to trade from one copy at a time.

**Fix.** Previews give out [keys that the chain enforces](../idempotency-keys.md), and a known copy refuses new bare keys. A bare key in a disk image is [a limit](unshown-order-is-repeated.md).
