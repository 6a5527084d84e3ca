#![no_main]
ledgerline_fuzz::libfuzzer_main!(segment_log);
