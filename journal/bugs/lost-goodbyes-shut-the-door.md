# lost-goodbyes-shut-the-door: a provider on a full line turns callers away for questions that nobody sent

- **State:** fixed
- **Test:** `crates/protocol/tests/rules/crowds.rs::visitors_that_came_for_a_nonce_keep_nobody_out_by_timing_out`
- **Found by:** `a_full_fleet_recovers_from_a_long_sleep_on_a_bad_day`, which failed after [another fix](heartbeats-keep-wallets-redialling.md). No release had it

After a sleep of 70 s, the last of a full modelled fleet was synced in 125 to 129 s with seeds 1 to 3. It had taken 66 s.

**Cause.** The door charged 16 KB for every visitor that timed out, taking that for a lost question. But a full line also loses the packet that ends a visit. About 600 visitors that wanted only a nonce each cost as much as 13 greetings.

**Fix.** The door charges only for a visitor whose `Hello` had no nonce, since that one came to ask something. [Removing the charge](../gate.md#lost-questions) was tried first, and slowed the recovery from a flood of lookups.

**Cost.** A lost question that follows a nonce on the same visit is not charged.
