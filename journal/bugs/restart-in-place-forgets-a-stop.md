# restart-in-place-forgets-a-stop: a node that meets an unreadable page ignores SIGTERM

- **State:** fixed
- **Test:** `tests/operator/bad_pages.rs::a_node_that_is_told_to_stop_as_it_meets_such_a_page_does_not_start_again`
- **Found by:** the independent audit, in its run `repair` at f1fa955 with seed 2701

A snapshot was cut short under a node's mapping, and the node got `SIGTERM` 0.9 s later. It was still running and synced after a minute, which broke `no_process_dies_by_itself`.

**Cause.** A process that meets such a page [executes itself again](../unreadable-pages.md), after a second's pause if it has done so before. The request to stop lived only in the old program's memory.
So a signal was lost if it came during that pause, or if the page was met while the node was stopping. Providers had the same fault.

**Fix.** The handlers of `SIGTERM` and `SIGINT` set a flag, and the handler of `SIGBUS` exits if it is set. Just before it looks, it gives both signals their default action, so that a later one ends the process too.
To the store that exit is a crash like any other. Without the fix, the test's node still ran after three minutes.
