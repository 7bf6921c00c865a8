# The age of a block, and a wrong clock

## The problem

Frozen providers can sign an old tip for ever, so a node refuses a block that is over 13 intervals old. That needs the time, and a laptop's clock may be wrong.

Release 0.6.0 let most of the roster's clocks correct a fast clock at each new block. Liars could use the same correction to pass on old blocks one by one, which was
[a wrong answer](bugs/trailing-liars-keep-node-synced.md). Each patch added state: a saved block with its deadline and lead, a least time that was saved with the votes, and a table of each provider's lead.
That came to 299 lines and three saved figures, and four bugs stayed open. The least time caused [one of them](bugs/fast-miners-hold-fast-node.md) itself.

No rule can do without the owner. A node whose clock is a day fast beside honest providers has the same bytes as one whose clock is right beside providers that trail by a day.

Monitors can tell the two apart, and [now correct the clock](bugs/fast-clock-waits-at-a-first-start.md) together with most of the roster. The rest of this entry is about a node without them.

## The options

| Option | Result |
|---|---|
| Keep the correction, and patch it further | The two worlds above stay alike, so the wrong answer stays. Three further patches are in [the miners' bug](bugs/fast-miners-hold-fast-node.md), and each trades a refusal for a stale answer |
| Go by the roster's median alone | In a prototype the trailing liars still won, and at least six tests that demand a refusal read `synced` |
| Let providers only make a block older, and leave a fast clock to be set | In the prototype, 20 tests turned into refusals and none into a wrong answer. An owner who can't set the clock is locked out |
| **The same, and the owner can accept the providers' time** | Chosen. The node asks the only party that can tell the two worlds apart |

## The rule

The time is the later of the node's clock and the providers'. For a block that the node saw arrive, theirs is the earliest, so one right clock stops liars from ageing it.
For a block from a tip round it is the lower median, because one slow liar could otherwise join a slow laptop in [passing off a frozen tip](bugs/N6.md).

The reason is `clock` only if the median calls the block recent and the node's clock is over a minute ahead of it. Going by the earliest clock would let one slow provider blame every laptop on a quiet chain.
Without the minute, a right clock would be blamed for the instant in which it is the first to pass the limit.

The owner accepts the latest clock that is heard, and not the median. One honest provider then keeps 13 liars from gaining anything, even from an owner who accepts without looking.
A blamed provider's clock counts towards the latest, since it may have been repaired, but not towards the majority that must be heard. Nothing is accepted during a tip round, in which the honest provider may be the last to answer.

An offset that outlives the error makes the clock slow. The node drops it at any of three signs:

| Sign | What it catches |
|---|---|
| The wall clock moves by over a minute against elapsed time | A clock that is set while the node runs |
| The wall clock at a start is below the last one saved, which is at most a minute old | A clock that is set back during a short stop |
| Most of the roster are over a minute ahead of the corrected clock. Until the node restarts, so must be all that it hears | A clock that is set back during a longer stop. At first it always took all, and [one liar could keep the offset](bugs/slow-liar-keeps-clock-offset.md) |

A header that is ahead of the corrected clock is no such sign. Miners may be two hours fast, and would then cost the owner the cure again and again.

## A provider that is known to be fast

The first form of the rule let a lone fast provider [age every block](bugs/lone-fast-provider-ages-new-block.md), even after the node had heard right clocks beside it. A second reader refused that as a limit, since the node's bytes differ from those of a slow laptop.

| Option | Result |
|---|---|
| Ignore a clock that is known to be fast, until it leaps | A sleep drops the anchor by which a leap shows. The clock then either hides a pause or ages the block again |
| Remember the shown block's deadline | The next block is old at once |
| **Deduct what a clock was ahead by, for as long as its boot lasts** | Chosen. It is one figure for each provider, is not saved, and never makes a block younger than the node's own clock does |

A clock is measured against the later of the node's and the lower median of the providers', less 60 s. Two guards were needed:

- Only providers that have signed since the clock last leapt are witnesses. A dead provider's anchor dates from before a pause, and would pass that pause off as a fast clock.
- The median of all that are heard must agree with the witnesses'. A slow liar that signed first would otherwise make every right clock seem fast to a slow laptop.

A minority can only raise the figure, or two fast providers that were left alone would clear each other. So a slow liar and a slow laptop, with no majority in reach, keep their gain after the liar has left, until most of the roster are heard. That is [N6](bugs/N6.md)'s case.

## What it costs

- A fast clock no longer recovers at the next block. Its owner acts once.
- A provider whose clock is about 14 minutes fast [ages every block](bugs/lone-fast-provider-ages-new-block.md#what-remains) until the node has heard at least as many right clocks as fast ones. It is a refusal, and `provider check` reports such a clock.
- One liar with a fast clock can make the node refuse the owner's step, or make that step too short, which the command reports. After a restart, most of the roster can undo it. Setting the clock still works.
- An offset survives if the clock was set back during a stop that was longer than the step, for as long as most of the roster are not heard with the right time. The providers' clocks then decide, as for any slow laptop.
- A jump forwards drops the offset too, although keeping it would be safe. A virtual machine with a fast clock needs its owner after each long pause.

The age no longer depends on anything that an earlier block left behind.
