#![no_main]
ledgerline_fuzz::libfuzzer_main!(raft_record);
