# ever-new-roots-flood-monitor: a monitor or a relay made a call for each of a liar's roots

- **State:** fixed
- **Test:** `crates/messages/tests/swarm/floods.rs::a_monitor_keeps_few_calls_open_for_ever_new_roots_and_finds_only_their_signer_unproved`
- **Found by:** a model that tested the release, with a lying provider of its own

Once, a monitor that got 900 roots a second from one provider used a full core and called three honest providers unproved. It kept a request open for each root, went through all of them at each poll, and took only one answer between two polls.
So honest peaks could wait behind the liar's failures for over 45 s. Now it takes all answers before it judges, keeps at most 12 such requests open at their signer and 4 at another provider, and takes a provider's newest peaks at 10 KB a second.
A provider that sends false objects is not asked for a time. [The journal](../liars-pay.md#the-flooded-monitor) says what the runs with real monitors showed.
