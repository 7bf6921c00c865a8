# G30: one crossed quote keeps all quotes paused

- **State:** fixed
- **Test:** `tests/page/figures.js::resumes an ask although the bid beside it now crosses`
- **Found by:** a model that tested the page

After a restart, "Resume quotes" resumed nothing and advised a flag of the command line. **Cause.** The API resumes all quotes or none. **Fix.** On that refusal the page resumes them one by one. Its receipt names those that cross, and offers to list them all the same. No message on the page names the flag.
