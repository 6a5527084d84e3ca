#![no_main]
ledgerline_fuzz::libfuzzer_main!(parquet_file);
