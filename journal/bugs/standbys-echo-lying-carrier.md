# standbys-echo-lying-carrier: one lying carrier made an empty book read as complete

- **State:** fixed in part
- **Test:** `crates/market/tests/market/standby.rs::liars_hide_nothing_behind_neighbours_that_have_only_the_same_carriers_or_none`
- **Found by:** a model that read the change a second time

A trader behind a router counted each neighbour on standby as a vote, although that neighbour had its book from the trader's own lying carrier. No release had this.

**Fix.** Three votes count only if they came by paths with no node in common. [The journal](../standby.md#what-failed) has the rule and its price.
