# K8: a wallet misses what was paid far outside its rings of keys

- **State:** no fix possible
- **Test:** `crates/wallet/tests/trading/upgrading.rs::a_restore_finds_tokens_after_any_run_of_unused_keys`
- **Found by:** a model that read the project's journal and docs

Release 5b2e521 had no bound on its keys, and other software can derive any index. A restore follows every key that the chain shows in use, and looks for tokens 10,000 further.
This is the gap limit that every BIP32 wallet has, and a design review by a model agreed that it is one.

Take two worlds with the same words and the same chain, but for the key of one output. In the first that key is the wallet's, at some index past those
that the restore has tried. In the second it is a stranger's. A taproot key does not show its index, so the restore can tell them apart only by
deriving that index, and for any bound there is a larger one. Deriving all 2^31 on five chains would take about a week. So a restore that ends sooner gives a wrong total in the first world, or none in the second.

An [independent reading](../changed-checks.md) found the part that this does not cover: an owner who knows better could not look further, and with the old folder lost had no way to those tokens.
That part is fixed. Each `kestrel wallet rescan --more-keys COUNT` adds up to 50,000 keys to every chain, for good, and `rescans_with_more_keys_reach_tokens_after_any_run_of_unused_keys` shows it.
On `litecoind` one such rescan found tokens at index 40,000, and a migration moved them into the rings. Such a rescan also searches for base coin on all of those keys.

What it finds [counts once it has been moved in](../counted-keys.md).

A larger bound only moves the index at which the total is wrong. A derivation that goes on in the background would end after about a week of a laptop's time, and has not been built. To give no total in both worlds is the cure that [failed for K7](../older-coin.md).
