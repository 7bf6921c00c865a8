# refused-start-stops-provider: a refused `start --proxy` kept a provider from starting

- **State:** fixed
- **Test:** `tests/operator/installed.rs::a_start_that_is_refused_in_a_providers_folder_saves_no_proxy`
- **Found by:** a model that tested the operators' tools

The command saved the proxy in a provider's settings and only then refused the folder. A provider does not start with a proxy.

**Fix.** The command checks whose folder it is before it saves anything.
