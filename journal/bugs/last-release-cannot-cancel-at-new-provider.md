# last-release-cannot-cancel-at-new-provider: a new provider refuses a 0.7.0 wallet's cancellation of a payment that has a child

- **State:** open
- **Test:** `tests/open-bugs/trade/last-release-cannot-cancel-at-new-provider.py`, which is run by hand
- **Found by:** a model that tried to break a fix

No release had it. The `cancel` exits 0, the provider refuses it as evicting another copy's payment, and the payment is mined.

**Cause.** Providers now guard the outputs of the transactions that a replacement names, and 0.7.0 names no descendants. The wire's version is still 8, so the old node is not told to upgrade.

Raising the wire's version ends it, and must come before a release.
