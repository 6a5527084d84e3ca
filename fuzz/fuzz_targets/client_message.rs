#![no_main]
ledgerline_fuzz::libfuzzer_main!(client_message);
