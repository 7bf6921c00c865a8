# paused-terminal-freezes-node: a paused terminal stopped the node

- **State:** fixed
- **Test:** `tests/operator/terminal.rs::a_node_whose_log_nobody_takes_follows_the_chain_and_stops_when_told`
- **Found by:** a model that read the code against other systems' manuals

The network thread wrote its log lines itself, and Ctrl-S or a click in a Windows console blocks such a write. Lines for a terminal or a pipe now pass through a bounded queue. [Other platforms](../platforms.md) has the options.
