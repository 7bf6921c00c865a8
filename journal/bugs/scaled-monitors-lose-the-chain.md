# scaled-monitors-lose-the-chain: at three times the scaled fleet, monitors fall behind and no wallet has a total for two minutes

- **State:** fixed
- **Test:** `lab/model/tests/monitors.rs::a_scaled_monitor_keeps_up_on_a_line_that_has_room_for_its_callers`, and `crates/protocol/tests/rules/monitors.rs::a_large_fleet_leaves_monitors_that_are_behind_alone_until_relays_bring_their_roots`. For the whole case, run `scaled-wake-30` in the model with `scale = 600` and `--nodes 1000 --size full`, which takes 3 minutes
- **Found by:** the model

The wake's p99 is 127 s, and was 154 s on an earlier build, against a target of 60. It was 51 s while a lapse still made a total sure. No answer is wrong.

**Cause.** The lab divides a monitor's line by the scale, which leaves 167 kbit/s. That also weighs the monitor's own soundings and blocks 600 times, though they don't grow with the fleet, and take up to 136 kbit/s.
The line is full before any node asks. Two monitors were over 20 blocks behind when the fleet woke, so they had no root to sign. The waiting wallets then asked them 200,000 times a second, which kept them behind.

With those 136 kbit/s added back, the same build takes 49, 81 and 70 s with seeds 1 to 3, where the earlier rule took 51, 65 and 63 s. What remains is a slower tail of the tokens, which is not traced. [The journal](../home-storm.md#why-the-wake-at-three-times-the-scale-was-slow) has the runs.

**Fix.** The model weighs only a monitor's callers, as real runs do. The connections that the monitor has dialled, and its own datagrams, count once. That eases every scaled test in the model.
In a network that takes turns, a waiting wallet asks again only after 2 minutes while it knows of no two monitors with a root within 2 blocks of its target. Relays bring such roots, which ends that pause.
With both changes and seed 1, the wake's p99 is 50 s, and the fleet asks 12 million times for reports in place of 29 million. The two were not measured apart, and seeds 2 and 3 were not run again.

**Cost.** If the monitors were behind or did not answer, and all of a wallet's relays then withhold their roots, the wallet can wait 2 minutes in place of 12 to 30 s. Their word against a provider's root can come as much later.
