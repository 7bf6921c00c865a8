# K21: the log says "proved a run" for a span with no proof

- **State:** fixed
- **Test:** `tests/operator/main.rs::a_provider_proves_in_a_process_of_its_own_within_the_memory_that_it_is_given`
- **Found by:** a model that wrote the independent check

The prover leaves out a proof that would be longer than the ids that it replaces, and the provider logged success either way. It now looks at the result, and says "a run is shorter without a proof" for such a span.
