# N17: a crowd did not drain on thin uplinks under fast blocks

- **State:** fixed
- **Test:** `lab/model/tests/overload.rs::a_crowd_drains_on_thin_uplinks_under_fast_blocks`
- **Found by:** the audit

With seven providers on 75 kbit/s and a block every 4.5 s, 150 nodes that started together stayed unsynced for minutes. No answer was wrong.
A provider admitted 16 members whatever its line, and announcing blocks to them took most of its uplink before any greeting.

It now has one place for each 20 kbit/s of its upload cap, from 3 to 16. Nothing changes from 0.32 Mbit/s up. Below that, a provider's places are easier to fill, and the other nodes must visit it.

| Modelled | Median wait | Slowest node | Synced afterwards |
|---|---|---|---|
| Before | 197 s | Never | 64% |
| A fifth of the uplink for greetings, which was not kept | 32 s | 181 s | 80% |
| Three places, on four seeds | 19 to 20 s | 38 to 43 s | Over 99% |

[Fair shares](../fair-shares.md#a-crowd-on-a-very-thin-line) has an earlier attempt.
