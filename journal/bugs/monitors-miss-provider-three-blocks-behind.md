# monitors-miss-provider-three-blocks-behind: monitors did not report a frozen provider until it was six blocks behind

- **State:** fixed
- **Test:** `crates/protocol/tests/rules/monitors.rs::a_frozen_provider_is_late_although_it_dissents`
- **Found by:** a model that tested the core

One of five providers had lacked three blocks for 100 s. No monitor reported it, so each start waited 45 s for its base-coin total.

**Cause.** A frozen provider dissents as `lacking`, and any dissent below a lead of 6 stopped the timing of its lateness.

**Fix.** A dissent still keeps its provider `current`, but the time for which it lacks a block of the target runs on.
