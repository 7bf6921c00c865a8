# barred-majority-stays-barred: a majority that was barred in an outage has no say for 1,000 blocks after it has caught up

- **State:** fixed
- **Test:** `crates/protocol/tests/rules/votes.rs::a_majority_that_was_barred_in_an_outage_has_a_say_again_once_it_has_caught_up`
- **Found by:** a model that tested the core

This was a lead, and the scripted bench showed it. Most providers' full nodes stall for 100 blocks, so their dissents bar them. They catch up, and for 1,000 blocks one backer gets any invalid block confirmed against them.

Lifting the bar when they catch up would let liars stop every node for 100 blocks at a time, for ever. So the bar stays, and no longer applies where it protects nothing. Barred providers together hold back a lead of 2, which stops no node.
They hold back any lead while their own side has a twentieth of the work since the fork, which a liar cannot fake. Barred liars can use a chance orphan to stop nodes for up to 20 blocks.

An invalid branch that leads by 3 while the valid chain gains nothing still wins against them. That is the second case of [K11](K11.md).
