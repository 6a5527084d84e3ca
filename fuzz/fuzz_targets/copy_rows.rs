#![no_main]
ledgerline_fuzz::libfuzzer_main!(copy_rows);
