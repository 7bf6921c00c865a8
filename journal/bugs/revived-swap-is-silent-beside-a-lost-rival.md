# revived-swap-is-silent-beside-a-lost-rival: a swap that a fork has made possible again does not say so

- **State:** fixed
- **Test:** `crates/wallet/tests/trading/random.rs::a_swap_that_a_fork_has_revived_says_so_if_providers_lack_its_rival`
- **Found by:** the wallet's random tests, on a fresh seed

A taker's signed swap had read `conflicted`, because its maker spent the tokens elsewhere. A fork removed that spend, and the mempools dropped it. The maker could now complete the swap, and the item read `signed` with no word of that.

**Cause.** The wallet gives no warning while a rival races the swap. It took any rival that providers had not refused for a runner, but it never sends another's transaction, so none of those is ever refused.

**Fix.** A rival that providers lack races nothing. The item now says that it is possible again, and that a cancellation ends it.
