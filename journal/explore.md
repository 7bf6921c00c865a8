# Searching the product's verdict

## The problem

The rule of certificates and polls was first checked in a model of its own, with blocks as bits. That showed the design to be sound, and said nothing of the code.
The product's verdict also has things that the model lacked: it remembers the block that passed, keeps each dissenter's side across restarts, and skips the poll when no answer could change the result.

## The options

| Option | Result |
|---|---|
| Keep the first model | It is fast, at about 100,000 states a second, but is a second copy of the rule, and can't find a slip in the first |
| Search the whole machine | Its clocks, nonces and connections make the states endless. Seeded runs cover it instead |
| **Search a small node that calls the product's verdict and notes** | Chosen. It takes about 0.25 ms a state in a test build, so rosters are smaller. The order of the calls is still written twice |

A planted fault spoils what the verdict is told, or what is done with its answer, since the product holds no code for faults.

## What it found

Its first run broke a claim in 7 steps. An honest provider lacked an invalid branch, and the node kept its side. After a restart the provider moved on, while the node lacked that branch's headers, so the side was not brought up to date.
After a second restart the node lacked the provider's headers too. It took the old side for dead, and confirmed the invalid branch by one vote to none. A kept side now counts at least the work of the provider's last tip.
The first model had no kept sides, and so could not have this bug. No release had it.

## Does it find slips in the verdict itself?

Seven were made in its source, one at a time, and the quick size was run.

| Slip | Result |
|---|---|
| A tie wins | Found |
| Half of the roster certify | Found |
| A poll ignores the notes | Found |
| A block that has passed stays passed | Found |
| The heard backers win without a poll, whoever is silent | Found, by the search of polls alone |
| The kept side is not raised | Found |
| A silent provider whose no has expired does not force a poll | Not found. No claim covers a provider whose side is dead |

Two of the first model's results were not carried over. One compared the poll with a timed wait that was never built. The other was a further claim of progress, for a minority that outnumbers all who may oppose it.

## A limit on states

Unproven tips made the searches with `Gaps` and `Restarts` far larger. `HL long Gaps Restarts` was stopped after 17 core-minutes and 1.7 GB, and the full size never ended. Each search now stops at a million states, and says so.
The search is breadth first, so it has then checked every path up to some length. The largest that is known to end has 828,090 states. All planted faults are in the quick size, whose tests have no limit.
Smaller trees would have lost the lead of a dead side, which those searches are for. Keeping each review's result might be several times faster, and was not tried.
