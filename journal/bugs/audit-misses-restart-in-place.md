# audit-misses-restart-in-place: a node seemed to show one block for too long

- **State:** not a bug
- **Test:** `audit/tests/test_rules.py::test_a_repeated_take_and_a_restart_in_place_break_nothing`
- **Found by:** the independent audit, in its run `frozen` at f1fa955 with seed 2701

With every provider frozen and a block interval of 6 s, a node confirmed one block for 137 s. The rule `no_block_is_shown_for_long` allows 133 s.

**Cause.** After 66 s the audit cut a snapshot short under the node's mapping, and the node [executed itself again](../unreadable-pages.md). A node that starts judges its tip by the header's time, and this one turned
`chain_quiet` when the header was 13 intervals and a minute old, as the README says. The rule counts anew from every start, but the record had only the starts that the player made.

**Change.** The player reads restarts in place from the hosts' logs and records them, and the rule counts them as starts. Its limit is the same, and `old_tips_are_not_confirmed`, which held, still bounds a block's age across starts.
New forgeries show a block for too long after such a restart, and after another host's.
