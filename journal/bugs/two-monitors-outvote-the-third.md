# two-monitors-outvote-the-third: An honest monitor does not stop two that report a false root

- **State:** fixed
- **Test:** `crates/protocol/tests/rules/monitors.rs::two_monitors_do_not_get_round_the_third_by_naming_another_block_or_answering_first`, `crates/protocol/tests/rules/monitors.rs::a_root_is_the_monitors_only_if_two_report_it_and_none_that_keeps_up_another`
- **Found by:** a model that gave [the monitors' root](../monitors-root.md) a second reading; no release had it

An outage or an unopened root counts only if every monitor that has answered reports it, so one honest monitor undoes two liars.
But two liars could name a false root for the block before the honest monitor's, or just answer first. Over a long gap, that hid a payment while the honest provider was building its index.

**Cause.** A root was contested only by another for the same block, and counted as soon as two had reported it.

**Fix.** Any other root voids it, unless that monitor is over two blocks behind. It counts only once every monitor has answered, or 3 s have passed.

**Not chosen.** The wallet could take back its search when a later answer contests the root. That would include a builder's skip, which it saves, and would set totals back whenever honest monitors answered on either side of a new block.

**What it costs.** A dead monitor adds 3 s to a wait that the root ends. An honest one voids nothing if it answers later than that, is behind, or has no index yet.
One lying monitor can void the others' root, as it can their other reports. Wallets then wait as if there were no monitors.
