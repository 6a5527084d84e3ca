#![no_main]
ledgerline_fuzz::libfuzzer_main!(link_frame);
