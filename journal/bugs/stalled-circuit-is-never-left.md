# stalled-circuit-is-never-left: A dial that times out stays on its stalled Tor circuit

- **State:** fixed
- **Test:** `crates/node/src/net/proxy.rs::a_call_that_is_given_up_leaves_its_circuit`
- **Found by:** a model that checked outside systems

A node started behind a stand-in for Tor whose first circuit never answered. It was unsynced after 90 s, and all of its 97 to 101 calls had used the first password. Tor itself was not run.

**Cause.** The password changed only when a call returned an error, and a time-out drops the call before that. The node also hangs up before Tor's own 10 s, so Tor never retired the circuit.

**Fix.** A call changes the password when it is dropped, unless it has succeeded. That covers the circuit that relays share too, which an error alone leaves as it is.

**Cost.** A dial to a relay that hangs makes Tor build another circuit.
