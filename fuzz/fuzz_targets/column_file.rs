#![no_main]
ledgerline_fuzz::libfuzzer_main!(column_file);
