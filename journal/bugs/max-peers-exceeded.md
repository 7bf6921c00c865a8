# max-peers-exceeded: a relay keeps four times the peers that `--max-peers` allows

- **State:** fixed
- **Test:** `crates/protocol/src/net/admission.rs::a_relay_keeps_to_the_cap_that_its_operator_has_set`
- **Found by:** a model that tested the core

Needy callers stretched a relay's places, and guests always had some, also when the operator had set the cap. Neither holds now with `--max-peers`.

The case that first showed it passes, with its trigger and without.
