# resume-reply-breaks-its-schema: the OpenAPI file gives `/v1/market/quotes/resume` another type's schema

- **State:** fixed
- **Test:** `crates/provider/tests/together/api.rs`, in the test of the OpenAPI file
- **Found by:** a model that tested the clients

**Cause.** Two types were named `Resumed`.

**Fix.** The market's schema is `ResumedQuotes`. The only other shared name, `Block`, has one shape in both places.
