#![no_main]
ledgerline_fuzz::libfuzzer_main!(avro_file);
