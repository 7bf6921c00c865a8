# restored-issuer-suspects-a-gap: the issuer's restored wallet has no base-coin total while half of the providers are down

- **State:** fixed
- **Test:** `crates/wallet/tests/trading/repeats.rs::only_the_genesis_may_lack_the_parents_of_its_change`
- **Found by:** a model that tested the fixes

The issuer restored the words while one of two providers was down. The wallet gave no base-coin total, and warned that providers may be hiding transactions, though nothing was missing.

Until most providers have been searched, a transaction that pays the wallet's change from unknown inputs is a sign of a gap. The genesis transaction always does that, since its inputs are older than the first block that is searched.
The check now leaves that one transaction out. Its inputs are spent, so no total depends on them.

A wallet that had sold to a quote showed the same warning for [another cause](restored-seller-takes-no-key.md).
