//! The payload of a call or of its reply. The first byte chooses the call.

use interconnect::fuzzing::{is_call_or_reply, payload_of};

use crate::{select, with_selector};

/// The calls that their crates export. The coordinators' calls to each other carry what `raft_record` decodes.
const CALLS: &[fn(&[u8]) -> bool] = &[
    is_call_or_reply::<coordinator::GetClusterStatus>,
    is_call_or_reply::<segment_api::ListFiles>,
    is_call_or_reply::<coordinator::AwaitAssignment>,
    is_call_or_reply::<coordinator::CheckWatermark>,
    is_call_or_reply::<coordinator::DeclareLost>,
    is_call_or_reply::<executor::ListJobs>,
    is_call_or_reply::<executor::RunJob>,
    is_call_or_reply::<protocol::Compact>,
    is_call_or_reply::<protocol::Heartbeat>,
    is_call_or_reply::<protocol::Prepare>,
    is_call_or_reply::<segment_api::Describe>,
    is_call_or_reply::<segment_api::Measure>,
    is_call_or_reply::<segment_api::GetProcessHealth>,
    is_call_or_reply::<executor::ObserveJob>,
    is_call_or_reply::<executor::CopyStageRows>,
];

pub fn run(input: &[u8]) -> bool {
    let (decode, payload) = select(CALLS, input);
    decode(payload)
}

pub fn seeds() -> Vec<Vec<u8>> {
    let list_files = segment_api::ListFiles { pattern: "*.csv".to_owned(), filter: None };
    let payloads = [payload_of(&coordinator::GetClusterStatus), payload_of(&list_files)];
    payloads.into_iter().enumerate().map(|(selector, payload)| with_selector(selector, &payload.unwrap())).collect()
}
