# N17: a crowd does not drain on thin uplinks under fast blocks

- **State:** open
- **Test:** `lab/model/tests/overload.rs::a_crowd_drains_on_thin_uplinks_under_fast_blocks`
- **Found by:** the audit

With seven providers on 75 kbit/s and a block every 4.5 s, 150 nodes that start together stay unsynced for minutes. No answer is wrong.
Announcing blocks takes most of each uplink before any greeting. [Fair shares](../fair-shares.md#where-a-crowd-still-does-not-drain) has the one attempt so far.
