# audit-takes-repeat-for-new-swap: a node in conflict seemed to take an offer

- **State:** not a bug
- **Test:** `audit/tests/test_rules.py::test_a_repeated_take_and_a_restart_in_place_break_nothing`
- **Found by:** the independent audit, in its run `dissent` at f1fa955 with seed 2701

A node in `conflict` answered `POST /v1/wallet/take` with a `pending` item while an invalid branch led by 27 blocks, and `outrun_nodes_refuse` counted that as a swap.

**Cause.** The node signed nothing. It had taken that offer 32 s earlier, while it was synced, and the reply had the same item and the same txid. The trader sent the offer again under a new key,
and [taking one offer twice trades once](../../docs/reference/api.md), whatever the key. The rule knew a repeat only by its key.

**Change.** That rule and `lonely_nodes_sign_nothing` pass over a take only if an earlier one was acknowledged with the same offer, item and txid.
Both have new forgeries with another offer, another item, another txid, and no earlier take.
