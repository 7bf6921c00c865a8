# events-restart-after-restore: a resumed stream skips events after a restore

- **State:** fixed
- **Test:** `crates/provider/tests/together/keys.rs::a_stream_of_events_does_not_resume_on_a_restored_wallet`
- **Found by:** a model that tested the API

Event numbers began again after a restore or a new extension. They now jump to higher ones, so a stream from the other copy gets `events_expired`.
