//! Scenario files, records, promise checkers and reports.
