# cancel-all-prints-refused-cancellation: `cancel-all` prints a cancellation that full nodes refuse

- **State:** fixed
- **Test:** `crates/wallet/tests/trading/unsynced.rs::a_cheap_cancellation_gives_way_to_the_reserve_and_a_refused_one_leaves_its_offer_open`
- **Found by:** a model that tested orders on the real programs

Providers had refused a cancellation of 356 units. In an outage the command printed that one again and named nothing as open, though the reserve of 1,900 would have passed.

**Cause.** Any signed cancellation counted, whatever its fee or verdict.

**Fix.** It signs for the whole reserve if the earlier one is lost, or if the reserve outbids it and providers refuse it. An unsynced wallet hears no verdicts, so it also outbids one that no later order rests on. An offer whose refused cancellation can't be outbid is named as open.
