# init-without-snapshot-keeps-old-one: `provider init` with a network file alone keeps the last release's snapshot

- **State:** fixed
- **Test:** `tests/operator/init.rs::a_network_file_with_no_snapshot_beside_it_unties_a_provider_from_the_last_one`
- **Found by:** a model that tested the fixes to saved data

The first fix replaced the saved path only if a snapshot lay beside the new network file, so the provider would not start once the old one was deleted. Naming a network file now always drops the saved path.
