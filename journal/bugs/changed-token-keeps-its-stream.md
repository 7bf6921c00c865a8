# changed-token-keeps-its-stream: an event stream outlived the API token that had opened it

- **State:** fixed
- **Test:** `tests/operator/installed.rs::changing_the_token_ends_the_old_ones_event_streams`
- **Found by:** a model that tested the operators' tools

Only a request's start was checked, so whoever was to be shut out went on reading deposits until a restart. The guard that checks a token now also ends each event stream when its token goes.

The manual said that any command makes the new token, but only one that calls the node does. It now names `kestrel status`.
