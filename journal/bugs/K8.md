# K8: a restore misses what release 5b2e521 left after over 10,000 unused keys

- **State:** open
- **Test:** `crates/wallet/tests/trading/upgrading.rs::a_restore_follows_the_old_release_past_its_far_keys`
- **Found by:** a model that read the project's journal and docs

That release had no bound on its keys. A restore follows every key that the chain shows in use, and looks 10,000 further. It misses tokens only if
over 10,000 keys in a row were handed out and never paid on the best chain.

Take two worlds with the same words and the same chain, but for the key of one output. In the first that key is the wallet's, at some index past those
that the restore has tried. In the second it is a stranger's. A taproot key does not show its index, so the restore can tell them apart only by
deriving that index, and for any bound there is a larger one. Deriving all 2^31 on five chains would take about a week.

`kestrel balance` tells a restored wallet's owner so, and `kestrel wallet migrate` on the old folder ends the risk. The test shows the part that can
be found.

An [independent reading](../changed-checks.md) found that the argument does not cover all of it: a restore could be allowed to look further ahead. That has not been tried.
