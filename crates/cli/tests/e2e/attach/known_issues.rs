//! Open bugs of kernel devices. Each test expects the symptom of its bug.
