#![no_main]
libfuzzer_sys::fuzz_target!(|data: &[u8]| (kestrel_fuzz::target("ending").run)(data));
