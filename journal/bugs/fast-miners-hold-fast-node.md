# fast-miners-hold-fast-node: a node whose clock is fast stays unsynced once most miners have agreed with it

- **State:** fixed
- **Test:** `crates/protocol/tests/rules/age.rs::a_fast_clock_recovers_although_most_miners_once_agreed_with_it`
- **Found by:** a model that read a fix; no release had it

A laptop is a day fast, and the miners' clocks are an hour fast for 11 blocks. Once the headers have the right time again, every block reads `chain_quiet`. This was not run on real processes.

**Cause.** [The least time](trailing-liars-keep-node-synced.md) takes the median of 11 headers wherever the node's own clock has reached it, and goes on from there. So it stays an hour ahead.

It ended when the laptop's clock is put right, or the node has been off or asleep for as long as the miners were fast. Full nodes limit that to 2 hours.

| Option | Why it lost |
|---|---|
| Start the least time afresh when most of 11 headers have the earliest time allowed, as they do after fast miners | With [the patch](../attempts/miners-take-time-back.patch) this node recovered. But liars that passed such blocks on slowly kept a node with a right clock `synced` on a block that was over 2 hours old |
| Do not go on from the median, or only as far as the providers' clocks | Liars that trail could then fall behind without bound, as before the least time. Not built |
| Deduct 2 hours from the median | Liars could trail every node by 2 hours more. Not built |

Each trades this refusal for a stale answer.

**Fix.** [The least time is gone](../clock.md). A fast clock is corrected by its owner, and no header changes that correction. The test's node has had that step.
