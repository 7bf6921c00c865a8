# stalled-circuit-is-never-left: A dial that times out stays on its stalled Tor circuit

- **State:** open
- **Test:** `tests/open-bugs/stalled-circuit-is-never-left.py`
- **Found by:** a model that checked outside systems

No fix has been tried.

- **Promise:** crates/node/src/net/proxy.rs:56: after a failed call, the next one to that provider takes another circuit.
- **Steps:** Start a node behind a stand-in for Tor, which has one circuit for each password. The first circuit never answers, and all others work. Like Tor, the stand-in retires a circuit once a stream has waited 10 s on it.
- **Got:** The node is unsynced after 90 s. All of its 97 to 101 calls used the first password. Tor keeps such a circuit for 10 minutes by default. Tor itself was not run.
- **How often:** 3 of 3 on 9d3468a4; the control passed.
- **Cause:** The 8 s time-out at crates/node/src/net/dial/mod.rs:83 drops the call, so crates/node/src/net/proxy.rs:55-59 never changes the password. The node also hangs up before Tor's own 10 s.
