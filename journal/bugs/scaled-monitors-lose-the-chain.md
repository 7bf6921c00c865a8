# scaled-monitors-lose-the-chain: at three times the scaled fleet, monitors fall behind and no wallet has a total for two minutes

- **State:** open
- **Test:** none in CI, since 300 nodes don't show it. Run `scaled-wake-30` in the model with `scale = 600` and `--nodes 1000 --size full`, which takes 3 minutes
- **Found by:** the model

The wake's p99 is 127 s, and was 154 s on an earlier build, against a target of 60. It was 51 s while a lapse still made a total sure. No answer is wrong.

**Cause.** The lab divides a monitor's line by the scale, which leaves 167 kbit/s. That also weighs the monitor's own soundings and blocks 600 times, though they don't grow with the fleet, and take up to 136 kbit/s.
The line is full before any node asks. Two monitors were over 20 blocks behind when the fleet woke, so they had no root to sign. The waiting wallets then asked them 200,000 times a second, which kept them behind.

With those 136 kbit/s added back, the same build takes 49, 81 and 70 s with seeds 1 to 3, where the earlier rule took 51, 65 and 63 s. What remains is a slower tail of the tokens, which is not traced. [The journal](../home-storm.md#why-the-wake-at-three-times-the-scale-was-slow) has the runs.

**To do.** The lab should weigh only a monitor's callers. That eases every scaled test, so it needs a second reader. A real monitor that falls behind beside a full fleet would still get those questions.
