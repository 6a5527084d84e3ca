#![no_main]
ledgerline_fuzz::libfuzzer_main!(source_change);
