# every-stop-takes-5-s: a node waited out its time limit at each stop

- **State:** fixed
- **Test:** `crates/provider/tests/together/api.rs::a_stop_ends_the_services_tasks_before_it_waits_for_their_threads`
- **Found by:** steps of a scenario that found their node still stopping. No release had it

The wallet's lasting thread ends when its task is dropped. The runtime drops its tasks only after it has waited for its threads. The node now ends the tasks first.
