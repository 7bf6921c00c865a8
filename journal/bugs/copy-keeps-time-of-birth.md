# copy-keeps-time-of-birth: an ordinary copy on Windows or macOS passed for its original

- **State:** fixed
- **Test:** `crates/store/src/journal/marker.rs::a_marker_with_no_id_stays_an_original_and_gains_one_that_tells_its_copies`
- **Found by:** a model that read the code against other systems' manuals

Tools such as robocopy keep a file's time of birth, which was the only sign of a copy. The marker now names its file's id too. A marker from a42652a4 goes by its birth alone until the journal's next write. [Other platforms](../platforms.md) has the options.
