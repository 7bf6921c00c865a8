# credit-takes-back-final-deposits-on-stale-standby: a failover to an unsynced standby takes credits back

- **State:** fixed
- **Test:** `crates/wallet/tests/trading/feed.rs::the_feed_vouches_up_to_the_last_sure_block_and_for_nothing_while_it_is_unsynced`
- **Found by:** a model that tested 0.7.0

A desk failed over to a standby that had slept for 20 blocks and reached no provider. `credit.py` printed 1 of a customer's 3 coin, with no warning.

**Cause.** The feed gave an old `final_to` while the node was unsynced. The program voided every credit at `restarted`, even above that height.

**Fix.** An unsynced node gives no `final_to`, and says why. The program prints no totals until the node vouches for the block of every credit that it has voided.
