# closed-terminal-abandons-swaps: closing the terminal ended a node at once

- **State:** fixed
- **Test:** `tests/operator/terminal.rs::a_closed_terminal_stops_a_node_cleanly`
- **Found by:** a model that read the code against other systems' manuals

The node heard only Ctrl-C and SIGTERM, so the usual way to quit left takers to pay for cancellations. It now hears SIGHUP too, unless `nohup` has set that to be ignored, and Windows' break, close, log-off and shutdown. Those four have not been run, and after the last three Windows allows about 5 s of the 15 that a swap may take.
