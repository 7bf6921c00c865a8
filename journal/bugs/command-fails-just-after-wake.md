# command-fails-just-after-wake: a command fails in the moment after a wake

- **State:** fixed
- **Test:** `tests/market/slips.rs::a_command_waits_for_a_node_that_has_just_woken_and_not_for_one_that_is_offline`
- **Found by:** a model that used the page and the commands as a new trader

A command that is refused as unsynced now waits up to 3 s while the node is starting or catching up, and asks once more. The API still answers at once, since programs have the long poll.
