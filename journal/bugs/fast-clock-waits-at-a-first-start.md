# fast-clock-waits-at-a-first-start: a node whose clock was far ahead was unsynced until its owner acted

- **State:** fixed in part
- **Test:** `crates/protocol/tests/rules/monitors.rs::a_node_whose_clock_is_an_hour_fast_syncs_by_itself_beside_providers_and_monitors_that_agree`, `crates/protocol/tests/rules/monitors.rs::trailing_providers_set_no_clock_back_beside_one_monitor_or_against_the_third`, `crates/protocol/tests/rules/age.rs::a_fast_clock_is_cured_at_once_by_its_owner_or_by_being_set`
- **Found by:** a model that fixed the rest of the bug

This is what [the fix for restarts](fast-clock-waits-for-a-block.md) left. In one world the clock is wrong. In the other it is right, and the providers [trail the chain](trailing-liars-keep-node-synced.md) and lie about the time.
The providers' bytes are the same in both, so the node gave the reason `clock` until [its owner acted](../clock.md). Release 0.6.0 synced such a laptop.

**Fix.** A monitor's report now has its clock. A node that blames its own clock asks the monitors, and takes the least lead among those that answer and over most of the roster. Two monitors must answer, and the third gets 3 s.
The offset is used only for the age of the shown block, and is not saved.

**Attacks on paper.** An offset that is too large makes an old block recent. One that is too small only keeps the refusal.

| Attack | Why it fails |
|---|---|
| Every provider is frozen, with a right clock | The time is then right, and the block is old by it |
| Every provider trails, with its clock set back | One honest monitor's lead is zero. The node then asks no more, so such liars cost the monitors one question from each node |
| Two monitors lie, beside a minority | The lead over most of the roster bounds the offset, and half of the roster are not enough |
| Two monitors and most providers lie | The third monitor voids that. A tester showed that an answer after the 3 s was stored and never read, and it now takes the offset back (`a_third_monitor_that_answers_late_takes_a_false_time_back`). A monitor that was down is not asked again |
| A replayed report | It must answer the node's nonce. One that was asked for before the node blamed its clock is not used |
| A delayed report | The lead is measured from when the nonce left, so a delay only makes it smaller |
| A monitor whose responder outlives its machine | A question waits for a briefing that is newer than it |
| A suspended laptop or a paused virtual machine, whose clock is then set right | A move of over 60 s against elapsed time voids the answers and the offset. If both clocks stood still, the lead is as it was |
| The clock is set during a stop | Nothing is saved |
| One provider with a fast clock, to deny the cure | Only most of the roster count. The owner's step still takes the latest clock, since it has no monitors |

**What it rests on.** If most of the roster and every monitor that answers, at least two, all set their clocks back, a node with no honest provider in reach stays synced on their old tip. Its balances are still true for that block.
That is the manual's assumption about monitors, now for the time too. The offset decides on no header, so an honest provider that is heard still brings its chain.

**Cost.** Five bytes in a report. A laptop reads `clock` for a round trip at each start, or for 3 s if a monitor is away. Without two monitors, or beside one whose clock is as fast, it still needs its owner.
