# manual-lacks-stopping: a node that stops gives a code which the manual did not list

- **State:** fixed
- **Test:** the audit's rule `codes_are_those_of_the_manual`
- **Found by:** the audit, in 4 of 172,756 refusals

Calls that were under way when a node was told to stop got 503 `stopping`. A client could have taken that for a refusal, though the order may have been placed.
The page already treated it as uncertain. The manual now says so, and the audit's copy of the manual's codes has it.
