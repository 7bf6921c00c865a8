# two-monitors-outvote-the-third: An honest monitor does not stop two that report a false root

- **State:** open
- **Test:** `crates/protocol/tests/rules/monitors.rs::two_monitors_do_not_get_round_the_third_by_naming_an_older_block`
- **Found by:** a model that gave [the monitors' root](../monitors-root.md) a second reading; no release had it

An outage or an unopened root counts only if every monitor that has answered reports it. So one honest monitor that answers undoes two liars.
Their root is contested only by another for the same block. Two liars can therefore name the block before the honest monitor's, and a lying provider can open that root.
Over a long gap, they then hide a payment while the honest provider is building its index. The total is called unsure, and is corrected once that provider has its root.
[The promise](../../docs/promises.md#monitors) assumes that two monitors never do so, but that assumption did not have to hold against a third that answered.

The same rule lets one lying monitor void the others' root, by naming another for their block. Wallets then wait as if there were no monitors.

**Cause.** A monitor that is behind or on a fork must void nothing, and a node can't compare roots of different blocks.

**What a fix needs.** A root must count only if its block is the ledger's and no monitor has named another at that height or above.
The wallet must also take back what it has searched under a root that a later answer contests, including a builder's skip, which it saves. Liars could otherwise just answer first.
