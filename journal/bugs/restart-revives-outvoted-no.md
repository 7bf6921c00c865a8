# restart-revives-outvoted-no: A restart revives a no that was outvoted

- **State:** open
- **Test:** `tests/open-bugs/restart-revives-outvoted-no.py`
- **Found by:** a model that tried to break a fix

No fix has been tried.

- **Promise:** B2, C12; docs/cross-check.md, A no stands (a no ends once its block has won and leads by 3).
- **Steps:** One of three providers freezes, dissents and dies. The other two sign the block. The node stops, and starts 30 blocks later with one honest provider, which has restarted.
- **Got:** `conflict` for all 70 s watched, below a block that it had confirmed. By the code it lasts until a lead of 102.
- **How often:** 1 of 1. The control and 9d3468a4 sync in 10 s. It also passes if the second provider's statement is still relayed.
- **Cause, by reading:** `has_won` in `review_noes` (`crates/protocol/src/check/roster.rs`) rests on memory. `votes.json` keeps the no, but not that it was outvoted.
