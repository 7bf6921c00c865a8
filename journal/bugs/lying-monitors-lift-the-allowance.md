# lying-monitors-lift-the-allowance: Two monitors and a provider make a wallet fetch padded tables without end

- **State:** fixed
- **Test:** `crates/wallet/tests/trading/figures/oversized.rs::lying_monitors_get_a_padded_root_no_larger_share`
- **Found by:** a model that gave [the monitors' root](../monitors-root.md) a second reading; no release had it

A provider signed ever new roots of padded tables, and two monitors reported each as their own. The wallet fetched 44 MB in five minutes, where that provider's allowance was 27 MB.

**Cause.** The search of the monitors' root charged its signers, and never looked at their allowances.

**Fix.** It goes on only while one of those signers has some left.
