# restore-reads-remainder-as-zero: a restored history read a remainder on a change key as 0, and a payment as a purchase

- **State:** fixed
- **Test:** `crates/wallet/tests/trading/guesses.rs::a_strangers_remainder_on_a_change_key_is_not_restored_as_zero`
- **Found by:** a model that reviewed the design

The wallet's own transfers name their coin change as the remainder, which is then zero. A restore presumed that of every remainder on such a key, and
a stranger can send one.

A spent remainder now counts as zero only if its spender shows that: the wallet spells out all that it spends, so the other inputs must add up to that
sum, with nothing left over. Otherwise it is unknown. Presuming zero only where all of the parent's inputs are the wallet's would have left the
amounts of most restored swaps unknown.

This still takes for granted that whoever signed with the wallet's keys did not give away tokens unawares in a swap. The case passes, with and without
its trigger.
