# two-splits-carry-a-block: two splits within one round make a node show an invalid block

- **State:** open
- **Test:** `crates/protocol/tests/rules/splits.rs::two_splits_within_one_round_carry_no_block`
- **Found by:** a model, with random splits in the rule tests; it has not been shown on real nodes

Three of seven providers back an invalid block, and a split leaves the node with one honest provider. The split heals for a second after the round's first call, and is back before its last.
The backers' heartbeats come in that second and make them witnesses. The other honest providers miss both calls, so the block wins.
This is what [healed-split-leaves-majority-absent](healed-split-leaves-majority-absent.md) left, and a case of [K11](K11.md).

Of 1,500 drawn runs with three splits each, 13 showed an invalid block when relays hid the honest providers' heartbeats, and 1 when they did not.

**A possible fix,** not tried: call the missing providers again when one becomes a witness after its own visit has failed or hung. That costs dials, and a shorter gap would still get past it.
