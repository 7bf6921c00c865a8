# minority-withholds-monitors-veto: one lying provider and two lying monitors hide coin beside an honest third

- **State:** fixed
- **Test:** `crates/wallet/tests/trading/figures/monitored.rs::a_minority_that_withholds_the_third_monitors_root_hides_nothing`
- **Found by:** a model that was asked to refute a weaker promise

No release had it. On real processes, with one liar and four providers down, a wallet called 0 coin sure and hid 5. A node that heard no honest provider took two monitors' relayed root for sure. The third monitor's other root reaches the swarm only through providers, so the one liar could keep it back.

**Cause.** Once roots travelled with the statements, nothing asked for most of the roster any more, and the node no longer asked the third monitor itself. We first took that for a limit of relaying, and wrote it into the promise.

**Fix.** A relayed root counts only if all the monitors have signed it, or most of the roster have. Otherwise the node asks the monitors, as it did before.

**Cost.** While half of the roster and one monitor are away together, each wallet in use asks the monitors after each block. On real processes, such a total took 8 to 12 s.

The test of a total at each block beside two lapsed providers of three now has all three monitors' signatures, which its harness did not tell from two. It gained a case with two signatures and most of the roster.
